"""Servers come back with empty, old, damaged and failing disks."""
import os
import re
import shutil
import subprocess

import pytest
from harness import eventually, local
from harness.faulty_disks import FaultyDisks
from harness.rigs.cluster import ahead, await_spare, data, fresh_client, load, log, make_leader, roles, state

SHORT_LOG = ["cluster.retained_log = '1MiB'"]


def save_big_file(lab, megabytes):
    """Returns a function that checks it through a new client, in the sequencer's own store."""
    script = f"head -c {megabytes}M /dev/urandom | tee big {lab.scratch}/big | md5sum"
    digest = fresh_client(lab).plain(script).output

    def check(any_server=False):
        # With more servers in its list, the client might read the blocks from a follower.
        only = lab.server_config(lab.leader())["listen"]
        reader = fresh_client(lab, settings=[] if any_server else [f"servers = ['{only}']", "discover_servers = true"])
        assert reader.plain("md5sum < big").output == digest
    return check


def flip_bits(path, start=0.5, count=1):
    with open(path, "r+b") as file:
        file.seek(int(path.stat().st_size * start))
        flipped = bytes(byte ^ 0x10 for byte in file.read(count))
        file.seek(-len(flipped), os.SEEK_CUR)
        file.write(flipped)


def tip(lab, server):
    return int(re.findall(r"log ends at (\d+)", log(lab, server))[-1])


def assert_stays_out(lab, server, why):
    eventually(lambda: why in state(lab.folder, server))
    assert "no majority" in ahead("cluster", "status", lab.folder, status=1)


@pytest.mark.lab(servers=3, settings=SHORT_LOG)
def test_every_disk_may_be_emptied_in_turn(lab):
    check = save_big_file(lab, 80)
    with load(lab) as work:
        for server in (1, 2, 3):
            lab.server(server, "wipe")
            work.goes_on()
            lab.server(server, "start")
    assert "copying the store" in log(lab, 3)
    check()


@pytest.mark.lab(servers=3)
def test_an_empty_disk_is_filled_from_a_snapshot_of_etcd(lab):
    leader, follower, _ = roles(lab)
    client = fresh_client(lab)
    while not list(data(lab, leader).glob("cluster/etcd/member/snap/*.snap")):
        client.plain("touch $(printf '. %.0s' {1..200})")
    with load(lab):
        lab.server(follower, "wipe")
        lab.server(follower, "start")
        make_leader(lab, follower)
    assert log(lab, follower).count("joins as a new member") == 1


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("disk, why", [("empty", "is empty"), ("copy", "is a copy"), ("device", "is older")])
def test_a_server_that_has_forgotten_stays_out_while_another_is_down(lab, disk, why):
    """Only 1 and 2 have the last writes. If 1 forgot them and voted with 3, they would be lost."""
    backup, memory = lab.scratch / "backup", "cluster/memory"
    with load(lab) as work:
        lab.server(1, "pause")
        shutil.copytree(data(lab, 1), backup)
        if disk == "device":
            # A rolled back device keeps its inodes, so only a peer can tell.
            (backup / memory).unlink()
            os.link(data(lab, 1) / memory, backup / memory)
            lab.server(1, "kill")
            lab.server(1, "start")
            await_spare(lab.folder, 1)
            seen = (data(lab, 3) / memory).read_bytes()
            eventually(lambda: (data(lab, 3) / memory).read_bytes() != seen)
        lab.server(3, "kill")
        lab.server(1, "resume")
        work.goes_on()
        lab.server("1,2", "kill")

        lab.server(1, "wipe")
        if disk != "empty":
            for entry in backup.iterdir():
                entry.rename(data(lab, 1) / entry.name)
        lab.server("1,3", "start")
        assert_stays_out(lab, 1, why)
        lab.server(1, "kill")
        lab.server(1, "start")
        assert_stays_out(lab, 1, "stays out")

        lab.server(2, "start")
        await_spare(lab.folder, 1)
        make_leader(lab, 1)


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("witness", ["down", "paused"])
def test_a_rollback_that_nobody_can_see_loses_nothing(lab, witness):
    """Only 1 and 2 have the last writes, and 1 forgets them. It keeps its mark, so not even 2 can tell."""
    backup = lab.scratch / "backup"
    hasty = lab.client("hasty", settings=["patience = '3s'"])
    with load(lab) as work:
        lab.server(3, "kill" if witness == "down" else "pause")
        work.goes_on()
        lab.server(1, "pause")
        local(f"cp -a {data(lab, 1)} {backup}")
        lab.server(1, "resume")
        work.goes_on()
        lab.server("1,2", "kill")
        for part in ("store", "cluster/etcd", "cluster/parcels"):
            shutil.rmtree(data(lab, 1) / part)
            (backup / part).rename(data(lab, 1) / part)

        if witness == "paused":
            lab.server(3, "resume")
        lab.server("1,3", "start")
        assert_stays_out(lab, 1, "needs server 2")
        local(f"mkdir {hasty.mount}/d", status=1)
        assert "create the file 'vouch'" in lab.logs()["hasty"]

        lab.server(2, "start")
        await_spare(lab.folder, 1)
        assert tip(lab, 2) > tip(lab, 1)
        make_leader(lab, 1)


@pytest.mark.lab(servers=3)
def test_by_default_every_server_is_wanted_after_a_crash_of_all(lab):
    lab.server("all", "kill")
    lab.server("1,2", "start")
    assert_stays_out(lab, 1, "needs server 3")
    lab.server(3, "start")
    await_spare(lab.folder, 1)


@pytest.mark.lab(servers=3, settings=["cluster.wait_for_all = false"])
def test_without_wait_for_all_a_majority_is_enough(lab):
    with load(lab):
        lab.server("all", "kill")
        lab.server("1,2", "start")


@pytest.mark.lab(servers=3)
def test_disks_that_were_all_moved_need_the_operators_word(lab):
    check = save_big_file(lab, 1)
    lab.server("all", "kill")
    for server in (1, 2, 3):
        local("cp -a data moved; rm -r data; mv moved data", data(lab, server).parent)
    lab.server("all", "start")
    assert_stays_out(lab, 2, "is a copy")
    lab.server("all", "kill")
    for server in (1, 2, 3):
        (data(lab, server) / "vouch").touch()
    lab.server("all", "start")
    check()


def live_place(lab, blobs, start):
    """The file and place of a block of the big file that those hold whole, and just once.

    Any other bytes may never be read. A block that two batches share can end in a patch, whose copy in the log's pack is dead."""
    content, held = (lab.scratch / "big").read_bytes(), {blob: blob.read_bytes() for blob in blobs}
    blocks = [content[at:at + (1 << 16)].rstrip(b"\0") for at in range(0, len(content), 1 << 16)]
    whole = [block for block in blocks if sum(one.count(block) for one in held.values()) == 1]
    block = whole[int(len(whole) * start)]
    [blob] = [blob for blob in blobs if block in held[blob]]
    return blob, (held[blob].index(block) + len(block) // 2) / len(held[blob])


def damage_store(lab, server, files, start=0.5):
    """Flips a bit in a live block, or else in the largest of them, once the server has applied all that there is."""
    def applied():
        return {row.split()[2] for row in ahead("cluster", "status", lab.folder, status=None).splitlines()[1:4]}
    eventually(lambda: len(applied()) == 1)
    lab.server(server, "stop")
    paths = sorted(data(lab, server).glob(files), key=lambda path: path.stat().st_size)
    flip_bits(*live_place(lab, paths, start) if files.endswith(".pack") else (paths[-1], start))
    lab.server(server, "start")


@pytest.mark.lab(servers=3)
def test_a_flipped_bit_in_every_store_is_mended_and_never_served(lab):
    check = save_big_file(lab, 4)
    for server in (1, 2, 3):
        damage_store(lab, server, "store/*.pack", start=server / 4)
    check(any_server=True)
    for server in (1, 2, 3):
        make_leader(lab, server)
        check()
        assert "mended chunk" in log(lab, server)
        assert "copying the store" not in log(lab, server)


@pytest.mark.lab(servers=3, settings=["sweep_every = '20ms'"])
def test_a_follower_finds_a_flipped_bit_by_itself(lab):
    save_big_file(lab, 4)
    follower = roles(lab)[1]
    damage_store(lab, follower, "store/*.pack")
    eventually(lambda: "mended chunk" in log(lab, follower))


@pytest.mark.lab(servers=3, settings=['sweep_every = "1s"'])
def test_a_store_with_a_damaged_table_is_replaced(lab):
    """Readers mend the table's chunks one by one. It takes a sweep or a compaction to find the table itself damaged."""
    check = save_big_file(lab, 4)
    damage_store(lab, 1, "store/*.sst", start=0.1)
    eventually(lambda: make_leader(lab, 1) or check() or "copying the store" in log(lab, 1))
    await_spare(lab.folder, 1)
    make_leader(lab, 1)
    check()


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("files", ["cluster/parcels/*", "cluster/memory", "cluster/etcd/member/wal/*.wal",
                                   "cluster/etcd/member/snap/db", "store/MANIFEST-*"])
def test_other_damaged_files_are_repaired(lab, files):
    check = save_big_file(lab, 4)
    with load(lab):
        eventually(lambda: list(data(lab, 1).glob(files)))
        lab.server(1, "kill")
        for path in data(lab, 1).glob(files):
            flip_bits(path, start=0, count=1 << 16)
        lab.server(1, "start")
        await_spare(lab.folder, 1)
        make_leader(lab, 1)
    check()


FAILING_SYNC = """
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  return access(getenv("FAIL_IF"), F_OK) == 0 ? (errno = EIO, -1) : syscall(SYS_fdatasync, fd);
}
"""


@pytest.mark.unsanitized
@pytest.mark.parametrize("failing", [pytest.param("1", marks=pytest.mark.lab(servers=1)),
                                     pytest.param("1,2", marks=pytest.mark.lab(servers=3))])
def test_a_failed_fsync_never_yields_saved(lab, failing, monkeypatch):
    shim, trigger = lab.scratch / "shim.so", lab.scratch / "fail"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=FAILING_SYNC, text=True, check=True)
    lab.server(failing, "kill")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(shim))
        patch.setenv("FAIL_IF", str(trigger))
        lab.server(failing, "start")
    check = save_big_file(lab, 1)
    hasty = lab.client("hasty", settings=["patience = '3s'"])
    hasty.plain(": > f")
    trigger.touch()
    # A flush of the store may end the server even before a program could enter the mount.
    local(f"dd if=/dev/urandom of={hasty.mount}/f bs=1M count=1 conv=fsync,notrunc", status=1)
    assert "Input/output error" in log(lab, 1)
    lab.server(failing, "kill")
    lab.server(failing, "start")
    check()


HANGING_SYNC = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  while (access(getenv("HANG_IF"), F_OK) == 0) usleep(20000);
  return syscall(SYS_fdatasync, fd);
}
"""


@pytest.mark.unsanitized
@pytest.mark.lab(servers=3)
def test_a_sequencer_whose_disk_hangs_makes_way(lab):
    shim = lab.scratch / "shim.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=HANGING_SYNC, text=True, check=True)
    for server in 1, 2, 3:
        (lab.folder / f"server-{server}/environment").write_text(f"LD_PRELOAD={shim}\nHANG_IF={lab.scratch}/hang-{server}\n")
    lab.server("all", "kill")
    lab.server("all", "start")
    with load(lab) as work:
        trigger = lab.scratch / f"hang-{lab.leader()}"
        trigger.touch()
        work.goes_on(), work.goes_on()  # so at least one large file was begun since
        trigger.unlink()
        await_spare(lab.folder, 1)


@pytest.mark.unsanitized
@pytest.mark.lab(servers=3)
def test_a_sequencer_whose_disk_hangs_makes_way_though_nobody_writes(lab):
    disks = FaultyDisks(lab)
    leader = lab.leader()
    disks.hang(leader)
    eventually(lambda: lab.leader() != leader)
    fresh_client(lab).plain("head -c 1M /dev/urandom > f")
    disks.heal(leader)
    await_spare(lab.folder, 1)


@pytest.mark.unsanitized
@pytest.mark.lab(servers=3, settings=["cluster.failure_timeout = '1s'"])
def test_large_writes_are_saved_without_the_sequencers_own_disk(lab):
    disks = FaultyDisks(lab)
    leader = lab.leader()
    disks.hang(leader, "/parcels/")
    check = save_big_file(lab, 20)
    assert lab.leader() == leader
    lab.server(leader, "wipe")
    disks.heal(leader)
    check(any_server=True)


@pytest.mark.lab(servers=3)
@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a small file system")
def test_one_full_disk_stops_only_its_server(lab):
    folder = data(lab, 1)
    lab.server(1, "wipe")
    local(f"mount -t tmpfs -o size=600m tmpfs {folder}")
    try:
        lab.server(1, "start")
        with load(lab) as work:
            make_leader(lab, 1)
            # Again and again: if its etcd member is the first to fail, replacing that frees room.
            eventually(lambda: local(f"cat /dev/zero >> {folder}/filler", status=1) and "No space left" in log(lab, 1))
            work.goes_on()
            (folder / "filler").unlink()
            lab.server(1, "kill")
            lab.server(1, "start")
            make_leader(lab, 1)
    finally:
        lab.server(1, "kill")
        local(f"umount -l {folder}")


# An absent server is owed the last `retained_log` bytes, so only below a blob's size must none be left.
@pytest.mark.lab(servers=3, settings=["cluster.retained_log = '1KiB'"])
def test_the_log_is_trimmed_even_while_a_server_is_away(lab):
    leader, follower, away = roles(lab)
    lab.server(away, "kill")
    check = save_big_file(lab, 70)
    eventually(lambda: not any(list(data(lab, server).glob("cluster/parcels/*")) for server in (leader, follower)))
    lab.server(away, "start")
    eventually(lambda: "copying the store" in log(lab, away))
    make_leader(lab, away)
    check()


@pytest.mark.lab(servers=6, groups=2, settings=["threads = 2"])
def test_the_mark_of_a_disk_rises_while_only_a_volume_is_written(lab):
    """A later group's own log never grows, and the mark is how peers tell that a device has been rolled back."""
    lab.volume("create", "work", group=2)
    fresh_client(lab).start_plain("while :; do touch f; sleep 0.05; done", cwd="work")
    memory, seen = data(lab, 4) / "cluster/memory", set()
    eventually(lambda: seen.add(memory.read_bytes()) or len(seen) > 12)


@pytest.mark.lab(servers=3)
def test_a_store_whose_root_inode_is_damaged_is_replaced(lab):
    """A snapshot's old inodes keep the root's out of the blocks that opening the store reads."""
    client, root_inode = fresh_client(lab), b"i\0\0\0\0\0\0\0\1"
    client.run("touch $(seq 300)")
    ahead("snapshot", "create", lab.folder, "/", "then")
    client.run("chmod 600 $(seq 300)")
    eventually(lambda: len({line.split()[2] for line in ahead("cluster", "status", lab.folder, status=None).splitlines()[1:4]}) == 1)
    lab.server(1, "stop")
    tables = [path for path in data(lab, 1).glob("store/*.sst") if root_inode in path.read_bytes()]
    assert tables
    for path in tables:
        content = bytearray(path.read_bytes())
        content[content.index(root_inode) + len(root_inode) + 10] ^= 0x10
        path.write_bytes(content)
    lab.server(1, "start")
    eventually(lambda: "copying the store" in log(lab, 1))
    await_spare(lab.folder, 1)
