"""Gives servers small disks of their own."""
import contextlib
import os
import subprocess
from pathlib import Path

from harness import BIN, Job
from harness.rigs.cluster import data


def start(lab, which, launcher=()):
    """As lab.server(which, "start"), but a server may end, or stay without a vote."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run([*launcher, BIN / "ahead-lab", "server", lab.folder, str(which), "start"], capture_output=True, timeout=5)


class Mounts:
    """Runs `mount` commands in a namespace that only the servers which it starts are in."""

    def __init__(self, lab, commands):
        holder = lab.adopt(
            Job(f"exec unshare --mount --propagation private sh -ec '{commands}; echo ready; exec sleep 1000'", lab.scratch)
        )
        assert holder.read_line() == "ready\n", holder.errors
        self._lab, self._holder = lab, holder.process.pid

    def start(self, which):
        start(self._lab, which, ["nsenter", f"--target={self._holder}", "--mount"])

    def inside(self, path):
        return Path(f"/proc/{self._holder}/root{path}")


def on_own_disk(folder, size):
    """The commands that move a folder to a new file system of that size."""
    folder.mkdir(exist_ok=True)
    aside = folder.with_suffix(".aside")
    folder.rename(aside), folder.mkdir()
    return f"mount -t tmpfs -o size={size} tmpfs {folder}; cp -a {aside}/. {folder}; rm -r {aside}"


def save(path, content):
    with open(path, "wb") as file:
        file.write(content), file.flush(), os.fsync(file.fileno())
    return content


def packs(lab, number):
    return set(data(lab, number).glob("store/*.pack"))


def size_of(paths):
    """Of those that have not just been removed."""
    total = 0
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total
