"""A pager catches SIGTSTP, gives the terminal its modes back, and only then stops."""
import pytest
from harness import PYTHON
from harness.terminal import CONTROL_Z
from stream_rig import AHEAD
from test_keys_and_signals_that_go_astray import at_a_prompt

PAGER = """import os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTSTP])
os.write(1, b"ready\\n"), signal.sigwait([signal.SIGTSTP])
time.sleep(3), os.write(1, b"tidied\\n")
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTSTP]), os.kill(os.getpid(), signal.SIGTSTP)"""


@pytest.mark.known_bug("daily1", controls=["control"])
@pytest.mark.parametrize("launcher", [f"{AHEAD} run --", f"{AHEAD} run --wait --", ""], ids=["job", "waiting", "control"])
def test_the_prompt_comes_once_the_command_has_stopped(lab, launcher):
    """P1, P31. `ahead run` stops at the key, so the shell takes the terminal while the command still uses it."""
    (lab.scratch / "pager").write_text(PAGER)
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"{launcher} {PYTHON} ~/pager\n", "ready"), terminal.type(CONTROL_Z, "Stopped")
        assert "tidied" in terminal.transcript.partition("Stopped")[0]
