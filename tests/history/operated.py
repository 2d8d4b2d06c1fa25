"""Trials beside an administrator who breaks locks, and of a volume that falls asleep."""
import contextlib
import json
import time

from .rig import LEASING, NEAR, SEATS, SLEEP_AFTER, VIRTUAL, Failed, now
from .trials import Trial


class Broken(Trial):
    """Holders dawdle under a lock, and an administrator breaks it. They may then fail, but two never write under it."""

    def plan(self) -> None:
        lock = self.thing("lock", "broken", "lock")
        log = self.thing("log", "broken", lock=lock, locking=self.dice.choice(["flock", "fcntl"]))
        for seat in {seat.uid: seat for seat in self.seats(3)}.values():  # The list of locks tells them apart by their users.
            self.add(seat, self.mode(), self.actor([("bump", log)] * 4, pace=0.1, habits=["dawdle"]))

    def meanwhile(self, runs: list) -> None:
        words = self.rig.lab, self.things["lock"]["path"]
        time.sleep(self.dice.uniform(0.5, 2))
        with contextlib.suppress(Failed):  # The holder may have gone, or the servers.
            for lock in json.loads(self.rig.ahead("lock", "list", *words, "--json"))[:1]:
                begin = now()
                for run in runs:
                    if run.entry["uid"] == lock["uid"]:
                        run.entry["killed"] = begin
                self.rig.ahead("lock", "break", *words, "--holder", lock["holder"])
                self.rig.record.add("fault", kind="break_lock", target="job", begin=begin, end=now())


class Asleep(Trial):
    """Clients come to a volume in bursts, and so meet it asleep, falling asleep and waking. A watcher may keep it awake."""

    def plan(self) -> None:
        # A lease would keep it awake for 15 s more.
        seats = [seat for seat in self.seats(len(SEATS) + 1) if seat.client not in (*LEASING, VIRTUAL)]
        log, folder = self.thing("log", "drowsy"), self.thing("names", "drowsy", expected=3)
        moments = [0.0]
        for _ in range(2):
            moments.append(moments[-1] + SLEEP_AFTER + self.dice.uniform(4, 16))
        for seat in seats:
            lag = self.dice.uniform(0, 0.5)
            steps = [(verb, log, round(moment + lag, 4)) for moment in moments for verb in ("get", "put", "get")]
            self.add(seat, self.mode(), self.actor(steps))
        self.add(NEAR, "ahead", self.actor([("put", folder, round(moment, 4)) for moment in moments]))
        if self.dice.random() < 0.25:
            self.add(NEAR, "plain", self.actor([("listen", folder)]))

    def meanwhile(self, runs: list) -> None:
        was_asleep = False
        while any("ended" not in run.entry for run in runs):
            with contextlib.suppress(Failed):
                is_asleep = self.rig.volumes()["drowsy"]["state"] == "asleep"
                if is_asleep and not was_asleep:
                    self.rig.record.add("fault", kind="sleep", target="volumes", begin=now(), end=now())
                was_asleep = is_asleep
            time.sleep(0.5)
