"""Processes that have lost a thread, their first above all."""
import time

import pytest
from harness.rigs.guess import GUESSES, after_a_guess, guessing_python
from harness.stale import Stale, proc_file, processes


@pytest.mark.lab(settings=['orphan_grace = "2s"', 'sweep_every = "300ms"'])
@pytest.mark.parametrize("history", ["a thread guessed wrong", "the first thread has ended", "control"])
def test_a_removed_file_lasts_while_a_process_without_its_first_thread_has_it_open(lab, history):
    """P1, P12. A process keeps a scratch file on the share, removed and synced, for longer than `orphan_grace`. Its main thread
    has called pthread_exit, or a worker that has since ended once guessed wrong."""
    job = after_a_guess(lab, guessing_python(lab, f"""def work():
    time.sleep(0.5)
    file = os.open("scratch", os.O_RDWR | os.O_CREAT)
    os.unlink("scratch"), os.write(file, b"early "), os.fsync(file), print("begun", flush=True), time.sleep(8)
    os.write(file, b"late"), os.fsync(file), print(os.pread(file, 99, 0).decode(), flush=True), os._exit(0)
pause()
if "{history}" == "the first thread has ended": threading.Thread(target=work).start(), libc.pthread_exit(0)
worker = threading.Thread(target=is_fresh)
worker.start(), worker.join(), work()"""), "wrong" if "wrong" in history else "control", seconds=0.3)
    assert job.output == "begun\nearly late\n", job.errors


@GUESSES
def test_a_process_is_no_zombie_once_a_thread_that_guessed_wrong_has_ended(lab, guess):
    """P1, P26, P139. A worker thread guesses wrong, and later ends. /proc must go on showing the main thread."""
    (lab.scratch / "mtab").symlink_to("/proc/mounts")
    job = after_a_guess(lab, guessing_python(lab, f"""pause()
worker = threading.Thread(target=is_fresh)
worker.start(), worker.join(), time.sleep(0.2)
libc.pthread_self.restype = ctypes.c_long
print(open("/proc/self/stat").read().split()[2], bool(open("/proc/self/maps").read()), bool(os.listdir("/proc/self/fd")),
      libc.pthread_getattr_np(ctypes.c_long(libc.pthread_self()), ctypes.create_string_buffer(100)))
print(bool(open("{lab.scratch}/mtab").read()))"""), guess, seconds=1)
    assert job.output == "R True True 0\nTrue\n", job.errors


@pytest.mark.parametrize("guesser", ["thread", "control"])
def test_checkpoints_keep_to_the_cap_once_a_thread_that_guessed_wrong_has_ended(lab, guesser):
    """P9. In an outage a process of 100 MiB takes many checkpoints under a cap of 256 MiB. None may count as empty."""
    stale = Stale(lab, guessing_python(lab, f"""pause()
worker = threading.Thread(target=is_fresh)
{"worker.start(), worker.join()" if guesser == "thread" else "is_fresh()"}
memory = bytearray(100 << 20)
print("back", flush=True), sys.stdin.readline()
for number in range(20):
    memory[::4096] = bytes([number + 1]) * (len(memory) // 4096)
    os.stat("calm"), wait(fork(lambda: None))"""), "--max-undo", "256MiB")
    stale.office.link("--heal")
    assert stale.job.read_line() == "back\n"
    stale.office.link("--cut"), stale.job.tell(), time.sleep(10)
    lines = [line.split() for pid in processes(stale.job) for line in proc_file(pid, "smaps_rollup").splitlines()]
    stale.office.link("--heal"), stale.job.finish()
    assert sum(int(line[1]) for line in lines if line[0] == "Pss_Anon:") >> 10 < 500
