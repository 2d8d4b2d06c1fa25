"""A sync that a local disk fails."""
import os

import pytest
from harness import local
from harness.rigs.callers import python
from harness.rigs.cluster import ahead
from harness.rigs.power_cut import Disk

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


@needs_root
@pytest.mark.lab(leases=False, seconds=100)
@pytest.mark.parametrize("threads", ["two", "control"])
def test_a_failed_fsync_is_told_to_the_thread_that_called_it(lab, threads):
    """P102, P22, P23. One thread moves files to a disk whose write-back fails, and removes an original only if `fsync` has
    succeeded. Another syncs a log on a sound disk."""
    client = lab.client("client", "60ms")
    client.run("for n in $(seq 60); do head -c 20k /dev/urandom >f$n; done; ls -l; cat f* >/dev/null")
    with Disk(lab, lab.scratch / "thin") as disk:
        disk.fail_new_blocks()
        job = client.run(python(lab, f"    GOOD, BAD, LOGS = '{lab.scratch}', '{disk.path}', {threads == 'two'}{MOVER}"))
    assert (len(os.listdir(client.mount)), job.output) == (60, "")


@needs_root
@pytest.mark.lab(leases=False, seconds=100)
@pytest.mark.parametrize("colleague", ["busy", "control"])
def test_a_failed_fsync_fails_again_after_a_wrong_guess(lab, colleague):
    """The same with one thread, which reads a file of the share between its write and its `fsync`."""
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


FLUSHES = {
    "fsync": "os.fsync(file)",
    "fdatasync": "os.fdatasync(file)",
    "O_SYNC": "os.write(os.open(path, os.O_WRONLY | os.O_SYNC), data)",
    "O_DSYNC": "os.write(os.open(path, os.O_WRONLY | os.O_DSYNC), data)",
    "RWF_SYNC": "os.pwritev(file, [data], 0, os.RWF_SYNC)",
    "RWF_DSYNC": "os.pwritev(file, [data], 0, os.RWF_DSYNC)",
    "plain": "os.write(file, data)",
}


@needs_root
@pytest.mark.lab(leases=False, seconds=100)
@pytest.mark.parametrize("flush, folder", [*((flush, "ordinary") for flush in FLUSHES), ("fsync", "declared")])
def test_every_way_to_sync_tells_of_a_failed_write_back(lab, flush, folder):
    client = lab.client("client", "100ms")
    client.run("head -c 20k /dev/urandom >original; ls -l; cat original >/dev/null")
    with Disk(lab, lab.scratch / "thin") as disk:
        (disk.path / "folder").mkdir(), disk.sync(), disk.fail_new_blocks()
        job = client.run(python(lab, f"""
            path, data = "{disk.path}/folder/copy", open("original", "rb").read()
            file = os.open(path, os.O_WRONLY | os.O_CREAT)
            os.write(file, data)
            try: {FLUSHES[flush]}; open("synced", "w")
            except OSError: print("failed")"""), *([f"--private={disk.path}/folder"] if folder == "declared" else []))
    assert (job.output, (client.mount / "synced").exists()) == (("", True) if flush == "plain" else ("failed\n", False))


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
