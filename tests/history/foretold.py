"""A trial of warnings, and of the times that they foretell: see docs/internals/warnings.md."""
from .rig import NEAR, SEATS
from .trials import JOBS, SHARE, Trial


class Foretold(Trial):
    """Jobs keep asking for a folder's status and reading a header, while a colleague adds names there and replaces the header."""

    def plan(self):
        place = self.dice.choice(SHARE)
        folder, header = self.thing("names", place), self.thing("replace", place)
        flag, log = self.thing("overwrite", "local"), self.thing("log", self.dice.choice(SHARE))
        edits = [("put", header if turn % 5 == 4 else folder) for turn in range(20)]
        self.add(NEAR, "plain", self.actor(edits, pace=0.3))
        outsider, *builders = [seat for seat in self.seats(len(SEATS)) if seat != NEAR][:3]
        # Its listings make some of the changes late, so that they get other times than were foretold.
        self.add(outsider, "plain", self.actor([("put", flag), ("get_status", folder), ("get", folder)] * 20, pace=0.1))
        uses = [("get_status", folder)] * 20 + [("get", header)] * 10
        uses += self.dice.choice([[], [("get", flag)] * 5, [("put", log)]])
        for seat in builders:
            self.add(seat, self.dice.choice(JOBS),
                     *(self.actor(self.dice.choices(uses, k=150), pace=0.04, habits=["taciturn"]) for _ in range(3)))
