"""What the random program may do with files. Each operation takes the dice and the present token, and returns what it saw."""
import fcntl
import mmap
import os
import stat
import struct
import time

ROOTS = os.environ["ROOTS"].split(":")  # on the share, on local disk, or in the job's own temporary folder
SLOTS, FOLDER = range(100, 104), 104  # open files and a folder, which children share
OPERATIONS = {}


def operation(function):
    OPERATIONS[function.__name__] = function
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


@operation
def names(dice, token):
    return dice.choice([os.mkdir, os.mkdir, os.rmdir, os.unlink])(path(dice, token))


@operation
def rename(dice, token):
    return os.rename(*pair(dice, token))


@operation
def link(dice, token):
    if dice.random() < 0.5:
        return os.link(*pair(dice, token), follow_symlinks=False)
    return os.symlink(dice.choice(["a", "b", "d", token]), path(dice, token))


@operation
def attributes(dice, token):
    name, number = path(dice, token), dice.randrange(64)
    return dice.choice([lambda: os.chmod(name, 0o700 + number), lambda: os.utime(name, (number, number))])()


@operation
def truncate(dice, token):
    return os.truncate(path(dice, token), dice.choice([0, 60, 5000]))


@operation
def look(dice, token):
    return dice.choice([lambda name: described(os.stat(name)), lambda name: described(os.lstat(name)), os.readlink,
                        lambda name: os.access(name, os.X_OK), lambda name: os.path.isfile(name) and os.stat(name).st_nlink,
                        lambda name: opened(dice, name, os.O_RDONLY, lambda file: os.read(file, 999_999))])(path(dice, token))


@operation
def listing(dice, token):
    return sorted((entry.name, entry.is_dir(follow_symlinks=False))
                  for entry in os.scandir(dice.choice([*ROOTS, path(dice, token)])))


@operation
def write(dice, token):
    flags = os.O_WRONLY | os.O_CREAT | dice.choice([0, os.O_TRUNC, os.O_TRUNC, os.O_APPEND, os.O_EXCL])
    return opened(dice, path(dice, token), flags, lambda file: os.write(file, text(dice, token)))


@operation
def temporary(dice, token):
    """It is removed, or takes another's place, and may live on through a descriptor or a link."""
    root = dice.choice(ROOTS)
    name = f"{root}/new-{token}"
    with open(name, "x+b", buffering=0) as file:
        file.write(text(dice, token))
        dice.choice([lambda: None, lambda: os.dup2(file.fileno(), dice.choice(SLOTS)),
                     lambda: os.link(name, path(dice, token, root))])()
    return os.unlink(name) if dice.random() < 0.7 else os.rename(name, path(dice, token, root))


@operation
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


@operation
def mapping(dice, token):
    def read(file):
        if stat.S_ISREG((status := os.fstat(file)).st_mode) and status.st_size:
            with mmap.mmap(file, 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as pages:
                return pages[:]
    return opened(dice, path(dice, token), os.O_RDONLY, read)


@operation
def folder(dice, token):
    """Works in a folder for a moment, by relative names."""
    os.chdir(dice.choice([*ROOTS, path(dice, token)]))
    try:
        return os.path.relpath(os.getcwd(), max(ROOTS, key=os.getcwd().startswith)), sorted(os.listdir())
    finally:
        os.chdir(ROOTS[0])


@operation
def below(dice, token):
    """Works through an open folder, which may since have been moved or removed."""
    name = dice.choice(["a", "b", token])
    return dice.choice([
        lambda: opened(dice, dice.choice([*ROOTS, path(dice, token)]), os.O_DIRECTORY, lambda folder: os.dup2(folder, FOLDER)),
        lambda: os.mkdir(name, dir_fd=FOLDER), lambda: os.unlink(name, dir_fd=FOLDER), lambda: os.rmdir(name, dir_fd=FOLDER),
        lambda: os.close(os.open(name, os.O_CREAT | os.O_WRONLY, 0o666, dir_fd=FOLDER)),
        lambda: os.rename(name, "c", src_dir_fd=FOLDER, dst_dir_fd=FOLDER),
        lambda: described(os.stat(name, dir_fd=FOLDER)), lambda: sorted(os.listdir(FOLDER))])()


@operation
def vectors(dice, token):
    one, other = dice.sample(SLOTS, 2)
    return dice.choice([
        lambda: os.writev(one, [token.encode(), text(dice, token)]), lambda: os.pwrite(one, token.encode(), dice.choice([0, 70_000])),
        lambda: os.path.sameopenfile(one, other) or os.sendfile(one, other, 0, 100), lambda: os.posix_fallocate(one, 0, 200),
        lambda: os.fchmod(one, 0o700 + dice.randrange(64)), lambda: os.fstat(one).st_nlink,
        lambda: os.dup2(memory := os.memfd_create("slot"), one) and os.close(memory)])()


@operation
def locks(dice, _):
    return fcntl.flock(dice.choice(SLOTS), dice.choice([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN]) | fcntl.LOCK_NB)


@operation
def ranges(dice, _):
    """Takes or frees a lock of the process or of the description, or asks what is in the way of a byte."""
    slot, (take, test) = dice.choice(SLOTS), dice.choice([(fcntl.F_SETLK, fcntl.F_GETLK), (fcntl.F_OFD_SETLK, fcntl.F_OFD_GETLK)])

    def call(command, kind, start, length):
        return struct.unpack("hhqqi", fcntl.fcntl(slot, command, struct.pack("hhqqi", kind, os.SEEK_SET, start, length, 0)))[:4]

    match dice.randrange(9):
        case 0:
            return opened(dice, f"{ROOTS[slot % len(ROOTS)]}/slot{dice.choice(SLOTS[:2])}", os.O_RDWR, lambda file: os.dup2(file, slot))
        case 1 | 2:  # which of several shared locks is named is not defined
            at = dice.randrange(9)
            return call(test, fcntl.F_RDLCK, at, 1), call(test, fcntl.F_WRLCK, at, 1)[0]
    return call(take, dice.choice([fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK]), dice.randrange(2, 8), dice.choice([1, 1, 2, 3, -2, 0]))


@operation
def burst(dice, token):
    """Small writes in a row, which may be merged, through one description or its duplicate."""
    def write(file):
        seen, copy = [], os.dup(file)
        for _ in range(dice.randrange(12)):
            end, part = dice.choice([file, copy]), token.encode()[:dice.randrange(1, 16)]
            seen.append(dice.choice([lambda: os.write(end, part)] * 3 + [lambda: os.pwrite(end, part, dice.randrange(20))] * 2
                                    + [lambda: os.lseek(end, 0, os.SEEK_CUR), lambda: os.lseek(end, 3, os.SEEK_SET),
                                       lambda: os.read(end, 5), lambda: os.fstat(end).st_size])())
        os.close(copy)
        return seen, os.pread(file, 999, 0)
    return opened(dice, path(dice, token), os.O_RDWR | os.O_CREAT | dice.choice([0, 0, os.O_TRUNC, os.O_APPEND]), write)


@operation
def scatter(dice, token):
    """Small writes all over a file of many blocks."""
    def write(file):
        if dice.random() < 0.2:
            os.write(file, dice.randbytes(200_000).hex().encode())
        for _ in range(dice.randrange(5)):
            os.pwrite(file, token.encode(), dice.randrange(700_000))
        dice.choice([os.fsync, id, lambda _: os.ftruncate(file, dice.randrange(700_000))])(file)
        return os.pread(file, dice.choice([99, 999_999]), dice.randrange(400_000))
    return opened(dice, f"{dice.choice(ROOTS)}/{dice.choice('abe')}", os.O_RDWR | os.O_CREAT, write)


@operation
def bequest(dice, token):
    """A child makes a file, removes it and ends. It lives on in its parent's descriptor, or in an orphan's."""
    name, (answers, answer), by_name = f"{dice.choice(ROOTS)}/left-{token}", os.pipe(), dice.random() < 0.5

    def in_child(call):
        return os.fork() or os._exit(call() and 0 or 0)

    def tell_later(file):
        time.sleep(0.06)
        os.write(answer, os.pread(file, 99, 0))

    def make():
        os.write(file := os.open(name, os.O_RDWR | os.O_CREAT, 0o644), token.encode())
        by_name or (os.unlink(name), in_child(lambda: tell_later(file)))

    os.waitpid(in_child(make), 0)
    if by_name:
        opened(dice, name, os.O_RDONLY, lambda file: (os.waitpid(in_child(lambda: os.unlink(name)), 0), tell_later(file)))
    os.close(answer)
    with open(answers, "rb") as pipe:
        return pipe.read()
