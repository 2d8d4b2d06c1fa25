#!/usr/bin/env python3
"""How many round trips a command's turns must take under `ahead run`, from a trace of it on local disk.

A turn is output, and then a change that follows from it, below the working folder. Causes pass by fork, wait and pipes. The
longest chain of turns is the floor for the order in which things happened to run. A job can choose a better order, but each
of its --jobs slots takes one turn at a time, which gives the fewest. journal/turns.md has the figures.
"""
import argparse
import math
import os
import re
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

SPAWNS = {"clone", "clone3", "fork", "vfork"}
WRITES = {"write", "writev", "pwrite64"}
NAMINGS = {"mkdir", "mkdirat", "rename", "renameat", "renameat2", "unlink", "unlinkat", "link", "linkat", "rmdir"}
CALLS = SPAWNS | WRITES | NAMINGS | {"read", "wait4", "openat"}


@dataclass(frozen=True)
class Past:
    """The most turns in a chain that ends here, and in one that would if a change came next."""
    turns: int = 0
    with_change: int = 0

    def joined(self, other: "Past") -> "Past":
        return Past(max(self.turns, other.turns), max(self.with_change, other.with_change))


def calls_in(trace: Iterable[str]) -> Iterator[tuple[int, str, str, int]]:
    """Process, call, arguments and result. A spawn or a write counts from its start, and anything else from its end."""
    lines: list[tuple[int, str]] = []
    unfinished: dict[int, int] = {}
    for line in trace:
        number, text = line.rstrip().split(None, 1)
        pid = int(number)
        if text.startswith("<... ") and pid in unfinished:
            start = unfinished.pop(pid)
            text = lines[start][1].removesuffix(" <unfinished ...>") + text.partition("resumed>")[2]
            if text.partition("(")[0] in SPAWNS | WRITES:
                lines[start] = pid, text
                continue
        elif text.endswith("<unfinished ...>"):
            unfinished[pid] = len(lines)
        lines.append((pid, text))
    for pid, text in lines:
        if call := re.match(r"(\w+)\((.*)\) += (\d+)(.*)", text):
            yield pid, call[1], call[2] + call[4], int(call[3])


def is_change(call: str, arguments: str, workspace: str) -> bool:
    if call == "openat":
        return bool(re.search("O_CREAT|O_TRUNC", arguments)) and arguments.rpartition("<")[2].startswith(workspace)
    return call in WRITES | NAMINGS and workspace in arguments or call in NAMINGS and '"/' not in arguments


def count_turns(trace: Iterable[str], workspace: str, output: str) -> tuple[int, int]:
    """The outputs that a change follows before the next output does, and the longest chain of turns."""
    pasts: dict[int | str, Past] = defaultdict(Past)
    last_output: dict[int, int | None] = {}
    turned = set()
    for index, (pid, call, arguments, result) in enumerate(calls_in(trace)):
        file = re.sub(r"^\d+<(.*?)>.*", r"\1", arguments)
        if call in SPAWNS:
            pasts[result], last_output[result] = pasts[pid], last_output.get(pid)
        elif call == "wait4" or (call == "read" and file.startswith("pipe:")):
            pasts[pid] = pasts[pid].joined(pasts[result if call == "wait4" else file])
        elif call in WRITES and file == output:
            pasts[pid], last_output[pid] = pasts[pid].joined(Past(0, pasts[pid].turns + 1)), index
        elif call in WRITES and file.startswith("pipe:"):
            pasts[file] = pasts[file].joined(pasts[pid])
        elif is_change(call, arguments, workspace):
            pasts[pid] = Past(pasts[pid].with_change, pasts[pid].with_change)
            turned.add(last_output.get(pid))
    return len(turned - {None}), max((past.turns for past in pasts.values()), default=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=1, help="how many commands it runs at once")
    parser.add_argument("--rtt", type=float, default=0.06, help="in seconds")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, open(f"{scratch}/output", "w") as output:
        subprocess.run(["strace", "-fqqy", "-s0", "--seccomp-bpf", "-o", f"{scratch}/trace", "-e", "signal=none",
                        "-e", "trace=" + ",".join(CALLS), *options.command], stdout=output, stderr=output, check=True)
        with open(f"{scratch}/trace", errors="replace") as trace:
            turns, longest = count_turns(trace, os.getcwd() + "/", os.path.realpath(output.name))
    fewest = min(longest, math.ceil(turns / max(options.jobs, 1)))
    print(f"{turns} turns; longest chain {longest}; fewest {fewest}:",
          f"{longest * options.rtt:.2f} s and {fewest * options.rtt:.2f} s")


if __name__ == "__main__":
    main()
