"""A trial of a gateway's mount, with programs in the place of the NFS server: see docs/operate/nfs.md."""
from .rig import Seat
from .trials import SHARE, Trial


class Gateway(Trial):
    """Two users of an NFS gateway's mount race with jobs and plain programs, by the calls that NFS has."""

    def cell(self, place):
        """None is replaced: it takes an NFS client to look a name up again for as long as its handle is stale."""
        return self.thing(self.dice.choice(["overwrite", "overwrite", "names", "xattr", "size"]), place)

    def plan(self):
        places = self.dice.sample(SHARE, 2)
        shared = [self.thing("tickets", places[0])]
        for uid in 4201, 4205:
            racer = self.racer(places, shared, 30, 0.06)
            racer["habits"] = ["read"]
            self.add(Seat("gateway", uid, True), "plain", racer)
        for seat in self.seats(2):
            self.add(seat, self.mode(), self.racer(places, shared, 30, 0.06))
        self.deal()
