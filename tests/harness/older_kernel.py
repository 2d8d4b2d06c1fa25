"""older_kernel.py FEATURE COMMAND...: runs a command under a seccomp filter that withholds a feature of the kernel.

Each gets the error that an older Linux gives. What a call does when it succeeds, and the FUSE protocol, stay as they are."""
import ctypes
import errno
import os
import struct
import sys

LOAD, IF_EQUAL, IF_AT_LEAST, IF_ANY_BIT, GIVE = 0x20, 0x15, 0x35, 0x45, 0x06
ALLOW, FAIL = 0x7fff0000, 0x50000
MADVISE, SECCOMP = 28, 317


def calls(test, number):
    return [(LOAD, 0, 0, 0), (test, 0, 1, number), (GIVE, 0, 0, FAIL | errno.ENOSYS)]


def argument(number, index, test, value):
    return [(LOAD, 0, 0, 0), (IF_EQUAL, 0, 3, number), (LOAD, 0, 0, 16 + 8 * index), (test, 0, 1, value),
            (GIVE, 0, 0, FAIL | errno.EINVAL)]


def calls_from(number):
    """The numbers of the runtime's own calls are far beyond the kernel's."""
    return [(LOAD, 0, 0, 0), (IF_AT_LEAST, 2, 0, 1024), *calls(IF_AT_LEAST, number)[1:]]


NEEDS = {
    "seccomp filters": calls(IF_EQUAL, SECCOMP),
    "SECCOMP_FILTER_FLAG_TSYNC_ESRCH": argument(SECCOMP, 1, IF_ANY_BIT, 16),
    "pidfd_send_signal": calls(IF_EQUAL, 424),
    "pidfd_open": calls(IF_EQUAL, 434),
    "close_range": calls(IF_EQUAL, 436),
    "openat2": calls(IF_EQUAL, 437),
    "faccessat2": calls(IF_EQUAL, 439),
    "epoll_pwait2": calls(IF_EQUAL, 441),
    "MADV_POPULATE_WRITE": argument(MADVISE, 2, IF_EQUAL, 23),
}
RELEASES = {
    "4.18": calls_from(335) + argument(MADVISE, 2, IF_AT_LEAST, 20) + argument(SECCOMP, 1, IF_AT_LEAST, 8),
    "5.14": calls_from(448) + calls(IF_EQUAL, 335) + calls(IF_EQUAL, 336) + argument(MADVISE, 2, IF_AT_LEAST, 24) +
    argument(SECCOMP, 1, IF_AT_LEAST, 32),
}


def launcher(feature):
    """The words before a command. `feature` is a key of NEEDS or of RELEASES."""
    return ["/usr/bin/python3", "-BIS", __file__, feature]


if __name__ == "__main__":
    program = [*(NEEDS | RELEASES)[sys.argv[1]], (GIVE, 0, 0, ALLOW)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in program))
    libc = ctypes.CDLL(None, use_errno=True)
    if os.geteuid() != 0:  # this also keeps fusermount3 from mounting
        assert libc.prctl(38, 1, 0, 0, 0) == 0
    assert libc.prctl(22, 2, struct.pack("HP", len(program), ctypes.addressof(code))) == 0, os.strerror(ctypes.get_errno())
    os.execvp(sys.argv[2], sys.argv[2:])
