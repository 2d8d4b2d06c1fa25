"""What one process of a job learns from another carries all that came before it."""
import os
import pty
import subprocess
import time

import pytest
from harness import BIN, PYTHON, eventually
from harness.rigs.cut_link import PROJECT, behind_a_cut_link, python_program
from harness.rigs.file import script_file

# Removes the file once `cat` has succeeded. With a pause it asks every so often whether that has ended, as a script does that
# shows progress.
ARCHIVER = """import os, subprocess, sys, time
print("ready", file=sys.stderr, flush=True), sys.stdin.readline()
child, pause = subprocess.Popen(["cat", sys.argv[1]]), float(sys.argv[2])
while pause and child.poll() is None: time.sleep(pause)
if child.wait() == 0: os.remove(sys.argv[1])
"""


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("pause", [1.5, 0], ids=["polls", "control"])
def test_a_parent_that_hears_late_of_its_childs_end_removes_nothing_before_the_output_is_saved(lab, pause):
    """P22, P23, P20. A script starts `cat original`, polls for its end, and removes the original. Standard output is on the
    share. The archive's group is paused, so that the poll comes between the verdict and the saving."""
    centre = lab.client("centre")
    lab.volume("create", "archives", group=2)
    office = lab.client("office", "80ms")
    centre.plain("seq 20000 >original; : >archives/all")
    office.run("cat original >/dev/null; ls -l archives")
    script = f"touch archives/stamp; exec {PYTHON} {script_file(lab, ARCHIVER)} original {pause}"
    job = office.start_plain(f"exec {BIN}/ahead run -- bash -c '{script}' >archives/all", stdin=subprocess.PIPE)
    eventually(lambda: "ready" in job.errors), time.sleep(1)
    lab.server(2, "pause"), job.tell(), time.sleep(4)
    is_kept = (centre.mount / "original").exists()
    lab.server(2, "resume"), job.finish(timeout=60)
    assert is_kept
    centre.plain("test ! -e original && seq 20000 | cmp - archives/all")


@pytest.mark.parametrize("pause", [1, 0], ids=["polls", "control"])
def test_nor_before_a_slow_terminal_has_taken_it(lab, pause):
    """P22, P1. The same script at a terminal that takes nothing, where `cat` would block for good."""
    office, centre = lab.client("office", "80ms"), lab.client("centre")
    centre.plain("seq 200000 >original")
    office.run("cat original >/dev/null")
    screen, terminal = pty.openpty()
    job = office.start_plain(
        f"exec {BIN}/ahead run -- {PYTHON} {script_file(lab, ARCHIVER)} original {pause} >{os.ttyname(terminal)}"
    )
    time.sleep(4), job.kill(), job.finish(None)
    os.close(screen), os.close(terminal)
    assert (centre.mount / "original").exists()


AWAIT_FLAG_AND_REMOVE = """import os, time
while not os.access("done", os.F_OK): time.sleep(0.001)
os.unlink("data")"""


@pytest.mark.parametrize("told_by", ["a lock", "a flag file", "control"])
def test_an_original_outlasts_its_relayed_copy_when_a_sibling_removes_it(lab, told_by):
    """P152, P22. One process copies `data` to relayed output, and another removes it once a lock or a flag on the share says
    that the copy is done. The control is told by `wait`."""
    office, centre = lab.client("office", "80ms"), lab.client("centre")
    centre.plain("seq 200000 >data; touch lock")
    whole = (centre.mount / "data").read_text()
    office.run("ls -l; cat data lock >/dev/null")
    script = {"a lock": "flock lock sh -c 'sleep 1; cat data' & sleep 0.5; flock lock rm data; wait",
              "a flag file": f"(sleep 0.5; cat data; : >done) & exec {python_program(lab, AWAIT_FLAG_AND_REMOVE)}",
              "control": "sleep 1; cat data & wait; rm data"}[told_by]
    job = office.start(script, "--relay-output")
    time.sleep(4)  # its reader is slow
    is_there = (centre.mount / "data").exists()
    job.kill(), job.finish(None)
    assert is_there or job.output == whole, f"the original has gone, and its copy has {len(job.output)} of {len(whole)} bytes"


@pytest.mark.parametrize("told_by", ["a lock", "control"])
def test_a_move_to_a_private_folder_keeps_one_copy_when_a_sibling_removes_the_original(lab, told_by):
    """P22: the same, for a copy to a private folder. The job is killed while the verdict is on its way."""
    office, centre, private = lab.client("office", "80ms"), lab.client("centre"), lab.scratch / "private"
    private.mkdir(), centre.plain("seq 1000 >data; touch lock"), office.run("ls -l; cat data lock >/dev/null")
    job = office.start(
        (
            f"flock lock sh -c 'echo ready; read line; cp data {private}' <&0 & sleep 1; {'wait; ' * (told_by == 'control')}flock"
            " lock rm data; wait"
        ),
        "--private",
        private,
        stdin=subprocess.PIPE,
    )
    job.read_line(), time.sleep(2), office.link("--cut-down"), job.tell(), time.sleep(1)
    job.kill(), job.finish(None), office.link("--heal"), time.sleep(1)
    assert (centre.mount / "data").exists() or (private / "data").exists()


BUILD_AND_EDIT_UNDER_A_LOCK = """import fcntl, os, time
is_editor = os.fork()
time.sleep(0.2 if is_editor else 0), fcntl.flock(os.open("lock", os.O_RDWR), fcntl.LOCK_EX)
time.sleep(0.05 if is_editor else 0.4)
os.write(os.open("source" if is_editor else "object", os.O_WRONLY | os.O_TRUNC), b"new\\n" if is_editor else b"old\\n")"""


@pytest.mark.parametrize("case", ["a local object", "a colleague looks", "control"])
def test_an_edit_under_a_lock_is_newer_than_what_was_built_under_it_before(lab, case):
    """P1, P32, P104: a build and then an edit take the same lock on the share, so the edit is the newer, and `make` builds
    again. The object gets its time late, from the kernel or from the sequencer. The control is the first case with --wait."""
    office, centre = lab.client("office", "80ms"), lab.client("centre")
    centre.plain(PROJECT), office.run("ls -l; cat * >/dev/null")
    edit = "sleep 0.2; flock lock sh -c 'echo new >source'; wait"
    if case == "a colleague looks":
        job = behind_a_cut_link(office, python_program(lab, BUILD_AND_EDIT_UNDER_A_LOCK))
        centre.plain("ls -l object"), office.link("--heal"), job.finish()
        assert centre.plain("make -s; cat object").output == "new\n"
        return
    (lab.scratch / "object").touch()
    build = (
        f"flock lock sh -c 'touch held; sleep 1; cat source >$O' & until [ -e held ]; do sleep 0.1; done; {edit}; make -s; cat $O"
    )
    assert office.run(build, *["--wait"] * (case == "control"), env={"O": lab.scratch / "object"}).output == "new\n"


SIBLINGS = """import fcntl, os, sys, time
told_by, local = sys.argv[1:]
(pipe, pipes_end), (has_lock, has_locks_end) = os.pipe(), os.pipe()
if not os.fork():
    fcntl.flock(os.open("lock", os.O_RDWR), fcntl.LOCK_EX), os.write(1, b"ready\\n"), os.write(has_locks_end, b"x"), os.read(0, 1)
    os.stat("source"), os.unlink(local + "/a/first")
    if told_by == "flag": os.mkdir("done")
    if told_by == "control": os.write(pipes_end, b"x")
    os._exit(0)
os.read(has_lock, 1)
while told_by == "flag" and not os.access("done", os.F_OK): time.sleep(0.02)
if told_by == "lock": fcntl.flock(os.open("lock", os.O_RDWR), fcntl.LOCK_EX)
if told_by == "control": os.read(pipe, 1)
print(os.access(local + "/b/second", os.F_OK))"""


@pytest.mark.parametrize("told_by", ["flag", "lock", "control"])
def test_a_look_at_local_disk_keeps_its_order_with_a_siblings_local_change(lab, told_by):
    """P21, P1: a job removes one local file and then looks for a second. An outsider makes the second and then looks at the
    first. One must see the other, even if the job's steps are by two processes that are ordered through the share."""
    office = lab.client("office", "80ms")
    office.run(f"{PROJECT}; ls -l; cd {lab.scratch}; mkdir a b; touch a/first")
    job = office.start(python_program(lab, SIBLINGS, told_by, lab.scratch), stdin=subprocess.PIPE)
    job.expects_outage = True
    job.read_line(), time.sleep(0.3), office.link("--cut"), job.tell(), time.sleep(0.8)
    (lab.scratch / "b/second").touch()
    has_missed_the_removal = (lab.scratch / "a/first").exists()
    office.link("--heal")
    assert job.finish().output == "True\n" or not has_missed_the_removal
