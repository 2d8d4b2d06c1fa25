"""regions.py WHAT [ARGUMENT...]: processes that share memory."""
import ctypes
import mmap
import multiprocessing
import os
import signal
import sqlite3
import subprocess
import sys
import time

SIZE = 200 * 4096
libc = ctypes.CDLL(None)


def guess(number=0):
    os.path.exists(f"absent-{number}")


def memory_of(kind):
    if kind == "anonymous":
        return mmap.mmap(-1, SIZE)
    path = "mapped" if kind == "share" else f"/dev/shm/ahead-test-{os.urandom(8).hex()}"
    file = os.memfd_create("test") if kind == "memfd" else os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o600)
    os.ftruncate(file, SIZE)
    if kind == "unlinked":
        os.unlink(path)
    return mmap.mmap(file, SIZE)


def in_child(work):
    return os.fork() or os._exit(work() or 0)


def passes_a_guess(kind, how):
    """One child hears of a guess through the memory. Another shares that memory and never looks."""
    pages, told, (wait, go) = memory_of(kind), multiprocessing.Semaphore(0), os.pipe()

    def listen():
        if how == "semaphore":
            told.acquire()
        while not pages[SIZE - 1]:
            time.sleep(0.2 if how == "sleeps" else 0)
        pages[1] += 1
        with open("log", "wb", 0) as log:
            log.write(memoryview(pages)[100:111])
        libc.prctl(15, b"heard"), print(pages[100:111].decode(), pages[0], pages[1]), os.read(wait, 1)

    def stand_by():
        guess(), os.read(os.open("calm", os.O_RDONLY), 9)
        time.sleep(999)

    if kind == "share":
        pages[0], pages[SIZE - 1]  # while the mount can still fill them
    bystander, listener = in_child(stand_by), in_child(listen)
    print("ready"), os.read(0, 1)
    pages[0] += 1
    with open("header", "rb", 0) as header:
        header.readinto(memoryview(pages)[100:111])
    if how == "spawns":
        subprocess.run("true")
    pages[0] = pages[SIZE - 1] = pages[0] + 1  # from left to right, so the flag comes last
    told.release(), os.read(0, 1), os.write(go, b"."), os.waitpid(listener, 0), os.kill(bystander, signal.SIGKILL)


def stores_beside_an_outsider(path):
    """The name goes, but an outsider has mapped the file before that."""
    pages = mmap.mmap(os.open(path, os.O_RDWR), 0)
    os.unlink(path), print("ready"), os.read(0, 1)
    pages[:11] = open("header", "rb").read(11)


def writes_and_tells(memory):
    libc.shmat.restype = ctypes.POINTER(ctypes.c_char)
    flag, file = libc.shmat(int(memory), None, 0), os.open("data", os.O_WRONLY | os.O_CREAT)
    print("ready"), os.read(0, 1), os.write(file, b"data")
    flag[0] = b"!"


def is_pinned_as_an_owner():
    """It owns one region, and has yet to guess for another, when it stops being able to fault."""
    own, leased = memory_of("anonymous"), memory_of("share")
    own[0] = 1
    leased[0] = 2
    with open("mapped", "r+b", 0) as file:
        file.write(b"\3")
    guess()
    own[0] += 1
    time.sleep(0.05)  # its batch closes, and so its next guess needs a checkpoint
    signal.signal(signal.SIGSEGV, signal.SIG_IGN), print(own[0], leased[0])


def counts(kind, how):
    """Workers add to one counter under a lock, with a guess between any two steps."""
    pages, lock = memory_of(kind), multiprocessing.Lock()

    def work():
        if how == "blocked":
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        for number in range(40):
            with lock:
                count = int.from_bytes(pages[:4], "little")
                guess(number)
                pages[:4] = pages[SIZE - 4:] = (count + 1).to_bytes(4, "little")
            guess(number + 100)
        assert (signal.SIGSEGV in signal.pthread_sigmask(signal.SIG_BLOCK, [])) == (how == "blocked")

    for child in [in_child(work) for _ in range(3)]:
        assert os.waitpid(child, 0)[1] == 0
    print(int.from_bytes(pages[:4], "little"), pages[:4] == pages[SIZE - 4:])


def wakes_without_a_store():
    """Each wake-up is the only word that the waiter gets, and none may be lost."""
    pages = mmap.mmap(-1, 4096)
    word = ctypes.byref(ctypes.c_int.from_buffer(pages))

    def wait():
        for number in range(30):
            guess(number)
            assert libc.syscall(202, word, 0, 0, None) == 0

    child, woken = in_child(wait), 0
    while woken < 30:
        guess(woken), time.sleep(0.002)
        woken += libc.syscall(202, word, 1, 1)
    print(os.waitpid(child, 0)[1])


def owner_is_stopped(kind):
    pages = memory_of(kind)

    def store():
        guess()
        pages[0] = 1
        print(os.getpid())
        while not pages[1]:
            pages[2] = 1
        pages[3] = pages[1]

    child = in_child(store)
    os.read(0, 1), guess()
    pages[1] = 7
    print(pages[0]), os.waitpid(child, 0), print(pages[3])


def grows_under_a_mapping():
    """As LMDB does: the file is written by calls, and read through one large mapping."""
    file = os.open("grown", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
    libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
    view = libc.mmap(None, 8 << 20, mmap.PROT_READ, mmap.MAP_SHARED, os.open("grown", os.O_RDONLY), 0)
    print("ready"), os.read(0, 1)
    for number in range(1, 200):
        os.pwrite(file, b"%d" % number, number * 3000), guess(number)
        if number % 50 == 0:
            os.ftruncate(file, number * 1500), os.ftruncate(file, number * 3000 + 9)
            assert os.waitpid(in_child(lambda: os.pwrite(file, b"child", number) and 0), 0)[1] == 0
        assert view[:number * 3000 + 1] == os.pread(file, number * 3000 + 1, 0)
    libc.prctl(15, b"finished"), os.read(0, 1)
    print(signal.Signals(os.waitpid(in_child(lambda: view[7 << 20]), 0)[1] & 127).name)


def lease_breaks_in_a_vfork_child():
    pages, file = memory_of("share"), os.open("mapped", os.O_RDWR)
    pages[:10] = b"/bin/true\0"
    print("ready"), os.read(0, 1)
    pid, path = ctypes.c_int(), (ctypes.c_char * 10).from_buffer(pages)
    libc.posix_spawn(ctypes.byref(pid), path, None, None, (ctypes.c_char_p * 2)(b"true", None), None)
    os.waitpid(pid.value, 0), time.sleep(0.2)
    pages[0] = ord("!")
    print(os.pread(file, 4, 0).decode())


def read(number):
    return int(open(str(number)).read())


def pool():
    with multiprocessing.Pool(3) as workers:
        print("ready"), os.read(0, 1)
        total = sum(sum(workers.map(read, range(start, start + 5), 1)) for start in range(1, 41, 5))
        libc.prctl(15, b"finished"), print(total), os.read(0, 1)


def writes_database():
    def insert():
        database = sqlite3.connect("db", timeout=600, isolation_level=None)
        for _ in range(25):
            database.execute("insert into t select 1 + max(n) from t")
        database.close()

    first = sqlite3.connect("db", isolation_level=None)
    first.executescript("pragma journal_mode = wal; create table t(n); insert into t values (0)"), first.close()
    print("ready"), os.read(0, 1)
    for child in [in_child(insert) for _ in range(3)]:
        assert os.waitpid(child, 0)[1] == 0
    libc.prctl(15, b"finished")
    print(*sqlite3.connect("db").execute("select count(distinct n), max(n) from t").fetchone()), os.read(0, 1)


globals()[sys.argv[1]](*sys.argv[2:])
