"""The clients' work: programs that write and read notes in three volumes, and calls of `ahead sync --standby`."""
import itertools
import json
import os
import select
import shlex
import shutil
from collections import Counter
from pathlib import Path

from harness.job import PYTHON
from harness.rigs.standby import sync

from ..rig import Failed, now
from .worker import WIDTH, noise_for

PLACES = "top", "a", "b"  # a directory of the root volume, and two other volumes
ROUND_TRIPS = {"pune": "20ms", "haifa": "60ms", "austin": "5ms", "reader": "30ms"}
MODES = {"plain": None, "ahead": ["--relay-output"], "chaos": ["--relay-output", "--chaos", "10"]}
LANES = [("pune", "ahead"), ("pune", "plain"), ("haifa", "chaos"), ("austin", "plain"), ("austin", "ahead"), ("reader", "ahead")]
LOGS = [f"{place}/{name}" for place in PLACES for name in ("shared", "pune", "haifa", "austin")]
LOCKED, SNAPSHOTS = "b/locked", "a/.snapshot"
HANG = 150  # seconds without a line


class Load:
    def __init__(self, rig):
        self.rig, self.lab, self._numbers = rig, rig.lab, itertools.count()
        self.latest = Counter()  # for each lane, when the last of its steps that have ended began
        self.worker = shutil.copy(Path(__file__).with_name("worker.py"), self.lab.scratch)
        self.near = self.lab.client("near")
        self.near.plain(f"mkdir top {' '.join(f'{place}/files' for place in PLACES)}")
        self.near.plain(f"touch {' '.join(LOGS)} {LOCKED} {LOCKED}.lock")
        self.clients = {name: self.lab.client(name, rtt) for name, rtt in ROUND_TRIPS.items()}
        sync(self.near)

    def keep_playing(self, dice, client, mode):
        verbs = ["read"] if client == "reader" else ["append"] * 8 + ["read"] * 3 + ["create"]
        while not self.rig.stopping.is_set():
            steps, choice = [], verbs + ["bump"] * (client != "reader" and dice.random() < 0.3)
            for verb in dice.choices(choice, k=dice.randint(5, 60)):
                place = dice.choice(PLACES)
                steps.append((verb, {"append": f"{place}/{dice.choice(['shared', client, client])}", "read": dice.choice(LOGS),
                                     "create": f"{place}/files", "bump": LOCKED}[verb]))
            if not self._play(client, mode, steps):
                self.rig.stopping.wait(0.2)

    def _play(self, client, mode, steps):
        run = {"number": next(self._numbers), "client": client, "mode": mode, "started": now(), "steps": [],
               "locks": any(verb == "bump" for verb, _ in steps)}
        script = f"exec {PYTHON} {self.worker} {shlex.quote(json.dumps([run['number'], steps, mode == 'plain']))}"
        try:
            job = self.clients[client].start(script, *MODES[mode]) if MODES[mode] else self.clients[client].start_plain(script)
        except OSError as error:
            self.rig.record.add("run", **run, ended=now(), status=None, errors=str(error))
            return False
        poller = select.poll()
        poller.register(job.process.stdout, select.POLLIN)
        while (is_heard := poller.poll(HANG * 1000)) and (line := job.read_line()).endswith("\n"):
            run["steps"].append(json.loads(line) | {"end": now()})
            self.latest[client, mode] = run["steps"][-1]["begin"]
        if not is_heard:
            self.rig.trouble("P15", f"run {run['number']} on {client}/{mode} has been silent for {HANG} s\n{job.errors[-1000:]}")
            job.kill()
        job.finish(None)
        self.rig.record.add("run", **run, ended=now(), status=job.status, errors=job.errors[-1500:])
        return job.status == 0

    def keep_syncing(self, dice):
        while not self.rig.stopping.wait(dice.random()):
            client, begin = dice.choice(list(self.clients)), now()
            if sync(self.clients[client], None, "3s").status == 0:
                self.rig.record.add("synced", client=client, begin=begin)

    def await_progress(self, why, clients=ROUND_TRIPS):
        """Until each lane of those clients has done a step that begins after this call."""
        begin = now()
        while late := [lane for lane in LANES if lane[0] in clients and self.latest[lane] < begin]:
            if now() > begin + HANG:
                raise Failed(f"{late} did nothing for {HANG} s {why}")
            if self.rig.stopping.wait(0.05):
                return

    def take_image(self, name):
        """What a new client finds. The load goes on, so it looks twice: the causes of what it saw first are in the second."""
        client, begin = self.lab.client(name), now()
        first, second = read_notes(client.mount), read_notes(client.mount)
        client.daemon("stop")
        self.rig.record.add("image", begin=begin, first=sorted(note[0] for notes in first.values() for note in notes),
                            notes=second)


def read_notes(mount):
    """By path, each as its name and the two that it follows from."""
    found = {}
    for path in *LOGS, LOCKED:
        data = (mount / path).read_bytes()
        found[path] = [data[at:at + WIDTH].decode(errors="replace").split() for at in range(0, len(data), WIDTH)]
    for place in PLACES:
        for name in [name for name in os.listdir(mount / place / "files") if name[0] != "."]:
            data = (mount / place / "files" / name).read_bytes()
            found[f"{place}/files/{name}"] = [data[:WIDTH].decode(errors="replace").split()
                                              if data[WIDTH:] == noise_for(data[:WIDTH]) else [name]]
    return found | {f"{SNAPSHOTS}/{name}": [[name, "-", "-"]] for name in os.listdir(mount / SNAPSHOTS)}
