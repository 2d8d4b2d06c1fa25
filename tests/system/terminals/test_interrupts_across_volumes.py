"""Ctrl-C means the same in a job that uses several volumes."""
import os

import pytest
from harness import BIN, PYTHON, eventually
from harness.rigs.ended_jobs import has_no_batches
from harness.terminal import CONTROL_C, Terminal

WRITER = """import os, signal, sys, time
signal.signal(signal.SIGINT, signal.SIG_DFL)
file = os.open(sys.argv[1] + "/result", os.O_WRONLY)
print("opened"), input(), open("header").read(), print("read"), input()
os.write(file, b"new"), time.sleep(600)"""


@pytest.mark.lab(leases=False)  # so that the job's last verdict comes from the header's volume
@pytest.mark.parametrize("place", ["volume", "folder"], ids=["another_volume", "control"])
def test_a_write_from_before_control_c_is_saved_though_a_colleague_has_read_its_file(lab, place):
    """P307: the late batch is sent again with its date as `alive_at`, and another volume's date counts as an overwrite."""
    lab.volume("create", "volume")
    ann, bob = lab.client("ann", "20ms"), lab.client("bob")
    ann.plain(f"mkdir folder; echo old >{place}/result; echo text >header; cat {place}/result header")
    (program := lab.scratch / "writer.py").write_text(WRITER)
    terminal = Terminal([str(BIN / "ahead"), "shell", "bash", "--norc"], ann.mount, {"PS1": "ready> ", "HISTFILE": "/dev/null"})
    terminal.expect("ready> ")
    terminal.type(f"{PYTHON} {program} {place}\n", "opened\r"), terminal.type("\n", "read\r")
    eventually(lambda: has_no_batches(ann))
    ann.link("--rtt=2s"), terminal.type("\n")
    eventually(lambda: not has_no_batches(ann))
    (bob.mount / place / "result").read_text()
    terminal.type(CONTROL_C, "ready> ")
    ann.link("--rtt=20ms"), terminal.type("exit\n"), os.waitpid(terminal.pid, 0)
    assert bob.plain(f"cat {place}/result").output == "new\n"


@pytest.mark.parametrize("colleague, kept", [("cat result", "new"), ("printf bob 1<>result", "bob")], ids=["read", "overwritten"])
def test_a_write_from_before_control_c_outlasts_a_failover_unless_it_would_overwrite_a_later_one(lab, colleague, kept):
    """P307: the new sequencer cannot judge the old one's date, and goes by the file's version."""
    ann, bob = lab.client("ann", "20ms"), lab.client("bob")
    ann.plain("echo old >result; echo text >header; cat result header")
    (program := lab.scratch / "writer.py").write_text(WRITER)
    terminal = Terminal([str(BIN / "ahead"), "shell", "bash", "--norc"], ann.mount, {"PS1": "ready> ", "HISTFILE": "/dev/null"})
    terminal.expect("ready> ")
    terminal.type(f"{PYTHON} {program} .\n", "opened\r"), terminal.type("\n", "read\r")
    eventually(lambda: has_no_batches(ann))
    ann.link("--cut"), terminal.type("\n")
    eventually(lambda: not has_no_batches(ann))
    terminal.type(CONTROL_C), lab.server(1, "kill"), lab.server(1, "start")
    bob.plain(colleague)
    ann.link("--heal"), terminal.expect("ready> "), terminal.type("exit\n"), os.waitpid(terminal.pid, 0)
    assert bob.plain("cat result").output == kept + "\n"


def test_a_write_to_a_stale_copy_goes_with_all_that_follows_it_if_control_c_and_a_failover_drop_it(lab):
    """P1, P3. The new sequencer cannot tell whether the colleague wrote before the key or after it."""
    ann, bob = lab.client("ann", "20ms"), lab.client("bob")
    ann.plain("echo old >result; echo text >header; cat result header")
    (program := lab.scratch / "writer.py").write_text(WRITER.replace("time.sleep", 'print("written"), time.sleep'))
    terminal = Terminal([str(BIN / "ahead"), "shell", "bash", "--norc"], ann.mount, {"PS1": "ready> ", "HISTFILE": "/dev/null"})
    terminal.expect("ready> ")
    terminal.type(f"{PYTHON} {program} .\n", "opened\r"), terminal.type("\n", "read\r")
    eventually(lambda: has_no_batches(ann))
    ann.link("--cut"), bob.plain("printf bob 1<>result"), terminal.type("\n")
    eventually(lambda: not has_no_batches(ann))
    terminal.type(CONTROL_C), lab.server(1, "kill"), lab.server(1, "start")
    ann.link("--heal"), terminal.expect("ready> "), terminal.type("exit\n"), os.waitpid(terminal.pid, 0)
    kept = bob.plain("cat result").output
    assert kept == "new\n" or (kept == "bob\n" and "written" not in terminal.transcript)
