"""Calls that programs make as a matter of course after printing, and that do not wait for that output to be shown."""
import os
import termios

import pytest
from harness import BIN, PYTHON, eventually
from harness.rigs.file import script_file
from harness.rigs.guess import guessing_python
from harness.stale import NEW, OLD, Stale, stat_of
from harness.terminal import Terminal

TIMERS = """signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
timer, left = ctypes.c_int(), (ctypes.c_long * 4)()
call(222, time.CLOCK_MONOTONIC, 0, ctypes.byref(timer))
def start(seconds): return call(223, timer.value, 0, (ctypes.c_long * 4)(0, 0, int(seconds), int(seconds % 1 * 1e9)), left)
"""
STARTS = {"setitimer": "signal.setitimer(signal.ITIMER_REAL, 0.01)", "timer_settime": "start(0.01)"}


def test_timers_are_set_read_and_stopped_with_the_link_cut(lab):
    stale = Stale(lab, guessing_python(lab, TIMERS + f"""pause(); fresh = is_fresh(); print("progress", flush=True)
answers = [signal.alarm(100), round(signal.getitimer(signal.ITIMER_REAL)[0], -1), round(signal.alarm(0), -1), signal.alarm(0)]
start(100), call(224, timer.value, left), answers.append(round(left[2], -1)), start(0), answers.append(round(left[2], -1))
assert answers == [0, 100, 100, 0, 100, 100] and start(-1) == -1, answers
while not fresh: pass
print("{NEW}")"""), spinning=1)
    assert stale.heal().output == f"progress\n{NEW}\n"


@pytest.mark.parametrize("kind", STARTS)
@pytest.mark.parametrize("guess", ["before", "after"])
def test_a_timer_that_follows_held_output_rings_once_that_is_shown(lab, kind, guess):
    """P26. Also in a checkpoint from before it has started. It must not ring in a child."""
    stale = Stale(lab, guessing_python(lab, TIMERS + f"""pause(); {"is_fresh()" if guess == "before" else "os.mkdir('first')"}
print("question", flush=True), {STARTS[kind]}
child = fork(lambda: (time.sleep(0.1), os._exit(len(signal.sigpending()))))
print(wait(child), open("header").read().strip(), signal.sigwait([signal.SIGALRM]) == signal.SIGALRM, signal.sigpending())"""))
    assert OLD not in stale.heal().output and stale.job.output == f"question\n0 {NEW} True set()\n"


def test_an_alarm_that_has_yet_to_start_outlasts_execve(lab):
    job = Stale(lab, guessing_python(lab, """pause(), is_fresh(), print("question", flush=True)
signal.setitimer(signal.ITIMER_REAL, 0.2), os.execvp("sleep", ["sleep", "50"])""")).heal(status=None)
    assert (job.status, job.output) == (-14, "question\n")


def test_calls_that_change_nothing_about_a_terminal_wait_for_nothing(lab):
    office = lab.client("office")
    program = script_file(lab, """import os, termios
print("ready"), input(), os.mkdir("change")
termios.tcsetattr(0, termios.TCSADRAIN, modes := termios.tcgetattr(0)), termios.tcsetwinsize(0, termios.tcgetwinsize(0))
os.tcsetpgrp(0, os.tcgetpgrp(0)), os.set_blocking(os.open(os.ttyname(0), os.O_RDWR | os.O_NOCTTY), False)
os.nice(1), modes.__setitem__(3, modes[3] & ~termios.ECHO), termios.tcsetattr(0, termios.TCSANOW, modes)
print("echo", termios.tcgetattr(0)[3] & termios.ECHO)""")
    terminal = Terminal([str(BIN / "ahead"), "run", "--", *PYTHON.split(), str(program)], office.mount, {})
    terminal.expect("ready"), office.link("--cut"), terminal.type("\n")
    before = os.getpriority(os.PRIO_PROCESS, 0)
    eventually(lambda: any(int(stat_of(pid, pid)[16]) > before for pid in terminal.members() if stat_of(pid, pid)))
    assert termios.tcgetattr(terminal.master)[3] & termios.ECHO
    office.link("--heal"), terminal.expect("echo 0")
    assert os.waitpid(terminal.pid, 0)[1] == 0
