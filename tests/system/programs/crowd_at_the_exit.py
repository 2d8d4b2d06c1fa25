"""Keeps the exit keeper busy until its input ends: crowd_at_the_exit.py STATE VERSION DYING"""
import contextlib
import os
import re
import socket
import struct
import sys
import threading

FOR_REQUESTS, AWAIT_DEATH, TAKE_DEATH, THREADS = 1 << 61, 1 << 56, 2 << 56, 1000


def number(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def open_exit_file(daemon):
    hello = b"\0" + number(int(sys.argv[2])) + b"\0\1x"
    daemon.sendall(struct.pack("<I", len(hello)) + hello)
    passed, length = [], 0
    while not length:
        head, more, *_ = socket.recv_fds(daemon, 4, 1)
        passed, length = passed + more, struct.unpack("<I", head)[0]
    # The job's ticket is among the last numbers of its welcome.
    for digits in re.findall(rb"[\x80-\xff]*[\0-\x7f]", daemon.recv(length, socket.MSG_WAITALL))[-12:]:
        file = os.open(f"/proc/self/fd/{passed[-1]}", os.O_RDONLY)
        with contextlib.suppress(OSError, OverflowError):
            os.pread(file, 1, sum((byte & 127) << 7 * at for at, byte in enumerate(digits)) | FOR_REQUESTS)
            os.pread(file, 8, TAKE_DEATH)
            return file
        os.close(file)
    sys.exit("no ticket")


def keep_asking(verb):
    go.wait()
    with contextlib.suppress(OSError):
        while True:
            os.pread(exit_file, 8, verb)


line, go = socket.socket(socket.AF_UNIX), threading.Event()
line.connect(f"/proc/self/fd/{os.open(sys.argv[1], os.O_PATH)}/socket")
exit_file = open_exit_file(line)
for pid in range(int(sys.argv[3])):
    if os.fork() == 0:
        line.close(), os.pread(exit_file, 1, pid + 1), os._exit(0)
threading.stack_size(65536)
for verb in [AWAIT_DEATH, TAKE_DEATH] * THREADS:
    threading.Thread(target=keep_asking, args=[verb], daemon=True).start()
go.set()
print("ready", flush=True)
sys.stdin.read()
line.close()
