"""A job's write stays in one piece while its other processes use locks and the mount."""
import pytest
from harness import BIN, PYTHON

pytestmark = pytest.mark.lab(leases=False)
SIZE = 40 << 20
WRITER = f"""{PYTHON} -c 'import os
print(os.write(os.open("log", os.O_WRONLY | os.O_APPEND), os.urandom({SIZE})))'"""
RELEASES = {"unlock": "fcntl.flock(lock, fcntl.LOCK_UN)", "close": "os.close(lock)", "exit": "None",
            "kill": "signal.setitimer(0, 0.001), signal.pause()"}


def write_beside_releases(lab, release):
    """The plain program's line waits for the end of the long write, and a release waits for that line."""
    office = lab.client("office", "10ms", mbit=100)
    office.plain("touch lock log")
    holders = f"""{PYTHON} -c 'import fcntl, os, signal, time
for turn in range(10):
    fcntl.flock(lock := os.open("lock", os.O_RDONLY), fcntl.LOCK_SH)
    if not os.fork():
        while os.stat("log").st_size < 1 << 20: time.sleep(0.05)
        time.sleep(turn / 5), {RELEASES[release]}, os._exit(0)
    os.close(lock)
os.mkdir("locked")
for turn in range(10): os.wait()'"""
    job = office.run(f"""
        {holders} &
        until [ -e locked ]; do sleep 0.1; done
        {BIN}/ahead run --wait -- sh -c 'until [ -e done ]; do echo line >>log; sleep 0.05; done' &
        until [ -s log ]; do sleep 0.1; done
        {WRITER}; touch done; wait""", "--max-undo", "16MiB")
    assert int(job.output) == SIZE


@pytest.mark.parametrize("release", ["unlock", "close", "exit"])
def test_a_long_write_is_whole_though_a_sibling_unlocks_while_a_plain_program_appends(lab, release):
    write_beside_releases(lab, release)


def test_a_long_write_is_whole_though_a_holder_is_killed_while_a_plain_program_appends(lab):
    write_beside_releases(lab, "kill")
