"""A look at the root of a volume is ordered like a look at any folder."""
import subprocess
import time

import pytest
from harness.stale import PAUSE, await_rest


@pytest.mark.parametrize("place", ["projects/chip/volume", "projects/chip/folder"], ids=["root_of_a_volume", "control"])
def test_the_time_of_a_volumes_root_is_ordered_with_a_look_at_local_disk(lab, place):
    """P1, P21: a job makes a file and reads local disk, and an outsider does the reverse. One must see the other.

    A fresh look-up is reported only to the volume that has the name, so the root's own backdates the job's change past it."""
    ann = lab.client("ann")
    ann.plain("mkdir -p projects/chip/folder")
    lab.volume("create", "projects/chip/volume")
    bob, flag = lab.client("bob"), lab.scratch / "flag"
    bob.plain(f"stat {place}"), bob.daemon("stop")
    ann.plain(f"touch -d 2001-01-01 {place}; echo none >{flag}")
    bob.daemon("start")  # with a stale copy, so that he must ask
    job = ann.start(f"ls {place}; {PAUSE}; : >{place}/new; cat {flag}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    ann.link("--cut"), job.tell(), time.sleep(0.5), await_rest(job)
    seen = bob.plain(f"echo seen >{flag}; date -r {place} +%Y").output
    ann.link("--heal")
    assert (seen, job.finish().output) != ("2001\n", "none\n")
