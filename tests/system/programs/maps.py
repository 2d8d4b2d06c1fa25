"""maps.py WHAT PATH [HOW]: uses a writable shared mapping of a new file."""
import contextlib
import ctypes
import mmap
import os
import resource
import signal
import subprocess
import sys
import threading
import time

PATH, SIZE = sys.argv[2], 3 * 4096
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def guess():
    os.path.exists("absent")


def create(path=PATH):
    file = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o644)
    os.ftruncate(file, SIZE)
    return file


def mapped(path=PATH):
    """With no descriptor left, as Java has it."""
    file = create(path)
    address = libc.mmap(None, SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, 0)
    os.close(file)
    pages = (ctypes.c_char * SIZE).from_address(address)
    pages[:5] = b"first"
    return pages


def stores_a_guess(ending):
    pages = mapped()
    print("ready"), os.read(0, 1)
    value = os.read(os.open("header", os.O_RDONLY), 99).strip()
    if value.startswith(b"stale"):
        libc.prctl(15, b"guessed")
        pages[8000:8001 + len(value)] = value + b"!"
        libc.prctl(15, b"stored"), os.read(0, 1)
    pages[4090:4090 + len(value)] = value
    print(value.decode())
    pages[SIZE - 4:] = b"last"
    if ending == "unmap":
        libc.munmap(pages, SIZE)
    if ending == "exec":
        os.execv("/bin/true", ["true"])
    if ending == "terminate":
        os.kill(os.getpid(), signal.SIGTERM)


def stores_late():
    pages = mapped()
    print("ready"), os.read(0, 1), guess()
    pages[:5] = b"later"


def answers(meanwhile):
    def answer():
        while pages[100] != b"\1":
            pass
        pages[101] = b"\2"
    pages = mapped()
    guess(), print("ready")
    if meanwhile == "reads":
        os.read(0, 1)
    if meanwhile == "waits_in_a_thread":
        return threading.Thread(target=answer).start()
    answer()


def counts():
    """Each thread counts in the mapping and in a variable."""
    def count(at):
        cell = ctypes.c_long.from_buffer(pages, at)
        while not done.is_set():
            cell.value += 1
            totals[at] += 1
    pages, done, totals = mapped(), threading.Event(), {8: 0, 5000: 0}
    threads = [threading.Thread(target=count, args=[at]) for at in totals]
    for thread in threads:
        thread.start()
    guess(), print("ready"), os.read(0, 1), guess(), done.set()
    for thread in threads:
        thread.join()
    text = open(PATH, "rb").read()
    print(all(int.from_bytes(text[at:at + 8], "little") == total for at, total in totals.items()))


def stores_and_spins():
    pages = mapped()
    os.write(1, b"%d\n" % int(os.readlink("/proc/self")))
    pages[9:13] = b"late"
    while True:
        pass


def stores_after_a_guess():
    pages = mapped()
    guess(), print(int(os.readlink("/proc/self")))
    pages[9:13] = b"late"
    while True:
        pass


def counts_without_calls():
    def count(at):
        cell = ctypes.c_long.from_buffer(pages, at)
        while pages[100] == b"\0":
            cell.value += 1
            totals[at] += 1
    pages, totals = mapped(), {8: 0, 5000: 0}
    other = threading.Thread(target=count, args=[5000])
    other.start(), guess(), print(int(os.readlink("/proc/self"))), count(8), other.join()
    print(*totals.values())


def watches():
    view = mmap.mmap(os.open(PATH, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    print("ready")
    while view[:3] != b"new":
        pass


def hears_of_a_write(how):
    """A child learns of a write through other memory, and so without a call."""
    os.write(create(), b"old")
    flag, view = mmap.mmap(-1, 2), mmap.mmap(os.open(PATH, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    if (child := os.fork()) == 0:
        flag[0] = 1
        while not flag[1]:
            pass
        os._exit(print(view[:3].decode()) or 0)
    view.close()
    while not flag[0]:
        time.sleep(0.01)
    if how == "stopped":
        os.kill(child, signal.SIGSTOP), os.waitpid(child, os.WUNTRACED)
    os.write(os.open(PATH, os.O_WRONLY), b"new")
    flag[1] = 1
    os.kill(child, signal.SIGCONT), os.wait()


def switches_stack():
    """Runs a function on a stack in a shared mapping, which the guess has just had write-protected."""
    pages, here, there = mapped(), *(ctypes.create_string_buffer(2048) for _ in "12")
    libc.getcontext(there)
    (ctypes.c_void_p * 5).from_buffer(there)[1:] = ctypes.addressof(here), ctypes.addressof(pages), 0, SIZE
    libc.makecontext(there, libc.sync_file_range, 0), guess(), libc.swapcontext(here, there)
    print("back")


def shares_a_guess(how):
    """A child watches memory that its parent stores a guess in, in one way or another."""
    pages = mmap.mmap(create(), 0)
    if os.fork() == 0:
        while not pages[10]:
            time.sleep(0.02)
        os._exit(print(pages[:11].decode()) or 0)
    signal.signal(signal.SIGUSR1, lambda *_: None)
    print("ready"), os.read(0, 1)
    header = os.open("header", os.O_RDONLY)
    value = os.pread(header, 11, 0)
    libc.prctl(15, b"guessed")
    if how == "blocked":
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGSEGV])
    if how == "read":
        with open(header, "rb", 0) as file:
            file.readinto(memoryview(pages)[:11])
    elif how == "child":
        os.fork() or os._exit(pages.write(value) * 0)
    elif how == "thread":
        threading.Thread(target=pages.write, args=[value]).start()
    else:
        pages.write(value)
    os.wait()


def fills_a_semaphore():
    pages = mmap.mmap(create(), 32)
    if os.fork() == 0:
        os._exit(0)
    os.wait(), os.path.exists("absent too")
    print(libc.getrandom(ctypes.byref(ctypes.c_char.from_buffer(pages)), 32, 0))


def is_stopped(by):
    ready, tell = os.pipe()
    if not (child := os.fork()):
        pages = mapped()
        guess(), os.write(tell, b"x")
        pages[5] = b"!"
        if by == "itself":
            os.kill(os.getpid(), signal.SIGSTOP)
        time.sleep(200)
    os.read(ready, 1)
    if by == "parent":
        os.kill(child, signal.SIGSTOP)
    if by == "outsider":
        print(child)
    os.waitpid(child, os.WUNTRACED)
    print(mmap.mmap(os.open(PATH, os.O_RDWR), 0)[:5].decode())
    os.kill(child, signal.SIGKILL)


def needs_a_checkpoint_to_map():
    """Mapping through the mount needs the offset, which a child has moved under a guess."""
    file, locked = create(), 0x2000
    if not (child := os.fork()):
        while True:
            guess(), os.lseek(file, 1, os.SEEK_CUR), time.sleep(0.01)
    end = time.monotonic() + 0.3
    while time.monotonic() < end:
        pass
    address = libc.mmap(None, SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | locked, file, 0)
    pages = (ctypes.c_char * SIZE).from_address(address)
    os.kill(child, signal.SIGKILL), os.wait()
    print(pages[0]), guess(), os.pwrite(file, b"x", 0), print(pages[0])


def fills_a_hole():
    os.ftruncate(file := create(), 1 << 20)
    pages = mmap.mmap(file, 0)
    guess()
    pages[1 << 19] = 1
    print(os.lseek(file, 0, os.SEEK_DATA) <= 1 << 19)


def dies_with_a_mutex():
    pages, kind = mapped(), ctypes.byref(ctypes.c_long())
    libc.pthread_mutexattr_init(kind), libc.pthread_mutexattr_setpshared(kind, 1), libc.pthread_mutexattr_setrobust(kind, 1)
    guess(), libc.pthread_mutex_init(pages, kind), libc.pthread_mutex_lock(pages), guess()
    os._exit(0)


def agrees():
    def child(text):
        subprocess.run([sys.executable, "-IS", "-c", f"import mmap, os; file = os.open({PATH!r}, os.O_RDWR); {text}"], check=True)

    def forked():
        if os.fork() == 0:
            pages[7] = 70
            os._exit(0)
        os.wait()

    def between_stores():
        pages[1] = 1
        child("os.pwrite(file, b'middle', 9)")
        pages[30] = 2

    def twice():
        with mmap.mmap(file, 0) as again:
            again[3] = 33
            print(pages[3])

    def spawned():
        os.waitpid(os.posix_spawn("/bin/echo", ["echo", "hi"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 1, PATH, os.O_WRONLY, 0)]), 0)

    def alarmed():
        if os.fork() == 0:
            own = mapped(PATH + "2")
            guess(), signal.setitimer(signal.ITIMER_VIRTUAL, 0.05)
            own[9] = b"!"
            while True:
                pass
        os.wait(), print(open(PATH + "2", "rb").read(10))

    def flagged():
        """The child hears of a store through other memory."""
        flag, other = mmap.mmap(-1, 1), create(PATH + "2")
        if os.fork() == 0:
            while flag[0] == 0:
                pass
            print(os.pread(other, 1, 0))
            os._exit(flag.write_byte(2) or 0)
        with mmap.mmap(other, 0) as own:
            own[0], flag[0] = 65, 1
            while flag[0] == 1:
                pass
        os.wait(), os.close(other)

    def protected():
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(pages)))
        for _ in range(10):
            libc.mprotect(address, SIZE, 0), guess(), libc.mprotect(address, SIZE, mmap.PROT_READ | mmap.PROT_WRITE)
            pages[20] += 1

    def viewed():
        with open(PATH) as again, mmap.mmap(again.fileno(), 0, prot=mmap.PROT_READ) as view:
            pages[21] = 21
            print(view[21])

    def timed():
        os.utime(file, (5, 5))
        pages[5000] = 1
        print(os.fstat(file).st_mtime > 5)

    def crowded():
        limits, taken = resource.getrlimit(resource.RLIMIT_NOFILE), []
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))
        with contextlib.suppress(OSError):
            while True:
                taken.append(os.dup(0))
        forked(), list(map(os.close, taken))

    def shrunk():
        os.ftruncate(file, SIZE - 9), os.ftruncate(file, SIZE)

    for use in (lambda: os.pwrite(file, b"written", 2), lambda: child("print(os.pread(file, 40, 0))"), between_stores, forked, twice,
                lambda: child("mmap.mmap(file, 0)[8] = 80"), lambda: pages.resize(2 * SIZE), lambda: pages.flush(), shrunk,
                spawned, alarmed, timed, crowded, flagged, viewed, protected,
                lambda: pages.madvise(mmap.MADV_DONTNEED), lambda: os.posix_fallocate(file, 0, 4 * SIZE)):
        file = create()
        with mmap.mmap(file, 0) as pages:
            guess()
            pages[:6], pages[SIZE - 3:] = b"stored", b"end"
            use(), guess()
            pages[35] = 35
            print(pages[:40], pages[SIZE - 3:SIZE], os.pread(file, 40, 0))
        os.close(file)
        print(open(PATH, "rb").read().replace(b"\0", b""))


globals()[sys.argv[1]](*sys.argv[3:])
