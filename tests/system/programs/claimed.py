"""claimed.py CASE [ARGUMENT...]: uses of shared mappings, which must give on the share what they give on local disk."""
import ctypes
import fcntl
import hashlib
import mmap
import multiprocessing
import os
import random
import signal
import socket
import sqlite3
import sys
import threading

PAGE = mmap.PAGESIZE
libc = ctypes.CDLL(None, use_errno=True)


def new_file(name, size):
    file = os.open(name, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o644)
    os.ftruncate(file, size)
    return file


def digest(data):
    return hashlib.md5(data).hexdigest()


def address_of(pages, offset=0):
    return ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(pages)) + offset)


def in_child(work):
    if (child := os.fork()) == 0:
        work(), os._exit(0)
    assert os.waitpid(child, 0)[1] == 0


def only_loads():
    with open("flag", "w") as file:
        file.write("ab")
    view = mmap.mmap(os.open("flag", os.O_RDWR), 0, prot=mmap.PROT_READ)
    for i in range(30):
        os.mkdir(f"folder{i}"), os.stat(f"folder{i}"), view[0]
    print(view[:])


def mixes_calls_and_stores():
    """Each step is checked against a bytearray."""
    chance, model = random.Random(1), bytearray(70 * PAGE + 100)
    file = new_file("mixed", len(model))
    pages, view = mmap.mmap(file, 0), mmap.mmap(file, 0, prot=mmap.PROT_READ)

    def store(start, data):
        pages[start:start + len(data)] = data

    for step in range(250):
        start = chance.randrange(len(model))
        data = chance.randbytes(min(chance.choice([1, 8, 5000, 70000]), len(model) - start))
        choice = chance.randrange(8)
        if choice < 5:
            [store, store, lambda *_: os.pwrite(file, data, start), lambda *_: in_child(lambda: store(start, data)),
             lambda *_: in_child(lambda: os.pwrite(file, data, start))][choice](start, data)
            model[start:start + len(data)] = data
        elif choice == 5:
            size = chance.randrange(1, 90 * PAGE)
            view.close(), pages.resize(size)
            view, model = mmap.mmap(file, 0, prot=mmap.PROT_READ), model[:size].ljust(size, b"\0")
        elif choice == 6:
            fcntl.flock(file, fcntl.LOCK_EX), pages.flush(), fcntl.flock(file, fcntl.LOCK_UN)
        assert chance.choice([lambda: pages[:], lambda: view[:], lambda: os.pread(file, 1 << 20, 0)])() == model, step
    print(digest(model))


def passes_pointers():
    pages, other = mmap.mmap(new_file("buffers", 80 * PAGE), 0), new_file("other", 0)
    view = memoryview(pages)
    pages[:6], pages[PAGE - 3:PAGE + 3] = b"first\0", b"other\0"
    os.write(other, view[:70 * PAGE]), os.writev(other, [b"<", view[:5], b">"])
    near, far = socket.socketpair()
    near.send(view[:5]), far.recv_into(view[50 * PAGE - 2:50 * PAGE + 3])
    os.lseek(other, 0, os.SEEK_SET)
    libc.read(other, address_of(pages, 60 * PAGE + 1), 2 * PAGE)
    print(libc.access(address_of(pages, PAGE - 3), os.R_OK), digest(pages), digest(os.pread(other, 1 << 20, 0)))


def protects_and_unmaps_parts():
    pages = mmap.mmap(new_file("parts", 8 * PAGE), 0)
    pages[0] = pages[5 * PAGE] = 1
    libc.mprotect(address_of(pages, 5 * PAGE), PAGE, mmap.PROT_READ)
    if (child := os.fork()) == 0:
        pages[5 * PAGE] = 2
    print(signal.Signals(os.WTERMSIG(os.waitpid(child, 0)[1])).name)
    libc.mprotect(address_of(pages, 5 * PAGE), PAGE, mmap.PROT_READ | mmap.PROT_WRITE)
    libc.munmap(address_of(pages, PAGE), PAGE), pages.madvise(mmap.MADV_DONTNEED, 0, PAGE)
    pages[5 * PAGE] += 2
    print(pages[0], pages[5 * PAGE])


def touches_little_of_much():
    pages = mmap.mmap(new_file("sparse", 64 << 30), 0)
    for i in range(20):
        pages[i * (3 << 30) + i] = i + 1
    print([os.pread(os.open("sparse", os.O_RDONLY), 1, i * (3 << 30) + i) for i in range(20)])
    os.remove("sparse")


def fill_row(row):
    with open("array", "r+b") as file, mmap.mmap(file.fileno(), 0) as array:
        array[row * 10000:(row + 1) * 10000] = bytes([row]) * 10000


def shares_with_a_pool():
    array = mmap.mmap(new_file("array", 24 * 10000), 0)
    with multiprocessing.Pool(3) as pool:
        pool.map(fill_row, range(24), 1)
    print(digest(array))


def has_threads_that_block_signals():
    go, words = threading.Event(), []

    def count(index):
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals()), ready.release(), go.wait()
        for step in range(2000):
            words[0][index * 512] += 1
            if step % 500 == 0:
                os.mkdir(f"step{index}-{step}")

    ready, threads = threading.Semaphore(0), [threading.Thread(target=count, args=[index]) for index in range(3)]
    for thread in threads:
        thread.start(), ready.acquire()
    words.append(memoryview(mmap.mmap(new_file("counters", 3 * PAGE), 0)).cast("Q")), go.set()
    for thread in threads:
        thread.join()
    print(words[0][::512].tolist())


def insert(worker):
    database = sqlite3.connect("wal.db", timeout=100, isolation_level=None)
    for row in range(10):
        database.execute("insert into rows values(?, ?)", (worker, row))


def writes_ahead_log():
    database = sqlite3.connect("wal.db", isolation_level=None)
    database.execute("pragma journal_mode = wal"), database.execute("create table rows(worker, row)"), database.close()
    with multiprocessing.Pool(3) as pool:
        pool.map(insert, range(3), 1)
    print(sqlite3.connect("wal.db").execute("select count(*), sum(worker * row) from rows").fetchall())


def writes_lmdb():
    lmdb, environment, transaction, table = ctypes.CDLL("liblmdb.so.0"), ctypes.c_void_p(), ctypes.c_void_p(), ctypes.c_uint()

    class Value(ctypes.Structure):
        _fields_ = [("size", ctypes.c_size_t), ("data", ctypes.c_char_p)]

    def put_rows(worker):
        assert lmdb.mdb_env_create(ctypes.byref(environment)) == 0
        assert lmdb.mdb_env_set_mapsize(environment, ctypes.c_size_t(1 << 40)) == 0
        assert lmdb.mdb_env_open(environment, b"lmdb", 0, 0o644) == 0
        for row in range(20):
            assert lmdb.mdb_txn_begin(environment, None, 0, ctypes.byref(transaction)) == 0
            assert lmdb.mdb_dbi_open(transaction, None, 0, ctypes.byref(table)) == 0
            key = Value(6, b"%03d%03d" % (worker, row))
            assert lmdb.mdb_put(transaction, table, ctypes.byref(key), ctypes.byref(key), 0) == 0
            os.mkdir(f"lmdb/{worker}-{row}")
            assert lmdb.mdb_txn_commit(transaction) == 0

    os.mkdir("lmdb")
    workers = [multiprocessing.Process(target=put_rows, args=[worker]) for worker in range(2)]
    [worker.start() for worker in workers], [worker.join() for worker in workers]
    put_rows(2), lmdb.mdb_env_stat(environment, counts := (ctypes.c_size_t * 5)())
    print(counts[4])


def robust_mutex():
    pages, attributes = mmap.mmap(new_file("mutex", PAGE), 0), ctypes.create_string_buffer(8)
    libc.pthread_mutexattr_init(attributes), libc.pthread_mutexattr_setpshared(attributes, 1)
    libc.pthread_mutexattr_setrobust(attributes, 1), libc.pthread_mutex_init(address_of(pages), attributes)
    return pages


def outlives_holders_of_a_mutex():
    for ending in [lambda: os._exit(0), lambda: os.kill(os.getpid(), signal.SIGKILL), signal.pause]:
        pages, (told, tell) = robust_mutex(), os.pipe()
        if (child := os.fork()) == 0:
            libc.pthread_mutex_lock(address_of(pages)), os.write(tell, b"."), ending()
        os.read(told, 1)
        if ending == signal.pause:
            pages[100], os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)
        print(os.strerror(libc.pthread_mutex_trylock(address_of(pages))))
        libc.pthread_mutex_consistent(address_of(pages)), libc.pthread_mutex_unlock(address_of(pages)), os.remove("mutex")


def touches_beyond_the_end():
    file = new_file("short", 3 * PAGE)
    pages = mmap.mmap(file, 0)
    pages[2 * PAGE] = pages[20] = 1
    os.ftruncate(file, 10)
    if (child := os.fork()) == 0:
        pages[2 * PAGE], os._exit(0)
    print(signal.Signals(os.WTERMSIG(os.waitpid(child, 0)[1])).name, pages[20])
    os.ftruncate(file, 3 * PAGE), print(pages[2 * PAGE])


def lets_the_kernel_store():
    pages = mmap.mmap(new_file("kernels", PAGE), 0)
    pages[0] = 7
    libc.uname(address_of(pages, 100)), print(pages[0], pages[100:105])


globals()[sys.argv[1]](*sys.argv[2:])
