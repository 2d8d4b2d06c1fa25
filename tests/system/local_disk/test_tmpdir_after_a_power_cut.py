"""The redo log of $TMPDIR, on a real file system that loses what is unsynced."""
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import local
from harness.rigs.power_cut import Disk

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a file system on a loop device")


def start_job(client, parent, script):
    job = client.start(f"echo $TMPDIR; read; {script}", stdin=subprocess.PIPE, env={"TMPDIR": str(parent)})
    return job, Path(job.read_line().strip())


def reboot(client, job, disk, power):
    """The control only kills the daemon and the job."""
    if power == "cut":
        disk.lose_power()
    os.kill(client.pid, signal.SIGSTOP)
    job.kill(), client.daemon("kill"), job.finish(None), disk.boot(), client.daemon("start")


@needs_root
@pytest.mark.lab(leases=False, seconds=100)
@pytest.mark.parametrize("power", ["cut", "control"])
def test_a_synced_file_in_tmpdir_keeps_its_bytes_through_a_power_cut(lab, power):
    """The disk is written back while the redo log still has the draft to make."""
    client = lab.client("client", "600ms")
    client.run("ls -l")
    with Disk(lab, lab.scratch / "tmp") as disk:
        job, temp = start_job(client, disk.path, """echo draft >$TMPDIR/result; : >started; read
            echo final >$TMPDIR/result; sync $TMPDIR/result $TMPDIR; echo synced; read""")
        job.tell(), time.sleep(0.3), disk.sync()
        job.tell()
        assert job.read_line() == "synced\n"
        reboot(client, job, disk, power)
        assert local(f"cat {temp}/result", timeout=30).output == "final\n"


@needs_root
@pytest.mark.lab(leases=False, seconds=100)
@pytest.mark.parametrize("power", ["cut", "control"])
def test_tmpdir_opens_after_a_power_cut(lab, power):
    """The disk is written back while the log's header names frames that are cut off later."""
    client = lab.client("client", "600ms")
    client.plain("head -c 1M /dev/urandom >original")
    checksum = client.run("ls -l >/dev/null; cksum <original").output
    with Disk(lab, lab.scratch / "tmp") as disk:
        job, temp = start_job(client, disk.path, """cp original $TMPDIR/copy; : >started; read
            sync $TMPDIR/copy $TMPDIR; rm original; echo moved; read""")
        job.tell(), time.sleep(0.3), disk.sync()
        job.tell()
        assert job.read_line() == "moved\n"
        time.sleep(6)  # for ext4's next commit
        reboot(client, job, disk, power)
        for _ in range(2):
            reader = local(f"timeout 20 cksum <{temp}/copy", status=None, timeout=30)
            client.daemon("stop"), client.daemon("start")
        assert reader.output == checksum, reader.errors
