"""A sync that a local disk fails."""
import os

import pytest
from cluster_rig import ahead
from harness import local
from power_cut_rig import Disk
from test_mount_killed_callers import python

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a file system on a loop device")

MOVER = """
    def move(name):
        with open(name, "rb") as original, open(f"{BAD}/{name}", "wb") as copy:
            copy.write(original.read()), copy.flush()
            try: os.fsync(copy.fileno())
            except OSError: return
        os.unlink(name)
    def keep_log():
        with open(f"{GOOD}/log", "w") as log:
            while not is_done:
                log.write("."), log.flush()
                try: os.fsync(log.fileno())
                except OSError as error: print("the log:", error.strerror)
    is_done = False
    if LOGS: threading.Thread(target=keep_log).start()
    for name in os.listdir(): move(name)
    is_done = True
"""


@pytest.mark.known_bug("review4", controls=["control"])
@needs_root
@pytest.mark.lab(leases=False, seconds=100)
@pytest.mark.parametrize("threads", ["two", "control"])
def test_a_failed_fsync_is_told_to_the_thread_that_called_it(lab, threads):
    """P102, P22, P23: a local `fsync` returns only when the disk has the file, a move never loses both copies even if the local
    disk fails, and a local effect that fails does so at its own call.

    One thread moves files from the share to a disk whose write-back fails, and removes an original only if `fsync` has
    succeeded. Another syncs a log on a sound disk. The log's `fsync` gets the error, the copy's returns 0, and the original is
    removed. A pool of threads that only move files loses them too. With `--wait` none is lost.

    The kernel reports the error once, to the supervisor, who rolls the process back and leaves it in Process::sync_error. The
    next `fsync` of any local file by any thread takes that (take_sync_error() in LocalOps::sync)."""
    client = lab.client("client", "60ms")
    client.run("for n in $(seq 60); do head -c 20k /dev/urandom >f$n; done; ls -l; cat f* >/dev/null")
    with Disk(lab, lab.scratch / "thin") as disk:
        disk.fail_new_blocks()
        job = client.run(python(lab, f"    GOOD, BAD, LOGS = '{lab.scratch}', '{disk.path}', {threads == 'two'}{MOVER}"))
    assert job.stats["processes_rolled_back"] > 0
    assert (len(os.listdir(client.mount)), job.output) == (60, "")


@pytest.mark.known_bug("review4", controls=["control"])
@needs_root
@pytest.mark.lab(leases=False, seconds=100)
@pytest.mark.parametrize("colleague", ["busy", "control"])
def test_a_failed_fsync_fails_again_after_a_wrong_guess(lab, colleague):
    """The same promises, with one thread. It reads a file of the share between its write and its `fsync`.

    The call that is made again takes Process::sync_error. If the read before it was a wrong guess, the process goes back once
    more, and its third `fsync` returns 0."""
    client, near = lab.client("client", "100ms"), lab.client("near")
    client.run(
        "mkdir status; for n in $(seq 60); do head -c 20k /dev/urandom >f$n; echo >status/$n; done; ls -lR; cat f* status/*"
        " >/dev/null"
    )
    if colleague == "busy":
        near.start_plain(python(lab, """
            import random
            while not time.sleep(0.1):
                for n in random.sample(range(1, 61), 30): open(f"status/{n}", "a").write("x")"""))
    with Disk(lab, lab.scratch / "thin") as disk:
        disk.fail_new_blocks()
        client.run(python(lab, f"""
            for n in range(1, 61):
                with open(f"f{{n}}", "rb") as original, open(f"{disk.path}/f{{n}}", "wb") as copy:
                    copy.write(original.read()), copy.flush()
                    open(f"status/{{n}}").read()
                    try: os.fsync(copy.fileno())
                    except OSError: continue
                os.unlink(f"f{{n}}")"""))
    assert len(list(client.mount.glob("f*"))) == 60


@needs_root
@pytest.mark.lab(leases=False, seconds=100)
@pytest.mark.parametrize("disk_was", ["failing", "control"])
def test_an_export_that_is_run_again_after_a_failed_sync_is_on_the_disk(lab, disk_was):
    """P54. The target's write-back fails for a while, as when a thin pool is full. Linux keeps those pages, marked clean, and
    reports the error only once."""
    client = lab.client("client")
    client.plain("mkdir tree; for n in 1 2 3; do head -c 1M /dev/urandom >tree/$n; done")
    with Disk(lab, lab.scratch / "thin") as disk:
        (disk.path / "copy").mkdir(), disk.sync()
        if disk_was == "failing":
            disk.fail_new_blocks()
            ahead("export", client.mount / "tree", disk.path / "copy", status=1)
            disk.extend_pool()
        ahead("export", client.mount / "tree", disk.path / "copy")
        disk.boot()  # after a clean shutdown
        local(f"diff -r {client.mount}/tree {disk.path}/copy >&2")
