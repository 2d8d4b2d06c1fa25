"""Runs a command as an engineer does: on a terminal, where tools print their progress."""
import contextlib
import os
import pty
import select
import signal
import termios
import time
from pathlib import Path


def on_a_terminal(command: list[str], folder: Path, patience: float) -> tuple[float, bytes]:
    """Its seconds, and what it printed."""
    started, printed = time.monotonic(), bytearray()
    pid, screen = pty.fork()
    if pid == 0:
        termios.tcsetwinsize(0, (40, 120))
        os.execvp("env", ["env", "-C", str(folder), "TERM=xterm", "PAGER=cat", *command])
    with open(screen, "rb", buffering=0) as reader, open(os.pidfd_open(pid), "rb") as ended:
        def await_any(*files: object) -> list[object]:
            return select.select(files, [], [], max(0, started + patience - time.monotonic()))[0]

        with contextlib.suppress(OSError):  # EIO once the last writer has gone. A build server may keep it for longer.
            while reader in await_any(reader, ended) and time.monotonic() < started + patience:
                printed += reader.read(1 << 16)
        if not (has_ended := await_any(ended)):
            os.killpg(pid, signal.SIGKILL)
    status = os.waitpid(pid, 0)[1]
    assert has_ended, f"still running after {patience} s: {command}"
    assert status == 0, f"{command} failed: {bytes(printed[-1000:])!r}"
    return time.monotonic() - started, bytes(printed)
