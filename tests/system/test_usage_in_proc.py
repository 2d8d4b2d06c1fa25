"""What /proc tells a tool of its own processor time and peak memory."""
import pytest
from guess_rig import GUESSES, after_a_guess, guessing_python


@pytest.mark.known_bug("novice1", controls=("control",))
@GUESSES
def test_a_rollback_keeps_the_processor_time_and_peak_memory_from_before_the_guess(lab, guess):
    """P1, P26. They are the clone's, and so fall. `getrusage` is corrected, but the texts of /proc are not."""
    job = after_a_guess(lab, guessing_python(lab, """def figures():
    peak = open("/proc/self/status").read().split("VmHWM:")[1].split()[0]
    return {"time": int(open("/proc/self/stat").read().split()[13]), "peak": int(peak)}
len(bytearray(b"x") * (200 << 20))
while os.times().user < 1: sum(range(100000))
before = figures()
pause()
assert is_fresh()
print([name for name, now in figures().items() if now < before[name] / 2])"""), guess)
    assert job.output == "[]\n", job.errors
