"""What the holder of a lock reads once its daemon has been restarted."""
import subprocess

import pytest


@pytest.mark.lab(leases=False, settings=['lock_lease = "3s"'])
@pytest.mark.parametrize("restarts", [pytest.param(True, id="restart"), pytest.param(False, id="control")])
def test_a_holder_that_a_restart_has_fenced_does_not_read_the_next_holders_writes(lab, restarts):
    """In the control the lock is lost in a cut."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("printf old >file")
    holder = office.start_plain(f"exec 3<file; flock -s 3; cd /; echo; read; cat {office.mount}/file", stdin=subprocess.PIPE)
    holder.read_line()
    office.daemon("kill") if restarts else office.link("--cut")
    centre.plain("flock file sh -c 'printf new >file'")
    office.daemon("start") if restarts else office.link("--heal")
    holder.tell()
    assert holder.finish(None).output in ("", "old")
