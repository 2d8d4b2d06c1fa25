"""A pager catches SIGTSTP, gives the terminal its modes back, and only then stops."""
import pytest
from harness import PYTHON
from harness.rigs.shell import at_a_prompt
from harness.rigs.stream import AHEAD
from harness.terminal import CONTROL_Z

PAGER = """import os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTSTP])
os.write(1, b"ready\\n"), signal.sigwait([signal.SIGTSTP])
time.sleep(3), os.write(1, b"tidied\\n")
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTSTP]), os.kill(os.getpid(), signal.SIGTSTP)"""


@pytest.mark.parametrize("launcher", [f"{AHEAD} run --", f"{AHEAD} run --wait --", f"{AHEAD} shell --", ""],
                         ids=["job", "waiting", "shell", "control"])
def test_the_prompt_comes_once_the_command_has_stopped(lab, launcher):
    """P1, P31. Otherwise the shell takes the terminal while the command still uses it."""
    (lab.scratch / "pager").write_text(PAGER)
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"{launcher} {PYTHON} ~/pager\n", "ready"), terminal.type(CONTROL_Z, "Stopped")
        assert "tidied" in terminal.transcript.partition("Stopped")[0]
