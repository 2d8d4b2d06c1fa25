"""A script traps SIGTSTP, and its command ignores it."""
import pytest
from harness.rigs.shell import at_a_prompt
from harness.rigs.stream import AHEAD
from harness.terminal import CONTROL_Z


@pytest.mark.parametrize("launcher", [f"{AHEAD} shell --", f"{AHEAD} run --", ""], ids=["shell", "job", "control"])
def test_control_z_stops_nothing(lab, launcher):
    """P1, P15."""
    (lab.scratch / "command").write_text("trap '' TSTP; echo ready; read x; sleep 2; read y; echo got-$y")
    (lab.scratch / "script").write_text(f"trap 'echo caught' TSTP; {launcher} sh ~/command; echo after")
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type("sh ~/script\n", "ready"), terminal.type(CONTROL_Z, "^Z")
        terminal.type("one\ntwo\n", "got-two"), terminal.expect("after")
        assert "caught" in terminal.transcript


@pytest.mark.parametrize("launcher", [f"{AHEAD} shell --", ""], ids=["shell", "control"])
def test_control_z_stops_a_script_around_that_one(lab, launcher):
    """P1, P15."""
    (lab.scratch / "command").write_text("trap '' TSTP; echo ready; sleep 99")
    (lab.scratch / "script").write_text(f"trap 'echo caught' TSTP; {launcher} sh ~/command; echo after")
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type("sh -c 'sh ~/script; :'\n", "ready"), terminal.type(CONTROL_Z, "Stopped")
