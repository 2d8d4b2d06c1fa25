"""What /proc tells a tool of its own processor time and peak memory."""
import pytest
from harness.rigs.guess import GUESSES, after_a_guess, guessing_python
from harness.stale import proc_file


@GUESSES
def test_a_rollback_keeps_the_processor_time_and_peak_memory_from_before_the_guess(lab, guess):
    """P1, P26. The kernel starts a clone's figures at zero."""
    job = after_a_guess(lab, guessing_python(lab, """def figures():
    peak = open("/proc/self/status").read().split("VmHWM:")[1].split()[0]
    stat, of_thread = (open(f"/proc/{name}/stat").read().split() for name in ("self", "thread-self"))
    return {"time": int(stat[13]), "faults": int(stat[9]), "time of its thread": int(of_thread[13]), "peak": int(peak),
            "read": int(open("/proc/self/io").read().split()[1])}
len(bytearray(b"x") * (200 << 20)), open("/dev/zero", "rb").read(20 << 20)
while os.times().user < 1: sum(range(100000))
before = figures()
pause()
assert is_fresh()
print([name for name, now in figures().items() if now < before[name] / 2])"""), guess)
    assert job.output == "[]\n", job.errors


@pytest.mark.known_bug("novice1", controls=("control",))
@GUESSES
def test_an_outsider_reads_a_processs_own_counts_under_its_pid(lab, guess):
    """P1, P3. That pid stays with the real process that ran the wrong guess: journal/cannot-fix/novice1.md."""
    def count_once_it_has_gone_on(job):
        job.office.link("--heal")
        megabytes.append(int(proc_file(int(job.read_line()), "io").split()[1]) >> 20)

    megabytes = []
    after_a_guess(lab, guessing_python(lab, """pause()
open("/dev/zero", "rb").read((20 if is_fresh() else 60) << 20)
print(os.getpid(), flush=True), sys.stdin.read()"""), guess, meanwhile=count_once_it_has_gone_on)
    assert 20 <= megabytes[0] < 40
