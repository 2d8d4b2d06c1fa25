"""`ahead run` follows its command's stops, and closes the pipes that it has handed on."""
import json
import os
import signal
import time

import pytest
from harness import eventually
from harness.rigs.shell import users_shell
from harness.rigs.stream import AHEAD


@pytest.mark.parametrize("launcher, pauses",
                         [("ahead run --", True), ("ahead run --wait --", True), ("env", True), ("ahead run --", False)],
                         ids=["job", "waiting", "no job", "no pause"])
def test_a_script_goes_on_after_its_jobs_command_has_been_paused_and_continued(lab, launcher, pauses):
    """P15. The user's shell waits for the script, so it never hears that `ahead run` has stopped, and there is no `fg`."""
    pid, go = lab.scratch / "pid", lab.scratch / "go"
    (lab.scratch / "command").write_text(f"echo $$ >{pid}; echo working; until [ -e {go} ]; do sleep 0.1; done")
    (lab.scratch / "script").write_text(f"{launcher} sh {lab.scratch}/command; echo finished")
    terminal = users_shell(lab.client("office"))
    try:
        terminal.type(f"bash {lab.scratch}/script\n", "working")
        if pauses:
            command = int(pid.read_text())
            os.kill(command, signal.SIGSTOP), time.sleep(4), os.kill(command, signal.SIGCONT)
        go.touch()
        assert terminal.shows("finished", 10), terminal.transcript
    finally:
        os.close(terminal.master)


@pytest.mark.parametrize("to", [">(cat >{})", "{}"], ids=["pipe", "control"])
def test_a_waiting_jobs_figures_reach_a_pipe(lab, to):
    figures = lab.scratch / "figures"
    lab.client("office").plain(f"{AHEAD} run --wait --stats {to.format(figures)} -- true")
    assert json.loads(eventually(lambda: figures.exists() and figures.read_text(), 10))
