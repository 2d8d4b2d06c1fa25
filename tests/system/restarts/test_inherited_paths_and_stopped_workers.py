"""The path of an inherited file after a restart, and stops that a job's command makes itself."""
import os

import pytest
from harness import BIN
from harness.rigs.guess import guessing_python
from harness.rigs.restart import after_a_restart
from harness.terminal import Terminal

LAUNCHERS = pytest.mark.parametrize("launcher", [f"{BIN}/ahead run --", f"{BIN}/ahead run --wait --", ""],
                                    ids=["job", "waiting", "control"])


@pytest.mark.parametrize("ending", ["kill", "stop", "control"])
def test_an_inherited_file_keeps_its_path_after_a_restart(lab, ending):
    """P139, P186."""
    assert after_a_restart(lab, ending, 'print(os.path.relpath(os.path.realpath("/dev/stdin")))') == "input\n"


def test_a_child_finds_its_parents_inherited_file_after_a_restart(lab):
    text = 'print(os.path.relpath(subprocess.check_output(["readlink", "-n", f"/proc/{os.getpid()}/fd/0"], text=True)))'
    assert after_a_restart(lab, "kill", text) == "input\n"


def test_the_path_of_an_inherited_file_leads_to_it_when_it_is_renamed_after_a_restart(lab):
    text = 'os.rename("input", "moved"), open("input", "w").close(), print(open(os.readlink("/proc/self/fd/0")).read(), end="")'
    assert after_a_restart(lab, "kill", text) == "text\n"


@LAUNCHERS
def test_a_worker_that_its_command_has_stopped_stays_so_at_fg(lab, launcher):
    """P1, P27. bash sends no SIGCONT to a job that is running."""
    program = guessing_python(lab, f"""worker = subprocess.Popen(["sleep", "999"])
worker.send_signal(signal.SIGSTOP), os.waitpid(worker.pid, os.WUNTRACED), print("ready", flush=True)
while not os.path.exists("{lab.scratch}/go"): time.sleep(0.05)
time.sleep(3), print("state", open(f"/proc/{{worker.pid}}/stat").read().split()[2], "end"), worker.kill()""")
    terminal = Terminal(["/bin/bash", "--norc", "-i"], lab.client("office").mount, {"HISTFILE": ""})
    try:
        terminal.type(f"{launcher} timeout 99 {program.removeprefix('exec ')} &\n", "ready")
        terminal.resume(), (lab.scratch / "go").touch()
        terminal.expect(" end")
    finally:
        os.close(terminal.master)
    assert "state T end" in terminal.transcript


@LAUNCHERS
def test_a_shell_that_suspends_itself_gives_the_prompt_back(lab, launcher):
    """P1, P15."""
    terminal = Terminal(["/bin/bash", "--norc", "-i"], lab.client("office").mount, {"HISTFILE": ""})
    try:
        terminal.type(f"PS1=inner$((1 + 1)) {launcher} bash --norc -i\n", "inner2")
        terminal.type("suspend\n", "Stopped")
        for _ in range(2):
            terminal.type("fg\n", "inner2"), terminal.type("echo $PS1$PS1\n", "inner2inner2")
            terminal.type("suspend\n", "Stopped")
    finally:
        os.close(terminal.master)
