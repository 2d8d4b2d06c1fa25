"""Reads lines of calls as JSON, makes them in the current folder, and answers each line with their outcomes.

With an argument "UID:GID[:GROUP...]" it first becomes that user.
"""
import errno
import json
import os
import sys


def use(path, flags):
    descriptor = os.open(path, flags | os.O_NONBLOCK)
    try:
        if flags != os.O_RDONLY:
            os.write(descriptor, b"x")
        return os.pread(descriptor, 9, 0).hex() if flags != os.O_WRONLY else None
    finally:
        os.close(descriptor)


def status(path):
    found = os.lstat(path)
    return f"{found.st_mode:o} {found.st_uid}:{found.st_gid}"


CALLS = {
    "umask": os.umask,
    "create": lambda path, mode: os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, mode)),
    "mkdir": os.mkdir, "mkfifo": os.mkfifo, "chmod": os.chmod, "chown": os.chown, "rename": os.rename, "unlink": os.unlink,
    "symlink": lambda path: os.symlink("nowhere", path),
    "set": lambda path, name, value: os.setxattr(path, name, bytes.fromhex(value)),
    "get": lambda path, name: os.getxattr(path, name).hex(),
    "remove": os.removexattr,
    "names": lambda path: sorted(name for name in os.listxattr(path) if name.startswith("system.")),
    "access": lambda path: [os.access(path, rights) for rights in range(8)],
    "list": lambda path: sorted(os.listdir(path)),
    "use": use, "stat": status,
}
CALLS["try"] = CALLS["set"]
# Where two things are wrong at once, such as a list and who sets it, either may be reported.
EITHER = {"rename": (errno.ENOENT, errno.EACCES), "try": (errno.EINVAL, errno.EPERM, errno.EACCES)}


def outcome(verb, *arguments):
    try:
        return CALLS[verb](*arguments)
    except OSError as error:
        return "refused" if error.errno in EITHER.get(verb, ()) else errno.errorcode[error.errno]


for ids in sys.argv[1:]:
    uid, gid, *groups = map(int, ids.split(":"))
    os.setgroups(groups)
    os.setgid(gid)
    os.setuid(uid)
for line in sys.stdin:
    print(json.dumps([outcome(*call) for call in json.loads(line)]), flush=True)
