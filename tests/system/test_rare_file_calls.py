"""Uncommon calls on files, each made on the plain mount and in a job."""
import subprocess

import pytest
from file_rig import RUN, script_file
from harness import PYTHON

PREAMBLE = """
import errno, fcntl, os, resource, subprocess, sys
def attempt(call, *arguments, **options):
    try:
        print(call(*arguments, **options))
    except OSError as error:
        print(errno.errorcode[error.errno])
def in_child(call):
    os.wait() if os.fork() else (call(), os._exit(0))
os.mkdir(os.environ["SHARE"] + f"/guess{os.getpid()}")
"""
PLACES = {"share": "$SHARE", "local disk": "$LOCAL"}


def compare(lab, place, program, redirections="", before=":"):
    """The program starts in a new folder that has the files `old` and `out`. Returns its output, and then `out`."""
    client, path = lab.client("client", "20ms"), script_file(lab, PREAMBLE + program)

    def outcome(name, launcher):
        return client.plain(f"""mkdir {PLACES[place]}/{name}; cd {PLACES[place]}/{name}; printf 'old text' >old; printf 12345 >out; {before}
            {{ cd $SHARE; {launcher} env -C $OLDPWD {PYTHON} {path}; }} {redirections}; cat $OLDPWD/out""",
                            env={"SHARE": client.mount, "LOCAL": lab.scratch}).output

    expected = outcome("waiting", "")
    assert outcome("running", RUN) == expected
    return expected


@pytest.mark.parametrize("place", PLACES)
def test_copy_file_range_takes_inherited_files(lab, place):
    assert compare(lab, place, """
attempt(os.copy_file_range, 3, 4, 3)
attempt(os.copy_file_range, os.open("old", os.O_RDONLY), 4, 4, 4)
attempt(os.copy_file_range, 3, os.open("new", os.O_WRONLY | os.O_CREAT), 9), print(open("new").read())
attempt(os.copy_file_range, 4, 4, 3, 0, 1)
attempt(os.copy_file_range, 4, 3, 1)
attempt(os.copy_file_range, 3, os.pipe()[1], 1, 0)
attempt(os.copy_file_range, os.open("/dev/zero", os.O_RDONLY), 4, 1)
attempt(os.copy_file_range, os.open(".", os.O_RDONLY), 4, 1)
""", "3<old 4<>out") == "3\n4\n5\n text\nEINVAL\nEBADF\nEINVAL\nEINVAL\nEISDIR\noldtext"


COPIES = """
reader, writer = os.pipe()
os.write(writer, b"p"), attempt(os.splice, reader, 4, 1)
attempt(os.sendfile, 4, os.open("old", os.O_RDONLY), 0, 1)
attempt(os.copy_file_range, os.open("old", os.O_RDONLY), 4, 1, 1)
again = os.open("/dev/fd/4", os.O_WRONLY | os.O_APPEND)
os.write(again, b"!")
"""


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("redirection, flags, expected", [("4>>out", "0", "1\n1\n1\npol45!"), ("4<>out", "os.O_APPEND", "EINVAL\nEINVAL\nEBADF\n12345!")],
                         ids=["cleared", "set"])
def test_a_copy_heeds_an_append_mode_that_another_process_has_changed(lab, place, redirection, flags, expected):
    assert compare(lab, place, f"in_child(lambda: fcntl.fcntl(4, fcntl.F_SETFL, {flags})), os.lseek(4, 0, 0)" + COPIES, redirection) == expected


def test_a_reopened_file_appends_though_its_original_no_longer_does(lab):
    assert compare(lab, "local disk", """os.lseek(4, 0, 0), in_child(lambda: fcntl.fcntl(4, fcntl.F_SETFL, 0))
os.write(os.open("/dev/fd/4", os.O_WRONLY | os.O_APPEND), b"!")""", "4>>out") == "12345!"


@pytest.mark.parametrize("call", ["os.sendfile(4, 3, 0, 3)", "os.copy_file_range(3, 4, 3)"])
def test_a_copy_to_an_inherited_file_is_saved_before_a_later_flag(lab, call):
    office, centre = lab.client("office", "200ms"), lab.client("centre")
    program = script_file(lab, f"import os; {call}; os.mkdir('flag'); print(flush=True); input()")
    job = office.start_plain(f"echo old >old; {RUN} {PYTHON} {program} 3<old 4>out", stdin=subprocess.PIPE)
    assert centre.plain("timeout 60 sh -c 'until [ -e flag ]; do sleep 0.01; done'; cat out").output == "old"
    job.tell(), job.finish()


@pytest.mark.parametrize("place", PLACES)
def test_reads_and_writes_take_every_flag_that_the_kernel_has(lab, place):
    assert "12345ab" in compare(lab, place, """
NOAPPEND = 0x20
file, log = os.open("out", os.O_RDWR), os.open("old", os.O_WRONLY | os.O_APPEND)
attempt(os.pwritev, file, [b"a"], 0, os.RWF_APPEND), print(os.lseek(file, 0, os.SEEK_CUR))
attempt(os.pwritev, file, [b"b"], -1, os.RWF_APPEND), print(os.lseek(file, 0, os.SEEK_CUR), os.pread(file, 9, 0))
attempt(os.pwritev, log, [b"N"], 0, NOAPPEND), attempt(os.pwritev, log, [b"?"], 0, 1 << 30), print(open("old").read())
attempt(os.pwritev, os.open("out", os.O_RDONLY), [b"c"], 0, os.RWF_APPEND)
os.mkdir(os.environ["SHARE"] + f"/more{os.getpid()}"), attempt(os.pwritev, 4, [b"d"], -1, os.RWF_APPEND)
attempt(os.preadv, file, [bytearray(3)], 0, os.RWF_NOWAIT)
reader, writer = os.pipe()
attempt(os.preadv, reader, [bytearray(3)], -1, os.RWF_NOWAIT), os.write(writer, b"xy")
attempt(os.preadv, reader, [bytearray(3)], -1, os.RWF_NOWAIT)
""", "4<>out")


def test_a_folder_can_be_locked_with_no_descriptor_left(lab):
    assert compare(lab, "share", """
folder = os.open(".", os.O_RDONLY)
resource.setrlimit(resource.RLIMIT_NOFILE, (folder + 1,) * 2)
attempt(fcntl.flock, folder, fcntl.LOCK_EX), attempt(fcntl.flock, folder, fcntl.LOCK_UN)""") == "None\nNone\n12345"


LINK = 'attempt(os.link, f"/proc/{}/fd/7", "new", src_dir_fd=os.open(".", os.O_PATH)), sys.stdout.flush()'


def test_a_file_can_be_linked_by_an_outsiders_descriptor(lab):
    assert compare(lab, "share", LINK.format("{os.environ['HOLDER']}") + '; print(open("new").read())', "7<&-",
                   "exec 7<old; sleep 60 >/dev/null & export HOLDER=$!; trap 'kill $!' EXIT") == "None\nold text\n12345"


@pytest.mark.known_bug("files1")
def test_a_file_can_be_linked_by_the_descriptor_of_another_process_of_the_job(lab):
    """That process's table of descriptors is in its private memory, and the kernel has only a placeholder."""
    compare(lab, "share", f"""os.dup2(os.open("old", os.O_RDONLY), 7); in_child(lambda: ({LINK.format('{os.getppid()}')}))""")
