"""A stop that meets a rollback."""
import contextlib
import ctypes
import os
import re
import signal

import pytest
from harness import Job, eventually
from harness.rigs.guess import GUESSES, after_a_guess, guessing_python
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


@GUESSES
def test_a_sigcont_discards_a_stop_however_slow_the_checkpoint_is_to_look_at_it(lab, guess):
    """P25. strace holds the checkpoint up if it sends itself the signal again. kill() is no key, and cancels no guess."""
    def stop_and_continue(job):
        worker, trace = eventually(lambda: named(job, "worker")), lab.scratch / "trace"
        clones = [pid for pid in processes(job) if proc_file(pid, "comm") == "ahead-parked\n" and os.getpgid(pid) == worker]
        hold_up = "-e inject=rt_sigqueueinfo:delay_enter=100s"
        tracer = lab.adopt(Job(f"exec strace -o {trace} {hold_up} -p {max(clones)} 2>&1", lab.scratch))
        assert "attached" in tracer.read_line()
        os.killpg(worker, signal.SIGTSTP)
        eventually(lambda: re.search("rt_sigqueueinfo|send", trace.read_text()))
        os.killpg(worker, signal.SIGCONT), tracer.process.kill(), tracer.process.wait()
        await_rest(job), os.killpg(worker, signal.SIGINT), await_rest(job)

    program = guessing_python(lab, """def work():
    os.setpgid(0, 0), signal.signal(signal.SIGTSTP, print)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTSTP, signal.SIGINT])
    pause(), is_fresh(), libc.prctl(15, b"worker"), signal.sigwait([signal.SIGINT])
    print(signal.SIGTSTP in signal.sigpending())
wait(fork(work))""")
    job = after_a_guess(lab, program, guess, meanwhile=stop_and_continue)
    assert job.output == "False\n" and (guess == "wrong" or job.stats["processes_rolled_back"] == 0), job.stats


@pytest.mark.parametrize("name", ["SIGTSTP", "SIGSTOP"])
@pytest.mark.parametrize("send", [os.kill, os.killpg], ids=["to the process", "to its group"])
def test_a_sigcont_in_the_middle_of_a_stopped_processs_rollback_continues_it(lab, name, send):
    """P25. The rollback waits for a child that should not have been born, of whose death its tracer hears first."""
    def continue_in_the_middle(job):
        worker, unborn = eventually(lambda: named(job, "worker")), eventually(lambda: named(job, "unborn"))
        os.kill(worker, signal.Signals[name]), eventually(lambda: stat_of(worker, worker)[0] == "T"), await_rest(job, 1)
        assert ctypes.CDLL(None).ptrace(PTRACE_SEIZE, unborn, None, None) == 0
        job.office.link("--heal")
        eventually(lambda: proc_file(worker, "comm") == "ahead-relay\n")
        send(worker, signal.SIGCONT)
        os.waitpid(unborn, 0)

    program = guessing_python(lab, """
def name(text): libc.prctl(15, text)
def work():
    os.setpgid(0, 0), name(b"worker"), pause()
    if not is_fresh(): fork(lambda: (name(b"unborn"), time.sleep(999))), time.sleep(999)
print(wait(fork(work)))""")
    assert after_a_guess(lab, program, "wrong", meanwhile=continue_in_the_middle).output == "0\n"
