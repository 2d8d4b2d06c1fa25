"""A job that has asked for warnings holds up no colleague for long, and is warned again after whatever goes wrong."""
import os

import pytest
from harness import PYTHON, eventually
from harness.rigs.order import TWO_SINGLE_SERVERS, metric

# Each child asks for the folder's status, as a compiler does, and saves what it was told.
BUILD = """import os, time
print(flush=True)
while not os.path.exists("out/done"):
    if not (child := os.fork()):
        status = os.stat("include")
        os.write(os.open("out/seen", os.O_WRONLY | os.O_CREAT | os.O_APPEND), b"%d %d\\n" % (status.st_nlink, status.st_mtime_ns))
        os._exit(0)
    os.waitpid(child, 0), time.sleep(0.02)"""
STATUS = "stat -c '%h %.9Y' include | tr -d ."


class Stage:
    def __init__(self, lab, *flags, server=lambda: 1):
        self.lab, self.server = lab, server
        self.office, self.centre = lab.client("office", "40ms"), lab.client("centre")
        self.states = {self.centre.plain(f"mkdir -p include out; {STATUS}").output}
        self.job = self.office.start(f"{PYTHON} -c '{BUILD}'", *flags)
        self.job.read_line()
        self.edit_until("warnings_sent_total")

    def count(self, name):
        return metric(self.lab, name, self.server())

    def edit(self):
        self.states.add(self.centre.plain(f"mkdir include/{len(self.states)}; {STATUS}; sleep 0.3", timeout=60).output)

    def edit_until(self, name):
        before = self.count(name)
        eventually(lambda: self.edit() or self.count(name) > before)

    def finish(self):
        """The job must have seen only true states of the folder, in order."""
        self.edit_until("warnings_sent_total")
        self.centre.plain("touch out/done"), self.job.finish()
        seen = self.centre.plain("cat out/seen").output.splitlines(keepends=True)
        assert set(seen) <= self.states and seen == sorted(seen, key=lambda line: int(line.split()[0]))
        assert self.job.stats["warnings"] > 0


@pytest.mark.parametrize("cut", ["--cut", "--cut-up"])
def test_a_job_that_is_cut_off_holds_up_one_change(lab, cut):
    stage = Stage(lab)
    before = stage.count("batches_held_by_warnings_total")
    stage.office.link(cut)
    for _ in range(4):
        stage.edit()
    assert stage.count("batches_held_by_warnings_total") <= before + 1
    stage.office.link("--heal")
    stage.finish()


def test_a_job_that_has_been_killed_is_forgotten(lab):
    stage = Stage(lab)
    stage.job.kill(), stage.job.finish(status=None)
    eventually(lambda: stage.count("jobs_asking_for_warnings") == 0)
    before = stage.count("batches_held_by_warnings_total")
    stage.edit()
    assert stage.count("batches_held_by_warnings_total") == before


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("flags", [[], ["--chaos", "2"]], ids=["calm", "chaos"])
def test_the_next_sequencer_warns_a_job_whose_last_warning_never_ended(lab, flags):
    stage = Stage(lab, *flags, server=lab.leader)
    stage.office.link("--cut-up")  # It hears a warning, and guesses the foretold times, but its mark is lost.
    leader, before = lab.leader(), stage.count("warnings_sent_total")
    edit = stage.centre.start_plain(f"mkdir include/last; {STATUS}")
    eventually(lambda: metric(lab, "warnings_sent_total", leader) > before or edit.process.poll() is not None)
    lab.server(leader, "kill"), stage.office.link("--heal")
    stage.states.add(edit.finish().output)
    stage.finish()


@TWO_SINGLE_SERVERS
def test_a_job_that_writes_in_one_group_is_warned_by_another(lab):
    lab.volume("create", "out", group=2)
    Stage(lab).finish()


@TWO_SINGLE_SERVERS
def test_a_job_that_is_cut_off_only_from_the_group_that_it_writes_in_holds_up_one_change(lab):
    """Its marks still come, but the batches ahead of them get no verdicts."""
    lab.volume("create", "out", group=2)
    stage = Stage(lab)
    lab.server(2, "pause"), stage.edit()  # On a busy machine, its first mark may be late with no batch ahead.
    before = stage.count("warnings_unanswered_total")
    for _ in range(4):
        stage.edit()
    unanswered = stage.count("warnings_unanswered_total") - before
    lab.server(2, "resume")
    assert unanswered <= 1
    stage.finish()


# Opens each new header, and keeps it open. Its children make the name one that the job asks about.
KEEP_HEADERS = """import os, time
kept = {}
print(flush=True)
while not os.path.exists("done"):
    os.waitpid(os.fork() or os._exit(not os.stat("include/common.h")), 0), time.sleep(0.02)
    header = os.open("include/common.h", os.O_RDONLY)
    if kept.setdefault(os.fstat(header).st_ino, header) != header:
        os.close(header)
print(*(os.fstat(header).st_nlink for header in kept.values()))"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as two users")
def test_a_file_that_came_with_the_end_of_a_warning_stays_open_after_its_removal(lab):
    """Another user's removed file is reached only with a handle, which the servers give with every inode."""
    centre, office = lab.client("centre", user="0:0"), lab.client("office", "40ms", user="4201:4201")
    centre.plain("chmod 755 .; mkdir include; touch include/common.h")
    job = office.start(f"{PYTHON} -c '{KEEP_HEADERS}'")
    job.read_line()
    eventually(lambda: centre.plain("echo >new; mv new include/common.h; sleep 0.3") and metric(lab, "warnings_sent_total") > 8
               or job.process.poll() is not None)
    centre.plain("touch done")
    *removed, _ = job.finish().output.split()
    assert set(removed) == {"0"}
