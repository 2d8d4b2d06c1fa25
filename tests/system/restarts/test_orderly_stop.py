"""What a daemon that is told to stop does with the calls that keep coming."""
import fcntl
import os
import subprocess
import termios
import time

import pytest
from harness import PYTHON, eventually
from harness.rigs.file import script_file

REPEATER = """import errno, os, sys
log = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT | {flags})
done = 0
try:
    while True:
        {call}
        if (done := done + 1) == 3: print(flush=True)
except OSError as error:
    print(errno.errorcode[error.errno], done, flush=True)
    os._exit(0)"""
UNTRIED = "ENOTCONN", "ECONNABORTED"


def stop_during(lab, call, flags="0"):
    """Returns the error of the first call that failed, and how many had succeeded."""
    office = lab.client("office", rtt="100ms")
    program = office.start_plain(f"exec {PYTHON} {script_file(lab, REPEATER.format(call=call, flags=flags))}")
    program.read_line(), office.daemon("stop")
    error, done = program.finish().output.split()
    return error, int(done)


@pytest.mark.parametrize("flags", ["0", "os.O_SYNC"])
def test_the_writes_that_returned_are_saved_and_no_other(lab, flags):
    """P47."""
    error, done = stop_during(lab, 'os.write(log, b"x")', flags)
    assert error in UNTRIED
    assert lab.client("centre").plain("cat log").output == "x" * done
    assert not list((lab.folder / "office/state/unsaved").glob("*/*"))


def test_the_changes_of_names_that_returned_are_made_and_no_other(lab):
    """P47."""
    error, done = stop_during(lab, "os.mkdir(str(done))")
    assert error in UNTRIED
    assert set(os.listdir(lab.client("centre").mount)) == {"log", *map(str, range(done))}


@pytest.mark.lab(leases=False)  # so that each look is waiting for the servers
def test_a_look_that_is_cut_short_says_that_the_daemon_has_gone(lab):
    assert stop_during(lab, 'os.stat("log")')[0] in UNTRIED


def is_saved(client, name):
    return (client.mount / name).exists()


def test_a_daemon_that_has_been_paused_stops_without_waiting_for_a_jobs_change_to_expire(lab):
    """P47. After a verdict that took 15 s on this link, the next change has 38 s to arrive. The lab waits only 30 s."""
    office, centre = lab.client("office", rtt="2s"), lab.client("centre")
    job = office.start("echo; read; mkdir first; echo; read; mkdir second; echo saved", stdin=subprocess.PIPE)
    job.read_line(), job.tell()
    eventually(lambda: is_saved(centre, "first"))
    office.daemon("pause"), time.sleep(15), office.daemon("resume")
    job.read_line(), job.tell()
    eventually(lambda: is_saved(centre, "second"))
    office.daemon("stop"), office.link("--rtt", "0ms"), office.daemon("start")
    assert job.finish().output == "saved\n"


APPENDER = """import os, time
file = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
os.write(file, b"first\\n"), os.fstat(file), print(flush=True), os.read(0, 1)
for _ in range(10): os.write(file, b"later\\n"), os.fstat(file), print(flush=True), time.sleep(0.05)"""


def has_read_all(job):
    return fcntl.ioctl(job.process.stdin, termios.FIONREAD, bytes(4)) == bytes(4)


@pytest.mark.lab(leases=False)  # a lease that is given back late counts as a read, as a killed daemon's does
def test_a_job_that_appends_to_its_open_log_while_its_daemon_is_away_is_not_rolled_back(lab):
    """P5. It looks at the time of that append, which a stranger's later read would change."""
    office = lab.client("office", rtt="40ms")
    job = office.start(f"exec {PYTHON} {script_file(lab, APPENDER)}", stdin=subprocess.PIPE)
    job.read_line(), office.daemon("stop"), job.tell()
    eventually(lambda: has_read_all(job))
    office.daemon("start")
    assert job.finish().stats["processes_rolled_back"] == 0
    assert office.plain("cat log").output == "first\n" + "later\n" * 10
