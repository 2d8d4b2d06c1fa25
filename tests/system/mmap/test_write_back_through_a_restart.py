"""P186: a job that is saving stores through the mount when its daemon ends is ended with 125, and its program is shown no
error to act on. One that has the pages itself goes on."""
import pytest
from harness.rigs.restart import IN_DOUBT, LOST_STORES, finish_through_restart

MAPPED = """
file = os.open("data", os.O_RDWR | os.O_CREAT)
os.write(file, b"old"), os.mknod("other")
pages = mmap.mmap(file, 0, prot=%s)
pages[0]"""
ON_THE_MOUNT, CLAIMED = "mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC", "mmap.PROT_READ | mmap.PROT_WRITE"


@pytest.mark.parametrize("ending", ["stop", "kill"])
@pytest.mark.parametrize("call", ["pages.flush()", "os.unlink('other')", "os.utime(file)", "ctypes.CDLL(None).syncfs(file)"],
                         ids=["msync", "unlink", "utimensat", "syncfs"])
def test_a_call_beside_unsaved_stores_never_returns(lab, call, ending):
    steps = f"pages[:] = b'new'\ntry: {call}\nfinally: print('went on')"
    job = finish_through_restart(lab, "import ctypes" + MAPPED % ON_THE_MOUNT, steps, ending, 125)
    assert job.output == "" and (LOST_STORES in job.errors or IN_DOUBT in job.errors), job.errors
    assert (lab.client("centre").mount / "other").exists()


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_a_job_with_its_own_pages_saves_its_stores_through_the_next_daemon(lab, ending):
    steps = "pages[:] = b'new'\npages.flush(), os.unlink('other'), print('went on')"
    assert finish_through_restart(lab, MAPPED % CLAIMED, steps, ending).output == "went on\n"
    assert lab.client("centre").plain("cat data; ls").output == "newdata\n"
