"""What the small load, a lone commit and a large write cost three servers, by kind of thread.

    python3 bench/server_costs.py build/bin

`builds_at_once.py` does the same for builds. Idling is included.
"""
import argparse
import json
import os
import subprocess
import time
from pathlib import Path

from builds_at_once import describe_threads, nanoseconds_by_thread, new_lab

COMMITS, MEBIBYTES = 2000, 1024


def small_load(program: Path, lab: Path) -> None:
    command = [str(program), "load", str(lab), "--every=250ms", "--time=10s", "--threads=8"]
    load = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    assert load.stdout and load.stdout.readline(), "the load did not start"
    before = nanoseconds_by_thread(lab)
    whole = [json.loads(line) for line in load.stdout].pop()
    assert load.wait() == 0, "an answer was wrong, or did not come"
    spent = describe_threads(nanoseconds_by_thread(lab) - before, 1e-3 / whole["confirmed"])
    print(f"{whole['confirmed_per_s']} operations a second, median {whole['direct_p50_ms']} ms; microseconds for each: {spent}")


def mount(program: Path, lab: Path) -> Path:
    subprocess.run([program, "client", lab, "near", "--rtt=0ms", "--mbit=0"], check=True, stdout=subprocess.DEVNULL)
    return lab / "near" / "mnt"


def lone_commits(program: Path, lab: Path) -> None:
    top = mount(program, lab)
    before, began = nanoseconds_by_thread(lab), time.monotonic()
    for number in range(COMMITS):
        (top / str(number)).mkdir()
    each = (time.monotonic() - began) * 1e3 / COMMITS
    spent = describe_threads(nanoseconds_by_thread(lab) - before, 1e-6 / COMMITS)
    print(f"a mkdir takes {each:.2f} ms; milliseconds for each: {spent}")


def large_write(program: Path, lab: Path) -> None:
    top, parts = mount(program, lab), [os.urandom(1 << 20) for _ in range(MEBIBYTES)]
    before, began = nanoseconds_by_thread(lab), time.monotonic()
    with open(top / "large", "wb") as file:
        file.writelines(parts)
        file.flush()
        os.fsync(file.fileno())
    rate = (MEBIBYTES << 20) / 1e6 / (time.monotonic() - began)
    time.sleep(1)
    print(f"{rate:.0f} MB/s; seconds for a GB: {describe_threads(nanoseconds_by_thread(lab) - before, 1 / (MEBIBYTES << 20))}")
    with open(top / "large", "rb") as file:
        assert all(file.read(len(part)) == part for part in parts), "the file reads back wrong"


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("bin", type=Path, help="the directory with the programs")
    program = parser.parse_args().bin / "ahead-lab"
    for measure in small_load, lone_commits, large_write:
        with new_lab(program) as lab:
            measure(program, lab)


if __name__ == "__main__":
    main()
