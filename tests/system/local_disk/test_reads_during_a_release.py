"""A job looks at a local file in the time between the confirming of a held change to it and its release."""
import shlex
import subprocess
import time

import pytest
from harness import BIN, PYTHON, eventually, local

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


# A child changes a local name and prints a line. Its parent waits for the outsider's flag, and then looks at that name.
FOLLOWER_OF_A_FLAG = r"""import os, sys, time
folder, change, look = sys.argv[1:]
name = folder + "/name"
print("ready", file=sys.stderr, flush=True), input()
if os.fork() == 0:
    os.stat("calm"), exec(change), os.write(1, b"changed\n"), time.sleep(3)
    os._exit(0)
time.sleep(0.1), os.stat("calm"), time.sleep(1.3)
while not os.path.exists(folder + "/flag"): time.sleep(0.01)
print(eval(look), file=sys.stderr)
"""
CASES = {
    "removed": ("os.unlink(name)", "test ! -e name", "printf outsider >name", "outsider"),
    "moved-away": ("os.rename(name, name + '2')", "test ! -e name", "printf outsider >name", "outsider"),
    "replaced": ("open(name + '2', 'w').write('job'); os.rename(name + '2', name)", "grep -q job name", "printf outsider >new; mv new name", "outsider"),
    "replaced-then-removed": ("open(name + '2', 'w').write('job'); os.rename(name + '2', name)", "grep -q job name", "rm name", "nothing"),
    "overwritten": ("os.pwrite(os.open(name, os.O_WRONLY), b'job', 0)", "grep -q job name", "printf out 1<>name", "out"),
    "mode": ("os.chmod(name, 0o600)", "test $(stat -c %a name) = 600", "chmod 640 name", "640"),
}


@pytest.mark.lab(leases=False)  # It needs a guess.
@pytest.mark.parametrize("case", CASES)
def test_a_job_that_has_seen_an_outsiders_flag_sees_what_came_before_it(lab, case):
    """The job's change has been made and confirmed. Saving the job's output keeps it from being released for a round trip."""
    change, is_made, outsiders_change, expected = CASES[case]
    # A call that asks for the change time waits anyway, and this stat does not ask.
    look = "os.popen('stat -c %a ' + name).read().strip() or 'nothing'" if case == "mode" else "open(name).read() if os.path.exists(name) else 'nothing'"
    office = lab.client("office")
    office.run("echo calm >calm; cat calm")
    office.link("--rtt", "1s")
    (lab.scratch / "name").write_text("old")
    (lab.scratch / "program.py").write_text(FOLLOWER_OF_A_FLAG)
    job = office.start_plain(f"{BIN}/ahead run -- {PYTHON} {lab.scratch}/program.py {lab.scratch} {shlex.quote(change)} {shlex.quote(look)} 2>&1 >output", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    job.tell()
    eventually(lambda: local(is_made, lab.scratch, status=None).status == 0)
    local(f"{outsiders_change}; touch flag", lab.scratch)
    assert job.finish().output.splitlines()[-1] == expected
