"""Uses a mapping of gigabytes as LMDB does, and prints a digest of all that it sees: huge_map.py read|write SEED MEBIBYTES"""
import ctypes
import hashlib
import mmap
import os
import random
import sys

stores, rng, span = sys.argv[1] == "write", random.Random(sys.argv[2]), int(sys.argv[3]) << 20
fd, copy = (os.open(name, os.O_RDWR | os.O_CREAT | os.O_TRUNC) for name in ("db", "copy"))
os.ftruncate(fd, 1 << 30 if stores else 4096)
pages, seen = ctypes.CDLL(None).mmap, hashlib.sha1()
pages.restype = ctypes.c_void_p
start = pages(None, ctypes.c_size_t(8 << 30), mmap.PROT_READ | mmap.PROT_WRITE * stores, mmap.MAP_SHARED, fd, ctypes.c_long(0))
view = memoryview((ctypes.c_char * span).from_address(start)).cast("B")


def change(at, data, by_store):
    if by_store:
        view[at:at + len(data)] = data
    else:
        os.pwrite(fd, data, at)


for step in range(1, 61):
    # Each piece lies across a power of two, where what has been filled so far ends.
    at = (1 << rng.randint(13, 13 + step * (span.bit_length() - 15) // 50)) - rng.randrange(1, 5000)
    at, data, by_store = min(at, span - 5000), rng.randbytes(5000), stores and rng.random() < 0.5
    if rng.random() < 0.8:
        change(at, data, by_store)
    elif os.fork() == 0:
        change(at, data, by_store), os._exit(0)
    else:
        os.wait()
    piece, how = view[at:at + 5000], rng.randrange(3)
    if step == 55:
        assert os.pwritev(copy, [piece], 0) == 5000  # the kernel itself reads the pages
    elif how == 0:
        assert os.pwrite(copy, piece, 0) == 5000
    got = os.pread(copy, 5000, 0) if how == 0 or step == 55 else bytes(piece) if how == 1 else os.pread(fd, 5000, at)
    assert got == data, step
    seen.update(view[at // 2:at // 2 + 5000])
print(seen.hexdigest())
