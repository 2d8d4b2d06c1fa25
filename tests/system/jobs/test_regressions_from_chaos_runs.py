"""What long runs under faults turned up, each reduced to a small case."""
import select

from harness import PYTHON, local

SHARES_PAGES_WITH_CHILDREN = """
import mmap, os, socket, time
pages = [mmap.mmap(-1, 4096) for _ in range(200)]
outside = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
outside.bind(("127.0.0.1", 0))
for turn in range(60):
    child = os.fork() or os._exit(time.sleep(0.01 + turn / 2000) or 0)
    while not os.waitpid(child, os.WNOHANG)[0]:
        sum(page[0] for page in pages)
        outside.sendto(b"x", outside.getsockname())
    print(turn, sum(page[0] for page in pages), flush=True)
"""


def lines_until_silence(job, seconds=30):
    """All that the job prints, or what it had printed when it fell silent."""
    lines = []
    while select.select([job.process.stdout], [], [], seconds)[0] and (line := job.read_line()):
        lines.append(line)
    return lines


def test_shared_memory_stays_usable_when_its_last_other_holder_ends(lab):
    """A process that waits, or writes to a socket, first closes the memory that it shares with others. The last of those may
    end just then. The many pages only widen the gap."""
    (program := lab.scratch / "program.py").write_text(SHARES_PAGES_WITH_CHILDREN)
    script = f"exec {PYTHON} {program}"
    expected = local(script, lab.scratch).output
    job = lab.client("office").start(script)
    assert "".join(lines_until_silence(job)) == expected
    job.finish()


TRUNCATES_WITHOUT_A_CHECKPOINT = """
import ctypes, os, sys, time
libc = ctypes.CDLL(None)
memory = libc.shmget(0, 4096, 0o600)
libc.shmat(memory, None, 0), libc.shmctl(memory, 0, None)
for _ in range(100):
    os.truncate(sys.argv[1], 60), time.sleep(0.01)
print("truncated")
"""


def test_a_process_that_cannot_be_checkpointed_truncates_a_local_file_that_has_held_writes(lab):
    """truncate() of a local file opens it, resizes it and closes it. The resize is a guess if the job holds changes to that
    file, and a process without a clone must hear the verdict before it changes anything of its own. --chaos checks that."""
    (program := lab.scratch / "program.py").write_text(TRUNCATES_WITHOUT_A_CHECKPOINT)
    office, log = lab.client("office", "20ms"), lab.scratch / "log"
    office.run("echo text >header; cat header"), log.touch()
    script = f"for n in {{1..200}}; do cat header >>{log}; sleep 0.005; done & {PYTHON} {program} {log}; wait"
    assert office.run(script).output == "truncated\n"
    assert office.run(script, "--chaos", "1").output == "truncated\n"
