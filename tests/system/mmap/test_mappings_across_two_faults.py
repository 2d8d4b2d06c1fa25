"""A job that has a file mapped meets a second fault just after a restart of its daemon."""
import os
import signal
import subprocess
import time

import pytest
from harness import PYTHON, ahead, eventually

READER = f"""{PYTHON} -uc 'import mmap, os
pages = mmap.mmap(os.open("file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
print(pages[:5].decode()), input(), print(pages[:5].decode())'"""


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("fault", ["restart", "outage", "control"])
def test_a_job_with_a_read_only_mapping_outlasts_a_fault_as_it_maps_its_file_again(lab, fault):
    """The link is cut as the job rejoins. The daemon is then killed again, or the cut outlasts the client's patience."""
    office = lab.client("office", settings=['patience = "2s"'] * (fault == "outage"))
    office.plain("echo hello >file")
    job = office.start(READER, stdin=subprocess.PIPE)
    assert job.read_line() == "hello\n"
    os.killpg(job.process.pid, signal.SIGSTOP)
    office.daemon("kill"), office.daemon("start"), office.link("--cut")
    os.killpg(job.process.pid, signal.SIGCONT)
    eventually(lambda: job.process.poll() is not None or "\njob " in ahead(f"status {office.mount}", status=None).output)
    time.sleep(10)
    if fault == "restart":
        office.daemon("kill")
    office.link("--heal")
    if fault == "restart":
        office.daemon("start")
    assert job.process.poll() is None, job.errors
    job.tell()
    assert job.finish().output == "hello\n"
