"""Runs a random family of processes under wrong guesses, and then what it kept on local disk alone. They must agree."""
import contextlib
import errno
import itertools
import os
import re
import select
import shutil
import socket
import socketserver
import stat
import threading
import time
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from math import inf
from random import Random

from harness import Lab, eventually, local

from .faults import ClientFaults, LinkFaults, ServerFaults
from .programs.identities import identities
from .programs.system_v import Queue
from .record import tokens_in, tokens_on_disk
from .sites import DEFECT
from .recorder import HANG_SECONDS, PROGRAMS, PYTHON, plight_of

OPERATIONS = ("names rename link attributes truncate look listing write temporary slots mapping folder below vectors locks ranges burst bequest "
           "pipe stream datagrams eventfd fifo epoll ends conversation counter passing signals settings state standard_input "
           "nap fork execute shell thread crowd victim helper scatter board window database outsider pool plain "
           "view connection messages letter").split()
# P186 lets a restart of the daemon end a job that holds a lock, or that may have a writable mapping through the mount.
ENDED_BY_RESTARTS = "locks ranges database plain board window view".split()
BELLS = "pipe stream eventfd fifo signal name lock".split()
MODES = [["--chaos", "30"], ["--chaos", "10"], ["--chaos", "10", "--max-undo", "16MiB"], []]
HARMLESS_FAULTS = "delete_cache pause_daemon cut_link cut_link_up cut_link_down slow_link kill_all_servers pause_all_servers".split()


def tree(folder):
    """What an outsider finds there."""
    found = {}
    for parent, folders, files in os.walk(folder):
        for name in (os.path.join(parent, name) for name in folders + files):
            with contextlib.suppress(OSError):
                status = os.lstat(name)
                content = os.readlink(name) if stat.S_ISLNK(status.st_mode) else ""
                if stat.S_ISREG(status.st_mode):
                    with open(name, encoding="latin-1") as file:
                        content = f"{status.st_nlink} {status.st_mtime < 1000 and status.st_mtime} {file.read()}"
                found[os.path.relpath(name, folder)] = stat.filemode(status.st_mode), content
    return found


def comparable(folder, *left_out):
    """A database's log and index hold random numbers."""
    return {name: found for name, found in tree(folder).items() if not name.endswith(("-wal", "-shm", "-journal", *left_out))}


class Outsider(socketserver.StreamRequestHandler):
    """Tells the random program what it finds in a folder. It sees the share as a colleague, for whom a mapping's writes may be unsaved."""

    def handle(self):
        folder = self.rfile.readline().decode().strip()
        if folder.isdigit():  # the port of the program's listener
            with socket.create_connection(("127.0.0.1", int(folder))) as line:
                line.sendall(b"from outside")
                return self.wfile.write(b"%d" % line.getsockname()[1])
        self.wfile.write(eventually(lambda: self._describe(folder)).encode())

    @staticmethod
    def _describe(folder):
        """None while the daemon is down, when a guarded $TMPDIR gives ELOOP (P126)."""
        on_share = re.sub(r"/lab/office\d+/", "/lab/centre/", folder)
        try:
            found = comparable(on_share, *["board", ".db"] * ("/share" in folder or on_share != folder))
            links = identities(on_share)
        except OSError as error:
            if error.errno != errno.ELOOP:
                raise
            return None
        files = sorted((name[-9:], mode, zlib.crc32(content.encode())) for name, (mode, content) in found.items())
        return f"{files}\n{links}"


class Mailbox:
    """A listener and a System V queue outside the job. Nothing is taken from them until it has ended."""

    def __init__(self):
        self.listener, self.queue = socket.create_server(("127.0.0.1", 0), backlog=4096), Queue()
        self.address = f"{self.listener.getsockname()[1]} {self.queue.number}"

    def close(self) -> list[bytes]:
        """Returns all that has come."""
        letters = self.queue.remove()
        with self.listener, contextlib.suppress(BlockingIOError):
            self.listener.setblocking(False)
            while True:
                with self.listener.accept()[0] as line:
                    letters.append(line.recv(999, socket.MSG_DONTWAIT) if select.select([line], [], [], 1)[0] else b"")
        return letters


def script(random, operations, turns, base, share, left_out=()):
    """Few kinds of operation at a time, since any that waits ends the running ahead."""
    places = {"share": str(share), "local": f"{base}/local", "private": "$TMPDIR/private"}
    roots = random.sample(list(places.values()), random.choice([1, 1, 2, 3]))
    chosen = random.sample(operations, min(len(operations), random.choice([2, 4, 8, 99])))
    chosen += random.choice([[], ["write", "look"], ["settings", "settings", "execute", "shell"], ["names", "rename", "slots"],
                             ["outsider", "names", "write", "temporary"], ["board", "window", "fork"],
                             ["plain", "slots", "slots", "locks", "ranges"]])
    chosen = [kind for kind in chosen if kind not in left_out]
    return (f"umask 22; export LC_ALL=C; ROOTS={':'.join(roots)} SCRATCH=$TMPDIR/scratch CHOSEN='{' '.join(chosen)}' "
            f"OUTSIDER={base.parent}/outsider BELLS='{' '.join(random.sample(BELLS, 2))}' exec {PYTHON} {PROGRAMS}/random_program.py w {turns}")


def inheritance(random, base, share):
    """What starts the program: perhaps with one file open twice, on the share or on local disk."""
    folder, (one, other) = random.choice([None, None, share, share, base / "local"]), random.choices(["<>", ">>"], k=2)
    return ["sh", "-c", f'mkdir {folder}; INHERITED="8 9" exec "$@" 8{one}{folder}/inherited 9{other}{folder}/inherited', "-"] if folder else []


def standard_input():
    source, sink = os.pipe()
    os.write(sink, " ".join(map(str, range(9999))).encode())
    os.close(sink)
    return open(source)


class DifferentialTest:
    """It is also a site, as far as the faults need one."""

    def __init__(self, lab, record, seed, operations, turns, numbers, restarts=False):
        self.lab, self.record, self.seed, self.operations, self.turns = lab, record, seed, operations, turns
        self.restarts, self.left_out = restarts, [kind for kind in ENDED_BY_RESTARTS if restarts and kind not in operations]
        self.round_trips = {"office4": "4ms", "office30": "30ms"}
        self.clients = {name: lab.client(name, round_trip) for name, round_trip in self.round_trips.items()}
        self.centre, self.kept, self._numbers = lab.client("centre"), set(), numbers
        self.outsider = socketserver.ThreadingUnixStreamServer(str(lab.scratch / "outsider"), Outsider)
        threading.Thread(target=self.outsider.serve_forever, daemon=True).start()
        for folder in (self.centre.mount, lab.scratch):
            local("mkdir headers; for n in {0..63}; do echo $n >headers/$n; done", folder)

    def await_all(self):
        """A lone server is back once it has started."""

    def meddle(self, until):
        """Makes guesses truly wrong, though the text stays the same."""
        random = Random(self.seed)
        while not until.wait(0.01):
            with open(self.centre.mount / f"headers/{(number := random.randrange(64))}", "r+") as header:
                header.write(f"{number}\n")

    def work(self, deadline, lane):
        findings, counts = [], Counter()
        offices = [self.lab.client(f"office{lane}00", "30ms")] if self.restarts else list(self.clients.values())
        while time.monotonic() < deadline and (number := next(self._numbers, None)) is not None:
            findings += (found := [(kind, f"comparison {number}: {text}") for kind, text in self._compare(number, counts, offices)])
            self.record.add("findings", *found)
        return findings, counts

    def _compare(self, number, counts, offices):
        random, ahead, waiting = Random(f"{self.seed} {number}"), *(self.lab.scratch / f"{number}{reference}" for reference in "aw")
        office, flags, plan = random.choice(offices), random.choice(MODES), random.random()
        for folder in (ahead / "tmp", waiting / "tmp"):
            folder.mkdir(parents=True)
        share, mailbox = office.mount / str(number), Mailbox()
        wrapper = inheritance(Random(plan), ahead, share)
        job = office.start(script(Random(plan), self.operations, self.turns, ahead, share, self.left_out), *flags, wrapper=wrapper,
                           env={"HEADERS": str(office.mount / "headers"), "TMPDIR": str(ahead / "tmp"), "MAILBOX": mailbox.address},
                           stdin=standard_input())

        def restart():
            """A kill may end a job whose change to an inherited file is on its way."""
            office.daemon("stop" if str(share) in str(wrapper) else random.choice(["stop", "kill"]))
            office.daemon("start")
            counts["restarts"] += 1

        glimpsed, output = self._watch(job, ahead / "local", office, self.restarts and restart)
        letters = mailbox.close()
        (replay := self.record.folder / f"{number}.ahead").write_text(f"# {flags} {job.script}\n{output}")
        seeds = [line.split()[2] for line in output.splitlines() if " throws " in line]
        self.kept |= (kept := {f"tok-{seed}-0-000-000-{seed}." for seed in seeds})
        if job.status is None or not job.stats_file.exists() or re.sub(r"(?m)^ahead: waiting: .*\n", "", job.errors):
            yield "hang" if job.status is None else "error", f"status {job.status}: {job.errors[-600:]}"
            return
        mailbox = Mailbox()
        reference = local(script(Random(plan), self.operations, self.turns, waiting, waiting / "share", self.left_out), waiting, None,
                          env={"HEADERS": str(self.lab.scratch / "headers"), "TMPDIR": str(waiting / "tmp"), "REPLAY": str(replay),
                               "MAILBOX": mailbox.address},
                          stdin=standard_input(), wrapper=inheritance(Random(plan), waiting, waiting / "share"))
        counts.update({key: job.stats[key] for key in ("guesses", "wrong_guesses", "processes_rolled_back")},
                      comparisons=1, operations=output.count("\n"))
        findings = [("leak", f"{token} reached a local file") for token in glimpsed - kept]
        if letters != (expected := mailbox.close()):
            findings.append(("leak", f"an outsider got {len(letters)} letters for {len(expected)}: {set(letters) ^ set(expected)}"))
        lines = itertools.zip_longest([*output.splitlines(), job.status], [*reference.output.splitlines(), reference.status])
        findings += [("differs", f"line {place}: {one!r}, but on local disk {other!r}")
                     for place, (one, other) in enumerate(lines, 2) if one != other][:1]
        for one, other in ((self.centre.mount / str(number), waiting / "share"), (ahead / "local", waiting / "local")):
            if not findings and (differing := comparable(one).items() ^ comparable(other).items()):
                findings.append(("differs", f"the {other.name} files differ: " + str(sorted(
                    (name, mode, content[:20], len(content), zlib.crc32(content.encode())) for name, (mode, content) in differing)[:4])))
        yield from findings
        if findings:
            replay.with_suffix(".local").write_text(f"#\n{reference.output}{reference.errors}")
        else:
            replay.unlink()
        shutil.rmtree(ahead), shutil.rmtree(waiting)

    @staticmethod
    def _watch(job, folder, office, restart):
        """Returns the tokens that showed there while the job ran, and its output. One that falls silent has no status."""
        glimpsed, lines, restarted_at = set(), [(time.monotonic(), "")], 1
        with ThreadPoolExecutor(1) as pool:
            pool.submit(lambda: [lines.append((time.monotonic(), line)) for line in job.process.stdout])
            while job.process.poll() is None and time.monotonic() < lines[-1][0] + HANG_SECONDS:
                glimpsed |= tokens_in(" ".join(f"{name} {content[:9000]} {content[-9000:]}" for name, (_, content) in tree(folder).items()))
                if restart and len(lines) > restarted_at:
                    restart()
                    restarted_at = len(lines) + 30
                time.sleep(0.01)
            job.status = job.process.poll()
            if job.status is None:
                lines.append((0, plight_of(job, office)))
            job.kill()
        return glimpsed, "".join(line for _, line in lines)


def compare_in_lab(record, seed, cases, only=None, seconds=inf, most=10**9, turns=40, gap=None, restarts=False):
    """Returns the findings, and counts of what was checked. There are faults only with a `gap` between them."""
    with Lab(1) as lab, ThreadPoolExecutor(cases + 4) as pool:
        operations = only or [kind for kind in OPERATIONS if not (restarts and kind in ENDED_BY_RESTARTS)]
        test, quiet = DifferentialTest(lab, record, seed, operations, turns, iter(range(most)), restarts), threading.Event()
        nuisances = [pool.submit(test.meddle, quiet)]
        nuisances += [pool.submit(kind(test, test, Random(f"{seed} {kind.__name__}")).inflict, quiet, gap, HARMLESS_FAULTS)
                      for kind in (ClientFaults, LinkFaults, ServerFaults) if gap]
        runs = [pool.submit(test.work, time.monotonic() + seconds, lane) for lane in range(cases)]
        try:
            results = [run.result() for run in runs]
        finally:
            quiet.set()
        for nuisance in nuisances:
            nuisance.result()
        test.outsider.shutdown()
        findings = [finding for found, _ in results for finding in found]
        if not any(kind in ("hang", "error") for kind, _ in findings):  # their last output is missing
            findings += [("leak", f"{token} reached a server's disk") for token in tokens_on_disk(lab.folder / "server-1/data") - test.kept]
        findings += [("trouble", f"{part}: {line}") for part, log in lab.logs().items() for line in log.splitlines() if DEFECT.search(line)]
        return findings, sum((counts for _, counts in results), Counter(faults=len(record.all("faults"))))
