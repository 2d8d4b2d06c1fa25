"""A busy mount beside the servers may answer from its cache. It must still show a change the moment that is saved."""
import errno
import itertools
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import BIN, Job

FOLDERS, AHEAD = 300, 20  # enough that each is left alone for over a second, and is looked at well before its turn


def _look(folder, by_opening):
    try:
        if by_opening:
            named = "name" in os.listdir(folder)
            with open(folder / "file", "rb") as file:
                return os.fstat(file.fileno()).st_mode & 1, len(file.read()), named
        status = os.stat(folder / "file")
        return status.st_mode & 1, status.st_size, os.path.exists(folder / "name")
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ESTALE):
            raise
        return error.strerror  # the answer of a server that has yet to hear of the folder


def _change(folder, state, turn):
    """Returns what a look must now show."""
    mode, size, named = state
    if turn % 3 == 0:
        os.chmod(folder / "file", 0o645 - mode)
        return 1 - mode, size, named
    if turn % 3 == 1:
        os.truncate(folder / "file", size + 1)
        return mode, size + 1, named
    os.rmdir(folder / "name") if named else os.mkdir(folder / "name")
    return mode, size, not named


class StalenessProbe:
    def __init__(self, site, reader):
        self.site, self.record, self.reader = site, site.record, reader
        self.written, self.read = (mount / f"staleness_probe-{site.first_case}" for mount in (site.steady_mount, reader.mount))
        site.make_folder(self.written.name)

    def keep(self, until):
        states, looks = [], 0
        for turn in itertools.takewhile(lambda _: not until.is_set(), itertools.count()):
            lap, number = divmod(turn, FOLDERS)
            folder = self.written / str(number)
            if lap == 0:
                os.mkdir(folder)
                os.mknod(folder / "file", 0o644)
                states.append((0, 0, False))
                continue
            if turn == FOLDERS:  # the share's root is too busy to be leased, so the looks start below it
                self.read = Path(f"/proc/self/fd/{os.open(self.read, os.O_PATH)}")
            if isinstance(seen := _look(self.read / str(later := (number + AHEAD) % FOLDERS), later % 2), str):
                self.record.add("stale", f"folder {later} showed {seen} after it was saved, at {time.time()}")
            states[number] = _change(folder, states[number], lap + number)
            looks += 1
            if (seen := _look(self.read / str(number), number % 2)) != states[number]:
                self.record.add("stale", f"folder {number} showed {seen} after {states[number]} was saved, at {time.time()}")
        self.record.add("looks", looks)

    def deafen(self, until):
        """Only a reader that has not heard the news can be stale."""
        while not until.wait(0.2):
            self.site.deafen(self.reader, True)
            time.sleep(0.02)
            self.site.deafen(self.reader, False)


LOOKER = """
import os, sys
for folder in map(str.strip, sys.stdin):
    named = "name" in os.listdir(folder)
    with open(folder + "/file", "rb") as file:
        print(os.stat(folder + "/file").st_mode & 1, len(file.read()), int(named), flush=True)
"""


class JobStalenessProbe:
    """The same for a job that only reads, and so relies on leases alone. Its daemon is deaf during every other change."""
    FOLDERS = 40

    def __init__(self, site, reader):
        self.site, self.record, self.reader, self.name = site, site.record, reader, f"job_probe-{site.first_case}"
        site.make_folder(self.name)

    def keep(self, until):
        written, states, looks = self.site.steady_mount / self.name, [(0, 0, False)] * self.FOLDERS, 0
        for number in range(self.FOLDERS):
            os.mkdir(written / str(number))
            os.mknod(written / f"{number}/file", 0o644)
        job = Job(f"exec {sys.executable} -ISB -c '{LOOKER}'", self.reader.mount / self.name, [BIN / "ahead", "run", "--"],
                  stdin=subprocess.PIPE)

        def look(number):
            os.write(job.process.stdin.fileno(), b"%d\n" % (number % self.FOLDERS))
            return tuple(map(int, job.process.stdout.readline().split()))

        for turn in itertools.takewhile(lambda _: not until.wait(0.05), itertools.count()):
            lap, number = divmod(turn, self.FOLDERS)
            for ahead in (3, 1, 0):
                look(number + ahead)
            self.site.deafen(self.reader, turn % 2 != lap % 2)
            hearing = threading.Timer(0.3, self.site.deafen, (self.reader, False))
            hearing.start()
            states[number] = _change(written / str(number), states[number], lap + number)
            looks += 1
            if not (seen := look(number)):
                break
            if seen != states[number]:
                self.record.add("stale", f"a job saw {seen} in {number} after {states[number]} was saved, at {time.time()}")
            hearing.join()
        job.finish()
        self.record.add("looks", looks)
