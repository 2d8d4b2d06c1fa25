"""A job's write goes where it was meant to, or its program gets the error."""
import subprocess

import pytest
from harness import PYTHON, ahead, local
from harness.rigs.file import RUN, script_file
from harness.rigs.outside_effects import fail_local_writes
from harness.stale import await_rest

THROUGH_THE_MOUNT = """
import mmap, os, sys
fd = os.open("db", os.O_RDWR)
if sys.argv[1] == "mapped":
    kept = mmap.mmap(fd, 40 << 20)  # too large for a lease
os.pwrite(fd, b"first", 0), os.fsync(fd)
print("ready", flush=True)
os.read(0, 1)
if sys.argv[1] == "mapped":
    os.pwrite(fd, b"record", 40 << 20)
else:
    os.splice(0, fd, 6, offset_dst=40 << 20)
os.fsync(fd), os.close(fd)
print("saved")
"""


@pytest.mark.parametrize("how", ["mapped", "spliced"])
def test_a_write_that_a_job_makes_through_the_mount_is_saved_or_fails(lab, how):
    """A write to a file that is mapped through the mount, or a splice from outside the job, is refused because a colleague has
    just used up the quota."""
    client, centre = lab.client("client", rtt="20ms"), lab.client("centre")
    ahead(f"quota set {lab.folder} / 50MiB")
    for start in client.start_plain, client.start:
        centre.plain("rm -f db ballast; fallocate -l 40M db")
        job = start(f"exec {PYTHON} {script_file(lab, THROUGH_THE_MOUNT)} {how}", stdin=subprocess.PIPE)
        assert job.read_line() == "ready\n", job.errors
        centre.plain("fallocate -l 10M ballast")
        job.tell("\nrecord")
        job.finish(status=None)
        is_saved = centre.plain("tail -c 6 db").output == "record"
        assert is_saved or (job.status != 0 and "saved" not in job.output), f"{start.__name__}: {job.status} {job.output}"


def test_a_write_through_the_mount_to_a_volume_that_is_full_already_fails(lab):
    """The client has changed nothing in that volume since it started, and so has not heard of its quota."""
    centre = lab.client("centre")
    centre.plain("touch log; fallocate -l 1M ballast")
    ahead(f"quota set {lab.folder} / 1MiB")
    copier = f"""{PYTHON} -c 'import os; fd = os.open("log", os.O_WRONLY); os.splice(0, fd, 5000); os.fsync(fd); os.close(fd)'"""
    for name, launcher in ("waiting", ""), ("ahead", RUN):
        done = lab.client(name, rtt="20ms").plain(f"printf %4000s x | {launcher} {copier}", status=None)
        assert done.status != 0 or centre.plain("wc -c <log").output == "4000\n", name


def test_an_archive_on_the_share_is_whole_or_its_files_are_still_there(lab):
    """`tar --remove-files -cf - dir > backup`, with the backup on the share, whose quota a colleague has just used up. The mount takes
    the archive at once and saves it in the background."""
    client, centre = lab.client("client", rtt="100ms"), lab.client("centre")
    lab.volume("create", "backups")
    ahead(f"quota set {lab.folder} backups 8GiB")
    centre.plain("mkdir dir; for n in $(seq 10 49); do printf '%1000s' precious-$n >dir/$n; done")
    client.run("cat dir/* >/dev/null")
    program = script_file(lab, """
import os, sys, time
os.write(1, b"header\\n"), os.fsync(1)
os.write(3, b"ready\\n"), os.read(0, 1)
for name in sorted(os.listdir("dir")):
    os.write(1, open("dir/" + name, "rb").read())
    os.unlink("dir/" + name)
    time.sleep(0.02)
""")
    job = client.start_plain(f"exec {RUN} {PYTHON} {program} 3>&1 >backups/all", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    centre.plain(f"fallocate -l {(8 << 30) - 512} backups/ballast")
    job.tell()
    job.finish(status=None)
    kept = centre.plain("cat backups/all dir/* || true").output
    assert [n for n in range(10, 50) if f"precious-{n}" not in kept] == [], job.errors


@pytest.mark.parametrize("call", ["os.sendfile(log, 0, None, 100)", "os.splice(0, log, 100)"])
def test_a_copy_from_standard_input_to_a_local_file_in_append_mode_overwrites_nothing(lab, call):
    """Linux refuses sendfile and splice to a file in append mode, and callers such as Rust's io::copy then use write."""
    client, log = lab.client("client"), lab.scratch / "log"
    program = script_file(lab, f"""
import os
log = os.open("{log}", os.O_WRONLY | os.O_APPEND)
try:
    {call}
except OSError:
    os.write(log, os.read(0, 100))
""")
    source = f"<{script_file(lab, 'new', 'input')}" if "sendfile" in call else "< <(printf new)"
    for launcher in "", RUN:
        log.write_text("old entries\n")
        client.plain(f"{launcher} {PYTHON} {program} {source}")
        assert log.read_text() == "old entries\nnew", launcher


def test_held_output_goes_through_the_descriptor_that_it_was_written_to(lab):
    """A job inherits two descriptions of one local file, one at its start and one in append mode."""
    client, file = lab.client("client", rtt="40ms"), lab.scratch / "file"
    for launcher in "", RUN:
        file.write_text("0 records\n")
        client.plain(f"{launcher} bash -c 'touch flag; printf 1 >&3; echo first >&4' 3<>{file} 4>>{file}")
        assert file.read_text() == "1 records\nfirst\n", launcher


def test_a_folder_whose_archive_is_lost_stays_in_any_volume(lab):
    """The disk fails a copy that had room, after `tar --remove-files` has removed a folder."""
    office = lab.client("office")
    lab.volume("create", "second")
    for number, top in enumerate([".", "second"]):
        office.plain("mkdir dir; for n in 1 2 3; do head -c 300000 /dev/urandom >dir/$n; done", cwd=top)
        sums = office.run("ls -la . dir >/dev/null; md5sum dir/*", cwd=top).output
        script = "echo ready >&3; read; [ -d dir ]; tar --remove-files -cf - dir"
        job = office.start_plain(f"exec {RUN} bash -c '{script}' 3>&1 >{lab.scratch}/backup{number}", cwd=top, stdin=subprocess.PIPE)
        assert job.read_line() == "ready\n", job.errors
        office.link("--cut"), job.tell(), await_rest(job)
        fail_local_writes(job)
        office.link("--heal")
        job.finish(status=125)
        assert office.plain("md5sum dir/* || true", cwd=top).output == sums, f"{top}: {job.errors}"


def test_a_job_can_append_to_a_local_file_that_allows_nothing_else(lab):
    """Audit logs and shell histories may be append-only (chattr +a)."""
    client, log = lab.client("client"), lab.scratch / "log"
    log.touch()
    if local(f"chattr +a {log}", status=None).status != 0:
        pytest.skip("needs root, and a file system with that attribute")
    try:
        client.plain(f"echo one >>{log}"), client.run(f"echo two >>{log}; touch flag; echo three >>{log}")
    finally:
        local(f"chattr -a {log}")
    assert log.read_text() == "one\ntwo\nthree\n"


def test_an_error_that_a_local_file_system_reports_at_close_reaches_the_program(lab):
    """A job moves a file of the share to a file system that, like NFS, reports a full quota only at close. Here that is a second mount."""
    client, other, centre = lab.client("client", rtt="40ms"), lab.client("other", rtt="20ms"), lab.client("centre")
    lab.volume("create", "home")
    ahead(f"quota set {lab.folder} home 10MiB")
    program = script_file(lab, f"""
import os
copy = os.open("{other.mount}/home/copy", os.O_WRONLY | os.O_CREAT)
print("ready", flush=True), os.read(0, 1)
os.write(copy, open("original", "rb").read())
os.close(copy)
os.unlink("original")
""")
    for start in client.start_plain, client.start:
        centre.plain("rm -f home/*; printf '%5000s' precious >original")
        job = start(f"exec {PYTHON} {program}", stdin=subprocess.PIPE)
        assert job.read_line() == "ready\n", job.errors
        centre.plain(f"fallocate -l {(10 << 20) - 1024} home/ballast")
        job.tell()
        job.finish(status=None)
        assert "precious" in centre.plain("cat original home/copy || true").output, f"{start.__name__}: status {job.status}"


@pytest.mark.parametrize("then", ["", "; rm original"], ids=["ends", "removes"])
def test_an_error_that_the_file_system_of_standard_output_reports_at_close_fails_the_job(lab, then):
    client, other, centre = lab.client("client", rtt="40ms"), lab.client("other", rtt="20ms"), lab.client("centre")
    lab.volume("create", "home")
    ahead(f"quota set {lab.folder} home 8GiB")
    centre.plain("printf '%5000s' precious >original")
    script = f"printf -; echo ready >&3; read; touch flag; printf %s \"$(<original)\"{then}"
    job = client.start_plain(f"exec {RUN} bash -ec '{script}' 3>&1 >{other.mount}/home/copy", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    centre.plain(f"fallocate -l {(8 << 30) - 1024} home/ballast")
    job.tell()
    assert job.finish(status=None).status != 0 and "precious" in centre.plain("cat original").output


STORES = """
import ctypes, os, subprocess, sys, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
SIZE = 40 << 20  # too large for a lease
fd = os.open("db", os.O_RDWR)
def store():
    memory = libc.mmap(None, ctypes.c_size_t(SIZE), 3, 1, fd, ctypes.c_long(0))
    print("ready", flush=True), os.read(0, 1)
    ctypes.memmove(memory + SIZE - 6, b"record", 6)
    return ctypes.c_void_p(memory)
def store_and_unmap():
    libc.munmap(store(), ctypes.c_size_t(SIZE)), time.sleep(0.3)
def in_child(then):
    if os.fork() == 0:
        store(), then()
    os.wait(), time.sleep(0.3)
exec(sys.argv[1])
print("saved")
"""
ENDINGS = {
    "fsync": "store(), os.fsync(fd)",
    "close": "store(), os.close(fd)",
    "munmap and fsync": "store_and_unmap(), os.fsync(fd)",
    "munmap and close": "store_and_unmap(), os.close(fd)",
    "fsync after another's": "store(), subprocess.run(['sync', 'db']), os.fsync(fd)",
    "fsync after a child's exit": "in_child(lambda: os._exit(0)), os.fsync(fd)",
    "fsync after a child's exec": "in_child(lambda: os.execv('/bin/true', ['true'])), os.fsync(fd)",
    "exit": "store(), os._exit(0)",
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_stores_to_a_file_that_is_mapped_through_the_mount_are_saved_or_fail(lab, ending):
    """The servers refuse them, because a colleague has taken away the right to write."""
    client, centre = lab.client("client", rtt="20ms", user="4321:4321"), lab.client("centre")
    for options in ["--wait"], []:
        centre.plain("rm -f db; fallocate -l 40M db; chmod 666 db")
        job = client.start(f'exec {PYTHON} -c "$PROGRAM" "$ENDING"', *options, stdin=subprocess.PIPE, env={"PROGRAM": STORES, "ENDING": ENDINGS[ending]})
        assert job.read_line() == "ready\n", job.errors
        centre.plain("chmod 644 db")
        job.tell(), job.finish(status=None)
        assert centre.plain("tail -c 6 db").output != "record"
        assert job.status != 0 and "saved" not in job.output, f"{options}: {job.status} {job.output}"
