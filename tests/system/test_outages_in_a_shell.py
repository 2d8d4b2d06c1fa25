"""An outage costs the user of `ahead shell` time, and neither the prompt nor the screen."""
import os

import pytest
from file_rig import script_file
from harness import BIN, PYTHON
from harness.terminal import CONTROL_C, Terminal

pytestmark = pytest.mark.lab(leases=False)
PROMPT = "prompt> "


def start_shell(client, *flags):
    client.plain("echo saved >file")
    terminal = Terminal([BIN / "ahead", "shell", *flags, "--", "bash", "--norc"], client.mount,
                        {"PS1": PROMPT, "TERM": "xterm", "HISTFILE": ""})
    terminal.expect(PROMPT)
    return terminal


@pytest.mark.parametrize("chaos", ["0", "30"])
@pytest.mark.parametrize("command", ["/bin/cat file", "/bin/cp file copy; /bin/cat copy"], ids=["reads", "writes"])
def test_a_background_command_that_needs_the_servers_does_not_hold_the_prompt(lab, command, chaos):
    office, go = lab.client("office"), lab.scratch / "go"
    os.mkfifo(go)
    terminal = start_shell(office, "--chaos", chaos)
    terminal.type(f"(read <{go}; {command}) &\n", PROMPT)
    office.daemon("stop"), go.write_text("\n")
    terminal.expect("waiting")
    terminal.type("/usr/bin/expr 6 '*' 7\n", "42\r\n")
    assert "saved" not in terminal.transcript
    office.daemon("start")
    terminal.expect("saved")
    terminal.type("wait; echo $((6 * 9)); exit\n", "54\r\n")
    assert terminal.transcript.count("saved") == 1


@pytest.mark.parametrize("outage", ["link", "daemon"])
def test_a_command_that_waits_is_explained_and_can_be_interrupted(lab, outage):
    office = lab.client("office")
    terminal = start_shell(office)
    office.link("--cut") if outage == "link" else office.daemon("kill")
    terminal.type("/bin/cat file\n", "ahead: waiting: ")
    terminal.type(CONTROL_C, PROMPT)
    terminal.type("/usr/bin/expr 6 '*' 7\n", "42\r\n")
    office.link("--heal") if outage == "link" else office.daemon("start")
    terminal.type("tr a-z A-Z <file; exit\n", "SAVED")
    assert "saved" not in terminal.transcript


def test_an_editor_is_told_in_its_title_and_nothing_is_drawn_on_its_screen(lab):
    office = lab.client("office")
    terminal = start_shell(office)
    editor = script_file(lab, """import os, tty
tty.setraw(0), os.write(1, b'[['), os.read(0, 1), os.stat('file'), os.write(1, b']]'), os.read(0, 1)""")
    terminal.type(f"{PYTHON} {editor}; exit\n", "[[")
    office.daemon("stop")
    terminal.type("x", "\a\a")
    office.daemon("start")
    terminal.expect("]]")
    title = "ahead: waiting: the client daemon has stopped"
    assert terminal.transcript.partition("[[")[2] == f"\33[22;2t\33]2;{title}\a\a\33]2;\a\33[23;2t]]"
    terminal.type("q")
