"""Runs cases, and writes down what comes out of each job and when. It checks nothing."""
import contextlib
import itertools
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from harness import BIN, Job, local

from . import plan
from .programs.worker import KINDS
from .record import tokens_in

PROGRAMS = Path(__file__).with_name("programs")
PYTHON = f"{sys.executable} -ISB"
HANG_SECONDS = 150
SETTLED = 1.2  # seconds: a folder that has been left alone for so long can be leased
COPY = "cp -dr --preserve=timestamps,mode,links"


def contents(folder, pattern):
    return {path.name: path.read_text() for path in folder.glob(pattern)}


def plight_of(job, client):
    """What there is to know about a job that hangs. Two looks tell a process that sleeps from one that keeps trying."""
    look = f"""timeout 20 {BIN}/ahead status {client.mount} || true; ps -Ls {job.process.pid} -o pid,tid,stat,time,wchan:20,comm
               for pid in $(ps -s {job.process.pid} -o pid=); do echo $pid: $(cat /proc/$pid/syscall) $(readlink /proc/$pid/fd/*)
                 timeout -s KILL 5 stat -L /proc/$pid/fd/* 2>&1 >/dev/null || true; done"""
    return local(f"{look}; sleep 2; {look}", status=None).output


def script_of(job, name):
    """All guesses before "ready" are confirmed once it is answered, so a bystander inherits none."""
    lines = [f": >> notes/{name}; cat calm > /dev/null"] if job["bystander"] else []
    if job["warm"]:
        lines += ["cat over? work/swap? work/pointer/value stamp length mode alias log count tally > /dev/null",
                  "ls names made work > /dev/null"]
    lines.append("echo ready; read")
    commands = [f"{PYTHON} {PROGRAMS}/bystander.py notes/{name}"] if job["bystander"] else []
    for number, worker in enumerate(job["workers"]):
        program = f"bash {PROGRAMS}/worker.sh" if worker["language"] == "bash" else f"{PYTHON} {PROGRAMS}/worker.py"
        commands.append(f"{program} {number} {worker['pace']} {' '.join(map(':'.join, worker['operations']))}")
    lines += [f"{command} & children+=($!)" for command in commands]
    return "\n".join(lines + ['for child in ${children[@]}; do wait $child || status=$?; done; exit ${status:-0}'])


class Recorder:
    def __init__(self, site, record, seed):
        self.site, self.record, self.seed = site, record, seed
        self.running = {}  # Job: what is known of it
        self._wings = [site.wing] + [f"{site.wing}-annex"] * (site.groups > 1)
        for wing in self._wings:
            site.make_folder(wing)
        self._numbers = itertools.count(site.first_case)
        self._template = site.scratch / "case"
        plan.furnish(self._template)
        self._listen()

    def work(self, until):
        while not until.is_set():
            self._run_case(next(self._numbers))

    def read_finals(self):
        """A client with an empty cache copies everything out."""
        mount, copy = self.site.fresh_mount(), self.site.scratch / self.site.wing
        for wing in self._wings:
            local(f"{BIN}/ahead export {mount / wing} {self.site.scratch / wing}", timeout=1200)
        recorded = {copy / str(case["case"]) for case in self.record.all("cases")}
        for case in recorded & set(copy.iterdir()):
            with contextlib.chdir(case):
                results = [KINDS[kind](*arguments) for kind, *arguments in plan.survey()]
            large = len((case / "work" / plan.LARGE).read_text().split())
            self.record.add("finals", {
                "case": int(case.name), "at": time.time(), "survey": results, "large": large,
                "made": contents(case, "made/*"), "notes": contents(case, "notes/*"),
                "cargo": contents(case, "work/cargo*")})

    def _furnish(self, number, random):
        """Returns whether the case spans two volumes."""
        away = [name for part in plan.PARTS if random.random() < 0.4 for name in part] * (len(self._wings) - 1)
        with tempfile.TemporaryDirectory(dir=self.site.scratch) as draft:
            home, annex = Path(draft, "home"), Path(draft, "annex")
            local(f"{COPY} {self._template} {home}; mkdir {annex}")
            for name in away:
                (home / name).rename(annex / name)
                (home / name).symlink_to(f"../../{self._wings[1]}/{number}/{name}")
            for part, wing in zip((home, annex), self._wings):
                local(f"{COPY} {part} {self.site.steady_mount / wing}/{number}", timeout=HANG_SECONDS)
        return bool(away)

    def _run_case(self, number):
        random, clients = Random(f"{self.seed} {number}"), list(self.site.clients)
        outside, seen = self.site.scratch / f"outside{number}", set()
        outside.mkdir()
        (outside / plan.SLATE).write_text(plan.FIRST_VALUE)
        jobs = plan.plan_case(random, clients)
        try:
            spans = self._furnish(number, random)
        except AssertionError as error:  # a finding, but the next case may say which promise was broken
            return self.record.add("troubles", f"case {number} could not be set up: {error}"), time.sleep(1)
        if random.random() < 0.3:
            time.sleep(SETTLED)
        together = threading.Barrier(len(jobs))
        with ThreadPoolExecutor(len(jobs)) as pool:
            runs = [pool.submit(self._run_job, job, name, number, outside, together) for name, job in enumerate(jobs)]
            while not all(run.done() for run in runs):
                seen |= self._tokens_outside(outside)
                time.sleep(0.02)
        for run in runs:
            run.result()
        jobs.append(plan.plan_survey(random, clients))
        self._run_job(jobs[-1], len(jobs) - 1, number, outside, threading.Barrier(1))
        seen |= tokens_in(" ".join(path.read_text() for path in outside.glob("private*/relay*")))
        self.record.add("cases", {"case": number, "jobs": jobs, "glimpsed": sorted(seen), "ledger": self._ledger(outside),
                                  "spans": spans,
                                  "left": sorted(tokens_in(" ".join(os.listdir(outside)))),
                                  "cargo": contents(outside, "cargo*")})
        shutil.rmtree(outside, ignore_errors=True)

    def _run_job(self, job, name, case, outside, together):
        stats, flags = self.site.scratch / f"stats{case}-{name}", plan.MODES[job["mode"]]
        launcher = ["env", "-C", self.site.clients[job["client"]].mount / self.site.wing / str(case)]
        private, temporary = outside / f"private{name}", outside / f"temporary{name}"
        private.mkdir()
        temporary.mkdir()
        trace = stats.with_suffix(".trace")
        launcher += [] if flags is None else [BIN / "ahead", "run", "--stats", stats, "--trace", trace, "--private", private, *flags, "--"]
        job.update(started=time.time(), other_lines=[], hung=False, killed=False)
        for worker in job["workers"]:
            worker["reports"] = []
        process = Job(script_of(job, name), "/", launcher, stdin=subprocess.PIPE,
                      env={"CASE": str(case), "OUTSIDE": str(outside), "PORT": str(self._port),
                           "PRIVATE": str(private), "TMPDIR": str(temporary), "SCREEN": self._screen})
        self.running[process] = job

        def give_up():
            job["hung"] = True
            job["plight"] = plight_of(process, self.site.clients[job["client"]])
            process.kill()
        watchdog = threading.Timer(HANG_SECONDS, give_up)
        watchdog.start()
        for line in process.process.stdout:
            self._hear(job, line.rstrip("\n"), time.time())
            if line == "ready\n":
                with contextlib.suppress(threading.BrokenBarrierError):
                    together.wait(1)
                with contextlib.suppress(BrokenPipeError):
                    os.write(process.process.stdin.fileno(), b"go\n")
        process.finish(None)
        watchdog.cancel()
        del self.running[process]
        job.update(ended=time.time(), status=process.status, errors=process.errors[-1500:] + job.pop("plight", ""),
                   stats=json.loads(stats.exists() and stats.read_text() or "{}"))
        if "bystander undone" in job["other_lines"] and process.status == 0:
            job["rollbacks"] = [event["args"] for event in json.loads(trace.read_text())["traceEvents"]
                                if (event["name"], event["ph"]) == ("rollback", "b")]
        stats.unlink(missing_ok=True), trace.unlink(missing_ok=True)

    @staticmethod
    def _hear(job, line, now):
        try:
            worker, index, start, result = line.split(" ", 3)
            job["workers"][int(worker)]["reports"].append([int(index), float(start), now, result])
        except (ValueError, IndexError):
            job["other_lines"].append(line)

    @staticmethod
    def _ledger(outside):
        with contextlib.suppress(FileNotFoundError):
            return (outside / "ledger").read_text().split()
        return []

    def _tokens_outside(self, outside):
        return tokens_in(" ".join(os.listdir(outside) + self._ledger(outside)))

    def _listen(self):
        """Plays a network peer, by TCP and by UDP, and somebody who watches a terminal."""
        master, slave = os.openpty()
        self._screen, screen = os.ttyname(slave), open(master)
        stream = socket.create_server(("127.0.0.1", 0), backlog=256)
        datagrams, self._port = socket.socket(type=socket.SOCK_DGRAM), stream.getsockname()[1]
        datagrams.bind(stream.getsockname())

        def hear(source):
            self.record.add("peer", *tokens_in(source.recv(999).decode()))

        def accept():
            threading.Thread(target=hear, args=[stream.accept()[0]], daemon=True).start()

        def repeat(call):
            while True:
                call()

        for call in (accept, lambda: hear(datagrams), lambda: self.record.add("peer", *tokens_in(screen.readline()))):
            threading.Thread(target=repeat, args=[call], daemon=True).start()
