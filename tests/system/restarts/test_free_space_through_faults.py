"""A job's `statfs` outlasts faults."""
import subprocess
import time

import pytest
from harness import PYTHON, eventually
from harness.stale import await_rest


@pytest.mark.parametrize("fault", ["restart", "long_outage", "control"])
def test_a_jobs_statfs_waits_out_a_fault(lab, fault):
    """P16, P186, P187: the call is made on the mount, whose error goes to the program. The control has only a short cut."""
    ann = lab.client("ann", "20ms", settings=['patience = "10s"'] * (fault == "long_outage"))
    job = ann.start(f"""{PYTHON} -c 'import os
file = os.open("result", os.O_CREAT | os.O_WRONLY)
print(flush=True), input(), os.fstatvfs(file)'""", stdin=subprocess.PIPE)
    job.read_line(), ann.link("--cut"), job.tell(), time.sleep(0.5), await_rest(job)
    if fault == "restart":
        ann.daemon("kill"), ann.link("--heal"), ann.daemon("start")
    if fault == "long_outage":
        eventually(lambda: "gave up" in lab.logs()["ann"])
    ann.link("--heal"), job.finish()
