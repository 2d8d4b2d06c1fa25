"""Users of a shared host use one file at once, each through a cache and a stream of writes of their own."""
import subprocess

import pytest
from harness import PYTHON
from harness.own_disks import needs_root
from harness.rigs.host import ALICE, Login

pytestmark = needs_root


@pytest.fixture
def centre(lab):
    centre = lab.client("centre", user="0:0")
    centre.plain("chmod 777 .; install -m 666 /dev/null file")
    return centre


def race(lab, *programs):
    """Each is another user's. Returns their outputs."""
    host = lab.shared_host("farm", rtt="2ms")
    start = "import ctypes, mmap, os\nfile = os.open('file', os.O_RDWR)\nprint(flush=True), input()\n"
    users = [Login(host, ALICE + number).start(f'exec {PYTHON} -c "{start}{program}"', stdin=subprocess.PIPE)
             for number, program in enumerate(programs)]
    for user in users:
        user.read_line()
    for user in users:
        user.tell()
    return [user.finish().output.strip() for user in users]


def test_a_mutex_in_a_mapping_keeps_users_apart(lab, centre):
    centre.plain("truncate -s 4096 file")
    count = """view, libc = mmap.mmap(file, 0), ctypes.CDLL(None)
mutex, counter = ctypes.c_int.from_buffer(view), ctypes.c_int.from_buffer(view, 64)
for turn in range(2000):
    libc.pthread_spin_lock(ctypes.byref(mutex)); counter.value += 1; libc.pthread_spin_unlock(ctypes.byref(mutex))
    if turn % 200 == 0: view.flush()
view.flush()"""
    centre.plain(r"printf '\1' 1<>file")  # a free spin lock on x86-64
    race(lab, count, count, count)
    assert int.from_bytes((centre.mount / "file").read_bytes()[64:68], "little") == 6000


def test_one_users_writes_and_anothers_stores_to_the_same_pages_are_all_kept(lab, centre):
    centre.plain("truncate -s 6000 file")
    store = """view = mmap.mmap(file, 0)
for at in range({}, 6000, 30):
    view[at] = 1
    if at % 7 == 0: view.flush()
view.flush()"""
    write = "for at in range(20, 6000, 30): os.pwrite(file, bytes([1]), at)\nos.fsync(file)"
    look = "for _ in range(100): assert len(open('file', 'rb').read()) == os.stat('file').st_size == 6000"
    race(lab, store.format(0), store.format(10), write, look)
    assert (centre.mount / "file").read_bytes() == (b"\1" + bytes(9)) * 600


def test_a_follower_reads_each_line_of_other_users_appends_once_and_no_zeros(lab, centre):
    append = "log = os.open('file', os.O_WRONLY | os.O_APPEND)\nfor n in range(150): os.write(log, b'{}%03d.' % n)\nos.close(log)"
    follow = "log, seen = os.open('file', 0), b''\nwhile len(seen) < 1500: seen += os.read(log, 9999)\nprint(seen.decode())"
    look = "while os.stat('file').st_size < 1500: pass"
    seen = race(lab, append.format("a"), append.format("b"), follow, look)[2]
    assert seen == (centre.mount / "file").read_text()
    for user in "ab":
        assert [line for line in seen.split(".") if line.startswith(user)] == [f"{user}{n:03}" for n in range(150)]


def test_stores_to_a_growing_mapping_outlast_other_users_looks(lab, centre):
    grow = """for pages in range(1, 61):
    os.ftruncate(file, pages * 4096)
    (view := mmap.mmap(file, 0))[-1] = 1
view.flush()"""
    look = "while os.stat('file').st_size < 60 * 4096: os.access('file', os.R_OK), os.fstat(file)"
    race(lab, grow, look, look)
    assert (centre.mount / "file").read_bytes() == (bytes(4095) + b"\1") * 60
