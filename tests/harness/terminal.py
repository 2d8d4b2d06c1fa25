"""Runs a command on a pseudo-terminal of its own, as a user would."""
import os
import pty
import select

from .job import eventually
from .stale import has_busy_thread, proc_file, stat_of

CONTROL_C, CONTROL_Z = "\x03", "\x1a"


class Terminal:
    def __init__(self, command, cwd, environment):
        self.pid, self.master = pty.fork()
        if self.pid == 0:
            os.chdir(cwd)
            os.execve(command[0], command, {"PATH": os.environ["PATH"], "TERM": "dumb", **environment})
        self.unread = self.transcript = ""
        self.has_suspended = False

    def type(self, keys, expected=None):
        os.write(self.master, keys.encode())
        if expected:
            self.expect(expected)

    def shows(self, text, seconds):
        """Reads past the text. False if the terminal is silent for this long first."""
        while text not in self.unread:
            if not select.select([self.master], [], [], seconds)[0]:
                return False
            try:
                more = os.read(self.master, 4096).decode(errors="replace")
            except OSError:
                raise AssertionError(f"the terminal was closed after {self.transcript[-500:]!r}") from None
            self.unread += more
            self.transcript += more
        self.unread = self.unread.partition(text)[2]
        return True

    def expect(self, text):
        assert self.shows(text, seconds=20), f"no {text!r} in {self.unread!r}"

    def session(self):
        """The leader of the job's session. `ahead shell` starts one on a terminal of its own."""
        children = map(int, proc_file(self.pid, f"task/{self.pid}/children").split())
        return next((child for child in children if os.getsid(child) == child), self.pid)

    def foreground(self):
        """The process group, on that session's terminal."""
        return int(proc_file(self.session(), "stat").rpartition(")")[2].split()[5])

    def members(self):
        """Of the foreground group."""
        group = str(self.foreground())
        return [pid for pid in filter(str.isdigit, os.listdir("/proc")) if stat_of(pid, pid)[2:3] == [group]]

    def suspend(self, prompt):
        """A shell waits only for its children to stop. A grandchild that has had no core yet would still read the next key."""
        members, self.has_suspended = self.members(), True
        self.type(CONTROL_Z, prompt)
        eventually(lambda: not any(map(has_busy_thread, members)))

    def resume(self):
        """A shell hands over the terminal before it sends SIGCONT, which would discard a Ctrl-Z that was typed in between."""
        shell = self.foreground()
        self.type("fg\n")
        eventually(lambda: self.foreground() != shell)
        if self.has_suspended:
            eventually(lambda: not any(stat_of(pid, pid)[:1] == ["T"] for pid in self.members()))
