"""A job that has lost its lock changes nothing more, not even by way of the mount."""
import os
import subprocess

import pytest
from harness import BIN, eventually
from harness.rigs.outsider import python
from harness.stale import await_rest

PAUSE = "echo ready; read -r _"
WRITERS = {
    "by_the_job": f"{PAUSE}; echo STALE >data",
    "waiting_run": f"{PAUSE}; {BIN}/ahead run --wait -- sh -c 'echo STALE >data'",
    "plain_program": f"setpriv sh -c '{PAUSE}; echo STALE >data'",
    "file_that_a_plain_program_had": f"exec 3<>data; setpriv true; {PAUSE}; echo STALE >&3",
    "inherited_file": f"{PAUSE}; echo STALE >&7",
    "large_mapping": "truncate -s 40M data; " + python("""import mmap, os, sys
pages = mmap.mmap(os.open("data", os.O_RDWR), 0)
print("ready"), sys.stdin.readline()
pages[:5] = b"STALE"; pages.flush()"""),
}
# It takes its cue through memory, since any output would save its store. The file is too large to be saved unasked.
# Only the mount serves an executable mapping. A job that has the pages itself could not tell the cue of an unsaved store.
UNSAVED_STORE = "truncate -s 40M data; " + python("""import mmap, os, time
pages = mmap.mmap(os.open("data", os.O_RDWR), 0, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
cue = mmap.mmap(os.open(os.environ["CUE"], os.O_RDWR), 0)
if os.environ["MAPPER"] == "child" and os.fork(): os._exit(0)
pages[0], print("ready", flush=True)
while not cue[0]: pass
pages[:5], cue[1] = b"STALE", 1
while True: os.listdir(), time.sleep(0.05)""") + " | cat"


@pytest.mark.lab(settings=['lock_lease = "2s"'])
@pytest.mark.parametrize("writer", WRITERS)
def test_a_job_that_lost_its_lock_writes_nothing_through_the_mount(lab, writer):
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("echo first >data; : >lock")
    inherit = "7<>data" if writer == "inherited_file" else ""
    job = office.start_plain(f'{BIN}/ahead run -- flock lock bash -ec "$WRITER" {inherit}', env={"WRITER": WRITERS[writer]},
                             stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    office.link("--cut")
    centre.plain("flock lock sh -c 'echo fresh 1<>data'")
    office.link("--heal")
    job.tell()
    job.finish(None, timeout=60)
    assert centre.plain("head -c5 data").output == "fresh", job.errors


@pytest.mark.lab(settings=['lock_lease = "2s"'])
@pytest.mark.parametrize("mapper", ["opener", "child"])
def test_the_stores_of_a_job_that_is_ended_for_its_lost_lock_are_not_saved_as_it_dies(lab, mapper):
    """P43. By then its opener is dying, or has long gone, and so cannot be found in the job."""
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("echo first >data; : >lock")
    (lab.scratch / "cue").write_bytes(bytes(2))
    env = {"WRITER": UNSAVED_STORE, "CUE": lab.scratch / "cue", "MAPPER": mapper}
    job = office.start('flock lock bash -ec "$WRITER"', env=env)
    assert job.read_line() == "ready\n", job.errors
    office.link("--cut")
    centre.plain("flock lock sh -c 'echo fresh 1<>data'")
    with open(lab.scratch / "cue", "r+b", 0) as cue:
        cue.write(b"\1"), eventually(lambda: os.pread(cue.fileno(), 1, 1) == b"\1")
    office.link("--heal"), job.finish(125)
    office.plain("cat data >/dev/null", status=None)  # which sends the page, if the kernel still has it
    assert centre.plain("head -c5 data").output == "fresh"


@pytest.mark.lab(settings=['lock_lease = "2s"'])
def test_nor_are_its_stores_to_pages_of_its_own(lab):
    """P43."""
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("echo first >data; : >lock")
    writer = python("""import mmap, os, sys
pages = mmap.mmap(os.open("data", os.O_RDWR), 0)
pages[0], print("ready", flush=True), sys.stdin.readline()
pages[:5] = b"STALE"
print("stored", flush=True), sys.stdin.readline()""")
    job = office.start('flock lock bash -ec "$WRITER"', env={"WRITER": writer}, stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    office.link("--cut"), job.tell(), await_rest(job)
    centre.plain("flock lock sh -c 'echo fresh 1<>data'")
    office.link("--heal"), job.finish(125)
    assert (job.output, office.plain("cat data").output, centre.plain("cat data").output) == ("", "fresh\n", "fresh\n")


def test_a_jobs_lock_is_released_only_after_its_writes_through_the_mount(lab):
    office, centre = lab.client("office", mbit=80), lab.client("centre")
    office.plain(": >lock")
    job = office.start_plain(f"""{BIN}/ahead run -- bash -ec 'exec 8<lock; flock 8; {PAUSE}
        printf %s "$(head -c 8M /dev/urandom | base64 -w0)" >&7; flock -u 8; read -r _' 7>data""", stdin=subprocess.PIPE)
    job.read_line()
    next_holder = centre.start_plain("flock lock stat -c %s data")
    job.tell()
    assert next_holder.finish().output == "11184812\n"
    job.tell(), job.finish()


def test_what_a_job_that_took_a_lock_writes_through_the_mount_as_it_ends_is_saved(lab):
    client = lab.client("client", "40ms")
    client.plain(f"for n in $(seq 10); do {BIN}/ahead run -- sh -c 'flock lock seq 1000; seq 1000'; done >log")
    assert client.plain("wc -l <log").output == "20000\n"


@pytest.mark.lab(settings=['lock_lease = "2s"'])
@pytest.mark.parametrize("taking", ["flock 9", "setpriv true; flock 9", "setpriv flock 9"],
                         ids=["own", "after_a_plain_program", "by_a_plain_program"])
def test_a_job_is_fenced_when_it_loses_a_lock_on_a_file_that_a_plain_program_had(lab, taking):
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("echo first >data; : >lock")
    job = office.start(f"exec 9<lock; {taking}; echo ready; read -r _; echo STALE >data", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    office.link("--cut")
    centre.plain("flock lock sh -c 'echo fresh >data'")
    office.link("--heal")
    job.tell()
    job.finish(None, timeout=60)
    assert centre.plain("cat data").output == "fresh\n", f"the job ended with {job.status}"
