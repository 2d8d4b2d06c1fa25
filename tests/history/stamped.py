"""A trial of the stamps that stand for a batch's guesses about one folder: see docs/internals/protocol.md."""
from .rig import LEASING, NEAR, SEATS
from .trials import SHARE, Trial


class Stamped(Trial):
    """Jobs keep reading all the files of quiet folders. A colleague changes one in each, often by its link in another folder."""

    def plan(self) -> None:
        place = self.dice.choice(SHARE)
        folders = [[self.thing("overwrite", place, f"quiet{folder}/cell{cell}") for cell in range(5)] for folder in range(4)]
        for cells in folders:
            thing = self.things[cells[0]]
            if self.dice.random() < 0.7:
                thing["alias"] = f"{place}/t{self.number}/{cells[0].replace('/', '-')}"
            else:
                thing["kind"] = self.dice.choice(["overwrite", "replace", "size"])
        self.add(NEAR, "plain", self.actor([("put", cells[0], 1.5 + 0.5 * turn) for turn, cells in enumerate(folders)]))
        rounds = [("get", cell, round(1.3 + 0.5 * turn + 0.04 * lap, 4))  # around the moment of that folder's change
                  for turn, cells in enumerate(folders) for lap in range(12) for cell in cells]
        warming = [("get", cell, 0) for cells in folders for cell in cells]
        for seat in sorted(self.seats(len(SEATS)), key=lambda seat: seat == NEAR or seat.client in LEASING)[:2]:
            self.add(seat, "ahead", self.actor(warming + rounds, habits=["taciturn"]))
