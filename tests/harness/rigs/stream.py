"""For tests of a job's streams and terminals."""
import contextlib
import os
import signal
import subprocess

import pytest
from harness import BIN

AHEAD = str(BIN / "ahead")

ahead_or_waiting = pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["job", "control"])


@contextlib.contextmanager
def started(client, *words, **streams):
    """As client.start(), but the words are the whole command, and its streams are pipes of bytes."""
    streams = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | streams
    process = subprocess.Popen(["env", "-C", client.mount, *map(str, words)], start_new_session=True, bufsize=0, **streams)
    try:
        yield process
    finally:
        client.link("--heal")
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


def with_original(lab, maker="seq 300000"):
    """An office that has `original` in its cache, and a colleague."""
    office = lab.client("office", "60ms")
    office.run(f"{maker} >original; cat original >/dev/null; ls -l")
    return office, lab.client("centre")
