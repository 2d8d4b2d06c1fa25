"""A stop that meets a rollback."""
import contextlib
import ctypes
import os
import signal

import pytest
from guess_rig import GUESSES, after_a_guess, guessing_python
from harness import eventually
from harness.stale import await_rest, proc_file, processes, stat_of

PTRACE_SEIZE = 0x4206


def named(job, name):
    return next((pid for pid in processes(job) if proc_file(pid, "comm") == name + "\n"), None)


@pytest.mark.parametrize("name", ["SIGTSTP", "SIGSTOP"])
def test_a_stop_of_a_group_in_the_middle_of_a_rollback_stops_it(lab, name):
    """P15, P25. The rollback waits for a child that should not have been born, of whose death its tracer hears first."""
    def stop_in_the_middle(job):
        worker, unborn = eventually(lambda: named(job, "worker")), eventually(lambda: named(job, "unborn"))
        assert ctypes.CDLL(None).ptrace(PTRACE_SEIZE, unborn, None, None) == 0
        job.office.link("--heal")
        eventually(lambda: stat_of(worker, worker)[2:3] != [str(worker)])
        os.killpg(worker, signal.Signals[name])
        os.waitpid(unborn, 0)

    program = guessing_python(lab, """
def name(text): libc.prctl(15, text)
def work():
    os.setpgid(0, 0), name(b"worker"), pause()
    if not is_fresh(): fork(lambda: (name(b"unborn"), time.sleep(999)))
    time.sleep(999)
worker = fork(work)
print(os.WIFSTOPPED(os.waitpid(worker, os.WUNTRACED)[1])), os.kill(worker, 9)""")
    assert after_a_guess(lab, program, "wrong", meanwhile=stop_in_the_middle).output == "True\n"


@GUESSES
def test_a_parent_hears_again_of_a_childs_stop_after_a_rollback(lab, guess):
    """P15, P25. Like tcsh, it asks after its children only when it has had a SIGCHLD."""
    def stop_worker(job):
        os.kill(eventually(lambda: named(job, "worker")), signal.SIGSTOP)
        await_rest(job, spinning=1)

    program = guessing_python(lab, """signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
worker = fork(lambda: (libc.prctl(15, b"worker"), time.sleep(999)))
pause(), is_fresh(), signal.sigwait([signal.SIGCHLD])
print(os.WIFSTOPPED(os.waitpid(worker, os.WUNTRACED | os.WNOHANG)[1])), os.kill(worker, 9)""")
    assert after_a_guess(lab, program, guess, meanwhile=stop_worker).output == "True\n"


@GUESSES
@pytest.mark.parametrize("send", [os.kill, os.killpg], ids=["to the process", "to its checkpoint too"])
def test_a_sigcont_discards_a_stop_that_was_pending_at_a_rollback(lab, send, guess):
    """P15, P25. The parent signals only once its own guess has passed, and so after the rollback."""
    def stop_twice(job):
        worker, cores = eventually(lambda: named(job, "worker")), os.sched_getaffinity(0)
        for pid in processes(job):  # so that no checkpoint runs between the two signals
            with contextlib.suppress(ProcessLookupError):
                if os.getpgid(pid) == worker:
                    os.sched_setaffinity(pid, {min(cores)}), os.sched_setscheduler(pid, os.SCHED_BATCH, os.sched_param(0))
        os.sched_setaffinity(0, {min(cores)})
        try:
            send(worker, signal.SIGTSTP), send(worker, signal.SIGSTOP)
        finally:
            os.sched_setaffinity(0, cores)
        eventually(lambda: stat_of(worker, worker)[0] == "T")

    program = guessing_python(lab, """def work():
    os.setpgid(0, 0)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTSTP, signal.SIGUSR1])
    pause(), is_fresh(), libc.prctl(15, b"worker"), signal.sigwait([signal.SIGUSR1])
    print(signal.SIGTSTP in signal.sigpending())
worker = fork(work)
os.waitpid(worker, os.WUNTRACED), os.mkdir("later")
os.kill(worker, signal.SIGCONT), os.kill(worker, signal.SIGUSR1), wait(worker)""")
    assert after_a_guess(lab, program, guess, meanwhile=stop_twice).output == "False\n"
