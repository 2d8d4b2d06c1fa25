"""Does random chores on a workload's large files, mappings and database. Arguments: its local folder, the bell, and a seed or "-" for each chore."""
import _multiprocessing
import fcntl
import mmap
import os
import sqlite3
import sys
import time
import zlib
from contextlib import closing
from random import Random

MIB = 1 << 20
MAPPED = {}


def glance():
    """A guess, and often a wrong one."""
    with open(sys.argv[2]) as bell:
        bell.read()


def show_life():
    """A process that really shares a mapping waits at every call, so a chore can take minutes."""
    os.write(1, b"\n")


def ink(dice, mark):
    """A chore's bytes depend only on their offset, so that one cut short leaves each byte old or new."""
    well = dice.choice([dice.randbytes(3 * MIB + 1)] * 4 + [Random(0).randbytes(MIB), bytes(MIB), mark * 9999])

    def draw(at, size):
        return (well[at % len(well):] + well * (size // len(well) + 1) if at % len(well) + size > len(well) else well[at % len(well):])[:size]
    return draw


def pour(dice, mark, file):
    draw, piece = ink(dice, mark), dice.choice([4096, 70_000, MIB, 9 * MIB])
    start = dice.randrange(min(os.fstat(file).st_size + 99_999, 8 * MIB))
    body = draw(start, dice.choice([100_000] * 9 + [MIB] * 9 + [5 * MIB] * 5 + [40 * MIB]))
    for at in range(0, len(body), piece):
        part = body[at:at + piece]
        assert os.pwrite(file, part, start + at) == len(part)
        if at // piece % 64 == 63:
            show_life()
        if dice.random() < 2 * piece / len(body):
            glance()


def patch(dice, mark, file):
    """Often enough on one block that the store's patches get as deep as they may."""
    draw, base = ink(dice, mark), dice.choice([0, 0, dice.randrange(os.fstat(file).st_size + 1)])
    for _ in range(dice.choice([2, 20])):
        at = base + dice.randrange(70_000)
        os.pwrite(file, draw(at, dice.choice([1, 99, 4096])), at)
        os.fsync(file)
        time.sleep(0.01)


def cut(dice, _, file):
    os.ftruncate(file, dice.randrange(MIB, 6 * MIB))


def copy(dice, _, file):
    size, start, target, done = dice.randrange(4 * MIB), dice.choice([0, 999]), dice.choice([0, 65536, 77]), 0
    with open("bulk", "rb") as source:
        while copied := os.copy_file_range(source.fileno(), file, size - done, start + done, target + done):
            done += copied


def weigh(_, __, file):
    return zlib.crc32(os.pread(file, 99 * MIB, 0))


def store(dice, mark, file):
    """The mapping may be kept for later chores."""
    key = os.fstat(file)[1:3]
    pages = MAPPED.pop(key, None) or mmap.mmap(file, 0)
    for _ in range(dice.randrange(1, 4)):
        glance()
        at = dice.randrange(len(pages) // len(mark)) * len(mark)
        pages[at:at + len(mark)] = mark
    pages.flush()
    if dice.random() < 0.7:
        MAPPED[key] = pages
    return zlib.crc32(pages)


def together(dice, work):
    children = [os.fork() or os._exit(work(member) or 0) for member in range(1, dice.choice([1, 1, 2, 3]))]
    work(0)
    assert not any(os.waitpid(child, 0)[1] for child in children)


def count(dice, _, file):
    """Processes race to add to a number, behind a semaphore or either kind of lock."""
    kind, semaphore = dice.choice([fcntl.flock, fcntl.lockf, None]), None
    if not kind:
        semaphore = _multiprocessing.SemLock(1, 1, 1, f"/{os.urandom(9).hex()}", True)

    def work(_):
        for _ in range(3):
            with open("guard", "r+") as guard:
                semaphore.acquire() if semaphore else kind(guard, fcntl.LOCK_EX)
                number = int(os.pread(file, 9, 0))
                glance()
                os.pwrite(file, b"%09d" % (number + 1), 0)
                os.fsync(file)
                if semaphore:
                    semaphore.release()
    together(dice, work)
    return os.pread(file, 9, 0)


def enter(dice, mark, _):
    size, rows = dice.choice([9, 999, 99_999]), dice.choice([1, 3])

    def work(member):
        with closing(sqlite3.connect("wal.db", timeout=30, isolation_level=None)) as database:
            for row in range(rows):
                for _ in range(5):
                    if done := entered(database, f"{mark} {member} {row}"):
                        break
                    show_life()
                    time.sleep(0.1)
                assert done, "SQLite gave up five times"
                show_life()

    def entered(database, name):
        try:
            database.execute("begin immediate")
            database.execute("insert into entries values(?, ?)", [name, Random(mark).randbytes(size)])
            glance()
            return database.execute("commit")
        except sqlite3.OperationalError as error:
            print(f"{time.time():.0f} {error.sqlite_errorname}", file=sys.stderr)
            if str(error) not in ("database is locked", "locking protocol"):
                raise
            database.rollback()
    together(dice, work)


CHORES = [(pour, "bulk")] * 2 + [(patch, "bulk")] * 3 + [(enter, "wal.db")] * 3 + [(store, "board"), (store, "local/board")] * 2 + [
    (cut, "bulk"), (copy, "spare"), (patch, "spare"), (weigh, "bulk"), (weigh, "spare"), (weigh, "board"), (weigh, "local/board"),
    (count, "number"), (count, "number"), (count, "local/number")]


def chore_of(seed):
    return Random(-int(seed) // 7).choice(CHORES)


if __name__ == "__main__":
    for seed in sys.argv[3:]:
        glance()
        seed = str(time.time_ns() // 1000) if seed == "-" else seed
        with open("diary", "a") as diary:
            diary.write(seed + "\n")
        chore, name = chore_of(seed)
        file = None if chore is enter else os.open(name.replace("local", sys.argv[1]), os.O_RDWR)
        result = chore(Random(seed), f"<{seed}>".encode(), file)
        if file:
            os.close(file)
        os.write(1, f"{seed} {chore.__name__} {name} {result}\n".encode())
