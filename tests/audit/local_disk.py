"""Checks the order between a job's effects on local disk and on the share, as an outsider sees them: docs/internals/audit.md.

It needs real servers, which somebody else harms: python3 -m audit.local_disk --user DIR --record DIR
"""
import argparse
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BIN, Job

from .__main__ import report
from .plan import MODES
from .programs.local_worker import BELLS, TURNS, WAYS_TO_LOCK, WAYS_TO_WRITE, counters, get
from .record import Record
from .recorder import HANG_SECONDS, PROGRAMS, PYTHON, plight_of
from .sites import Daemon


class Trial:
    """A fresh folder on the share and one on local disk. Each kind of trial yields (kind of finding, text)."""

    def __init__(self, clients, outsider, top, scratch):
        self.clients, self.outsider, self.path = clients, outsider, f"{top}/{os.urandom(6).hex()}"
        self.share, self.local = outsider.mount / self.path, Path(tempfile.mkdtemp(dir=scratch))
        self.share.mkdir()
        self.jobs, self.history, self.way = [], [], None

    def _start(self, role, way, outside=False):
        client, name = self.outsider if outside else random.choice(self.clients), len(self.jobs)
        mode = "plain" if outside else random.choice(["ahead", "ahead", "chaos", "capped"])
        launcher = ["env", "-C", client.mount / self.path] + ([] if outside else [BIN / "ahead", "run", *MODES[mode], "--"])
        job = Job(f"exec {PYTHON} {PROGRAMS}/local_worker.py {role} {name} {self.local} {way}", "/", launcher, stdin=subprocess.PIPE)
        job.plight, job.killed = "", False

        def give_up():
            job.plight = plight_of(job, client)
            job.kill()
        job.watchdog = threading.Timer(HANG_SECONDS, give_up)
        job.watchdog.start()
        self.jobs.append(job)
        self._note("started", name, client.name, mode)
        return job

    def _note(self, *event):
        self.history.append([time.time(), *event])

    def _finish(self):
        for name, job in enumerate(self.jobs):
            job.finish(None, 2 * HANG_SECONDS).watchdog.cancel()
            self._note("ended", name, job.status, job.output)
            if job.plight or job.status and not job.killed:
                yield "hang" if job.plight else "error", f"job {name} exited with {job.status}: {job.errors} {job.plight}"

    def alternate(self):
        """What follows in the job must never be seen without what precedes it, even if the job is killed."""
        self.way = way = random.choice(WAYS_TO_WRITE)
        chain = [link for turn in range(TURNS) for link in (
            (self.local / f"before{turn}", way), (self.share / f"flag{turn}", "symlink" if turn % 2 else "rename"),
            (self.local / f"after{turn}", way))]
        for path, how in chain:
            if how in ("append", "overwrite"):
                path.touch()
        job = self._start("alternate", way)
        if random.random() < 0.3:
            job.killed = True
            threading.Timer(random.uniform(0.1, 1.5), job.kill).start()

        def watch(places):
            """Looks at the earlier link only after it has seen the later one."""
            sights, waiting = [], list(places)
            while waiting:
                ended = job.process.poll() is not None
                for place in waiting[:None if ended or places.start != 1 else 1]:
                    if token := get(*chain[place]):
                        self._note("saw", chain[place][0].name, token)
                        sights.append((place, token, get(*chain[place - 1]) if place else token))
                        waiting.remove(place)
                if ended:
                    break
                time.sleep(0.001)
            return sights
        with ThreadPoolExecutor(3) as pool:
            sights = sum(pool.map(watch, [range(first, len(chain), 3) for first in range(3)]), [])
        yield from self._finish()
        for place, token, earlier in sights:
            if not earlier or place % 3 and earlier != token:
                yield "order", f"{chain[place][0].name} showed {token} while {chain[place - 1][0].name} showed {earlier!r}"
            if (final := get(*chain[place])) != token:
                yield "leak", f"{chain[place][0].name} showed {token}, and in the end {final!r}"
        lines = [line.split() for line in job.output.splitlines()]
        if [int(turn) for turn, _ in lines] != list(range(len(lines) if job.status else TURNS)):
            yield "output", job.output
        for turn, token in lines:
            if (found := [get(*link) for link in chain[3 * int(turn):][:3]]) != [token] * 3:
                yield "lost", f"turn {turn} reported {token}, and left {found}"

    def count(self):
        place = random.choice(["local", "local", "share"])
        self.way, paths = f"{place}-{random.choice(WAYS_TO_LOCK)}", counters(self.share, self.local, place)
        for path in paths:
            path.write_text("0")
        for outside in (False, False, False, True):
            self._start("count", self.way, outside)
        yield from self._finish()
        seen = dict(line.split() for job in self.jobs for line in job.output.splitlines())
        in_order = [seen.get(token) for token in (self.local / "log").read_text().split()]
        in_order.append(",".join(path.read_text() for path in paths))
        if in_order != [f"{value},{value}" for value in range(len(seen) + 1)]:
            yield "order", f"the lock's holders saw {in_order}"

    def take_tickets(self):
        self.way = random.choice(WAYS_TO_LOCK[:-1])
        for outside in (False, False, False, True):
            self._start("take_tickets", self.way, outside)
        yield from self._finish()
        winners = sorted((int(turn), str(name)) for name, job in enumerate(self.jobs) for turn in job.output.split())
        if winners != [(turn, get(self.share / f"won{turn}", "symlink")) for turn in range(TURNS)]:
            yield "order", f"the tickets went to {winners}"

    def raise_and_look(self):
        mine, theirs, outside = random.choice([("local", "other", False), ("local", "other", True), ("local", "share", True),
                                               ("local", "share", False), ("share", "local", True)])
        self.way = f"{mine}-{theirs} against {'an outsider' if outside else 'a job'}"
        pair = [self._start("raise_and_look", f"{mine}-{theirs}"), self._start("raise_and_look", f"{theirs}-{mine}", outside)]
        for job in [job for job in pair if job.read_line()]:
            job.tell()
            time.sleep(random.choice([0, 0.002, 0.01]))
        yield from self._finish()
        if [job.output for job in pair] == ["False\n"] * 2:
            yield "missed", "each raised its flag, and neither then saw the other's"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--user", type=Path, required=True, help="the folder of `ahead user add`")
    parser.add_argument("--record", type=Record, required=True)
    parser.add_argument("--seconds", type=float, default=600)
    given, scratch = parser.parse_args(), Path(tempfile.mkdtemp())
    outsider, colleague, *clients = daemons = [Daemon(scratch / f"c{number}", given.user, 0, []) for number in range(5)]
    top, end, findings, counted = f"local-disk-{os.urandom(4).hex()}", time.time() + given.seconds, [], []
    (colleague.mount / top).mkdir()

    def ring(bell):
        (colleague.mount / top / f"bell{bell}").write_text(str(time.time()))

    def keep_ringing():
        while time.time() < end:
            ring(random.randrange(BELLS))
            time.sleep(0.05)

    def repeat(kind):
        while time.time() < end:
            trial, found = Trial(clients, outsider, top, scratch), []
            try:
                found.extend(getattr(trial, kind)())
            except Exception:
                found.append(("trouble", traceback.format_exc()))
            given.record.add("trials", {"kind": kind, "way": trial.way, "path": trial.path, "history": trial.history, "findings": found})
            findings.extend((name, f"{kind}, {trial.way}, {trial.path}: {text}") for name, text in found)
            counted.extend([f"trials, {kind}"] + ["sights" for event in trial.history if event[1] == "saw"])
            if not found:
                shutil.rmtree(trial.local)

    try:
        with ThreadPoolExecutor(BELLS) as pool:
            list(pool.map(ring, range(BELLS)))
            kinds = ["alternate"] * 3 + ["count", "count", "take_tickets", "raise_and_look"]
            for task in [pool.submit(keep_ringing)] + [pool.submit(repeat, kind) for kind in kinds]:
                task.result()
    finally:
        for daemon in daemons:
            shutil.copy(daemon.folder / "log", given.record.folder / f"{daemon.name}.log")
            daemon.daemon("kill")
    return report(findings, Counter(counted))


if __name__ == "__main__":
    sys.exit(main())
