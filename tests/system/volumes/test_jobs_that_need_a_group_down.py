"""A job that waits for a group that is down can be ended, and holds up nobody else."""
import os
import subprocess
import time

import pytest
from harness import BIN, PYTHON, eventually
from harness.rigs.ended_jobs import has_no_batches
from harness.rigs.file import script_file
from harness.rigs.operator import ends_within
from harness.stale import PAUSE, await_rest
from harness.terminal import CONTROL_C, Terminal

pytestmark = pytest.mark.lab(servers=2, groups=2, leases=False)  # so that a read of the header is a guess

SIMULATION = """import os, sys
result = os.urandom(1 << 20)
open("tools/header").read(), os.listdir("."), print("ready", flush=True), input()
open("tools/header").read()
file = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
for _ in range(int(sys.argv[2])): os.write(file, result)"""


def client_with_a_header(lab):
    lab.volume("create", "tools", group=2)
    ann = lab.client("ann", "20ms")
    ann.run("echo text >tools/header; : >lock; ls -lR")
    return ann


@pytest.mark.parametrize("mebibytes", [200, 1], ids=["large", "control"])
def test_a_killed_jobs_lock_passes_on_however_much_it_has_waiting_for_another_group(lab, mebibytes):
    """P42, P75: the daemon stops reading a job that has 64 MiB unanswered, and so never sees that its socket has closed."""
    ann, bob = client_with_a_header(lab), lab.client("bob")
    job = ann.start(f"flock lock {PYTHON} {script_file(lab, SIMULATION)} result {mebibytes}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    lab.server(2, "kill"), job.tell(), time.sleep(3), await_rest(job)
    job.kill(), job.finish(None)
    has_ended = ends_within(bob.start_plain("flock lock true"), 40)
    lab.server(2, "start")
    assert bob.plain("flock lock ls").output.split() == ["lock", "tools"]
    assert has_ended, "the lock was free only when the other group was back"


@pytest.mark.parametrize("copy, down", [("copy", 2), ("tools/copy", 2), ("copy", "all")],
                         ids=["reads_it", "writes_it", "control"])
def test_control_c_cancels_a_command_that_began_when_its_group_was_known_to_be_down(lab, copy, down):
    """P31, P307, P308: its batch is handed to the daemon all the same, and can then no longer be taken back."""
    ann = client_with_a_header(lab)
    terminal = Terminal([str(BIN / "ahead"), "shell", "bash", "--norc"], ann.mount, {"PS1": "ready> ", "HISTFILE": "/dev/null"})
    terminal.expect("ready> "), terminal.type("cat tools/header\n", "ready> ")
    lab.server(down, "kill")
    eventually(lambda: lab.logs()["ann"].count("no answer from the servers") >= 1 + (down == "all")), time.sleep(3)
    terminal.type(f"cp tools/header {copy}\n"), time.sleep(5), terminal.type(CONTROL_C)
    has_prompt = terminal.shows("ready> ", 20)
    lab.server(down, "start")
    if not has_prompt:
        terminal.expect("ready> ")
    terminal.type("exit\n"), os.waitpid(terminal.pid, 0)
    assert (has_prompt, (ann.mount / copy).exists()) == (True, False)


@pytest.mark.parametrize("count", [90, 5], ids=["many", "control"])
def test_a_job_starts_in_a_healthy_volume_however_many_wait_for_another_group(lab, count):
    """P37, P75: their batches fill the budget that all jobs share, and the daemon then reads no job's message."""
    ann, program = client_with_a_header(lab), script_file(lab, SIMULATION)
    jobs = [ann.start(f"exec {PYTHON} {program} result{n} {3 if n else 80}", stdin=subprocess.PIPE) for n in range(count)]
    assert all(job.read_line() == "ready\n" for job in jobs)
    lab.server(2, "kill")
    for job in jobs:
        job.tell(), time.sleep(0.05)
    time.sleep(5)
    has_ended = ends_within(ann.start("echo text >unrelated"), 30)
    lab.server(2, "start")
    assert has_ended, "it ended only when the other group was back"


@pytest.mark.parametrize("first, second", [("log", "tools/log"), ("tools/log", "log")], ids=["reads_it", "writes_it"])
def test_changes_that_have_waited_in_their_job_are_saved_once_and_in_order(lab, first, second):
    ann = client_with_a_header(lab)
    job = ann.start(f"""exec 3>>{first} 4>>{second}; read text <tools/header; {PAUSE}
        for n in 1 2 3; do read text <tools/header; echo $text$n >&3; echo $text$n >&4; done""", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    eventually(lambda: has_no_batches(ann))
    lab.server(2, "kill"), job.tell()
    eventually(lambda: "no answer from the servers" in lab.logs()["ann"]), await_rest(job)
    assert ann.run("cat log").output == ""
    lab.server(2, "start"), job.finish()
    assert lab.client("bob").plain("cat log tools/log").output.split() == ["text1", "text2", "text3"] * 2
