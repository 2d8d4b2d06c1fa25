"""A trial of the mappings that a job keeps in its own memory: see src/run/state/claimed_files.h."""
from .rig import WORKSTATIONS
from .trials import JOBS, SHARE, Trial


class Claimed(Trial):
    """A job's processes keep files mapped through rollbacks. Colleagues use them, and a program on the same machine may."""

    def plan(self) -> None:
        place, seats = self.dice.choice(SHARE), self.seats(4)
        home = next(seat for seat in seats if seat in WORKSTATIONS)
        colleague = next(seat for seat in seats if seat != home)
        *own, foreign = cells = [self.thing("overwrite", place, mapped=4096) for _ in range(3)]
        log = self.thing("log", self.dice.choice(SHARE))  # for wrong guesses
        actors = []
        for cell in own:
            # Only a load from its own cell must be current: a mapping of another may be as old as its `mmap`.
            choices = [("put", cell), ("get", cell)] * 2 + [("get_kept", other) for other in cells] + [("get", log)]
            actors.append(self.actor(self.dice.choices(choices, k=40), pace=0.05, habits=["keep the mapping"]))
        self.add(home, self.dice.choice(JOBS), *actors)
        choices = [("get", cell) for cell in own] + [("put", foreign), ("put", log)]
        self.add(colleague, self.mode(), self.actor(self.dice.choices(choices, k=20), pace=0.1))
        if self.dice.random() < 0.4:
            comes_at = self.dice.uniform(0, 2)
            self.add(home, self.mode(), self.actor([("get_kept", own[turn % 2], comes_at + turn / 10) for turn in range(6)]))
