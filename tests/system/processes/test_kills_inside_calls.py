"""A process that is killed at the worst moment of a call, where strace holds it."""
import os
import signal
import subprocess

import pytest
from harness import Job, eventually
from harness.rigs.guess import guessing_python
from harness.stale import proc_file, processes, supervisor_of


def trace(lab, pid, injection):
    (log := lab.scratch / "trace").touch()
    tracer = lab.adopt(Job(f"exec strace -o {log} -e inject={injection} -p {pid} 2>&1", lab.scratch))
    assert "attached" in tracer.read_line()
    return tracer, log


@pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["job", "waiting"])
def test_a_signal_to_a_group_misses_no_child_that_is_being_forked(lab, flags):
    """P27."""
    job = lab.client("client").start(guessing_python(lab, """def work():
    os.setpgid(0, 0), print(os.getpid(), flush=True), sys.stdin.readline()
    fork(lambda: print("the child lives"))
ended, alive = os.pipe()
print(wait(fork(work)), flush=True), os.close(alive), os.read(ended, 1)"""), *flags, stdin=subprocess.PIPE)
    worker = int(job.read_line())
    tracer, log = trace(lab, worker, f"clone:delay_enter=100s:when={(call := 1 if flags else 2)}")  # a job's first is trapped
    job.tell(), eventually(lambda: log.read_text().count("clone(") == call)
    os.killpg(worker, signal.SIGTERM), tracer.process.kill()
    assert job.finish().output == "-15\n"


@pytest.mark.lab(leases=False)
def test_a_job_ends_though_its_first_survivor_is_killed_with_the_jobs_lock(lab):
    """The supervisor is stopped, and so does not yet listen to the daemon, which holds up the survivor's end."""
    job = lab.client("client").start(guessing_python(lab, """ended, alive = os.pipe()
def survive():
    os.close(alive), os.mkdir("first"), print(os.getpid(), flush=True), os.read(ended, 1)
    os.mkdir("second"), call(62, 4_194_303, signal.SIGUSR1)  # kill, of nobody
fork(survive), sys.stdin.readline(), os._exit(0)"""), stdin=subprocess.PIPE)
    survivor, supervisor = int(job.read_line()), supervisor_of(job)
    trace(lab, survivor, "kill:signal=KILL:when=2")
    os.kill(supervisor, signal.SIGSTOP)
    try:
        job.tell()
        eventually(lambda: proc_file(survivor, "wchan") == "request_wait_answer" and not proc_file(survivor, "cmdline"))
    finally:
        os.kill(supervisor, signal.SIGCONT)
    job.finish(timeout=30)
    eventually(lambda: not processes(job))
