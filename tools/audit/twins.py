"""Runs a random family of processes under wrong guesses, and then what it kept on local disk alone. They must agree."""
import contextlib
import itertools
import os
import shutil
import stat
import threading
import time
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from random import Random

from harness import Lab, local

from .record import tokens_in, tokens_on_disk
from .witness import HANG_SECONDS, PROGRAMS, PYTHON

ERRANDS = ("names rename link attributes truncate look listing write temporary slots mapping folder below vectors locks burst bequest "
           "pipe stream datagrams eventfd fifo epoll ends conversation counter passing signals settings state standard_input "
           "nap fork execute shell thread crowd victim helper").split()
BELLS = "pipe stream eventfd fifo signal name lock".split()
MODES = [["--chaos", "30"], ["--chaos", "10"], ["--chaos", "10", "--max-undo", "16MiB"], []]
TURNS = 40


def tree(folder):
    """What an outsider finds there."""
    found = {}
    for parent, folders, files in os.walk(folder):
        for name in (os.path.join(parent, name) for name in folders + files):
            with contextlib.suppress(OSError):
                status = os.lstat(name)
                content = os.readlink(name) if stat.S_ISLNK(status.st_mode) else ""
                if stat.S_ISREG(status.st_mode):
                    with open(name) as file:
                        content = f"{status.st_nlink} {status.st_mtime < 1000 and status.st_mtime} {file.read()}"
                found[os.path.relpath(name, folder)] = stat.filemode(status.st_mode), content
    return found


def script(random, errands, base, share):
    """Few kinds of errand at a time, since any that waits ends the running ahead."""
    places = {"share": str(share), "local": f"{base}/local", "private": "$TMPDIR/private"}
    roots = random.sample(list(places.values()), random.choice([1, 1, 2, 3]))
    chosen = random.sample(errands, min(len(errands), random.choice([2, 4, 8, 99])))
    chosen += random.choice([[], ["write", "look"], ["settings", "settings", "execute", "shell"], ["names", "rename", "slots"]])
    return (f"umask 22; export LC_ALL=C; ROOTS={':'.join(roots)} SCRATCH=$TMPDIR/scratch CHOSEN='{' '.join(chosen)}' "
            f"BELLS='{' '.join(random.sample(BELLS, 2))}' exec {PYTHON} {PROGRAMS}/wanderer.py w {TURNS}")


def standard_input():
    source, sink = os.pipe()
    os.write(sink, " ".join(map(str, range(9999))).encode())
    os.close(sink)
    return open(source)


class Twins:
    def __init__(self, lab, record, seed, errands):
        self.lab, self.record, self.seed, self.errands = lab, record, seed, errands
        self.offices = [lab.client(f"office{rtt}", f"{rtt}ms") for rtt in (4, 30)]
        self.centre, self.kept, self._numbers = lab.client("centre"), set(), itertools.count()
        for folder in (self.centre.mount, lab.scratch):
            local("mkdir headers; for n in {0..63}; do echo $n >headers/$n; done", folder)

    def meddle(self, until):
        """Makes guesses truly wrong, though the text stays the same."""
        random = Random(self.seed)
        while not until.wait(0.01):
            with open(self.centre.mount / f"headers/{(number := random.randrange(64))}", "r+") as header:
                header.write(f"{number}\n")

    def work(self, until):
        findings, counts = [], Counter()
        while not until.is_set():
            number = next(self._numbers)
            findings += [(kind, f"twins {number}: {text}") for kind, text in self._compare(number, counts)]
        return findings, counts

    def _compare(self, number, counts):
        random, ahead, waiting = Random(f"{self.seed} {number}"), *(self.lab.scratch / f"{number}{twin}" for twin in "aw")
        office, flags, plan = random.choice(self.offices), random.choice(MODES), random.random()
        for folder in (ahead / "tmp", waiting / "tmp"):
            folder.mkdir(parents=True)
        job = office.start(script(Random(plan), self.errands, ahead, office.mount / str(number)), *flags, stdin=standard_input(),
                           env={"HEADERS": str(office.mount / "headers"), "TMPDIR": str(ahead / "tmp")})
        glimpsed, output = self._watch(job, ahead / "local")
        (replay := self.record.folder / f"{number}.ahead").write_text(f"# {flags} {job.script}\n{output}")
        seeds = [line.split()[2] for line in output.splitlines() if " throws " in line]
        self.kept |= (kept := {f"tok-{seed}-0-000-000-{seed}." for seed in seeds})
        if job.status is None or not job.stats_file.exists() or job.errors:
            yield "hang" if job.status is None else "error", f"status {job.status}: {job.errors[-600:]}"
            return
        twin = local(script(Random(plan), self.errands, waiting, waiting / "share"), waiting, None, stdin=standard_input(),
                     env={"HEADERS": str(self.lab.scratch / "headers"), "TMPDIR": str(waiting / "tmp"), "REPLAY": str(replay)})
        counts.update({key: job.stats[key] for key in ("guesses", "wrong_guesses", "processes_rolled_back")},
                      twins=1, operations=output.count("\n"))
        findings = [("leak", f"{token} reached a local file") for token in glimpsed - kept]
        lines = itertools.zip_longest([*output.splitlines(), job.status], [*twin.output.splitlines(), twin.status])
        findings += [("twin", f"line {place}: {one!r}, but on local disk {other!r}")
                     for place, (one, other) in enumerate(lines, 2) if one != other][:1]
        for one, other in ((self.centre.mount / str(number), waiting / "share"), (ahead / "local", waiting / "local")):
            if not findings and (differing := tree(one).items() ^ tree(other).items()):
                findings.append(("twin", f"the {other.name} files differ: " + str(sorted(
                    (name, mode, content[:20], len(content), zlib.crc32(content.encode())) for name, (mode, content) in differing)[:4])))
        yield from findings
        if findings:
            replay.with_suffix(".local").write_text(f"#\n{twin.output}{twin.errors}")
        else:
            replay.unlink()
        shutil.rmtree(ahead), shutil.rmtree(waiting)

    @staticmethod
    def _watch(job, folder):
        """Returns the tokens that showed there while the job ran, and its output. A job that hangs has no status."""
        glimpsed, deadline = set(), time.monotonic() + HANG_SECONDS
        with ThreadPoolExecutor(1) as pool:
            output = pool.submit(job.process.stdout.read)
            while job.process.poll() is None and time.monotonic() < deadline:
                glimpsed |= tokens_in(" ".join(f"{name} {content[:200]} {content[-200:]}" for name, (_, content) in tree(folder).items()))
                time.sleep(0.01)
            job.status = job.process.poll()
            job.kill()
            return glimpsed, output.result()


def twins_in_lab(record, seconds, rooms, seed, only=None):
    """Returns the findings, and counts of what was checked."""
    with Lab(1) as lab, ThreadPoolExecutor(rooms + 1) as pool:
        twins, over, quiet = Twins(lab, record, seed, only or ERRANDS), threading.Event(), threading.Event()
        meddler, runs = pool.submit(twins.meddle, quiet), [pool.submit(twins.work, over) for _ in range(rooms)]
        time.sleep(seconds)
        over.set()
        try:
            results = [run.result() for run in runs]
        finally:
            quiet.set()
        meddler.result()
        findings = [finding for found, _ in results for finding in found]
        if not any(kind in ("hang", "error") for kind, _ in findings):  # their last output is missing
            findings += [("leak", f"{token} reached a server's disk") for token in tokens_on_disk(lab.folder / "server-1/data") - twins.kept]
        return findings, sum((counts for _, counts in results), Counter())
