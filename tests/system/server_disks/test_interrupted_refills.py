"""A server with an empty disk copies packs from all its peers, checks them as they come, and goes on after a failure."""
import os
import random
import re
from pathlib import Path

import pytest
from harness import eventually
from harness.faulty_disks import FaultyDisks
from harness.rigs.cluster import ahead, await_spare, data, fresh_client, log, make_leader, state
from harness.rigs.server_disk import packs, save, size_of, start

MIB = 1 << 20
pytestmark = [pytest.mark.unsanitized, pytest.mark.lab(servers=3, settings=["cluster.retained_log = '1KiB'"], seconds=115)]


def store_without_server_3(lab, mib):
    """Returns the content, once only the stores have it."""
    await_spare(lab.folder, 1)
    eventually(lambda: "The cluster is at version 13." in ahead("cluster", "status", lab.folder))
    lab.server(3, "wipe")
    content = save(fresh_client(lab).mount / "big", random.Random(1).randbytes(mib * MIB))
    eventually(lambda: all(size_of(packs(lab, number)) > 0.9 * len(content) for number in (1, 2)))
    # Until then a flush may add a pack, and a copy would at once collect one that is marked.
    for pattern in "cluster/parcels/*", "store/*.unsettled":
        eventually(lambda: not any(list(data(lab, number).glob(pattern)) for number in (1, 2)))
    return content


def shelved(lab):
    return {path.name for path in data(lab, 3).glob("cluster/filling/*.*") if path.suffix[1:].isdigit()}


def bytes_read(lab, number):
    return int(re.search(r"^rchar: (\d+)", Path(f"/proc/{lab.pid(f'server-{number}')}/io").read_text(), re.M)[1])


def check_has_its_own_copy(lab, content):
    await_spare(lab.folder, 1)
    assert "copied" not in state(lab.folder, 3)
    eventually(lambda: not (data(lab, 3) / "cluster/filling").exists())
    make_leader(lab, 3)
    ahead("fsck", lab.folder)
    assert (fresh_client(lab).mount / "big").read_bytes() == content
    assert "mended chunk" not in log(lab, 3)


@pytest.mark.parametrize("victim", ["itself", "lender", "helper"])
def test_a_refill_goes_on_where_it_stopped(lab, victim):
    disks = FaultyDisks(lab)
    content = store_without_server_3(lab, 140)
    # The sync of the last pack, which is asked for after all the others, never returns.
    lasts = {number: max(packs(lab, number), key=lambda path: int(path.stem)) for number in (1, 2)}
    lender = next(number for number in (1, 2) if number != lab.leader())
    disks.hang(3, only=lasts[lender].name)
    start(lab, 3)
    eventually(lambda: len(shelved(lab)) == len(packs(lab, lender)) - 1)
    assert re.search(r"has copied [\d.]+ ?MiB of 1\d\d", state(lab.folder, 3))
    had = {name: (data(lab, 3) / "cluster/filling" / name).stat() for name in shelved(lab)}

    number = {"itself": 3, "lender": lender, "helper": 3 - lender}[victim]
    lab.server(number, "kill")
    disks.heal(3)
    start(lab, number)
    await_spare(lab.folder, 1)
    for name, then in had.items():
        kept = (data(lab, 3) / f"store/{name.split('.')[0]}.pack").stat()
        assert (kept.st_ino, kept.st_mtime_ns) == (then.st_ino, then.st_mtime_ns), "a pack was fetched twice"
    check_has_its_own_copy(lab, content)


def test_a_helper_whose_reads_hang_does_not_stop_a_refill(lab):
    disks = FaultyDisks(lab, of_reads=True)
    content = store_without_server_3(lab, 80)
    helper = lab.leader()  # the lender is the other one
    disks.hang_reads(helper, only=".pack")
    start(lab, 3)
    eventually(lambda: "it has caught up, and votes" in log(lab, 3).rpartition("copying the store of server")[2])
    disks.heal(helper)
    check_has_its_own_copy(lab, content)


def test_both_peers_send_and_each_makes_up_for_the_damage_of_the_other(lab):
    disks = FaultyDisks(lab)
    content = store_without_server_3(lab, 140)
    for number in 1, 2:
        for pack in packs(lab, number):
            held = pack.read_bytes()
            with open(pack, "r+b") as file:
                for block in range(5 + number, len(content) >> 16, 200):
                    if (at := held.find(content[(block << 16) + 30_000:][:64])) > 0:
                        os.pwrite(file.fileno(), b"x" * 64, at)
    before = [bytes_read(lab, number) for number in (1, 2)]
    disks.slow(3, 300, only=".pack")  # so that neither thread has taken every pack before the other has started
    start(lab, 3)
    await_spare(lab.folder, 1)
    disks.heal(3)
    assert all(bytes_read(lab, number) - old > 8 * MIB for number, old in zip((1, 2), before))
    check_has_its_own_copy(lab, content)
