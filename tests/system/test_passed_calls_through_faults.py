"""P186, P187: the calls that a job leaves to the mount outlast a restart and an outage, as its others do."""
import subprocess
import time

import pytest
from restart_rig import pausing_python
from stream_rig import AHEAD

CALLS = {
    "copy": "os.copy_file_range(3, out, 100)",  # as in `ahead run -- cat <in`
    "fchmod": "os.fchmod(4, 0o600)",
    "control": "os.utime('out'), os.fchmod(out, 0o600), os.fsync(out)"}


@pytest.mark.known_bug("daily3", controls=["restart-control", "outage-control"])
@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("fault", ["restart", "outage"])
def test_a_call_waits_for_the_daemon_and_the_servers(lab, call, fault):
    """Nothing repeats a call that has failed on the mount."""
    office = lab.client("office", settings=['patience = "1s"'] if fault == "outage" else [])
    lab.client("centre").plain("seq 10 >in")
    program = pausing_python(lab, f"out = os.open('out', os.O_WRONLY | os.O_CREAT)\npause()\n{CALLS[call]}")
    job = office.start_plain(f"exec {AHEAD} run -- sh -c '{program}' 3<in 4>>log", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    office.link("--cut"), job.tell(), time.sleep(8)
    if fault == "restart":
        office.daemon("kill"), office.link("--heal"), office.daemon("start")
    else:
        office.link("--heal")
    job.finish()
