"""Calls that a job makes through the mount, as all of a process do whose fcntl lock is the kernel's."""
import subprocess

import pytest
from harness import PYTHON
from harness.rigs.file import RUN, script_file

HEAD = "import fcntl, os, signal, threading; fcntl.lockf(9, fcntl.LOCK_EX)"


def run(lab, program):
    return lab.client("client", "20ms").plain(
        f"echo text >old; timeout -s KILL 60 {RUN} {PYTHON} {script_file(lab, HEAD + program)} 8<old 9<>{lab.scratch}/lock").output


def test_threads_that_write_through_one_descriptor_lose_nothing(lab):
    run(lab, """
log = os.open("log", os.O_WRONLY | os.O_CREAT)
threads = [threading.Thread(target=lambda: [os.write(log, b"line\\n") for _ in range(10)]) for _ in range(4)]
[one.start() for one in threads], [one.join() for one in threads], os.fsync(log)""")
    assert lab.client("centre").plain("wc -l <log").output == "40\n"


def test_an_unnamed_file_can_be_given_a_name(lab):
    assert run(lab, """
file = os.open(".", os.O_RDWR | os.O_TMPFILE, 0o600)
os.write(file, b"text"), os.link(f"/proc/self/fd/{file}", "named", src_dir_fd=os.open(".", os.O_RDONLY))
print(open("named").read())""") == "text\n"


@pytest.mark.parametrize("call", ["os.write(file, b'x')", "os.mkdir(f'd{n}')", "os.copy_file_range(8, file, 2, 0)",
                                  "os.pwritev(file, [b'x'], 0, os.RWF_APPEND)", "os.rename(f'n{n}', f'n{n + 1}')"])
def test_a_timer_that_is_faster_than_the_link_starves_no_change(lab, call):
    assert run(lab, f"""
file = os.open("file", os.O_WRONLY | os.O_CREAT); os.mkdir("n0")
signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
for n in range(3):
    {call}
signal.setitimer(signal.ITIMER_REAL, 0), print("done")""") == "done\n"


@pytest.mark.parametrize("call", ["os.write(other, b'x')", "os.ftruncate(other, 0)"])
def test_a_write_through_another_descriptor_keeps_the_lock(lab, call):
    office, centre = lab.client("office"), lab.client("centre")
    program = script_file(lab, f"""import fcntl, os
other = os.open("data", os.O_RDWR); fcntl.lockf(9, fcntl.LOCK_EX); {call}; print(flush=True); input()""")
    job = office.start_plain(f"{RUN} {PYTHON} {program} 9<>data", stdin=subprocess.PIPE)
    job.read_line()
    rival = centre.plain(f"""{PYTHON} -c 'import fcntl; fcntl.lockf(open("data", "r+"), fcntl.LOCK_EX | fcntl.LOCK_NB)'""", status=None)
    job.tell(), job.finish()
    assert "BlockingIOError" in rival.errors


def test_threads_that_copy_to_one_local_descriptor_lose_nothing(lab):
    (lab.scratch / "lock").write_bytes(bytes(1 << 20))
    run(lab, f"""
out = os.open("{lab.scratch}/out", os.O_WRONLY | os.O_CREAT)
threads = [threading.Thread(target=lambda: [os.sendfile(out, 9, 0, 1 << 18) for _ in range(25)]) for _ in range(4)]
[one.start() for one in threads], [one.join() for one in threads]""")
    assert (lab.scratch / "out").stat().st_size == 100 << 18


def test_a_fast_timer_does_not_starve_a_splice_from_an_outsiders_pipe(lab):
    """A handler must be able to run while the pipe is empty, and one is due each time that the file has been opened on the mount."""
    program = script_file(lab, """import os, signal
file = os.open("file", os.O_WRONLY | os.O_CREAT)
signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
os.splice(0, file, 4), os._exit(0)""")
    lab.client("client", "40ms").plain(f"echo text | timeout -s KILL 8 {RUN} {PYTHON} {program}")


@pytest.mark.parametrize("call", ["os.splice(os.open('old', os.O_RDONLY), 7, 4)", "os.splice(8, 7, 4)", "os.splice(0, 6, 4)"])
def test_nor_one_to_such_a_pipe_or_of_an_inherited_file(lab, call):
    program = script_file(lab, f"""import os, signal
signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
{call}, os._exit(0)""")
    script = f"echo text >old; echo text | timeout -s KILL 20 {RUN} {PYTHON} {program} 6>out 7>&1 8<old | cat; cat out"
    assert lab.client("client", "40ms").plain(script).output == "text"
