"""Gives a lab's servers file systems of their own, in a mount namespace that only the lab is in."""
import contextlib
import os
import subprocess
from pathlib import Path

import pytest
from harness import BIN, Job, eventually, local
from harness.rigs.cluster import data

MIB = 1 << 20
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts file systems")
needs_loop_devices = pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="it mounts an image")


def await_refusal(client):
    eventually(lambda: "No space left" in client.plain("mkdir probe; rmdir probe", status=None).errors)


class OwnDisks:
    """Making one restarts the servers. `sizes` has the MiB of each one's disk, by its number. `kind` is tmpfs or ext4."""

    def __init__(self, lab, sizes, kind="tmpfs", inodes=100_000):
        self._lab = lab
        holder = lab.adopt(Job("exec unshare --mount --propagation private sh -c 'echo ready; exec sleep 1000'", lab.scratch))
        assert holder.read_line() == "ready\n", holder.errors
        self._holder = holder.process.pid
        self._enter = ["nsenter", f"--target={self._holder}", "--mount"]
        lab.server("all", "stop")
        for number, size in sizes.items():
            folder = data(lab, number)
            mount = {"tmpfs": f"mount -t tmpfs -o size={size}m,nr_inodes={inodes} tmpfs {folder}",
                     "ext4": f"mkfs.ext4 -q {folder}.image {size}M; mount -o loop {folder}.image {folder}"}[kind]
            local(f"mv {folder} {folder}.aside; mkdir {folder}")
            local(f"{' '.join(self._enter)} sh -ec '{mount}; cp -a {folder}.aside/. {folder}; rm -r {folder}.aside'")
            if lab.servers > lab.groups:
                (self.path(number) / "vouch").touch()
        lab.launcher = self._enter
        lab.server("all", "start")
        lab.launcher = []

    def path(self, number):
        return Path(f"/proc/{self._holder}/root{data(self._lab, number)}")

    def free_bytes(self, number):
        disk = os.statvfs(self.path(number))
        return disk.f_bavail * disk.f_frsize

    def fill(self, number, leaving):
        with open(self.path(number) / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, self.free_bytes(number) - leaving)

    def start(self, which):
        """As lab.server(which, "start"), but a server may end."""
        subprocess.run([*self._enter, BIN / "ahead-lab", "server", self._lab.folder, str(which), "start"], capture_output=True)

    @contextlib.contextmanager
    def hung(self, number):
        """Every write to that ext4 waits, etcd's too. It thaws by itself if the test is killed."""
        folder = data(self._lab, number)
        script = f"mountpoint -q {folder} && fsfreeze -f {folder} && echo frozen && {{ read -t 200; fsfreeze -u {folder}; }}"
        with subprocess.Popen([*self._enter, "bash", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              start_new_session=True) as freezer:
            assert freezer.stdout.readline() == b"frozen\n"
            yield
