"""P186: a job that opens its own log again, as by `>>/dev/stderr`, appends to it through a restart."""
import subprocess

import pytest
from harness.rigs.restart import pausing_python
from harness.rigs.stream import AHEAD
from harness.stale import await_rest


@pytest.mark.parametrize("inherited, ending", [("log", "kill"), ("log", "stop"), ("other", "kill")],
                         ids=["kill", "stop", "control"])
def test_an_append_by_name_outlasts_a_restart(lab, inherited, ending):
    office = lab.client("office")
    program = pausing_python(lab, """log = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
os.write(log, b"one\\n"), pause(), os.write(log, b"two\\n"), os.close(log)""")
    job = office.start_plain(f"exec {AHEAD} run -- sh -c '{program}' 3>>{inherited}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    office.link("--cut"), job.tell(), await_rest(job)
    office.daemon(ending), office.link("--heal"), office.daemon("start")
    job.finish()
    assert (lab.client("centre").mount / "log").read_text() == "one\ntwo\n"
