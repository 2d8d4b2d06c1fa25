"""How a benchmark is declared, how it times work against local disk, and what it reports."""
import os
import statistics
import sys
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from harness import local  # noqa: E402

RTT = 0.060
CORES = len(os.sched_getaffinity(0))
PATIENCE = 3600
BENCHMARKS = {}


def benchmark(function):
    """It takes a lab and the command line's options, and yields rows."""
    BENCHMARKS[function.__name__.replace("_", "-")] = function
    return function


def milliseconds(seconds):
    return f"{seconds * 1000:g}ms"


def slowest_percent(samples):
    return sorted(samples)[-(len(samples) // 100 or 1)]


@dataclass
class Figure:
    """A row that is not a time beside local disk's."""
    name: str
    value: float
    unit: str
    bar: str
    met: bool

    def cells(self):
        return [self.name, "", "", f"{self.value:.{4 if self.value >= 1000 else 3}g} {self.unit}", self.bar, "yes" if self.met else "NO", "", "", ""]


@dataclass
class Times:
    """The bar is a multiple of local disk's time, to which two round trips are added."""
    name: str
    bar: float | None = None
    rtt: float = RTT
    tail: bool = False  # report the slowest 1%, not the median
    share: list = field(default_factory=list)
    local: list = field(default_factory=list)
    bytes_up: list = field(default_factory=list)
    bytes_down: list = field(default_factory=list)
    saving: list = field(default_factory=list)  # seconds from the command's end to the last verdict
    waits: dict = field(default_factory=dict)  # seconds by reason, over all runs
    processes_rolled_back: int = 0

    def typical(self, samples):
        return slowest_percent(samples) if self.tail else statistics.median(samples)

    @property
    def ratio(self):
        return self.typical(self.share) / self.typical(self.local)

    @property
    def met(self):
        return self.bar is None or self.typical(self.share) <= self.bar * self.typical(self.local) + 2 * self.rtt

    def time_share(self, client, script, *flags, cwd, plain=False, timeout=PATIENCE):
        before = client.wire_bytes()
        job = (client.plain if plain else client.run)(script, *flags, cwd=cwd, timeout=timeout)
        self.note_share(client, before, job.seconds, None if plain else job.stats)
        return job.output

    def note_share(self, client, bytes_before, seconds, stats):
        self.share.append(seconds)
        for total, now, then in zip((self.bytes_up, self.bytes_down), client.wire_bytes(), bytes_before):
            total.append(now - then)
        if stats:
            self.saving.append(stats.get("seconds_saving", 0))
            self.waits = dict(Counter(self.waits) + Counter(stats["waits"]))
            self.processes_rolled_back += stats["processes_rolled_back"]

    def time_local(self, script, cwd):
        job = local(script, cwd, timeout=PATIENCE)
        self.local.append(job.seconds)
        return job.output

    def cells(self):
        spread = f"{self.typical(self.share):.2f} ({min(self.share):.2f} to {max(self.share):.2f})"
        wire = " / ".join(f"{statistics.median(total) / 1e6:.2f}" for total in (self.bytes_up, self.bytes_down))
        waits = ", ".join(f"{why} {seconds / len(self.share):.2f}" for why, seconds in Counter(self.waits).most_common(3))
        verdict = "" if self.bar is None else "yes" if self.met else "NO"
        saving = f"{statistics.median(self.saving):.2f}" if self.saving else ""
        return [self.name, f"{self.typical(self.local):.2f}", spread, f"{self.ratio:.2f}", str(self.bar or ""), verdict, wire, saving, waits]


COLUMNS = ["Work", "Local, s", "AheadFS, s", "Ratio or figure", "Bar", "Met", "MB up / down", "Saving at the end, s", "Longest waits, s"]


class Twin:
    """One tree, on local disk and on the share. `centre` is a colleague beside the servers."""

    def __init__(self, lab, name, create, centre=None):
        self.name, self.folder = name, lab.scratch / name
        self.folder.mkdir()
        create(self.folder)
        self.centre = centre or lab.client(f"centre-{name}", mbit=0)
        # One process that both reads local disk and changes the share would pay for each file: see the README's limits.
        self.centre.run(f"mkdir {name}; tar -C {self.folder} --format=posix -cf - . | tar -C {name} -xpf -", timeout=PATIENCE)

    def both(self, script):
        """The colleague runs it on both, and must see the same."""
        theirs = self.centre.run(script, cwd=self.name, timeout=PATIENCE).output
        ours = local(script, self.folder, timeout=PATIENCE).output
        assert theirs == ours, f"`{script}` printed {theirs[-300:]!r} on the share and {ours[-300:]!r} on local disk"

    def time(self, row, client, script, *flags, check=None, plain=False):
        """Times the script on both. Its output must agree, and that of `check` afterwards."""
        theirs = row.time_share(client, script, *flags, cwd=self.name, plain=plain)
        ours = row.time_local(script, self.folder)
        assert theirs == ours, f"{row.name}: printed {theirs[-300:]!r} on the share and {ours[-300:]!r} on local disk"
        if check:
            self.both(check)
