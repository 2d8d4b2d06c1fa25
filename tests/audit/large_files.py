"""A large-file workload has large files, mappings and a database. One job after another works on it, each on any client, and is then played again on local disk."""
import contextlib
import itertools
import json
import re
import shutil
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from harness import BIN, Job, local

from .plan import MODES
from .programs.large_file_driver import chore_of
from .recorder import HANG_SECONDS, PROGRAMS, PYTHON, plight_of

JOBS = 8  # on one large-file workload, unless one dies
FILES = ["bulk", "spare", "board", "number"]


def furnish(folder, outside):
    for place in (folder, outside):
        place.mkdir(parents=True)
        (place / "board").write_bytes(b"." * 200_000)
        (place / "number").write_text("0" * 9)
    for name in ("bulk", "spare", "guard", "diary"):
        (folder / name).touch()
    with contextlib.closing(sqlite3.connect(folder / "wal.db")) as database:
        database.executescript("pragma journal_mode = wal; create table entries(name, body)")


def holdings(folder):
    with contextlib.closing(sqlite3.connect(folder / "wal.db")) as database:
        try:
            rows = sorted(database.execute("select * from entries")) + database.execute("pragma integrity_check").fetchall()
        except sqlite3.DatabaseError as error:
            rows = [(str(error),)]
    return {"wal.db": rows, **{name: (folder / name).read_bytes() for name in FILES}}


def between(name, before, found, after):
    """Whether a chore that was cut short may have left that."""
    if name == "wal.db":
        return set(before) <= set(found) <= set(after)
    if name == "number":
        return before <= found <= after
    if not min(len(before), len(after)) <= len(found) <= max(len(before), len(after)):
        return False
    old, here, new = (int.from_bytes(content.ljust(len(found), b"\0")[:len(found)]) for content in (before, found, after))
    return not (here ^ old) & (here ^ new)


class LargeFileWorkload:
    def __init__(self, site, recorder, number):
        # The text is part of the seed, so it keeps the name that these workloads had in 0.1.
        self.site, self.recorder, self.random = site, recorder, Random(f"{recorder.seed} estate {number}")
        self.path, self.scratch = f"workloads-{site.first_case}/{number}", site.scratch / f"workload{number}"
        self.reference, self.outside, self.seeds = self.scratch / "reference", self.scratch / "outside", []
        furnish(self.reference, self.scratch / "reference-outside")
        shutil.copytree(self.scratch / "reference-outside", self.outside)
        local(f"cp -r {self.reference} {site.steady_mount / self.path}", timeout=HANG_SECONDS)

    def tend(self, until):
        findings = []
        for _ in range(JOBS):
            job, lines, glimpsed = self._run()
            findings = [(kind, f"{self.path}, {job['mode']} on {job['client']}: {text}") for kind, text in self._check(job, lines, glimpsed)]
            self.site.record.add("workloads", {**job, "workload": self.path, "chores": len(lines), "findings": findings})
            if findings or job["status"] != 0 or until.is_set():
                break
        if findings or job["hung"]:
            shutil.move(self.scratch, self.site.record.folder)
        else:
            shutil.rmtree(self.scratch)
            shutil.rmtree(self.site.steady_mount / self.path, ignore_errors=True)

    def _run(self):
        """Returns what is known of the job, its lines, and the seeds that showed in its local mapping meanwhile."""
        client, mode = self.random.choice(list(self.site.clients)), self.random.choices(list(MODES), [8, 5, 2, 1, 1])[0]
        job, stats = {"client": client, "mode": mode, "started": time.time(), "hung": False, "killed": False}, self.scratch / "stats"
        stats.write_text("")
        launcher = ["env", "-C", self.site.clients[client].mount / self.path]
        launcher += [] if MODES[mode] is None else [BIN / "ahead", "run", "--stats", stats, *MODES[mode], "--"]
        process = Job(f"exec {PYTHON} {PROGRAMS}/large_file_driver.py {self.outside} ../bell" + " -" * (3 if mode in ("plain", "wait") else 12), "/", launcher)
        self.recorder.running[process] = job
        lines, glimpsed, plight, pace = [(time.time(), "")], set(), "", self.random.choice([0.05, 1, 9])
        with ThreadPoolExecutor(1) as pool:
            reader = pool.submit(lambda: [lines.append((time.time(), line)) for line in process.process.stdout])
            while not reader.done():
                with contextlib.suppress(TimeoutError):
                    reader.result(pace)
                if time.time() > lines[-1][0] + HANG_SECONDS and not job["hung"]:
                    job["hung"], plight = True, plight_of(process, self.site.clients[client])
                    process.kill()
                glimpsed.update(re.findall(r"<(\d{16})>", (self.outside / "board").read_text()))
        process.finish(None)
        del self.recorder.running[process]
        job.update(ended=time.time(), status=process.status, errors=process.errors[-1500:] + plight,
                   stats=json.loads(stats.read_text() or "{}"))
        return job, [line for _, line in lines if line.strip()], glimpsed

    def _check(self, job, lines, glimpsed):
        """A job that died may have saved chores that it never reported, and part of the last."""
        died, found, earlier = job["status"] != 0, self._copy_out(), len(self.seeds)
        reported, self.seeds = self.seeds + [line.split()[0] for line in lines], (found / "diary").read_text().split()
        if reported != (self.seeds[:len(reported)] if died else self.seeds):
            yield "lost", f"{reported} were reported, but the diary has {self.seeds}"
            return
        yield from (("leak", f"{seed} reached a local mapping") for seed in glimpsed - set(self.seeds))
        whole = max(len(reported), len(self.seeds) - 1)
        yield from [("differs", f"{one!r}, but on local disk {other!r}") for one, other in zip(lines, self._replay(self.seeds[earlier:whole]))
                    if one != other][:1]
        before, held = holdings(self.reference), holdings(found)
        self._replay(self.seeds[whole:])
        for name, after in holdings(self.reference).items():
            if held[name] != after and not (died and between(name, before[name], held[name], after)):
                chores = [f"{seed} {chore_of(seed)[0].__name__}" for seed in self.seeds[earlier:] if chore_of(seed)[1] == name]
                yield "lost", f"{name} differs after {chores} and status {job['status']}"
        if not died:
            yield from (("lost", f"the local {name} differs") for name in ("board", "number")
                        if (self.outside / name).read_bytes() != (self.scratch / "reference-outside" / name).read_bytes())

    def _copy_out(self):
        """As a colleague sees it. A dead job's last batches may still be arriving."""
        share, found = self.site.steady_mount / self.path, self.scratch / "found"
        while True:
            shutil.rmtree(found, ignore_errors=True)
            before = self._versions(share)
            with contextlib.suppress(shutil.Error):
                shutil.copytree(share, found, ignore=shutil.ignore_patterns("*-shm"))
                if self._versions(share) == before:
                    return found

    @staticmethod
    def _versions(share):
        return local("stat -c '%n %s %z' *", share, None).output

    def _replay(self, seeds):
        output = local(f"{PYTHON} {PROGRAMS}/large_file_driver.py {self.scratch}/reference-outside diary {' '.join(seeds)}", self.reference).output
        return [line for line in output.splitlines(True) if line.strip()]


class LargeFileWorkloads:
    def __init__(self, site, recorder):
        self.site, self.recorder, self._numbers = site, recorder, itertools.count()
        self.bell = site.steady_mount / f"workloads-{site.first_case}/bell"
        site.make_folder(self.bell.parent.name)
        self.bell.touch()

    def ring(self, until):
        """Makes the drivers' guesses wrong, too seldom for them to give up guessing."""
        for peal in itertools.takewhile(lambda _: not until.wait(1.5), itertools.count()):
            self.bell.write_text(str(peal))

    def work(self, until):
        while not until.is_set():
            LargeFileWorkload(self.site, self.recorder, next(self._numbers)).tend(until)
