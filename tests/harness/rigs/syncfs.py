"""Clients on kernels that do and do not wait for a page's WRITE."""
import re
from pathlib import Path

import pytest
from harness import PROGRAMS, eventually, local
from harness.lab import KERNEL

needs_sync_barriers = pytest.mark.skipif(KERNEL < (5, 8), reason="no write returns unsaved there, and no helper runs")
on_either_kernel = pytest.mark.parametrize("old_kernel", [False, True], ids=["this-kernel", "old-kernel"])


def pretend_old_kernel(lab):
    local(f"cc -shared -fPIC -o old_fuse.so {PROGRAMS}/old_fuse.c", lab.scratch)
    lab.launcher = ["env", f"LD_PRELOAD={lab.scratch}/old_fuse.so"]


def client_on(lab, name, old_kernel, **options):
    if old_kernel:
        pretend_old_kernel(lab)
    client = lab.client(name, **options)
    eventually(lambda: "mounted at" in lab.logs()[name])
    if not old_kernel and KERNEL >= (5, 8):  # the shim cannot give this kernel an old one's way of locking pages
        assert "cannot be held up" not in lab.logs()[name]
    return client


def helpers_of(client):
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            _, name, parent = re.match(r"(\d+) \((.*)\) . (\d+)", (process / "stat").read_text()).groups()
            if name == "ahead-syncfs" and str(client.folder) in Path(f"/proc/{parent}/cmdline").read_text():
                found.append(int(process.name))
        except OSError:
            pass
    return found
