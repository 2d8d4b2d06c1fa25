"""`ahead shell` gives its job a terminal of its own, and copies that to the screen."""
import contextlib
import fcntl
import json
import os
import select
import shlex
import signal
import struct
import termios
import types

import pytest
from harness import BIN, PYTHON, eventually
from harness.rigs.process import preloaded
from harness.stale import NEW, OLD, await_rest, processes
from harness.terminal import CONTROL_C, CONTROL_Z, Terminal

CONTROL_Q, CONTROL_S = "\x11", "\x13"
ahead_or_waiting = pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["job", "waiting"])
calm_or_chaos = pytest.mark.parametrize("flags", [(), ("--chaos", "30")], ids=["calm", "chaos"])


def python(program):
    return f"exec {PYTHON} -u -c {shlex.quote('import os, signal, termios, time, tty' + chr(10) + program)}"


class Shell(Terminal):
    """A bash script in `ahead shell`. Nothing is read from the screen unless the test asks for it."""

    def __init__(self, client, script, *flags):
        self.stats_file = client.lab.scratch / "stats.json"
        super().__init__([str(BIN / "ahead"), "shell", "--stats", str(self.stats_file), *flags, "--", "bash", "-ec", script],
                         client.mount, {})
        self.daemons = [client.pid, self.pid]  # await_rest then waits for the copier too

    @property
    def process(self):
        """For await_rest."""
        return types.SimpleNamespace(pid=self.session())

    def finish(self, status=0):
        """Returns the bytes that the screen has yet to show."""
        rest = bytearray(self.unread.encode())
        with contextlib.suppress(OSError):  # The last writer has gone.
            while select.select([self.master], [], [], 60)[0]:
                rest += os.read(self.master, 1 << 16)
            pytest.fail(f"it hangs after {bytes(rest[-300:])}")
        assert os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1]) == status, rest[-300:]
        return bytes(rest)

    @property
    def stats(self):
        return json.loads(self.stats_file.read_text())


@ahead_or_waiting
def test_it_has_the_screens_modes_and_size_and_gives_the_screen_back(lab, flags):
    shell = Shell(lab.client("client", "5ms"), python("""signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGWINCH])
print(os.ttyname(0) == os.ttyname(1) == os.ttyname(2) != input(), "ready")
signal.sigwait([signal.SIGWINCH]), print(tuple(os.get_terminal_size()), termios.tcgetattr(0)), os._exit(3)"""), *flags)
    number, = struct.unpack("I", fcntl.ioctl(shell.master, 0x80045430, bytes(4)))  # TIOCGPTN
    shell.type(f"/dev/pts/{number}\n", "True ready\r\n")
    termios.tcsetwinsize(shell.master, (33, 101))
    assert shell.finish(3).decode() == f"(101, 33) {termios.tcgetattr(shell.master)}\r\n"
    assert shell.transcript.count("/dev/pts") == 1, "what was typed ahead is echoed once"


def test_printing_makes_no_turns(lab):
    shell = Shell(lab.client("client", "20ms"), "for i in $(seq 50); do echo $i; touch $i; done; rm -v $(seq 50)")
    assert shell.finish().decode().split("\r\n") == [*map(str, range(1, 51)), *(f"removed '{i}'" for i in range(1, 51)), ""]
    assert shell.stats["barriers"] == 0


@calm_or_chaos
def test_the_screen_gets_the_bytes_that_the_kernel_would_give_it(lab, flags):
    client = lab.client("client", "5ms")
    script = python("""import random
from termios import OCRNL, OLCUC, ONLCR
random.seed(1)
others = [os.open(name, os.O_WRONLY) for name in ("/dev/tty", os.ttyname(1), "/dev/stderr")]
for step in range(300):
    os.close(os.open(f"file{step % 7}", os.O_CREAT | os.O_TRUNC))
    if step % 20 == 0:
        modes = termios.tcgetattr(1)
        modes[1] = random.choice([0, *(termios.OPOST | more for more in (0, ONLCR, ONLCR, OLCUC, OCRNL))])
        termios.tcsetattr(1, termios.TCSADRAIN, modes)
    os.write(random.choice([1] * 20 + others), random.randbytes(random.choice([1, 1, 9, 300, 70_000])) + bytes(step % 2))""")
    assert Shell(client, script, *flags).finish() == Shell(client, script, "--wait").finish()


def test_a_tab_is_erased_back_to_a_prompt_that_was_held(lab):
    shell = Shell(lab.client("client", "50ms"), ": >first; printf 'name:'; read")
    shell.expect("name:"), shell.type("\t\x7f\n")
    assert shell.finish() == b"\t\b\b\b\r\n"


def stale_shell(lab, script):
    """As Stale: the script goes on as far as it can with the link cut, believing that `header` is OLD."""
    office, centre = lab.client("office"), lab.client("centre")
    office.run(f"echo {OLD} >header; ls -l; cat header")
    shell = Shell(office, f"tty; echo ready; read; {script}")
    shell.expect("ready\r\n")
    office.link("--cut"), centre.plain(f"echo {NEW} >header")
    shell.type("\n", "\r\n"), await_rest(shell)
    return shell, office


def test_a_wrong_guess_is_never_shown_and_a_notice_is(lab):
    shell, office = stale_shell(lab, "cat header; : >flag")  # With a change on its way, the line stays held.
    shell.expect("ahead: "), office.link("--heal")
    assert shell.finish().endswith(f"{NEW}\r\n".encode()) and OLD not in shell.transcript
    assert shell.stats["processes_rolled_back"] > 0  # in an outage, before the servers have judged the guess


@pytest.mark.parametrize("source", ["a key", "an outsider"])
def test_nothing_that_answers_a_change_overtakes_the_line_before_it(lab, source):
    office, centre = lab.client("office"), lab.client("centre")
    office.run("ls -a")
    shell = Shell(office, "tty; echo ready; read; : >first; echo before; : >flag; until [ -e end ]; do sleep 0.1; done")
    shell.expect("ready\r\n"), office.link("--rtt", "1s"), shell.type("\n", "\r\n")
    eventually((centre.mount / "flag").exists)
    if source == "a key":
        shell.type("after\n")
    else:
        with open(os.open(shell.transcript.split()[0], os.O_WRONLY | os.O_NOCTTY), "w") as terminal:
            terminal.write("after\n")
    shell.expect("after\r\n"), office.link("--rtt", "0ms"), (centre.mount / "end").touch(), shell.finish()
    assert shell.transcript.endswith("before\r\nafter\r\n")


@ahead_or_waiting
def test_megabytes_wait_for_a_screen_that_takes_nothing(lab, flags):
    shell = Shell(lab.client("client", "5ms"), "for i in 1 2 3 4; do : >$i; seq 70000; done; : >flag", *flags)
    eventually((lab.client("centre").mount / "flag").exists)
    assert shell.finish() == "".join(f"{i}\r\n" for i in range(1, 70001)).encode() * 4


@calm_or_chaos
def test_tcdrain_waits_for_the_screen(lab, flags):
    centre = lab.client("centre")
    shell = Shell(lab.client("client", "5ms"), python("""os.mkdir("first"), os.write(1, b"x" * 500_000), os.mkdir("written")
termios.tcdrain(os.open("/dev/tty", os.O_RDONLY)), os.mkdir("drained")"""), *flags)
    eventually((centre.mount / "written").exists), await_rest(shell)
    centre.plain("sleep 0.5; test ! -e drained")
    assert shell.finish() == b"x" * 500_000
    centre.plain("test -e drained")


@ahead_or_waiting
def test_control_c_gets_in_while_the_screen_is_full_and_ends_the_flood(lab, flags):
    shell = Shell(lab.client("client", "5ms"), python("""try:
    print("ready")
    while True: os.utime("."), os.write(1, b"x" * 5000)
except KeyboardInterrupt:
    os.mkdir("heard"), os.sched_yield(), open("/dev/tty", "w").write("last")"""), *flags)
    shell.expect("ready"), await_rest(shell), shell.type(CONTROL_C)
    eventually((lab.client("centre").mount / "heard").exists)
    shown = shell.finish()
    assert shown.endswith(b"last")
    assert flags == () or len(shown) < 1_000_000  # A job's own held output is not discarded.


def test_control_s_stops_held_output_too(lab):
    shell, office = stale_shell(lab, "cat header; : >flag; read")
    shell.type(CONTROL_S), await_rest(shell), office.link("--heal")
    assert not shell.shows(NEW, seconds=2)
    shell.type(CONTROL_Q, NEW), shell.type("\n"), shell.finish()


@ahead_or_waiting
def test_the_users_own_shell_can_stop_continue_and_interrupt_it(lab, flags):
    terminal = Terminal(["/bin/dash", "-i"], lab.client("client", "5ms").mount, {"PS1": "outer> "})
    terminal.expect("outer> ")
    modes = termios.tcgetattr(terminal.master)
    command = f"{BIN}/ahead shell {' '.join(flags)} -- sed -u s/e/E/"
    terminal.type(f"bash -c '{command}; expr 6 + 36000'\n")
    terminal.type("one\n", "onE")
    terminal.type(CONTROL_Z, "outer> ")
    eventually(lambda: termios.tcgetattr(terminal.master) == modes)
    terminal.type("fg\n")
    eventually(lambda: termios.tcgetattr(terminal.master) != modes)
    terminal.type("three\n", "thrEe")
    terminal.type(CONTROL_C, "outer> ")
    assert termios.tcgetattr(terminal.master) == modes and "36006" not in terminal.transcript
    terminal.type("exit\n"), os.waitpid(terminal.pid, 0)


@ahead_or_waiting
def test_control_c_ends_the_script_around_it_though_the_command_has_gone_first(lab, flags):
    """The leader of the job's session passes the key on. A preloaded library only delays it, as a busy scheduler does."""
    late = preloaded(lab, """#include <signal.h>
#include <unistd.h>
int sigwaitinfo(const sigset_t* set, siginfo_t* info) {
  const int number = sigtimedwait(set, info, 0);
  if (number == SIGINT) sleep(2);
  return number;
}""")
    terminal = Terminal(["/bin/bash", "-c", f"{BIN}/ahead shell {' '.join(flags)} -- sed -u s/e/E/; exit 3"],
                        lab.client("client").mount, late)
    terminal.type("one\n", "onE"), terminal.type(CONTROL_C)
    assert os.waitstatus_to_exitcode(os.waitpid(terminal.pid, 0)[1]) == -signal.SIGINT


@ahead_or_waiting
@pytest.mark.parametrize("ending", ["SIGTERM", "SIGKILL", "hang-up"])
def test_nothing_is_left_however_it_ends(lab, flags, ending):
    shell = Shell(lab.client("client"), python("tty.setraw(0), print('ready'), time.sleep(600)"), *flags)
    shell.expect("ready")
    job = types.SimpleNamespace(process=shell.process)
    os.close(shell.master) if ending == "hang-up" else os.kill(shell.pid, signal.Signals[ending])
    eventually(lambda: not processes(job))
    assert os.WTERMSIG(os.waitpid(shell.pid, 0)[1]) == getattr(signal, ending, signal.SIGHUP)
    assert ending == "hang-up" or termios.tcgetattr(shell.master)[3] & termios.ICANON


def test_in_a_pipeline_it_leaves_the_keys_to_others(lab):
    terminal = Terminal(["/bin/sh", "-c", f"tty; {BIN}/ahead shell -- tty | cat; echo end"], lab.client("client").mount, {})
    terminal.expect("end"), os.waitpid(terminal.pid, 0)
    outer, inner, _ = terminal.transcript.split()
    assert outer == inner


LEAVES_A_WRITER = """log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
{}
if os.fork():
    print("ready"), input(), os._exit(0)
for _ in range(1000):
    os.write(log, b"x"), time.sleep(0.005)
    {}"""


def end_shell_that_leaves_a_writer(office, preparation="", after_each_write=""):
    shell = Shell(office, python(LEAVES_A_WRITER.format(preparation, after_each_write)))
    shell.expect("ready")
    job = types.SimpleNamespace(process=shell.process)
    shell.type("\n"), shell.finish()
    return job


@pytest.mark.parametrize("after_each_write", ["", "os.fork() and os._exit(0)"], ids=["one process", "a process for each write"])
def test_what_the_hang_up_kills_changes_nothing_after_the_shell_has_ended(lab, after_each_write):
    """P130."""
    office, centre = lab.client("office", rtt="600ms"), lab.client("centre")
    job = end_shell_that_leaves_a_writer(office, after_each_write=after_each_write)
    at_its_end = (centre.mount / "log").read_bytes()
    eventually(lambda: not processes(job))
    assert (centre.mount / "log").read_bytes() == at_its_end


@pytest.mark.parametrize("action", ["signal.SIG_IGN", "lambda *_: None"], ids=["ignored", "caught"])
def test_what_outlives_the_hang_up_goes_on_and_loses_nothing(lab, action):
    office, centre = lab.client("office", rtt="100ms"), lab.client("centre")
    job = end_shell_that_leaves_a_writer(office, f"signal.signal(signal.SIGHUP, {action})")
    eventually(lambda: not processes(job))
    assert (centre.mount / "log").read_bytes() == b"x" * 1000
