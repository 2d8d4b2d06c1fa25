"""Answers that the kernel gives on the mount without asking the daemon (see docs/use/differences.md)."""
import contextlib
import errno
import subprocess

import pytest
from harness import eventually, local
from harness.rigs.outsider import python

pytestmark = pytest.mark.lab(leases=False)


def answer_after(lab, change, prepare, call):
    """What a call gives after a colleague has saved a change of which this client has had no news."""
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("mkdir old; : >old/file; printf first >log")
    program = office.start_plain(python(f"""import os
{prepare}
print(), input()
try: print({call})
except OSError as error: print(error.errno)"""), stdin=subprocess.PIPE)
    program.read_line(), office.link("--cut")
    centre.plain(change)
    program.tell()
    with contextlib.suppress(subprocess.TimeoutExpired):  # A call that asks the servers waits for the link.
        program.process.wait(2)
    office.link("--heal")
    return program.finish().output.strip()


def test_getcwd_shows_a_colleagues_move_once_the_news_has_come(lab):
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("mkdir old")
    shell = office.start_plain("echo; while read; do /bin/pwd -P; done", cwd="old", stdin=subprocess.PIPE)

    def working_folder():
        return shell.tell() or shell.read_line().strip()
    shell.read_line(), office.link("--cut"), centre.plain("mv old new")
    office.link("--heal")
    eventually(lambda: working_folder() == f"{office.mount}/new")


@pytest.mark.known_bug("B8")
def test_getcwd_shows_a_colleagues_move_at_once(lab):
    assert answer_after(lab, "mv old new", 'os.chdir("old")', "os.getcwd()").endswith("/new")


@pytest.mark.known_bug("B8", controls=["its bytes"])
@pytest.mark.parametrize("part", ["its bytes", "its offset"])
def test_an_append_goes_by_the_true_end(lab, part):
    offset = answer_after(lab, "printf second >>log", 'log = os.open("log", os.O_WRONLY | os.O_APPEND)',
                          'os.write(log, b"third") and os.lseek(log, 0, os.SEEK_CUR)')
    assert lab.client("reader").plain("cat log").output == "firstsecondthird"
    assert offset == "16" or part == "its bytes"


def test_a_move_off_the_share_from_a_removed_folder_finds_no_file(lab):
    error = answer_after(lab, "rm -r old", 'os.stat("old/file")', f'os.rename("old/file", "{lab.scratch}/file")')
    assert errno.errorcode[int(error)] == "ENOENT"
    assert "No such file" in local(f"mv {lab.folder}/office/mnt/old/file file", lab.scratch, status=1).errors
    assert not (lab.scratch / "file").exists()


@pytest.mark.parametrize("call, expected", [('os.open("old/cat", os.O_WRONLY | os.O_TRUNC)', "2"), ('os.truncate("old/cat", 0)', "2"),
                                            ('open("old/cat", "w").write("new")', "3")], ids=["open", "truncate", "create"])
def test_a_running_program_that_has_been_removed_is_not_busy(lab, call, expected):
    running = 'import shutil, subprocess; shutil.copy("/bin/cat", "old/cat"); cat = subprocess.Popen("old/cat", stdin=subprocess.PIPE); os.stat("old/cat")'
    assert answer_after(lab, "rm old/cat", running, call) == expected  # ENOENT, or the bytes written


@pytest.mark.parametrize("call", ["os.splice(pipe[0], log, 3)", 'os.sendfile(log, os.open("source", os.O_RDONLY), 0, 3)'], ids=["splice", "sendfile"])
def test_the_kernels_copies_cannot_append(lab, call):
    """Linux refuses them on any file system, so they split no append."""
    client = lab.client("client")
    client.plain("printf first >log; printf new >source")
    program = client.plain(python(f"""import os
log, pipe = os.open("log", os.O_WRONLY | os.O_APPEND), os.pipe()
os.write(pipe[1], b"new"), {call}"""), status=1)
    assert "Invalid argument" in program.errors and client.plain("cat log").output == "first"
