"""`ahead run` and `ahead shell` are stopped exactly when their command is."""
import contextlib
import ctypes
import os
import signal
import subprocess

import pytest
from harness import PYTHON, eventually
from harness.rigs.shell import at_a_prompt
from harness.rigs.stream import AHEAD
from harness.stale import has_busy_thread, proc_file, stat_of
from harness.terminal import CONTROL_C, CONTROL_Z

AT_A_PROMPT = pytest.mark.parametrize("launcher", [f"{AHEAD} run --", f"{AHEAD} run --wait --", f"{AHEAD} shell --",
                                                   f"{AHEAD} shell --wait --", ""],
                                      ids=["job", "waiting", "shell", "waiting shell", "control"])
IN_A_GROUP = pytest.mark.parametrize("launcher", [[AHEAD, "run", "--"], [AHEAD, "run", "--wait", "--"], []],
                                     ids=["job", "waiting", "control"])


@contextlib.contextmanager
def echoing(lab, launcher, first=":"):
    """Gives the leader of a group that a stop signal can stop, and the pid of its command, which echoes its input."""
    with subprocess.Popen([*launcher, "sh", "-c", f"{first}; echo $$; exec cat"], cwd=lab.client("office", "20ms").mount,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0, bufsize=0) as job:
        try:
            pid = int(job.stdout.readline())
            assert_echo(job)
            yield job, pid
        finally:
            job.kill()


def assert_echo(job):
    job.stdin.write(b"line\n")
    assert job.stdout.readline() == b"line\n"


def is_stopped(pid):
    return stat_of(pid, pid)[0] == "T"


def is_at_rest(pid):
    return "ShdPnd:\t" + "0" * 16 in proc_file(pid, "status") and not has_busy_thread(pid)


def await_stop(job):
    return eventually(lambda: os.waitid(os.P_PID, job.pid, os.WSTOPPED | os.WNOHANG)).si_status


@AT_A_PROMPT
def test_control_z_does_not_suspend_a_command_that_catches_it_and_goes_on(lab, launcher):
    """P1, P31."""
    (lab.scratch / "reader").write_text("""import os, signal
signal.signal(signal.SIGTSTP, lambda *_: os.write(1, b"caught\\n")), signal.signal(signal.SIGINT, signal.SIG_DFL)
os.write(1, b"ready\\n")
while True: os.write(1, b"got-" + os.read(0, 99))""")
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"{launcher} {PYTHON} ~/reader\n", "ready"), terminal.type("one\n", "got-one")
        terminal.type(CONTROL_Z, "^Z"), terminal.type("two\n", "got-two")
        assert not terminal.shows("Stopped", 1)
        terminal.type("three\n", "got-three"), terminal.type(CONTROL_C, "prompt> ")
        assert "caught" in terminal.transcript


@AT_A_PROMPT
def test_the_shells_job_follows_a_command_that_is_signalled_by_its_own_pid(lab, launcher):
    """P1. As by `top` or `cpulimit`."""
    (lab.scratch / "script").write_text("echo $$ >~/pid; echo ready; exec sleep 100")
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"set -b; {launcher} sh ~/script\n", "ready")
        command, leader = int((lab.scratch / "pid").read_text()), os.tcgetpgrp(terminal.master)
        os.kill(command, signal.SIGSTOP), terminal.expect("Stopped")
        os.kill(command, signal.SIGCONT), eventually(lambda: not is_stopped(leader))
        os.kill(command, signal.SIGSTOP), terminal.expect("Stopped")
        os.kill(command, signal.SIGKILL), terminal.expect("Killed")


@pytest.mark.parametrize("number", [signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU], ids=lambda number: number.name)
@IN_A_GROUP
def test_its_parent_hears_which_signal_has_stopped_the_command(lab, launcher, number):
    """P1."""
    with echoing(lab, launcher) as (job, command):
        os.kill(command, number)
        assert await_stop(job) == number
        job.send_signal(signal.SIGCONT), assert_echo(job)


def test_ahead_run_ends_with_a_job_that_loses_its_lock_while_its_command_is_stopped(lab):
    """P186. Whoever has stopped the command knows only that pid, and will not continue `ahead run`."""
    with echoing(lab, [AHEAD, "run", "--"], "exec 3>file; flock 3") as (job, command):
        os.kill(command, signal.SIGSTOP), await_stop(job)
        lab.command("daemon", "office", "kill")
        assert job.wait(60) == 125


@pytest.mark.parametrize("send", [os.killpg, os.kill], ids=["group", "alone"])
@IN_A_GROUP
def test_a_stop_signal_straight_after_bg_stops_nothing_if_the_command_ignores_it(lab, launcher, send):
    """P1. It also discards the SIGCONT, which `ahead run` has had no core to read yet."""
    with echoing(lab, launcher, "trap '' TSTP") as (job, command):
        for _ in range(20):
            os.kill(command, signal.SIGSTOP), await_stop(job)
            send(job.pid, signal.SIGCONT), send(job.pid, signal.SIGTSTP)
            eventually(lambda: not is_stopped(command)), assert_echo(job)
            eventually(lambda: is_at_rest(job.pid) and not is_stopped(job.pid))


@IN_A_GROUP
def test_quick_stops_and_continuations_leave_both_in_the_same_state(lab, launcher):
    """P1."""
    with echoing(lab, launcher) as (job, command):
        for count in range(1, 30):
            for number in ([signal.SIGTSTP, signal.SIGCONT] * count)[:count]:
                os.killpg(job.pid, number)
            if count % 2:
                eventually(lambda: is_stopped(job.pid) and is_stopped(command))
            else:
                eventually(lambda: is_at_rest(job.pid) and not is_stopped(job.pid) and not is_stopped(command))
            os.killpg(job.pid, signal.SIGCONT), assert_echo(job)


@pytest.mark.known_bug("continue1", controls=["control"])
@pytest.mark.parametrize("is_late", [True, False], ids=["late", "control"])
def test_a_sigcont_for_ahead_run_alone_continues_a_command_that_it_has_not_yet_followed(lab, is_late):
    """P25. A debugger holds `ahead run`, as if it had no core, while the SIGCONT merges with one for its group."""
    seize, interrupt, detach = 0x4206, 0x4207, 17
    with echoing(lab, [AHEAD, "run", "--"]) as (job, command):
        def ptrace(request):
            if ctypes.CDLL(None).ptrace(request, job.pid, None, None) < 0:
                pytest.skip("ptrace is forbidden")

        if is_late:
            ptrace(seize), ptrace(interrupt), os.waitpid(job.pid, 0)
        os.killpg(job.pid, signal.SIGCONT), os.kill(command, signal.SIGSTOP), eventually(lambda: is_stopped(command))
        if not is_late:
            await_stop(job)
        job.send_signal(signal.SIGCONT)
        if is_late:
            ptrace(detach)
        eventually(lambda: not is_stopped(command), 3 if is_late else 60)


@AT_A_PROMPT
def test_a_stopped_worker_stays_so_when_its_command_first_reads_the_terminal(lab, launcher):
    """P1, P27. Under `timeout` the two are in a group that is only then given the terminal."""
    (lab.scratch / "runner").write_text("""import os, signal, subprocess
worker = subprocess.Popen(["sleep", "100"])
worker.send_signal(signal.SIGSTOP), os.waitpid(worker.pid, os.WUNTRACED), print("ready", flush=True), input()
print("state", open(f"/proc/{worker.pid}/stat").read().split()[2], "end"), worker.kill()""")
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"{launcher} timeout 100 {PYTHON} ~/runner\n", "ready"), terminal.type("\n", " end")
        assert "state T end" in terminal.transcript


@pytest.mark.skipif(os.geteuid() != 0, reason="drops a capability")
@pytest.mark.parametrize("launcher", [f"{AHEAD} run --", ""], ids=["job", "control"])
def test_a_stopped_worker_stays_so_at_fg_though_proc_does_not_show_its_signal(lab, launcher):
    """P1, P27. So it is for any process before Linux 5.17, and here for one that may not be traced."""
    (lab.scratch / "runner").write_text("""import ctypes, os, signal, time
if not (worker := os.fork()): ctypes.CDLL(None).prctl(4, 0, 0, 0, 0), os.kill(os.getpid(), signal.SIGSTOP), os._exit(0)
os.waitpid(worker, os.WUNTRACED), print("ready", flush=True)
while not os.path.exists(os.environ["HOME"] + "/go"): time.sleep(0.05)
time.sleep(1), print("state", open(f"/proc/{worker}/stat").read().split()[2], "end"), os.kill(worker, signal.SIGKILL)""")
    with at_a_prompt(lab, lab.client("office", "20ms")) as terminal:
        terminal.type(f"setpriv --bounding-set=-sys_ptrace {launcher} timeout 100 {PYTHON} ~/runner &\n", "ready")
        shell = os.tcgetpgrp(terminal.master)
        terminal.type("fg\n"), eventually(lambda: os.tcgetpgrp(terminal.master) != shell)
        (lab.scratch / "go").touch(), terminal.expect("prompt> ")
        assert "state T end" in terminal.transcript


@pytest.mark.parametrize("launcher", [f"{AHEAD} run --", ""], ids=["job", "control"])
def test_control_z_suspends_a_pipeline_whose_first_command_has_run_ahead_to_its_end(lab, launcher):
    """P1, P31. In a run that waited it would still be writing. The shell waits for the whole pipeline to stop."""
    office = lab.client("office", "20ms")
    office.run("seq 20000 >long; cat long >/dev/null")
    with at_a_prompt(lab, office) as terminal:
        terminal.type(f"{launcher} cat long | sh -c 'read x; echo got-$x; exec sleep 100'\n", "got-1")
        eventually(lambda: terminal.type(CONTROL_Z) or terminal.shows("Stopped", 1))
        terminal.type("kill -9 %1\n")


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("verb", ["run", "shell"])
@pytest.mark.parametrize("step", ["read x <unknown", "read x <known", "./unknown"], ids=["miss", "ended", "spawn"])
def test_control_z_gives_the_prompt_back_on_a_cut_link(lab, verb, step):
    """P31. The command waits for a file, has ended on a guess, or has a child that waits for its program."""
    office = lab.client("office", "20ms")
    lab.client("centre").plain("echo : >known; { echo exit; seq 300000; } >unknown; chmod +x unknown")
    office.run("cat known")
    (lab.scratch / "script").write_text(f"echo ready; read x; {step}")
    with at_a_prompt(lab, office) as terminal:
        terminal.type(f"{AHEAD} {verb} -- dash ~/script\n", "ready")
        office.link("--cut"), terminal.type("\n", "ahead: waiting"), terminal.type(CONTROL_Z, "Stopped")
        office.link("--heal"), terminal.type("fg; echo status-$?\n", "status-0")


@pytest.mark.lab(leases=False)
def test_a_shell_in_the_job_hears_of_control_z_though_its_commands_child_waits_for_its_program(lab):
    """P1, P15. dash and make start programs by vfork, and cannot stop until their child has called execve."""
    office = lab.client("office", "20ms")
    lab.client("centre").plain("{ echo '#!/bin/sh'; echo exec sleep 100; seq 300000; } >unknown; chmod +x unknown")
    (lab.scratch / "script").write_text("echo ready; read x; ./unknown; :")
    with at_a_prompt(lab, office) as terminal:
        terminal.type(f"PS1=inner$((1 + 1)) {AHEAD} shell -- bash --norc -i\n", "inner2")
        terminal.type("dash ~/script\n", "ready"), office.link("--cut"), terminal.type("\n", "ahead: waiting")
        terminal.type(CONTROL_Z, "^Z"), office.link("--heal")
        assert terminal.shows("Stopped", 60)
        terminal.type("kill -9 %1\n")
