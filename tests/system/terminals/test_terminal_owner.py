"""A program whose terminal sends it SIGIO, as Emacs's does, runs ahead and misses no key."""
import os
import pty
import tty

import pytest
from harness import Job
from harness.rigs.outsider import python
from harness.stale import Stale, proc_file, processes

EDITOR = """import fcntl, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO, 40])
terminal = os.open(os.environ["TERMINAL"], os.O_RDWR | os.O_NOCTTY)
def own(): fcntl.fcntl(terminal, fcntl.F_SETOWN, os.getpid()), fcntl.fcntl(terminal, fcntl.F_SETFL, os.O_ASYNC)
def key(number=signal.SIGIO):
    code = signal.sigwaitinfo([number]).si_code
    return code == 1, os.read(terminal, 9), fcntl.fcntl(terminal, fcntl.F_GETOWN) == os.getpid()
"""


@pytest.fixture
def keyboard():
    keys, terminal = pty.openpty()
    tty.setraw(terminal)
    yield keys, {"TERMINAL": os.ttyname(terminal)}
    os.close(keys), os.close(terminal)


@pytest.mark.parametrize("is_debugged", [False, True], ids=["relay", "no relay"])
def test_keys_from_before_and_after_a_rollback_are_signalled(lab, keyboard, is_debugged):
    keys, env = keyboard
    stale = Stale(lab, python(EDITOR + 'own(), print("ready"), input(), open("header").read(), print(*key()), print(*key())'),
                  env=env)
    if is_debugged:
        editor, = (pid for pid in processes(stale.job) if proc_file(pid, "comm").startswith("python"))
        assert "attached" in lab.adopt(Job(f"exec strace -o /dev/null -p {editor} 2>&1", lab.scratch)).read_line()
    os.write(keys, b"a")
    stale.office.link("--heal")
    assert stale.job.read_line() == "False b'a' True\n"
    os.write(keys, b"b")
    assert stale.heal().output == "False b'b' True\n"
    assert "a process that cannot be checkpointed" not in stale.job.stats["waits"] or is_debugged


@pytest.mark.parametrize("then, number", [("own()", "signal.SIGIO"), ("fcntl.fcntl(terminal, fcntl.F_SETSIG, 40)", "40")],
                         ids=["owned again", "F_SETSIG"])
def test_keys_are_signalled_after_a_second_wrong_guess(lab, keyboard, then, number):
    keys, env = keyboard
    stale = Stale(lab, python(EDITOR + f"""own(), print("ready"), input(), open("header").read()
{then}, print("again"), input(), print(open("header").read().strip()), print(*key({number}))"""), env=env)
    stale.office.link("--heal")
    assert stale.job.read_line() == "again\n"
    stale.office.link("--cut"), stale.centre.plain("echo later >header"), stale.go_on(), stale.office.link("--heal")
    assert stale.job.read_line() == "later\n"
    os.write(keys, b"a")
    assert stale.heal().output == f"{number == '40'} b'a' True\n"


def test_no_key_is_missed_under_chaos(lab, keyboard):
    keys, env = keyboard
    job = lab.client("office", "4ms").start(python(EDITOR + """own(), print()
for _ in range(30): os.path.exists("absent"), print(key()[1].decode())"""), "--chaos", "20", env=env)
    job.read_line()
    for number in range(30):
        os.write(keys, b"%d" % (number % 10))
        assert job.read_line() == f"{number % 10}\n"
    job.finish()


def test_a_shell_that_was_rolled_back_may_take_the_terminal_before_it_makes_its_group(lab, keyboard):
    """As tcsh does. In the background it would get EIO, and exit."""
    keys, env = keyboard
    stale = Stale(lab, python("""import os, signal
for number in signal.SIGTTIN, signal.SIGTTOU: signal.signal(number, signal.SIG_IGN)
print("ready"), input(), open("header").read()
os.tcsetpgrp(9, os.getpid()), os.setpgid(0, 0), print(os.read(9, 1))"""),
                  env=env, wrapper=["bash", "-c", 'exec "$@" 9<>$TERMINAL', "-"])
    os.write(keys, b"a")
    assert stale.heal().output == "b'a'\n"
