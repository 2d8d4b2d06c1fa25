"""The disk and the clocks of one server or client, as machine.c shows them to it."""
import contextlib
import ctypes
import mmap
import os

DISK_FAULTS = ("sound", "failed_read", "corrupt_read", "failed_sync", "nearly_full", "full")  # in the order of machine.c
SYNCED = "user.synced"


class Machine(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in ("disk", "one_in", "hits", "time_of_day_ahead", "boot_time_behind")]

    @classmethod
    def at(cls, path):
        with open(path, "w+b") as file:
            file.truncate(ctypes.sizeof(cls))
            return cls.from_buffer(mmap.mmap(file.fileno(), 0))

    @contextlib.contextmanager
    def failing(self, fault, one_in):
        self.hits, self.one_in, self.disk = 0, one_in, DISK_FAULTS.index(fault)
        try:
            yield
        finally:
            self.disk = 0


def own_files(data):
    """All but etcd's, since a Go program makes its system calls past any preloaded library."""
    return [path for path in data.rglob("*") if path.is_file() and not any(part.startswith("etcd") for part in path.relative_to(data).parts)]


def take_as_synced(data):
    for path in own_files(data):
        os.setxattr(path, SYNCED, str(path.stat().st_size).encode())


def drop_unsynced(data):
    """Cuts each file of a dead server back to its size at its last sync. Returns how many bytes that took."""
    dropped = 0
    for path in own_files(data):
        synced = int(os.getxattr(path, SYNCED)) if SYNCED in os.listxattr(path) else 0
        if (size := path.stat().st_size) > synced:
            os.truncate(path, synced)
            dropped += size - synced
    return dropped
