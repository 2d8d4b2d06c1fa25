"""Trials of guessed free space and of full disks."""
import contextlib
import errno
import json
import time

from .rig import GROUPS, NEAR, now
from .trials import JOBS, SHARE, Trial

EDGE = 96 << 24  # With a byte less free, `statfs` rounds down to the step below: see src/fs/free_space.h.


class Room(Trial):
    """One file comes and goes, and takes a quota's free space across a step of its rounding. Everybody keeps calling statfs."""
    SETUP = "plain"

    def plan(self) -> None:
        gate, log = self.thing("gate", "room", "gate", by="room", owner=0, group=0, mode=0o777), self.thing("log", "one")
        owner, *others = self.seats(4)
        steps = [(verb, gate, round(0.5 * (2 * turn + half), 4)) for turn in range(4)
                 for half, change in enumerate(["shut", "reopen"]) for verb in ("get_room", change, "get_room")]
        self.add(owner, self.mode(), self.actor(steps, "filler"))
        self.facts["starts_open"] = True
        for seat in others:
            choices = [("get_room", gate)] * 4 + [("put", log)]
            self.add(seat, self.dice.choice(JOBS), self.actor(self.dice.choices(choices, k=80), pace=0.05))

    def beforehand(self) -> None:
        listed = json.loads(self.rig.insist(lambda _: self.rig.ahead("quota", "list", self.rig.lab, "room", "--json")))
        self.facts.update(total=listed["volume"]["bytes"] + EDGE, edge=EDGE)
        self.rig.insist(lambda _: self.rig.ahead("quota", "set", self.rig.lab, "room", self.facts["total"]))

    def meanwhile(self, runs: list) -> None:
        pass


class Full(Trial):
    """A whole group's disks are full for a while. Other trials would fail, so it runs only if it is named, and alone."""

    def plan(self) -> None:
        self.place = self.dice.choice(SHARE[:3])  # These stay in their groups.
        self.spare = self.thing("scrap", self.place)
        things = [self.thing(kind, self.dice.choice([self.place, *SHARE]), may_refuse=True, refusals=[errno.ENOSPC])
                  for kind in ("log", "log", "tickets")]
        for seat in self.seats(4):
            choices = [(verb, name) for name in things for verb in ("put", "put", "get")]
            self.add(seat, self.mode(), self.actor(self.dice.choices(choices, k=40), pace=0.1))

    def meanwhile(self, runs: list) -> None:
        time.sleep(self.dice.uniform(0.2, 1))
        begin = self.facts["full_at"] = now()
        with contextlib.ExitStack() as stack:
            for slot in GROUPS[2 if self.place == "two" else 1]:
                stack.enter_context(self.rig.machines[slot].failing("nearly_full", 1))
            while "Full" not in (status := self.rig.status()):
                if now() > begin + 100:
                    self.rig.trouble("P414", f"a group's disks have been full for 100 s:\n{status}")
                    break
            time.sleep(self.dice.uniform(0.5, 2))
            (self.rig.mount(NEAR.client) / self.things[self.spare]["path"]).unlink()
        self.rig.record.add("fault", kind="full_group", target="servers", begin=begin, end=now())

    def afterwards(self) -> None:
        """The next trial cannot make its things before the servers have seen the room."""
        deadline = now() + 100
        while "Serving" not in (status := self.rig.status()) or "Full" in status:
            if now() > deadline:
                return self.rig.trouble("P66", f"the disks have had room again for 100 s:\n{status}")
