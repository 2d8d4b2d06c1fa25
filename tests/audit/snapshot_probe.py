"""Snapshots and clones are made while faults go on. Each must be of one moment, and must never change."""
import itertools
import os
import subprocess

from harness import BIN

KEPT = 3


def _picture(folder):
    return {path.name: (path.read_bytes(), path.stat().st_mtime_ns) for path in folder.iterdir()}


class SnapshotProbe:
    def __init__(self, site, reader):
        self.site, self.record, self.reader, self.name = site, site.record, reader, f"snapshot_probe-{site.first_case}"
        site.make_folder(self.name)
        self.volume, self.inside = (self.name, "work") if self.name in site.volumes else ("", f"{self.name}/work")
        self.folder, self.begun, self.saved = site.steady_mount / self.volume / self.inside, 0, 0
        self.folder.mkdir()
        self._write_round()
        # The first gives the root a new name, which is a true change that a bystander may have guessed about.
        try:
            self._snapshot("create", self.name)
            self._snapshot("delete", self.name)
        except subprocess.CalledProcessError as error:
            self._expect(False, error)

    def _snapshot(self, verb, name):
        subprocess.run([BIN / "ahead", "snapshot", verb, self.site.cluster, self.volume or "/", name, "--patience", "10m"],
                       check=True, stdout=subprocess.DEVNULL)

    def _write_round(self):
        """The log grows by small writes, which the store keeps as patches and frees early."""
        self.begun += 1
        with open(self.folder / "log", "a") as log:
            print(f"{self.begun:0999}", file=log)
        (self.folder / "new").write_text(str(self.begun))
        os.rename(self.folder / "new", self.folder / "last")
        self.saved = self.begun

    def write(self, until):
        while not until.wait(0.02):
            self._write_round()

    def _expect(self, holds, otherwise):
        self.record.add("troubles", *[f"snapshot probe: {otherwise}"] * (not holds))

    def keep(self, until):
        pictures = {}
        for turn in itertools.takewhile(lambda _: not until.wait(1), itertools.count()):
            name, least = f"{self.name}.{turn}", self.saved
            self._snapshot("create", name)
            most = self.begun
            picture = pictures[name] = _picture(self.site.steady_mount / self.volume / ".snapshot" / name / self.inside)
            lines, last = [int(line) for line in picture["log"][0].split()], int(picture["last"][0])
            self._expect(least <= last <= most, f"{name} shows round {last}, and was taken between {least} and {most}")
            self._expect(lines in (list(range(1, last + 1)), list(range(1, last + 2))), f"{name} is not of one moment")
            if len(pictures) <= KEPT:
                continue
            # Through another client, after sweeps and faults, and by way of a clone that outlasts the snapshot.
            oldest = next(iter(pictures))
            old = self.reader.mount / self.volume / ".snapshot" / oldest / self.inside
            clone = self.reader.mount / self.name / f"{oldest}.clone"
            self._expect(_picture(old) == pictures[oldest], f"{oldest} has changed")
            subprocess.run([BIN / "ahead", "clone", old, clone], check=True, stdout=subprocess.DEVNULL)
            self._snapshot("delete", oldest)
            self._expect(_picture(clone) == pictures.pop(oldest), f"the clone of {oldest} differs from it")
            if turn % 10:  # the others are left for fsck
                subprocess.run(["rm", "-r", clone], check=True)
            self.record.add("snapshots", oldest)
