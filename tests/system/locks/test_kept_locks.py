"""A mount keeps a lock that its programs take again and again, and no colleague can tell."""
import contextlib
import os
import signal
import subprocess

import pytest
from harness import PYTHON, eventually
from harness.rigs.callers import ends
from harness.rigs.file import RUN
from harness.rigs.host import ANSWER
from harness.rigs.order import metric
from harness.rigs.outsider import python

pytestmark = pytest.mark.lab(leases=True)

# Locks and unlocks byte 0 without a pause, and between two turns evaluates each line that it is given.
KEEPER = python("""import errno, fcntl, os, select
file, turns = os.open("d/db", os.O_RDWR), 0
while True:
    try: fcntl.lockf(file, fcntl.LOCK_EX, 1), fcntl.lockf(file, fcntl.LOCK_UN, "holds" in globals())
    except OSError as error: raise SystemExit(print(errno.errorcode[error.errno]))
    turns += 1
    if select.select([0], [], [], 0)[0]: print(eval(input()))""")
TAKE = "fcntl.lockf(os.open('d/db', os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, {})"
FROM_BYTE_1 = "bytes((ctypes.c_long * 4)(fcntl.F_WRLCK, 1, 0))"
TEST = f"memoryview(fcntl.fcntl(os.open('d/db', 2), fcntl.F_GETLK, {FROM_BYTE_1})).cast('q').tolist()[:3]"


def asker(program):
    return lambda expression: (program.tell(expression + "\n"), program.read_line().strip())[1]


def keeper(lab, **options):
    """Returns once it has made several turns without a word to the servers."""
    office = lab.client("office", rtt="10ms", **options)
    program = office.start_plain(KEEPER, stdin=subprocess.PIPE)
    ask = asker(program)

    def is_kept():
        batches, turns = metric(lab, "batches_passed_total"), int(ask("turns"))
        return [int(ask("turns")) for _ in range(3)][-1] >= turns + 3 and metric(lab, "batches_passed_total") == batches
    eventually(is_kept)
    return office, program, ask


@pytest.fixture
def farm(lab):
    client = lab.client("farm", user="0:0")
    client.plain("umask 0; mkdir d; echo old >d/db")
    return client


def colleague(start, *flags):
    return asker(start(f"{PYTHON} -uc '{ANSWER}'", *flags, stdin=subprocess.PIPE))


@pytest.mark.parametrize("way", ["start_plain", "start", "start --chaos 20"])
@pytest.mark.parametrize("call, answer", [(TAKE.format(5), "None"), (TAKE.format(7), "EAGAIN"), (TEST, "[1, 7, 2]")],
                         ids=["free", "held", "test"])
def test_a_colleague_meets_just_the_locks_that_programs_hold(lab, farm, way, call, answer):
    other = colleague(getattr(farm, way.split()[0]), *way.split()[1:])
    *_, ask = keeper(lab)
    ask("(holds := fcntl.lockf(file, fcntl.LOCK_EX, 2, 7))")
    assert other(call) == answer


@pytest.mark.parametrize("way", ["start_plain", "start"])
@pytest.mark.parametrize("call, answer", [(TAKE.format(5), "None"), (TEST, "[1, 7, 2]")], ids=["free", "test"])
def test_a_colleague_waits_for_a_keeper_whose_link_is_busy(lab, farm, way, call, answer):
    other = colleague(getattr(farm, way))
    *_, ask = keeper(lab, mbit=4)
    ask("(holds := fcntl.lockf(file, fcntl.LOCK_EX, 2, 7), os.pwrite(file, os.urandom(4 << 20), 100))")
    assert other(call) == answer


@pytest.mark.lab(leases=True, settings=['lock_lease = "8s"'])
@pytest.mark.parametrize("way", ["start_plain", "start"])
@pytest.mark.parametrize("call, answer", [(TAKE.format(5), "None"), (TEST, "[2, 1, 0]")], ids=["free", "test"])
def test_a_killed_keeper_leaves_no_lock_that_no_program_held(lab, farm, way, call, answer):
    other = colleague(getattr(farm, way))
    office, *_ = keeper(lab)
    office.daemon("kill")
    assert other(call) == answer


def test_a_job_on_the_keepers_machine_meets_just_the_locks_that_programs_hold(lab, farm):
    office, _, ask = keeper(lab)
    other = colleague(office.start)
    ask("(holds := fcntl.lockf(file, fcntl.LOCK_EX, 2, 7))")
    assert [other(TEST), other(TAKE.format(7)), other(TAKE.format(5))] == ["[1, 7, 2]", "EAGAIN", "None"]


def test_programs_on_the_keepers_mount_exclude_each_other(lab, farm):
    office, _, ask = keeper(lab)
    other = colleague(office.start_plain)
    ask("(holds := fcntl.lockf(file, fcntl.LOCK_EX, 2, 7))")
    assert [other(TEST), other(TAKE.format(7)), other(TAKE.format(5))] == ["[1, 7, 2]", "EAGAIN", "None"]


def test_a_lock_shows_the_write_of_a_colleague_who_takes_none(lab, farm):
    *_, ask = keeper(lab)
    read = "(fcntl.lockf(file, fcntl.LOCK_SH, 1), os.pread(file, 3, 0))[1]"
    assert ask(read) == "b'old'"
    (farm.mount / "d/db").write_text("new")
    assert ask(read) == "b'new'"


def test_a_keeper_who_is_shut_out_gets_no_further_lock(lab, farm):
    _, program, _ = keeper(lab, user="7001:7001")
    farm.plain("chmod 700 d")
    assert program.read_line() == "ESTALE\n"


@pytest.mark.lab(leases=True, settings=['lock_lease = "2s"'])
def test_a_keeper_that_is_cut_off_grants_nothing_once_a_colleague_has_the_lock(lab, farm):
    office, _, ask = keeper(lab)
    mine, other = colleague(office.start_plain), colleague(farm.start_plain)
    mine("(file := os.open('d/db', os.O_RDWR))")
    office.link("--cut")
    assert other("fcntl.lockf(os.open('d/db', os.O_RDWR), fcntl.LOCK_EX, 1, 5)") == "None"
    office.link("--heal")
    assert mine("fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 5)") in ("EAGAIN", "EIO")


def test_machines_that_count_in_bursts_lose_no_step(lab, farm):
    counter = python("""import fcntl, os, random, time
for name in range(6):
    file = os.open(f"d/{name}/count", os.O_RDWR)
    time.sleep(random.random() / 2)
    for _ in range(40):
        fcntl.lockf(file, fcntl.LOCK_EX), os.pwrite(file, b"%d" % (int(os.pread(file, 9, 0)) + 1), 0)
        fcntl.lockf(file, fcntl.LOCK_UN)""")
    farm.plain("for n in {0..5}; do mkdir d/$n; printf 0 >d/$n/count; chmod 666 d/$n/count; done")
    for program in [lab.client(name, rtt="2ms").start_plain(counter) for name in ("one", "two")]:
        program.finish()
    assert farm.plain("cat d/*/count").output == "80" * 6


def test_a_keeper_and_a_job_that_it_has_started_do_not_wait_for_each_other(lab, farm):
    """The job runs under the keeper's lock on byte 7, so each of the keeper's unlocks comes after the job's batches."""
    *_, ask = keeper(lab)
    ask("(holds := fcntl.lockf(file, fcntl.LOCK_EX, 2, 7))")
    job = f'timeout -s KILL 20 {RUN} {PYTHON} -c "import fcntl, os; {TAKE.format(5)}"'
    ask(f"(job := __import__('subprocess').Popen({job!r}, shell=True, stdin=-3, stderr=-1))")
    eventually(lambda: ask("job.poll()") != "None")
    assert ask("job.poll(), job.stderr.read()") == "(0, b'')"


@pytest.mark.parametrize("way", ["start_plain", "start"])
def test_a_signal_ends_a_colleague_who_waits_for_a_keeper_that_is_cut_off(lab, farm, way):
    office, *_ = keeper(lab)
    office.link("--cut")
    getattr(farm, way)(f'timeout 3 {PYTHON} -c "import fcntl, os; {TAKE.format(5)}"').finish(None, timeout=12)


@pytest.mark.lab(leases=True, settings=['lock_lease = "300s"'])
@pytest.mark.parametrize("way", ["start_plain", "start", "start --chaos 20"])
@pytest.mark.parametrize("call", [TAKE.format(5), TAKE.format(5).replace(" | fcntl.LOCK_NB", ""), TEST],
                         ids=["try", "wait", "test"])
def test_a_caught_ctrl_c_ends_the_wait_for_a_keeper_that_is_cut_off_and_the_file_can_then_be_written(lab, farm, way, call):
    office, *_ = keeper(lab)
    office.link("--cut")
    call = call.replace("'", '"')
    waiter = getattr(farm, way.split()[0])("exec " + python(f"""import ctypes, fcntl, os, signal
def interrupt(*_):
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    raise KeyboardInterrupt
signal.signal(signal.SIGINT, interrupt)
try: print(os.getpid()), {call}, signal.signal(signal.SIGINT, signal.SIG_IGN)
except KeyboardInterrupt: pass
os.write(file := os.open("d/db", os.O_WRONLY), b"new"), os.fsync(file)"""), *way.split()[1:])
    pid = int(waiter.read_line())

    def has_ended():
        if ends(waiter, 2):
            return True
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGINT)
    eventually(has_ended)
    waiter.finish()
    assert farm.plain("cat d/db").output == "new\n"
