"""A job's threads that read one file, which a colleague keeps changing."""
import subprocess

import pytest
from harness.rigs.restart import pausing_python, start_ready


def read_after_waiting(lab, office, centre, case):
    holder = centre.start_plain(pausing_python(lab, """import select
file = os.open("counter", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
fcntl.flock(file, fcntl.LOCK_EX), print(flush=True)
while not select.select([0], [], [], 0.005)[0]: os.pwrite(file, os.urandom(3), 0)
input(), os.pwrite(file, b"old", 0), pause(), os.pwrite(file, b"new", 0)"""), stdin=subprocess.PIPE)
    holder.read_line()
    job = start_ready(office, pausing_python(lab, f"""import threading
def look():
    os.read(os.open("counter", os.O_RDONLY), 3)
def update():
    file = os.open("counter", os.O_RDONLY)
    print("ready", flush=True)
    fcntl.flock(file, fcntl.LOCK_EX), os.write(1, os.read(file, 3))
for _ in range(10): look(), os.statvfs(".")
(updater := threading.Thread(target=update)).start()
input()
if {case != "control"}: look()
os.write(1, b"\\n"), updater.join()"""), *["--wait"] * (case == "wait"))
    holder.tell(), holder.read_line()
    job.tell(), job.read_line()
    holder.tell()
    return job.finish().output


@pytest.mark.lab(leases=False)  # The file counts as busy only after some wrong guesses.
@pytest.mark.parametrize("case", ["read", "control", "wait"])
def test_a_thread_that_has_waited_for_a_lock_reads_what_the_last_holder_wrote(lab, case):
    """P42, P104. Another thread's read pins the file's content meanwhile."""
    office, centre = lab.client("office", "100ms"), lab.client("centre")
    for _ in range(8 if case == "read" else 1):  # The pin can go in time by chance.
        assert read_after_waiting(lab, office, centre, case) == "new"
