"""A command that has ignored a SIGTSTP is paused and continued by its own pid, as cpulimit does."""
import os
import signal
import time

import pytest
from harness import PYTHON, eventually
from harness.rigs.shell import at_a_prompt
from harness.rigs.stream import AHEAD
from harness.stale import has_busy_thread, proc_file

COMMAND = """import os, signal, time
signal.signal(signal.SIGTSTP, signal.SIG_IGN), os.chdir(os.environ["HOME"])
open("pids", "w").write(f"{os.getpid()} {os.getpgrp()}"), print("ready", flush=True)
while not os.path.exists("end"): time.sleep(0.05)"""

LAUNCHERS = pytest.mark.parametrize("launcher, is_asked", [
    pytest.param(f"{AHEAD} run --", True, id="job"), pytest.param(f"{AHEAD} run --wait --", True, id="waiting"),
    pytest.param(f"{AHEAD} run --", False, id="no-stop"), pytest.param("", True, id="control")])


def start_and_pause(lab, terminal, launcher: str, is_asked: bool) -> int:
    """Gives the process that the shell has started."""
    (lab.scratch / "command").write_text(COMMAND)
    terminal.type(f"set -b; {launcher} {PYTHON} ~/command &\n", "ready")
    command, leader = map(int, (lab.scratch / "pids").read_text().split())
    if is_asked:
        os.killpg(leader, signal.SIGTSTP)
        eventually(lambda: "ShdPnd:\t" + "0" * 16 in proc_file(leader, "status") and not has_busy_thread(leader))
    time.sleep(3), os.kill(command, signal.SIGSTOP), time.sleep(2), os.kill(command, signal.SIGCONT)
    return leader


@LAUNCHERS
def test_its_job_ends_with_it(lab, launcher, is_asked):
    """P1, P13, P15."""
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        start_and_pause(lab, terminal, launcher, is_asked)
        (lab.scratch / "end").touch()
        terminal.expect("Done")


@LAUNCHERS
def test_its_job_runs_on_with_it(lab, launcher, is_asked):
    """P1."""
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        leader = start_and_pause(lab, terminal, launcher, is_asked)
        time.sleep(1)
        status = proc_file(leader, "status")
        (lab.scratch / "end").touch()
        terminal.expect("Done")
        assert "State:\tT" not in status
