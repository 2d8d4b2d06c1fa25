"""Calls in a job that a signal, a timer or a checkpoint interrupts."""
import os
import signal
import subprocess
import time

import pytest
from harness import local
from harness.rigs.process import CASES, FAULTLESS, check_against_local_disk, compiled
from harness.stale import NEW, Stale


@pytest.mark.parametrize("source", ["sibling", "timer"])
def test_an_interrupted_call_fails_with_eintr_and_never_returns_zero(lab, source):
    """recv on an open, empty socket must not return 0, which means the end of the stream. The runtime hides the EINTR that its
    own signal gives a futex, and that signal may come just as the program's handler returns to a true one."""
    program = compiled(lab, "interrupted")
    assert local(f"{program} {source} 3", lab.scratch).output == "recv gave -1\n"
    assert lab.client("client", "20ms").run(f"{program} {source} 80").output == "recv gave -1\n"


def test_a_signal_does_not_fail_a_call_on_an_inherited_regular_file(lab):
    """A read of standard input that is a local file waits for the server, and a SIGHUP is handled meanwhile. Linux never gives
    EINTR there, so stdio would drop the input."""
    program, client = compiled(lab, "interrupted"), lab.client("client")
    (lab.scratch / "input").write_text("the first line\n")
    with open(lab.scratch / "input") as given:
        job = client.start(f"echo $$; exec {program} file {lab.scratch}/go", stdin=given)
    pid = int(job.read_line())
    assert job.read_line() == "ready\n"
    client.link("--cut")
    (lab.scratch / "go").touch()
    time.sleep(1)
    os.kill(pid, signal.SIGHUP)
    time.sleep(1)
    client.link("--heal")
    assert job.finish().output == "the first line\n"


def test_a_timeout_ends_while_another_thread_takes_checkpoints(lab):
    """Each checkpoint of another thread interrupts sigtimedwait, which must go on with what is left of its time."""
    check_against_local_disk(lab, f"{FAULTLESS} timeout_beside_worker")


def test_an_alarm_is_not_put_off_by_a_rollback(lab):
    """By the program's own clock five seconds have passed, so an alarm of three must have rung."""
    stale = Stale(lab, f"{CASES} alarm_across_rollback")
    time.sleep(5)
    assert stale.heal().output == "it is overdue: True it has rung: True\n"


@pytest.mark.parametrize("disturbance", ["timeout", "signal"])
def test_a_blocking_write_does_not_end_short_without_a_handler(lab, disturbance):
    """A blocking write of 5 MiB goes on if its channel turns real, and if the runtime's own signal interrupts it to bring one
    that the writer ignores."""
    check_against_local_disk(lab, f"{FAULTLESS} long_write {disturbance}")


def test_a_process_with_an_interval_timer_can_take_input_after_a_rollback(lab):
    """Before it takes input, a process waits for its relay to pass on the signals that came earlier. The relay must not be kept
    busy by the program's old timer."""
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("echo stale-value >header")
    office.run("cat header")
    job = office.start(f"({CASES} input_with_ticks); true", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    office.link("--cut")
    centre.plain(f"echo {NEW} >header")
    job.tell()
    time.sleep(1)
    office.link("--heal")
    assert job.read_line() == "stale: False\n"
    time.sleep(1)
    assert job.finish(timeout=20).output == "got the line\n"


def test_a_signal_interrupts_a_read_whose_socket_is_just_turning_real(lab):
    """The read starts over, to be made by the kernel. For the program it has been blocked all along."""
    check_against_local_disk(lab, f"{FAULTLESS} signal_while_turning_real")
