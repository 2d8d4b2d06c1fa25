"""Where a flow's processor time goes in a job, beside local disk.

    python3 bench/flow_profile.py cargo ant git

It samples the step after an edit with perf, on both sides, and prints what the job adds of each kind, in percent of the
local run's processor time. That works on a busy machine. perf misses the deaths of checkpoints, and the servers and the
daemon are not counted. journal/cost-of-threads.md explains the figures.
"""
import argparse
import os
import re
import subprocess
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from measure import PATIENCE, RTT, Twin, milliseconds
from real_flows import BASH, FLOWS, Side, home_of
from terminal import on_a_terminal

from harness import BIN, Client, Lab, local

SAMPLES_A_SECOND = 2000
# A sample in the kernel is of the first kind that one of its frames matches.
IN_KERNEL = {"copied pages": "do_wp_page", "other faults": "exc_page_fault", "forks": "copy_process",
             "traps and masks": "seccomp|arch_do_signal|rt_sigreturn|rt_sigprocmask"}
KINDS = ["program", "runtime", *IN_KERNEL, "other calls", "supervisor"]


def kinds_in(profile: Path) -> Iterator[str]:
    script = subprocess.check_output(["perf", "script", "-i", profile, "-F", "comm,ip,sym,dso"], errors="replace")
    for sample in filter(None, script.strip().split("\n\n")):
        name, *frames = sample.strip().splitlines()
        kernel = "\n".join(frame for frame in frames if "[kernel" in frame)
        if name.strip() in ("ahead", "ahead-job", "ahead-terminal"):
            yield "supervisor"
        elif kernel:
            yield next((kind for kind, pattern in IN_KERNEL.items() if re.search(pattern, kernel)), "other calls")
        else:
            yield "runtime" if frames and "ahead-runtime" in frames[0] else "program"


def sampled(command: list[str], folder: Path, profile: Path) -> Counter[str]:
    perf = ["perf", "record", "-q", "-g", "-F", str(SAMPLES_A_SECOND), "-e", "cpu-clock", "-o", str(profile), "--"]
    on_a_terminal([*perf, *command], folder, PATIENCE)
    return Counter(kinds_in(profile))


def row_of(flow: str, lab: Lab, office: Client, launcher: str) -> list[str]:
    here, there = (Side(flow, home_of(lab, flow, side)) for side in ("local", "share"))
    twin = Twin(lab, flow, lambda folder: local(here("create"), folder))
    local(here("(work); finish; edit 1"), twin.folder, timeout=PATIENCE)
    office.run(there("(work); finish; edit 1"), cwd=flow, timeout=PATIENCE)
    profile, ahead = lab.scratch / "perf.data", [str(BIN / "ahead"), launcher, "--"]
    ours = sampled([*BASH, here("(work); finish")], twin.folder, profile)
    theirs = sampled([*ahead, *BASH, there("(work); finish")], office.mount / flow, profile)
    added = [f"{100 * (theirs[kind] - ours[kind]) / ours.total():.0f}" for kind in KINDS]
    return [flow, f"{ours.total() / SAMPLES_A_SECOND:.1f}", f"{theirs.total() / ours.total():.2f}", *added]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("flows", nargs="+", choices=FLOWS, metavar="FLOW")
    parser.add_argument("--launcher", choices=["shell", "run"], default="shell")
    options = parser.parse_args()
    os.environ["AHEAD_POLICY_OFF"] = "huge-pages"  # in which the runtime's code has no name
    print("| " + " | ".join(["flow", "local, s", "times local", *KINDS]) + " |")
    with Lab() as lab:
        office = lab.client("office", milliseconds(RTT))
        for flow in options.flows:
            print("| " + " | ".join(row_of(flow, lab, office, options.launcher)) + " |", flush=True)


if __name__ == "__main__":
    main()
