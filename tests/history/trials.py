"""The load. A trial makes fresh things, lets actors on several clients race on them, and then reads them all.

A thing is a log (or a SQLite table, or a folder of numbered tickets), to which anybody appends, or a cell, which has one
writer. So the order of its versions is known, and the checker needs no search.
"""
import contextlib
import itertools
import json
import os
import shlex
import shutil
import signal
import time

from harness.access_lists import packed

from .rig import BIN, DIRECTORY_REFRESH, EVERYBODY, LEASING, NEAR, QUOTA, SEATS, VIRTUAL, Seat, now
from .runs import Run, start_together

SHARE = ("root", "one", "two", "three", "four")
CELLS = ("replace", "overwrite", "symlink", "pointer", "names", "xattr", "size")
JOBS = ("ahead", "ahead", "ahead", "chaos", "chaos", "capped")
_numbers = itertools.count(1)


class Trial:
    SETUP = "ahead"  # how its things are made

    def __init__(self, rig, dice):
        self.rig, self.dice, self.number = rig, dice, next(_numbers)
        self.things, self.planned, self.done, self.copies, self.facts = {}, [], [], [], {}
        self.unmade = []  # things that were left to a run that died at its start
        self._actors, self._undealt = itertools.count(), []

    def thing(self, kind, place, name=None, **traits):
        name = name or f"{kind}{len(self.things)}"
        folder = self.rig.local if place == "local" else place
        self.things[name] = {"kind": kind, "place": place, "path": f"{folder}/t{self.number}/{name}", **traits}
        return name

    def cell(self, place):
        kind = self.dice.choice(CELLS)
        return self.thing(kind, place, pad=self.dice.choice([0, 0, 4096, 70016]) if kind == "replace" else 0)

    def actor(self, steps, role="racer", pace=0.0, habits=()):
        """`steps` are pairs of a verb and a thing, or triples with the moment at which to begin."""
        timed = [[*step, round(index * pace, 4)][:3] for index, step in enumerate(steps)]
        return {"number": next(self._actors), "role": role, "steps": timed, "habits": list(habits)}

    def habits(self):
        reading = self.dice.choice(["read", "read", "map", "cat"])
        return [reading] + [habit for habit in ("keep to read", "keep to append", "tell", "sync", "stat", "thread") if self.dice.random() < 0.25]

    def seats(self, count):
        """All different, since programs on one plain mount may see each other's unsaved writes."""
        mounted = [seat for seat in SEATS if seat.client not in self.rig.unmounted] + [NEAR]
        return self.dice.sample(mounted, min(count, len(mounted)))

    def mode(self):
        return self.dice.choice(JOBS + ("plain", "plain", "plain"))

    def add(self, seat, mode, *actors, prepare=()):
        self.planned.append((seat, mode, list(actors), prepare))

    def alone(self, steps, role, things=None, seat=NEAR, mode="plain"):
        only = Run(self.rig, self.number, things or self.things, seat, mode, [self.actor(steps, role)])
        start_together([only])
        return only.finish()

    def readable(self):
        return [name for name, thing in self.things.items() if thing["kind"] not in ("gate", "lock", "scrap", "frozen") and name not in self.unmade]

    def play(self):
        if any(thing["place"] == "local" for thing in self.things.values()):
            (self.rig.local / f"t{self.number}").mkdir()
            (self.rig.local / f"t{self.number}").chmod(0o777)
        prepared = {name for *_, prepare in self.planned for name in prepare}
        made = [name for name, thing in self.things.items() if thing["kind"] != "frozen"]
        self.done.append(setup := self.alone([("make", name) for name in made if name not in prepared], "setup", mode=self.SETUP))
        if setup["status"] == 0 and setup["actors"][0].get("exit") == 0:
            self.beforehand()
            runs = [Run(self.rig, self.number, self.things, *planned) for planned in self.planned]
            start_together(runs)
            try:
                self.meanwhile(runs)
            finally:
                self.done += [each.finish() for each in runs]
            for (*_, prepare), entry in zip(self.planned, self.done[1:]):
                self.unmade += [] if entry.get("prepared") else prepare
            self.done.append(self.alone([("get", name) for name in self.readable()], "final"))
            self.afterwards()
        self.rig.record.add("trial", number=self.number, kind=type(self).__name__.lower(), things=self.things, runs=self.done,
                            copies=self.copies, facts=self.facts)

    def beforehand(self):
        pass

    def meanwhile(self, runs):
        """Now and then a job is paused or killed."""
        victim, fate = self.dice.choice(runs), self.dice.random()
        if fate > 0.25 or victim.entry["mode"] == "plain":
            return
        time.sleep(self.dice.uniform(0.2, 2))
        begin, kind = now(), "pause_job" if fate < 0.12 else "kill_job"
        if kind == "pause_job":
            victim.signal(signal.SIGSTOP)
            time.sleep(self.dice.uniform(0.3, 3))
            victim.signal(signal.SIGCONT)
        else:
            victim.entry["killed"] = begin
            victim.process.kill() if fate < 0.18 else victim.signal(signal.SIGKILL)
        self.rig.record.add("fault", kind=kind, target="job", begin=begin, end=now())

    def afterwards(self):
        pass

    def racer(self, places, shared, steps, pace):
        """It gets two cells of its own. Its steps are dealt later, by deal(), once all cells exist."""
        actor = self.actor([], habits=self.habits())
        self._undealt.append((actor, [self.cell(self.dice.choice(places)) for _ in range(2)], shared, steps, pace))
        return actor

    def deal(self):
        cells = [name for _, own, *_ in self._undealt for name in own]
        for actor, own, shared, count, pace in self._undealt:
            for index in range(count):
                name = self.dice.choice(self.dice.choice([own, shared, cells, cells]))
                writes = name in own or name in shared and self.dice.random() < 0.5
                verb = "get" if not writes else "bump" if "lock" in self.things[name] else "put"
                actor["steps"].append([verb, name, round(index * pace, 4)])


class Order(Trial):
    """Jobs and plain programs of several users race on files in several volumes, and on local disk."""

    def places(self):
        return self.dice.sample(SHARE, self.dice.randint(1, 3)) + ["local"] * self.dice.choice([0, 1, 2])

    def plan(self):
        places = self.places()
        shared = [self.thing(self.dice.choice(["log", "log", "tickets"]), self.dice.choice(places)) for _ in range(2)]
        if self.dice.random() < 0.15:
            shared.append(self.thing("log", places[0], pad=self.dice.choice([8192, 65536, 200000])))
        if self.dice.random() < 0.4:
            lock = self.thing("lock", self.dice.choice(places))
            shared.append(self.thing("log", self.dice.choice(places), lock=lock, locking=self.dice.choice(["flock", "fcntl"])))
        for seat in self.seats(self.dice.randint(2, 4)):
            mode, pace = self.mode(), self.dice.choice([0, 0.02, 0.06, 0.1])
            self.add(seat, mode, *(self.racer(places, shared, 30, pace) for _ in range(1 if mode == "plain" else self.dice.randint(1, 3))))
        self.deal()


class Crowd(Trial):
    """The processes of two jobs, and an outsider, fight over just two things, of which one is usually local."""

    def plan(self):
        places = [self.dice.choice(["local", "local", "local", "root"]), self.dice.choice(SHARE)]
        pair = [self.thing(self.dice.choice(["log", "log", "tickets"]), place) if self.dice.random() < 0.6 else self.cell(place) for place in places]
        writers = {name: self.dice.randrange(5) for name in pair if self.things[name]["kind"] not in ("log", "tickets")}
        for seat, mode, count in zip(self.seats(3), (self.dice.choice(JOBS), self.mode(), "plain"), (3, 2, 1)):
            actors = [self.actor([], habits=self.habits()) for _ in range(1 if mode == "plain" else count)]
            for actor in actors:
                moment = 0
                for name in self.dice.choices(pair, k=30):
                    moment += self.dice.choice([0, 0, 0.01, 0.05, 0.2])
                    writes = writers.get(name, actor["number"]) == actor["number"] and self.dice.random() < (0.8 if name in writers else 0.35)
                    actor["steps"].append(["put" if writes else "get", name, round(moment, 4)])
            self.add(seat, mode, *actors)


class Litmus(Trial):
    """Store buffering and message passing, in step, between two groups or between the share and local disk."""

    def plan(self):
        places = self.dice.choice([["one", "two"], ["one", "two"], ["one", "local"], ["two", "local"], ["three", "four"]])
        x, y = map(self.cell, self.dice.sample(places, 2))
        pattern = self.dice.choice([[[("put", x), ("get", y)], [("put", y), ("get", x)]],
                                    [[("put", x), ("get", y)], [("put", y), ("get", x)], [("get", x), ("get", y)]],
                                    [[("put", x), ("put", y)], [("get", y), ("get", x)], [("get", y), ("get", x)]]])
        period = self.dice.choice([0.05, 0.15, 0.3])
        for index, (seat, pair) in enumerate(zip(self.seats(3), pattern)):
            lag = self.dice.choice([0, 0, self.dice.uniform(0, period)])
            steps = [(*step, round(turn * period + lag, 4)) for turn in range(25) for step in pair]
            self.add(seat, self.mode() if index else self.dice.choice(JOBS), self.actor(steps, habits=self.habits()))


def remove_place_of(temporary):
    """Only a guarded $TMPDIR has folders of its job's above it."""
    if temporary.match("ahead-??????/job/tmp"):
        shutil.rmtree(temporary.parents[1])


class Temporary(Trial):
    """A job writes its $TMPDIR and the share in turn, and may be killed. An outsider reads the share, and after a while both."""

    def add_job(self, seat, period):
        """Returns one round of the outsider's steps."""
        own, flag = self.thing("log", "local", "temporary/log", is_temporary=True), self.thing("log", self.dice.choice(SHARE))
        steps = [("put", name, round(turn * period, 4)) for turn in range(30) for name in (own, flag)]
        self.add(seat, self.dice.choice(JOBS), self.actor(steps, habits=["taciturn"]), prepare=[own])
        return [("get", flag), ("get", own)]

    def plan(self):
        period = self.dice.choice([0.02, 0.06])
        looks = self.add_job(self.dice.choice([seat for seat in self.seats(len(SEATS)) if seat != NEAR]), 2 * period)
        comes_at = self.dice.uniform(0, 60 * period)
        self.add(NEAR, "plain", self.actor([(*look, round(comes_at + turn * period, 4)) for turn in range(10) for look in looks]))

    def afterwards(self):
        with contextlib.suppress(OSError):
            remove_place_of((self.rig.local / f"t{self.number}/temporary").readlink())


class Sqlite(Trial):
    """A database on local disk or on the share, in jobs that also make wrong guesses, perhaps with an outsider."""

    def plan(self):
        place = self.dice.choice(["local", "local", "local", self.dice.choice(SHARE)])
        table = self.thing("table", place, journal=self.dice.choice(["delete", "truncate", "wal"]) if place == "local" else "delete")
        log = self.thing("log", self.dice.choice(SHARE))
        choices = [("put", table), ("put", table), ("get", table), ("get", log), ("put", log)]
        for index, seat in enumerate(self.seats(self.dice.randint(2, 3))):
            mode = self.mode() if index else self.dice.choice(JOBS)
            own = choices if not index or self.dice.random() < 0.5 else choices[3:]
            self.add(seat, mode, *(self.actor(self.dice.choices(own, k=25 if place == "local" else 10), pace=0.08)
                                   for _ in range(1 if mode == "plain" else self.dice.randint(1, 2))))


class Bystander(Trial):
    """One process of a job uses only files that the job has made, while its siblings guess wrong."""

    def plan(self):
        places = self.dice.sample(SHARE, self.dice.randint(1, 2))
        verbs = self.dice.choice([["put"], ["put", "get"], ["put", "get", "look"], ["put", "get", "look"]])
        # A late rename may change a file's time, and so make a guess of that wrong: see "Times" in docs/internals/protocol.md.
        kinds = "log", "overwrite", "xattr" if "look" in verbs else "replace"
        own = [self.thing(kind, self.dice.choice(places), f"own/{kind}") for kind in kinds]
        choices = [(verb, name) for verb in verbs for name in own]
        if self.dice.random() < 0.5:  # A look at local disk gives the batch a date.
            choices += [("look", self.thing("scrap", "local"))] * 2
        steps = self.dice.choices(choices, k=80)
        shared, (home, *others) = [self.thing("log", self.dice.choice(SHARE))], self.seats(2)
        racers = [self.racer(SHARE, shared, 30, 0.12) for _ in range(self.dice.choice([0, 1, 1, 2]))]
        self.add(home, self.dice.choice(["ahead"] * 9 + ["chaos"]), self.actor(steps, "bystander", 0.05), *racers, prepare=own)
        self.add(others[0], self.mode(), self.racer(SHARE, shared, 30, 0.12))
        self.deal()

    def meanwhile(self, runs):
        pass


class Sigkill(Order):
    """An outsider kills one process of a job. The others must not notice."""

    def plan(self):
        super().plan()
        places = [thing["place"] for thing in self.things.values()]
        scrap, log = self.thing("scrap", self.dice.choice(places)), self.thing("log", self.dice.choice(places))
        seat, _, actors, _ = self.planned.pop()
        steps = [("put", log), ("churn", scrap)] * 40
        self.add(seat, self.dice.choice(JOBS), self.actor(steps, "victim", self.dice.choice([0.01, 0.05])), *actors)

    def meanwhile(self, runs):
        time.sleep(self.dice.uniform(0.4, 1))
        runs[-1].kill_actor(runs[-1].entry["actors"][0])
        self.rig.record.add("fault", kind="kill_process", target="job", begin=now(), end=now())


class Walls(Trial):
    """An owner shuts a folder, writes a secret, and reopens it, by its mode, its group, or the members of that group."""
    SETUP = "plain"

    def plan(self):
        by = self.dice.choice(["mode", "mode", "group", "membership", "above"])
        owner, *others = self.seats(4)
        if by != "mode":
            owner = NEAR
        others = [seat for seat in others if seat.uid not in (0, owner.uid)]
        place = "wall/inner" if by == "above" else self.dice.choice(SHARE)
        gate = self.thing("gate", place, "gate", by="mode" if by == "above" else by, owner=owner.uid, group=EVERYBODY, mode=0o770)
        if by == "above":
            self.things[gate].update(path="wall", pinned=True)
        if by == "membership":
            group = 5000 + self.number
            self.things[gate].update(group=group, grace=DIRECTORY_REFRESH + 1.5,
                                     memberships=sorted({f"{self.rig.members}/u{seat.uid}/{group}" for seat in others}))
        steps = [("reopen", gate)] + self.contents(place, gate) * (1 if by == "membership" else 3)
        self.add(owner, "plain" if by == "membership" else self.mode(), self.actor(steps, "owner", self.dice.choice([0.05, 0.2])))
        self.facts["starts_open"] = by != "membership"
        for seat in others:
            self.add(seat, self.mode(), self.visitor(100 if by == "membership" else 40))

    def contents(self, place, gate):
        """Returns one round of the owner's steps."""
        self.note = self.thing(self.dice.choice(["overwrite", "overwrite", "replace", "symlink", "xattr"]), place, "gate/deep/note", may_refuse=True)
        self.box = self.thing("log", place, "gate/deep/box", may_refuse=True)
        self.old_box = self.thing("frozen", place, "old box", may_refuse=True)
        return [("put", self.note), ("put", self.note), ("shut", gate), ("get", self.box), ("put_secret", self.note), ("look", self.note),
                ("look", self.note), ("put", self.note), ("get", self.box), ("reopen", gate)]

    def beforehand(self):
        """A snapshot from when the folder was open must be shut whenever that is."""
        def take(attempt):
            self.rig.ahead("snapshot", "create", self.rig.lab, volume or "/", name := f"t{self.number}-{attempt}", "--keep-for", "10m")
            return name
        box = self.things[self.box]
        volume = "" if box["place"] == "root" else box["place"]
        self.things[self.old_box]["path"] = os.path.join(volume, ".snapshot", self.rig.insist(take), os.path.relpath(box["path"], volume or "."))

    def visitor(self, steps):
        choices = [("get", self.note)] * 2 + [("put", self.box), ("get", self.old_box)]
        choices += [("get_kept", self.note)] * (self.things[self.note]["kind"] == "overwrite")
        return self.actor(self.dice.choices(self.dice.choice([choices, choices, choices[:2]]), k=steps), "visitor", 0.1)

    def afterwards(self):
        for path in self.things["gate"].get("memberships", []):
            (self.rig.members / path).unlink(missing_ok=True)


class Lists(Walls):
    """The same by a folder's access list alone, which names the visitors or their group. The folder's mode never changes."""

    def plan(self):
        owner, *others = self.seats(4)
        is_above = self.dice.random() < 0.25
        owner, place = (NEAR, "wall/inner") if is_above else (owner, self.dice.choice(SHARE))
        others = [seat for seat in others if seat.uid not in (0, owner.uid)]

        def users(rights):
            return ",".join(f"u:{uid}:{rights}" for uid in sorted({seat.uid for seat in others}))
        opened, shut = self.dice.choice([(f"{users('rwx')},g::-", "g::-"), ("g::rwx", f"{users('rw')},g::rwx"),
                                         (f"g::-,g:{EVERYBODY}:rwx", f"g::-,g:{EVERYBODY}:r")])
        lists = {state: packed(f"u::rwx,{entries},m::rwx,o::-").hex() for state, entries in [("open", opened), ("shut", shut)]}
        gate = self.thing("gate", place, "gate", by="list", owner=owner.uid, group=EVERYBODY, mode=0o770, lists=lists)
        if is_above:
            self.things[gate].update(path="wall", pinned=True)
        self.add(owner, self.mode(), self.actor([("reopen", gate)] + self.contents(place, gate) * 3, "owner", self.dice.choice([0.05, 0.2])))
        self.facts["starts_open"] = True
        for seat in others:
            self.add(seat, self.mode(), self.visitor(40))


class Revoke(Walls):
    """A new user, or a new shared host, is revoked while it works."""

    def plan(self):
        self.client, shared = f"guest{self.number}", self.dice.random() < 0.4
        identity = ["--shared", "--user=host;users=4200-4299"] if shared else [f"--user=4210:{EVERYBODY}"]
        self.rig.add_client(self.client, "40ms", self.dice.choice(["on", "on", "off"]), '--set=patience = "12s"', *identity)
        place = self.dice.choice(SHARE)
        words = ["env", *(f"{name}={value}" for name, value in self.rig.shim.items()), BIN / "ahead", "user", "revoke", self.rig.lab, self.client]
        gate = self.thing("gate", place, "gate", by="revocation", owner=0, group=EVERYBODY, mode=0o770, command=shlex.join(map(str, words)) + " >&2")
        steps = self.contents(place, gate)
        self.add(NEAR, "plain", self.actor([(*step, 1.5) for step in steps[:5]] + [("get", self.box, 5)], "owner"))
        self.facts["starts_open"] = True
        for mode in "plain", "ahead", self.dice.choice(JOBS):
            self.add(Seat(self.client, 4205 if shared else 4210, shared), mode, self.visitor(60))

    def meanwhile(self, runs):
        pass

    def afterwards(self):
        self.rig.command("daemon", self.client, "kill")
        self.facts["revoked"] = self.client if self.done[1]["actors"][0].get("exit") == 0 else None


class Quota(Trial):
    """Each of two users fills their quota from one or two clients."""
    SETUP = "plain"

    def plan(self):
        self.thing("scrap", "quota")  # so that root owns the folder
        for seat in [seat for seat in self.seats(len(SEATS) + 1) if seat.uid in (4201, 4203)]:
            mode = self.mode()
            logs = [self.thing("log", "quota", pad=4064, may_refuse=True, uid=seat.uid) for _ in range(1 if mode == "plain" else 2)]
            self.add(seat, mode, *(self.actor([("put", log)] * 36, pace=0.02) for log in logs), prepare=logs)

    def meanwhile(self, runs):
        pass

    def usage(self):
        listed = self.rig.insist(lambda _: self.rig.ahead("quota", "list", self.rig.lab, "quota", "--json"))
        return {str(user["uid"]): user["bytes"] for user in json.loads(listed)["users"] if user["uid"] and user["bytes"]}

    def afterwards(self):
        self.facts.update(limit=QUOTA, usage=self.usage(), removed=True)
        shutil.rmtree(self.rig.mount("near") / f"quota/t{self.number}")
        self.facts["usage_after_removal"] = self.usage()


class Archive(Order):
    """A snapshot, clones, and a full and an incremental backup are taken under load, and must be of one moment."""

    def places(self):
        return ["vault"]

    def plan(self):
        super().plan()
        for *_, actors, _ in self.planned:
            for actor in actors:
                for index, step in enumerate(actor["steps"]):
                    step[2] = round(index * 0.15, 4)

    def back_up(self, file, *options):
        self.rig.ahead("backup", self.rig.lab, file, "--volume", "vault", *options)

    def timed(self, command):
        """Returns the number of the attempt that succeeded, and when that began and ended."""
        def attempt(number):
            begin = now()
            command(number)
            return number, {"begin": begin, "end": now()}
        time.sleep(self.dice.uniform(0.2, 1))
        return self.rig.insist(attempt)

    def make_copy(self, path, *words):
        """The command is killed once. Its copy must appear whole or not at all."""
        self.rig.interrupt(self.dice.uniform(0.02, 0.15), *words)
        self.rig.insist(lambda _: (self.rig.mount("near") / path).exists() or self.rig.ahead(*words))

    def read_copy(self, kind, folder, times, seat=NEAR):
        moved = {name: thing | {"path": f"{folder}/{name}"} for name, thing in self.things.items()}
        reading = self.alone([("get", name) for name in self.readable()], "copy", moved, seat, self.mode())
        self.copies.append({"kind": kind, "run": reading, **times})

    def meanwhile(self, runs):
        rig, own = self.rig, f"t{self.number}"
        self.full, self.later = rig.top / f"backups/{own}.full", rig.top / f"backups/{own}.later"
        attempt, self.taken = self.timed(lambda number: rig.ahead("snapshot", "create", rig.lab, "vault", f"{own}-{number}", "--keep-for", "5m"))
        self.snapshot = f"vault/.snapshot/{own}-{attempt}/{own}"
        begin = now()
        rig.ahead("clone", rig.mount("near") / f"vault/{own}", rig.mount("near") / f"vault/{own}.live")
        cloned = {"begin": begin, "end": now()}
        self.backups = {self.full: self.timed(lambda _: self.back_up(self.full))[1],
                        self.later: self.timed(lambda _: self.back_up(self.later, "--since", self.full))[1]}
        self.read_copy("snapshot", self.snapshot, self.taken, self.seats(1)[0])
        self.read_copy("live clone", f"vault/{own}.live", cloned)

    def afterwards(self):
        rig, own, mount = self.rig, f"vault/t{self.number}", self.rig.mount("near")
        self.read_copy("snapshot", self.snapshot, self.taken)
        self.make_copy(f"{own}.clone", "clone", mount / self.snapshot, mount / f"{own}.clone")
        self.read_copy("clone", f"{own}.clone", self.taken)
        rig.ahead("verify-backup", self.later)
        for file, times in self.backups.items():
            self.make_copy(own + file.suffix, "restore", rig.lab, file, "--path", own, "--to", own + file.suffix)
            self.read_copy("backup", own + file.suffix, times)
        for suffix in ".clone", ".live", ".full", ".later":
            shutil.rmtree(mount / (own + suffix))
        for file in self.backups:
            file.unlink()


class Killed(Trial):
    """Programs on the mount are killed while they wait for a lock, hold it, or have just written under it."""

    def plan(self):
        lock = self.thing("lock", self.dice.choice(SHARE))
        log = self.thing("log", self.dice.choice(SHARE), lock=lock, locking=self.dice.choice(["flock", "fcntl"]), pad=self.dice.choice([0, 0, 200000]))
        for index, seat in enumerate(self.seats(self.dice.randint(2, 3))):
            mode = self.mode() if index else "plain"
            verbs = ["bump", "abandon", "abandon"] if mode == "plain" else ["bump"]
            # An abandoned write is ordered only by the lock, so every step takes that, and the last one is whole.
            self.add(seat, mode, *(self.actor([(verb, log) for verb in self.dice.choices(verbs, k=5) + ["bump"]], pace=0.1)
                                   for _ in range(self.dice.randint(1, 2))))


class Handover(Trial):
    """Jobs lock and append through descriptors that they have inherited, or that a plain program gets while they hold the lock."""

    def plan(self):
        lock = self.thing("lock", self.dice.choice(SHARE))
        log = self.thing("log", self.dice.choice(SHARE), lock=lock, locking=self.dice.choice(["flock", "fcntl"]))
        for index, seat in enumerate(self.seats(self.dice.randint(2, 3))):
            habits = ["hand over", "tell"] + [habit for habit in ("inherit", "leave the unlock") if self.dice.random() < 0.5]
            self.add(seat, self.mode() if index else self.dice.choice(JOBS), self.actor([("bump", log)] * 6, pace=0.1, habits=habits))


class Synchronous(Trial):
    """Appends are saved only by O_SYNC or O_DSYNC, on descriptors that stay open, while a reader beside the servers keeps looking."""

    def plan(self):
        log = self.thing("log", self.dice.choice(SHARE))
        for seat in [seat for seat in self.seats(3) if seat != NEAR]:
            habits = ["keep to append", self.dice.choice(["O_SYNC", "O_DSYNC"])]
            self.add(seat, self.mode(), self.actor([("put", log)] * 12, pace=self.dice.uniform(0.1, 0.25), habits=habits))
        self.add(NEAR, "plain", self.actor([("get", log)] * 150, pace=0.02))


class Mapped(Trial):
    """Cells, and a log behind a lock, are written through shared mappings and msync."""

    def cell(self, place):
        return self.thing("overwrite", place, mapped=4096)

    def plan(self):
        places = self.dice.sample(SHARE, self.dice.randint(1, 2))
        log = self.thing("log", places[0], mapped=16384, locking=self.dice.choice(["flock", "fcntl"]))
        on_itself = self.things[log]["locking"] == "flock" and self.dice.random() < 0.5  # Any close would drop an fcntl lock.
        self.things[log]["lock"] = log if on_itself else self.thing("lock", places[-1])
        for seat in self.seats(self.dice.randint(2, 3)):
            mode = self.mode()
            self.add(seat, mode, *(self.racer(places, [log], 20, 0.06) for _ in range(1 if mode == "plain" else self.dice.randint(1, 2))))
        self.deal()


class Copied(Order):
    """Those of `order` print through a copier, and pass what they read over TCP to themselves."""

    def mode(self):
        return self.dice.choice(["shell", "shell", "relayed"])

    def habits(self):
        return super().habits() + ["tcp"] * self.dice.randint(0, 1)


class Wal(Trial):
    """Several machines use one SQLite database on the share, in WAL mode. They may be turned away, but lose no row."""

    def plan(self):
        table = self.thing("table", self.dice.choice(SHARE), journal="wal", one_machine=True)
        for seat in self.seats(self.dice.randint(2, 3)):
            self.add(seat, self.mode(), self.actor(self.dice.choices([("put", table), ("put", table), ("get", table)], k=8), pace=0.1))


class Kept(Trial):
    """A program takes a lock again and again, so that its mount keeps the lock. A colleague then comes for it."""

    def plan(self):
        lock = self.thing("lock", self.dice.choice(SHARE), "quiet/lock")
        log = self.thing("log", self.dice.choice(SHARE), lock=lock, locking="fcntl")
        seats = [seat for seat in self.seats(len(SEATS) + 1) if seat.client in LEASING][:2]
        for turn, seat in enumerate(seats):
            # The first is alone for a while: the servers let no mount keep a lock that anybody has just waited for.
            steps = [("bump", log, round(2.5 * turn + 0.2 * index, 4)) for index in range(2 if turn else 8)]
            habits = ["keep the lock open"] + ["dawdle"] * (not turn)
            self.add(seat, self.mode() if turn else "plain", self.actor(steps, habits=habits))


class Leased(Trial):
    """Readers keep looking into quiet folders, and so lease them. A writer beside the servers changes each folder once."""

    def plan(self):
        place = self.dice.choice(SHARE)
        cells = [self.thing(self.dice.choice(["overwrite", "replace", "symlink"]), place, f"quiet{index}/cell") for index in range(6)]
        self.add(NEAR, "plain", self.actor([("put", cell, round(3 + 0.8 * index, 4)) for index, cell in enumerate(cells)]))
        seats = self.seats(len(SEATS) + 1)
        virtual = [seat for seat in seats if seat.client == VIRTUAL and self.rig.harsh]
        for seat in [seat for seat in seats if seat.client in LEASING][:3] + virtual:
            self.add(seat, self.dice.choice(["plain", "plain", "ahead"]), self.actor([("get", cell) for cell in cells] * 25, pace=0.055))
