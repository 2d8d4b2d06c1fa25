"""P186: a job that is saving stores when its daemon ends is ended with 125. Its program is shown no error to act on."""
import pytest
from harness.rigs.restart import IN_DOUBT, LOST_STORES, finish_through_restart

MAPPED = """
file = os.open("data", os.O_RDWR | os.O_CREAT)
os.write(file, b"old"), os.mknod("other")
pages = mmap.mmap(file, 0)
pages[0]"""


@pytest.mark.parametrize("ending", ["stop", "kill"])
@pytest.mark.parametrize("call", ["pages.flush()", "os.unlink('other')", "os.utime(file)", "ctypes.CDLL(None).syncfs(file)"],
                         ids=["msync", "unlink", "utimensat", "syncfs"])
def test_a_call_beside_unsaved_stores_never_returns(lab, call, ending):
    steps = f"pages[:] = b'new'\ntry: {call}\nfinally: print('went on')"
    job = finish_through_restart(lab, "import ctypes" + MAPPED, steps, ending, 125)
    assert job.output == "" and (LOST_STORES in job.errors or IN_DOUBT in job.errors), job.errors
    assert (lab.client("centre").mount / "other").exists()
