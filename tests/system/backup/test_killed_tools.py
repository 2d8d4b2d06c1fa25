"""Backup, restore, import and export of random trees are killed at random points, and run again. See AHEAD_SEEDS for more."""
import contextlib
import os
import random
import stat
import time
from hashlib import sha256
from pathlib import Path

import pytest
from harness import BIN, Job, Lab, ahead
from harness.access_lists import ACCESS, DEFAULT, packed

FIRST, LAST = map(int, os.environ.get("AHEAD_SEEDS", "1-2").split("-"))


def grow(rng, folders, count):
    """Adds that many names below the folders, which are all of one volume."""
    files = []
    for number in range(count):
        path = rng.choice(folders) / (rng.choice(["n", "a b", "-", "é\n", "x" * 200]) + str(number))
        kind = rng.choice(["folder", "file", "file", "holes", "link", "symlink"])
        if kind == "symlink":
            path.symlink_to(rng.choice(["..", "missing"]))
            continue
        if kind == "link" and files:
            os.link(rng.choice(files), path)
        elif kind == "folder":
            path.mkdir()
            folders.append(path)
        else:
            with open(path, "wb") as file:
                file.write(rng.randbytes(rng.choice([0, 1, 5000, 70_000, 900_000])))
                if kind == "holes":
                    file.seek(rng.randrange(2 << 20))
                    file.write(b"island")
                    file.truncate(rng.randrange(3 << 20))
                file.flush()
                os.fsync(file.fileno())
            files.append(path)
        path.chmod(rng.choice([0o700, 0o750, 0o755]))
        if rng.random() < 0.3:
            os.setxattr(path, "user.note", rng.randbytes(20))
        if rng.random() < 0.3:
            rights = packed(f"u::rwx,u:{rng.randrange(2000, 2005)}:r--,g::---,m::r-x,o::---")
            os.setxattr(path, rng.choice([ACCESS, DEFAULT]) if kind == "folder" else ACCESS, rights)
        os.utime(path, ns=(0, rng.randrange(10**18)))


def described(root):
    found, first_names = {}, {}
    for path in sorted(Path(folder, name) for folder, folders, files in os.walk(root) for name in folders + files):
        name, status = str(path.relative_to(root)), path.lstat()
        found[name] = [status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns]
        if stat.S_ISLNK(status.st_mode):
            found[name].append(os.readlink(path))
            continue
        found[name].append({key: os.getxattr(path, key) for key in os.listxattr(path)})
        if stat.S_ISREG(status.st_mode):
            found[name] += [status.st_nlink, first_names.setdefault(status.st_ino, name), sha256(path.read_bytes()).hexdigest()]
    return found


def waits_of(pid):
    """How often its threads have blocked, which measures progress however busy the machine is."""
    with contextlib.suppress(OSError):
        return sum(int(task.read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0])
                   for task in Path(f"/proc/{pid}/task").glob("*/status"))
    return 0


def run_with_kills(lab, rng, words):
    """Each run may get further than the last. Returns the one that ended by itself."""
    allowed = 1
    while True:
        allowed += rng.randint(1, 2 + allowed // 2)
        job = lab.adopt(Job(f"exec {BIN}/ahead {words}", lab.scratch))
        deadline = time.monotonic() + 600
        while job.process.poll() is None and waits_of(job.process.pid) < allowed:
            assert time.monotonic() < deadline, f"{words} hangs: {job.errors}"
            time.sleep(0.001)
        job.kill()
        if job.finish(None).status != -9:
            return job
        print("killed", words.split()[0], "after", allowed)


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_a_killed_import_and_export_end_with_the_same_tree(lab, seed):
    rng, source = random.Random(seed), lab.scratch / "source"
    inside, outside = lab.client("office").mount / "tree", lab.scratch / "exported"
    source.mkdir()
    grow(rng, [source], 60)
    for origin, copy, verb in (source, inside, "import"), (inside, outside, "export"):
        last = run_with_kills(lab, rng, f"{verb} {origin} {copy}")
        assert last.status == 0, last.output + last.errors
        assert described(copy) == described(source)


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_a_killed_backup_and_restore_end_with_the_same_share(lab, seed):
    rng, backup = random.Random(seed), lab.scratch / "backup"
    for name in rng.sample(["outer", "old", "gone"], 3) + ["outer/inner"]:
        lab.volume("create", name)
    lab.volume("delete", "gone")
    renamed = rng.choice(["new", "gone"])
    ahead(f"volume rename {lab.folder} old {renamed}")
    office = lab.client("office")
    for volume in ".", "outer", "outer/inner", renamed:
        grow(rng, [office.mount / volume], rng.randrange(30))
    office.plain("find . ! -type l -exec sync {} +")
    last = run_with_kills(lab, rng, f"backup {lab.folder} {backup}")
    assert last.status == 0, last.errors
    with Lab() as new:
        last = run_with_kills(new, rng, f"restore {new.folder} {backup}")
        # The run before it may have been killed with nothing left to do but exit.
        assert last.status == 0 or "the share is not empty" in last.errors, last.errors
        ahead(f"fsck {new.folder}")
        assert new.volumes().keys() == lab.volumes().keys()
        assert described(new.client("office").mount) == described(lab.client("fresh").mount)
