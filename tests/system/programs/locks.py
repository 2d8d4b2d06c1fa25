"""locks.py CASE: rare uses of locks, in the current folder. Each prints the same in a job as outside one."""
import ctypes
import errno
import os
import signal
import struct
import subprocess
import sys
from fcntl import (F_GETLK, F_OFD_GETLK, F_OFD_SETLK, F_SETLK, F_SETLKW, F_UNLCK, F_WRLCK, LOCK_EX, LOCK_NB, LOCK_SH, LOCK_UN,
                   fcntl, flock)
from mmap import MAP_PRIVATE, MAP_SHARED, PROT_READ, PROT_WRITE

LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p
LAST = 2 ** 63 - 1


def opened(flags=os.O_RDWR):
    return os.open(sys.argv[1], flags | os.O_CREAT)


def attempt(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def try_flock(file, kind=LOCK_EX):
    return attempt(flock, file, kind | LOCK_NB)


def lock(file, command, kind, start=0, length=0):
    return attempt(lambda: struct.unpack("hhqqi", fcntl(file, command, struct.pack("hhqqi", kind, 0, start, length, 0))))


def in_child(work):
    if not (child := os.fork()):
        work()
        os._exit(0)
    return child


def show_lock_at(offset):
    os.waitpid(in_child(lambda: print(lock(opened(), F_GETLK, F_WRLCK, offset, 1)[:4])), 0)


def show_whether_free():
    print(try_flock(other := opened()))
    os.close(other)


def a_failed_upgrade_gives_up():
    one, other = opened(), opened()
    print(try_flock(one, LOCK_SH), try_flock(other, LOCK_SH), try_flock(one), try_flock(other))


def two_upgrade_at_once():
    one, other = opened(), opened()
    flock(one, LOCK_SH), flock(other, LOCK_SH)
    child = in_child(lambda: (signal.alarm(60), flock(other, LOCK_EX), flock(other, LOCK_UN)))
    flock(one, LOCK_EX), flock(one, LOCK_UN)
    print(os.waitpid(child, 0)[1])


def both_kinds_end_at_close():
    file = opened()
    flock(file, LOCK_EX), lock(file, F_OFD_SETLK, F_WRLCK), os.close(file)
    show_whether_free(), show_lock_at(0)


def a_mapping_keeps_it():
    os.write(opened(), b"text")
    for access, protection, flags in [(os.O_RDWR, PROT_READ | PROT_WRITE, MAP_SHARED), (os.O_RDONLY, PROT_READ, MAP_SHARED),
                                      (os.O_RDONLY, PROT_READ, MAP_PRIVATE), (os.O_RDWR, PROT_READ, MAP_SHARED)]:
        flock(file := opened(access), LOCK_EX)
        address = LIBC.mmap(None, 4, protection, flags, file, 0)
        os.close(file), show_whether_free()
        reader = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        reader.stdin.write(b"x"), reader.stdout.read(1)
        LIBC.munmap(ctypes.c_void_p(address), 4)
        flock(file := opened(), LOCK_EX), os.close(file)  # the mount hears of a last close a little late
        reader.communicate()


def split_and_joined():
    file = opened()
    lock(file, F_SETLK, F_WRLCK, 0, 10), lock(file, F_SETLK, F_UNLCK, 2, 2), lock(file, F_SETLK, F_WRLCK, 6, 1)
    lock(file, F_SETLK, F_WRLCK, 20, 2), lock(file, F_SETLK, F_WRLCK, 22, 2)
    for offset in 0, 2, 6, 20, 23:
        show_lock_at(offset)


def at_the_last_offset():
    file = opened()
    print(lock(file, F_SETLK, F_WRLCK, LAST, 5), lock(file, F_SETLK, F_WRLCK, 5, LAST - 4))
    show_lock_at(9)


def of_an_open_file():
    lock(opened(), F_OFD_SETLK, F_WRLCK)
    print(lock(opened(), F_OFD_GETLK, F_WRLCK))


def names_its_holder():
    """The locks are taken from the top down, and the second time one of them is split."""
    file, holder = opened(), os.getpid()

    def show(command):
        *where, pid = lock(opened(), command, F_WRLCK)
        print(where, "holder" if pid == holder else pid, flush=True)
    for kind, start, length in (F_WRLCK, 50, 5), (F_WRLCK, 10, 9), (F_UNLCK, 12, 1):
        lock(file, F_SETLK, kind, start, length)
        os.waitpid(in_child(lambda: (show(F_GETLK), show(F_OFD_GETLK))), 0)


def any_close_ends_it():
    lock(opened(), F_SETLK, F_WRLCK, 0, 4), show_lock_at(0)
    os.close(opened(os.O_RDONLY)), show_lock_at(0)
    print(lock(opened(os.O_RDONLY), F_SETLK, F_WRLCK))


def a_deadlock_is_refused():
    file, (has_locked, locks) = opened(), os.pipe()

    def wait_for(offset):
        refused = lock(file, F_SETLKW, F_WRLCK, offset, 1) == "EDEADLOCK"
        lock(file, F_SETLK, F_UNLCK)
        return refused
    lock(file, F_SETLK, F_WRLCK, 0, 1)
    child = in_child(lambda: (lock(file, F_SETLK, F_WRLCK, 1, 1), os.write(locks, b"x"), os._exit(wait_for(0))))
    os.read(has_locked, 1)
    print(wait_for(1) + os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))


globals()[sys.argv[1]]()
