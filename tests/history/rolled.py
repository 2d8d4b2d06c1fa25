"""A trial of `ahead snapshot rollback` and of locked snapshots: see docs/use/snapshots.md."""
import contextlib
import errno
import itertools
import json
import os
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from .rig import NEAR, Failed
from .trees import describe, differences
from .trials import Trial

VOLUME = "rolled"
MISFITS = errno.ENOENT, errno.EEXIST, errno.ENOTDIR, errno.EISDIR, errno.ENOTEMPTY, errno.EINVAL, errno.EPERM, errno.ELOOP


class Rolled(Trial):
    """A random tree is rolled back to a locked snapshot, by a command that may be killed, while a colleague may be appending."""

    def plan(self) -> None:
        self.top, self.name = self.rig.mount(NEAR.client) / VOLUME, f"t{self.number}"

    def snapshot(self, verb: str, *words: object) -> str:
        return self.rig.ahead("snapshot", verb, self.rig.lab, VOLUME, *words)

    def snapshots(self, prefix: str) -> list[str]:
        """The oldest first."""
        listed = json.loads(self.rig.insist(lambda _: self.snapshot("list", "--json", "--no-sizes")))
        return [one["name"] for one in listed["snapshots"] if one["name"].startswith(prefix)]

    def churn(self) -> None:
        def path() -> Path:
            return self.top.joinpath(*self.dice.choices("abcd", k=self.dice.randint(1, 2)))

        changes = [lambda: path().write_bytes(self.dice.randbytes(self.dice.choice([0, 50, 50, 90_000])))] * 3 + [
            lambda: path().mkdir(), lambda: path().unlink(), lambda: path().rmdir(), lambda: path().rename(path()),
            lambda: os.link(path(), path(), follow_symlinks=False), lambda: path().symlink_to("nowhere/near"),
            lambda: path().chmod(0o700 + self.dice.randrange(64)), lambda: os.chown(path(), self.dice.choice([0, 4201]), -1),
            lambda: os.setxattr(path(), "user.note", self.dice.randbytes(4)),
            lambda: os.utime(path(), (9, self.dice.randrange(99)))]
        for change in self.dice.choices(changes, k=40):
            try:
                change()
            except OSError as error:
                if error.errno not in MISFITS:
                    raise

    def keep_appending(self, until: Future) -> list[str]:
        """Returns the lines that were saved in a file that still had its name afterwards."""
        saved = []
        for turn in itertools.takewhile(lambda _: not until.done(), itertools.count()):
            line, path = f"{self.name}-{turn}.\n", self.top / f"log{turn % 3}"
            with open(path, "a") as file, contextlib.suppress(FileNotFoundError):
                file.write(line), file.flush(), os.fsync(file.fileno())
                saved += [line] * os.path.samestat(os.fstat(file.fileno()), path.stat())
        return saved

    def check_the_lock(self) -> None:
        for words in ["delete", self.name], ["lock", self.name, "--for", "1s"]:
            with contextlib.suppress(Failed):
                self.snapshot(*words)
                self.rig.trouble("P415", f"`snapshot {words[0]}` has succeeded on the locked snapshot {self.name}")

    def compare(self, what: str, expected: dict, folder: Path) -> None:
        if found := differences(expected, describe(folder)):
            self.rig.trouble("P416", f"trial {self.number}: {what} differs: {found[:3]}")

    def play(self) -> None:
        self.churn()
        wanted = describe(self.top)
        self.rig.insist(lambda _: self.name in self.snapshots("t") or self.snapshot("create", self.name, "--keep-for", "1m"))
        self.rig.insist(lambda _: self.snapshot("lock", self.name, "--for", "3m"))
        self.check_the_lock()
        self.churn()
        replaced, has_colleague = describe(self.top), self.dice.random() < 0.6
        with ThreadPoolExecutor(1) as pool:
            killed_after = self.dice.choice([self.dice.uniform(0.02, 0.3), 10])
            first = pool.submit(self.rig.interrupt, killed_after, "snapshot", "rollback", self.rig.lab, VOLUME, self.name)
            appended = self.keep_appending(first) if has_colleague else []
        self.rig.insist(lambda _: self.snapshot("rollback", self.name))
        self.compare("the volume", wanted, self.top)
        kept = [self.top / ".snapshot" / name for name in self.snapshots("before-rollback")]
        if not has_colleague:
            self.compare("what it replaced", replaced, kept[0] if kept else self.top)
        logs = "".join(log.read_text() for folder in kept for log in folder.glob("log*"))
        if lost := [line for line in appended if line not in logs]:
            self.rig.trouble("P416", f"trial {self.number}: a rollback has destroyed {lost}")
        self.rig.insist(lambda _: [self.snapshot("delete", name) for name in self.snapshots("before-rollback")])
        self.rig.record.add("trial", number=self.number, kind="rolled", things={}, runs=[], copies=[], facts={})
        self.rig.stopping.wait(2)  # or the locked snapshots would take all 120 places
