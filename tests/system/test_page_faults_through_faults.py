"""P186: a job's first touch of a mapped page waits out a restart, as a read does."""
import time

import pytest
from restart_rig import pausing_python, start_ready


def finish_through_restart(lab, prelude, call, ending, status=0):
    """The call is waiting for the servers when the daemon ends. For "control" it does not end."""
    office = lab.client("office")
    job = start_ready(office, pausing_python(lab, f"{prelude}\npause()\n{call}"))
    office.link("--cut"), job.tell(), time.sleep(2)
    if ending != "control":
        office.daemon(ending)
    office.link("--heal")
    if ending != "control":
        office.daemon("start")
    return job.finish(status)


@pytest.mark.parametrize("ending", ["stop", "control"])
def test_a_jobs_page_fault_outlasts_a_restart(lab, ending):
    lab.client("centre").plain("head -c 32M /dev/urandom >data; printf A >>data")
    prelude = "pages = mmap.mmap(os.open('data', os.O_RDONLY), 0, mmap.MAP_SHARED, mmap.PROT_READ)"
    assert finish_through_restart(lab, prelude, "print(pages[-1])", ending).output == "65\n"
