"""Where the main job's time goes: its phases, what the cores do, who waits for what, and what a turn costs.

    python3 bench/where_time_goes.py --output shell terminal --build full no-op

Each build alternates with the same one on local disk. The machine must run nothing else, since the cores' times are
read from /proc/stat. journal/where-the-time-goes.md explains the figures.
"""
import argparse
import contextlib
import json
import os
import pty
import random
import re
import shutil
import statistics
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from main_job import COLLEAGUE
from measure import CORES, RTT, Twin, milliseconds

from harness import BIN, Client, Lab
from harness.workspace import DIGEST, FULL_SIZE, edit, shared_header, write_workspace

TICK = os.sysconf("SC_CLK_TCK")
LINK_BYTES_A_SECOND = 1e9 / 8


@dataclass
class Sample:
    """Core-seconds since boot, and how many threads could run."""
    at: float
    user: float
    system: float
    disk: float
    idle: float
    stolen: float
    runnable: int


def take_sample() -> Sample:
    ours, lines = {f"cpu{core}" for core in os.sched_getaffinity(0)}, Path("/proc/stat").read_text().splitlines()
    rows = [words[1:9] for words in map(str.split, (line for line in lines if line.startswith("cpu"))) if words[0] in ours]
    user, nice, system, idle, disk, irq, soft_irq, stolen = (sum(map(int, column)) / TICK for column in zip(*rows))
    runnable = next(int(line.split()[1]) for line in lines if line.startswith("procs_running")) - 1
    return Sample(time.time(), user + nice, system + irq + soft_irq, disk, idle, stolen, runnable)


@contextlib.contextmanager
def sampling() -> Iterator[list[Sample]]:
    samples, done = [take_sample()], threading.Event()

    def sample() -> None:
        while not done.wait(0.02):
            samples.append(take_sample())

    thread = threading.Thread(target=sample)
    thread.start()
    try:
        yield samples
    finally:
        done.set()
        thread.join()
        samples.append(take_sample())


def processor_times(lab: Lab) -> Counter[str]:
    """Of the lab's processes, in ticks."""
    times: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if str(lab.folder) in (process / "cmdline").read_text(errors="replace"):
                name, _, fields = (process / "stat").read_text().partition("(")[2].rpartition(")")
                part = {"ahead-client": "daemons", "ahead-lab": "links"}.get(name, "servers")
                times[part] += sum(map(int, fields.split()[11:13]))
    return times


@dataclass
class Build:
    seconds: float
    printed: bytes
    figures: dict[str, float] = field(default_factory=dict)
    waits: dict[str, float] = field(default_factory=dict)


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))] if values else 0


def run_printing(command: list[str], folder: Path, output: str, log: Path) -> bytes:
    if output == "file":
        reader, writer = -1, os.open(log, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    else:
        reader, writer = os.pipe() if output == "pipe" else pty.openpty()
    session = ["setsid", "--wait", *["--ctty"] * os.isatty(writer)]
    process = subprocess.Popen([*session, "env", "-C", str(folder), *command], stdout=writer, stderr=writer,
                               stdin=writer if os.isatty(writer) else subprocess.DEVNULL)
    os.close(writer)
    printed = bytearray()
    with contextlib.suppress(OSError), open(reader, "rb", buffering=0) if reader >= 0 else open(os.devnull, "rb") as stream:
        while piece := stream.read(1 << 16):  # a terminal gives EIO at its end
            printed += piece
    assert process.wait() == 0, f"{command} failed: {bytes(printed[-1000:])!r}"
    return re.sub(rb"ahead: .*\n", b"", log.read_bytes() if reader < 0 else bytes(printed))


def time_build(lab: Lab, command: list[str], folder: Path, results: Path, output: str) -> Build:
    """`results` is the same tree, as seen from beside the servers."""
    before = processor_times(lab)
    with sampling() as samples:
        printed = run_printing(command, folder, output, lab.scratch / "make.log")
    start, build = samples[0].at, Build(samples[-1].at - samples[0].at, printed)
    build.figures = {part: ticks / TICK for part, ticks in (processor_times(lab) - before).items()}
    made = {path: path.stat().st_mtime - start for path in (results / "out").rglob("*") if path.is_file()}
    for phase, suffix in ("objects", ".o"), ("archives", ".a"):
        times = [at for path, at in made.items() if path.suffix == suffix and at > 0]
        build.figures |= {f"{phase}{percent}": quantile(times, percent / 100) for percent in (0, 50, 90, 100)}
    build.figures["linked"] = max(0, *made.values())
    most_done = start + (build.figures["objects90"] or build.seconds)
    body = [sample for sample in samples if sample.at <= most_done]
    for part, (first, last) in {"body": (body[0], body[-1]), "whole": (samples[0], samples[-1])}.items():
        for kind in "user", "system", "disk", "idle", "stolen":
            build.figures[f"{part} {kind}"] = getattr(last, kind) - getattr(first, kind)
    cores = len(os.sched_getaffinity(0))
    build.figures["body unused"] = statistics.mean(max(0, cores - one.runnable) for one in body) * (body[-1].at - start)
    return build


def read_trace(trace: Path, build: Build) -> None:
    """A turn is a run of batches that are on their way at once, and the gap before the next such run."""
    spans: dict[str, list[list[float]]] = defaultdict(list)
    events: list[dict[str, Any]] = json.loads(trace.read_text())["traceEvents"][1:]
    for begin, end in zip(events[::2], events[1::2]):
        spans[begin["name"]].append([begin["ts"] / 1000, end["ts"] / 1000])
    turns: list[list[float]] = []
    for sent, answered in sorted(spans["batch"] + spans["failed batch"]):
        if turns and sent < turns[-1][1]:
            turns[-1][1] = max(turns[-1][1], answered)
        else:
            turns.append([sent, answered])
    lengths = {"flight": [end - begin for begin, end in spans["batch"]],
               "turn": [then[0] - first[0] for first, then in zip(turns, turns[1:])],
               "gap": [then[0] - first[1] for first, then in zip(turns, turns[1:])],
               "effects": [end - begin for begin, end in spans["outside effects"]],
               "preparing": [end - begin for begin, end in spans["preparing a batch"]]}
    for name, values in lengths.items():
        build.figures |= {f"{name}{percent}": quantile(values, percent / 100) for percent in (50, 99)}
        build.figures[f"{name} total"] = sum(values) / 1000
    stats = events[0]["args"]
    build.figures |= {name: value for name, value in stats.items() if name != "waits"}
    build.figures["sending"] = max(stats["bytes_sent"], stats["bytes_received"]) / LINK_BYTES_A_SECOND
    build.waits = stats["waits"]


def compare(twin: Twin, office: Client, kind: str, output: str, variables: list[str],
            options: argparse.Namespace) -> tuple[Build, Build]:
    lab, make = office.lab, ["make", f"-j{options.jobs}"]
    trace, stop = lab.scratch / "trace.json", lab.scratch / "stop"
    if kind != "no-op":
        header = shared_header(40 if kind == "incremental" else 0)
        change = "true" if options.workspace else edit(header, random.getrandbits(30))
        twin.both(change if kind == "incremental" else f"rm -rf out; {change}")
    stop.unlink(missing_ok=True)
    colleague = kind == "contended" and twin.centre.start_plain(options.colleague, cwd=twin.name, env={"STOP": stop})
    ahead = ["env", *variables, str(BIN / "ahead"), "shell" if output == "shell" else "run", "--trace", str(trace), "--"]
    remote = time_build(lab, ahead + make, office.mount / twin.name, twin.centre.mount / twin.name, output)
    stop.touch()
    if colleague:
        colleague.finish()
    read_trace(trace, remote)
    local = time_build(lab, make, twin.folder, twin.folder, output)
    assert Counter(remote.printed) == Counter(local.printed), "the build printed something else"
    twin.both(DIGEST)
    return remote, local


PHASES = ("  s: objects {objects0:.2f} {objects50:.2f} {objects90:.2f} {objects100:.2f}, "
          "archives {archives50:.2f} {archives90:.2f} {archives100:.2f}, linked {linked:.2f}\n"
          "  core-s to 90%: user {body user:.0f} sys {body system:.0f} disk {body disk:.1f} idle {body idle:.0f} "
          "(no work {body unused:.0f}) stolen {body stolen:.1f}; all: {whole user:.0f} {whole system:.0f} idle {whole idle:.0f}")
JOB = ("  core-s: supervisor {supervisor_seconds:.1f} daemons {daemons:.1f} servers {servers:.1f}; "
       "sending {sending:.2f} s, saving {seconds_saving:.2f} s\n"
       "  {barriers:.0f} turns {batches:.0f} batches {checkpoint_forks:.0f} forks {rollbacks:.0f} rollbacks "
       "{late_batches:.0f} late {rechecks:.0f} rechecks; "
       "ms 50%/99%: turn {turn50:.0f}/{turn99:.0f} flight {flight50:.0f}/{flight99:.0f} "
       "gap {gap50:.1f}/{gap99:.0f} effects {effects50:.1f}/{effects99:.0f} preparing {preparing50:.1f}/{preparing99:.0f}")
BRIEF = ("; user {whole user:.0f} sys {whole system:.0f} idle {whole idle:.0f}; "
         "{barriers:.0f} turns {checkpoint_forks:.0f} forks, flight {flight50:.0f} gap {gap50:.0f}")


def medians(all_figures: list[dict[str, float]]) -> dict[str, float]:
    names = set().union(*all_figures)
    return defaultdict(float, {name: statistics.median(one.get(name, 0) for one in all_figures) for name in names})


def describe(name: str, builds: list[Build], is_local: bool, is_brief: bool) -> str:
    text = f"{name}: " + " ".join(f"{build.seconds:.2f}" for build in builds)
    figures = medians([build.figures for build in builds])
    if is_brief:
        return text + (BRIEF.rpartition(";")[0] if is_local else BRIEF).format_map(figures)
    if is_local:
        return "\n".join([text, PHASES.format_map(figures)])
    waits = sorted(medians([build.waits for build in builds]).items(), key=lambda wait: -wait[1])
    longest = ", ".join(f"{reason[:24]} {seconds:.1f}" for reason, seconds in waits[:4])
    return "\n".join([text, PHASES.format_map(figures), JOB.format_map(figures), f"  waits, process-s: {longest}"])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", nargs="+", choices=["shell", "terminal", "pipe", "file"], default=["shell", "terminal"])
    parser.add_argument("--build", nargs="+", choices=["full", "incremental", "no-op", "contended"], default=["full"])
    parser.add_argument("--variant", nargs="+", default=[""], metavar="'NAME=VALUE ...'", help="environments to compare")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--size", type=int, default=FULL_SIZE, help="of the workspace, in percent")
    parser.add_argument("--jobs", type=int, default=CORES, help="for make")
    parser.add_argument("--server-cores", type=int, default=0, metavar="N", help="keep so many cores for the servers alone")
    parser.add_argument("--virtual", action="store_true", help="give the client a virtual machine's defaults")
    parser.add_argument("--brief", action="store_true", help="one line for each build")
    parser.add_argument("--workspace", type=Path, help="another tree, which make builds into out/")
    parser.add_argument("--colleague", default=COLLEAGUE, metavar="SCRIPT", help="edits that tree until the file $STOP exists")
    return parser.parse_args()


def main() -> None:
    options = parse_options()

    def create(folder: Path) -> None:
        if options.workspace:
            shutil.copytree(options.workspace, folder, dirs_exist_ok=True)
        else:
            write_workspace(folder, options.size)

    remote: dict[str, list[Build]] = defaultdict(list)
    local: dict[str, list[Build]] = defaultdict(list)
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:options.server_cores] or cores)
    with Lab(3, is_virtual=options.virtual) as lab:
        os.sched_setaffinity(0, cores[options.server_cores:])
        twin, office = Twin(lab, "ws", create), lab.client("office", milliseconds(RTT))
        compare(twin, office, "full", "shell", [], options)  # which fills the cache
        for _ in range(options.runs):
            for kind in options.build:
                for output in options.output:
                    for variant in options.variant:
                        theirs, ours = compare(twin, office, kind, output, variant.split(), options)
                        remote[f"{output} {kind} {variant}".strip()].append(theirs)
                        local[f"local {kind}"].append(ours)
    for is_local, rows in (True, local), (False, remote):
        for name, builds in rows.items():
            print(describe(name, builds, is_local, options.brief))


if __name__ == "__main__":
    main()
