"""Runs a command on a pseudo-terminal of its own, as a user would."""
import os
import pty
import select

from .job import eventually

CONTROL_C, CONTROL_Z = "\x03", "\x1a"


class Terminal:
    def __init__(self, command, cwd, environment):
        self.pid, self.master = pty.fork()
        if self.pid == 0:
            os.chdir(cwd)
            os.execve(command[0], command, {"PATH": os.environ["PATH"], "TERM": "dumb", **environment})
        self.unread = ""

    def type(self, keys, expected=None):
        os.write(self.master, keys.encode())
        if expected:
            self.expect(expected)

    def expect(self, text):
        while text not in self.unread:
            assert select.select([self.master], [], [], 20)[0], f"no {text!r} in {self.unread!r}"
            self.unread += os.read(self.master, 4096).decode()
        self.unread = self.unread.partition(text)[2]

    def resume(self):
        shell = os.tcgetpgrp(self.master)
        self.type("fg\n")
        eventually(lambda: os.tcgetpgrp(self.master) != shell)
