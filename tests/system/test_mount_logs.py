"""What programs on one mount see of a log that only grows."""
import pytest
from outsider_rig import python


@pytest.mark.parametrize("writers", ["here", "there", "here there"])
def test_a_mapping_of_a_growing_log_reaches_to_the_size_that_fstat_gave(lab, writers):
    clients = {"here": lab.client("here", "4ms"), "there": lab.client("there", "2ms")}
    clients["here"].plain("echo first >log")
    programs = [clients[name].start_plain(python("""import time
log, end = open("log", "ab", 0), time.time() + 8
while time.time() < end: log.write(b"." * 5009), time.sleep(0.003)""")) for name in writers.split()]
    programs += [clients["here"].start_plain(python("""import mmap, time
end = time.time() + 8
while time.time() < end:
    with open("log") as log, mmap.mmap(log.fileno(), 0, prot=mmap.PROT_READ) as pages: assert pages[-1], "a zero" """)) for _ in range(2)]
    for program in programs:
        program.finish()
