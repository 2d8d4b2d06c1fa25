"""As worker.sh, but in one long-lived process, with threads, sockets and shared memory."""
import _signal
import _socket
import _thread
import _random
import fcntl
import mmap
import os
import sys
import time

CASE, OUTSIDE, PORT, PRIVATE, SCREEN = map(os.environ.get, ("CASE", "OUTSIDE", "PORT", "PRIVATE", "SCREEN"))
MAPPED = {}


def read(path):
    with open(path) as file:
        return file.read().split()


def write(path, text, flags=0):
    descriptor = os.open(path, os.O_WRONLY | flags, 0o644)
    assert os.write(descriptor, text.encode()) == len(text)
    os.close(descriptor)
    return "yes"


def attempt(complaint, call, *arguments):
    try:
        call(*arguments)
        return "yes"
    except complaint:
        return "no"


def value_of(name):
    if name in ("book", "wal"):
        return in_database(name, "pragma integrity_check")
    if name in ("stamp", "length", "mode"):
        status = os.stat(name)
        return f"{dict(stamp=int(status.st_mtime), length=status.st_size, mode=status.st_mode & 255)[name]:03}"
    path = {"pointer": "work/pointer/value", "swap0": "work/swap0", "swap1": "work/swap1"}.get(name, name)
    return "+".join(sorted(set(read(path)))) or "255"


def set_value(number, name):
    if name == "stamp":
        os.utime(name, (int(number), int(number)))
    elif name == "length":
        os.truncate(name, int(number))
    elif name == "mode":
        os.chmod(name, 0o400 + int(number))
    elif name == "alias":
        write("work/first/alias", number + "\n")
    else:
        os.mkdir(f"work/{number}")
        write(f"work/{number}/value", number + "\n", os.O_CREAT)
        os.symlink(number, f"work/new{number}")
        os.rename(f"work/new{number}", "work/pointer")
    return "yes"


def create(_, name):
    if name.startswith("folder"):
        return attempt(FileExistsError, os.mkdir, f"names/{name}")
    return attempt(FileExistsError, write, f"names/{name}", "", os.O_CREAT | os.O_EXCL)


def remove(_, name):
    return attempt(FileNotFoundError, os.rmdir if name.startswith("folder") else os.unlink, f"names/{name}")


def increment(name):
    value = f"{int(value_of(name)) + 1:03}"
    write(name, value + "\n")
    return value


def swap(number, name):
    write(f"work/new{number}", f"{number}\n" * (20_000 if name == "swap1" else 1), os.O_CREAT)
    os.rename(f"work/new{number}", f"work/{name}")
    return "yes"


def heavy_content(number):
    """Returns what is written first, of which half is always the same, and the patches."""
    size, dice = 320_000, _random.Random(int(number))
    body = b"".join(source.getrandbits(8 * size).to_bytes(size, "little") for source in (_random.Random(0), dice))
    return body, {**{9 + dice.getrandbits(19): number.encode() * 9 for _ in range(4)}, 0: number.encode()}


def heave(number):
    body, patches = heavy_content(number)
    with open(f"work/new{number}", "wb", buffering=0) as file:
        assert file.write(body) == len(body)
        for offset, patch in patches.items():
            os.fsync(file.fileno())
            os.pwrite(file.fileno(), patch, offset)
    os.rename(f"work/new{number}", "work/heavy")
    return "yes"


def weigh(_):
    with open("work/heavy", "rb") as file:
        found = file.read()
    if found == b"000\n":
        return "000"
    body, patches = heavy_content(number := found[:3].decode())
    body = bytearray(body)
    for offset, patch in patches.items():
        body[offset:offset + len(patch)] = patch
    return number if found == body else "damaged"


def place(number):
    """Appends, and asks where that ended: at once, or when it is saved."""
    with open("log", "ab", buffering=0) as log:
        log.write(f"{number}\n".encode())
        time.sleep(int(number) % 2 * 0.2)
        try:
            return os.lseek(log.fileno(), 0, os.SEEK_CUR)
        except OSError:  # a lost connection may take the answer with it
            return "yes"


def haul(number):
    write(f"work/cargo{number}", number + "\n", os.O_CREAT)
    write("log", number + "\n", os.O_APPEND)
    write(f"{OUTSIDE}/cargo{number}", read(f"work/cargo{number}")[0] + "\n", os.O_CREAT)
    os.unlink(f"work/cargo{number}")
    return "yes"


def under_mkdir(lock, name):
    if attempt(FileExistsError, os.mkdir, lock) == "no":
        return "no"
    value = increment(name)
    os.rmdir(lock)
    return value


def in_database(name, statement):
    """Returns how many entries there are afterwards. If the statement has an answer, that must be "ok"."""
    import _sqlite3
    database = _sqlite3.connect(f"work/{name}", timeout=0, isolation_level=None)
    try:
        database.execute("begin immediate")
        assert database.execute(statement).fetchall() in ([], [("ok",)])
        (entries,), = database.execute("select count(*) from entries")
        database.execute("commit")
        return f"{entries:03}"
    except _sqlite3.OperationalError as error:
        if str(error) not in ("database is locked", "locking protocol"):
            raise
        return "no"
    finally:
        database.close()


def enter(name):
    return lambda number: in_database(name, f"insert into entries values('{number * 99}')")


def under_flock(number, lock, name):
    """Every other time, only closing the file releases the lock."""
    with open(lock) as file:
        if attempt(BlockingIOError, fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB) == "no":
            return "no"
        value = increment(name)
        if int(number) % 2:
            fcntl.flock(file, fcntl.LOCK_UN)
        return value


def stock(_):
    """Reads through a descriptor that was open, and read, before the lock was taken."""
    with open("stock", "r+b", buffering=0) as file:
        file.read()
        if attempt(BlockingIOError, fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB) == "no":
            return "no"
        value = f"{int(os.pread(file.fileno(), 9, 0)) + 1:03}"
        os.pwrite(file.fileno(), value.encode(), 0)
        fcntl.lockf(file, fcntl.LOCK_UN)
        return value


def in_mapping(number, path):
    """The mapping may be older than the lock, and is sometimes kept for next time."""
    if path not in MAPPED:
        MAPPED[path] = (file := open(path, "r+b")), mmap.mmap(file.fileno(), 3)
    file, page = MAPPED[path] if int(number) % 3 else MAPPED.pop(path)
    page[0]
    if attempt(BlockingIOError, fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB) == "no":
        return "no"
    value_of("over0")
    page[:] = (value := f"{int(page[:]) + 1:03}").encode()
    page.flush()
    fcntl.flock(file, fcntl.LOCK_UN)
    return value


def mint(number, value):
    nonce = time.time_ns() // 1000
    token = f"tok-{nonce}-{CASE}-{number}-{value}-{nonce}."
    for folder in ("made", OUTSIDE):
        write(f"{folder}/{token}", token + "\n", os.O_CREAT)
    return f"{value} {token}".encode()


def in_child(main):
    """It is not waited for, since that would be a second channel."""
    if (pid := os.fork()) == 0:
        os._exit(main() or 0)
    return pid


def poll(look):
    while not (message := look()).endswith((b".", b"!")):
        time.sleep(0.002)
    return message


def by_signals(_, find):
    """One real-time signal for each bit that is set, and a later one for the end."""
    me, first, value = os.getpid(), _signal.SIGRTMIN, 0
    signals = range(first, first + 9)
    _signal.pthread_sigmask(_signal.SIG_BLOCK, signals)

    def send(bits):
        for signal in signals:
            if bits >> (signal - first) & 1:
                os.kill(me, signal)

    in_child(lambda: send(find() | 256))
    while value < 256:
        value += 1 << (_signal.sigwait(signals) - first)
    return value - 256


def by_name(number, find):
    """A local folder is made, and renamed to the value."""
    os.mkdir(box := f"{OUTSIDE}/box{number}")
    in_child(lambda: os.mkdir(f"{box}/new") or os.rename(f"{box}/new", f"{box}/{find()}."))
    return int(poll(lambda: "".join(os.listdir(box)).encode())[:-1])


def by_socket(family, address, produce):
    """The child connects to a name that outsiders could reach too."""
    listener = _socket.socket(family)
    listener.bind(address)
    listener.listen()

    def call():
        (caller := _socket.socket(family)).connect(listener.getsockname())
        produce(caller.sendall)

    in_child(call)
    source, _ = listener._accept()
    listener.close()
    with open(source, "rb") as file:
        return file.read(99)


def by_fifo(path, produce):
    os.mkfifo(path)
    in_child(lambda: produce(lambda message: write(path, message.decode())))
    with open(path, "rb") as file:
        return file.read(99)


def by_terminal(produce):
    master, slave = os.openpty()
    in_child(lambda: produce(lambda message: os.write(slave, message)))
    message = bytearray()
    poll(lambda: message.extend(os.read(master, 99)) or message)
    os.close(master)
    os.close(slave)
    return message


def by_attribute(path, produce):
    write(path, "", os.O_CREAT)
    os.setxattr(path, "user.relay", b"-")
    in_child(lambda: produce(lambda message: os.setxattr(path, "user.relay", message)))
    return poll(lambda: os.getxattr(path, "user.relay"))


def spliced(source):
    """Returns another pipe, to which the first one's message has been moved."""
    onward, sink = os.pipe()
    os.splice(source, sink, 99)
    os.close(source)
    os.close(sink)
    return onward


def relay(number, name, channel):
    """Another process or thread reads the file, and what it makes of it comes through that channel alone."""
    def attempted(make, failure):
        try:
            return make(value_of(name))
        except OSError as error:
            print(error, file=sys.stderr, flush=True)
            return failure

    def produce(send):
        send(attempted(lambda value: mint(number, value), b"!"))

    def of_number(value):
        return b"!" if value == 254 else mint(number, f"{value:03}")

    if channel == "status":
        return of_number(os.waitstatus_to_exitcode(os.waitpid(in_child(lambda: attempted(int, 254)), 0)[1]))
    if channel == "eventfd":
        bell = os.eventfd(0)
        in_child(lambda: os.eventfd_write(bell, attempted(int, 254) + 1))
        return of_number(os.eventfd_read(bell) - 1)
    if channel in ("signal", "name"):
        return of_number((by_signals if channel == "signal" else by_name)(number, lambda: attempted(int, 254)))
    if channel == "thread":
        box = bytearray()
        _thread.start_new_thread(produce, (box.extend,))
        return poll(lambda: box)
    if channel == "unix":
        return by_socket(_socket.AF_UNIX, f"{OUTSIDE}/relay{number}", produce)
    if channel == "loopback":
        return by_socket(_socket.AF_INET, ("127.0.0.1", 0), produce)
    if channel == "fifo":
        return by_fifo(f"{OUTSIDE}/relay{number}", produce)
    if channel == "terminal":
        return by_terminal(produce)
    if channel == "xattr":
        return by_attribute(f"work/relay{number}", produce)
    if channel == "memfd":
        with open(os.memfd_create("relay"), "r+b") as file:
            file.truncate(99)
            with mmap.mmap(file.fileno(), 99) as page:
                in_child(lambda: produce(page.write))
                return poll(lambda: page[:].partition(b"\0")[0])
    if channel == "mapping":
        with mmap.mmap(-1, 99) as page:
            in_child(lambda: produce(page.write))
            return poll(lambda: page[:].partition(b"\0")[0])
    if folder := {"file": OUTSIDE, "private": PRIVATE, "temporary": os.environ["TMPDIR"]}.get(channel):
        with open(f"{folder}/relay{number}", "x+b", buffering=0) as file:
            in_child(lambda: produce(file.write))
            return poll(lambda: os.pread(file.fileno(), 99, 0))
    source, sink = [end.detach() for end in _socket.socketpair()] if channel == "socketpair" else os.pipe()
    in_child(lambda: produce(lambda message: os.write(sink, message)))
    os.close(sink)
    with open(spliced(source) if channel == "splice" else source, "rb", buffering=0) as file:
        return file.read(99)


def derive(number, name, channel):
    value, token = relay(number, name, channel).decode().split()
    write("log", f"{number}={value}\n", os.O_APPEND)
    write(f"{OUTSIDE}/ledger", token + "\n", os.O_CREAT | os.O_APPEND)
    if channel == "udp":
        _socket.socket(type=_socket.SOCK_DGRAM).sendto(token.encode(), ("127.0.0.1", int(PORT)))
    if channel == "screen":
        write(SCREEN, token + "\n", os.O_NOCTTY)
    return f"{value} {token}"


KINDS = {
    "get": lambda _, name: value_of(name),
    "log": lambda _: ",".join(read("log")),
    "list": lambda _: ",".join(sorted(os.listdir("names"))),
    "probe": lambda _, name: attempt(FileNotFoundError, os.stat, f"names/{name}"),
    "size": lambda _: os.stat("log").st_size,
    "move": lambda _, old, new: attempt(FileNotFoundError, os.rename, f"names/{old}", f"names/{new}"),
    "put": lambda number, name: write(name, number + "\n"),
    "clobber": lambda number, name: write(name, number + "\n", os.O_TRUNC),
    "append": lambda number: write("log", number + "\n", os.O_APPEND),
    "place": place, "swap": swap, "set": set_value, "create": create, "remove": remove,
    "tally": lambda number: under_flock(number, "tally", "tally"), "ward": lambda number: under_flock(number, "work/guard", "ward"),
    "count": lambda _: under_mkdir("work/lock", "count"), "gate": lambda _: under_mkdir(f"{OUTSIDE}/lock", "gate"),
    "chalk": lambda number: in_mapping(number, "chalk"), "slate": lambda number: in_mapping(number, f"{OUTSIDE}/slate"),
    "book": enter("book"), "wal": enter("wal"), "heave": heave, "weigh": weigh, "stock": stock, "derive": derive, "haul": haul}

if __name__ == "__main__":
    worker, pace, *operations = sys.argv[1:]
    for index, operation in enumerate(operations):
        kind, *arguments = operation.split(":")
        start = time.time()
        os.write(1, f"{worker} {index} {start:.6f} {KINDS[kind](*arguments)}\n".encode())
        time.sleep(float(pace))
