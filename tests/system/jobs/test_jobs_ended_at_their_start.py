"""A job that is ended as it starts runs nothing. A preloaded library only delays its first process, as a busy scheduler does."""
import contextlib
import os
import signal
import subprocess

import pytest
from harness import BIN, eventually
from harness.stale import proc_file

DELAY = """#include <fcntl.h>
#include <linux/prctl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int prctl(int what, long a, long b, long c, long d) {
  if (what == PR_SET_PDEATHSIG) {
    close(creat(getenv("HERE"), 0600));
    while (access(getenv("GO"), F_OK)) usleep(1000);
  }
  return syscall(SYS_prctl, what, a, b, c, d);
}
"""


def has_ended(pid):
    """Its first thread is a zombie before the others have gone."""
    status = proc_file(pid, "status")
    return not status or ("State:\tZ" in status and "Threads:\t1\n" in status)


@contextlib.contextmanager
def delayed_job(lab, wrapper, flags):
    """Its first process waits until the file `go` exists."""
    client, here, go = lab.client("office"), lab.scratch / "here", lab.scratch / "go"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", lab.scratch / "delay.so"], input=DELAY, text=True, check=True)
    settings = {"PATH": "/usr/bin:/bin", "LD_PRELOAD": str(lab.scratch / "delay.so"), "HERE": str(here), "GO": str(go)}
    job = subprocess.Popen([*wrapper, BIN / "ahead", "run", *flags, "--", "/bin/sh", "-c", "echo ran; cd /; /bin/true; echo again"],
                           cwd=client.mount, env=settings, stdout=subprocess.PIPE, start_new_session=True)
    try:
        eventually(here.exists)
        yield client, job, go
    finally:
        go.touch()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(job.pid, signal.SIGKILL)


@pytest.mark.parametrize("victim, flags", [("daemon", []), ("ahead run", ["--wait"])], ids=["running ahead", "waiting"])
def test_a_job_that_is_ended_as_it_starts_leaves_no_process(lab, victim, flags):
    with delayed_job(lab, [], flags) as (client, job, go):
        parent = int(proc_file(job.pid, f"task/{job.pid}/children")) if victim == "daemon" else job.pid
        (client.daemon("kill"), client.remove_socket()) if victim == "daemon" else job.kill()
        eventually(lambda: has_ended(parent))
        go.touch()
        assert job.communicate(timeout=20)[0] == b""
        assert job.returncode == (125 if victim == "daemon" else -signal.SIGKILL)


def test_a_waiting_job_that_is_killed_as_it_starts_in_a_new_pid_namespace_runs_nothing(lab):
    with delayed_job(lab, ["unshare", "--pid"], ["--wait"]) as (_, job, go):
        job.kill(), job.wait(), go.touch()
        assert job.communicate(timeout=20)[0] == b""
