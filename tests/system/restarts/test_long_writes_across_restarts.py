"""A job's write that takes several batches is finished through the next daemon."""
import os
import signal

import pytest
from harness import PYTHON, eventually

SIZE = 48 << 20
WRITER = f"""{PYTHON} -c 'import os
print(os.write(os.open("file", os.O_WRONLY), os.urandom({SIZE})))'"""


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("daemon", ["killed", "control"])
def test_a_long_write_is_finished_though_none_of_its_parts_was_on_its_way_at_the_restart(lab, daemon):
    """The job is stopped in the middle of its write, until the servers have answered all that it has sent."""
    office, centre = lab.client("office", mbit=40), lab.client("centre")
    office.plain("touch file")
    job = office.start(WRITER, "--max-undo", "16MiB")
    eventually(lambda: (centre.mount / "file").stat().st_size > 0)
    os.killpg(job.process.pid, signal.SIGSTOP)
    office.link("--mbit=1000")
    centre.plain('until size=$(stat -c %s file); sleep 4; [ $size = $(stat -c %s file) ]; do :; done')
    assert (centre.mount / "file").stat().st_size < SIZE
    if daemon == "killed":
        office.daemon("kill"), office.daemon("start")
    os.killpg(job.process.pid, signal.SIGCONT)
    assert int(job.finish().output) == SIZE
