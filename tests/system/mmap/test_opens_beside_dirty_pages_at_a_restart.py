"""P138, P186: the daemon ends while an open is saving a job's stores, to drop their pages."""
import os
import signal
import subprocess

import pytest
from harness import eventually
from harness.rigs.restart import LOST_STORES, assert_ended_for, pausing_python, start_ready

STORED = 400 << 10
MAPPER = f"""pages = mmap.mmap(os.open("draft", os.O_RDWR), 0)
pages[:{STORED}] = b"a" * {STORED}
pages.flush(), print("ready", os.readlink("/proc/self"), flush=True, sep="\\n")
for line in sys.stdin:
    start, end = map(int, line.split())
    pages[start:end] = b"b" * (end - start)
    print(flush=True)
os.rename("draft", "done")"""


class Mapper:
    def __init__(self, lab):
        self.office, self.share = lab.client("office"), lab.client("centre").mount
        self.office.plain("truncate -s 40M draft")  # too large to be saved each second
        self.job = start_ready(self.office, pausing_python(lab, MAPPER))
        self.pid = int(self.job.read_line())

    def store(self, start, end):
        os.write(self.job.process.stdin.fileno(), b"%d %d\n" % (start, end))
        assert self.job.read_line() == "\n", self.job.errors

    def count_saved(self, name="draft"):
        with open(self.share / name, "rb") as file:
            return file.read(STORED).count(b"b")

    def start_open(self):
        """Its verdicts are late, so the link can be cut while a save is on its way."""
        self.office.link("--rtt", "2s")
        opener = subprocess.Popen(["head", "-c0", self.office.mount / "draft"], stderr=subprocess.DEVNULL)
        eventually(self.count_saved)
        return opener

    def finish_across(self, ending, opener):
        """It is stopped, so only its supervisor can end it."""
        os.kill(self.pid, signal.SIGSTOP), self.office.link("--cut"), self.office.daemon(ending), opener.wait(30)
        self.office.link("--heal", "--rtt", "0ms"), self.office.daemon("start")
        return self.job.finish(None)


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_no_rename_follows_the_loss_of_stores_that_an_open_was_dropping(lab, ending):
    mapper = Mapper(lab)
    mapper.store(0, STORED)
    assert_ended_for(mapper.finish_across(ending, mapper.start_open()), LOST_STORES)
    assert os.listdir(mapper.share) == ["draft"]
