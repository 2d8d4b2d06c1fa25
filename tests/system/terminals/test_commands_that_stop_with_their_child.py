"""A command that ignores SIGTSTP, and stops itself once its child has stopped."""
import pytest
from harness import PYTHON, eventually
from harness.rigs.shell import at_a_prompt
from harness.rigs.stream import AHEAD
from harness.stale import has_busy_thread, proc_file
from harness.terminal import CONTROL_C, CONTROL_Z

LAUNCHERS = pytest.mark.parametrize("launcher", [f"{AHEAD} run --", f"{AHEAD} run --wait --", f"{AHEAD} shell --", ""],
                                    ids=["job", "waiting", "shell", "control"])
WITHOUT_SHELL = pytest.mark.parametrize("launcher", [f"{AHEAD} run --", f"{AHEAD} run --wait --", ""],
                                        ids=["job", "waiting", "control"])

# It is slow to follow its child, so that it still runs when `ahead` looks at it.
WRAPPER = """import os, signal, time
signal.signal(signal.SIGTSTP, signal.SIG_IGN)
child = os.fork()
if not child:
    signal.signal(signal.SIGTSTP, signal.SIG_DFL), print("ready", flush=True), time.sleep(99), os._exit(0)
while os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1]):
    time.sleep(0.3), os.kill(os.getpid(), signal.SIGSTOP), os.kill(child, signal.SIGCONT), print("continued", flush=True)"""


@LAUNCHERS
def test_control_z_suspends_the_script_around_it(lab, launcher):
    """P1, P15."""
    (lab.scratch / "wrapper").write_text(WRAPPER)
    (lab.scratch / "script").write_text(f"{launcher} {PYTHON} ~/wrapper; echo after")
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type("sh ~/script\n", "ready"), terminal.type(CONTROL_Z)
        assert terminal.shows("Stopped", 4)


@WITHOUT_SHELL
def test_its_shell_hears_of_a_stop_in_the_background(lab, launcher):
    """P1."""
    (lab.scratch / "wrapper").write_text(WRAPPER)
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"set -b; {launcher} {PYTHON} ~/wrapper &\n", "ready")
        terminal.type("kill -TSTP %1\n")
        assert terminal.shows("Stopped", 4)
        terminal.type("bg\n", "continued")


@WITHOUT_SHELL
def test_a_first_read_of_the_terminal_after_an_ignored_control_z_suspends_nothing(lab, launcher):
    """P1. The command leads a group of its own, so in a job that read stops it until it is lent the terminal."""
    (lab.scratch / "reader").write_text(f"""import os, signal, time
signal.signal(signal.SIGTSTP, signal.SIG_IGN), signal.signal(signal.SIGINT, signal.SIG_DFL)
os.setpgid(0, 0), print("ready", flush=True)
while not os.path.exists("{lab.scratch}/read"): time.sleep(0.02)
while True: print("got-" + input(), flush=True)""")
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"{launcher} {PYTHON} ~/reader\n", "ready"), terminal.type(CONTROL_Z, "^Z")
        leader = terminal.foreground()
        eventually(lambda: "ShdPnd:\t" + "0" * 16 in proc_file(leader, "status") and not has_busy_thread(leader))
        (lab.scratch / "read").touch()
        terminal.type("one\n", "got-one"), terminal.type("two\n", "got-two"), terminal.type(CONTROL_C, "prompt> ")
        assert "Stopped" not in terminal.transcript
