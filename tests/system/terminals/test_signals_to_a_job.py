"""Signals and hang-ups that reach a whole job, from its terminal or its scheduler."""
import contextlib
import os
import signal
import subprocess
import time

import pytest
from harness import BIN, PYTHON, eventually
from harness.outage import is_in_trouble
from harness.rigs.file import script_file
from harness.rigs.group import TWO_SINGLE_SERVERS
from harness.rigs.shell import users_shell
from harness.rigs.stream import AHEAD, ahead_or_waiting, started, with_original
from harness.stale import PAUSE
from harness.terminal import CONTROL_C, CONTROL_Z, Terminal


@pytest.mark.parametrize("trigger", ["hang-up", "control"])
def test_a_job_under_nohup_waits_out_an_outage_after_a_hang_up(lab, trigger):
    """P187, P10. A link that drops usually takes the user's terminal with it."""
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    office.run("ls -a")
    with started(office, "nohup", AHEAD, "run", "--", "sh", "-c", "echo ready; read x; echo hours of work >result") as job:
        assert job.stdout.readline() == b"ready\n"
        office.link("--cut")
        if trigger != "control":
            os.killpg(job.pid, signal.SIGHUP)
        job.stdin.write(b"\n"), time.sleep(10), office.link("--heal")
        errors = job.communicate(timeout=60)[1]
    assert (job.returncode, centre.plain("cat result || true").output) == (0, "hours of work\n"), errors


@pytest.mark.parametrize("trigger", ["outage", "control"])
def test_what_was_started_with_nohup_outlasts_a_shell_that_is_hung_up_in_an_outage(lab, trigger):
    """P187. The shell ends at the hang-up, and its end cannot be confirmed."""
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    script_file(lab, "for i in $(seq 75); do echo $i >>steps; sleep 0.2; done; echo done >result", "simulate")
    terminal = Terminal(
        [AHEAD, "shell", "--", "bash", "--norc", "-i"], office.mount, {"PS1": "prompt> ", "HOME": str(lab.scratch)}
    )
    terminal.expect("prompt> "), terminal.type("nohup sh ~/simulate >/dev/null 2>&1 &\n", "prompt> ")
    eventually((centre.mount / "steps").exists)
    if trigger != "control":
        office.link("--cut")
    time.sleep(1), os.close(terminal.master), time.sleep(7), office.link("--heal")
    os.waitpid(terminal.pid, 0)
    with contextlib.suppress(AssertionError):
        eventually((centre.mount / "result").exists, 30)
    assert len((centre.mount / "steps").read_text().split()) == 75


@pytest.mark.parametrize("launcher", [["run"], ["run", "--wait"], []], ids=["job", "waiting", "control"])
def test_closing_the_terminal_ends_the_command(lab, launcher):
    """P1, P25, P104. Under `ssh -t`, `ahead run` leads the session, and the kernel sends SIGHUP to it alone."""
    office = lab.client("office", "20ms")
    command = [
        *([BIN / "ahead", *launcher, "--"] if launcher else []),
        "/bin/sh",
        "-c",
        "echo started; sleep 4; echo old run >result",
    ]
    terminal = Terminal(list(map(str, command)), office.mount, {})
    terminal.expect("started")
    os.close(terminal.master)
    time.sleep(1)
    lab.client("centre").plain("echo new run >result")
    os.waitpid(terminal.pid, 0)
    assert (office.mount / "result").read_text() == "new run\n"


@pytest.mark.parametrize("launcher", [f"{BIN}/ahead run --", ""], ids=["job", "control"])
def test_an_inherited_alarm_ends_the_command(lab, launcher):
    """An alarm before exec is the usual time limit of Perl and Python scripts."""
    lab.client("office").plain(f"exec perl -e 'alarm 1; exec @ARGV' {launcher} sleep 5", status=-signal.SIGALRM)


@pytest.mark.parametrize("verb, flags", [("run", ()), ("shell", ()), ("shell", ("--wait",))], ids=["run", "shell", "control"])
def test_three_of_control_c_on_a_working_link_are_the_programs_own(lab, verb, flags):
    """P150. At the prompt of Python they only clear the line."""
    terminal = Terminal([AHEAD, verb, *flags, "--", *PYTHON.split(), "-q"], lab.client("office").mount, {})
    terminal.expect(">>> "), terminal.type("work = 6 * 7\n", ">>> ")
    for _ in range(3):
        time.sleep(0.6), terminal.type(CONTROL_C, ">>> ")
    time.sleep(0.5), terminal.type("print(work)\n", "42"), terminal.type("\x04"), os.waitpid(terminal.pid, 0)


@pytest.mark.parametrize(
    "name, to_group",
    [("XCPU", False), ("XCPU", True), ("RTMIN", True), ("USR2", True)],
    ids=["xcpu", "xcpu_to_the_group", "real_time", "control"],
)
def test_a_schedulers_warning_reaches_the_handler_that_saves_the_work(lab, name, to_group):
    """P1, P13, P25. Schedulers warn with SIGXCPU, or with a signal of the user's choice."""
    office = lab.client("office", "20ms")
    script = (
        f"trap 'trap \"\" {name}; sleep 1; echo state >saved; exit 7' {name}; echo ready; while :; do sleep 0.1 || true; done"
    )
    for start in office.start_plain, office.start:
        job = start(f"rm -f saved; {script}")
        assert job.read_line() == "ready\n"
        (os.killpg if to_group else os.kill)(job.process.pid, signal.Signals[f"SIG{name}"])
        job.finish(None, timeout=20)
        assert (job.status, (office.mount / "saved").exists()) == (7, True), start.__name__


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("is_group_down", [True, False], ids=["another_group_is_down", "control"])
def test_a_job_saves_its_work_at_sigterm_while_a_neighbour_waits_for_another_group(lab, is_group_down):
    """P75. A simulator takes over twelve seconds to write its checkpoint in group 1, which answers all along. Another program
    on the client waits for group 2."""
    lab.volume("create", "tools", group=2)
    ann = lab.client("ann", "60ms")
    ann.plain("mkdir home; touch tools/file")
    job = ann.start(
        "trap 'for i in $(seq 500); do echo $i >>home/checkpoint; sleep 0.025; done; exit' TERM; echo ready; while :; do sleep"
        " 0.1; done"
    )
    assert job.read_line() == "ready\n"
    if is_group_down:
        lab.server(2, "kill")
        ann.start_plain("touch tools/file")
        eventually(lambda: is_in_trouble(ann))
    job.process.terminate()
    job.finish(None, timeout=60)
    lab.server(2, "start")
    assert (job.status, len(ann.plain("cat home/checkpoint").output.split())) == (0, 500), job.errors


@pytest.mark.parametrize(
    "launcher",
    [[AHEAD, "shell", "--", "bash", "--norc", "-i"], ["/usr/bin/script", "-qc", "bash --norc -i", "/dev/null"]],
    ids=["shell", "control"],
)
def test_control_z_and_fg_lose_no_more_output_than_a_terminal_holds(lab, launcher):
    """P14, P150. The screen is slow. Under `script` at most the kernel's 68 KiB go."""
    terminal = Terminal(launcher, lab.client("office").mount, {"PS1": "prompt> ", "HOME": str(lab.scratch)})
    terminal.expect("prompt> "), terminal.type("sh -c 'seq 400000; sleep 4; echo e-n-d | tr -d -'\n", "1000\r")
    time.sleep(1), terminal.type(CONTROL_Z), time.sleep(0.5), terminal.expect("Stopped"), terminal.type("fg\n", "end\r")
    os.close(terminal.master)
    assert sum(word.isdigit() for word in terminal.transcript.split()) > 385_000


@pytest.mark.parametrize("flags", [(), ("--wait",), None], ids=["job", "waiting", "control"])
def test_a_signal_to_the_process_group_arrives_once(lab, flags):
    """P25. `kill %1` and schedulers signal the whole group. Many programs take a second SIGTERM as an order not to save."""
    program = script_file(
        lab,
        """import os, signal
ours, theirs = os.pipe()
os.set_blocking(theirs, False), signal.set_wakeup_fd(theirs), signal.signal(signal.SIGTERM, lambda *_: None)
print("ready", flush=True)
for _ in range(10): os.read(0, 1), print(len(os.read(ours, 99)), flush=True)""",
    )
    launcher, counts = [] if flags is None else [AHEAD, "run", *flags, "--"], []
    with started(lab.client("office"), *launcher, *PYTHON.split(), program) as job:
        job.stdout.readline()
        for _ in range(10):
            os.killpg(job.pid, signal.SIGTERM), time.sleep(1.1), job.stdin.write(b"\n"), counts.append(int(job.stdout.readline()))
    assert counts == [1] * 10


@ahead_or_waiting
def test_tostop_keeps_a_background_jobs_output_off_the_terminal(lab, flags):
    """P1, P23."""
    terminal = users_shell(with_original(lab, "echo a line")[0])
    try:
        terminal.type("stty tostop\n", "prompt> "), terminal.type(f"ahead run {' '.join(flags)} -- cat original &\n", "prompt> ")
        assert not terminal.shows("a line", 3)
    finally:
        os.close(terminal.master)


def status_within(process, seconds):
    """None if it is still running."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        return process.wait(seconds)


def end_in_outage(job, ending):
    """Returns the status, if the job ends as that should make it. Its --patience is 8 s."""
    for _ in range({"one SIGTERM": 1, "three SIGTERMs": 3}.get(ending, 0)):
        job.terminate(), time.sleep(0.2)
    return status_within(job, 20)


@pytest.mark.parametrize("ending", ["patience", "one SIGTERM", "three SIGTERMs"])
@pytest.mark.parametrize("log", ["log", "/dev/null"], ids=["on the share", "control"])
def test_a_job_whose_errors_go_to_the_share_can_be_ended_in_an_outage(lab, log, ending):
    """P31, P187. The recipe for a farm: `ahead run --patience TIME`, with its log on the share."""
    office = lab.client("office", "20ms")
    office.run("ls -a")
    patience = "--patience 8s" if ending == "patience" else ""
    script = f"exec {AHEAD} run {patience} -- sh -c 'echo ready; read x; echo work >result' 2>{log}"
    with started(office, "bash", "-c", script) as job:
        job.stdout.readline(), office.link("--cut"), job.stdin.write(b"\n"), time.sleep(7)
        assert end_in_outage(job, ending) is not None


@pytest.mark.parametrize("ending", ["the link is back", "patience", "one SIGTERM", "three SIGTERMs", "SIGKILL"])
@pytest.mark.parametrize("unread", [65536, 0], ids=["full", "control"])
def test_a_full_standard_error_does_not_stop_the_supervisor_in_an_outage(lab, unread, ending):
    """P24, P31, P130, P187. Standard error is a pipe whose reader pauses, as `less` does."""
    office, ticks = lab.client("office", "20ms"), lab.scratch / "ticks"
    office.run("ls -a")
    reader, writer = os.pipe()
    os.write(writer, bytes(unread))
    ticker = script_file(
        lab, f"import time\nfile = open('{ticks}', 'wb', 0)\nfor _ in range(120): file.write(b'x'), time.sleep(0.1)"
    )
    script = f"(cd /; exec {PYTHON} {ticker}) & sleep 1; echo ready; read x; echo work >result"
    flags = ["--patience=8s"] * (ending == "patience")
    with os.fdopen(reader), started(office, AHEAD, "run", *flags, "--", "sh", "-c", script, stderr=writer) as job:
        job.stdout.readline(), office.link("--cut"), job.stdin.write(b"\n"), time.sleep(7)
        if ending == "the link is back":
            office.link("--heal")
        if ending == "SIGKILL":
            job.kill(), job.wait(), time.sleep(1)
            before = ticks.read_bytes()
            assert time.sleep(1) or ticks.read_bytes() == before
        assert end_in_outage(job, ending) is not None


@pytest.mark.parametrize("stop", ["0, signal.SIGSTOP", "os.getpid(), signal.SIGTSTP"], ids=["its group", "itself"])
@pytest.mark.parametrize("launcher", ["ahead shell --", "ahead run --", "ahead shell --wait --", "ahead run --wait --", "env"])
def test_an_editor_that_stops_itself_at_control_z_gives_the_prompt_back(lab, launcher, stop):
    """P150, P151. A program in raw mode reads Ctrl-Z and stops its group with SIGSTOP, or itself as node does."""
    program = script_file(lab, f"""import os, signal, termios, tty
usual = termios.tcgetattr(0)
for turn in 1, 2:
    tty.setraw(0), print("editing", turn, flush=True), os.read(0, 1), termios.tcsetattr(0, termios.TCSANOW, usual)
    os.kill({stop})
print("saved")""")
    terminal = users_shell(lab.client("office"))
    try:
        terminal.type(f"{launcher} {PYTHON} {program}\n", "editing 1")
        for then in "editing 2", "saved":
            terminal.type(CONTROL_Z, "Stopped"), terminal.expect("prompt> "), terminal.type("fg\n", then)
        assert terminal.transcript.count("Stopped") == 2
    finally:
        os.close(terminal.master)


@pytest.mark.parametrize("flags", [("--relay-output",), ("--wait",)], ids=["relayed", "control"])
def test_one_sigterm_ends_a_job_whose_reader_takes_nothing(lab, flags):
    """P31, P152. `cat` has run ahead to its end, so the signal has no target."""
    office, _ = with_original(lab)
    with started(office, AHEAD, "run", *flags, "--", "cat", "original") as job:
        time.sleep(2), job.terminate()
        assert status_within(job, 15) == -signal.SIGTERM


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("guess", ["wrong", "control"])
def test_control_c_ends_a_script_that_is_then_rolled_back(lab, guess):
    """P15, P25, P31. A bash script makes a wrong guess, changes the share, and waits for a command.
    Ctrl-C comes before the verdict."""
    office, centre = lab.client("office", "1s"), lab.client("centre")
    office.plain("echo old >header"), office.run("ls -l; cat header")
    job = office.start(f"{PAUSE}; read value <header; echo $value >result; /bin/sleep 5; echo survived", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    if guess == "wrong":
        centre.plain("echo new >header")
    job.tell(), time.sleep(0.5)
    os.killpg(job.process.pid, signal.SIGINT)
    assert job.finish(None, timeout=20).output == ""
