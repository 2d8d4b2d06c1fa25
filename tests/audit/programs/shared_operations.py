"""What the random program may do with memory that others share, with databases, and with somebody outside the job."""
import _socket
import mmap
import os
import zlib

from file_operations import ROOTS, operation, opened
from identities import identities

PAGE = mmap.PAGESIZE
BOARDS = []  # (shared mapping, its file or None), for the life of a program and its forks
SEMAPHORES = []
WINDOWS = []  # the names of files that are mapped just now


def put_up_boards(dice):
    """Anonymous memory, a memfd, a file that has been removed, or one that later programs map too; or only a semaphore."""
    if dice.random() < 0.3:
        import _multiprocessing
        return SEMAPHORES.append(_multiprocessing.SemLock(1, 9, 999, f"/{os.urandom(9).hex()}", True))
    for kind in set(dice.choices([0, 0, 1, 2, 3], k=dice.choice([1, 1, 2]))):
        file = None if kind == 0 else os.memfd_create("board") if kind == 1 else os.open(
            name := f"{dice.choice(ROOTS)}/{kind}board", os.O_RDWR | os.O_CREAT, 0o644)
        if kind == 2:
            os.unlink(name)
        if file:
            os.ftruncate(file, 2 * PAGE)
        BOARDS.append((mmap.mmap(file or -1, 2 * PAGE), file))
    if dice.random() < 0.2:
        import ctypes  # System V shared memory keeps a process from being checkpointed
        libc = ctypes.CDLL(None)
        memory = libc.shmget(0, PAGE, 0o600)
        libc.shmat(memory, None, 0), libc.shmctl(memory, 0, None)


def _scribble(dice, token, pages, file):
    """Writes or reads, through the mapping or the descriptor."""
    at, text = dice.choice([0, 100, PAGE - 9, PAGE + 100]), token.encode()
    calls = [lambda: pages.__setitem__(slice(at, at + len(text)), text)] * 2 + [lambda: zlib.crc32(pages[:])] * 2 + [pages.flush]
    calls += [lambda: os.pwrite(file, text, at), lambda: os.pread(file, 99, at)] if file else []
    return [call() for call in dice.choices(calls, k=3)]


@operation
def board(dice, token):
    for semaphore in SEMAPHORES:
        return dice.choice([semaphore.release, lambda: semaphore.acquire(False)])(), semaphore._get_value()
    return _scribble(dice, token, *dice.choice(BOARDS))


def through_window(dice, token, turn):
    def use(file):
        if os.fstat(file).st_size < 2 * PAGE:
            os.ftruncate(file, 2 * PAGE)
        with mmap.mmap(file, 2 * PAGE) as pages:
            seen = _scribble(dice, token, pages, file)
            if len(WINDOWS) < 2 and dice.random() < 0.2:
                WINDOWS.append(pages), turn(), WINDOWS.pop()
            return seen + _scribble(dice, token, pages, file), os.pread(file, 3 * PAGE, 0)
    return opened(dice, f"{dice.choice(ROOTS)}/{dice.choice('xy')}-board", os.O_RDWR | os.O_CREAT, use)


def in_database(dice, token, name, glance):
    """A transaction with a guess in the middle, perhaps watched through a second connection."""
    import _sqlite3
    root, journal = dice.choice(ROOTS), dice.choice(["delete", "wal", "wal"])
    first, *others = [_sqlite3.connect(f"{root}/{journal}.db", isolation_level=None) for _ in range(dice.choice([1, 1, 2]))]
    try:
        first.executescript(f"pragma journal_mode = {journal}; create table if not exists notes(text); begin immediate")
        first.execute("insert into notes values(?)", [token * dice.choice([1, 99])])
        first.execute("insert into notes values(?)", [glance(name)])
        seen = [other.execute("select count(*) from notes").fetchall() for other in others]
        first.execute(dice.choice(["commit", "commit", "rollback"]))
        return seen, [database.execute("select * from notes").fetchall() for database in (first, *others)]
    finally:
        for database in (first, *others):
            database.close()


def in_pool(dice, token, name, glance):
    """Processes that race for a named semaphore, each with a guess in hand, to add to one page."""
    import _multiprocessing
    lock = _multiprocessing.SemLock(1, 1, 1, f"/{token}{os.getpid()}", True)

    def work(member):
        for step in range(3):
            number = int(glance(f"{name}{member}{step}"))
            with lock:
                page[:8] = (int.from_bytes(page[:8], "little") + number + 100).to_bytes(8, "little")
        return 0

    with mmap.mmap(-1, PAGE) as page:
        children = [os.fork() or os._exit(work(member)) for member in range(dice.randrange(1, 4))]
        return work(9), [os.waitpid(child, 0)[1] for child in children], page[:8]


@operation
def outsider(dice, _):
    """Whatever was done before a question must be there for whoever hears it."""
    before, line = identities(root := dice.choice(ROOTS)), _socket.socket(_socket.AF_UNIX)
    try:
        line.connect(os.environ["OUTSIDER"])
        line.sendall(f"{root}\n".encode())
        files, after = b"".join(iter(lambda: line.recv(99_999), b"")).decode().split("\n")
        return sorted(set(before.split()) ^ set(after.split())), files
    finally:
        line.close()
