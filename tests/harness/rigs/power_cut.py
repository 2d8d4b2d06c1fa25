"""A real ext4 over a loop device, which can lose power or fail."""
import fcntl
import os
import struct
import tempfile
from pathlib import Path

from harness import local


class Disk:
    """An ext4 at `path`. Its image is thin, and lies in a tmpfs of its own."""

    def __init__(self, lab, path, mib=96, options="defaults"):
        self.path, self._pool, self._mib = path, Path(tempfile.mkdtemp(dir=lab.scratch)), mib
        self._image, self._options = self._pool / "image", options

    def __enter__(self):
        local(f"""mkdir -p {self._pool} {self.path}; mount -t tmpfs -o size={self._mib + 1}M tmpfs {self._pool}
            truncate -s {self._mib}M {self._image}; mkfs.ext4 -qb 4096 -E lazy_itable_init=0,lazy_journal_init=0 {self._image}
            fallocate -l {self._mib}M {self._image}; mount -o loop,{self._options} {self._image} {self.path}
            rmdir {self.path}/lost+found; fstrim {self.path}""")
        return self

    def __exit__(self, *_):
        local(f"umount -l {self.path}; umount -l {self._pool}", status=None)

    def sync(self):
        """What a plain `sync` does to this disk, as does the kernel by itself every half minute."""
        local(f"sync -f {self.path}")

    def lose_power(self):
        """EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH: nothing more reaches the device."""
        top = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(top, 0x8004587D, struct.pack("I", 2))
        os.close(top)

    def boot(self):
        """Mounts a copy of the device, since somebody's mount namespace may keep the old file system and its pages."""
        copy = self._pool.with_suffix(".image")
        local(f"""sync -f {self.path} || true; umount -l {self.path}; cp --sparse=always {self._image} {copy}
            mount -o loop,{self._options} {copy} {self.path}""")
        self._image = copy

    def fail_new_blocks(self):
        """As a thin volume whose pool is full: `write` succeeds, and write-back fails. The journal goes on working."""
        local(f"cat /dev/zero >{self._pool}/filler || true")

    def extend_pool(self):
        (self._pool / "filler").unlink()

    def fail_reads_after(self, mib):
        """The device gives EIO from there on."""
        self.boot()
        local(f"truncate -s {mib}M {self._image}; losetup --set-capacity $(findmnt -no SOURCE {self.path})")
