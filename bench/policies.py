"""What each choice in src/run/policy is worth: the same work with it off, in random order beside runs with all on."""
import random
import statistics
from collections import defaultdict

from builds import workspace
from measure import PATIENCE, RTT, Figure, benchmark, milliseconds

from harness.workspace import edit, shared_header

SERIAL = "echo 1 >n; for i in $(seq 200); do expr $(cat n) + $i >n.new; mv n.new n; cat n | tee -a log; done"
# A process of 100 MB that writes and guesses by turns.
LARGE = """python3 -c 'import os
heap = bytearray(100 << 20)
for turn in range(40):
    for page in range(0, len(heap), 4096): heap[page] = turn
    open(f"trace{turn % 4}", "w").write(str(turn)); os.stat("Makefile")'"""
# Each is tried only on the work that it could matter to.
SWITCHES = {
    "full": "whole-turns stride large-gap spare-spawns zygotes only-child while-idle before-growing hang-back huge-pages huge-heaps",
    "incremental": "keep-place before-growing",
    "serial": "made-by-parent while-idle zygotes only-child spare-spawns stride",
    "large": "large-gap linger",
}


@benchmark
def policies(lab, options):
    """The time that is added by turning off each policy for batches and checkpoints"""
    twin, office = workspace(lab, options.size), lab.client("office", milliseconds(RTT))
    office.run(options.make, cwd=twin.name, timeout=PATIENCE)
    work = {"full": (lambda: f"rm -rf out; {edit(shared_header(0), random.getrandbits(30))}", options.make),
            "incremental": (lambda: edit(shared_header(40), random.getrandbits(30)), options.make),
            "serial": (lambda: "rm -f log", SERIAL), "large": (lambda: ":", LARGE)}
    for kind, (preparation, script) in work.items():
        switches, seconds = SWITCHES[kind].split(), defaultdict(list)
        for _ in range(options.runs):
            for off in random.sample(["", "", *switches], len(switches) + 2):
                twin.centre.run(preparation(), cwd=twin.name)
                seconds[off].append(office.run(script, cwd=twin.name, env={"AHEAD_POLICY_OFF": off}, timeout=PATIENCE).seconds)
        all_on = statistics.median(seconds[""])
        yield Figure(f"{kind}: all on", all_on, "s", "", True)
        for off in switches:
            added = 100 * (statistics.median(seconds[off]) / all_on - 1)
            yield Figure(f"{kind}: without {off}", added, "% more", "2", added >= 2)
