"""A command that ignores SIGTSTP, and stops itself once its child has stopped."""
import pytest
from harness import PYTHON
from harness.terminal import CONTROL_Z
from stream_rig import AHEAD
from test_keys_and_signals_that_go_astray import at_a_prompt

WRAPPER = """import os, signal
signal.signal(signal.SIGTSTP, signal.SIG_IGN)
child = os.fork()
if not child:
    signal.signal(signal.SIGTSTP, signal.SIG_DFL), os.execvp("sh", ["sh", "-c", "echo ready; exec sleep 30"])
while os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1]):
    os.kill(os.getpid(), signal.SIGSTOP), os.kill(child, signal.SIGCONT)"""


@pytest.mark.known_bug("last1", controls=["control"], race=True)
@pytest.mark.parametrize("launcher", [f"{AHEAD} shell --", ""], ids=["job", "control"])
def test_control_z_suspends_the_script_around_it(lab, launcher):
    """P1, P15."""
    (lab.scratch / "wrapper").write_text(WRAPPER)
    (lab.scratch / "script").write_text(f"{launcher} {PYTHON} ~/wrapper; echo after")
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type("sh ~/script\n", "ready"), terminal.type(CONTROL_Z)
        assert terminal.shows("Stopped", 4)


@pytest.mark.known_bug("last1", controls=["control"], race=True)
@pytest.mark.parametrize("launcher", [f"{AHEAD} run --", ""], ids=["job", "control"])
def test_its_shell_hears_of_a_stop_in_the_background(lab, launcher):
    """P1."""
    (lab.scratch / "wrapper").write_text(WRAPPER)
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"set -b; {launcher} {PYTHON} ~/wrapper &\n", "ready"), terminal.type("kill -TSTP %1\n")
        assert terminal.shows("Stopped", 4)
