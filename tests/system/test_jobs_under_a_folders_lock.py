"""P42: `flock FOLDER ahead run -- COMMAND` on the plain mount."""
import subprocess
import time

import pytest
from restart_rig import pausing_python
from stream_rig import AHEAD
from test_folder_locks import hold


@pytest.mark.known_bug("daily4", controls=["control"])
@pytest.mark.parametrize("options", [[], ["--wait"]], ids=["job", "control"])
def test_no_update_is_lost_by_a_job_that_starts_under_the_lock(lab, options):
    """A colleague locks the folder between the `open` and the `flock`. Only calls on the mount wait for the servers' grant."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock; echo 0 >count")
    command = ["ahead", "run", *options, "--", "/bin/sh", "-c", "read n <count; echo $((n + 1)) >count"]
    program = "lock = os.open('lock', os.O_RDONLY)\npause(), fcntl.flock(lock, fcntl.LOCK_EX), os.set_inheritable(lock, True)\n"
    ours = office.start_plain(pausing_python(lab, f"{program}os.execv('{AHEAD}', {command})"), stdin=subprocess.PIPE)
    assert ours.read_line() == "ready\n", ours.errors
    theirs = hold(centre.start_plain, "flock lock")
    before = int((centre.mount / "count").read_text())
    ours.tell()
    deadline = time.monotonic() + 10
    while ours.process.poll() is None and time.monotonic() < deadline:
        time.sleep(0.1)
    (centre.mount / "count").write_text(f"{before + 1}\n")
    theirs.tell(), theirs.finish(), ours.finish()
    assert (centre.mount / "count").read_text() == "2\n"
