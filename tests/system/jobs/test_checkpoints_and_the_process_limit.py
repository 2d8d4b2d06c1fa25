"""A job's checkpoints are processes, and count against its user's limit."""
import os
import subprocess

import pytest
from harness import eventually
from harness.rigs.host import Login
from harness.rigs.replica import within

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it needs a user of its own")
LIMIT = 300


@pytest.mark.lab(leases=False)  # A leased read needs no checkpoint.
@pytest.mark.parametrize("way", ["ahead", "wait"])
def test_a_job_leaves_its_users_other_programs_some_processes_during_a_pause(lab, way):
    """A loop that has one child at a time leaves a checkpoint and a relay for each turn. They are too small for the cap in
    bytes to stop it."""
    lab.client("centre", user="0:0").plain("echo one >header")
    user = Login(lab.shared_host("farm", rtt="20ms"), 2_000_000 + 2 * os.getpid() + (way == "wait"))
    user.run("ls; cat header")
    limited = ["prlimit", f"--nproc={LIMIT}"]
    loop = user.start(f"echo ready; read; for turn in {{1..{LIMIT}}}; do cat header >/dev/null; done",
                      *limited, "ahead", "run", *["--wait"] * (way == "wait"), "--", stdin=subprocess.PIPE)
    other = user.start(f"cd /; echo ready; read; exec sh -c 'sleep 1{' | cat' * 9}'", *limited, stdin=subprocess.PIPE)
    assert loop.read_line() == other.read_line() == "ready\n"

    def count():
        return subprocess.run(["ps", "-LU", str(user.uid), "-o", "tid="], capture_output=True).stdout.count(b"\n")

    def is_at_rest():
        before = count()
        return not within(4, lambda: count() != before)
    lab.server(1, "pause")
    loop.tell()
    eventually(is_at_rest)
    other.tell()
    other.finish()
    lab.server(1, "resume")
    loop.finish()


@pytest.mark.lab(leases=False)
def test_a_job_goes_on_with_more_live_processes_than_it_may_keep_checkpoints(lab):
    """Each reads the share, and stays until all have done so."""
    crowd = LIMIT // 3
    lab.client("centre", user="0:0").plain("echo one >header")
    user = Login(lab.shared_host("farm", rtt="20ms"), 20_000_000 + os.getpid())
    job = user.start(f"exec 3<&0; for turn in {{1..{crowd}}}; do (read word <header; echo $word; read <&3) & done; wait",
                     "prlimit", f"--nproc={LIMIT}", "ahead", "run", "--", stdin=subprocess.PIPE)
    assert [job.read_line() for _ in range(crowd)] == ["one\n"] * crowd
    job.tell("\n" * crowd)
    job.finish()
