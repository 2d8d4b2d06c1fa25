"""Makes a job guess wrong, and watches it from outside, without relying on the clock."""
import contextlib
import itertools
import os
import subprocess
import time
from pathlib import Path

from .job import eventually

OLD, NEW = "stale-value", "fresh-value"
PAUSE = "echo ready; read"
HALT = "echo halted >&2; read _"  # for run_ahead(), which leaves standard output alone
SPIN = 0.3  # seconds of work, which tell a process that has reached an endless loop from one that waits for a core on its way


def proc_file(pid, name):
    """Empty if the process has gone, as a spent checkpoint may at any moment."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text(errors="replace")
    except (FileNotFoundError, ProcessLookupError):
        return ""


def processes(job):
    """The state letter of each real process in the job's session, checkpoints too."""
    states = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(ProcessLookupError):
            if os.getsid(int(pid)) != job.process.pid:
                continue
        fields = proc_file(pid, "stat").rpartition(")")[2].split()
        if fields and int(fields[3]) == job.process.pid and fields[0] != "Z":
            states[int(pid)] = fields[0]
    return states


def supervisor_of(job):
    children = Path(f"/proc/{job.process.pid}/task/{job.process.pid}/children")
    return int(eventually(children.read_text))


def is_asleep(pid, state):
    """A parent whose vfork child has not called execve yet is in state D, however long that child waits."""
    clone, clone_vfork = "56", 0x4000
    call = proc_file(pid, "syscall").split() if state == "D" else []
    return state == "S" or (call[:1] == [clone] and int(call[1], 16) & clone_vfork != 0)


def stat_of(pid, thread):
    """The fields from its state on."""
    return proc_file(pid, f"task/{thread}/stat").rpartition(")")[2].split()


def has_busy_thread(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return any(stat_of(pid, thread)[:1] in (["R"], ["D"]) for thread in os.listdir(f"/proc/{pid}/task"))


def time_worked(pid):
    """The seconds for which its first thread has had a core."""
    return sum(map(int, stat_of(pid, pid)[11:13])) / os.sysconf("SC_CLK_TCK")


def await_rest(job, spinning=0):
    """Returns once the job has gone as far as it can: the same processes, asleep, at several looks.

    They may only be waiting for a thread of the supervisor or the daemon that waits for a core or the disk. But those can also be busy
    for others, so they put the end off by forty looks at most."""
    looks, patience, first_seen = [], itertools.repeat(True, 40), {}

    def has_spun(pid):
        return time_worked(pid) > first_seen.setdefault(pid, time_worked(pid)) + SPIN

    def at_rest():
        looks.append(processes(job))
        serving = [pid for pid, state in looks[-1].items() if state == "S"] + getattr(job, "daemons", [])
        time.sleep(0.025)
        if sum(not is_asleep(*one) for one in looks[-1].items()) != spinning:
            return False
        if any(map(has_busy_thread, serving)) and next(patience, False):
            del looks[:-1]
        return looks[-4:] == [looks[-1]] * 4 and all(has_spun(pid) for pid, state in looks[-1].items() if state == "R")

    eventually(at_rest)


def run_ahead(client, job):
    """Lets a job go from HALT as far as it can with nothing confirmed, however slowly it runs. It needs stdin=subprocess.PIPE."""
    eventually(lambda: "halted" in job.errors)
    job.expects_outage = True
    client.link("--cut")
    job.tell()
    await_rest(job)
    client.link("--heal")
    return job


class Stale:
    """A client that has not heard that `header` now holds NEW, and a job on it that believes OLD.

    The script runs up to PAUSE while all is well. Then the link is cut, and it goes on as far as it can."""

    def __init__(self, lab, script, *flags, change=f"echo {NEW} >header", spinning=0, **options):
        self.office, self.centre = lab.client("office"), lab.client("centre")
        self.office.plain(f"echo {OLD} >header; echo calm >calm; : >log")
        self.office.run("ls -lR; cat header calm")
        self.job = self.office.start(script, *flags, stdin=subprocess.PIPE, **options)
        assert self.job.read_line() == "ready\n", self.job.errors
        self.job.expects_outage = True
        self.office.link("--cut")
        self.centre.plain(change)
        self.go_on(spinning)

    def go_on(self, spinning=0, text="\n"):
        """Gives the job a line of input."""
        self.job.tell(text)
        await_rest(self.job, spinning)

    def heal(self, status=0):
        self.office.link("--heal")
        self.job.finish(status, timeout=60)
        waited = "a process that cannot be checkpointed" in self.job.stats["waits"]
        assert self.job.stats["wrong_guesses"] > 0 or waited, \
            f"the job never relied on the stale value: {self.job.output!r} {self.job.stats['waits']}"
        return self.job
