"""A job has helpers in its process group, and its command may make a second group. At a prompt there would be just one."""
import contextlib
import os
import signal
import subprocess

import pytest
from harness import PYTHON, eventually
from harness.rigs.stream import AHEAD
from harness.stale import proc_file, stat_of
from harness.terminal import Terminal

LAUNCHERS = pytest.mark.parametrize("launcher", [f"{AHEAD} run --", f"{AHEAD} run --wait --", ""],
                                    ids=["job", "waiting", "control"])
# /proc does not show which signal has stopped its worker, as for a set-user-id program, or for any before Linux 5.17.
RUNNER = """import ctypes, os, signal
if not (worker := os.fork()): ctypes.CDLL(None).prctl(4, 0, 0, 0, 0), os.kill(os.getpid(), signal.SIGSTOP), os._exit(0)
os.waitpid(worker, os.WUNTRACED), print("paused", flush=True), open(os.environ["HOME"] + "/second").read(), input()
print("state", open(f"/proc/{worker}/stat").read().split()[2], "end"), os.kill(worker, signal.SIGKILL)"""
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="drops a capability")


def in_session(leader):
    return [int(pid) for pid in filter(str.isdigit, os.listdir("/proc")) if stat_of(pid, pid)[3:4] == [str(leader)]]


@contextlib.contextmanager
def on_a_terminal(lab, command=("/bin/bash", "--norc", "-i")):
    terminal = Terminal(command, lab.client("office", "20ms").mount, {"PS1": "prompt> ", "HOME": str(lab.scratch)})
    try:
        yield terminal
    finally:
        for pid in in_session(terminal.pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        os.close(terminal.master), os.waitpid(terminal.pid, 0)


def scout_of(terminal):
    return eventually(lambda: [pid for pid in in_session(terminal.pid) if proc_file(pid, "comm") == "ahead-terminal\n"])[0]


@pytest.mark.parametrize("command", ["timeout 100 sh ~/editor TSTP", "timeout 100 sh ~/editor STOP",
                                     "bash --norc -i ~/editor STOP"], ids=["editor", "SIGSTOP", "shell"])
@LAUNCHERS
def test_a_command_that_stops_its_own_group_suspends_the_whole_pipeline(lab, launcher, command):
    """P1, P31. So vim does when it has read Ctrl-Z, and bash at `suspend`. The user's shell waits for `cat` to stop too."""
    (lab.scratch / "editor").write_text("echo ready >&2; read x; kill -$1 0; echo again >&2; read x; echo got-$x")
    with on_a_terminal(lab) as terminal:
        terminal.expect("prompt> "), terminal.type(f"{launcher} {command} | cat\n", "ready"), terminal.type("one\n", "Stopped")
        terminal.type("fg\n", "again"), terminal.type("two\n", "got-two"), terminal.expect("prompt> ")


@LAUNCHERS
def test_a_sigcont_for_its_pid_continues_a_job_whose_group_has_had_sigstop(lab, launcher):
    """P1, P25. It leads its session, as under `ssh -t`, so the command's parent is in that group in both modes."""
    with on_a_terminal(lab, ["/bin/sh", "-c", f"exec {launcher} sh -c 'echo ready; read x; echo got-$x'"]) as terminal:
        terminal.expect("ready"), os.killpg(terminal.pid, signal.SIGSTOP)
        eventually(lambda: stat_of(terminal.pid, terminal.pid)[0] == "T")
        os.kill(terminal.pid, signal.SIGCONT), terminal.type("one\n", "got-one")
        assert eventually(lambda: os.waitid(os.P_PID, terminal.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)).si_status == 0


@pytest.mark.parametrize("flags", [[], ["--wait"]], ids=["job", "waiting"])
def test_a_job_ends_though_its_command_exits_as_soon_as_it_is_continued(lab, flags):
    """P13. Its parent then hears only of the exit. No shell is there to continue `ahead run`."""
    mount = lab.client("office").mount
    for _ in range(20):
        with subprocess.Popen([AHEAD, "run", *flags, "--", "sh", "-c", "echo $$; read x; kill -STOP $$; exit 7"], cwd=mount,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0) as job:
            try:
                command = int(job.stdout.readline())
                job.stdin.close(), eventually(lambda: stat_of(job.pid, job.pid)[0] == "T")
                os.kill(command, signal.SIGCONT)
                assert job.wait(30) == 7
            finally:
                job.kill()


@LAUNCHERS
def test_a_daemon_outlives_a_sigkill_for_the_group_of_the_script_that_started_it(lab, launcher):
    """P1, P13. The script leads its session, as under `ssh -t` or in a container."""
    os.mkfifo(lab.scratch / "go")
    (lab.scratch / "start").write_text("exec >/dev/null 2>&1; setsid -w sh -c '{ timeout 60 head -n 1 ~/go; echo >~/alive; } &'")
    with on_a_terminal(lab, ["/bin/sh", "-c", f"{launcher} sh ~/start; echo ready; read x"]) as terminal:
        terminal.expect("ready"), os.killpg(terminal.pid, signal.SIGKILL)
        os.waitid(os.P_PID, terminal.pid, os.WEXITED | os.WNOWAIT)
        go = os.open(lab.scratch / "go", os.O_RDWR)
        os.write(go, b"\n"), eventually((lab.scratch / "alive").exists), os.close(go)


@pytest.mark.known_bug("continue3", controls=["control"])
@LAUNCHERS
def test_a_job_whose_group_has_had_sigstop_ends_when_its_command_is_killed(lab, launcher):
    """P1, P13. `ahead run` has not stopped by its own choice, so nobody continues it."""
    (lab.scratch / "script").write_text("echo $$ >~/pid; echo ready; exec sleep 100")
    with on_a_terminal(lab) as terminal:
        terminal.expect("prompt> "), terminal.type(f"set -b; {launcher} sh ~/script\n", "ready")
        os.killpg(os.tcgetpgrp(terminal.master), signal.SIGSTOP), terminal.expect("Stopped")
        os.kill(int((lab.scratch / "pid").read_text()), signal.SIGKILL)
        assert terminal.shows("Killed", 3 if launcher else 60)


@needs_root
@pytest.mark.known_bug("continue2", controls=["control"])
@pytest.mark.parametrize("is_late", [True, False], ids=["late", "control"])
def test_a_worker_that_is_stopped_in_the_background_stays_so_at_fg(lab, is_late):
    """P1, P27. The process that lends the terminal is late if it has had no core since `timeout` made its group."""
    (lab.scratch / "runner").write_text(RUNNER)
    (lab.scratch / "script").write_text(f"echo ready; cat ~/start; exec timeout 100 sh -c 'cat ~/first; exec {PYTHON} ~/runner'")
    start, first, second = steps = [lab.scratch / name for name in ("start", "first", "second")]
    for step in steps:
        os.mkfifo(step)
    with on_a_terminal(lab) as terminal:
        terminal.expect("prompt> ")
        terminal.type(f"setpriv --bounding-set=-sys_ptrace {AHEAD} run --wait -- sh ~/script &\n", "ready")
        scout = scout_of(terminal)
        eventually(lambda: os.getpgid(scout) == scout)
        if is_late:
            os.kill(scout, signal.SIGSTOP)
        start.write_text("")
        eventually(lambda: is_late or os.getpgid(scout) != scout and stat_of(scout, scout)[0] == "S")
        first.write_text(""), terminal.expect("paused"), os.kill(scout, signal.SIGCONT)
        terminal.type("fg\n"), eventually(lambda: os.tcgetpgrp(terminal.master) != terminal.pid)
        with contextlib.suppress(AssertionError):  # it lends the terminal only if it takes the worker for a reader
            eventually(lambda: os.tcgetpgrp(terminal.master) == os.getpgid(scout), 30 if is_late else 1)
        second.write_text(""), terminal.type("\n", "prompt> ")
        assert "state T end" in terminal.transcript
