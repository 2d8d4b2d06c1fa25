"""What the programs are told to do.

A case is a fresh folder in which a few jobs race. A job has a few workers, and a worker is a
program that does a list of operations in order. An operation is a list of words: its kind, a number
that is unique in the case and is the value that it writes, and its arguments.
"""
import itertools
import os
import sqlite3
from contextlib import closing

OVERWRITTEN, RENAMED = ["over0", "over1"], ["swap0", "swap1"]
HEAVY = "heavy"  # ten blocks that do not compress, and are patched here and there
# The value is a time, a size, a mode, behind a symlink to a folder, and behind another of a file's hard links.
OTHERS = ["stamp", "length", "mode", "pointer", "alias"]
REGISTERS = OVERWRITTEN + RENAMED + OTHERS
DATABASES = ["book", "wal"]  # SQLite's, with a rollback journal and with a shared index
LOCKED = ["tally", "ward", "stock", "chalk", *DATABASES]  # behind flock, flock on another file, or fcntl locks; one is mapped
COUNTERS = ["count", "gate", *LOCKED]  # the first two behind a mkdir lock, on the share and on local disk
SLATE = "slate"  # a counter on local disk, mapped and behind flock
NAMES = [["file0", "file1"], ["folder0", "folder1"]]
FOLDERS = ["names", "made", "notes", "work"]
LARGE, LARGE_LINES = "swap1", 20_000  # more than one block
FIRST_VALUE, EMPTY = "000", "255"  # a value fits in an exit status
WORKER_LENGTH = 24
# Parts of a case that may lie in another volume, behind symlinks. A hard link keeps `alias` with `work`.
PARTS = [["names"], ["made"], ["notes"], ["over0"], ["over1"], ["count"], ["ward"], ["log"], ["work", "alias"]]

CHANNELS = {"bash": ["pipe", "pipe", "status", "file", "fifo", "tcp"],
            "python": ["pipe", "status", "file", "thread", "socketpair", "mapping", "udp", "eventfd", "signal", "name",
                       "fifo", "unix", "loopback", "terminal", "splice", "memfd", "xattr", "temporary", "private", "screen"]}
PROFILES = {
    "mixed": dict(get=6, log=1, size=1, probe=3, list=1, put=2, clobber=1, swap=2, set=3, append=2, create=2, remove=2,
                  place=1, move=1, count=1, tally=0.3, ward=0.3, stock=0.3, derive=4, haul=0.5),
    "reader": dict(get=8, log=1, size=1, probe=4, list=2),
    "writer": dict(put=2, swap=2, set=3, append=2, place=2, create=2, remove=2),
    "deriver": dict(derive=3, probe=1, append=1, haul=0.5),
    "namer": dict(probe=5, create=2, remove=2, move=1, list=1),
    "sharer": dict(get=8, log=1, size=1, probe=4, list=2, swap=3, set=3, create=2, remove=2, move=1,
                   count=1, tally=1, ward=1, stock=1),
    "locker": dict(count=1, tally=1, ward=2, stock=1, gate=1),
}
# A case may have so many more operations of a kind, for every 20.
GATE = dict(gate=5)
SPECIALITIES = [None] * 12 + [dict(heave=2, weigh=3), dict(book=3), dict(wal=1), dict(chalk=4), dict(slate=6), GATE]
MODES = {"ahead": [], "chaos": ["--chaos", "10"], "capped": ["--max-undo", "4MiB"], "wait": ["--wait"], "plain": None}
ON_THE_MOUNT = ("plain", "wait")


def _operation(random, kind, number, language, focus):
    if language == "bash":  # mv makes several calls, and no ordinary tool takes an fcntl lock or tells an offset
        kind = {"move": "remove", "stock": "tally", "place": "append"}.get(kind, kind)

    def one(choices):
        return choices[0] if random.random() < focus else random.choice(choices)

    names = random.sample(one(NAMES), 2)
    arguments = {
        "get": [one(REGISTERS)], "put": [one(OVERWRITTEN)], "clobber": [one(OVERWRITTEN)], "swap": [one(RENAMED)],
        "set": [one(OTHERS)], "probe": names[:1], "create": names[:1], "remove": names[:1], "move": names,
        "derive": [one(REGISTERS), random.choice(CHANNELS[language])]}
    return [kind, f"{number:03}", *arguments.get(kind, [])]


def _worker(random, numbers, mode, focus, profile, speciality=None):
    language = random.choice(list(CHANNELS)) if speciality in (None, GATE) else "python"
    profile = PROFILES[profile or random.choice(["mixed", "mixed", *PROFILES])]
    profile = {**profile, **{kind: weight * sum(profile.values()) / 20 for kind, weight in (speciality or {}).items()}}
    if mode in ON_THE_MOUNT:  # there, the offset after an append knows nothing of other clients
        profile = {**profile, "place": 0}
    length = WORKER_LENGTH // 3 if mode in ON_THE_MOUNT else WORKER_LENGTH
    kinds = random.choices(list(profile), list(profile.values()), k=length)
    return {"language": language, "pace": random.choice([0, 0.01, 0.03, 0.03, 0.1]),
            "operations": [_operation(random, kind, next(numbers), language, focus) for kind in kinds]}


def plan_case(random, clients):
    """Programs on one mount may see each other's unsaved writes, which no one order explains. So a client
    gets one job on its mount at most, and if that has several workers, they write in place only under a lock."""
    numbers, jobs = iter(range(1, int(EMPTY))), []
    focus = random.choice([0, 0, 0.8])  # how much of the work is on one file of each kind
    speciality, most_workers = random.choice(SPECIALITIES), random.choice([1, 2, 2, 4])
    for _ in range(random.randint(3, 5) if most_workers < 4 else 2):
        client = random.choice(clients)
        mode = random.choices(list(MODES), [8, 3, 1, 1, 4])[0]
        if mode in ON_THE_MOUNT and any(job["client"] == client and job["mode"] in ON_THE_MOUNT for job in jobs):
            mode = "ahead"
        workers = random.choice([1, 1, 3]) if mode == "plain" else random.randint(most_workers // 2 or 1, most_workers)
        profile = "sharer" if mode in ON_THE_MOUNT and workers > 1 else None
        jobs.append({"client": client, "mode": mode, "warm": random.random() < 0.8,
                     "bystander": mode in ("ahead", "chaos") and random.random() < 0.5,
                     "workers": [_worker(random, numbers, mode, focus, profile, speciality) for _ in range(workers)]})
    if random.random() < 0.4:  # a slow reader, which gets through an outage on its cache alone
        jobs.append({"client": random.choice(clients), "mode": "ahead", "warm": True, "bystander": False,
                     "workers": [{**_worker(random, itertools.repeat(0), "ahead", focus, "reader"), "pace": 0.15}]})
    return jobs


def survey():
    """Operations that read all of a case."""
    return [["get", "-", name] for name in REGISTERS + COUNTERS] + [["weigh", "-"], ["log", "-"], ["list", "-"]]


def plan_survey(random, clients):
    """The databases are left out, since a dead client may still have them locked."""
    operations = [operation for operation in survey() if operation[-1] not in DATABASES]
    return {"client": random.choice(clients), "mode": random.choice(["ahead", "plain"]), "warm": False,
            "bystander": False, "workers": [{"language": "python", "pace": 0, "operations": operations}]}


def furnish(folder):
    """Makes a case as it is at the start. Names change only further down."""
    for name in FOLDERS:
        (folder / name).mkdir(parents=True)
    (folder / "work/first").mkdir()
    (folder / "work/pointer").symlink_to("first")
    for name in OVERWRITTEN + COUNTERS + ["calm", "alias"] + [f"work/{name}" for name in [*RENAMED, HEAVY, "guard", "first/value"]]:
        if name not in DATABASES:
            (folder / name).write_text(FIRST_VALUE + "\n")
    for name, journal in zip(DATABASES, ["delete", "wal"]):
        with closing(sqlite3.connect(folder / "work" / name)) as database:
            database.executescript(f"pragma page_size = 512; pragma journal_mode = {journal}; create table entries(text)")
    for name in ("log", "stamp", "length", "mode"):
        (folder / name).touch()
    (folder / "mode").chmod(0o400)
    os.link(folder / "alias", folder / "work/first/alias")
    os.utime(folder / "stamp", (0, 0))
