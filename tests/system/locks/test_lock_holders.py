"""Who holds a lock, and when it is free."""
import contextlib
import fcntl
import subprocess
import time

import pytest
from harness import BIN, PYTHON, eventually, local
from harness.controls import trigger
from harness.lab import ahead
from harness.rigs.file import script_file
from harness.rigs.program import program

LOCKERS = """import fcntl, os, sys
path, way, steps = os.environ[sys.argv[1]] + "/lock", getattr(fcntl, sys.argv[2]), sys.argv[3].split()
file = os.open(path, os.O_RDWR | os.O_CREAT)
(go, going), (done, ending) = os.pipe(), os.pipe()
if os.fork() == 0:
    os.read(go, 1)
    try: way(os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB), os.write(ending, b"granted")
    except OSError: os.write(ending, b"refused")
    os._exit(0)
for step in steps:
    if step == "log": fcntl.lockf(1, fcntl.LOCK_EX), os.write(1, b"a line\\n"), fcntl.lockf(1, fcntl.LOCK_UN)
    else: way(file, fcntl.LOCK_EX if step == "lock" else fcntl.LOCK_UN)
os.write(going, b"."), print(os.read(done, 99).decode())"""

LOCKINGS = {"two holders of a flock": ("TMPDIR", "flock", "log lock"), "two holders of a range": ("TMPDIR", "lockf", "log lock"),
            "never released": ("HOME", "flock", "lock log unlock"), "control": ("TMPDIR", "flock", "lock")}


@pytest.mark.parametrize("case", LOCKINGS)
def test_a_process_that_has_locked_its_log_still_shares_the_locks_of_its_job(lab, case):
    """P21, P1. This is the shared lock that "local disk refused" once in 566 comparisons. It needs no fault and no wrong guess.
    A process has once taken an `fcntl` lock on an inherited local file, such as its standard output. A sibling is then granted
    the lock that it holds in $TMPDIR, and a `flock` that it releases anywhere on local disk stays taken.

    `took_local_locks` sends all its later locks to the kernel (can_hold_locks() in run/runtime/syscalls/local_locks.cc). The
    job's table hears nothing of those, and in a private folder a sibling asks only the table."""
    folder, way, steps = LOCKINGS[case]
    script = f"{PYTHON} {script_file(lab, LOCKERS)} {folder} {way} '{steps}' >$HOME/log; cat $HOME/log"
    places = {"HOME": str(lab.scratch), "TMPDIR": str(lab.scratch)}
    assert lab.client("office").plain(f"{BIN}/ahead run -- {script}", env=places).output == local(script, env=places).output


LOCKS_RANGES = """
    import fcntl, os, sys
    files = [os.open(f"file{{i}}", os.O_RDWR | os.O_CREAT) for i in range({files})]
    for file in files:
        for k in range(1000):
            fcntl.lockf(file, fcntl.LOCK_EX, 1, 2 * k + 2)
    print("ready"), sys.stdin.readline()
    """

LOCKS_EACH = """
    import fcntl, os
    files, errors = [os.open(f"file{{i}}", os.O_RDWR) for i in range({files})], []
    for file in files:
        try:
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, {length})
        except OSError as error:
            errors.append(error.strerror)
    print(len(errors), *set(errors))
    """


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("files", [pytest.param(400, id="many"), pytest.param(250, id="control")])
def test_the_locks_of_a_process_that_has_ended_are_free(lab, files):
    """P42, P100, P69: locks pass on when their holder ends; the stock client never meets E2BIG.

    A process with 1,000 ranges locked in each of 400 files exits, and its job goes on, as `ahead shell` does. 96 of the files
    stay locked against everybody until the job ends, and nobody is told.

    The sequencer charges 8 units a lock for the first change of a file's row (StateCache::work_to_copy), which BatchCost::add()
    leaves out. So the batch of unlocks gets E2BIG, and blame_refusal() drops each refused unlock, since "a lock that is gone
    needs no releasing"."""
    job = lab.client("me", rtt="20ms").start(
        program(lab, LOCKS_RANGES.format(files=files)) + "; echo ended; read", stdin=subprocess.PIPE
    )
    job.read_line(), time.sleep(1), job.tell()
    assert job.read_line() == "ended\n"
    time.sleep(3)
    assert lab.client("colleague").plain(program(lab, LOCKS_EACH.format(files=files, length=0), "other.py")).output == "0\n"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("flags", [pytest.param((), id="ahead"), pytest.param(("--wait",), id="control")])
def test_so_is_a_single_lock_on_each_of_many_much_locked_files(lab, flags):
    """The same, where the 1,000 locks in each file are a colleague's, as if that many engineers shared them, and the process
    has one in each."""
    colleague = lab.client("colleague")
    colleague.start(program(lab, LOCKS_RANGES.format(files=400)), stdin=subprocess.PIPE).read_line()
    lock_each = program(lab, LOCKS_EACH.format(files=400, length=1), "other.py")
    job = lab.client("me", rtt="5ms").start(f"{lock_each}; echo ended; read", *flags, stdin=subprocess.PIPE)
    assert (job.read_line(), job.read_line()) == ("0\n", "ended\n")
    time.sleep(3)
    assert colleague.plain(lock_each).output == "0\n"


HOLDER = """
import ctypes, fcntl, os, time
file = os.open("file", os.O_RDWR)
fcntl.lockf(file, fcntl.LOCK_EX)
if os.fork() == 0:  # a child inherits the descriptor, and no lock
    time.sleep(60), os._exit(0)
libc, size = ctypes.CDLL(None), 8 << 20
libc.mmap.restype = ctypes.c_void_p
ctypes.memmove(libc.mmap(None, ctypes.c_size_t(size), 3, 1, file, ctypes.c_long(0)), os.urandom(size), size)
os._exit(0)
"""


@pytest.mark.parametrize("quota", ["2MiB", pytest.param("64MiB", id="control")])
def test_the_lock_of_a_process_that_has_ended_is_free_though_its_stores_were_refused(lab, quota):
    """P42, P53: a process's `fcntl` locks end with it.

    The holder stores to a mapping, meets the quota, and exits. Its child lives on with the descriptor. The lock is still held,
    on every machine, for as long as the child lives.

    If a page could not be written, fuse_flush() returns that error and sends no FLUSH, and fuse_setlk() never passes on the
    unlock of a close. flush() in files.cc is the only place that releases one owner's locks before the last close."""
    mine, colleague = lab.client("mine"), lab.client("colleague")
    mine.plain("truncate -s 8M file")
    ahead(f"quota set {lab.folder} / {quota}")
    (lab.scratch / "holder.py").write_text(HOLDER)
    assert mine.start_plain(f"exec python3 {lab.scratch}/holder.py").process.wait(30) == 0

    def is_free():
        with open(colleague.mount / "file", "r+") as file, contextlib.suppress(BlockingIOError):
            return fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB) is None
    eventually(is_free, 25)


EXECUTES = """import fcntl, mmap, os
file = os.open("file", os.O_RDWR)
fcntl.lockf(file, fcntl.LOCK_EX)
memory = mmap.mmap(file, 3)
memory[:] = b"new"
os.execvp("true", ["true"])"""


def test_a_holder_whose_stores_are_unsent_can_execute_another_program(lab):
    """The daemon asks who its writer is, and parts of /proc wait for the `execve` that is waiting for the page."""
    office = lab.client("office")
    assert office.plain(f"printf old >file; {PYTHON} {script_file(lab, EXECUTES)}; cat file").output == "new"


OWN_LOCKS = """import fcntl, os, struct
def call(file, command, kind, start, length):
    return struct.unpack("hhqqi", fcntl.fcntl(file, command, struct.pack("hhqqi", kind, 0, start, length, 0)))[:4]
mine, theirs = (os.open("file", os.O_RDWR | os.O_CREAT) for _ in range(2))
call(mine, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, 0, 10), call(theirs, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 20, 10)
try: print(call(mine, fcntl.F_OFD_GETLK, fcntl.%s, 0, 0))
except OSError as error: print(error.errno)"""


@trigger("F_UNLCK")
def test_asking_for_ones_own_locks_tells_of_no_others(lab, case):
    """P53. test_range_lock() (ops/locks.cc) passes F_UNLCK on as a test for conflicts. EINVAL, as in a job, would do."""
    program = script_file(lab, OWN_LOCKS % ("F_WRLCK" if case == "control" else case))
    assert lab.client("office").plain(f"{PYTHON} {program}").output in (local(f"{PYTHON} {program}", lab.scratch).output, "22\n")
