"""Servers that must copy a store from the others."""
import os
import random
import subprocess
import time

import pytest
from harness import PROGRAMS, eventually
from harness.rigs.cluster import ahead, await_spare, data, log, roles
from harness.rigs.replica import within
from harness.rigs.server_disk import Mounts, on_own_disk, save, start

MIB = 1 << 20


needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts file systems, in a namespace")


def status(lab):
    return ahead("cluster", "status", lab.folder, status=None)


def has_spare(lab):
    return "1 more may fail" in status(lab)


@pytest.mark.unsanitized
@pytest.mark.lab(servers=3, settings=["sweep_every = '500ms'"], seconds=115)
@pytest.mark.parametrize("harm", ["bad_sector", "control"])
def test_a_lost_disk_is_refilled_after_bad_sectors_have_been_mended(lab, harm):
    """A mended chunk leaves its bad sector in the pack, which must still be lent. The control has flipped bytes there."""
    shim, sectors = lab.scratch / "bad_sector.so", lab.scratch / "sectors"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, PROGRAMS / "bad_sector.c"], check=True)
    for number in 1, 2:
        (lab.folder / f"server-{number}/environment").write_text(f"LD_PRELOAD={shim}\nBAD_SECTORS={sectors}\n")
    lab.server("all", "kill"), lab.server("all", "start")
    await_spare(lab.folder, 1)
    time.sleep(2)
    ann = lab.client("ann")
    content = save(ann.mount / "big", random.Random(1).randbytes(24 * MIB))
    eventually(lambda: not any(list(data(lab, number).glob("cluster/parcels/*")) for number in (1, 2, 3)))
    eventually(lambda: not any(list(data(lab, number).glob("store/*.unsettled")) for number in (1, 2, 3)))

    for number in 1, 2:
        pack = max(data(lab, number).glob("store/*.pack"), key=lambda path: path.stat().st_size)
        at = pack.read_bytes().index(content[number * 5 * MIB + 30_000:][:64]) // 4096 * 4096
        if harm == "bad_sector":
            with open(sectors, "a") as file:
                file.write(f"{pack.stat().st_ino} {at}\n")
        else:
            with open(pack, "r+b") as file:
                os.pwrite(file.fileno(), b"x" * 4096, at)
        eventually(lambda: (ann.mount / "tick").write_text(str(time.time())) and "mended chunk" in log(lab, number))
        time.sleep(3)
        await_spare(lab.folder, 1)
    ahead("fsck", lab.folder)

    lab.server(3, "wipe")
    start(lab, 3)
    assert within(25, lambda: has_spare(lab)), status(lab) + log(lab, 3)[-600:]


def keeping(log_bytes):
    return pytest.mark.lab(servers=3, settings=[f"cluster.retained_log = '{log_bytes}'", "sweep_every = '3s'"], seconds=115)


@pytest.mark.parametrize(
    "share", [pytest.param("of_64_volumes", marks=keeping("8MiB")), pytest.param("control", marks=keeping("256MiB"))]
)
def test_a_copied_store_catches_up_while_somebody_writes(lab, share):
    """The log is kept for a copy, so one is enough. The setting is what the default leaves to each of 64 volumes."""
    ann = lab.client("ann")
    for number in range(9):
        save(ann.mount / f"old{number}", os.urandom(64 * MIB))
    ann.start_plain("for i in $(seq 1000); do dd if=/dev/urandom of=dump bs=4M count=8 conv=fsync status=none; done")
    server = roles(lab)[1]
    lab.server(server, "wipe")
    start(lab, server)
    caught_up = within(45, lambda: has_spare(lab))
    copies = log(lab, server).count("copying the store")
    assert caught_up and copies <= 2, f"it has copied the whole store {copies} times\n{status(lab)}"


@needs_root
@pytest.mark.lab(servers=3, settings=["cluster.retained_log = '1MiB'"], seconds=115)
@pytest.mark.parametrize("part, away", [("cluster", "long"), ("store", "long"), ("cluster", "control")])
def test_a_server_whose_log_is_on_another_disk_can_copy_a_store(lab, part, away):
    """No file can be renamed or linked from one disk to another."""
    lab.server(3, "stop")
    mounts = Mounts(lab, on_own_disk(data(lab, 3) / part, "2g"))
    mounts.start(3)
    await_spare(lab.folder, 1)
    lab.server(3, "stop")
    ann = lab.client("ann")
    save(ann.mount / "big", os.urandom(8 * MIB if away == "long" else 1000))
    eventually(lambda: not any(list(data(lab, number).glob("cluster/parcels/*")) for number in (1, 2)))
    mounts.start(3)
    assert within(20, lambda: has_spare(lab)), status(lab) + log(lab, 3)[-600:]
