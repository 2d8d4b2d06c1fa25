"""Runs benchmarks against local disk, each on a lab of its own, and prints a Markdown table.

A wrong answer fails the run; a missed bar only says so. AHEAD_BIN chooses other programs to measure.
"""
import argparse
import dataclasses
import json
import sys
from pathlib import Path

from measure import BENCHMARKS, COLUMNS, CORES

import attacks, builds, cold, contention, costs, databases, everyday, failover, leases, linux, main_job, moves, plain_mount, policies, programs, real_flows, scale, snapshots, standby_site, volumes  # noqa: E401, F401: they add to BENCHMARKS
from harness import ROOT, Lab
from harness.workspace import FULL_SIZE


def parse_options():
    parser = argparse.ArgumentParser(prog="./dev bench", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="which to run; by default all")
    parser.add_argument("--list", action="store_true", help="name and describe them")
    parser.add_argument("--size", type=int, default=FULL_SIZE, help="of the workspace and the big file, in percent")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=CORES, help="for make")
    parser.add_argument("--chaos", metavar="PERCENT", help="fail this share of the flows' guesses on purpose, to check their answers")
    parser.add_argument("--launcher", choices=["shell", "run"], default="shell", help="for the flows")
    parser.add_argument("--set", action="append", default=[], metavar="LINE", help="of the client.toml for main-job and the flows")
    parser.add_argument("--patience", type=float, default=300, help="seconds after which a flow counts as failed")
    parser.add_argument("--out", type=Path, default=ROOT / "build/bench", help="for NAME.json and the plots")
    options = parser.parse_args()
    if unknown := set(options.names) - set(BENCHMARKS):
        parser.error(f"no benchmark is named {', '.join(unknown)}: see --list")
    options.make = f"make -s -j{options.jobs}"
    options.flags = ["--chaos", options.chaos] if options.chaos else []
    return options


def print_row(cells):
    print("|", " | ".join(cells), "|", flush=True)


def run(name, options):
    rows = []
    with Lab(options.servers) as lab:
        try:
            for row in BENCHMARKS[name](lab, options):
                print_row(row.cells())
                rows.append(row)
        finally:
            (options.out / f"{name}.log").write_text("".join(f"== {part}\n{log}" for part, log in lab.logs().items()))
            (options.out / f"{name}.json").write_text(json.dumps([dataclasses.asdict(row) for row in rows], indent=1))
    if name == "sweep":
        from plot import plot_sweep
        plot_sweep(rows, options.out / "sweep.png")


def main():
    options = parse_options()
    if options.list:
        return print("\n".join(f"{name:17}{function.__doc__}" for name, function in BENCHMARKS.items()))
    options.out.mkdir(parents=True, exist_ok=True)
    print_row(COLUMNS)
    print_row(["---"] * len(COLUMNS))
    failed = []
    for name in options.names or [name for name in BENCHMARKS if not name.startswith("flow-")]:
        try:
            run(name, options)
        except (AssertionError, OSError) as why:
            failed.append(name)
            print(f"{name} FAILED: {why}", file=sys.stderr, flush=True)
    return f"Failed: {', '.join(failed)}; the logs are in {options.out}" if failed else None


if __name__ == "__main__":
    sys.exit(main())
