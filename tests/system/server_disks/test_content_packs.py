"""Content lies in packs, which the log and the store share: see docs/internals/packs.md."""
import contextlib
import os
import random
import re
import shutil
import tempfile
from pathlib import Path

import pytest
from harness import ahead, eventually
from harness.rigs.cluster import await_spare, data, fresh_client, log
from harness.rigs.releases import check_has_everything, revive, unpack
from harness.rigs.server_disk import packs, size_of

MIB = 1 << 20


def has_packed(lab, number, size):
    """The rest of a block that two batches share is a patch, which is in no pack."""
    return size_of(packs(lab, number)) >= 0.9 * size


def save(client, name, mib):
    content = random.Random(name).randbytes(mib * MIB)
    (client.mount / name).write_bytes(content)
    return content


def holds_blocks(lab, content):
    """Whether server 1's packs have the start of each."""
    with contextlib.suppress(FileNotFoundError):
        held = b"".join(path.read_bytes() for path in packs(lab, 1))
        return all(content[at:at + 64] in held for at in range(0, len(content), 1 << 16))


def await_packs(lab, client, servers):
    """A new cluster takes a moment to agree on its version."""
    def has_them():
        save(client, "first", 1)
        return all(list(data(lab, number).glob("cluster/parcels/*.pack")) for number in servers)
    eventually(has_them if len(servers) > 1 else lambda: "so the cluster moves to it" in log(lab, 1))


def bytes_written(lab, number):
    return int(re.search(r"^write_bytes: (\d+)", Path(f"/proc/{lab.pid(f'server-{number}')}/io").read_text(), re.M)[1])


def check_is_written_once(lab, servers):
    ann = lab.client("ann")
    await_packs(lab, ann, servers)
    before = [bytes_written(lab, number) for number in servers]
    content = save(ann, "big", 80)
    eventually(lambda: all(has_packed(lab, number, len(content)) for number in servers))
    assert max(bytes_written(lab, number) - old for number, old in zip(servers, before)) < 1.3 * len(content)
    # A pack that is still marked at a crash is copied afterwards.
    eventually(lambda: all(len(list(data(lab, number).glob("store/*.unsettled"))) <= 1 for number in servers))
    lab.server("all", "kill"), lab.server("all", "start")
    assert (fresh_client(lab).mount / "big").read_bytes() == content


@pytest.mark.lab(servers=3)
def test_a_cluster_writes_a_large_file_once_on_each_disk(lab):
    check_is_written_once(lab, (1, 2, 3))


def test_so_does_a_single_server(lab):
    check_is_written_once(lab, (1,))


def test_small_writes_to_a_new_block_are_replayed_together_with_it(lab):
    ann = lab.client("ann")
    await_packs(lab, ann, (1,))
    lab.server(1, "stop"), lab.server(1, "start")  # so that the replay begins with a store that uses packs
    content = bytearray(save(ann, "table", 1))
    with open(ann.mount / "table", "r+b", buffering=0) as file:
        for at in [*range(0, 40_000, 4000)] * 3:  # their patches come to outweigh the block, and are merged with it
            content[at:at + 4000] = os.urandom(4000)
            os.pwrite(file.fileno(), content[at:at + 4000], at), os.fsync(file.fileno())
    lab.server(1, "kill"), lab.server(1, "start")
    assert (fresh_client(lab).mount / "table").read_bytes() == content
    ahead(f"fsck {lab.folder}")


@pytest.mark.lab(servers=3, settings=["sweep_every = '50ms'"])
@pytest.mark.parametrize("harm", [os.unlink, lambda path: os.truncate(path, size_of([path]) // 2)], ids=["lost", "torn"])
def test_packs_that_are_lost_or_torn_are_mended_before_anybody_reads_them(lab, harm):
    content = save(lab.client("ann"), "big", 4)
    eventually(lambda: has_packed(lab, 1, len(content)) and not list(data(lab, 1).glob("cluster/parcels/*")))
    lab.server(1, "stop")
    for path in packs(lab, 1):
        harm(path)
    lab.server(1, "start")
    eventually(lambda: holds_blocks(lab, content))
    assert "mended chunk" in log(lab, 1) and "copying the store" not in log(lab, 1)


@pytest.mark.lab(servers=3)
def test_one_read_in_a_lost_pack_has_it_repaired_without_a_sweep(lab):
    ann = lab.client("ann")
    await_packs(lab, ann, (1, 2, 3))
    content = save(ann, "big", 8)
    eventually(lambda: holds_blocks(lab, content))
    lab.server(1, "stop")
    for path in packs(lab, 1):
        path.unlink()
    lab.server(1, "start")
    await_spare(lab.folder, 1)
    # Every server reads the block, to merge the patches that this lays on it.
    with open(ann.mount / "big", "r+b", buffering=0) as file:
        for _ in range(40):
            os.pwrite(file.fileno(), os.urandom(8), 1000), os.fsync(file.fileno())
    eventually(lambda: "checked the rest of" in log(lab, 1))
    assert "swept" not in log(lab, 1) and "copying the store" not in log(lab, 1)


@pytest.mark.lab(servers=3, settings=["sweep_every = '200ms'"])
def test_collection_removes_dead_packs_and_leaves_full_ones_alone(lab):
    ann = lab.client("ann")
    content = save(ann, "kept", 8)
    eventually(lambda: has_packed(lab, 1, len(content)) and not list(data(lab, 1).glob("cluster/parcels/*")))
    lab.server(1, "stop"), lab.server(1, "start")  # which begins new packs
    await_spare(lab.folder, 1)
    eventually(lambda: not list(data(lab, 1).glob("store/*.unsettled")))
    full = max(packs(lab, 1), key=lambda path: size_of([path]))
    save(ann, "dead", 16)
    eventually(lambda: has_packed(lab, 1, 24 * MIB))
    ann.plain(": >dead")
    eventually(lambda: size_of(packs(lab, 1)) < 9 * MIB)
    assert full.exists()
    assert (fresh_client(lab).mount / "kept").read_bytes() == content


def check_works_from_another_disk(lab, folder):
    eventually(lambda: "so the cluster moves to it" in "".join(lab.logs().values()))
    lab.client("early").plain("touch after-that")
    lab.server(1, "stop")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        shutil.move(data(lab, 1) / folder, f"{other}/moved")
        (data(lab, 1) / folder).symlink_to(f"{other}/moved")
        lab.server(1, "start")
        content = save(lab.client("ann"), "big", 4)
        eventually(lambda: holds_blocks(lab, content))
        lab.server(1, "kill"), lab.server(1, "start")
        assert (fresh_client(lab).mount / "big").read_bytes() == content
        ahead(f"fsck {lab.folder}")
        lab.server(1, "stop")


def test_a_single_servers_log_may_be_on_another_disk(lab):
    check_works_from_another_disk(lab, "log")


@pytest.mark.lab(servers=3)
def test_so_may_a_clusters_blobs(lab):
    check_works_from_another_disk(lab, "cluster/parcels")


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts other users' files in a namespace")
@pytest.mark.parametrize("archive", ["0.2-cluster", "version-9-cluster"])
def test_an_earlier_releases_content_moves_to_packs(lab, archive):
    def holders(ending):
        """Of the first block of a file that fill.sh makes."""
        with contextlib.suppress(FileNotFoundError):
            paths = lab.scratch.glob(f"site/server-*/data/volumes/*/store/*{ending}")
            return len({path.parent for path in paths if b"\n1000\n1001\n" in path.read_bytes()})

    filled = unpack(lab, archive)
    assert (holders(".blob"), holders(".pack")) == (3, 0)
    run = revive(lab, ann="share")
    eventually(lambda: (holders(".blob"), holders(".pack")) == (0, 3))
    check_has_everything(run, filled)


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts other users' files in a namespace")
def test_a_block_that_has_rotted_on_every_server_leaves_the_rest_usable_after_an_upgrade(lab):
    unpack(lab, "version-9-cluster")
    for path in lab.scratch.glob("site/server-*/data/volumes/*/store/*.blob"):
        path.write_bytes(path.read_bytes().replace(b"\n30000\n", b"\n30001\n"))
    run = revive(lab, ann="share")
    eventually(lambda: run("grep -l 'found no sound copy' site/server-*/log | wc -l", None) == "3\n")
    assert run("cd share/chip; echo more >>note; cat note") == "after\nmore\n"
