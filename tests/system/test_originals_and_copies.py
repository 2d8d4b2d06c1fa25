"""An original is not destroyed before its copy is safe."""
import ctypes
import os
import signal
import subprocess
import time

import pytest
from harness import BIN, PYTHON, eventually
from harness.stale import PAUSE, await_rest, supervisor_of
from test_outside_effects import fail_local_writes

RUN = f"{BIN}/ahead run --"
PRECIOUS = "precious-" * 500


def python(lab, text):
    (lab.scratch / "program.py").write_text(text)
    return f"{PYTHON} {lab.scratch}/program.py"


def places_with(text, *folders):
    return subprocess.run(["grep", "-rlsF", "--exclude=*.py", "--devices=skip", text, *folders], capture_output=True, text=True).stdout.split()


def spools_of(client):
    return list((client.folder / "state/cache").glob("unwritten-*"))


BY_WAY_OF_A_TEMPORARY_FILE = """
import os, sys
def move(source, target):
    with open(source) as old, open(target, "w") as new:
        new.write(old.read())
    os.unlink(source)
temporary = os.environ["TMPDIR"] + "/staged"
move("rehearsal", temporary), move(temporary, sys.argv[1] + "/rehearsal")
print("ready", flush=True), os.read(0, 1)
move("original", temporary)
if sys.argv[2] == "onward":
    move(temporary, sys.argv[1] + "/original")
"""


@pytest.mark.parametrize("route", ["no further", "onward"])
@pytest.mark.known_bug("e1", controls=["no further"])
def test_a_file_that_moves_to_local_disk_by_way_of_tmpdir_survives_a_kill(lab, route):
    """A job moves a file from the share to $TMPDIR and from there to another local folder, and is killed within the next round trip. The
    removal from the share is saved, and the bytes are nowhere, though at every moment of a run that waited they are in one of three places.
    Spool::add (src/run/supervisor/output/spool.cc:41) drops its copy of a temporary file that the same batch removes, although that
    removal and the onward copy are both still held. The control leaves the file in $TMPDIR."""
    office, centre = lab.client("office"), lab.client("centre")
    program = python(lab, BY_WAY_OF_A_TEMPORARY_FILE)
    for attempt in range(5):  # a batch may end between the two moves
        office.plain(f"echo {attempt}{PRECIOUS} >original; echo {PRECIOUS} >rehearsal")
        office.run("ls; cat original rehearsal")
        job = office.start(f"exec {program} {lab.scratch} '{route}'", stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
        assert job.read_line() == "ready\n", job.errors
        supervisor = supervisor_of(job)
        office.link("--cut"), job.tell(), await_rest(job), time.sleep(0.3)
        os.kill(supervisor, signal.SIGKILL)
        job.finish(status=None)
        office.link("--heal")
        office.plain("touch later"), time.sleep(0.5)
        assert places_with(f"{attempt}precious", centre.mount, lab.scratch, *spools_of(office)), job.errors


@pytest.mark.parametrize("folder", ["ordinary", "temporary", "declared"])
@pytest.mark.known_bug("e2", controls=["ordinary"])
def test_a_file_in_a_jobs_own_folder_is_not_removed_before_the_output_that_copies_it(lab, folder):
    """A job moves a file of the share into its $TMPDIR, or a folder given to --private, and that is saved. Later it does `cat FILE && rm FILE`,
    and the disk of its standard output fails the write. The file is removed all the same and no copy is kept, while the message says that
    all has been put back. Outside::make (src/run/supervisor/output/outside.cc:33) makes removals in the job's own folders before it
    writes the output that it has gathered; a kill in between loses the same. The control uses an ordinary local folder."""
    office, centre = lab.client("office", rtt="20ms"), lab.client("centre")
    office.plain(f"echo {PRECIOUS} >original")
    (lab.scratch / "folder").mkdir()
    place = "$TMPDIR" if folder == "temporary" else lab.scratch / "folder"
    flags = f"--private {place}" if folder == "declared" else ""
    program = python(lab, """
import os, sys
print("ready", file=sys.stderr, flush=True), os.read(0, 1)
os.stat("."), os.write(1, open(sys.argv[1], "rb").read()), os.unlink(sys.argv[1])
""")
    script = f"sleep 1; mv original {place}; exec {program} {place}/original"
    job = office.start_plain(f"exec {BIN}/ahead run {flags} -- bash -ec '{script}' >{lab.scratch}/backup", stdin=subprocess.PIPE,
                             env={"TMPDIR": str(lab.scratch)})
    eventually(lambda: "ready" in job.errors)
    fail_local_writes(job)
    job.tell()
    assert job.finish(status=None).status != 0
    assert places_with(PRECIOUS, centre.mount, lab.scratch, *spools_of(office)), job.errors


@pytest.mark.parametrize("source, output", [("share", 1), ("share", 3), ("local", 1)])
@pytest.mark.known_bug("e3", controls=["share-1"])
def test_a_file_is_not_removed_while_its_copy_waits_in_the_supervisors_memory(lab, source, output):
    """A job writes a file to a pipe that nobody reads yet, removes the file, and is killed. In a run that waits it blocks and never gets to
    the removal. Here the pipe takes less than StreamBuffer::room() promised, the rest becomes a backlog in the supervisor's memory
    (src/run/supervisor/output/streams.cc:162), and the write counts as made, so the removal goes ahead and half of the file is lost.
    Only the control, a file of the share that goes to standard output, has a copy in the spool."""
    client = lab.client("client", rtt="100ms")
    original = (client.mount if source == "share" else lab.scratch) / "original"
    data = "".join(f"{n:2048}\n" for n in range(30))
    program = python(lab, f"""
import os
lines = open("{original}", "rb").readlines()
os.utime(".")
for line in lines:
    os.write({output}, line)
os.unlink("{original}")
""")
    for launcher in "", RUN:
        original.write_text(data)
        job = client.start_plain(f"exec {launcher} {program} {'3>&1 >/dev/null' if output == 3 else ''}")
        time.sleep(5)
        job.kill(), job.process.wait(), time.sleep(1)
        kept = "".join(part.read_text() for spool in spools_of(client) for part in sorted(spool.iterdir()))
        taken = job.finish(status=None).output
        assert original.exists() or data[-2049:] in taken + kept, f"{len(taken)} of {len(data)} bytes are left"


@pytest.mark.known_bug("e8")
def test_the_user_is_told_where_the_only_copy_is_when_ahead_run_itself_is_killed(lab):
    """`mv FILE $TMPDIR` is killed with SIGKILL to `ahead run`, as by a batch system. The file leaves the share and never appears in $TMPDIR,
    and nothing at all is printed. Its only copy is a nameless file in the client's cache, which the documents say may be deleted at any time.
    Only the dead process calls mention_spool(); Supervisor::hear_front (src/run/supervisor/supervisor.cc:306) leaves in silence."""
    office, centre = lab.client("office"), lab.client("centre")
    office.plain(f"echo {PRECIOUS} >original")
    office.run("ls; cat original")
    job = office.start(f"echo >$TMPDIR/first; {PAUSE}; mv original $TMPDIR", stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    assert job.read_line() == "ready\n", job.errors
    office.link("--cut"), job.tell(), await_rest(job), time.sleep(0.3)
    job.kill(), job.finish(status=None), time.sleep(1)
    office.link("--heal")
    office.plain("touch later"), time.sleep(0.5)
    assert places_with(PRECIOUS, centre.mount, lab.scratch) or "unwritten-" in job.errors


def has_dirty_pages(path):
    """By cachestat(), which came with Linux 6.5."""
    counts = (ctypes.c_uint64 * 5)()
    with open(path) as file:
        if ctypes.CDLL(None).syscall(451, file.fileno(), (ctypes.c_uint64 * 2)(), counts, 0) != 0:
            pytest.skip("needs cachestat()")
    return counts[1] > 0


@pytest.mark.parametrize("folder", ["ordinary", "temporary", "declared", "output"])
@pytest.mark.known_bug("e15", controls=["output", "ordinary"])
def test_a_removal_is_not_saved_before_the_fsync_of_its_copy(lab, folder):
    """A careful program copies a file of the share to its $TMPDIR or a folder given to --private, calls fsync on the copy, and only then
    removes the original. The removal is saved while the only copy is a spool file that nobody has synced, so a power cut at the client
    loses the file. sync_local() (src/run/runtime/vfs/local_content.cc:432) lets changes overtake such an fsync, and Spool::write
    (src/run/supervisor/output/spool.cc:69) syncs nothing. The controls use an ordinary local folder, and standard output."""
    office, centre = lab.client("office"), lab.client("centre")
    office.plain(f"echo {PRECIOUS} >original")
    office.run("ls; cat original")
    (lab.scratch / "folder").mkdir()
    place = "$TMPDIR" if folder == "temporary" else lab.scratch / "folder"
    program = python(lab, f"""
import os, sys
copy = 1 if {folder == "output"} else os.open(sys.argv[1] + "/copy", os.O_WRONLY | os.O_CREAT)
os.stat("."), os.write(copy, b"-"), os.write(2, b"ready"), os.read(0, 1)
os.write(copy, open("original", "rb").read()), os.fsync(copy), os.unlink("original")
""")
    (lab.scratch / "script").write_text(f"sleep 1; exec {program} {place}")
    flags = f"--private {place}" if folder == "declared" else ""
    job = office.start_plain(f"exec {BIN}/ahead run {flags} -- sh {lab.scratch}/script >{lab.scratch}/output", stdin=subprocess.PIPE,
                             env={"TMPDIR": str(lab.scratch)})
    eventually(lambda: "ready" in job.errors)
    supervisor = supervisor_of(job)
    office.link("--cut"), job.tell(), await_rest(job), time.sleep(0.3)
    os.kill(supervisor, signal.SIGKILL)  # from here on the client's machine is as good as off
    office.link("--heal")
    office.plain("touch later"), time.sleep(0.5)
    copies = places_with(PRECIOUS, lab.scratch, *spools_of(office))
    assert (centre.mount / "original").exists() or not all(map(has_dirty_pages, copies)), copies
