"""A child signals its parent and exits. Once the parent has waited for it, that signal has been dealt with."""
import pytest
from harness.rigs.outsider import python


@pytest.mark.parametrize("action", ["signal.SIG_IGN", "lambda *_: None"], ids=["ignored", "handled"])
def test_a_childs_signal_does_not_outlast_the_action_under_which_it_was_sent(lab, action):
    assert lab.client("client", "20ms").run("exec " + python(f"""import os, signal, time
for _ in range(200):
    os.path.exists(str(time.time())), signal.signal(signal.SIGUSR1, {action})
    os.fork() or (os.kill(os.getppid(), signal.SIGUSR1), os._exit(0))
    os.wait()
    signal.signal(signal.SIGUSR1, signal.SIG_DFL)
print("alive")"""), timeout=100).output == "alive\n"


def test_nor_if_the_parent_has_a_second_thread_that_blocks_it(lab):
    assert lab.client("client", "20ms").run("exec " + python("""import os, signal, threading, time
before = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
threading.Thread(target=time.sleep, args=[600], daemon=True).start(), signal.pthread_sigmask(signal.SIG_SETMASK, before)
for _ in range(400):
    os.path.exists(str(time.time())), signal.signal(signal.SIGUSR1, lambda *_: None)
    os.fork() or (os.kill(os.getppid(), signal.SIGUSR1), os._exit(0))
    os.wait()
    signal.signal(signal.SIGUSR1, signal.SIG_DFL)
print("alive")"""), timeout=100).output == "alive\n"
