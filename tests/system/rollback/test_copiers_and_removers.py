"""One process copies a file, and another removes the original once it has heard of that. Whatever joins the two, wherever the
copy goes and whatever then goes wrong, the file is whole in one place at least.

Each test runs a job for every channel. The seed, which AHEAD_SEED may give, picks where each original is, how late each remover
listens, and when each job is killed."""
import contextlib
import os
import pty
import subprocess
import time
from pathlib import Path
from random import Random

import pytest
from harness import BIN, PROGRAMS, PYTHON, ahead, eventually

PROGRAM = PROGRAMS / "copier_and_remover.py"
SEED = os.environ.get("AHEAD_SEED", "1")
DATA = b"".join(b"%07d " % number for number in range(30000))  # more than a pipe or a terminal holds
CHANNELS = [
    *(f"bytes-{kind}" for kind in ("pipe", "fifo", "pair", "tcp", "terminal", "eventfd", "kernel")),
    *(f"room-{kind}" for kind in ("pipe", "fifo", "pair", "terminal", "kernel")),
    *(f"flag-{place}" for place in ("share", "local", "private", "tmpdir")),
    *(f"lock-{place}-{call}" for place in ("share", "local") for call in ("flock", "lockf")),
    "close-pipe", "close-kernel", "exit-wait", "exit-pidfd", "exit-signal", "signal", "memory", "offset", "proc",
]
ON_THE_SHARE = ["share", "volume", "output-share"]
UNREAD = ["output-pipe", "output-relayed", "output-terminal"]  # until the job has been killed
DESTINATIONS = [*ON_THE_SHARE, "local", "private", "tmpdir", "output-local", *UNREAD]
FAULTS = ["none", "wrong-guess", "kill", "kill-in-outage", "kill-before-verdict"]


def content(path):
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()


class Move:
    def __init__(self, office, centre, channel, destination, random):
        self.office, self.channel, self.destination = office, channel, destination
        self.folder, self.local = centre.mount / channel, office.lab.scratch / channel
        self.lateness, self.lifetime = random.choice([0, random.uniform(0, 0.5)]), random.uniform(0.5, 3)
        for folder in self.folder, *(self.local / name for name in ("public", "private", "tmp")):
            folder.mkdir(parents=True)
        self.original = random.choice(["original", f"{self.local}/public/original"])
        place = destination.removeprefix("output-")
        self.copy = {"share": f"../copies/{channel}", "volume": f"../volume/{channel}", "tmpdir": "$TMPDIR/copy",
                     "local": f"{self.local}/public/copy", "private": f"{self.local}/private/copy"}.get(place)
        (self.folder / self.original).write_bytes(DATA), (self.folder / "permit").touch(), (self.folder / "lock").touch()
        self.received = b""

    def start(self, cleanup, at_end):
        output = self.copy if self.destination.startswith("output") else "/dev/null"
        if self.destination in UNREAD:
            self.reader, writer = pty.openpty() if self.destination == "output-terminal" else os.pipe()
            cleanup.callback(os.close, self.reader), cleanup.callback(os.close, writer), os.set_blocking(self.reader, False)
            output = f"/proc/{os.getpid()}/fd/{writer}"
        copy = "-" if self.destination.startswith("output") else self.copy
        flags = f"--private {self.local}/private" + " --relay-output" * (self.destination == "output-relayed")
        words = f"{self.channel} {self.original} '{copy}' {self.lateness} {self.local}"
        opening = f"exec 1<>{output}; perl -e 'sysseek STDOUT, 0, 2'" if at_end else f"exec >{output}"
        self.job = self.office.start_plain(f"{opening}; exec {BIN}/ahead run {flags} -- {PYTHON} {PROGRAM} {words}",
                                           cwd=self.channel, stdin=subprocess.PIPE, env={"TMPDIR": self.local / "tmp"})

    def has_original(self):
        return content(self.folder / self.original) == DATA

    def has_copy(self):
        if self.destination == "tmpdir":
            return DATA in [content(Path(folder, "copy")) for folder, _, _ in os.walk(self.local / "tmp")]
        if self.destination not in UNREAD:
            return content(self.folder / self.copy) == DATA
        with contextlib.suppress(BlockingIOError):
            while more := os.read(self.reader, len(DATA)):
                self.received += more
        return self.received == DATA

    def is_over(self):
        return self.job.process.poll() is not None or "failed\n" in self.job.errors

    def __repr__(self):
        return f"{self.channel}, {self.lateness:.2f} s late, of {self.original}: {self.job.errors!r}"


def await_all(moves, condition, seconds=60):
    with contextlib.suppress(AssertionError):
        eventually(lambda: not [move for move in moves if not condition(move)], seconds)
    assert not (others := [move for move in moves if not condition(move)]), "\n".join(map(repr, others))


@pytest.mark.parametrize("destination, fault", [*((one, fault) for one in DESTINATIONS for fault in FAULTS),
                                                *((one, "refusal") for one in ON_THE_SHARE), ("output-share", "overdrawn")])
def test_a_moved_file_is_whole_in_one_place_at_least(lab, destination, fault):
    random = Random(f"{SEED} {destination} {fault}")
    centre = lab.client("centre")
    lab.volume("create", "volume"), centre.plain("mkdir copies")
    office = lab.client("office", "80ms")
    moves = [Move(office, centre, channel, destination, random) for channel in CHANNELS]
    # Output goes through the mount, where a write that has returned may overdraw a quota by 1 GiB. A removed file counts whole.
    overdraws = fault == "overdrawn"
    if overdraws:
        centre.plain(f"cd copies; fallocate -l 2G all; for name in {' '.join(CHANNELS)}; do ln all $name; done")
    centre.plain("sync -f ."), office.run("ls -lR; find -type f -size -1000000k -exec cat {} + >/dev/null")
    with contextlib.ExitStack() as cleanup:
        for move in moves:
            move.start(cleanup, at_end=overdraws)
        await_all(moves, lambda move: "ready\n" in move.job.errors)
        if cut := {"wrong-guess": "--cut", "kill-in-outage": "--cut", "kill-before-verdict": "--cut-down"}.get(fault):
            office.link(cut)
        if fault == "wrong-guess":
            centre.plain("rm */permit")
        if overdraws:
            office.plain("rm copies/*")
        if fault in ("refusal", "overdrawn"):
            ahead(f"quota set {lab.folder} {'volume' if destination == 'volume' else '/'} 4KiB")
        began = time.monotonic()
        for move in moves:
            move.job.tell()
        for move in sorted(moves, key=lambda move: move.lifetime):
            time.sleep(max(began + move.lifetime - time.monotonic(), 0))
            if fault.startswith("kill"):
                move.job.kill()
        office.link("--heal")

        if fault == "none":
            await_all(moves, Move.has_copy)
        await_all(moves, Move.is_over)
        for move in moves:
            move.job.kill(), move.job.finish(0 if fault == "none" else None)
        office.run("touch .")  # comes behind the batches that the dead have sent
        if fault == "none":
            await_all(moves, lambda move: not move.has_original())
        # The daemon may still be replaying the redo log of a $TMPDIR, and a terminal passes its bytes on in the background.
        await_all(moves, lambda move: move.has_original() or move.has_copy(), 60 if destination == "tmpdir" else 2)
