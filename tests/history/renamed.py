"""A trial of `ahead volume rename`: see docs/operate/volumes.md."""
from .rig import BIN, NEAR, SHELF
from .trials import SHARE, Trial


class Renamed(Trial):
    """A volume keeps getting new names, by commands that are often killed. Everybody must find just one, in order with a flag."""
    SETUP = "plain"

    def plan(self):
        words = ["env", *(f"{name}={value}" for name, value in self.rig.shim.items()), BIN / "ahead"]
        name = self.thing("volume", "root", ahead=list(map(str, words)), cluster=str(self.rig.lab))
        self.things[name]["path"] = SHELF
        self.facts["removed"] = True  # by the next trial, so the closing cannot read it again
        flag = self.cell(self.dice.choice(SHARE))
        self.add(NEAR, "plain", self.actor([("put", name), ("put", flag)] * 4, pace=0.5))
        for seat in [seat for seat in self.seats(4) if seat != NEAR]:
            self.add(seat, self.mode(), self.actor([("get", flag), ("get", name)] * 50, pace=0.08))
