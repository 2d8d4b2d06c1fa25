"""Random calls on channels and signals give in a job what they give without one. AHEAD_SEEDS asks for more."""
import os

import pytest
from harness import PYTHON, local
from harness.rigs.outsider import python
from harness.rigs.process import PROGRAMS, check_against_local_disk

SEEDS, STEPS = range(int(os.environ.get("AHEAD_SEEDS", 10))), 200


@pytest.mark.parametrize("rtt, flags", [("0ms", []), ("4ms", []), ("2ms", ["--chaos", "10"])], ids=["near", "ahead", "chaos"])
def test_random_calls_on_channels_match_the_kernels(lab, rtt, flags):
    client, env = lab.client("client", rtt), {"TMPDIR": str(lab.scratch)}
    client.plain(": >guessed"), (lab.scratch / "guessed").touch()
    for seed in SEEDS:
        script = f"{PYTHON} {PROGRAMS}/random_channels.py {seed} {STEPS} guessed"
        expected = local(script, lab.scratch, env=env).output.splitlines()
        assert len(expected) >= STEPS
        for ours, theirs in zip(client.run(script, *flags, env=env).output.splitlines(), expected, strict=True):
            assert ours == theirs, f"seed {seed}"


DEVIATIONS = {
    "a spent one-shot": """events.register(writer, select.EPOLLOUT | select.EPOLLONESHOT), events.poll(0), os.close(reader)
os.dup(writer), os.close(writer), print(events.poll(0))""",
    "a spent one-shot in a set that is polled": """events.register(writer, select.EPOLLOUT | select.EPOLLONESHOT), events.poll(0)
os.close(reader), print(len(select.select([events], [], [], 0)[0]))""",
    "a member that a child has closed": """events.register(writer, select.EPOLLOUT)
os.wait() if os.fork() else (os.close(writer), print(len(events.poll(0))))""",
    "a signalfd that has been sent": """signal.pthread_sigmask(signal.SIG_BLOCK, [63]), os.kill(os.getpid(), 63)
one, other = socket.socketpair()
socket.send_fds(one, [b"x"], [made := ctypes.CDLL(None).signalfd(-1, (1 << 62).to_bytes(128, "little"), 0)]), os.close(made)
print(len(select.select(socket.recv_fds(other, 1, 1)[1], [], [], 0)[0]))""",
    "signals that are queued with an errno": """signal.pthread_sigmask(signal.SIG_BLOCK, [64])
for _ in range(2): ctypes.CDLL(None).syscall(129, os.getpid(), 64, ctypes.pointer((ctypes.c_int * 32)(64, 5, -1)))
print([bool(signal.sigtimedwait([64], 0)) for _ in range(2)])""",
}


@pytest.mark.parametrize("case", DEVIATIONS)
def test_what_the_random_calls_found(lab, case):
    check_against_local_disk(lab, python(f"""import ctypes, os, select, signal, socket
events, (reader, writer) = select.epoll(), os.pipe()
{DEVIATIONS[case]}"""))
