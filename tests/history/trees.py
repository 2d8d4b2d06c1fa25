"""Describes a tree of files, so that two can be compared."""
import hashlib
import os
from pathlib import Path


def describe(folder: Path) -> dict:
    """All that a backup promises to keep of each name below a local folder."""
    found = {}
    for parent, folders, files in os.walk(folder):
        for name in folders + files:
            path = os.path.join(parent, name)
            status = os.lstat(path)
            if os.path.islink(path):
                content = os.readlink(path)
            elif name in files:
                with open(path, "rb") as file:
                    content = [hashlib.file_digest(file, "sha256").hexdigest(), status.st_nlink]
            else:
                content = None
            attributes = {key: os.getxattr(path, key).hex() for key in os.listxattr(path, follow_symlinks=False)}
            found[os.path.relpath(path, folder)] = [status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns, content,
                                                    attributes]
    return found


def differences(before: dict, after: dict) -> list:
    return [[path, before.get(path), after.get(path)] for path in sorted(before | after) if before.get(path) != after.get(path)]
