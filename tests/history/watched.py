"""A trial of inotify on the share: see docs/use/mount.md."""
import time

from .rig import NEAR, WATCHING, WORKSTATIONS, now
from .trials import JOBS, SHARE, Trial


class Watched(Trial):
    """A job that guesses wrong adds names to a folder. Its watchers must hear of each that is saved, and of no other."""

    def plan(self):
        count = 20
        folder = self.thing("names", self.dice.choice(SHARE), expected=count)
        self.add(NEAR, self.dice.choice(JOBS), self.actor([("put", folder)] * count, pace=0.2))
        others = [seat for seat in self.seats(2) if seat in WORKSTATIONS and seat.client not in self.rig.outdated]
        for seat in NEAR, WATCHING, *others:
            self.add(seat, self.mode(), self.actor([("listen", folder)]))

    def meanwhile(self, runs):
        """One watcher is cut off. If the volume moves or fails over meanwhile, the news that was on its way is lost."""
        time.sleep(1.5)
        begin = now()
        self.rig.command("link", WATCHING.client, "--cut")
        time.sleep(self.dice.uniform(1, 8))
        self.rig.command("link", WATCHING.client, "--heal")
        self.rig.record.add("fault", kind="cut", target=WATCHING.client, begin=begin, end=now(), fatal=False)
