"""A job reads a local file in the time between the confirming of a held write to it and its release."""
import subprocess
import time

import pytest
from harness import BIN, PYTHON

READER_AND_APPENDER = r"""import os, sys, time
reading, appending = os.open(sys.argv[1], os.O_RDONLY), os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print("ready", file=sys.stderr, flush=True), input()
if os.fork() == 0:
    os.stat("calm"), os.write(appending, b"job\n"), os.write(1, b"appended\n"), time.sleep(3)
    os._exit(0)
time.sleep(0.1), os.stat("calm"), time.sleep(1.4)
seen = os.read(reading, 100)
os.wait()
print(seen + os.read(reading, 100), file=sys.stderr)
"""


@pytest.mark.lab(leases=False)  # It needs a guess.
@pytest.mark.parametrize("flags, output", [("", "output"), ("", "/dev/null"), ("--wait", "output")], ids=["ahead", "quick-release", "control"])
def test_a_job_reads_a_local_log_as_it_is_while_a_siblings_append_is_being_released(lab, flags, output):
    """The append has been made, after an outsider's, and its batch is confirmed. Saving the job's output keeps that from being released
    for a round trip. The reader has made a later guess, and has not heard of the append."""
    office, log = lab.client("office"), lab.scratch / "log"
    office.run("echo calm >calm; cat calm")
    office.link("--rtt", "1s")
    log.write_text("old\n")
    (lab.scratch / "program.py").write_text(READER_AND_APPENDER)
    job = office.start_plain(f"{BIN}/ahead run {flags} -- {PYTHON} {lab.scratch}/program.py {log} 2>&1 >{output}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    time.sleep(1), job.tell(), time.sleep(0.5)
    with open(log, "a") as file:
        file.write("out\n")
    assert job.finish().output.splitlines()[-1] == str(log.read_bytes())
