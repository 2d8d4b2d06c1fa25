"""For programs that map files of the share."""
import subprocess

import pytest
from harness import PROGRAMS, local
from harness.rigs.restart import pausing_python

each_way = pytest.mark.parametrize("how", ["start", "start_plain"])


def start(client, how, text):
    return getattr(client, how)(pausing_python(client.lab, text), stdin=subprocess.PIPE)


def start_paused(client, how, text):
    job = start(client, how, text)
    assert job.read_line() == "ready\n", job.errors
    return job


def finish(job):
    job.tell()
    return job.finish().output


def set_aside(client):
    return b"".join(file.read_bytes() for file in sorted(client.folder.glob("state/set-aside/*")))


def pretend_old_kernel(lab):
    local(f"cc -shared -fPIC -o old_fuse.so {PROGRAMS}/old_fuse.c", lab.scratch)
    lab.launcher = ["env", f"LD_PRELOAD={lab.scratch}/old_fuse.so"]
