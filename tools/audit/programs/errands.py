"""What a wanderer may do by itself. Each errand takes the dice and the present token, and returns what it saw."""
import fcntl
import mmap
import os
import resource
import select
import signal
import stat
import time

ROOTS = os.environ["ROOTS"].split(":")  # on the share, on local disk, or in the job's own temporary folder
SLOTS = range(100, 104)  # open files, which children share
QUEUES = {"pipe": 110, "stream": 112, "datagrams": 114, "eventfd": 116, "fifo": 118}  # read there, write at the next
SIGNALS = [signal.SIGUSR1, signal.SIGRTMIN + 2]  # always blocked; the second counts
ERRANDS = {}


def errand(function):
    ERRANDS[function.__name__] = function
    return function


def path(dice, token, root=None):
    root = root or dice.choice(ROOTS)
    return f"{root}/" + dice.choice(["a", "a", "b", "b", "c", "d", "d", "d/a", "d/b", "d/d", "c/a", token])


def pair(dice, token):
    root = dice.choice(ROOTS)
    return path(dice, token, root), path(dice, token, root)


def text(dice, token):
    return f"{token}\n".encode() * dice.choice([1, 1, 1, 3, 100, 1500])


def described(status):
    kind = stat.filemode(status.st_mode)
    return kind if kind[0] == "d" else (kind, status.st_size, status.st_mtime < 1000 and status.st_mtime)


def opened(dice, name, flags, use):
    descriptor = os.open(name, flags, dice.choice([0o666, 0o755]))
    try:
        return use(descriptor)
    finally:
        os.close(descriptor)


@errand
def names(dice, token):
    return dice.choice([os.mkdir, os.mkdir, os.rmdir, os.unlink])(path(dice, token))


@errand
def rename(dice, token):
    return os.rename(*pair(dice, token))


@errand
def link(dice, token):
    if dice.random() < 0.5:
        return os.link(*pair(dice, token), follow_symlinks=False)
    return os.symlink(dice.choice(["a", "b", "d", token]), path(dice, token))


@errand
def attributes(dice, token):
    name, number = path(dice, token), dice.randrange(64)
    return dice.choice([lambda: os.chmod(name, 0o700 + number), lambda: os.utime(name, (number, number))])()


@errand
def truncate(dice, token):
    return os.truncate(path(dice, token), dice.choice([0, 60, 5000]))


@errand
def look(dice, token):
    return dice.choice([lambda name: described(os.stat(name)), lambda name: described(os.lstat(name)), os.readlink,
                        lambda name: os.access(name, os.X_OK), lambda name: os.path.isfile(name) and os.stat(name).st_nlink,
                        lambda name: opened(dice, name, os.O_RDONLY, lambda file: os.read(file, 999_999))])(path(dice, token))


@errand
def listing(dice, token):
    return sorted((entry.name, entry.is_dir(follow_symlinks=False))
                  for entry in os.scandir(dice.choice([*ROOTS, path(dice, token)])))


@errand
def write(dice, token):
    flags = os.O_WRONLY | os.O_CREAT | dice.choice([0, os.O_TRUNC, os.O_TRUNC, os.O_APPEND, os.O_EXCL])
    return opened(dice, path(dice, token), flags, lambda file: os.write(file, text(dice, token)))


@errand
def temporary(dice, token):
    """It is removed, or takes another's place, and may live on through a descriptor or a link."""
    root = dice.choice(ROOTS)
    name = f"{root}/new-{token}"
    with open(name, "x+b", buffering=0) as file:
        file.write(text(dice, token))
        dice.choice([lambda: None, lambda: os.dup2(file.fileno(), dice.choice(SLOTS)),
                     lambda: os.link(name, path(dice, token, root))])()
    return os.unlink(name) if dice.random() < 0.7 else os.rename(name, path(dice, token, root))


@errand
def slots(dice, token):
    slot = dice.choice(SLOTS)
    flags = os.O_RDWR | dice.choice([0, os.O_CREAT, os.O_CREAT | os.O_APPEND])
    return dice.choice([
        lambda: opened(dice, path(dice, token), flags, lambda file: os.dup2(file, slot)),
        lambda: os.dup2(dice.choice(SLOTS), slot), lambda: os.write(slot, text(dice, token)),
        lambda: os.read(slot, 70), lambda: os.pread(slot, 999_999, 0), lambda: os.lseek(slot, 0, os.SEEK_CUR),
        lambda: os.lseek(slot, dice.choice([0, 60]), dice.choice([os.SEEK_SET, os.SEEK_END])),
        lambda: os.ftruncate(slot, dice.choice([0, 60])), lambda: described(os.fstat(slot)), lambda: os.fsync(slot),
        lambda: fcntl.fcntl(slot, fcntl.F_SETFL, dice.choice([0, os.O_APPEND])),
        lambda: fcntl.fcntl(slot, fcntl.F_GETFL) & os.O_APPEND])()


@errand
def mapping(dice, token):
    def read(file):
        if stat.S_ISREG((status := os.fstat(file)).st_mode) and status.st_size:
            with mmap.mmap(file, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as pages:
                return pages[:]
    return opened(dice, path(dice, token), os.O_RDONLY, read)


@errand
def folder(dice, token):
    """Works in a folder for a moment, by relative names."""
    os.chdir(dice.choice([*ROOTS, path(dice, token)]))
    try:
        return os.path.relpath(os.getcwd(), max(ROOTS, key=os.getcwd().startswith)), sorted(os.listdir())
    finally:
        os.chdir(ROOTS[0])


def _queue(name):
    def use(dice, token):
        source, message = QUEUES[name], (len(token) + dice.randrange(9)).to_bytes(8, "little")
        return dice.choice([lambda: os.write(source + 1, message if name == "eventfd" else token.encode()),
                            lambda: os.read(source, dice.choice([8, 70, 999])), lambda: os.read(source, 999),
                            lambda: select.select([source], [], [], 0)[0]])()
    ERRANDS[name] = use


for kind in QUEUES:
    _queue(kind)


@errand
def epoll(dice, _):
    with select.epoll() as poller:
        poller.register(dice.choice(list(QUEUES.values())), select.EPOLLIN)
        return poller.poll(0)


@errand
def signals(dice, _):
    """To itself, or to the first process."""
    if dice.random() < 0.5:
        return os.kill(dice.choice([os.getpid(), int(os.environ["FIRST"])]), dice.choice(SIGNALS))
    pending, taken = sorted(map(int, signal.sigpending() & set(SIGNALS))), signal.sigtimedwait(SIGNALS, 0)
    return pending, taken and taken.si_signo


@errand
def settings(dice, _):
    limit = resource.getrlimit(resource.RLIMIT_MSGQUEUE)
    return dice.choice([
        lambda: os.umask(dice.randrange(64)),
        lambda: (limit, resource.setrlimit(resource.RLIMIT_MSGQUEUE, (dice.randrange(999), limit[1]))),
        lambda: signal.SIGWINCH in signal.pthread_sigmask(dice.choice([signal.SIG_BLOCK, signal.SIG_UNBLOCK]), [signal.SIGWINCH]),
        lambda: signal.setitimer(signal.ITIMER_REAL, dice.choice([0, 9999]))[0] > 0])()


@errand
def standard_input(dice, _):
    return os.read(0, dice.choice([1, 30]))


@errand
def nap(dice, _):
    time.sleep(dice.choice([0.001, 0.006, 0.03]))
