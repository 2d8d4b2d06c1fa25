"""A restart of the daemon undoes no process that guessed right."""
import os
import shutil
import subprocess
import time

import pytest
from harness import PYTHON, eventually
from harness.rigs.ended_jobs import has_no_batches
from harness.rigs.file import script_file
from harness.stale import PAUSE

# A process that comes back from a checkpoint is a clone, whose page faults are counted from zero.
WRITER = """import os, resource, sys
ballast = [bytes(200) + b"x" for _ in range(100_000)]
del ballast
before = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
file = os.open("log", os.O_WRONLY | os.O_APPEND)
os.fsync(file), open(sys.argv[1]).readline()
os.mkdir("new"), os.write(file, b"line"), os.fsync(file)
print("calm" if resource.getrusage(resource.RUSAGE_THREAD).ru_minflt >= before else "undone")"""
LARGE = """import os
file = os.open("trace", os.O_WRONLY | os.O_CREAT)
memory = b"x" * (400 << 20)
for _ in range(3):
    os.write(file, b"line"), os.fsync(file)
del memory
"""


def restart_under_unsaved_write(lab, ann, go, before_write=lambda: None):
    with open(go, "w", buffering=1) as line:
        before_write()
        eventually(lambda: has_no_batches(ann))
        ann.link("--cut"), line.write("\n")
        eventually(lambda: not has_no_batches(ann)), time.sleep(0.5)
    ann.daemon("kill"), lab.server(1, "kill")  # or the lab's link would still deliver the batch
    ann.link("--heal"), lab.server(1, "start"), ann.daemon("start")


@pytest.mark.known_bug("down10", controls=("control",))
@pytest.mark.parametrize("last", ["exit", "wait"], ids=["outlives_its_command", "control"])
def test_a_restart_of_the_daemon_does_not_roll_back_a_background_process(lab, last):
    """P5: a restart sends back each process that has held up its own end, so that it does so again, though none was killed."""
    ann = lab.client("ann", "20ms")
    ann.plain(": >log; ls"), os.mkfifo(go := lab.scratch / "go")
    job = ann.start(f"{PYTHON} {script_file(lab, WRITER)} {go} & {last}")
    restart_under_unsaved_write(lab, ann, go, lambda: last == "exit" and job.process.wait())
    assert job.read_line() == "calm\n"


@pytest.mark.parametrize("holder", ["another", "the same"])
def test_a_restart_of_the_daemon_does_not_roll_back_a_process_for_an_earlier_exit_hold(lab, holder):
    """P5. A process was once too large to take checkpoints for its writes, and so held up its own end. Those are all saved."""
    ann = lab.client("ann", "20ms")
    ann.run(": >log; ls")  # the next job then knows that the servers have room
    os.mkfifo(go := lab.scratch / "go")
    first, second = (LARGE, WRITER) if holder == "another" else ("", LARGE + WRITER)
    job = ann.start(f"{PYTHON} -c '{first}'; {PYTHON} {script_file(lab, second)} {go}; true")
    restart_under_unsaved_write(lab, ann, go)
    assert job.read_line() == "calm\n"


@pytest.mark.lab(leases=False)  # a lease would bring the listing up to date, if it came in time
@pytest.mark.parametrize("name", ["new", "old"])
def test_a_job_does_not_guess_from_names_that_are_older_than_it_has_seen(lab, name):
    """P5. The next daemon starts from an older copy of the cache, as it does after a kill."""
    ann, aside = lab.client("ann", "20ms"), lab.scratch / "cache"
    cache = ann.folder / "state/cache"
    ann.plain("mkdir folder; echo >folder/old; ls -lR")
    ann.daemon("stop"), shutil.copytree(cache, aside), ann.daemon("start")
    ann.plain(f"echo >draft; mv draft folder/{name}; ls -lR")
    job = ann.start(f"{PAUSE}; : >saved; sync saved; {PAUSE}; test -e folder/{name}", stdin=subprocess.PIPE)
    job.read_line()
    ann.daemon("stop"), shutil.rmtree(cache), shutil.copytree(aside, cache), ann.daemon("start")
    job.tell(), job.read_line()
    ann.plain("stat folder"), job.tell()  # the cache now has the folder's new inode, beside its old names
    assert job.finish().stats["wrong_guesses"] == 0
