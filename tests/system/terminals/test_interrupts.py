"""Ctrl-C, Ctrl-Z and SIGTERM while the link is cut, and the terminal after a job that was killed."""
import os
import re
import select
import signal
import subprocess
import termios
import time
import types

import pytest
from harness import BIN, PYTHON, eventually
from harness.stale import PAUSE, await_rest, proc_file
from harness.terminal import CONTROL_C, CONTROL_Z, Terminal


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
        office.daemon("stop"), office.remove_socket()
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


class CutOffShell(Terminal):
    """An interactive shell in a job, whose link has just been cut. The share has a file named `victim`."""

    def __init__(self, lab, shell):
        self.office, self.centre = lab.client("office", "20ms"), lab.client("centre")
        self.office.plain("echo precious >victim")
        self.office.run("cat victim; ls -a")
        (lab.scratch / ".bashrc").write_text("PS1='ready> '")
        (lab.scratch / ".tcshrc").write_text("set prompt='ready> '")
        super().__init__([str(BIN / "ahead"), "shell"], self.office.mount,
                         {"SHELL": shell, "HOME": str(lab.scratch), "PS1": "ready> "})
        self.expect("ready> ")
        self.process = types.SimpleNamespace(pid=self.session())  # for await_rest
        self.daemons = [self.office.pid, self.pid]  # likewise: the second copies the keys
        self.type("expr 6 + 36\n", "42")
        self.expect("ready> ")
        self.office.link("--cut")

    def start(self, line):
        self.type(line + "\n", line[-5:])
        await_rest(self)

    def heal_and_leave(self):
        self.office.link("--heal")
        self.type("expr 6 + 36\n", "42\r")
        self.expect("ready> ")
        self.type("exit\n")
        os.waitpid(self.pid, 0)


@pytest.mark.parametrize("command", ["rm victim", "sh -c 'cat victim; sleep 1; rm victim'", "cat victim | sort",
                                     f"{PYTHON} -c 'open(\"victim\"); input(); open(\"victim\", \"w\")'"])
@pytest.mark.parametrize("shell", ["/bin/bash", "/usr/bin/tcsh"])
def test_control_c_gives_the_prompt_back_and_the_command_never_runs(lab, shell, command):
    terminal = CutOffShell(lab, shell)
    if shell.endswith("tcsh"):  # bash looks at its folder before each command, and gets no further
        eventually(lambda: "no answer" in lab.logs()["office"])
    terminal.start(command)
    terminal.type(CONTROL_C, "ready> ")
    terminal.heal_and_leave()
    assert "precious" not in terminal.transcript
    assert terminal.centre.plain("cat victim").output == "precious\n"


@pytest.mark.parametrize("shell", ["/bin/bash", "/usr/bin/tcsh"])
def test_control_c_interrupts_the_shells_own_calls(lab, shell):
    """Each one fails a call, and the shell may make another before it looks at the flag that its handler has set."""
    terminal = CutOffShell(lab, shell)
    terminal.start("cd .; sleep 1; rm victim")
    for _ in range(8):
        terminal.type(CONTROL_C)
        if terminal.shows("ready> ", seconds=2):
            break
    else:
        pytest.fail(f"no prompt in {terminal.transcript!r}")
    terminal.heal_and_leave()
    assert terminal.centre.plain("cat victim").output == "precious\n"


@pytest.mark.parametrize("command", ["cat victim", "sh -c 'cat victim; exec sleep 100'"], ids=["has exited", "still runs"])
def test_control_z_gives_the_prompt_back_and_the_command_goes_on_later(lab, command):
    terminal = CutOffShell(lab, "/usr/bin/tcsh")
    terminal.start(command)
    terminal.type(CONTROL_Z, "Suspended")
    terminal.expect("ready> ")
    terminal.office.link("--heal")
    terminal.type("wc -c victim\n", "9 victim")
    assert "precious" not in terminal.transcript and terminal.transcript.count("Suspended") == 1
    terminal.type("fg\n", "precious")
    terminal.type(CONTROL_C, "ready> ")


def test_a_change_that_has_been_sent_is_saved_before_the_prompt_comes_back(lab):
    terminal = CutOffShell(lab, "/usr/bin/tcsh")
    terminal.start("perl -e 'unlink q(victim); sleep'")
    terminal.type(CONTROL_C, "waiting: ")
    terminal.office.link("--heal")
    terminal.expect("ready> ")
    terminal.centre.plain("test ! -e victim")


def test_a_shell_hears_of_a_killed_child_without_waiting_for_its_guesses(lab):
    office = lab.client("office")
    office.run("echo old >header; cat header")
    job = office.start(f"{PAUSE}; perl -e 'open F, q(header); print <F>; sleep' & read; kill $!; wait $! || echo $?; read",
                       stdin=subprocess.PIPE)
    job.read_line()
    office.link("--cut")
    for _ in "ab":
        job.tell()
        await_rest(job)
    assert select.select([job.process.stdout], [], [], 20)[0] and job.read_line() == "143\n"


@pytest.mark.parametrize("chaos", ["0", "20"])
def test_what_an_interrupted_command_has_shown_is_saved_and_nothing_follows_the_prompt(lab, chaos):
    """The key comes at any moment of a working link, so some commands are cancelled and others just die."""
    office, centre = lab.client("office", "100ms"), lab.client("centre")
    office.plain("seq 3 >input")
    terminal = Terminal([str(BIN / "ahead"), "run", "--chaos", chaos, "bash", "--norc"], office.mount,
                        {"PS1": "ready> ", "HISTFILE": "/dev/null"})
    terminal.expect("ready> ")
    saved = {}
    for round_ in range(12):
        step = f"cat input | wc -l >/dev/null; [ $((i % {1 + round_ % 3 * 9})) != 0 ] || {{ : >made.{round_}.$i; echo \"<{round_}.$i>\"; }}"
        terminal.type(f"sh -c 'expr 6 + 36; i=0; while i=$((i + 1)); do {step}; sleep 0.02; done'\n", "42\r")  # bash itself can miss a key before this
        time.sleep(round_ * 0.07)
        terminal.type(CONTROL_C, "ready> ")
        saved[round_] = centre.plain(f"ls | grep '^made.{round_}\\.' || :").output.split()
        assert {f"made.{shown}" for shown in re.findall(rf"<({round_}\.\d+)>", terminal.transcript)} <= set(saved[round_])
        assert not terminal.shows("<", seconds=0.2)
    terminal.type("exit\n")
    os.waitpid(terminal.pid, 0)
    assert sorted(centre.plain("ls | grep ^made").output.split()) == sorted(sum(saved.values(), []))


LOCK = "fcntl.lockf(9, fcntl.LOCK_EX)"
MAP = "import mmap; os.ftruncate(file, 40 << 20); pages = mmap.mmap(file, 0); pages[0]"  # too large for a lease
THROUGH_THE_MOUNT = {
    "a write under the kernel's lock": f"{LOCK}, ready(), os.write(file, b'x')",
    "a creation under it": f"{LOCK}, ready(), os.open('new', os.O_CREAT)",
    "an append": "ready(), os.pwritev(file, [b'x'], 0, os.RWF_APPEND)",
    "with threads": "threading.Thread(target=signal.pause).start(), ready(), os.pwritev(file, [b'x'], 0, os.RWF_APPEND)",
    "a copy to an inherited file": "ready(), os.sendfile(7, 8, 0, 2)",
    "df": "ready(), os.statvfs('.')",
    "msync": f"{MAP}; ready(); pages[0] = 1; pages.flush()",
    "an exit with stores": f"{MAP}; ready(); pages[0] = 1; os._exit(0)",
    "the status of a mapped file": f"{MAP}; ready(), os.fstat(file)",
    "a lock on it": f"{MAP}; ready(), fcntl.flock(file, fcntl.LOCK_UN)",
}


@pytest.mark.parametrize("call", THROUGH_THE_MOUNT)
def test_one_sigterm_ends_a_job_that_is_cut_off_in_a_call_through_the_mount(lab, call):
    office = lab.client("office")
    office.plain("echo text >data; echo text >old")
    (lab.scratch / "program.py").write_text(f"""import fcntl, os, signal, threading
file = os.open("data", os.O_RDWR); os.pread(8, 2, 0), os.listdir(".")
def ready(): print(flush=True), input()
{THROUGH_THE_MOUNT[call]}, signal.pause()""")
    job = office.start_plain(f"exec {BIN}/ahead run -- {PYTHON} {lab.scratch}/program.py 7>out 8<old 9<>{lab.scratch}/lock", stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), job.tell(), time.sleep(0.5)
    job.process.terminate()
    try:
        assert eventually(job.process.poll, seconds=40) == -signal.SIGTERM
    finally:
        office.link("--heal")


def test_one_sigterm_ends_a_job_whose_log_has_an_outsiders_unsaved_line(lab):
    office, go = lab.client("office"), lab.scratch / "go"
    job = office.start_plain(f"""exec 3>>log; {{ until [ -e {go} ]; do sleep 0.05; done; echo outsider >&3; }} &>/dev/null &
        exec {BIN}/ahead run -- bash -c 'echo; read; echo job >&3; read'""", stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), go.touch(), time.sleep(0.3), job.tell(), time.sleep(0.5), job.process.terminate()
    try:
        assert eventually(job.process.poll, seconds=40) == -signal.SIGTERM
    finally:
        office.link("--heal")


def test_a_handler_may_take_its_time_in_an_outage_though_execve_has_ended_a_call_through_the_mount(lab):
    office = lab.client("office", "100ms")
    (lab.scratch / "program.py").write_text("""import os, threading, time
def allocate():
    for size in range(1, 1000): os.posix_fallocate(7, 0, size)
threading.Thread(target=allocate).start(), time.sleep(0.5), os.chdir("/")
os.execv("/bin/sh", ["sh", "-c", "trap 'sleep 15; exit 3' TERM; echo; read line"])""")
    job = office.start_plain(f"exec {BIN}/ahead run -- {PYTHON} -I {lab.scratch}/program.py 7>out", stdin=subprocess.PIPE)
    job.read_line(), await_rest(job)  # dash sleeps through a signal that comes just before its read
    office.link("--cut"), job.process.terminate()
    try:
        assert eventually(job.process.poll, seconds=40) == 3
    finally:
        office.link("--heal")
