"""Interactive shells on a terminal, with job control."""
import os
import pty
import select

import pytest
from harness import BIN, eventually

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

    def await_foreground(self, name):
        def leader():
            with open(f"/proc/{os.tcgetpgrp(self.master)}/comm") as comm:
                return comm.read().strip()
        eventually(lambda: name == leader())


@pytest.mark.parametrize("chaos", ["0", "30"])
@pytest.mark.parametrize("shell", ["/bin/bash", "/usr/bin/tcsh"])
def test_job_control(lab, shell, chaos):
    client = lab.client("client", rtt="5ms")
    client.plain("""echo "PS1='ready> '" >.bashrc; echo "set prompt='ready> '" >.tcshrc; seq 4200 >numbers""")
    terminal = Terminal([str(BIN / "ahead"), "shell", "--chaos", chaos], client.mount, {"SHELL": shell, "HOME": str(client.mount)})
    terminal.expect("ready> ")

    def command(line, *expected):
        terminal.type(line + "\n")
        for text in *expected, "ready> ":
            terminal.expect(text)

    command("cat numbers | sort -n | tail -1", "4200")
    terminal.type("cat numbers - | sed -un '4200,9999s/.*/<&>/p'\n", "<4200>")
    terminal.type("one\n", "<one>")
    terminal.type(CONTROL_Z, "ready> ")
    command("jobs", "sed -un")
    terminal.type("fg\n", "sed -un")
    terminal.type("two\n", "<two>")
    terminal.type(CONTROL_C, "ready> ")
    command("echo status $?", "status 130")

    # Threads that are in and out of the runtime all the time, when the signal comes.
    busy = "perl -Mthreads -e '$| = 1; async { open F, q(>>log) while 1 } for 1 .. 3; print 6 * 7, qq(\\n); sleep'"
    for _ in range(3):
        terminal.type(busy + "\n", "42\r")
        terminal.type(CONTROL_Z, "ready> ")
        terminal.type("fg\n", "async")
        terminal.await_foreground("perl")
        terminal.type(CONTROL_C, "ready> ")

    command("sleep 100 &")
    command("kill %1; wait")
    terminal.type("rm -i numbers\n", "remove regular file")
    command("y")
    terminal.type("script -qc 'ls; sleep 0.1; ls | wc -l | sed s/$/-file/' /dev/null\n", "1-file")
    terminal.expect("ready> ")
    terminal.type("exit 3\n")
    assert os.waitstatus_to_exitcode(os.waitpid(terminal.pid, 0)[1]) == 3
