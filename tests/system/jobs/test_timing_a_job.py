"""What `time` and a scheduler learn from waiting for `ahead run`."""
import pytest
from harness import PYTHON
from harness.lab import BIN

WORK = 'import os\nlen(bytearray(b"x") * (200 << 20))\nwhile os.times().user < 1: sum(range(100000))'
TIMER = ("import os, sys; used = os.wait4(os.spawnv(os.P_NOWAIT, sys.argv[1], sys.argv[1:]), 0)[2]; "
         "print(used.ru_utime, used.ru_maxrss)")


@pytest.mark.parametrize("flag", ["", "--wait"], ids=["job", "control"])
def test_the_usage_of_ahead_run_includes_that_of_its_command(lab, flag):
    """P1, P104. The command is the supervisor's child, so `ahead run` must reap the supervisor."""
    job = lab.client("office").plain(f"{PYTHON} -c '{TIMER}' {BIN}/ahead run {flag} -- {PYTHON} -c '{WORK}'")
    seconds, kibibytes = map(float, job.output.split())
    assert seconds > 0.9 and kibibytes > 150_000


@pytest.mark.known_bug("novice2", controls=("control",))
@pytest.mark.parametrize("flag", ["", "--wait"], ids=["job", "control"])
def test_it_does_so_if_a_process_outlives_the_command(lab, flag):
    """P1, P104. The supervisor stays for that process."""
    (lab.scratch / "script").write_text(f"{PYTHON} -c '{WORK}'; sleep 10 >/dev/null 2>&1 &")
    job = lab.client("office").plain(f"{PYTHON} -c '{TIMER}' {BIN}/ahead run {flag} -- sh {lab.scratch}/script")
    seconds, kibibytes = map(float, job.output.split())
    assert seconds > 0.9 and kibibytes > 150_000
