"""A worker copies a file into a mapping and is killed, and its parent calls no fsync."""
import contextlib
import os
import subprocess

import pytest
from harness import eventually
from harness.rigs.restart import go_on, pausing_python, restart_daemon, start_ready


def start_copy(lab, office):
    """The worker stores once it is told to, and dies. Its parent removes the original once it is told again."""
    (lab.scratch / "original").write_text("only copy")
    office.plain("truncate -s 40M copy")  # too large to be saved once a second
    job = start_ready(office, pausing_python(lab, f"""original, copy = "{lab.scratch}/original", os.open("copy", os.O_RDWR)
data = open(original, "rb").read()
if not os.fork():
    pages = mmap.mmap(copy, 0)
    pages[0], print("ready", os.getpid(), sep="\\n", flush=True), os.read(0, 1)
    pages[:9] = data
    os.kill(os.getpid(), 9)
os.wait(), print("killed", flush=True), os.read(0, 1), os.unlink(original)"""))
    return job, int(job.read_line())


@pytest.mark.parametrize("ending", ["kill", "stop", "control"])
def test_an_original_stays_until_a_killed_workers_stores_are_saved(lab, ending):
    """P22. In an outage the mount lets the worker go, and only the daemon's memory has its stores."""
    office, centre = lab.client("office"), lab.client("centre")
    job, _ = start_copy(lab, office)
    office.link("--cut"), job.tell()
    assert job.read_line() == "killed\n", job.errors
    job.tell()
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.process.wait(1)
    if ending != "control":
        office.daemon(ending)
    office.link("--heal")
    if ending != "control":
        office.daemon("start")
    job.finish(0 if ending == "control" else None)
    is_saved = centre.plain("head -c 9 copy").output == "only copy"
    assert is_saved or (job.status == 125 and (lab.scratch / "original").exists())


def test_nor_does_it_go_if_the_worker_was_waiting_for_a_daemon_that_dies(lab):
    office, centre = lab.client("office"), lab.client("centre")
    job, worker = start_copy(lab, office)
    office.daemon("pause"), job.tell()
    eventually(lambda: not os.path.exists(f"/proc/{worker}/exe"))
    restart_daemon(office, "kill"), go_on(job)
    assert (lab.scratch / "original").exists() or centre.plain("head -c 9 copy").output == "only copy"


def test_a_killed_workers_stores_wait_out_an_outage(lab):
    """P187."""
    office, centre = lab.client("office", settings=["patience = '3s'"]), lab.client("centre")
    job, _ = start_copy(lab, office)
    office.link("--cut"), job.tell("\n\n")
    eventually(lambda: "gave up after" in lab.logs()["office"])
    office.link("--heal"), job.finish()
    assert centre.plain("head -c 9 copy").output == "only copy"
