"""P186: a job's call on a file that it has mapped outlasts a restart."""
import pytest
from test_page_faults_through_faults import finish_through_restart

MAPPED = """
file = os.open("data", os.O_RDWR | os.O_CREAT)
os.write(file, b"old"), os.mknod("other")
pages = mmap.mmap(file, 0)
pages[0]"""


@pytest.mark.known_bug("audit4", controls=["control"])
@pytest.mark.parametrize("call, ending", [
    pytest.param("pages.flush()", "stop", id="msync"),
    pytest.param("os.unlink('other')", "stop", id="unlink"),
    pytest.param("pages.flush()", "kill", id="control")])
def test_stores_that_are_on_their_way_outlast_a_stop(lab, call, ending):
    finish_through_restart(lab, MAPPED, f"pages[:] = b'new'\n{call}", ending)
    assert (lab.client("centre").mount / "data").read_bytes() == b"new"


@pytest.mark.known_bug("audit5", controls=["control"])
@pytest.mark.parametrize("call, ending", [
    pytest.param("os.utime(file)", "kill", id="kill"),
    pytest.param("os.utime(file)", "stop", id="stop"),
    pytest.param("os.utime('other')", "kill", id="control")])
def test_a_new_time_for_a_mapped_file_outlasts_a_restart(lab, call, ending):
    finish_through_restart(lab, MAPPED, call, ending)
