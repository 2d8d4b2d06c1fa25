"""Outages and colleagues' work neither roll back nor starve a job that guessed right."""
import subprocess
import time

import pytest
from harness import PYTHON, eventually
from harness.rigs.order import BYSTANDER, go_as_far_as_it_can, metric, paused_job
from harness.stale import await_rest


@pytest.mark.parametrize("outages", [1, 2])
def test_a_job_that_waits_out_two_outages_is_not_rolled_back(lab, outages):
    """Each new sequencer refuses its predecessor's dates as too early. Nobody else uses the share, so that must roll nobody back,
    however long the outages last."""
    office = lab.client("office", "400ms")
    job = paused_job(office, f"{PYTHON} {BYSTANDER} notes; /bin/true", before="echo calm >calm; : >notes")
    office.link("--cut"), job.tell(), time.sleep(1.5), await_rest(job)
    lab.server(1, "kill"), time.sleep(8 if outages == 1 else 0), lab.server(1, "start")
    office.link("--heal")
    if outages == 2:
        eventually(lambda: metric(lab, "batches_failed_total") > 0)
        office.link("--cut-up"), time.sleep(0.5)  # the job hears that its date is the old sequencer's
        lab.server(1, "kill"), time.sleep(8), lab.server(1, "start")
        office.link("--heal")
    job.finish()
    assert (job.output, job.stats["processes_rolled_back"]) == ("bystander started\nbystander calm\n", 0), job.stats


@pytest.mark.parametrize("looks", [1000, 3_000_000])
@pytest.mark.lab(leases=False)  # a look under a lease does not reach the servers
def test_a_colleagues_looks_at_other_names_roll_nobody_back(lab, looks):
    """A job has looked at the times of files in a folder that only it has used. A table of read times holds a million facts, and
    one without an entry counts as read when the last one in its bucket was evicted."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.run("mkdir elsewhere; ls elsewhere")
    job = paused_job(office, "for i in $(seq 20); do echo $i >own/$i; done; stat own/* >/dev/null", before="mkdir own")
    office.link("--cut"), go_as_far_as_it_can(job)
    centre.run(f"""cd elsewhere; {PYTHON} -c 'import os\nfor i in range({looks}): os.access(str(i), 0)'""")
    office.link("--heal")
    assert job.finish().stats["processes_rolled_back"] == 0


def test_a_colleagues_looks_at_other_names_do_not_roll_back_the_editor_of_old_files(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.run("mkdir -m 777 elsewhere old; ls elsewhere; cd old; umask 0; touch $(seq 20)")
    job = paused_job(office, "for i in $(seq 20); do echo $i >old/$i; echo >old/new$i; done; stat old/* >/dev/null", before="cat old/*")
    office.link("--cut"), go_as_far_as_it_can(job)
    centre.run(f"""cd elsewhere; {PYTHON} -c 'import os\nfor i in range(3_000_000): os.access(str(i), 0)'""")
    office.link("--heal")
    assert job.finish().stats["processes_rolled_back"] == 0


@pytest.mark.parametrize("fault", ["a cut link", "a restart"])
def test_a_failover_does_not_roll_back_a_reader_of_a_removed_local_file(lab, fault):
    """A new sequencer refuses the batch's date, so the supervisor repeats the job's looks at local disk. One at a file that has
    no name cannot be repeated, and must not count as changed."""
    office, file = lab.client("office"), lab.scratch / "file"
    file.write_text("text\n")
    job = paused_job(office, "read x <calm; read text <&3; echo $text", before=f"echo calm >calm; exec 3<{file}; rm {file}; sleep 0.2")
    office.link("--cut"), go_as_far_as_it_can(job)
    if fault == "a restart":
        lab.server(1, "kill"), lab.server(1, "start")
    office.link("--heal")
    assert (job.finish().output, job.stats["processes_rolled_back"]) == ("text\n", 0)


def test_a_failover_does_not_roll_back_a_job_that_has_looked_at_a_removed_local_folder(lab):
    """A look at it cannot be repeated, so it must be waited for."""
    office, folder = lab.client("office"), lab.scratch / "folder"
    folder.mkdir()
    job = paused_job(office, "read x <calm; [ -d /dev/fd/3 ]; echo /dev/fd/3/*", before=f"echo calm >calm; exec 3<{folder}; rmdir {folder}; sleep 0.2")
    office.link("--cut"), go_as_far_as_it_can(job)
    lab.server(1, "kill"), lab.server(1, "start")
    office.link("--heal")
    assert job.finish().stats["processes_rolled_back"] == 0


TAKES_TURNS = """import fcntl, os, sys, time
lock = open("lock")
fcntl.flock(lock, fcntl.LOCK_EX)
print(flush=True)
for turn in range(300):
    time.sleep(0.1)
    if os.path.exists("waiter-was-here"):
        sys.exit(print("let in"))
    fcntl.flock(lock, fcntl.LOCK_UN)
    time.sleep(0.001)
    fcntl.flock(lock, fcntl.LOCK_EX)"""


@pytest.mark.parametrize("place", ["local disk", "the share"])
def test_a_waiter_gets_a_lock_that_a_job_gives_up_three_hundred_times(lab, place):
    """A job's unlock and its next lock travel in one batch, or in two that follow at once, so the lock is hardly ever free."""
    ann, bob = lab.client("ann", "60ms"), lab.client("bob", "60ms")
    enter = f"cd {lab.scratch}" if place == "local disk" else ":"
    holder = (ann.start_plain if place == "local disk" else ann.start)(f"{enter}; : >lock; {PYTHON} -c '{TAKES_TURNS}'")
    holder.read_line()
    waiter = bob.start_plain(f"{enter}; flock lock touch waiter-was-here")
    assert holder.finish().output == "let in\n"
    waiter.finish()


@pytest.mark.parametrize("call", ["flock", "lockf"])
def test_a_job_that_waits_for_a_lock_gets_its_turn_too(lab, call):
    ann, bob = lab.client("ann", "60ms"), lab.client("bob", "60ms")
    holder = ann.start(f""": >lock; {PYTHON} -c '{TAKES_TURNS.replace("flock", call).replace('"lock"', '"lock", "w"')}'""")
    holder.read_line()
    waiter = bob.start(f"""{PYTHON} -c 'import fcntl; fcntl.{call}(lock := open("lock", "a"), fcntl.LOCK_EX); open("waiter-was-here", "w")'""")
    assert holder.finish().output == "let in\n"
    waiter.finish()


def test_a_waiter_that_has_given_up_keeps_nobody_from_a_lock(lab):
    ann, bob = lab.client("ann"), lab.client("bob")
    holder = ann.start_plain("exec 9>lock; flock 9; echo; read _; flock -u 9; flock -n lock true; flock lock true", stdin=subprocess.PIPE)
    holder.read_line()
    bob.plain("flock -w 2 lock true", status=1)
    holder.tell(), holder.finish()
