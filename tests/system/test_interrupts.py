"""Ctrl-C, Ctrl-Z and SIGTERM while the link is cut, and the terminal after a job that was killed."""
import os
import signal
import subprocess
import termios

import pytest
from harness import BIN, PYTHON, eventually
from harness.stale import PAUSE, await_rest, proc_file
from harness.terminal import Terminal


def children_of(pid):
    return [int(child) for child in proc_file(pid, f"task/{pid}/children").split()]


@pytest.mark.parametrize("script", ["cat header; sleep 100", "echo new >header; sleep 100", "echo new >header",
                                    "trap 'kill $!; cat header' TERM; echo new >header; sleep 100 & wait || read"],
                         ids=["read", "wrote", "has ended", "has a handler"])
def test_one_sigterm_ends_a_job_that_is_cut_off(lab, script):
    office = lab.client("office")
    job = office.start(f"echo old >header; cat header >/dev/null; {PAUSE}; {script}",
                       stdin=subprocess.PIPE)
    job.read_line()
    office.link("--cut")
    job.tell()
    await_rest(job)
    job.process.terminate()
    assert job.finish(-signal.SIGTERM, timeout=40).output == ""


@pytest.mark.parametrize("victim", ["daemon", "supervisor", "ahead run", "command"])
def test_the_terminal_is_restored_when_a_job_is_killed(lab, victim):
    office = lab.client("office")
    editor = ("import os, signal, tty; signal.signal(signal.SIGTTOU, signal.SIG_IGN); os.setpgid(0, 0);"
              "os.tcsetpgrp(0, os.getpid()); tty.setraw(0); print(\"editing\", flush=True); signal.pause()")
    terminal = Terminal(["/bin/sh", "-c", f"{BIN}/ahead run -- {PYTHON} -c '{editor}'; cd /; echo ended; exec sleep 100"],
                        office.mount, {})
    terminal.expect("editing")
    [front] = children_of(terminal.pid)
    victims = {"ahead run": front, "supervisor": children_of(front)[0], "command": os.tcgetpgrp(terminal.master)}
    if victim == "daemon":
        office.daemon("stop")
    else:
        os.kill(victims[victim], signal.SIGKILL)
    terminal.expect("ended")
    cooked = termios.ICANON | termios.ECHO
    eventually(lambda: termios.tcgetattr(terminal.master)[3] & cooked == cooked, seconds=10)
    assert os.tcgetpgrp(terminal.master) == terminal.pid
    os.kill(terminal.pid, signal.SIGKILL)


def test_a_command_that_ends_by_itself_keeps_the_modes_that_it_has_set(lab):
    terminal = Terminal(["/bin/sh", "-c", f"{BIN}/ahead run -- stty -echo; cd /; stty -a"], lab.client("office").mount, {})
    terminal.expect(" -echo ")
