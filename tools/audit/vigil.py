"""A busy mount beside the servers may answer from its cache. It must still show a change the moment that is saved."""
import itertools
import os
import time

FOLDERS, AHEAD = 300, 20  # enough that each is left alone for over a second, and is looked at well before its turn


def _look(folder):
    status = os.stat(folder / "file")
    return status.st_mode & 1, status.st_size, os.path.exists(folder / "name")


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


class Vigil:
    def __init__(self, site):
        self.record, self.writer = site.record, site.steady_mount / "vigil"
        self.reader = site.lab.client("vigil")

    def keep(self, until):
        states, looks = [], 0
        for turn in itertools.takewhile(lambda _: not until.is_set(), itertools.count()):
            lap, number = divmod(turn, FOLDERS)
            folder = self.writer / str(number)
            if lap == 0:
                os.makedirs(folder)
                os.mknod(folder / "file", 0o644)
                states.append((0, 0, False))
                continue
            _look(self.reader.mount / f"vigil/{(number + AHEAD) % FOLDERS}")
            states[number] = _change(folder, states[number], lap + number)
            looks += 1
            if (seen := _look(self.reader.mount / f"vigil/{number}")) != states[number]:
                self.record.add("stale", f"folder {number} showed {seen} after {states[number]} was saved, at {time.time()}")
        self.record.add("looks", looks)

    def deafen(self, until):
        """Only a reader that has not heard the news can be stale."""
        while not until.wait(0.2):
            self.reader.link("--cut-down")
            time.sleep(0.02)
            self.reader.link("--heal")
