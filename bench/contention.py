"""Builds while a colleague changes what they read: the slowest of many, and what the colleague pays for warning them."""
import argparse
import json
import random
import statistics
import threading
from collections.abc import Iterator

from builds import workspace
from main_job import colleague_editing, time_build
from measure import RTT, Figure, Times, benchmark, milliseconds

from harness import PYTHON, Client, Job, Lab
from harness.workspace import edit, shared_header

BUILDS = 100
JOBS_OF_A_CLIENT = 16

# Each child uses the folder as a compiler does. It says when the job has had time to ask for warnings.
READER = """import os, time
has_spoken = False
first = os.stat("include").st_nlink
while not os.path.exists("done"):
    os.waitpid(os.fork() or os._exit(not os.stat("include")), 0)
    if not has_spoken and (has_spoken := os.stat("include").st_nlink > first + 8):
        print(flush=True)
    time.sleep(0.4)"""
WRITER = """import sys, tempfile, time
seconds = []
for _ in range(int(sys.argv[1])):
    time.sleep(float(sys.argv[2]))
    began = time.monotonic()
    tempfile.mkdtemp(dir="include")
    seconds.append(time.monotonic() - began)
print(seconds)"""


@benchmark
def contended_tail(lab: Lab, options: argparse.Namespace) -> Iterator[Times | Figure]:
    """The slowest of 100 incremental builds while a colleague edits, with the sequencer killed in one"""
    twin = workspace(lab, options.size)
    office = lab.client("office", milliseconds(RTT))
    time_build(Times("full"), twin, office, options.launcher, options.jobs, with_colleague=False)
    usual, harmed = Times("incremental, colleague editing", 1.3), Times("the one in which the sequencer is killed")
    with colleague_editing(twin, lab.scratch / "stop"):
        for turn in range(BUILDS):
            # Without their removal, the colleague would soon only overwrite her drafts, which no build reads.
            twin.both(f"rm -f lib/*/draft*; {edit(shared_header(40), random.getrandbits(30))}")
            if turn != BUILDS // 2:
                time_build(usual, twin, office, options.launcher, options.jobs, with_colleague=False)
                continue
            leader = lab.leader()
            killer = threading.Timer(statistics.median(usual.share) / 3, lab.server, [leader, "kill"])
            killer.start()
            time_build(harmed, twin, office, options.launcher, options.jobs, with_colleague=False)
            killer.join()
            lab.server(leader, "start")
    yield usual
    # Against the usual local time, so that one slow local build excuses nothing.
    yield Times("the slowest of those", 1.5, share=[max(usual.share)], local=usual.local, bytes_up=usual.bytes_up,
                bytes_down=usual.bytes_down)
    yield harmed
    yield Figure("processes rolled back in a build", usual.processes_rolled_back / len(usual.share), "", "", True)


def time_changes(centre: Client, count: int, pause: float) -> list[float]:
    seconds: list[float] = json.loads(centre.plain(f"{PYTHON} -c '{WRITER}' {count} {pause}").output)
    return seconds


@benchmark
def warned_writer(lab: Lab, _: argparse.Namespace) -> Iterator[Figure]:
    """What a colleague beside the servers waits to change a folder that far jobs keep using"""
    centre = lab.client("centre", mbit=0)
    centre.plain("mkdir include")
    offices: list[Client] = []
    jobs: list[Job] = []
    for wanted in 0, 1, 16, 128:
        editor = centre.start_plain(f"{PYTHON} -c '{WRITER}' 1000 0.3")
        running = len(jobs)
        for number in range(running, wanted):
            if number % JOBS_OF_A_CLIENT == 0:
                offices.append(lab.client(f"office{len(offices)}", milliseconds(RTT)))
            jobs.append(offices[-1].start(f"{PYTHON} -c '{READER}'"))
        for job in jobs[running:]:
            assert job.read_line(), job.errors
        editor.kill()
        seconds = time_changes(centre, 12, 0.25)
        yield Figure(f"{wanted} jobs: a change, median", statistics.median(seconds) * 1000, "ms", "", True)
        yield Figure(f"{wanted} jobs: a change, slowest", max(seconds) * 1000, "ms", "", True)
        yield Figure(f"{wanted} jobs: 300 changes in a row", sum(time_changes(centre, 300, 0)), "s", "", True)
    centre.plain("touch done")
    for job in jobs:
        job.finish()
