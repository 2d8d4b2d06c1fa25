"""Thousands of one job's processes wait at its cap."""
import os
import subprocess
import time

import pytest
from harness import PROGRAMS

CROWD = 3000


@pytest.mark.known_bug("disk11", controls=("4GiB",))
@pytest.mark.skipif(not os.environ.get("AHEAD_ALONE"), reason="it starves every other test: run it by itself, with AHEAD_ALONE=1")
@pytest.mark.lab(leases=False)  # A leased read needs no checkpoint.
@pytest.mark.parametrize("cap", ["16MiB", "4GiB"])
def test_a_crowd_at_the_cap_waits_without_spinning(lab, cap):
    """Each notice of progress wakes them all, and so does each release of the job's lock, for which they then spin. The
    supervisor needs that lock to make room, and is one among thousands."""
    program = lab.scratch / "crowd"
    subprocess.run(["cc", "-o", program, PROGRAMS / "crowd_at_the_cap.c"], check=True)
    ann = lab.client("ann", rtt="20ms")
    ann.run("echo one >header; cat header")

    def seconds_to_finish(max_undo):
        job = ann.start(f"exec {program} {CROWD}", "--max-undo", max_undo, stdin=subprocess.PIPE)
        assert job.read_line() == "ready\n"
        lab.server(1, "pause")
        job.tell()
        time.sleep(3)
        lab.server(1, "resume")
        resumed = time.monotonic()
        assert job.finish(timeout=90).output == f"{CROWD}\n"
        return time.monotonic() - resumed
    ample, capped = seconds_to_finish("2GiB"), seconds_to_finish(cap)
    assert capped < 2 * ample + 8  # enough for its fifty turns at the cap
