"""The programs of local_disk.py: `local_worker.py ROLE NAME LOCAL_FOLDER WAY`, started in a folder of the share."""
import fcntl
import os
import random
import sys
import time
from pathlib import Path

TURNS, BELLS = 12, 24
WAYS_TO_WRITE = ["create", "append", "overwrite", "rename", "symlink", "folder"]
WAYS_TO_LOCK = ["exclusive", "mkdir", "link", "symlink", "flock"]


def guess():
    """A colleague keeps changing these files. The result differs in each execution, so an undone one can be told."""
    Path(f"../bell{random.randrange(BELLS)}").read_bytes()
    return os.urandom(8).hex()


def say(text):
    os.write(1, f"{text}\n".encode())


def put(path, way, text):
    if way == "symlink":
        return path.symlink_to(text)
    if way == "folder":
        path.mkdir()
        path /= "inside"
    target = path.with_suffix(".new") if way == "rename" else path
    with open(target, {"append": "a", "overwrite": "r+"}.get(way, "w")) as file:
        file.write(text)
    if way == "rename":
        target.rename(path)


def get(path, way):
    """Empty if nothing has been put there yet."""
    try:
        return os.readlink(path) if way == "symlink" else (path / "inside" if way == "folder" else path).read_text()
    except FileNotFoundError:
        return ""


def alternate(name, local, way):
    for turn in range(TURNS):
        token = guess()
        put(local / f"before{turn}", way, token)
        put(Path(f"flag{turn}"), "symlink" if turn % 2 else "rename", token)
        put(local / f"after{turn}", way, token)
        say(f"{turn} {token}")


def try_lock(path, way, name):
    """Returns the call that unlocks."""
    if way == "flock":
        fcntl.flock(file := open(path, "a"), fcntl.LOCK_EX)
        return file.close
    if way == "mkdir":
        path.mkdir()
        return path.rmdir
    if way == "link":
        (mine := path.with_name(f"claim-{name}")).touch()
        os.link(mine, path)
    elif way == "symlink":
        path.symlink_to(name)
    else:
        path.touch(exist_ok=False)
    return path.unlink


def counters(share, local, place):
    """Behind a lock on the share both are local: a wrong guess about one on the share would hide an early read."""
    return local / "counter", (local if place == "share" else share) / "other-counter"


def count(name, local, way):
    """Raises two counters behind a lock, which is on the share or on local disk."""
    place, way = way.split("-")
    lock = Path("lock") if place == "share" else local / "lock"
    for _ in range(TURNS // 3):
        token, unlock = guess(), None
        while not unlock:
            try:
                unlock = try_lock(lock, way, name)
            except FileExistsError:
                time.sleep(random.uniform(0.005, 0.05))
        seen = []
        for counter in counters(Path(), local, place):
            seen.append(counter.read_text())
            counter.write_text(str(int(seen[-1] or -999) + 1))
        with open(local / "log", "a") as log:
            log.write(token + "\n")
        unlock()
        say(f"{token} {','.join(seen)}")
        time.sleep(random.uniform(0, 0.05))


def take_tickets(name, local, way):
    for turn in range(TURNS):
        guess()
        try:
            try_lock(local / f"ticket{turn}", way, name)
        except FileExistsError:
            continue
        os.symlink(name, f"won{turn}")
        say(turn)


def raise_and_look(name, local, way):
    """Each of two programs raises its own flag and looks for the other's. They cannot both miss."""
    flags = {"share": Path("flag"), "local": local / "flag", "other": local / "other-flag"}
    mine, theirs = (flags[place] for place in way.split("-"))
    os.listdir()
    say("ready")
    sys.stdin.readline()
    mine.touch(exist_ok=False)
    say(theirs.exists())


if __name__ == "__main__":
    globals()[sys.argv[1]](sys.argv[2], Path(sys.argv[3]), sys.argv[4])
