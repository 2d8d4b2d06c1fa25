"""Real tools with their default settings: build systems, package managers, test runners, version control, a database, chip flows.

Each file in flows/ begins with a line that describes it, and defines these bash functions, which run in the project's folder:

    create     writes a made-up project
    edit N     makes the Nth edit, which changes the answer
    work       is what is timed; what it prints is not compared, since tools print how long they took
    check      prints the answer, which a colleague must find to be the same as on local disk
    finish     optionally, stops a build server

Each run starts with a new copy of the project, a new client and an empty home folder, in which the tool keeps its cache. It
times `work` on a terminal, once like that, and once more after an edit.
"""
import json
import statistics
from pathlib import Path

from measure import BENCHMARKS, PATIENCE, RTT, Figure, Times, Twin, benchmark, milliseconds
from programs import SAMPLES
from terminal import on_a_terminal

from harness import BIN, local

FLOWS = {path.stem: path for path in sorted(Path(__file__).with_name("flows").glob("*.sh"))}
COLD_BAR, EDIT_BAR, WORST_EDIT_BAR = 1.2, 1.2, 2
BASH = ["bash", "-eo", "pipefail", "-c"]


class Side:
    """Local disk or the share, each with a home folder of its own."""

    def __init__(self, flow, home):
        home.mkdir()
        self._preamble = (f"export HOME={home} SAMPLES={SAMPLES}; unset XDG_CACHE_HOME; finish() {{ :; }}; "
                          f". {SAMPLES}/sources.sh; . {FLOWS[flow]}; ")

    def __call__(self, command):
        return self._preamble + command


def home_of(lab, name, side):
    return lab.scratch / f"{name}-{side}-home"


def run_once(lab, options, flow, name, centre, cold, edited, rtt=milliseconds(RTT)):
    here, there = (Side(flow, home_of(lab, name, side)) for side in ("local", "share"))
    twin = Twin(lab, name, lambda folder: local(here("create"), folder), centre)
    office = lab.client(f"office-{name}", rtt, settings=options.set)
    try:
        for edit, row in enumerate([cold, edited]):
            if edit:
                local(here(f"edit {edit}"), twin.folder)
                office.run(there(f"edit {edit}"), cwd=name)
            row.local.append(on_a_terminal([*BASH, here("work")], twin.folder, PATIENCE)[0])
            stats, before = lab.scratch / f"{name}-{edit}.json", office.wire_bytes()
            ahead = [str(BIN / "ahead"), options.launcher, "--stats", str(stats), *options.flags, "--"]
            seconds = on_a_terminal([*ahead, *BASH, there("work")], office.mount / name, options.patience)[0]
            row.note_share(office, before, seconds, json.loads(stats.read_text()))
            ours, theirs = local(here("check"), twin.folder).output, centre.run(there("check"), cwd=name).output
            assert ours and ours == theirs, f"WRONG ANSWER: {theirs[-300:]!r} on the share and {ours[-300:]!r} on local disk"
    finally:
        local(here("finish"), twin.folder, status=None)
        centre.plain(there("finish"), cwd=name, status=None)
        office.daemon("kill")


def measure(lab, options, flow, centre):
    """Its two rows."""
    cold, edited = Times(f"{flow}, from an empty cache", COLD_BAR), Times(f"{flow}, after an edit", EDIT_BAR)
    for run in range(options.runs):
        run_once(lab, options, flow, f"{flow}-{run}", centre, cold, edited)
    return cold, edited


@benchmark
def flows(lab, options):
    """Every flow-NAME below, and their median and worst"""
    centre, pairs, failures = lab.client("centre", mbit=0), [], []
    for flow in FLOWS:
        try:
            pairs.append(measure(lab, options, flow, centre))
            yield from pairs[-1]
        except AssertionError as why:
            failures.append(f"{flow}: {why}")
    # One that failed or ran out of time counts as the slowest of all.
    cold, edited = ([pair[column].ratio for pair in pairs] + [float("inf")] * len(failures) for column in (0, 1))
    for name, value, bar in [("Median flow, from an empty cache", statistics.median(cold), COLD_BAR),
                             ("Median flow, after an edit", statistics.median(edited), EDIT_BAR),
                             ("Worst flow, after an edit", max(edited), WORST_EDIT_BAR)]:
        yield Figure(name, value, "times local", str(bar), value <= bar)
    assert not failures, "\n".join(failures)


def declare(flow):
    def one(lab, options):
        return measure(lab, options, flow, lab.client("centre", mbit=0))

    one.__doc__ = FLOWS[flow].read_text().splitlines()[0].removeprefix("# ")
    BENCHMARKS[f"flow-{flow}"] = one


for each in FLOWS:
    declare(each)
