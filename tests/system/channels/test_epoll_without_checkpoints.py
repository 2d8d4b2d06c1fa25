"""A process that has no checkpoint changes its epoll sets only once its call's guesses have been confirmed."""
import os
import signal

import pytest
from harness import Lab, eventually
from harness.rigs.guess import guessing_python
from harness.stale import Stale, await_rest, proc_file, processes


@pytest.mark.parametrize("steps, answer", [("events.register(reader)", "2"), ("events.unregister(writer)", "0")],
                         ids=["add", "delete"])
def test_a_change_is_made_once_though_a_child_let_go_of_the_set_on_a_wrong_guess(lab: Lab, steps: str, answer: str) -> None:
    """P1, P27. System V memory keeps the parent from being cloned, so its epoll_ctl starts over."""
    stale = Stale(lab, guessing_python(lab, f"""
def let_go(): pause(), is_fresh(), events.close(), signal.pause()
events, (reader, writer) = select.epoll(), os.pipe()
events.register(writer), os.write(writer, b"!"), signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
child, segment = fork(let_go), libc.shmget(0, 4096, 0o600)
libc.shmat(segment, None, 0), libc.shmctl(segment, 0, None)
libc.prctl(15, b"parent"), signal.sigwait([signal.SIGUSR1])
try: {steps}, print(len(events.poll(0)))
finally: os.kill(child, signal.SIGKILL)"""))
    parent = eventually(lambda: [pid for pid in processes(stale.job) if proc_file(pid, "comm") == "parent\n"])
    os.kill(parent[0], signal.SIGUSR1)
    await_rest(stale.job)
    assert stale.heal().output == f"{answer}\n"
