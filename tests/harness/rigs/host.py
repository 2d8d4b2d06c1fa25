"""The users of a shared host, as real uids."""
import os
import shutil
import subprocess

import pytest
from harness import BIN, PYTHON, Job

ALICE, BOB, EVE, TEAM = 4201, 4202, 4203, 4300


class Login:
    """An unprivileged user of the host."""

    def __init__(self, host, uid, *groups):
        self.host, self.uid, self.programs = host, uid, host.lab.scratch / "bin"
        if not self.programs.exists():  # the build's folder may be closed to other users
            self.programs.mkdir()
            for name in ("ahead", "ahead-runtime", "ahead-admin"):
                shutil.copy(BIN / name, self.programs)
        self.become = ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={','.join(map(str, [uid, *groups]))}"]

    def start(self, script, *launcher, **options):
        env = {"PATH": f"{self.programs}:/usr/bin:/bin", "HOME": "/nonexistent", "TMPDIR": "/tmp"}
        return self.host.lab.adopt(Job(script, "/", [*self.become, "env", "-C", self.host.mount, *launcher], env=env, **options))

    def plain(self, script, status=0):
        return self.start(script).finish(status)

    def run(self, script, status=0):
        return self.start(script, "ahead", "run", "--").finish(status)


ANSWER = """import ctypes, errno, fcntl, mmap, os, socket
libc = ctypes.CDLL(None, use_errno=True)
def watch(path):
    watcher = libc.inotify_init1(os.O_NONBLOCK)
    if libc.inotify_add_watch(watcher, path.encode(), 0xfff) < 0: raise OSError(ctypes.get_errno(), "")
    return watcher
def listen(path):
    door = socket.socket(socket.AF_UNIX); door.bind(path); door.listen()
    return door
def connect(path): socket.socket(socket.AF_UNIX).connect(path)
def hold(path): return "/proc/self/fd/%d" % os.open(path, os.O_PATH)
while line := input():
    try: print(eval(line))
    except OSError as error: print(errno.errorcode[error.errno])"""


def session(host, uid, *groups):
    """A function that has the user evaluate an expression, and gives the result or the name of the error."""
    program = Login(host, uid, *groups).start(f"{PYTHON} -uc '{ANSWER}'", stdin=subprocess.PIPE)

    def ask(expression):
        program.tell(expression + "\n")
        return program.read_line().strip()
    ask.program = program
    return ask


needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")


@pytest.fixture
def centre(lab):
    client = lab.client("centre", user="0:0")
    client.plain(f"chmod 1777 .; mkdir -m 2770 team; chgrp {TEAM} team")
    return client
