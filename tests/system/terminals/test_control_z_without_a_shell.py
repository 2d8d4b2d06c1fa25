"""As under `ssh -t`, `xterm -e` or `tmux new`, where the kernel drops a Ctrl-Z since nobody could undo it."""
import os
import signal

import pytest
from harness.rigs.stream import AHEAD
from harness.terminal import CONTROL_Z, Terminal


@pytest.mark.parametrize("script", [f"exec {AHEAD} run -- %s", f"{AHEAD} run -- %s; :",
                                    f"exec {AHEAD} run --wait -- %s", "exec %s"],
                         ids=["job", "script", "waiting", "control"])
def test_the_command_goes_on(lab, script):
    """P1, P15, P104."""
    command = script % "sh -c 'echo ready; exec sed -u s/^/got-/'"
    terminal = Terminal(["/bin/sh", "-c", command], lab.client("office", "20ms").mount, {})
    try:
        terminal.expect("ready"), terminal.type(CONTROL_Z, "^Z"), terminal.type("one\n", "got-one")
    finally:
        os.killpg(terminal.pid, signal.SIGKILL), os.close(terminal.master), os.waitpid(terminal.pid, 0)
