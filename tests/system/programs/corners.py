"""corners.py CASE FOLDER: rare uses of common calls. Each prints the same in a job as outside one."""
import ctypes
import fcntl
import mmap
import os
import resource
import signal
import sys

LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p
MIB = 1 << 20
PATH = f"{sys.argv[2]}/{sys.argv[1]}"


def guess():
    os.path.exists("absent")


def save():
    """A call that waits for all that the job has written."""
    LIBC.syncfs(os.memfd_create("nothing"))


def attempt(call, *arguments):
    guess()
    try:
        print(call(*arguments))
    except OSError as error:
        print(error.strerror)


def in_child(work):
    if not (child := os.fork()):
        try:
            work()
        finally:
            os._exit(0)
    return child


def long_read():
    guess()
    file = os.open(PATH, os.O_RDWR | os.O_CREAT)
    print(os.write(file, b"x" * 3 * MIB), len(os.pread(file, 4 * MIB, 1)))


def long_vectors():
    guess()
    file = os.open(PATH, os.O_RDWR | os.O_CREAT)
    parts = [letter * size for letter, size in [(b"a", 3), (b"b", 5 * MIB), (b"", 0), (b"c", MIB)]]
    print(os.writev(file, parts), os.pwritev(file, parts, 1), os.lseek(file, 0, os.SEEK_CUR))
    rooms = [bytearray(size) for size in (5 * MIB, 1, 2 * MIB, 1)]
    print(os.preadv(file, rooms, 2), os.lseek(file, 0, os.SEEK_SET), os.readv(file, rooms))
    print([(room.count(b"a"), room.count(b"b"), room.count(b"c")) for room in rooms])


def locks_outlast_other_calls():
    def try_lock():
        try:
            fcntl.lockf(os.open(PATH, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
            print("free")
        except OSError:
            print("locked")

    fcntl.lockf(os.open(PATH, os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    for call in lambda: os.truncate(PATH, 5), lambda: os.close(os.open(PATH, os.O_PATH)):
        call()
        os.waitpid(in_child(try_lock), 0)
    print(os.stat(PATH).st_size)


def direct_write():
    os.close(os.open(PATH, os.O_WRONLY | os.O_CREAT))
    save(), guess()
    file = os.open(PATH, os.O_RDWR | os.O_DIRECT)
    print(os.write(file, mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)))


def allocating_beside_a_writer():
    def allocate():
        for _ in range(2000):
            os.posix_fallocate(file, 0, os.fstat(file).st_size + 1)

    file = os.open(PATH, os.O_RDWR | os.O_CREAT | os.O_APPEND)
    child, written = in_child(allocate), 0
    while not os.waitpid(child, os.WNOHANG)[0] and written < 200_000:
        written += os.write(file, b"xxxx")
    print("lost", written - os.pread(file, MIB, 0).count(b"x"))


def reading_without_a_free_descriptor():
    with open(PATH, "w") as file:
        file.write("text")
    save()
    file = os.open(PATH, os.O_RDONLY)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    try:
        while True:
            os.dup(file)
    except OSError:
        print(os.read(file, 9), ctypes.string_at(LIBC.mmap(None, 4, mmap.PROT_READ, mmap.MAP_PRIVATE, file, 0), 4))


def names_of_descriptors():
    guess()
    for file in os.open(PATH, os.O_WRONLY | os.O_CREAT), os.open(PATH, os.O_RDONLY):
        print(os.readlink(f"/proc/self/fd/{file}") == os.path.abspath(PATH))


def size_limit():
    signal.signal(signal.SIGXFSZ, lambda *_: print("signal"))
    file, appender = os.open(PATH, os.O_RDWR | os.O_CREAT), os.open(PATH, os.O_WRONLY | os.O_APPEND)
    os.write(file, b"x" * 9000)
    resource.setrlimit(resource.RLIMIT_FSIZE, (5000, 5000))
    print(mmap.mmap(file, 0, mmap.MAP_PRIVATE)[-1])
    attempt(os.write, file, b"x")
    attempt(os.ftruncate, file, 4000)
    attempt(os.write, appender, b"x" * 2000)
    attempt(os.pwrite, file, b"xx", 4999)
    attempt(os.ftruncate, file, 5001)


def memory_limits():
    for limit in resource.RLIMIT_AS, resource.RLIMIT_DATA:
        resource.setrlimit(limit, (300 * MIB, resource.RLIM_INFINITY))
        print(resource.getrlimit(limit), os.system("ulimit -d 9000; /bin/true"), LIBC.mmap(None, 500 * MIB, 3, 0x22, -1, 0) + 1 == 1 << 64)


def copying_within_a_file():
    guess()
    file = os.open(PATH, os.O_RDWR | os.O_CREAT)
    os.write(file, b"0123456789")
    attempt(os.copy_file_range, file, file, 5, 0, 2)
    attempt(os.copy_file_range, file, file, 5, 0, 8)
    print(os.pread(file, 99, 0))


def reopening_a_pipe():
    source, _ = os.pipe()
    attempt(os.read, os.open(f"/dev/fd/{source}", os.O_RDONLY | os.O_NONBLOCK), 1)
    print(os.get_blocking(source))


globals()[sys.argv[1]]()
