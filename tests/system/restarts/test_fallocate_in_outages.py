"""A job's fallocate, which rsync, databases and linkers use before they write."""
import time

import pytest
from harness.rigs.restart import pausing_python, start_ready


@pytest.mark.parametrize("fault", ["outage", "restart"])
@pytest.mark.parametrize("mode", [1, 0], ids=["keeping the size", "control"])
def test_a_jobs_fallocate_outlasts_an_outage(lab, mode, fault):
    """P186, P187."""
    office = lab.client("office", "20ms", settings=["patience = '2s'"] * (fault == "outage"))
    office.plain("touch file")
    job = start_ready(office, pausing_python(lab, f"""import ctypes
file = os.open("file", os.O_RDWR)
os.fstat(file), pause()
failed = ctypes.CDLL(None, use_errno=True).fallocate(file, {mode}, ctypes.c_long(0), ctypes.c_long(1 << 20))
print(os.strerror(ctypes.get_errno()) if failed else "done")"""))
    office.link("--cut"), time.sleep(1), job.tell(), time.sleep(6)
    if fault == "restart":
        office.daemon("kill")
    office.link("--heal")
    if fault == "restart":
        office.daemon("start")
    assert job.finish(timeout=60).output == "done\n"
