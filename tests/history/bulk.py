"""A trial with files large enough to stay in the log's packs, and with enough garbage to have those collected."""
import contextlib
import os
import time

from .trials import SHARE, Trial


class Bulk(Trial):
    """Files of megabytes are replaced and read, while as much again is written between them and dies at once."""

    def plan(self):
        self.place = self.dice.choice(SHARE)
        seats = self.seats(2)
        sizes = self.dice.choices([300_000, 1_200_000, 2_500_000], k=len(seats))
        cells = [self.thing("replace", self.place, pad=size, noise=True) for size in sizes]
        for seat, own, other in zip(seats, cells, reversed(cells)):
            self.add(seat, self.mode(), self.actor([("put", own), ("get", other)] * 3, pace=0.5))

    def meanwhile(self, runs):
        scrap = self.rig.mount("near") / f"{self.place}/t{self.number}/scrap"
        for _ in range(4):
            with contextlib.suppress(OSError):
                scrap.write_bytes(os.urandom(2 << 20))
                os.truncate(scrap, 0)
            time.sleep(0.5)
        super().meanwhile(runs)
