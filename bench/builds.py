"""The main job: the chip workspace."""
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from measure import RTT, Times, Twin, benchmark, milliseconds

from harness import local
from harness.workspace import DIGEST, REVISION, SHARED_HEADERS, edit, shared_header, write_workspace


def workspace(lab, cores, name="chip", **shape):
    return Twin(lab, name, lambda folder: write_workspace(folder, cores, seed=random.getrandbits(32), **shape))


def four_builds(lab, options, mbit, bars):
    twin = workspace(lab, options.size)
    kinds = ("full, empty cache", "full", "incremental", "no-op")
    cold, full, incremental, no_op = rows = [Times(f"Workspace at {mbit} Mbit/s: {kind}", bar) for kind, bar in zip(kinds, bars)]
    for turn in range(options.runs):
        office = lab.client(f"office{turn}", milliseconds(RTT), mbit)
        for row in cold, full:
            # With new results each time, or the server would already have them all.
            twin.both(f"rm -rf out; {edit(shared_header(0), random.getrandbits(30))}")
            twin.time(row, office, options.make, check=DIGEST)
        twin.both(edit(shared_header(40), turn))
        twin.time(incremental, office, options.make, check=DIGEST)
        twin.time(no_op, office, options.make, check=DIGEST)
        office.daemon("stop")
    return rows


@benchmark
def builds(lab, options):
    """Full from an empty cache, full, incremental and no-op"""
    yield from four_builds(lab, options, 1000, (1.5, 1.15, 1.15, 1.1))


@benchmark
def slow_link(lab, options):
    """The same at 100 Mbit/s"""
    yield from four_builds(lab, options, 100, [None] * 4)


@benchmark
def small_cache(lab, options):
    """A full build with a cache of half the workspace's size"""
    twin = workspace(lab, options.size)
    size = sum(path.stat().st_size for path in twin.folder.rglob("*") if path.is_file())
    office = lab.client("office", milliseconds(RTT), settings=[f"cache_size = {size // 2}"])
    row = Times("Workspace, with a cache of half its size: full")
    for counted in [Times("first")] + [row] * options.runs:
        twin.both(f"rm -rf out; {edit(shared_header(0), random.getrandbits(30))}")
        twin.time(counted, office, options.make, check=DIGEST)
    yield row


RARE_HEADERS = [shared_header(number) for number in range(SHARED_HEADERS - 40, SHARED_HEADERS)]


@contextmanager
def colleagues_editing(run, turns):
    """Each second one shared header changes. About 40 models read it."""
    done = threading.Event()

    def keep_editing():
        while not done.wait(1):
            turn = next(turns)
            run(edit(RARE_HEADERS[turn % len(RARE_HEADERS)], turn))

    with ThreadPoolExecutor() as pool:
        editing = pool.submit(keep_editing)
        try:
            yield
        finally:
            done.set()
        editing.result()


@benchmark
def colleagues(lab, options):
    """The slowest 1% of incremental builds while shared headers change every second"""
    twin, office = workspace(lab, options.size), lab.client("office", milliseconds(RTT))
    twin.time(Times("first"), office, options.make)
    row = Times("Slowest 1% of incremental builds, colleagues editing", 1.5, tail=True)

    sides = [(lambda script: twin.centre.run(script, cwd=twin.name), lambda script: row.time_share(office, script, cwd=twin.name), itertools.count()),
             (lambda script: local(script, twin.folder), lambda script: row.time_local(script, twin.folder), itertools.count())]
    # Ten on each side in turn, so that a slow minute of the machine falls on both.
    for first in range(0, 100 * options.runs // 3, 10):
        for colleague, build, edits in sides:
            with colleagues_editing(colleague, edits):
                for turn in range(first, first + 10):
                    assert f"revision {turn}\n" in build(f"{edit(REVISION, turn)}; {options.make}"), "an edit was missed"
    twin.both("; ".join(edit(header, 1) for header in RARE_HEADERS))
    twin.time(Times("last"), office, options.make, check=DIGEST)
    yield row


@benchmark
def sweep(lab, options):
    """Full builds from 0 to 160 ms of round trip, beside --wait on a workspace that it can finish"""
    office = lab.client("office")
    for label, twin, flags, runs in (("ahead", workspace(lab, options.size), [], options.runs),
                                     ("--wait", workspace(lab, 2, "part", models=4, modules=20), ["--wait"], 1)):
        office.link("--rtt", "0ms")
        twin.time(Times("first"), office, options.make, *flags)
        for rtt in 0, 0.020, 0.040, 0.080, 0.160:
            office.link("--rtt", milliseconds(rtt))
            row = Times(f"Sweep, {label}: {rtt * 1000:g} ms", rtt=rtt)
            for _ in range(runs):
                twin.both(f"rm -rf out; {edit(shared_header(0), random.getrandbits(30))}")
                twin.time(row, office, options.make, *flags, check=DIGEST)
            yield row


@benchmark
def plain_mount(lab, options):
    """A full build on the plain mount beside the servers, as on a compute farm"""
    twin, farm = workspace(lab, max(1, options.size // 10)), lab.client("farm")
    twin.time(Times("first"), farm, options.make, plain=True)
    row = Times("Plain mount at 0 ms, a tenth of the workspace: full", 6, rtt=0)
    for turn in range(options.runs):
        twin.both(f"rm -rf out; {edit(shared_header(0), turn)}")
        twin.time(row, farm, options.make, check=DIGEST, plain=True)
    yield row
