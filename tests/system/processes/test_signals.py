"""Signals between a job's own processes cost no wait, and a rollback takes them back."""
import ctypes
import os
import signal

import pytest
from harness import PROGRAMS, PYTHON, eventually, local
from harness.rigs.guess import guessing_python
from harness.stale import NEW, OLD, PAUSE, Stale, proc_file, processes

OWN_SIGNALS = f"{PYTHON} -u {PROGRAMS}/own_signals.py"


def test_they_act_as_the_kernels_do_and_do_not_wait(lab):
    expected, client = local(OWN_SIGNALS, lab.scratch, timeout=25).output, lab.client("client", "300ms")
    client.run("ls; : >file")
    job = client.run(OWN_SIGNALS, timeout=25)
    assert job.output == expected and "a signal" not in job.stats["waits"]
    client.link("--rtt", "4ms")
    assert client.run(OWN_SIGNALS, "--chaos", "20", timeout=25).output == expected


@pytest.mark.parametrize("signal", ["-KILL $!", "-TERM $!", "-USR1 $!", "-TERM -- -$!"])
def test_one_that_came_of_a_wrong_guess_never_arrived(lab, signal):
    """The victim has guessed nothing itself. It tells a witness on local disk of what it gets."""
    stale = Stale(lab, f"""{PYTHON} -c 'import os, signal, time
os.setpgid(0, 0); witness = os.open("{lab.scratch}/witness", os.O_WRONLY | os.O_CREAT)
signal.signal(signal.SIGUSR1, lambda *_: os.write(witness, b"wrong"))
signal.signal(signal.SIGUSR2, lambda *_: os._exit(5))
os.write(witness, b"ready"); time.sleep(600)' &
        until [ -s {lab.scratch}/witness ]; do sleep 0.01; done; {PAUSE}
        if [ $(<header) = {OLD} ]; then kill {signal}; fi; cat header; kill -USR2 $!; wait $! || echo $?""")
    assert (lab.scratch / "witness").read_text() == "ready"
    assert stale.heal().output == f"{NEW}\n5\n" and (lab.scratch / "witness").read_text() == "ready"
    assert "a signal" not in stale.job.stats["waits"]


def test_a_process_that_is_killed_in_poll_leaves_nothing_behind(lab):
    """Under --chaos the rollback that follows checks the job's records."""
    stale = Stale(lab, f"""{PYTHON} -uc 'import os, select, time
print("ready"); input()
if not (child := os.fork()): select.select([os.pipe()[0]], [], [])
time.sleep(0.2); open("flag", "w").close(); os.kill(child, 9); os.wait()
os.wait() if os.fork() else (print(open("header").read()), os.execv("/bin/cat", ["done"]))'""", "--chaos", "0.001")
    # It is at rest in its sleep too, and must not hear of the change before it has read the header.
    eventually(lambda: "done\0" in [proc_file(pid, "cmdline") for pid in processes(stale.job)])
    stale.heal()


def test_one_arrives_again_if_its_target_goes_back(lab):
    """The sender's own guess is right, and it does not hear from its child until it has sent the signal."""
    stale = Stale(lab, f"""{PYTHON} -uc 'import os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGRTMIN]); print("ready"); input()
if not (child := os.fork()):
    value = open("header").read().strip()
    print(value, signal.sigwait([signal.SIGRTMIN]).name, signal.sigpending()); os._exit(0)
open("flag", "w").close(); os.kill(child, signal.SIGRTMIN); os.wait()'""")
    assert stale.heal().output == f"{NEW} SIGRTMIN set()\n"


def test_a_parent_moves_its_child_to_a_group_in_a_session_of_the_jobs_own(lab):
    script = f"""{PYTHON} -c 'import os
if os.fork(): os._exit(os.wait()[1] >> 8)
os.setsid(); go, tell = os.pipe()
if not (child := os.fork()): os.read(go, 1); os.path.exists("guess"); os._exit(os.getpgrp() == os.getpid())
os.setpgid(child, child); print(os.getpgid(child) == child); os.write(tell, b"x"); print(os.wait()[1])'"""
    assert lab.client("client").run(script, "--chaos", "50").output == "True\n256\n"


def test_a_pending_signal_that_merged_in_a_checkpoint_outlasts_a_rollback_under_a_debugger(lab):
    """P1. The signal to the group reaches the first checkpoint too, and swallows the process's own as that is put back."""
    stale = Stale(lab, guessing_python(lab, """
def work():
    os.setpgid(0, 0), libc.prctl(15, b"worker"), signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    os.kill(os.getpid(), signal.SIGUSR1), pause(), is_fresh(), pause()
    calm = open("calm").read()
    sys.stdin.readline(), print(calm.strip(), signal.SIGUSR1 in signal.sigpending())
wait(fork(work))"""))
    job, ptrace_seize = stale.job, 0x4206

    def worker():
        return next(pid for pid in processes(job) if proc_file(pid, "comm") == "worker\n")

    os.killpg(os.getpgid(worker()), signal.SIGUSR1)
    stale.office.link("--heal")
    assert job.read_line() == "ready\n"
    stale.office.link("--cut")
    stale.centre.plain("echo changed >calm")
    stale.go_on()
    traced = worker()
    assert ctypes.CDLL(None).ptrace(ptrace_seize, traced, None, None) == 0
    stale.office.link("--heal")
    assert os.waitpid(traced, 0)[1] == signal.SIGKILL
    job.tell()
    assert stale.heal().output.endswith("changed True\n")
