"""For interactive shells on a terminal."""
import contextlib
import os

from harness import BIN
from harness.terminal import Terminal


@contextlib.contextmanager
def at_a_prompt(lab, office):
    terminal = Terminal(["/bin/bash", "--norc", "-i"], office.mount, {"PS1": "prompt> ", "HOME": str(lab.scratch)})
    try:
        terminal.expect("prompt> ")
        yield terminal
    finally:
        office.link("--heal"), os.close(terminal.master), os.waitpid(terminal.pid, 0)


PROMPT = "prompt> "


def start_shell(client, *flags):
    client.plain("echo saved >file")
    terminal = Terminal([BIN / "ahead", "shell", *flags, "--", "bash", "--norc"], client.mount,
                        {"PS1": PROMPT, "TERM": "xterm", "HISTFILE": ""})
    terminal.expect(PROMPT)
    return terminal


def users_shell(client):
    terminal = Terminal(["/bin/bash", "--norc", "-i"], client.mount,
                        {"PS1": "prompt> ", "PATH": f"{BIN}:{os.environ['PATH']}", "HOME": str(client.lab.scratch)})
    terminal.expect("prompt> ")
    return terminal
