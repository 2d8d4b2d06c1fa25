"""A build is warned of a colleague's changes to its headers, and so need not be rolled back for them."""
import os
import subprocess
import time

import pytest
from harness import PYTHON, eventually
from harness.rigs.order import metric

# Each child does what a compiler does. It then looks on local disk for the colleague's word that she had begun what it has seen.
BUILD = """import os, sys, time
print(flush=True)
while not os.path.exists("out/done"):
    if not (child := os.fork()):
        if sys.argv[2] == "relayed": os.mkdir(f"out/{time.time_ns()}")
        folders, header = os.stat("include").st_nlink - 2, int(open("include/common.h").read())
        if sys.argv[2] == "in-step": os.mkdir(f"out/{time.time_ns()}")
        flags = [os.path.exists(f"{sys.argv[1]}/began{step}") for step in (folders, header)]
        os.write(1, b"%d %d %d\\n" % (folders, header, all(flags)))
        os._exit(0)
    os.waitpid(child, 0), time.sleep(0.01)"""


class Build:
    def __init__(self, lab, *flags, settings=(), output="relayed"):
        self.lab, self.saves, self.lines = lab, 0, [(0, 0, 1)]
        self.office, self.centre = lab.client("office", "40ms", settings=settings), lab.client("centre")
        self.centre.plain(f"mkdir include out; echo 0 >include/common.h; touch {lab.scratch}/began0")
        relay = ["--relay-output"] * (output == "relayed")
        self.job = self.office.start(f"{PYTHON} -c '{BUILD}' {lab.scratch} {output}", *relay, *flags)
        self.job.read_line()

    def save(self):
        """Makes a folder and then replaces the header. Returns how many warnings that caused, and how many failed batches."""
        counters = "warnings_sent_total", "batches_failed_total"
        before = [metric(self.lab, name) for name in counters]
        self.saves += 1
        (self.lab.scratch / f"began{self.saves}").touch()
        self.centre.plain(f"cd include; mkdir {self.saves}; echo {self.saves} >new; mv new common.h")
        while self.lines[-1][1] < self.saves:
            self.lines.append(tuple(map(int, self.job.read_line().split())))
        return [metric(self.lab, name) - earlier for name, earlier in zip(counters, before)]

    def finish(self):
        self.centre.plain("touch out/done"), self.job.finish()
        assert self.lines == sorted(self.lines)
        assert all(abs(folders - header) <= 1 and flags for folders, header, flags in self.lines)


@pytest.mark.parametrize("clock_keeps_running", ["true", "false"])
def test_a_save_that_the_build_is_warned_of_fails_none_of_its_batches(lab, clock_keeps_running):
    """On a busy machine a mark may come too late, so not every save need go that way."""
    build = Build(lab, settings=[f"clock_keeps_running={clock_keeps_running}"])
    for _ in range(3):
        eventually(lambda: build.save() == [3, 0])
    build.finish()


def test_nor_those_of_a_build_that_takes_turns(lab):
    build = Build(lab, output="in-step")
    for _ in range(3):
        eventually(lambda: build.save() == [3, 0])
    build.finish()


@pytest.mark.parametrize("output", ["relayed", "in-step"])
def test_a_build_that_is_warned_sees_only_what_has_begun_under_chaos(lab, output):
    build = Build(lab, "--chaos", "0.05", output=output)
    for _ in range(6):
        eventually(lambda: build.save()[0] > 0)
    build.finish()


# It asks for the folder's status, and then how much input has come. Its children make it ask for warnings.
INPUT_AFTER_STATUS = """import fcntl, os, termios, time
seen = set()
print(flush=True)
while not os.path.exists("done"):
    os.waitpid(os.fork() or os._exit(not os.stat("include")), 0), time.sleep(0.02)
    seen.add("%d,%d" % (os.stat("include").st_nlink, int.from_bytes(fcntl.ioctl(0, termios.FIONREAD, bytes(4)), "little")))
print(*seen)"""


def test_a_job_that_sees_a_new_folder_has_the_input_that_was_sent_before_an_outsider_saw_the_old(lab):
    office, centre, outsider = lab.client("office", "250ms"), lab.client("centre"), lab.client("outsider")
    centre.plain("mkdir include")
    job = office.start(f"{PYTHON} -c '{INPUT_AFTER_STATUS}'", stdin=subprocess.PIPE)
    job.read_line()
    editor = centre.start_plain("until [ -e done ]; do mktemp -d include/XXXXXX; sleep 0.4; done")
    eventually(lambda: metric(lab, "warnings_sent_total"))
    after_each_byte = []
    while len(set(after_each_byte)) < 8:
        job.tell(), after_each_byte.append(os.stat(outsider.mount / "include").st_nlink), time.sleep(0.01)
    centre.plain("touch done"), editor.finish()
    seen = [tuple(map(int, pair.split(","))) for pair in job.finish().output.split()]
    assert seen and [(links, sent) for links, sent in seen if sent < sum(old < links for old in after_each_byte)] == []
