"""What the programs in process_cases.py and faultless_cases.py share."""
import ctypes
import errno
import os
import socket
import struct
import time

libc = ctypes.CDLL(None, use_errno=True)
WORD = ctypes.create_string_buffer(b"old", 8)


def attempt(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def say(*words):
    os.write(1, (" ".join(map(str, words)) + "\n").encode())


def step():
    """Waits for the test's next line."""
    while os.read(0, 1) not in (b"\n", b""):
        pass


def guess():
    os.path.exists(f"absent-{time.monotonic_ns()}")


def is_stale(name="header"):
    with open(name) as header:
        return "stale" in header.read()


def receive_timeout(end, seconds):
    end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", seconds, 0))
