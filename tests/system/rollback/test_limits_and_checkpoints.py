"""A process runs ahead under `ulimit -t`, and once it has given back a semaphore: see journal/beyond-checkpoints.md."""
import signal

import pytest
from harness.rigs.guess import guessing_python
from harness.stale import NEW, OLD, PAUSE, Stale

WAITED = "a process that cannot be checkpointed"


def test_a_process_under_a_limit_on_processor_time_runs_ahead(lab):
    job = Stale(lab, f"ulimit -t 86400; {PAUSE}; cat header; ulimit -t").heal()
    assert job.output == f"{NEW}\n86400\n" and WAITED not in job.stats["waits"]


@pytest.mark.parametrize("soft, hard, ending", [(2, 2, signal.SIGKILL), (2, 99, signal.SIGXCPU)], ids=["hard", "soft"])
def test_the_time_before_a_rollback_counts_towards_the_limit(lab, soft, hard, ending):
    """P1. The kernel starts the resumed checkpoint at zero, and would let it go on until 3.8 s."""
    job = Stale(lab, guessing_python(lab, f"""import resource, time
resource.setrlimit(resource.RLIMIT_CPU, ({soft}, {hard})), resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
while time.process_time() < 1.8: pass
pause(), time.sleep(0.2)
if "{OLD}" in open("header").read(): time.sleep(999)
while time.process_time() < 3.7: pass
print("outlived")""")).heal(status=None)
    assert (job.status, job.output) == (-ending, "")


@pytest.mark.parametrize("is_held", [False, True], ids=["given back", "held"])
def test_a_semaphore_with_sem_undo_bars_checkpoints_only_while_it_is_held(lab, is_held):
    """P4. A rollback that ended the real process would have the kernel take the step back."""
    job = Stale(lab, guessing_python(lab, f"""import ctypes, struct
libc = ctypes.CDLL(None); number = libc.semget(0, 1, 0o600)
for step in [1, -1, 1][:{2 + is_held}]: assert libc.semop(number, struct.pack("Hhh", 0, step, 0x1000), 1) == 0
pause()
word = open("header").read().strip()
print(word, libc.semctl(number, 0, 12)), libc.semctl(number, 0, 0)""")).heal()
    assert job.output == f"{NEW} {int(is_held)}\n" and (WAITED in job.stats["waits"]) == is_held
