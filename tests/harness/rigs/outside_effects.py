"""For a job's effects on local disk, and making them fail."""
import os
import resource
import subprocess

import pytest
from harness import BIN, Job, local
from harness.stale import await_rest, supervisor_of

MAKE = "mkdir dir; echo small >dir/small; for n in 1 2 3; do head -c 300000 /dev/urandom >dir/$n; done"
SUMS = "md5sum dir/*"
OWN_MOUNTS = "unshare -m" if os.geteuid() == 0 else "unshare -rm"


def run_ahead_of_cut_link(lab, script, redirection="", before=":", small_disk=None, flags="", pauses_daemon=False):
    """Everything is cached, and nothing can be confirmed before the job has gone as far as it can.

    With `small_disk`, $SMALL is a file system of that size, which only the job sees. The script stops at an error.
    A job that hears of the outage, after two seconds, sends nothing more.
    With `pauses_daemon` in place of the cut, it never does."""
    office = lab.client("office")
    office.run(MAKE)
    sums = office.run(f"ls -la . dir >/dev/null; {SUMS}").output
    first_writer = "exec 8>>dir/small; " if pauses_daemon else ""  # whose open needs the daemon
    (lab.scratch / "script").write_text(f"{first_writer}echo ready >&3; read; [ -d dir ]; {script}")
    (lab.scratch / "small").mkdir()
    launcher = []
    if small_disk:
        launcher, mount = OWN_MOUNTS.split(), f"mount -t tmpfs -o size={small_disk} small {lab.scratch}/small"
        if local(f"{OWN_MOUNTS} {mount}", status=None).status != 0:
            pytest.skip("needs a mount namespace")
        before = f"{mount}; {before}"
    command = f"{BIN}/ahead run --stats {lab.scratch}/stats {flags} -- bash -eo pipefail {lab.scratch}/script"
    job = lab.adopt(Job(f"{before}; exec {command} 3>&1 {redirection}", office.mount, launcher, lab.scratch / "stats",
                        {"SMALL": str(lab.scratch / "small"), "LOCAL": str(lab.scratch)}, subprocess.PIPE))
    assert job.read_line() == "ready\n", job.errors
    job.expects_outage = True
    office.daemon("pause") if pauses_daemon else office.link("--cut")
    job.tell(), await_rest(job)
    return office, job, sums


def fail_local_writes(job):
    """From now on the disk fails the supervisor's writes even where it has reserved room, as a dying disk would."""
    resource.prlimit(supervisor_of(job), resource.RLIMIT_FSIZE, (1000, 1000))
