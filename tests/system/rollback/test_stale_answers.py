"""Answers about the share that a colleague's change has overtaken."""
import os
import subprocess
import time

import pytest
from harness import ahead, local
from harness.controls import trigger
from harness.rigs.callers import python
from harness.rigs.cut_link import python_program

POLLER = """import os, time
file = os.open("folder/status", os.O_RDONLY)
print(os.pread(file, 4, 0), flush=True), input()
end = time.monotonic() + 10
while os.pread(file, 4, 0) != b"done" and time.monotonic() < end: time.sleep(0.1)
print(os.pread(file, 4, 0).decode())"""


@pytest.mark.parametrize("case", ["mode 711", "a restart", "control"])
def test_a_job_that_polls_an_open_file_sees_a_colleagues_save(lab, case):
    """P39, P45, P104, P15: a reader that stays open sees a colleague's save, within about a second on the mount and with
    --wait.

    In a job it never does if the change stream has not told of it, as in a folder that cannot be listed or after a
    reconnection. with_content() in vfs/content.cc guesses only when the cached version differs from the descriptor's
    `validated` one, which never expires. The control has --wait."""
    office, centre = lab.client("office", "20ms", user="1000:1000"), lab.client("centre")
    centre.plain(f"mkdir -m {755 if case == 'a restart' else 711} folder; echo busy >folder/status")
    job = office.start(python_program(lab, POLLER), *["--wait"] * (case == "control"), stdin=subprocess.PIPE)
    job.read_line()
    if case == "a restart":
        office.link("--cut"), lab.server("all", "stop"), lab.server("all", "start")
    centre.plain("printf done 1<>folder/status")
    office.link("--heal"), job.tell()
    assert job.finish().output == "done\n"


UNGUESSED = """import ctypes, os, struct, sys
folder, here = os.open("folder", os.O_RDONLY), os.stat(".").st_ino
print(flush=True), input()
if sys.argv[1] == "dot":
    print(os.access("folder/.", os.F_OK))
else:
    room = ctypes.create_string_buffer(4096)
    used = ctypes.CDLL(None).syscall(217, folder, room, 4096)
    entries = [struct.unpack_from("Q11x5s", room, at) for at in range(0, used, 24)]
    print(any(name.startswith(b"..") and (ino == here or sys.argv[1] == "removed") for ino, name in entries))"""


@pytest.mark.parametrize("case", ["dot", "moved", "removed", "control"])
def test_what_a_job_says_of_a_folder_is_guessed(lab, case):
    """P1, P38, P90, P104: three answers come from a stale cache with no guess behind them, and are shown.

    `folder/.` is found though a colleague has closed the folder (vfs/walk.cc: "." has no name guess to cover the right to
    search). A listing gives the old parent as `..` (vfs/listing.cc), and still lists `.` and `..` of a removed folder
    (syscalls/file_ops.cc). The control is "dot" with --wait."""
    office, centre = lab.client("office", user="1000:1000"), lab.client("centre")
    centre.plain("mkdir folder elsewhere"), office.run("ls -laR")
    job = office.start(
        python_program(lab, UNGUESSED, case.replace("control", "dot")), *["--wait"] * (case == "control"), stdin=subprocess.PIPE
    )
    job.expects_outage = True
    job.read_line(), office.link("--cut")
    centre.plain({"moved": "mv folder elsewhere", "removed": "rmdir folder"}.get(case, "chmod 700 folder"))
    job.tell(), time.sleep(0.5), office.link("--heal")
    assert job.finish().output == "False\n"


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("is_read_only", [pytest.param("true", id="read-only"), pytest.param("false", id="control")])
def test_a_read_only_mount_finds_a_colleagues_new_file_with_o_creat(lab, is_read_only):
    """P38, and shared-hosts.md: on a read-only mount "locks work". `flock FILE` gives EROFS again and again for a file that a
    colleague made while this client was stopped, until some other call asks for that name.

    The look-up says from the cache that the name is absent, and leaves the guess for the CREATE to check. On a read-only mount
    the kernel sends none."""
    office, centre = lab.client("office", rtt="10ms", settings=[f"read_only = {is_read_only}"]), lab.client("centre")
    centre.plain("mkdir d; touch d/other"), office.plain("ls d"), office.daemon("stop")
    centre.plain("touch d/lock"), office.daemon("start")
    office.plain("for _ in 1 2 3; do flock d/lock true && exit; sleep 1; done; exit 1")


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("place", [pytest.param("mount", id="mount"), pytest.param("local disk", id="control")])
def test_a_file_that_is_there_can_be_linked_while_another_link_to_it_is_removed(lab, place):
    """P53, P16, P38. Two programs each link one file to a name of their own and remove that again, as ccache and lock files do,
    and a third reads it. A fifth of the links fail with ENOENT, though the file always has its first name. Without the reader,
    one in some hundred does.

    The cache has the lower count of links as soon as the verdict has come. A GETATTR or LOOKUP gives that to the kernel before
    the UNLINK is answered, and the kernel then takes one more off. vfs_link refuses an inode whose count is 0."""
    office = lab.client("office", rtt="2ms")
    folder = office.mount if place == "mount" else lab.scratch
    local("echo text >object; mkdir one two", folder)

    def repeat(first, step):
        return office.start_plain(python(lab, f"""
            os.chdir("{folder}"); end, failures = time.monotonic() + 10, 0; {first}
            while time.monotonic() < end:
                try: {step}
                except FileNotFoundError: failures += 1
            print(failures)"""))
    programs = [repeat("file = os.open('object', os.O_RDONLY)", "os.pread(file, 1, 0)"),
                *(repeat("pass", f"os.link('object', '{name}/link'), os.unlink('{name}/link')") for name in ("one", "two"))]
    assert [int(program.finish().output) for program in programs] == [0, 0, 0]


@trigger("on the mount", "in a job")
def test_fallocate_over_holes_meets_the_quota(lab, case):
    """P82, P199. The changelog says "use `fallocate` to find out whether a size fits". Over the holes of a file that has been
    given its size first, as by `qemu-img` or a database, it succeeds and charges nothing, and the writes into that range then
    fail."""
    ahead(f"quota set {lab.folder} / 4MiB")
    client = lab.client("client")
    script = f"{': >' if case == 'control' else 'truncate -s 64M'} image; fallocate -l 64M image || exit 0; " \
             "head -c 64M /dev/urandom | dd of=image bs=1M iflag=fullblock conv=notrunc status=none"
    (client.run if case == "in a job" else client.plain)(script)


@pytest.mark.skipif(os.geteuid() != 0, reason="a bind mount needs root")
@pytest.mark.lab(leases=False)
def test_a_read_only_view_of_the_mount_finds_a_colleagues_new_folder_with_mkdir(lab):
    """As for a service with systemd's `ReadOnlyPaths=`, whose paths are the same as everybody's."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir d; touch d/other"), office.plain("ls d"), office.daemon("stop")
    centre.plain("mkdir d/new"), office.daemon("start")
    script = f"mount --bind -o ro {office.mount} {office.mount} && mkdir {office.mount}/d/new"
    assert "File exists" in local(f"unshare -m sh -c '{script}'", "/", 1).errors


@pytest.mark.parametrize("where", ["plain", "run"])
def test_fallocate_counts_only_the_holes_in_its_range(lab, where):
    ahead(f"quota set {lab.folder} / 4MiB")
    run = getattr(lab.client("client"), where)
    run("head -c 3M /dev/urandom >image && truncate -s 64M image && fallocate -l 3200K image")
    for refused in "-l 5M", "--keep-size -o 64M -l 2M", "--zero-range -o 8M -l 2M":
        assert "quota" in run(f"! fallocate {refused} image").errors
