"""A job's loads from a mapping, and its reads of a mapped file, are no guesses that could fail with its lock."""
import pytest
from harness import eventually
from harness.rigs.restart import go_on, pausing_python, start_ready


@pytest.mark.lab(settings=['lock_lease = "15s"'])
@pytest.mark.parametrize("read", ["pages[:]", "os.pread(file, 4, 0)"], ids=["load", "pread"])
def test_a_job_that_has_lost_its_lock_does_not_print_the_next_holders_bytes(lab, read):
    """P42."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("printf ours >file")
    job = start_ready(office, pausing_python(lab, f"""pages = mmap.mmap(file := os.open("file", os.O_RDWR), 0)
fcntl.flock(file, fcntl.LOCK_EX), pages[0], pause(), os.write(1, {read}), os._exit(0)"""))
    office.link("--cut"), centre.plain("flock file sh -c 'printf next 1<>file'"), office.link("--heal")
    eventually(lambda: office.plain("cat file").output == "next")
    assert (go_on(job).status, job.output) == (125, "")
