"""P186: a job's first touch of a mapped page waits out a restart, as a read does."""
import pytest
from harness.rigs.restart import finish_through_restart


@pytest.mark.parametrize("ending", ["stop", "control"])
def test_a_jobs_page_fault_outlasts_a_restart(lab, ending):
    lab.client("centre").plain("head -c 32M /dev/urandom >data; printf A >>data")
    prelude = "pages = mmap.mmap(os.open('data', os.O_RDONLY), 0, mmap.MAP_SHARED, mmap.PROT_READ)"
    assert finish_through_restart(lab, prelude, "print(pages[-1])", ending).output == "65\n"
