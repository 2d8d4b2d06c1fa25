"""The program under test. Each of its writes is a note that names what the program last wrote and last read.

So a state that has a note must have those.
Each execution of a step draws a fresh name, so a name that a rollback should have undone is known wherever it turns up.
"""
import fcntl
import hashlib
import json
import os
import sys
import time

WIDTH, FILE_BYTES = 64, 100_000


def noise_for(note):
    return hashlib.shake_128(note).digest(FILE_BYTES)


def last_of(path):
    """How many notes the log has, and the name of the last."""
    with open(path, "rb", buffering=0) as log:
        count = os.fstat(log.fileno()).st_size // WIDTH
        return count, os.pread(log.fileno(), WIDTH, (count - 1) * WIDTH).decode().split()[0] if count else "-"


def write(path, data, syncs):
    with open(path, "ab", buffering=0) as file:
        while data:
            data = data[file.write(data):]
        if syncs:
            os.fsync(file.fileno())


def play(number, steps, syncs):
    wrote = read = "-"
    for index, (verb, path) in enumerate(steps):
        report = {"verb": verb, "path": path, "begin": time.monotonic()}
        if verb == "bump":
            lock = open(f"{path}.lock", "rb+", buffering=0)
            fcntl.flock(lock, fcntl.LOCK_EX)
        if verb in ("read", "bump"):
            report["count"], read = last_of(path)
            report["read"] = read
        if verb != "read":
            report["wrote"] = name = f"{number}.{index}.{os.urandom(3).hex()}"
            note, wrote = f"{name} {wrote} {read}".ljust(WIDTH - 1).encode() + b"\n", name
        if verb == "create":
            report["path"] = f"{path}/{name}"
            write(f"{path}/.{name}", note + noise_for(note), syncs)
            os.rename(f"{path}/.{name}", report["path"])
        elif verb != "read":
            write(path, note, syncs)
        if verb == "bump":
            lock.close()
        print(json.dumps(report), flush=True)
        time.sleep(0.02)


if __name__ == "__main__":
    play(*json.loads(sys.argv[1]))
