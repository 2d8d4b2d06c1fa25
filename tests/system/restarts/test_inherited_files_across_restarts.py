"""P186: a job goes on with the files of the share that it has inherited, though they die with their mount."""
import os
import subprocess

import pytest
from harness import BIN, eventually
from harness.rigs.ended_jobs import has_no_batches
from harness.rigs.restart import pausing_python, restart_daemon
from harness.stale import await_rest

RUN = f"{BIN}/ahead run --"


def start(lab, client, program, redirections):
    job = client.start_plain(f"exec {RUN} sh -c '{pausing_python(lab, program)}' {redirections}", stdin=subprocess.PIPE)
    await_pause(client, job)
    return job


def await_pause(client, job):
    assert job.read_line() == "ready\n", job.errors
    eventually(lambda: has_no_batches(client))


EVERY_CALL = """
def show(*values): print(*values, os.lseek(3, 0, os.SEEK_CUR), os.lseek(4, 0, os.SEEK_CUR), file=sys.stderr)
device = os.fstat(3).st_dev
for turn in range(3):
    show(os.write(3, b"write "), os.writev(3, [b"write", b"v "]), os.pwrite(3, b"P", turn), os.fsync(3))
    show(os.write(3, b"x" * (3 << 20)), os.lseek(3, -(3 << 20), os.SEEK_END), os.ftruncate(3, os.lseek(3, 2, os.SEEK_CUR)))
    show(os.read(4, 4), os.readv(4, [bytearray(2), bytearray(2)]), os.pread(4, 6, 100))
    show(os.sendfile(3, 4, None, 6), os.copy_file_range(4, 3, 6), os.copy_file_range(4, 3, 2, 0, 4))
    reader, writer = os.pipe()
    show(os.splice(4, writer, 8), os.splice(reader, 3, 1000), fcntl.ioctl(4, 0x541B, b"1234"))  # FIONREAD
    show(subprocess.call("head -c4 <&4 >&3; echo child >&3; echo one >&5; echo two >&6; echo three >>/dev/fd/5",
                         shell=True, close_fds=False))
    show(os.fchmod(3, 0o600 + turn), os.utime(4, (turn, turn)), os.fstat(3).st_mode, os.fstat(3).st_size, os.fstat(4).st_mtime)
    show(os.fstat(3).st_dev == device, os.fstatvfs(3).f_namemax, os.close(os.dup(3)), os.close(os.dup(4)))
    show(*(mmap.mmap(4, 20, kind, mmap.PROT_READ)[:] for kind in (mmap.MAP_PRIVATE, mmap.MAP_SHARED)))
    show(os.write(5, b"y" * (3 << 20)), os.lseek(5, 0, os.SEEK_CUR), os.pwrite(6, b"end", 0))
    if turn < 2: pause()
show(len(os.read(4, 10000)), os.read(4, 1))
"""


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_every_call_gives_what_it_would_have_without_the_restarts(lab, ending):
    office, centre = lab.client("office"), lab.client("centre")
    files, summary = "3<>out 4<in 5>>log 6>>log 2>shown", "cat shown out; md5sum <log"
    prepare = "seq 1000 >in"
    subprocess.run(f"{prepare}; {pausing_python(lab, EVERY_CALL)} {files}", shell=True, cwd=lab.scratch,
                   input=b"\n\n", check=True)
    centre.plain(prepare)
    job = start(lab, office, EVERY_CALL, files)
    restart_daemon(office, ending), job.tell(), await_pause(office, job)
    office.daemon(ending), job.tell(), await_rest(job), office.daemon("start")
    job.finish(None)
    assert centre.plain(summary).output == subprocess.check_output(summary, shell=True, cwd=lab.scratch, text=True)
    assert job.status == 0


WRITES = {
    "standard error": ("2>log", 10, "os.dup2(2, 3)"),
    "short": ("3>log", 10, ""),
    "long": ("3>log", 3 << 20, ""),
    "append": ("3>>log", 10, ""),
    "long append": ("3>>log", 3 << 20, ""),
    "append under a size limit": ("3>>log", 10, "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (9999, 9999))"),
}


@pytest.mark.parametrize("ending", ["stop", "kill"])
@pytest.mark.parametrize("kind", WRITES)
def test_a_write_that_is_on_its_way_is_saved_once_or_ends_its_job(lab, kind, ending):
    """The link is cut, so not even a stop can tell. Only an append is one of the job's own changes."""
    redirection, size, prelude = WRITES[kind]
    office, centre = lab.client("office"), lab.client("centre")
    job = start(lab, office, f"""{prelude}
os.write(3, b"first "), pause(), print(os.write(3, b"x" * {size})), os.write(3, b" last"), os.close(3)""", redirection)
    office.link("--cut"), job.tell(), await_rest(job)
    office.daemon(ending), office.link("--heal"), office.daemon("start")
    if "append" in kind:
        assert job.finish().output == f"{size}\n"
        assert (centre.mount / "log").read_bytes() == b"first " + b"x" * size + b" last"
    else:
        assert job.finish(125).output == ""
        assert (b"first " + b"x" * size + b" last").startswith(saved := (centre.mount / "log").read_bytes()) and len(saved) >= 6


@pytest.mark.parametrize("redirection, ending", [("2>log", "stop"), ("3>log", "stop"), ("3>>log", "stop"), ("3>>log", "kill")])
def test_jobs_that_share_a_log_lose_no_line(lab, redirection, ending):
    """As under `xargs -P`. They write all through the restarts."""
    office, centre, stop = lab.client("office", "20ms"), lab.client("centre"), lab.scratch / "stop"
    writer = pausing_python(lab, f"""count = 0
while not os.path.exists("{stop}"):
    os.write({redirection[0]}, f"{{sys.argv[1]}} {{count}}\\n".encode()), time.sleep(0.01); count += 1
os.write(1, f"{{sys.argv[1]}} {{count}}\\n".encode())""")
    job = office.start_plain(f"exec {redirection}; {RUN} sh -c '{writer} a' & {RUN} sh -c '{writer} b' && wait $!")
    log = centre.mount / "log"

    def await_more_lines():
        eventually(log.exists)
        before = log.read_text()
        eventually(lambda: job.process.poll() is not None or
                   all(log.read_text().count(name) > before.count(name) + 20 for name in "ab"))

    for _ in range(2):
        await_more_lines(), restart_daemon(office, ending)
    await_more_lines(), stop.touch()
    counts = dict(line.split() for line in job.finish().output.splitlines())
    lines = sorted(log.read_text().splitlines(), key=lambda line: line[0])
    assert lines == [f"{name} {number}" for name in "ab" for number in range(int(counts[name]))]


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_a_job_goes_on_with_a_file_that_it_has_given_to_a_plain_program(lab, ending):
    office = lab.client("office")
    job = office.start("""set -e; exec 3>out 4>>log; setpriv sh -c 'echo one >&3; echo one >&4'; echo ready; read
                          echo two >&3; echo two >&4; setpriv echo three >&4; exec 3>&- 4>&-; cat out log""",
                       stdin=subprocess.PIPE)
    await_pause(office, job), restart_daemon(office, ending), job.tell()
    assert job.finish().output.split() == ["one", "two", "one", "two", "three"]


@pytest.mark.parametrize("taker", ["the caller", "the job"])
def test_a_lock_on_the_inherited_file_still_fences_the_job(lab, taker):
    office = lab.client("office")
    outer, inner = ("flock 3", ":") if taker == "the caller" else (":", "flock 3")
    job = office.start_plain(f"exec 3>log; {outer}; {RUN} sh -c '{inner}; echo ready; read line; echo late >&3'",
                             stdin=subprocess.PIPE)
    await_pause(office, job), restart_daemon(office, "kill")
    assert job.finish(None).status != 0
    assert os.path.getsize(office.mount / "log") == 0


@pytest.mark.known_bug("known3", controls=["control"])
@pytest.mark.parametrize("use", ["flock 3", "setpriv echo late >&3", "echo late >&3"], ids=["flock", "plain", "control"])
def test_an_inherited_file_can_be_locked_or_given_to_a_plain_program_after_a_restart(lab, use):
    office = lab.client("office")
    job = office.start_plain(f"exec {RUN} sh -c 'echo ready; read line; {use}' 3>file", stdin=subprocess.PIPE)
    await_pause(office, job), restart_daemon(office, "kill"), job.tell(), job.finish()
