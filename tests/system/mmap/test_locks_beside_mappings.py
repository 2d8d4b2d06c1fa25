"""A file that one machine has mapped and locked is kept from others, even if they lock before they map, as LMDB does."""
import ctypes.util
import os

import pytest
from harness import ahead
from harness.rigs.pages import each_way, finish, set_aside, start, start_paused

needs_lmdb = pytest.mark.skipif(not ctypes.util.find_library("lmdb"), reason="needs liblmdb")

OPEN = 'file = os.open("table", os.O_RDWR)'
LOCK, MAP = "fcntl.lockf(file, fcntl.LOCK_EX, 4, at)", "pages = mmap.mmap(file, 0)"
STORE, WRITE = "pages[at:at + len(record)] = record", "os.pwrite(file, record, at)"
UPDATES = {"other_locked_first": ([MAP, LOCK], [], [MAP, STORE]),
           "written": ([MAP, LOCK], [], [WRITE]), "mapped_first": ([MAP, LOCK], [MAP], [STORE])}


@each_way
@pytest.mark.parametrize("case", UPDATES)
def test_two_machines_that_lock_their_own_records_of_a_mapped_page_keep_both(lab, how, case):
    """P12, P44."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("printf -- -------- >table")
    first, before, after = ("\n".join(steps) for steps in UPDATES[case])
    holder = start_paused(office, how, f"""import select
at, record = 0, b"AAAA"\n{OPEN}\n{first}\n{STORE}
print("ready", flush=True)
while not select.select([0], [], [], 0)[0]: {STORE}
os.fsync(file)""")
    other = start_paused(centre, how, f"""at, record = 4, b"BBBB"\n{OPEN}\n{before}
try: waited = fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 4, at)
except BlockingIOError: waited = [pause(), {LOCK}]
{after}
os.fsync(file), waited or pause()""")
    other.tell(), finish(holder), other.finish()
    assert centre.plain("cat table").output == "AAAABBBB"


@each_way
@pytest.mark.parametrize("other", [f"{MAP}; {STORE}", WRITE], ids=["stores", "writes"])
@pytest.mark.parametrize("size, other_locks", [("8", "early"), ("80M", "early"), ("8", "late")])
def test_a_machine_that_locked_its_record_before_it_mapped_the_page_keeps_it_or_is_told(lab, how, other, size, other_locks):
    """P12, P44. No lock keeps the other machine out, since none was asked for with the file mapped."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(f"printf -- -------- >table; truncate -s {size} table")
    steps = [LOCK, "pause()"] if other_locks == "early" else ["pause()", LOCK]
    second = start_paused(centre, how, "\n".join(['at, record = 4, b"BBBB"', OPEN, *steps, other, "os.fsync(file)"]))
    first = start_paused(office, how, f"""import select
at, record = 0, b"AAAA"\n{OPEN}\n{LOCK}\n{MAP}\npages[::4096]\n{STORE}
print("ready", flush=True)
while not select.select([0], [], [], 0)[0]: {STORE}
os.fsync(file)""")
    second.tell(), second.finish(None), first.tell(), first.finish(None)
    saved = centre.plain("head -c 8 table").output
    for client, program, record in (office, first, "AAAA"), (centre, second, "BBBB"):
        if program.status == 0:
            assert record in saved
        else:
            assert "Input/output error" in program.errors and record.encode() in set_aside(client)


@each_way
def test_a_record_that_was_refused_is_saved_when_it_is_stored_again(lab, how):
    """P12: the page then holds just what it did at its last write-back."""
    office = lab.client("office")
    lab.volume("create", "data"), ahead(f"quota set {lab.folder} data 64KiB"), office.plain("truncate -s 1M data/table")
    job = start_paused(office, how, f"""os.chdir("data")\nat, record = 0, b"A" * (1 << 20)\n{OPEN}\n{LOCK}\n{MAP}\n{STORE}
try: pages.flush()
except OSError: pause()
first = pages\n{OPEN}\n{MAP}\n{STORE}\npages.flush(), pause()""")
    ahead(f"quota set {lab.folder} data 64MiB"), job.tell()
    assert job.read_line() == "ready\n", job.errors
    assert lab.client("centre").plain("tr -d A <data/table | wc -c").output == "0\n"
    job.tell(), job.finish(None)


@each_way
def test_one_who_has_joined_a_mapper_keeps_other_machines_out_once_that_has_gone(lab, how):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("printf -- -------- >table")
    share = "fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB, 1)"
    attempt = f'{OPEN}\ntry: {share}\nexcept BlockingIOError: print("busy")'
    first = start_paused(office, how, f"{OPEN}\n{MAP}\n{share}\npause()")
    second = start_paused(office, how, f"{OPEN}\n{share}\n{MAP}\npause()")
    finish(first)
    assert start(centre, how, attempt).finish().output == "busy\n"
    finish(second)
    assert start(centre, how, attempt).finish().output == ""


LMDB = """from ctypes import *
lmdb, env, txn, table = CDLL("liblmdb.so.0"), c_void_p(), c_void_p(), c_uint()
class Value(Structure): _fields_ = [("size", c_size_t), ("data", c_char_p)]
def connect():
    lmdb.mdb_env_create(byref(env))
    if error := lmdb.mdb_env_open(env, b".", 0, 0o666): lmdb.mdb_env_close(env)
    return error
def put(key):
    value = byref(Value(len(key), key))
    assert not (lmdb.mdb_txn_begin(env, None, 0, byref(txn)) or lmdb.mdb_dbi_open(txn, None, 0, byref(table))
                or lmdb.mdb_put(txn, table, value, value, 0) or lmdb.mdb_txn_commit(txn))
def count():
    lmdb.mdb_env_stat(env, status := (c_size_t * 5)())
    return status[4]
"""
FIRST = LMDB + 'assert not connect()\nput(b"a"), pause(), put(b"b"), pause()'
# The pause is as close to the wait for the lock as a program can tell of.
SECOND = LMDB + 'import errno\npause()\nwhile error := connect(): assert error == errno.ENOLCK, error\nput(b"c"), print(count())'


@needs_lmdb
@pytest.mark.lab(settings=['lock_lease = "15s"'])
@each_way
@pytest.mark.parametrize("end", ["closes", "is lost"])
def test_lmdb_keeps_every_commit_as_it_passes_to_another_machine(lab, how, end):
    office, centre = lab.client("office"), lab.client("centre")
    first, second = start_paused(office, how, FIRST), start_paused(centre, how, SECOND)
    second.tell(), first.tell()
    assert first.read_line() == "ready\n", first.errors
    if end == "closes":
        finish(first)
    else:
        office.daemon("kill"), first.kill()
    assert second.finish(timeout=120).output == "3\n"


@needs_lmdb
@each_way
def test_lmdb_keeps_a_database_to_the_machine_that_has_waited_for_it(lab, how):
    """P44. That opener locks before it maps the lock file, and a writer never locks again."""
    office, centre = lab.client("office"), lab.client("centre")
    first, second = start_paused(office, how, FIRST), start_paused(centre, how, SECOND + "\npause()")
    second.tell(), first.tell()
    assert first.read_line() == "ready\n", first.errors
    finish(first)
    assert second.read_line() == "3\n", second.errors
    joiner = start(office, "start_plain", 'fcntl.lockf(os.open("lock.mdb", os.O_RDWR), fcntl.LOCK_SH | fcntl.LOCK_NB, 1)')
    assert "BlockingIOError" in joiner.finish(1).errors
    finish(second)


def test_a_wait_to_join_lmdb_keeps_other_machines_out_though_its_call_cannot_be_seen(lab):
    """P44. So it is under Yama, and here for an undumpable program."""
    lab.launcher = ["setpriv", "--bounding-set=-sys_ptrace"] * (os.geteuid() == 0)
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(": >lock.mdb")
    lock = 'fcntl.lockf(os.open("lock.mdb", os.O_RDWR | os.O_CREAT), fcntl.LOCK_SH{}, 1)'
    hide = "import ctypes\nctypes.CDLL(None).prctl(4, 0, 0, 0, 0)\n"
    first = start_paused(office, "start_plain", hide + lock.format("") + ", pause()")
    assert "BlockingIOError" in start(centre, "start_plain", lock.format(" | fcntl.LOCK_NB")).finish(1).errors
    finish(first)


@needs_lmdb
def test_lmdb_keeps_every_commit_of_machines_that_take_turns(lab):
    """P44."""
    clients = [lab.client(name, "2ms") for name in ("office", "centre", "home")]
    writer = LMDB + """pause()
for turn in range(3):
    assert not connect()
    for key in range(5): put(f"{os.getpid()} {turn} {key}".encode())
    lmdb.mdb_env_close(env)"""
    writers = [start_paused(client, how, writer) for client in clients for how in ("start", "start_plain")]
    for one in writers:
        one.tell()
    for one in writers:
        one.finish(timeout=100)
    assert start(clients[0], "start_plain", LMDB + "connect(), print(count())").finish().output == "90\n"


@each_way
def test_machines_share_a_lock_on_the_first_byte_of_a_file_that_is_not_lmdbs(lab, how):
    sharer = 'fcntl.lockf(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_SH, 1), pause()'
    for holder in [start_paused(lab.client(name), how, sharer) for name in ("office", "centre")]:
        finish(holder)
