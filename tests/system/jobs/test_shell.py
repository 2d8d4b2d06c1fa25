"""Interactive shells on a terminal, with job control."""
import os

import pytest
from harness import BIN, eventually
from harness.terminal import CONTROL_C, CONTROL_Z, Terminal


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
    terminal.suspend("ready> ")
    command("jobs", "sed -un")
    terminal.resume()
    terminal.type("two\n", "<two>")
    terminal.type(CONTROL_C, "ready> ")
    command("fg", "current")  # there is no such job any more

    # Threads that are in and out of the runtime all the time, when the signal comes.
    busy = "perl -Mthreads -e '$| = 1; async { open F, q(>>log) while 1 } for 1 .. 3; print 6 * 7, qq(\\n); sleep'"
    for _ in range(3):
        terminal.type(busy + "\n", "42\r")
        terminal.suspend("ready> ")
        terminal.resume()
        terminal.type(CONTROL_C, "ready> ")

    terminal.type("sh -c 'echo ni | rev; exec sleep 100' &\n", "in\r")
    terminal.type("kill %1; wait; echo enod | rev\n", "done")
    terminal.type("rm -i numbers\n", "remove regular file")
    command("y")
    terminal.type("script -qc 'ls; sleep 0.1; ls | rev' /dev/null\n", "gol")
    terminal.expect("ready> ")
    terminal.type("exit 3\n")
    eventually(lambda: os.waitid(os.P_PID, terminal.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT))
    assert os.waitstatus_to_exitcode(os.waitpid(terminal.pid, 0)[1]) == 3


@pytest.mark.parametrize("chaos", ["0", "30"])
def test_job_control_in_a_session_that_the_job_has_made(lab, chaos):
    client = lab.client("client", rtt="5ms")
    terminal = Terminal([str(BIN / "ahead"), "run", "--chaos", chaos, "script", "-qc", "PS1='ready> ' bash --norc -b", "/dev/null"],
                        client.mount, {"HISTFILE": "/dev/null"})
    terminal.expect("ready> ")
    terminal.type("""sh -c 'echo nugeb | rev; exec sed -u "s/.*/<&>/"'\n""", "begun")
    terminal.type("one\n", "<one>")
    terminal.type(CONTROL_Z, "Stopped")
    terminal.type("echo status $?\n", "status 148")
    terminal.type("bg\n", "Stopped")
    terminal.type("jobs -l\n", "tty input")
    terminal.type("fg\n", "s/.*/")
    terminal.type("two\n", "<two>")
    terminal.type(CONTROL_C, "ready> ")
    terminal.type("stty -echo &\n", "Stopped")
    terminal.type("jobs -l\n", "tty output")
    terminal.type("kill -9 %1; exit\n")
