"""racing_calls.py SEED STEPS: churns a few names, and prints whatever a local disk would not do."""
import errno
import os
import random
import sys

EXPECTED = {errno.ENOENT, errno.EEXIST, errno.ENOTDIR, errno.EISDIR, errno.ENOTEMPTY, errno.EINVAL, errno.EPERM}
LINE = b"whole\n"


def path():
    return "/".join(random.choices("ab", k=random.randint(1, 3)))


def append():
    with open(path(), "ab") as file:
        file.write(LINE)


def read():
    with open(path(), "rb") as file:
        if file.read().replace(LINE, b""):
            print("a torn file")


def rename():
    """Within one folder: see docs/use/mount.md on folders that move to another."""
    source = path()
    os.rename(source, source[:-1] + random.choice("ab"))


CALLS = {
    "append": append, "read": read, "truncate": lambda: open(path(), "w").close(),
    "stat": lambda: os.stat(path()), "list": lambda: os.listdir(path()), "chmod": lambda: os.chmod(path(), 0o755),
    "mkdir": lambda: os.makedirs(path()), "rmdir": lambda: os.rmdir(path()), "unlink": lambda: os.unlink(path()),
    "rename": rename, "link": lambda: os.link(path(), path()),
}

random.seed(sys.argv[1])
for name in random.choices([*CALLS, *["unlink", "rmdir", "mkdir"] * 2], k=int(sys.argv[2])):
    try:
        CALLS[name]()
    except OSError as error:
        if error.errno not in EXPECTED:
            print(name, error)
