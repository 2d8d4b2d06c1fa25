"""An original is not destroyed before its copy is safe."""
import contextlib
import ctypes
import os
import pty
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import BIN, PYTHON, eventually, local
from harness.rigs.outside_effects import fail_local_writes
from harness.stale import PAUSE, await_rest, proc_file, processes, run_ahead, supervisor_of

RUN = f"{BIN}/ahead run --"
PRECIOUS = "precious-" * 500


def python(lab, text):
    (lab.scratch / "program.py").write_text(text)
    return f"{PYTHON} {lab.scratch}/program.py"


def places_with(text, *folders):
    """The way into a dead job's $TMPDIR leads through the daemon, which first brings it up to date. Its log is no place."""
    for temp in (temp for folder in folders for temp in Path(folder).glob("ahead-??????")):
        (temp / "job/tmp").exists()
    return subprocess.run(["grep", "-rlsF", "--exclude=*.py", "--exclude=redo", "--devices=skip", text, *folders],
                          capture_output=True, text=True).stdout.split()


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
def test_a_file_that_moves_to_local_disk_by_way_of_tmpdir_survives_a_kill(lab, route):
    """A job moves a file from the share to $TMPDIR, and perhaps from there to another local folder, and is killed within the next round trip.
    At every moment of a run that waited, the bytes are in one of those places."""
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
        assert places_with(f"{attempt}precious", centre.mount, lab.scratch), job.errors


@pytest.mark.parametrize("folder", ["ordinary", "temporary", "declared"])
@pytest.mark.lab(leases=False)  # the write is held only behind a guess
def test_a_file_in_a_jobs_own_folder_is_not_removed_before_the_output_that_copies_it(lab, folder):
    """`cat FILE && rm FILE`, and the disk of standard output fails the write."""
    office, centre = lab.client("office", rtt="20ms"), lab.client("centre")
    office.plain(f"echo {PRECIOUS} >original")
    (lab.scratch / "folder").mkdir()
    place = "$TMPDIR" if folder == "temporary" else lab.scratch / "folder"
    flags = f"--private {place}" if folder == "declared" else ""
    program = python(lab, """
import os, sys
print("halted", file=sys.stderr, flush=True), os.read(0, 1)
os.stat("."), os.write(1, open(sys.argv[1], "rb").read()), os.unlink(sys.argv[1])
""")
    script = f"sleep 1; mv original {place}; exec {program} {place}/original"
    job = office.start_plain(f"exec {BIN}/ahead run {flags} -- bash -ec '{script}' >{lab.scratch}/backup", stdin=subprocess.PIPE,
                             env={"TMPDIR": str(lab.scratch)})
    eventually(lambda: "halted" in job.errors)
    fail_local_writes(job)
    assert run_ahead(office, job).finish(status=None).status != 0
    assert places_with(PRECIOUS, centre.mount, lab.scratch), job.errors


@pytest.mark.parametrize("source, output", [("share", 1), ("share", 3), ("local", 1)])
def test_a_file_is_not_removed_while_its_copy_waits_in_the_supervisors_memory(lab, source, output):
    """A job writes a file to a pipe that nobody reads yet, in pieces that fill its pages only by half, removes the file, and is killed.
    In a run that waits it blocks and never gets to the removal."""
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
        taken = job.finish(status=None).output
        assert original.exists() or data[-2049:] in taken, f"{len(taken)} of {len(data)} bytes are left"


def test_a_file_that_moves_to_tmpdir_survives_a_kill_of_ahead_run_itself(lab):
    """`mv FILE $TMPDIR` is killed with SIGKILL to `ahead run`, as by a batch system."""
    office, centre = lab.client("office"), lab.client("centre")
    office.plain(f"echo {PRECIOUS} >original")
    office.run("ls; cat original")
    job = office.start(f"echo >$TMPDIR/first; {PAUSE}; mv original $TMPDIR", stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    assert job.read_line() == "ready\n", job.errors
    office.link("--cut"), job.tell(), await_rest(job), time.sleep(0.3)
    job.kill(), job.finish(status=None), time.sleep(1)
    office.link("--heal")
    office.plain("touch later"), time.sleep(0.5)
    assert places_with(PRECIOUS, centre.mount, lab.scratch)


def has_dirty_pages(path):
    """By cachestat(), which came with Linux 6.5."""
    counts = (ctypes.c_uint64 * 5)()
    with open(path) as file:
        if ctypes.CDLL(None).syscall(451, file.fileno(), (ctypes.c_uint64 * 2)(), counts, 0) != 0:
            pytest.skip("needs cachestat()")
    return counts[1] > 0


@pytest.mark.parametrize("folder", ["ordinary", "temporary", "declared", "output"])
def test_a_removal_is_not_saved_before_the_fsync_of_its_copy(lab, folder):
    """A careful program copies a file of the share, calls fsync on the copy, and only then removes the original. A power cut at the
    client must not lose both."""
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
    copies = places_with(PRECIOUS, lab.scratch)
    assert (centre.mount / "original").exists() or not all(map(has_dirty_pages, copies)), copies


@pytest.mark.parametrize("destruction", ["os.unlink(original)", "os.truncate(original, 0)", "open(original, 'r+b', 0).write(b'new')"],
                         ids=["removal", "truncation", "overwrite"])
@pytest.mark.parametrize("source, pause", [("share", 0), ("local", 0), ("share", 2), ("local", 2)])
def test_a_file_stays_while_its_copy_finds_that_an_outsider_has_filled_the_pipe(lab, source, pause, destruction):
    """With the pause, the program comes to the file only when the supervisor has met the full pipe."""
    office, centre = lab.client("office"), lab.client("centre")
    original = (office.mount if source == "share" else lab.scratch) / "original"
    seen = centre.mount / "original" if source == "share" else original
    original.write_text(PRECIOUS)
    office.run(f"ls; cat {original}")
    program = python(lab, f"""
import os, sys, time
original = "{original}"
text = open(original, "rb").read()
os.write(2, b"ready"), os.read(0, 1)
os.utime("."), os.write(1, text), time.sleep({pause})
{destruction}
""")
    fifo = lab.scratch / "fifo"
    os.mkfifo(fifo)
    with open(os.open(fifo, os.O_RDONLY | os.O_NONBLOCK), "rb", 0) as reader:
        job = office.start_plain(f"exec {RUN} {program} >{fifo}", stdin=subprocess.PIPE)
        eventually(lambda: "ready" in job.errors)
        office.link("--cut"), job.tell(), await_rest(job)
        local(f"dd if=/dev/zero of={fifo} bs=4k oflag=nonblock", status=1)
        office.link("--heal"), time.sleep(pause + 1.5)
        assert seen.read_text() == PRECIOUS
        os.set_blocking(reader.fileno(), True)
        assert reader.readall().strip(b"\0").decode() == PRECIOUS
    job.finish()
    assert not seen.exists() or seen.read_text() != PRECIOUS


@pytest.mark.parametrize("place", ["share", "local disk", "$TMPDIR"])
def test_a_removal_that_waits_for_a_full_terminal_holds_up_no_other_process(lab, place):
    """The terminal is not read until the other process has set a flag."""
    office, centre = lab.client("office"), lab.client("centre")
    old = {"share": "old", "local disk": lab.scratch / "old", "$TMPDIR": "$TMPDIR/old"}[place]
    office.run("touch old header; ls -l; cat old header")
    (lab.scratch / "program.py").write_text(f"""
import os
old = os.path.expandvars("{old}")
open(old, "a").close(), os.write(3, b"\\n"), os.read(0, 1), os.utime("header")
if os.fork() == 0:
    os.write(1, bytes(200_000)), os.unlink(old), os._exit(0)
os.read(0, 1), os.utime("header"), os.write(3, b"on"), open("flag", "w").close(), os.wait()
""")
    with contextlib.ExitStack() as ends:
        reader, terminal = (ends.enter_context(open(fd, "rb", 0)) for fd in pty.openpty())
        job = office.start_plain(f"exec {RUN} {PYTHON} {lab.scratch}/program.py 3>&1 >{os.ttyname(terminal.fileno())}", stdin=subprocess.PIPE,
                                 env={"TMPDIR": str(lab.scratch)})
        job.read_line(), office.link("--cut"), job.tell(), await_rest(job), job.tell(), await_rest(job), office.link("--heal")
        eventually((centre.mount / "flag").exists, seconds=60)
        assert list(lab.scratch.glob("*/**/old")) if place == "$TMPDIR" else (centre.mount / old).exists()
        left = 200_000
        while left:
            left -= len(reader.read(left))
        job.finish()
    assert place == "$TMPDIR" or not (centre.mount / old).exists()


def kill(victim, job, supervisor, office):
    if victim == "daemon":
        os.kill(office.pid, signal.SIGKILL)
        office.daemon("kill"), office.daemon("start")
    elif victim == "program":
        for pid in processes(job).keys() - {supervisor, job.process.pid}:
            if proc_file(pid, "comm") != "ahead-parked\n":
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
    else:
        os.kill(supervisor if victim == "supervisor" else job.process.pid, signal.SIGKILL)
    job.finish(status=None)
    eventually(lambda: not processes(job))
    office.plain("touch later")  # whatever the job has sent is saved by now


MOVERS = {
    "mv to local disk": "mv dir/* $LOCAL",
    "mv to $TMPDIR and back": "for n in 1 2 3 4; do mv dir/$n $TMPDIR; mv $TMPDIR/$n dir/back$n; done",
    "mv to a declared folder and on": "for n in 1 2 3 4; do mv dir/$n $LOCAL/cache; cp $LOCAL/cache/$n $LOCAL; rm $LOCAL/cache/$n; done",
    "tar to a pipe": "tar --remove-files -b 4 -cf - dir",
    "tar to a local file": "tar --remove-files -b 4 -cf - dir >&4",
    "tar to the share": "tar --remove-files -b 4 -cf - dir >&5",
    "a rewrite by way of mktemp": "for file in dir/*; do copy=$(mktemp); cat $file >$copy; cat $copy >$file; rm $copy; done",
}


@pytest.mark.parametrize("victim", ["daemon", "supervisor", "program", "ahead run"])
@pytest.mark.parametrize("mover", MOVERS)
def test_every_byte_is_somewhere_whenever_a_move_is_killed(lab, mover, victim):
    """The kills come before, between and after the round trips of the first few steps."""
    office, centre = lab.client("office", rtt="40ms"), lab.client("centre")
    for step, delay in enumerate([0.01, 0.03, 0.05, 0.08, 0.12, 0.18]):
        texts, here = {n: f"step {step} file {n};" * 300 for n in range(1, 5)}, lab.scratch / f"step{step}"
        (centre.mount / f"{step}/dir").mkdir(parents=True), (here / "cache").mkdir(parents=True)
        for n, text in texts.items():
            (centre.mount / f"{step}/dir/{n}").write_text(text)
        office.run("ls -la . dir; cat dir/*", cwd=str(step))
        script, redirections = MOVERS[mover], "3>&1"
        for number, archive in (4, here / "archive"), (5, "archive"):  # as the job's own standard output
            if f">&{number}" in script:
                script, redirections = script.replace(f">&{number}", ""), f"3>&1 >{archive}"
        job = office.start_plain(f"exec {BIN}/ahead run --private {here}/cache -- bash -ec 'echo >&3; read; {script}; read' {redirections}",
                                 cwd=str(step), stdin=subprocess.PIPE, env={"TMPDIR": str(here), "LOCAL": str(here)})
        assert job.read_line() == "\n", job.errors
        supervisor = supervisor_of(job)
        job.tell(), time.sleep(delay)
        kill(victim, job, supervisor, office)
        assert [n for n, text in texts.items() if text not in job.output and not places_with(text, centre.mount / str(step), here)] == []


GIT = "git -c user.name=ann -c user.email=ann@example.com"
REWRITERS = {  # what makes the data, rewrites it, and lists what must be left
    "git gc": (f"git init -q --template=; for n in 1 2; do seq ${{n}}000 >$n; git add .; {GIT} commit -qm $n; done",
               "git gc --prune=now", "git fsck --full; git log -p"),
    "sqlite": ("sqlite3 db 'create table t(a, b); insert into t select 0, randomblob(3000) from generate_series(1, 40)'",
               "for n in {1..50}; do sqlite3 db 'update t set a = a + 1, b = randomblob(3000)'; done",
               "sqlite3 -cmd '.timeout 60000' db 'pragma integrity_check; select count(distinct a), count(*) from t'"),
}


@pytest.mark.parametrize("victim", ["supervisor", "program"])
@pytest.mark.parametrize("rewriter", REWRITERS)
def test_a_repository_or_a_database_is_whole_whenever_its_rewriting_is_killed(lab, rewriter, victim):
    office, centre = lab.client("office", rtt="20ms"), lab.client("centre")
    make, rewrite, check = REWRITERS[rewriter]
    for step, delay in enumerate([0.02, 0.08, 0.2, 0.5]):
        expected = centre.plain(f"mkdir {step}; cd {step}; {make}; {check}").output
        job = office.start(f"{PAUSE}; {rewrite}; read", cwd=str(step), stdin=subprocess.PIPE)
        assert job.read_line() == "ready\n", job.errors
        supervisor = supervisor_of(job)
        job.tell(), time.sleep(delay)
        kill(victim, job, supervisor, office)
        assert centre.plain(check, cwd=str(step)).output == expected
