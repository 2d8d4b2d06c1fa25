"""Runs every flow once, several at a time and each on a lab of one server, and prints a line for each:

    NAME COLD EDITED

A measurement is SHARE/LOCAL in seconds, or TIMEOUT, WRONG or FAILED. A flow stops at the first of those, and `-` stands for
what was then not run. This takes minutes where `./dev bench flows` takes an hour, but the flows disturb one another.
AHEAD_BIN chooses the programs to measure. plot_flows.py reads the lines.
"""
import argparse
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from measure import RTT, Times, milliseconds
from real_flows import FLOWS, home_of, run_once

from harness import Lab

LONGEST_FIRST = "gradle bazel ant go npm scons sqlite verilator autotools cargo qflow dpkg ccache expect fpga pip".split()


def run_here(flow, options):
    rows, trouble = [Times("cold"), Times("edited")], None
    with Lab() as lab:
        if options.private_home:
            options.flags = ["--private", str(home_of(lab, flow, "share"))]
        try:
            run_once(lab, options, flow, flow, lab.client("centre", mbit=0), *rows, options.rtt)
        except AssertionError as why:
            print(f"{flow}: {why}", file=sys.stderr)
            trouble = "WRONG" if str(why).startswith("WRONG") else "TIMEOUT" if str(why).startswith("still running") else "FAILED"
        cells = [f"{row.share[0]:.2f}/{row.local[0]:.2f}" if row.share else "-" for row in rows]
        if trouble:
            cells[1 if rows[1].local else 0] = trouble
        print(flow, *cells, flush=True)
        print(f"{flow} waited for:", *(f"[{row.cells()[-1]}]" for row in rows if row.share), file=sys.stderr)


def run_apart(flow, options):
    """Even the clearing up has a limit, since a build server that is stuck does not stop when asked."""
    command = [sys.executable, __file__, "--only", flow, "--launcher", options.launcher, "--patience", str(options.patience)]
    command += ["--private-home"] * options.private_home + ["--rtt", options.rtt, *(f"--set={line}" for line in options.set)]
    done = subprocess.run(["timeout", "-s", "KILL", str(4 * options.patience), *command], stdout=subprocess.PIPE, text=True)
    return done.stdout.strip() or f"{flow} FAILED -"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--at-once", type=int, default=6)
    parser.add_argument("--patience", type=float, default=30, help="seconds after which a step on the share is given up")
    parser.add_argument("--launcher", choices=["shell", "run"], default="shell")
    parser.add_argument("--private-home", action="store_true", help="declare the home folder private, with the tool's cache")
    parser.add_argument("--rtt", default=milliseconds(RTT))
    parser.add_argument("--set", action="append", default=[], metavar="LINE", help="of the engineer's client.toml")
    parser.add_argument("--only", choices=FLOWS, metavar="FLOW")
    options = parser.parse_args(namespace=argparse.Namespace(flags=[]))
    if options.only:
        return run_here(options.only, options)
    order = LONGEST_FIRST + [flow for flow in FLOWS if flow not in LONGEST_FIRST]
    with ThreadPoolExecutor(options.at_once) as pool:
        print(*sorted(pool.map(lambda flow: run_apart(flow, options), order)), sep="\n")


if __name__ == "__main__":
    main()
