"""A colleague's read makes a dated batch late, which should cost its job a round trip and no rollback."""
import time

import pytest
from harness import PYTHON
from harness.rigs.order import go_as_far_as_it_can, metric, paused_job
from harness.rigs.replica import within
from harness.stale import await_rest

# Two processes make a folder each, in one batch, and then look at local disk.
IN_TURN = """import os
(ready, tell), (go, start) = os.pipe(), os.pipe()
for folder in "watched", "own":
    if os.fork() == 0:
        os.write(tell, b"."), os.read(go, 1), os.mkdir(folder + "/d"), os.stat("/etc/passwd"), os._exit(0)
os.read(ready, 1), os.read(ready, 1), os.write(start, b".."), os.wait(), os.wait()"""


@pytest.mark.lab(leases=False)  # each of the colleague's reads must count at its own moment
def test_a_process_is_not_rolled_back_for_the_tries_that_a_sibling_has_used_up(lab):
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("mkdir watched own")
    job = paused_job(office, f"{PYTHON} -c '{IN_TURN}'", before="ls watched own >/dev/null")
    office.link("--cut"), go_as_far_as_it_can(job)
    for folder in "watched", "watched", "own":
        centre.plain(f"ls {folder}")
        failed = metric(lab, "batches_failed_total")
        office.link("--heal", "--cut-down"), within(3, lambda: metric(lab, "batches_failed_total") > failed)
        office.link("--heal", "--cut-up"), time.sleep(0.3), await_rest(job)  # it has a new date, and its next try is held up
    office.link("--heal")
    assert job.finish().stats["late_batches"] > 0 and job.stats["processes_rolled_back"] == 0


@pytest.mark.known_bug("B13", race=True)
def test_a_colleague_who_lists_a_folder_without_a_pause_rolls_nobody_back(lab):
    """Every date is late, so only steps that are made again, with none, can get through."""
    client, other = lab.client("client", "100ms"), lab.client("other")
    other.plain("mkdir out")
    watcher = other.start_plain(f"{PYTHON} -uc 'import os\nprint()\nwhile \"done\" not in os.listdir(\"out\"): pass'")
    watcher.read_line()
    job = client.run("for i in 1 2 done; do /bin/cp /etc/passwd out/$i; done; /bin/true")
    watcher.finish()
    assert job.stats["processes_rolled_back"] == 0


@pytest.mark.known_bug("B13", race=True)
def test_a_failover_does_not_roll_back_a_job_that_has_listed_a_local_folder_just_after_a_change(lab):
    """A second change within the same tick of the clock would leave no trace, so the look cannot be repeated."""
    office, folder = lab.client("office"), lab.scratch / "folder"
    folder.mkdir()
    job = paused_job(office, f"read x <calm; echo {folder}/*", before="echo calm >calm")
    office.link("--cut")
    (folder / "new").touch(), go_as_far_as_it_can(job)
    lab.server(1, "kill"), lab.server(1, "start")
    office.link("--heal")
    assert job.finish().stats["processes_rolled_back"] == 0
