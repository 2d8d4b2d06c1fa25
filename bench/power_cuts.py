"""Saves files while somebody cuts the servers' power, and checks afterwards that every confirmed byte is there.

    python3 bench/power_cuts.py write RECORD READING_MOUNT WRITING_MOUNT SITE     until RECORD/stop exists
    python3 bench/power_cuts.py check RECORD READING_MOUNT

Run it on a machine that keeps its power, with `ahead` on the PATH. The two mounts are of different daemons. Give the reading
one a small cache, and for `check` an empty one, so that the servers answer. `write` carries on from an existing record.
"""
import json
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

KIB, MIB = 1 << 10, 1 << 20


class Lane(NamedTuple):
    """One writer, which has a folder to itself."""
    name: str
    files: int
    largest_write: int
    rest: float  # seconds after each step


# Chunks that stay in rows, that go to the store's own packs, and that stay in the log's.
LANES = [Lane(f"{name}-{twin}", files, largest, rest) for twin in "ab" for name, files, largest, rest in (
    ("tiny", 400, 600, 0), ("small", 400, 100 * KIB, 0), ("medium", 60, 2 * MIB, 0.15), ("large", 8, 32 * MIB, 1.5))]
SNAPSHOT_EVERY = 30  # seconds, in each lane


class Step(NamedTuple):
    """A line of the record, which is written once the servers have confirmed the step."""
    kind: str
    name: str
    offset: int = 0
    size: int = 0
    seed: int = 0

    def content(self) -> bytes:
        return random.Random(self.seed).randbytes(self.size)


Files = dict[str, tuple[Step, ...]]  # the writes that make up each


def differences(path: Path, writes: tuple[Step, ...]) -> list[str]:
    expected = bytearray()
    for write in writes:
        expected[write.offset:write.offset + write.size] = write.content()
    try:
        return [] if path.read_bytes() == expected else [f"{path} is not what was saved"]
    except OSError as error:
        return [f"{path}: {error.strerror}"]


def size_of(writes: tuple[Step, ...]) -> int:
    return max(write.offset + write.size for write in writes)


def compare(folder: Path, files: Files) -> list[str]:
    strays = [f"{folder / name} should not exist" for name in os.listdir(folder) if name not in files]
    return strays + [found for name, writes in files.items() for found in differences(folder / name, writes)]


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


class Record:
    """What a lane's folder and its snapshots must hold."""

    def __init__(self, folder: Path, lane: Lane) -> None:
        self.path = folder / f"{lane.name}.jsonl"
        self.files: Files = {}
        self.snapshots: dict[str, Files] = {}
        for line in self.path.read_text().splitlines():
            self.apply(Step(*json.loads(line)[1:]))

    def apply(self, step: Step) -> None:
        match step.kind:
            case "replace": self.files[step.name] = (step,)
            case "overwrite": self.files[step.name] += (step,)
            case "delete": del self.files[step.name]
            case "snapshot": self.snapshots[step.name] = dict(self.files)
            case "delete snapshot": del self.snapshots[step.name]

    def add(self, step: Step) -> None:
        with self.path.open("a") as file:
            print(json.dumps([time.time(), *step]), file=file)
        self.apply(step)


def draw(lane: Lane, files: Files) -> Step:
    name, size, seed = str(random.randrange(lane.files)), random.randint(1, lane.largest_write), random.getrandbits(63)
    kind = random.choices(("replace", "overwrite", "delete"), (5, 3, 2))[0] if name in files else "replace"
    if kind == "overwrite":
        return Step(kind, name, random.randint(0, size_of(files[name])), size // random.choice((2, 500)) + 1, seed)
    return Step(kind, name) if kind == "delete" else Step(kind, name, 0, size, seed)


def take(step: Step, folder: Path) -> None:
    path = folder / step.name
    if step.kind == "delete":
        path.unlink()
    elif step.kind == "replace":
        (folder / "new").write_bytes(step.content())
        sync(folder / "new")
        (folder / "new").rename(path)
    else:
        with path.open("r+b") as file:
            file.seek(step.offset)
            file.write(step.content())
        sync(path)
    sync(folder)


def write(lane: Lane, folder: Path, reading: Path, writing: Path, site: Path) -> int:
    """Whatever is about to be changed or deleted is checked first, since the last check could not see its loss."""
    (folder / f"{lane.name}.jsonl").touch()
    (writing / lane.name).mkdir(exist_ok=True)
    record, wrong = Record(folder, lane), 0
    snapshot_due = time.monotonic() + random.uniform(0, SNAPSHOT_EVERY)
    while not (folder / "stop").exists():
        step = draw(lane, record.files)
        if step.name in record.files:
            wrong += report(differences(reading / lane.name / step.name, record.files[step.name]))
        take(step, writing / lane.name)
        record.add(step)
        if time.monotonic() > snapshot_due:
            for name, files in list(record.snapshots.items()):
                wrong += report(compare(reading / ".snapshot" / name / lane.name, files))
                subprocess.run(["ahead", "snapshot", "delete", site, "/", name], check=True, stdout=subprocess.DEVNULL)
                record.add(Step("delete snapshot", name))
            name = f"{lane.name}-{time.time_ns()}"
            subprocess.run(["ahead", "snapshot", "create", site, "/", name], check=True, stdout=subprocess.DEVNULL)
            record.add(Step("snapshot", name))
            snapshot_due = time.monotonic() + SNAPSHOT_EVERY
        time.sleep(lane.rest)
    return wrong


def check(lane: Lane, folder: Path, reading: Path) -> int:
    record = Record(folder, lane)
    views = {reading: record.files} | {reading / ".snapshot" / name: files for name, files in record.snapshots.items()}
    wrong = sum(report(compare(root / lane.name, files)) for root, files in views.items())
    sizes = [size_of(writes) for files in views.values() for writes in files.values()]
    print(f"{lane.name}: {len(sizes)} files, {sum(sizes)} bytes, {wrong} wrong", flush=True)
    return wrong


def report(findings: list[str]) -> int:
    for finding in findings:
        print(finding, flush=True)
    return len(findings)


def main() -> None:
    paths = [Path(argument) for argument in sys.argv[2:]]
    with ProcessPoolExecutor(len(LANES)) as pool:
        runs = [pool.submit(write, lane, *paths) if sys.argv[1] == "write" else pool.submit(check, lane, *paths)
                for lane in LANES]
    failures = [f"{lane.name}: {run.exception() or f'{run.result()} wrong'}"
                for lane, run in zip(LANES, runs) if run.exception() or run.result()]
    sys.exit("\n".join(failures) or 0)


if __name__ == "__main__":
    main()
