"""Speaks to a client daemon's socket as no job would: random_job.py FOLDER VERSION (SEED INODES... | FLOOD | volume | readers)"""
import contextlib
import os
import random
import re
import socket
import struct
import sys
import time

HELLO, BATCH, WANT, MORE_INOS, ASK_LINK, REPORT, ASK_STATUS, WARM, ASK_LOCK, ASK_SERVERS, OPEN_FILES = range(11)
GUARDED_FOLDER, ASK_WARNINGS, MARK, OUTDATED_INODES = range(11, 15)
CREATE, LINK, REMOVE, RENAME, SET_ATTRIBUTES, RESIZE, WRITE, ZERO, SET_XATTRS, LOCK = range(10)
FIRST_VERB, FETCH_TREE, LIST_QUOTAS, FENCE_STREAM, WORD = 8, 3, 16, 25, 2**64
address, version = f"/proc/self/fd/{os.open(sys.argv[1], os.O_PATH)}/socket", int(sys.argv[2])


def number(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def encode(*parts):
    return b"".join(number(part) if isinstance(part, int) else number(len(part)) + part for part in parts)


def frame(body):
    return struct.pack("<I", len(body)) + body


def connect():
    daemon = socket.socket(socket.AF_UNIX)
    daemon.connect(address)
    return daemon


def welcome(daemon, command=b"x", former=0):
    """Returns it as if it held nothing but numbers, which is so at both its ends."""
    daemon.sendall(frame(encode(HELLO, version, b"", command) + (encode(0, 0, encode(1, former)) if former else b"")))
    while not (length := struct.unpack("<I", daemon.recv(4, socket.MSG_WAITALL))[0]):
        continue
    kind, *body = daemon.recv(length, socket.MSG_WAITALL)
    assert kind == 0, "not welcomed"
    return [sum((byte & 127) << 7 * at for at, byte in enumerate(one)) for one in re.findall(rb"[\x80-\xff]*[\0-\x7f]", bytes(body))]


def lease_reader(daemon):
    """It comes just before the daemon's reading of the clock. The sequencer's, which follows an epoch, can be as recent."""
    before, numbers, after = time.clock_gettime_ns(time.CLOCK_BOOTTIME), welcome(daemon), time.clock_gettime_ns(time.CLOCK_BOOTTIME)
    return next(reader for reader, clock in zip(numbers, numbers[1:]) if reader < 2**16 and before <= clock <= after)


def greet(daemon, command=b"x", former=0):
    """Returns the job's stream."""
    return welcome(daemon, command, former)[0]


class Inventor:
    """Most of what it makes up is plausible, or nothing would get past the first check."""

    def __init__(self, seed, inodes):
        self.random, self.known, self.stream = random.Random(seed), inodes, 0

    def begin(self, stream):
        self.former, self.stream, self.batch, self.made = self.stream, stream, 0, [stream + 1]

    def rarely(self, odd, usual):
        return odd if self.random.random() < 0.01 else usual

    def count(self):
        return self.random.choice([0, 0, 1, 2, 100, 65536, 70000, self.rarely(2**self.random.randrange(65) - 1, 3)])

    def inode(self):
        usual = self.random.choice(self.random.choice([self.known, self.made]))
        return self.rarely(self.random.choice([0, self.count(), usual | 1 << self.random.choice([47, 50, 62, 63])]), usual)

    def name(self):
        return self.rarely(self.random.choice([b"", b"..", b".", b"a/b", b"\0", b"n" * 255, b"n" * 256]), b"%d" % self.random.randrange(6))

    def data(self):
        return self.random.randbytes(self.random.choice([0, 1, 32, 64, 5000, 65536, 140000]))

    def steps(self):
        last, out = {"ino": 0, "folder": 0, "time": 0}, b""

        def relative(which, value):
            change, last[which] = (value - last[which]) % WORD, value
            return (change << 1 ^ -(change >> 63)) % WORD
        for _ in range(self.random.choice([0, 1, 1, 1, 2, 5])):
            verb = self.random.choice([None, CREATE, WRITE, *range(10)])
            if verb is None:
                out += self.random.choice([lambda: encode(0, relative("folder", self.inode()), self.name(), 0), lambda: encode(
                    self.random.randrange(1, 4), relative("ino", self.inode()), self.count())])()
                continue
            flags = self.random.choice([0, 0, 1 << self.random.randrange(14), 1 << self.random.randrange(14, 32),
                                        self.rarely(self.random.getrandbits(32), 0)])
            out += encode(FIRST_VERB + verb, flags, relative("time", self.rarely(self.count(), time.time_ns())))
            if verb == CREATE:
                self.made.append(self.made[-1] + 1)
            if verb not in (REMOVE, RENAME):
                out += encode(relative("ino", self.made[-1] if verb == CREATE else self.inode()))
            if verb <= RENAME:
                out += encode(relative("folder", self.inode()), self.name())
            out += encode(*{CREATE: lambda: [self.random.choice([0o100644, 0o40755, 0o120777, 0o10644]), self.rarely(b"x", b"")],
                            RENAME: lambda: [relative("folder", self.inode()), self.name()],
                            SET_ATTRIBUTES: lambda: [0o755, *(self.count() for _ in range(4))], RESIZE: lambda: [self.count()],
                            WRITE: lambda: [self.count(), self.data()], ZERO: lambda: [self.count(), self.count()],
                            SET_XATTRS: lambda: [self.data()],
                            LOCK: lambda: [self.random.randrange(4), 1, self.count(), self.count()]}.get(verb, list)())
        return out

    def message(self):
        kind = self.random.choice([BATCH] * 12 + [WANT] * 8 + [*range(MORE_INOS, OUTDATED_INODES + 1)])
        if kind == BATCH:
            self.batch += 1
            after = self.random.choice([0, 0, self.batch - 1, self.random.randrange(self.batch)])
            stream = self.random.choice([self.stream] * 9 + [self.former])
            body = encode(stream, self.rarely(self.count(), self.batch), self.rarely(self.count(), after), self.steps(), 0)
        elif kind == WANT:
            root = self.random.choice([b"\0", b"\1" + self.random.randbytes(32)])
            body = encode(self.count(), self.rarely(9, self.random.randrange(5)), self.random.randrange(2), self.inode(), self.name(),
                          self.count()) + root + encode(self.count(), self.count(), self.count(), self.name() + b"/" + self.name())
        elif kind == ASK_SERVERS:
            body = self.random.choice([encode(FETCH_TREE, 1, self.inode(), self.count(), self.count(), self.random.randrange(2)),
                                       encode(LIST_QUOTAS, self.inode()), encode(FENCE_STREAM, self.inode(), self.former)])
        else:
            body = encode(*{REPORT: [*(1 for _ in range(8)), 1, self.data(), 1], WARM: [self.inode()], OPEN_FILES: [1, self.inode()],
                            GUARDED_FOLDER: [os.path.dirname(__file__).encode() + b"/" + self.name()],
                            ASK_WARNINGS: [self.stream, 1, self.rarely(9, self.random.randrange(4)), self.inode(), self.name()],
                            MARK: [self.stream, self.count(), self.count()], OUTDATED_INODES: [1, self.inode()],
                            ASK_LOCK: [1, self.inode(), 0, 1, 0, 1, self.count(), self.count(), 0]}.get(kind, []))
        whole = bytearray(number(kind) + body)
        if self.rarely(True, False):
            whole[self.random.randrange(min(len(whole), 60))] = self.random.randrange(256)
        return frame(bytes(whole))


def talk_at_random(seed, inodes):
    inventor = Inventor(seed, inodes)
    for _ in range(150):
        with connect() as daemon:
            inventor.begin(greet(daemon, former=inventor.stream))
            with contextlib.suppress(ConnectionError):
                for _ in range(inventor.random.randrange(120)):
                    daemon.sendall(inventor.message())
                    time.sleep(inventor.random.choice([0, 0, 0, 0.002]))
                    with contextlib.suppress(BlockingIOError):
                        daemon.recv(2**20, socket.MSG_DONTWAIT)


def flood(how):
    """Sends until the daemon takes no more, or has been sent a gigabyte's worth."""
    jobs = [(daemon := connect(), greet(daemon, b"x" * 4096)) for _ in range(1000 if how == "statuses" else 40)]
    print("connected", flush=True), input()
    for daemon, stream in jobs:
        write = encode(FIRST_VERB + WRITE, 0, 0, 2, 0, bytes(2**20))
        wishes = [frame(encode(ASK_WARNINGS, stream, 1000) + b"".join(encode(0, 1, os.urandom(255)) for _ in range(1000)))
                  for _ in range(2 if how == "wishes" else 0)]
        daemon.settimeout(10 if wishes else 0.05)
        with contextlib.suppress(OSError):
            daemon.sendall({"halves": lambda: frame(bytes(2**25))[:-1],
                            "statuses": lambda: frame(encode(ASK_STATUS)),
                            "wants": lambda: frame(encode(WANT, 1, 1, 1, 1, b"name", 0, 0, 0, 0, 0, b"")) * 30000,
                            "wishes": lambda: b"".join(wishes) * 100,
                            "outdated": lambda: frame(encode(OUTDATED_INODES, 1, 1)) * 30000,
                            "batches": lambda: b"".join(frame(encode(BATCH, stream, n + 1, 0, write, 0)) for n in range(25))}[how]())
    print("sent", flush=True), sys.stdin.read()


def added(tag, *parts):
    """A field that a message has gained since its first release."""
    return encode(0, tag, encode(*parts))


def is_served_after_probing(volume):
    """A status names the job's command."""
    greet(daemon := connect(), b"prober")
    daemon.sendall(frame(encode(ASK_LINK) + added(1, 1, volume)) + frame(encode(ASK_STATUS)))
    heard = b""
    with contextlib.suppress(ConnectionError):
        while b"prober" not in heard and (more := daemon.recv(2**16)):
            heard += more
    return b"prober" in heard


def outlive_readers():
    """Prints the lease readers of a job that stays, of the next, and of the first that is given a low number again."""
    def next_reader():
        with connect() as daemon:
            return lease_reader(daemon)
    with connect() as staying:
        first, second = lease_reader(staying), next_reader()
        print(first, second, next(reader for reader in iter(next_reader, None) if first <= reader <= second))


if sys.argv[3] == "readers":
    outlive_readers()
elif sys.argv[3] == "volume":
    print(*map(is_served_after_probing, (16639, 16640)))
elif sys.argv[3] == "volumes":
    greet(asker := connect())
    for n in range(256, 4256):
        asker.sendall(frame(encode(WANT, n, 1, 1, n % 256 << 54 | 1 << 46 | n // 256 - 1 << 18 | 1, b"x", 0, 0, 0, 0, 0, b"")))
    print("sent", flush=True), sys.stdin.readline()
elif sys.argv[3].isdigit():
    talk_at_random(int(sys.argv[3]), [*map(int, sys.argv[4:])])
else:
    flood(sys.argv[3])
