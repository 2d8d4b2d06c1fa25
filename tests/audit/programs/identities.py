"""What a program saw while it ran ahead must stay true, but cannot be the same in its run on local disk."""
import os
import stat


def _parts(folder, status):
    """On local disk, releasing what was held moves a file's ctime and a folder's times."""
    if "/mnt/" in folder:
        return "ino", "mtime_ns", "ctime_ns"
    return ("ino",) if stat.S_ISDIR(status.st_mode) else ("ino", "mtime_ns")


def identities(folder):
    """Of the files that are never mapped."""
    statuses = {name: os.lstat(f"{folder}/{name}") for name in os.listdir(folder) if "board" not in name and ".db" not in name}
    return " ".join(f"{name[-9:]}:{part}={getattr(status, f'st_{part}')}"
                    for name, status in statuses.items() for part in _parts(folder, status))
