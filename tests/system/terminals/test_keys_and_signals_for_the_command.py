"""Keys and signals that are meant for a job's command."""
import contextlib
import os
import select
import signal
import subprocess
import time

import pytest
from harness import PYTHON, eventually, local
from harness.rigs.shell import at_a_prompt
from harness.rigs.stream import AHEAD, started
from harness.stale import stat_of
from harness.terminal import CONTROL_C, CONTROL_Z, Terminal

IN_A_JOB_OR_NOT = pytest.mark.parametrize(
    "launcher", [[AHEAD, "run", "--"], [AHEAD, "run", "--wait", "--"], []], ids=["job", "waiting", "control"])


def counter_of(number):
    """A command that prints a line when it is ready, and one for each such signal."""
    return [*PYTHON.split(), "-c", f"""import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [{number:d}])
while os.write(1, b"\\n"):
    signal.sigwait([{number:d}])"""]


def prints_a_line(job, seconds):
    return bool(select.select([job.stdout], [], [], seconds)[0]) and job.stdout.read(1) == b"\n"


@pytest.mark.parametrize("key", [CONTROL_C, CONTROL_Z, "\n"], ids=["interrupt", "suspend", "line"])
@pytest.mark.parametrize("launcher", [f"{AHEAD} run --", f"{AHEAD} run --wait --", f"{AHEAD} shell --", ""],
                         ids=["run", "waiting", "shell", "control"])
def test_keys_reach_a_command_that_makes_itself_a_groups_leader(lab, launcher, key):
    """P1, P31. At a prompt `timeout` leads the foreground group already, so its setpgid(0, 0) changes nothing."""
    (lab.scratch / "script").write_text("echo $$ >~/pid; echo ready; " + ("read x" if key == "\n" else "exec sleep 100"))
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"{launcher} timeout 100 sh ~/script\n", "ready")
        pid = int((lab.scratch / "pid").read_text())
        try:
            terminal.type(key)
            assert terminal.shows("prompt> ", 10)
            eventually(lambda: key != CONTROL_Z or stat_of(pid, pid)[0] == "T", 10)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


AT_A_PROMPT = pytest.mark.parametrize("launcher", [f"{AHEAD} run --", f"{AHEAD} run --wait --", f"{AHEAD} shell --", ""],
                                      ids=["run", "waiting", "shell", "control"])


@pytest.mark.parametrize("leader", ["timeout 100", "perl -e 'setpgrp; exec @ARGV'"], ids=["its child reads", "it reads"])
@AT_A_PROMPT
def test_a_groups_leader_that_has_read_the_terminal_is_suspended_resumed_and_interrupted(lab, launcher, leader):
    """P1, P31."""
    (lab.scratch / "script").write_text("echo $$ >~/pid; echo ready; exec sed -u s/^/got-/")
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"{launcher} {leader} sh ~/script\n", "ready")
        pid = int((lab.scratch / "pid").read_text())
        for line in "one", "two":
            terminal.type(f"{line}\n", f"got-{line}")
            terminal.type(CONTROL_Z, "Stopped"), terminal.expect("prompt> ")
            eventually(lambda: stat_of(pid, pid)[0] == "T")
            terminal.type("fg\n", "~/script")
        terminal.type("three\n", "got-three")
        terminal.type(CONTROL_C, "prompt> ")


@AT_A_PROMPT
def test_control_z_does_nothing_to_a_command_that_ignores_it(lab, launcher):
    """P1, P31. Otherwise the user's shell would take the command's input."""
    (lab.scratch / "script").write_text("trap '' TSTP; echo ready; exec sed -u s/^/got-/")
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"{launcher} sh ~/script\n", "ready"), terminal.type("one\n", "got-one")
        terminal.type(CONTROL_Z, "^Z")
        assert not terminal.shows("Stopped", 2)
        terminal.type("two\n", "got-two"), terminal.type(CONTROL_C, "prompt> ")


@pytest.mark.lab(leases=False)
@AT_A_PROMPT
def test_keys_reach_a_groups_leader_that_has_been_rolled_back(lab, launcher):
    """P25, P31. Its group has the id of a real process that stands for it no longer."""
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    (lab.scratch / "script").write_text("""import os, sys
os.setpgid(0, 0), print("ready", flush=True), open(sys.argv[1]).read()
print(open("header").read(), flush=True), os.system("echo started; exec sleep 100")""")
    os.mkfifo(lab.scratch / "go")
    centre.plain("echo old >header"), office.run("cat header")
    with at_a_prompt(lab, office) as terminal:
        terminal.type(f"{launcher} {PYTHON} ~/script ~/go\n", "ready")
        office.link("--rtt", "1s"), centre.plain("echo new >header"), (lab.scratch / "go").write_text("")
        terminal.expect("new"), terminal.expect("started")
        terminal.type(CONTROL_C, "prompt> ")


@pytest.mark.parametrize("launcher", [f"{AHEAD} run --", f"{AHEAD} run --wait --", ""], ids=["run", "waiting", "control"])
def test_a_groups_leader_and_the_rest_of_its_pipeline_read_the_terminal_in_turn(lab, launcher):
    """P1. As with `timeout 100 ssh host make | less`."""
    (lab.scratch / "first").write_text("echo ready >&2; read x; echo $x; exec sleep 100")
    (lab.scratch / "second").write_text("read x; echo got-$x; read y </dev/tty; echo got-$y; exec sleep 100")
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"{launcher} timeout 100 sh ~/first | sh ~/second\n", "ready")
        terminal.type("one\n", "got-one"), terminal.type("two\n", "got-two"), terminal.type(CONTROL_C, "prompt> ")


@IN_A_JOB_OR_NOT
def test_control_z_leaves_a_groups_leader_running_where_no_shell_could_continue_it(lab, launcher):
    """P1. As under `ssh -t`."""
    terminal = Terminal([*launcher, "/usr/bin/timeout", "100", "sh", "-c", "echo ready; exec sed -u s/^/got-/"],
                        lab.client("office", "20ms").mount, {})
    try:
        terminal.expect("ready"), terminal.type(CONTROL_Z, "^Z"), terminal.type("one\n", "got-one")
    finally:
        os.close(terminal.master), os.waitpid(terminal.pid, 0)


@IN_A_JOB_OR_NOT
def test_ahead_run_stops_and_continues_with_the_command_that_it_has_signalled(lab, launcher):
    """P25. The group has a parent in its session, without which SIGTSTP stops nobody."""
    with subprocess.Popen([*launcher, "sh", "-c", "echo $$; read x; echo $x"], cwd=lab.client("office", "20ms").mount,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0) as job:
        try:
            pid = int(job.stdout.readline())
            job.send_signal(signal.SIGTSTP)
            eventually(lambda: stat_of(job.pid, job.pid)[0] == "T")
            assert stat_of(pid, pid)[0] == "T"
            job.send_signal(signal.SIGCONT)
            assert job.communicate(b"line\n", timeout=60)[0] == b"line\n"
        finally:
            job.kill()


@pytest.mark.parametrize("name", ["TSTP", "TTIN", "TTOU", "CONT", "WINCH", "CHLD"])
@IN_A_JOB_OR_NOT
def test_a_signal_that_would_not_end_ahead_run_reaches_the_command(lab, launcher, name):
    """P25."""
    number = signal.Signals[f"SIG{name}"]
    with started(lab.client("office", "20ms"), *launcher, *counter_of(number)) as job:
        assert prints_a_line(job, 60)
        job.send_signal(number)
        assert prints_a_line(job, 10)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGRTMIN], ids=["merging", "control"])
def test_two_signals_to_the_group_do_not_arrive_as_three(lab, number):
    """P25. The witness is paused, as if it had not had a core between the two."""
    with started(lab.client("office", "20ms"), AHEAD, "run", "--", *counter_of(number)) as job:
        assert prints_a_line(job, 60)
        witness = int(eventually(lambda: local(f"pgrep -g {job.pid} -x group-witness", status=None).output))
        os.kill(witness, signal.SIGSTOP)
        eventually(lambda: stat_of(witness, witness)[0] == "T")
        for _ in range(2):
            os.killpg(job.pid, number)
            assert prints_a_line(job, 60)
            time.sleep(0.5)
        os.kill(witness, signal.SIGCONT)
        assert not prints_a_line(job, 4)


@pytest.mark.lab(leases=False)  # Each name on the way then takes the mount a round trip.
@pytest.mark.parametrize("folder", ["d/" * 12, "/"], ids=["share", "control"])
def test_control_z_gives_the_prompt_back_if_the_link_is_cut_just_after_a_cd(lab, folder):
    """P146, P151. The `cd` has been confirmed, and the command needs no server."""
    office = lab.client("office", "20ms")
    office.run(f"mkdir -p {folder}")
    (lab.scratch / "script").write_text(f"cd /; echo ready; read x; cd {office.mount}; cd {folder}; echo there; read x")
    with at_a_prompt(lab, office) as terminal:
        terminal.type(f"{AHEAD} shell -- sh ~/script\n", "ready")
        office.link("--rtt", "1s"), terminal.type("\n", "there"), office.link("--cut")
        time.sleep(1), terminal.type(CONTROL_Z)
        assert terminal.shows("Stopped", 10)


@pytest.mark.parametrize("keys, text", [("abc\x04\x04", "abc"), ("a\x16\x03b\n\x04", "a\x03b\n"), ("abc\n\x04", "abc\n")],
                         ids=["unfinished_line", "quoted_key", "control"])
def test_keys_that_were_typed_ahead_are_edited_only_once(lab, keys, text):
    """P1, P25."""
    office = lab.client("office", "20ms")
    script = f"until [ -e ~/typed ]; do sleep 0.1; done; {AHEAD} shell -- sh -c 'cat >file'; echo ended; sleep 60"
    terminal = Terminal(["/bin/sh", "-c", script], office.mount, {"HOME": str(lab.scratch)})
    try:
        terminal.type(keys + "last", "last"), (lab.scratch / "typed").touch()
        assert terminal.shows("ended", 10) and (office.mount / "file").read_text() == text
    finally:
        os.close(terminal.master), os.waitpid(terminal.pid, 0)


def test_a_paste_that_is_longer_than_the_terminals_buffer_arrives_whole_with_its_end(lab):
    """P1, P25."""
    office, text = lab.client("office", "20ms"), "".join(f"{number:099}\n" for number in range(80))
    script = f"until [ -e ~/typed ]; do sleep 0.1; done; {AHEAD} shell -- sh -c 'cat >file'; echo ended; sleep 60"
    terminal = Terminal(["/bin/sh", "-c", script], office.mount, {"HOME": str(lab.scratch)})
    try:
        terminal.type(text + "\x04"), (lab.scratch / "typed").touch()
        assert terminal.shows("ended", 60) and (office.mount / "file").read_text() == text
    finally:
        os.close(terminal.master), os.waitpid(terminal.pid, 0)
