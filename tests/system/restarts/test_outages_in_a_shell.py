"""An outage costs the user of `ahead shell` time, and neither the prompt nor the screen."""
import os

import pytest
from harness import PYTHON, eventually
from harness.rigs.ended_jobs import has_no_batches
from harness.rigs.file import script_file
from harness.rigs.shell import PROMPT, start_shell
from harness.terminal import CONTROL_C

pytestmark = pytest.mark.lab(leases=False)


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
    if "\33[23;2t" not in terminal.transcript:  # The editor may go on before its title is back.
        terminal.expect("\33[23;2t")
    told, restored = "\33[22;2t\33]2;ahead: waiting: the client daemon has stopped\a\a", "\33]2;\a\33[23;2t"
    assert terminal.transcript.partition("[[")[2] in (f"{told}{restored}]]", f"{told}]]{restored}")
    terminal.type("q")


@pytest.mark.lab(leases=False, settings=['lock_lease = "1s"'])
@pytest.mark.parametrize("chaos", ["0", "30"])
@pytest.mark.parametrize("outage", ["link", "daemon"])
def test_only_the_holder_of_a_lost_lock_ends(lab, outage, chaos):
    office, centre = lab.client("office"), lab.client("centre")
    terminal = start_shell(office, "--chaos", chaos)
    terminal.type("echo kept >$TMPDIR/note\n", PROMPT)
    for _ in range(2):
        terminal.type("flock file sh -c 'echo has $((6 * 7)); sleep 600; echo late >file' &\n", "has 42")
        office.link("--cut") if outage == "link" else office.daemon("kill")
        centre.plain("flock file sh -c 'echo next >file'")
        office.link("--heal") if outage == "link" else office.daemon("start")
        terminal.type("cat $TMPDIR/note >>other; wait $!; echo status $?\n", "status 137")
    assert terminal.transcript.count("have lost a lock") == 2
    assert centre.plain("cat file other").output == "next\nkept\nkept\n"
    terminal.type("exit 0\n")
    assert os.waitpid(terminal.pid, 0)[1] == 0


@pytest.mark.lab(leases=False, settings=['lock_lease = "1s"'])
def test_what_a_holder_has_written_under_a_lost_lock_is_never_saved(lab):
    office, centre, go = lab.client("office"), lab.client("centre"), lab.scratch / "go"
    os.mkfifo(go)
    terminal = start_shell(office)
    terminal.type(f"(exec 3>>file; flock 3; echo has $((6 * 7)); read <{go}; echo late >&3) &\n", "has 42")
    with open(go, "w") as signal:
        office.link("--cut"), signal.write("\n")
    eventually(lambda: not has_no_batches(office))
    centre.plain("flock file sh -c 'echo next >file'")
    office.link("--heal")
    terminal.expect("locks were lost")
    assert os.waitstatus_to_exitcode(os.waitpid(terminal.pid, 0)[1]) == 125
    assert centre.plain("cat file").output == "next\n"
