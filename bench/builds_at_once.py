"""What simulated builds cost three servers, by kind of thread, and what a fault then costs the builds.

    python3 bench/builds_at_once.py build/bin --builds 16 --build-time 0s
    python3 bench/builds_at_once.py build/bin --fault kill --builds 100
    python3 bench/builds_at_once.py OLD/bin --load build/bin/ahead-lab --builds 16       an earlier release's servers

All other options go to `ahead-lab load`, which checks every answer.
"""
import argparse
import contextlib
import json
import os
import re
import subprocess
import tempfile
import threading
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

SECONDS_BEFORE_FAULT = 8


def nanoseconds_by_thread(lab: Path) -> Counter[tuple[str, str]]:
    """By thread id and name. All of etcd's threads have one name."""
    spent: Counter[tuple[str, str]] = Counter()
    for server in (path.read_text().split()[0] for path in lab.glob("server-*/pid")):
        members = "".join(path.read_text() for path in Path(f"/proc/{server}/task").glob("*/children")).split()
        for process in (server, *members):
            for task in Path(f"/proc/{process}/task").glob("*"):
                try:
                    name = re.sub(r"[-\d]+$", "", (task / "comm").read_text().strip()) if process == server else "etcd"
                    spent[task.name, name] = int((task / "schedstat").read_text().split()[0])
                except (FileNotFoundError, ProcessLookupError):
                    pass  # The thread has ended.
    return spent


def describe_threads(nanoseconds: Counter[tuple[str, str]], scale: float) -> str:
    spent: Counter[str] = Counter()
    for (_, name), some in nanoseconds.items():
        spent[name] += some
    return f"all {spent.total() * scale:.2f}; " + ", ".join(f"{name} {some * scale:.3f}" for name, some in spent.most_common(12))


@contextlib.contextmanager
def new_lab(program: Path) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as folder:
        lab = Path(folder) / "lab"
        subprocess.run([program, "up", lab, f"--owner={os.getpid()}"], check=True, stdout=subprocess.DEVNULL)
        try:
            yield lab
        finally:
            subprocess.run([program, "down", lab], check=True)


def measure(program: Path, lab: Path, options: argparse.Namespace, flags: list[str]) -> None:
    load = subprocess.Popen([options.load or program, "load", lab, "--every=250ms", *flags], stdout=subprocess.PIPE, text=True)
    assert load.stdout and load.stdout.readline(), "the load did not start"
    before = nanoseconds_by_thread(lab)
    if options.fault:
        threading.Timer(SECONDS_BEFORE_FAULT, subprocess.run, [[program, "server", lab, "leader", options.fault]]).start()
    lines = [json.loads(line) for line in load.stdout]
    assert load.wait() == 0, "an answer was wrong, or did not come"
    whole = lines.pop()
    print(f"{whole['full_builds_worth_per_s']} builds' worth a second; a full build {whole['full_build_p50_ms'] / 1000:.1f} s; "
          f"batches: median {whole['direct_p50_ms']} ms, 99% {whole['all_p99_ms']} ms, slowest {whole['slowest_ms']} ms")
    if options.fault:
        behind = sum(period["backlog"] > whole["confirmed_per_s"] / 3 for period in lines) / 4
        print(f"{options.fault}: stall {whole['stall_s']} s, backlog for {behind} s")
        return
    scale = whole["operations_of_full_build"] / whole["confirmed"] / 1e9
    print(f"seconds for a build: {describe_threads(nanoseconds_by_thread(lab) - before, scale)}")


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__, allow_abbrev=False)
    parser.add_argument("bin", type=Path, help="the directory with the servers' programs")
    parser.add_argument("--load", type=Path, help="another ahead-lab, to make the load")
    parser.add_argument("--fault", choices=["kill", "pause"], help="what happens to the sequencer")
    options, flags = parser.parse_known_args()
    program = options.bin / "ahead-lab"
    with new_lab(program) as lab:
        measure(program, lab, options, flags)


if __name__ == "__main__":
    main()
