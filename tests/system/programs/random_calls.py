"""Makes random file system calls and prints each with its outcome.

    random_calls.py SEED STEPS INSIDE OUTSIDE [GUESSED]

INSIDE and OUTSIDE are empty folders on two file systems; symlinks lead from each to the other. Two
file systems that keep to POSIX give the same transcript, since it leaves out what may differ: inode
numbers, the order of a listing, a folder's size, and times that were not set on purpose.
GUESSED is looked at before each call, so that in a job each is made under an open guess.
"""
import ctypes
import errno
import fcntl
import mmap
import os
import random
import stat
import sys
import zlib

NAMES = "abcd"
SLOTS = 6
SIZES = [1, 7, 100, 4095, 4096, 5000, 65535, 65536, 70000, 200000]
CHOSEN_TIMES = 10**18  # every time that is set on purpose is earlier
libc = ctypes.CDLL(None, use_errno=True)
CALLS = []


def call(weight):
    def register(function):
        CALLS.extend([function] * weight)
        return function
    return register


def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")


def summary(data):
    return len(data), zlib.crc32(data)


def shown(status):
    size = status.st_size if stat.S_ISREG(status.st_mode) else None
    time = status.st_mtime_ns if status.st_mtime_ns < CHOSEN_TIMES else "now"
    return oct(status.st_mode), status.st_nlink, status.st_uid, status.st_gid, size, time


class Caller:
    """Each choice is noted, so that the transcript says what was tried."""

    def __init__(self, seed, inside, outside):
        self.random = random.Random(seed)
        # A path has at most one "..", and so does a symlink, so two levels are enough to stay in.
        self.roots = {"IN": os.path.realpath(inside), "OUT": os.path.realpath(outside)}
        for root in self.roots.values():
            os.makedirs(f"{root}/up/up/top")
        self.slots = [None] * SLOTS
        self.notes = []
        self.forked = False

    def note(self, choice):
        self.notes.append(choice)
        return choice

    def pick(self, *choices):
        return self.note(self.random.choice(choices))

    def number(self):
        return self.note(self.random.choice([0, *SIZES]) + self.random.choice([0, 0, 1, 4096]))

    def data(self):
        return self.random.randbytes(self.pick(*SIZES))

    def path(self):
        names = self.random.choices(NAMES, k=self.random.choice([1, 1, 1, 1, 1, 2, 2, 3]))
        if self.random.random() < 0.15:
            names.insert(self.random.randrange(len(names)), self.random.choice([".", "..", ".."]))
        root = self.random.choice([None] * 9 + ["IN", "IN", "OUT"])
        path = "/".join(names) + ("/" if self.random.random() < 0.04 else "")
        self.note(f"{root}/{path}" if root else path)
        return f"{self.roots[root]}/up/up/top/{path}" if root else path

    def plain(self, text):
        for label, root in self.roots.items():
            text = text.replace(root, label)
        return text

    def fd(self, wanted=None):
        """A descriptor, usually of the kind wanted."""
        slots = [slot for slot, fd in enumerate(self.slots) if fd is not None]
        fitting = [slot for slot in slots if wanted and wanted(os.fstat(self.slots[slot]).st_mode)]
        if fitting and self.random.random() < 0.95:
            slots = fitting
        if not slots:
            raise OSError(errno.EBADF, "")
        slot = self.random.choice(slots)
        self.note(f"slot{slot}")
        return self.slots[slot]

    def file(self):
        return self.fd(stat.S_ISREG)

    def regular_file(self):
        """For calls whose answer on anything else is the file system's own choice."""
        fd = self.file()
        if not stat.S_ISREG(os.fstat(fd).st_mode):
            raise OSError(errno.EBADF, "")
        return fd

    def folder(self):
        """The first argument of an *at call."""
        return self.fd(stat.S_ISDIR) if self.random.random() < 0.2 else None

    def keep(self, fd):
        slot = self.pick(*range(SLOTS))
        if self.slots[slot] is not None:
            os.close(self.slots[slot])
        self.slots[slot] = fd

    def step(self, label):
        function, self.notes = self.random.choice(CALLS), []
        notes = self.notes
        try:
            outcome = function(self)
        except OSError as error:
            outcome = errno.errorcode[error.errno]
        print(label, function.__name__, *notes, "->", outcome)


@call(16)
def open_(c):
    flags = c.pick(os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR, os.O_RDWR) | os.O_NONBLOCK
    for flag, chance in ((os.O_CREAT, .6), (os.O_EXCL, .1), (os.O_TRUNC, .15), (os.O_APPEND, .15),
                         (os.O_NOFOLLOW, .05)):
        flags |= flag if c.random.random() < chance else 0
    fd = os.open(c.path(), c.note(flags), c.pick(0o666, 0o755, 0o600), dir_fd=c.folder())
    if stat.S_ISFIFO(os.fstat(fd).st_mode):  # a pipe's bytes are the kernel's affair
        return os.close(fd)
    return c.keep(fd)


@call(4)
def open_folder(c):
    flags = os.O_DIRECTORY | c.pick(os.O_RDONLY, os.O_RDONLY, os.O_PATH)
    c.keep(os.open(c.pick(".", "") or c.path(), flags, dir_fd=c.folder()))


@call(2)
def close(c):
    fd = c.fd()
    c.slots[c.slots.index(fd)] = None
    os.close(fd)


@call(2)
def dup(c):
    c.keep(os.dup(c.fd()))


@call(1)
def dup2(c):
    os.dup2(c.fd(), c.fd())


@call(1)
def set_append(c):
    fd = c.file()
    before = fcntl.fcntl(fd, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND)
    fcntl.fcntl(fd, fcntl.F_SETFL, c.pick(0, os.O_APPEND))
    return before


def wrote(fd, count):
    """See docs/use/differences.md on the offset of a descriptor that can only append."""
    only_appends = fcntl.fcntl(fd, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND) == os.O_WRONLY | os.O_APPEND
    return (count, os.lseek(fd, 0, os.SEEK_CUR)) if only_appends else count


@call(6)
def write(c):
    return wrote(fd := c.file(), os.write(fd, c.data()))


@call(3)
def pwrite(c):
    return os.pwrite(c.file(), c.data(), c.number())


@call(1)
def writev(c):
    return wrote(fd := c.file(), os.writev(fd, [c.data(), c.data()]))


@call(4)
def read(c):
    return summary(os.read(c.file(), c.number() + 1))


@call(4)
def pread(c):
    return summary(os.pread(c.file(), c.number() + 1, c.number()))


@call(3)
def lseek(c):
    whence = c.pick(os.SEEK_SET, os.SEEK_CUR, os.SEEK_END)
    return os.lseek(c.regular_file(), c.number() * c.pick(0, 1, -1), whence)


@call(2)
def ftruncate(c):
    os.ftruncate(c.file(), c.number())


@call(1)
def truncate(c):
    os.truncate(c.path(), c.number())


@call(1)
def fallocate(c):
    grow, punch = 0, 3
    fd, start, length = c.regular_file(), c.number(), c.number() + 1
    checked(libc.fallocate(fd, c.pick(grow, punch), ctypes.c_long(start), ctypes.c_long(length)))
    os.utime(fd)  # whether this counts as a change varies


@call(1)
def fsync(c):
    os.fsync(c.fd())


@call(1)
def sendfile(c):
    source, target = c.regular_file(), c.regular_file()
    if os.path.sameopenfile(source, target):
        return "same file"
    return os.sendfile(target, source, c.number(), c.number() + 1)


@call(1)
def copy_nothing(c):
    """From beyond the end, where only the descriptors' rights matter. Two file systems may refuse to copy at all."""
    source, target = c.regular_file(), c.regular_file()
    same_disk = os.fstat(source).st_dev == os.fstat(target).st_dev
    return os.copy_file_range(source, target, 1, 1 << 30, 0) if same_disk else "two disks"


@call(1)
def owner(c):
    return fcntl.fcntl(c.file(), fcntl.F_GETOWN)


def in_child(work):
    sys.stdout.flush()
    if child := os.fork():
        return os.waitpid(child, 0)[1]
    try:
        work()
    except OSError as error:
        print(" ", errno.errorcode[error.errno])
    sys.stdout.flush()
    os._exit(0)


@call(2)
def map_(c):
    """In a child, since a process with a shared mapping waits rather than being rolled back."""
    fd, kind = c.regular_file(), c.pick(mmap.ACCESS_READ, mmap.ACCESS_COPY, mmap.ACCESS_WRITE)
    at = c.number()

    def work():
        with mmap.mmap(fd, 0, access=kind) as mapped:
            print(" ", summary(mapped))
            if kind != mmap.ACCESS_READ:
                mapped[at % len(mapped)] ^= 0xff
    return in_child(work) if os.fstat(fd).st_size else "empty"


@call(6)
def stat_(c):
    path = c.path() + c.pick("", "", "", "", "/.", "/..")
    return shown(os.stat(path, dir_fd=c.folder(), follow_symlinks=c.pick(True, False)))


@call(3)
def fstat(c):
    return shown(os.fstat(c.fd()))


@call(1)
def same_inode(c):
    return os.path.samestat(os.fstat(c.fd()), os.stat(c.path()))


@call(1)
def access(c):
    return os.access(c.path(), c.pick(os.F_OK, os.R_OK, os.W_OK, os.X_OK), dir_fd=c.folder())


@call(3)
def list_(c):
    with os.scandir(c.pick(".", "") or c.path()) as entries:
        return sorted((entry.name, entry.is_dir(follow_symlinks=False), entry.is_symlink(),
                       entry.inode() == os.lstat(entry.path).st_ino) for entry in entries)


@call(1)
def list_descriptor(c):
    return sorted(os.listdir(c.fd(stat.S_ISDIR)))


@call(7)
def mkdir(c):
    os.mkdir(c.path(), c.pick(0o777, 0o750, 0o1777), dir_fd=c.folder())


@call(1)
def mkfifo(c):
    os.mkfifo(c.path(), dir_fd=c.folder())


@call(3)
def symlink(c):
    os.symlink(c.path(), c.path(), dir_fd=c.folder())


@call(2)
def readlink(c):
    return c.plain(os.readlink(c.path(), dir_fd=c.folder()))


@call(3)
def link(c):
    os.link(c.path(), c.path(), src_dir_fd=c.folder(), dst_dir_fd=c.folder(),
            follow_symlinks=c.pick(True, False))


@call(9)
def unlink(c):
    os.unlink(c.path(), dir_fd=c.folder())


@call(3)
def rmdir(c):
    os.rmdir(c.path(), dir_fd=c.folder())


@call(8)
def rename(c):
    here, plain, no_replace, exchange = -100, 0, 1, 2
    checked(libc.renameat2(c.folder() or here, c.path().encode(), c.folder() or here,
                           c.path().encode(), c.pick(plain, plain, plain, no_replace, exchange)))


@call(2)
def chmod(c):
    mode = c.pick(0o700, 0o744, 0o755, 0o2775, 0o4711)
    os.chmod(c.fd() if c.pick(True, False) else c.path(), mode)


@call(1)
def chown(c):
    os.chown(c.path(), -1, os.getgid(), dir_fd=c.folder(), follow_symlinks=c.pick(True, False))


@call(2)
def utime(c):
    times = c.random.randrange(CHOSEN_TIMES), c.note(c.random.randrange(CHOSEN_TIMES))
    if c.pick(True, False):
        return os.utime(c.fd(), ns=times)
    return os.utime(c.path(), ns=times, dir_fd=c.folder(), follow_symlinks=c.pick(True, False))


@call(2)
def xattr(c):
    path, name = c.path(), c.pick("user.one", "user.two")
    if os.stat(path).st_dev == os.stat(c.roots["OUT"]).st_dev:
        return "outside"
    if c.pick(True, True, False):
        os.setxattr(path, name, c.random.randbytes(9), c.pick(0, os.XATTR_CREATE, os.XATTR_REPLACE))
    else:
        os.removexattr(path, name)
    return sorted((name, os.getxattr(path, name).hex()) for name in os.listxattr(path))


@call(1)
def flock(c):
    fcntl.flock(c.regular_file(), c.pick(fcntl.LOCK_SH, fcntl.LOCK_UN))


@call(1)
def umask(c):
    return oct(os.umask(c.pick(0o022, 0o077, 0)))


@call(2)
def chdir(c):
    os.chdir(c.fd(stat.S_ISDIR) if c.pick(True, False) else c.path())
    return c.plain(os.getcwd())


@call(3)
def go_home(c):
    os.chdir(c.roots["IN"] + "/up/up/top")


@call(1)
def getcwd(c):
    return c.plain(os.getcwd())


@call(1)
def fork(c):
    """The child shares offsets with its parent, and nothing else."""
    seed = c.random.random()

    def work():
        c.forked, c.random = True, random.Random(seed)
        for step in range(8):
            c.step(f"  child {step}")
    return None if c.forked else in_child(work)


def print_tree(caller, path):
    status = os.lstat(path)
    if stat.S_ISREG(status.st_mode):
        with open(path, "rb") as file:
            print(caller.plain(path), shown(status), summary(file.read()))
    elif stat.S_ISLNK(status.st_mode):
        print(caller.plain(path), shown(status), caller.plain(os.readlink(path)))
    else:
        print(caller.plain(path), shown(status))
    for name in sorted(os.listdir(path)) if stat.S_ISDIR(status.st_mode) else []:
        print_tree(caller, f"{path}/{name}")


def main(seed, steps, inside, outside, guessed=None):
    os.umask(0o022)
    caller = Caller(int(seed), inside, outside)
    go_home(caller)
    for step in range(int(steps)):
        if guessed:
            os.stat(guessed)
        caller.step(step)
    for root in caller.roots.values():
        print_tree(caller, f"{root}/up")


if __name__ == "__main__":
    main(*sys.argv[1:])
