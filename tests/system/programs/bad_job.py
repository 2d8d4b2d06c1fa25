"""Speaks to a client daemon's socket as a job would, but badly: bad_job.py FOLDER WHAT VERSION"""
import os
import socket
import struct
import sys

JOB_HELLO, WANT, ASK_STATUS = 0, 2, 6
JOB_WELCOME = 0
LOCAL_PROTOCOL_VERSION = int(sys.argv[3])


def number(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def text(value):
    return number(len(value)) + value


def frame(*parts):
    body = b"".join(number(part) if isinstance(part, int) else text(part) for part in parts)
    return struct.pack("<I", len(body)) + body


def greet(command=b"x"):
    daemon.sendall(frame(JOB_HELLO, LOCAL_PROTOCOL_VERSION, b"", command))
    while not (length := struct.unpack("<I", daemon.recv(4, socket.MSG_WAITALL))[0]):
        if what == "hello":  # an empty message carries one
            print("descriptor")
    body = daemon.recv(length, socket.MSG_WAITALL)
    assert body[0] == JOB_WELCOME, body


daemon = socket.socket(socket.AF_UNIX)
daemon.connect(f"/proc/self/fd/{os.open(sys.argv[1], os.O_PATH)}/socket")
what = sys.argv[2]
try:
    if what == "long-name":  # a fresh look-up in the root of a name that just fits the socket's largest message
        greet()
        daemon.sendall(frame(WANT, 1, 1, 1, 1, b"x" * (2**25 - 16), 0, 0, 0, 0, 0, b""))
    elif what == "hello":
        greet()
    elif what == "unread":  # each answer repeats the command, and none is read
        greet(b"x" * 2**20)
        daemon.settimeout(5)
        daemon.sendall(frame(ASK_STATUS) * 1000)
except OSError:
    pass
print("sent", flush=True)
sys.stdin.read()
