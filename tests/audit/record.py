"""The folder in which a run is written down, so that it can be checked later and elsewhere."""
import json
import re
import subprocess
import threading
from pathlib import Path

TOKEN = r"tok-([0-9]{16})-([0-9]+)-([0-9]{3})-([0-9]{3})-\1\."  # nonce, case, operation, value


def tokens_in(text):
    return {found[0] for found in re.finditer(TOKEN, text)}


def tokens_on_disk(*folders):
    found = subprocess.run(["grep", "-rashoE", "tok-[0-9-]{40,52}\\.", *folders], capture_output=True,
                           text=True, env={"LC_ALL": "C"})
    return tokens_in(found.stdout)


class Record:
    """Lists of JSON values: cases, faults, finals, troubles, and the tokens seen on disks and by peers."""

    def __init__(self, folder):
        self.folder, self._lock = Path(folder).resolve(), threading.Lock()
        self.folder.mkdir(parents=True, exist_ok=True)

    def add(self, kind, *values):
        with self._lock, open(self.folder / f"{kind}.jsonl", "a") as file:
            file.writelines(json.dumps(value) + "\n" for value in values)

    def all(self, kind):
        """Also from files such as faults.other-machine.jsonl."""
        return [json.loads(line) for path in sorted(self.folder.glob(f"{kind}.*jsonl")) for line in path.open()]
