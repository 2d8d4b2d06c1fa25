"""plain_program.py SEED TOKEN: moves, writes and locks the open files that it has inherited, and prints what it sees."""
import errno
import os
import sys
import zlib
from random import Random

sys.path.insert(0, os.path.dirname(__file__))
from file_operations import OPERATIONS  # noqa: E402

dice = Random(sys.argv[1])
for kind in dice.choices(["slots", "slots", "locks", "ranges"], k=dice.randrange(8)):
    try:
        seen = repr(OPERATIONS[kind](dice, sys.argv[2]))
    except OSError as error:
        seen = errno.errorcode[error.errno]
    os.write(1, f"plain {kind} {zlib.crc32(seen.encode()):08x} {seen[:110]}\n".encode())
