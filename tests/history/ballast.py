"""Enough content for several packs, which can be recognised on a server's disk.

A client cannot tell that a server lacks a chunk, since the server quietly fetches it from a peer. So this looks at the disk."""
import contextlib
import hashlib
import os
import re
import time

from .rig import Failed, now

PAGE, PAGES = 4096, 36_000


class Ballast:
    def __init__(self, rig, group, dice):
        self.rig, self.name = rig, {1: "one", 2: "two"}[group]
        self.path, self.mark = rig.mount("near") / self.name / "ballast", b"BALLAST" + dice.randbytes(4).hex().encode()

    def page(self, number):
        head = self.mark + b"%08d" % number
        return head + hashlib.shake_128(head).digest(PAGE - len(head) - 1) + b"."

    def __enter__(self):
        def write(_):
            try:
                with open(self.path, "wb", 1 << 20) as file:
                    file.writelines(map(self.page, range(PAGES)))
                    file.flush()
                    os.fsync(file.fileno())
            except OSError as error:  # Its client has faults of its own.
                raise Failed(f"writing {self.path}: {error}") from error
        self.rig.insist(write, tries=15)
        return self

    def __exit__(self, *_):
        with contextlib.suppress(OSError):
            os.truncate(self.path, 0)

    def files(self, slot, *patterns):
        return [path for pattern in patterns for path in (self.rig.folder(slot) / "data").glob(f"volumes/*/{pattern}")]

    def state(self, slot):
        row = re.search(rf"^{self.rig.ids[slot]} +127\S+ +\S+ +(.*)", self.rig.status(), re.M)
        return row[1] if row else ""

    def await_another_pack(self, slot):
        def shelved():
            with contextlib.suppress(OSError):
                return {path.name for path in self.files(slot, "cluster/filling/*.*") if path.stat().st_size > 8 << 20}
            return set()
        before, deadline = shelved(), now() + 30
        while shelved() <= before and now() < deadline and not self.state(slot).startswith("follower"):
            time.sleep(0.05)

    def pages_at(self, slot):
        """The log's files are read first, since content moves from there to the store."""
        while True:
            found = set()
            with contextlib.suppress(FileNotFoundError):  # Its content may have gone to a file that was not listed.
                for pattern in "cluster/parcels/*", "store/*.pack", "store/*.blob":
                    for path in self.files(slot, pattern):
                        content = path.read_bytes()
                        for match in re.finditer(self.mark + rb"(\d{8})", content):
                            if content[match.start():match.start() + PAGE] == self.page(int(match[1])):
                                found.add(int(match[1]))
                return found

    def check_once_it_votes(self, slot, others):
        """A few pages are cut in two by the end of a blob or a patch, so only those count that both peers have in one piece."""
        deadline = now() + 150
        while not self.state(slot).startswith(("follower", "sequencer")):
            if now() > deadline or not self.rig.pid(f"server-{slot}"):
                return  # The caller finds that out.
            time.sleep(0.1)
        own = self.pages_at(slot)
        expected = set.intersection(*map(self.pages_at, others))
        if len(expected) < 0.9 * PAGES:
            raise Failed(f"only {len(expected)} of {PAGES} saved pages are at both peers of server {self.rig.ids[slot]}")
        log = (self.rig.folder(slot) / "log").read_text(errors="replace")
        mended = log[log.rindex("--- started at"):].count("mended chunk")
        if expected - own or mended:
            self.rig.trouble("P11", f"server {self.rig.ids[slot]} voted without {len(expected - own)} of {PAGES} saved pages, "
                                    f"and has had to mend {mended} chunks")
