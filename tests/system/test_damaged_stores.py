"""A store that has lost its log, a bit or a write is never taken for a whole one."""
import contextlib
import os
import shutil
import subprocess
import time

import pytest
from cluster_rig import admit_users, ahead, await_spare, data, fresh_client, log
from harness import BIN, eventually, local
from power_cut_rig import Disk
from replica_rig import is_running, within
from server_disk_rig import Mounts, save, start
from small_disk_rig import start_if_it_can

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts file systems, in a namespace")


@pytest.mark.known_bug("packs3", controls=["control"])
@needs_root
@pytest.mark.lab(servers=1, seconds=100)
@pytest.mark.parametrize("disk", ["unmounted", "control"])
def test_a_single_server_does_not_start_without_its_log(lab, disk):
    """P2, P12, P62, P64: a saved write outlasts any crash, an unmounted disk does not pass for an empty one, and a lone server
    stops.

    A single server has its log on a disk of its own, is killed, and starts before that disk is mounted. It says nothing, makes
    a new log under the mount point, and serves its store as of the last flush: files that were saved with fsync are gone, or
    old.

    Host::open() is content with either `store/CURRENT` or `log/saved`, and SavedMark::open() takes a missing file for position
    0. Nothing in the store says whether it was closed cleanly, or which log it belongs to."""
    folder, other = data(lab, 1) / "log", lab.scratch / "log-disk"
    save(lab.client("ann").mount / "ledger", b"old\n")
    lab.server(1, "stop")
    folder.rename(other), folder.mkdir()
    mounts = Mounts(lab, f"mount --bind {other} {folder}")
    mounts.start(1)
    bob = lab.client("bob")
    save(bob.mount / "ledger", b"new\n"), save(bob.mount / "report", b"saved\n")
    lab.server(1, "kill")
    mounts.start(1) if disk == "control" else start(lab, 1)
    if is_running(lab, 1):
        assert fresh_client(lab).plain("ls; cat ledger").output == "ledger\nreport\nnew\n"


def fail_one_write(lab, number, disk, file):
    """Returns whether the server's etcd member has met the error, and has gone on with its own log."""
    log = lab.folder / f"server-{number}/log"
    start = log.stat().st_size

    def has_logged(text):
        return text in log.read_bytes()[start:]
    disk.fail_new_blocks()
    os.write(file, os.urandom(24_000))
    end = time.monotonic() + 2
    while not has_logged(b"failed to save Raft") and time.monotonic() < end:
        time.sleep(0.001)
    disk.extend_pool()
    time.sleep(1)
    with contextlib.suppress(AssertionError):  # The server itself may have met the error, and still be ending.
        lab.server(number, "start")
    lab.server(number, "start"), await_spare(lab.folder, 1)
    return has_logged(b"failed to save Raft") and not has_logged(b"joins as a new member")


@pytest.mark.known_bug("review7", controls=["control"])
@needs_root
@pytest.mark.lab(servers=3, leases=False, seconds=115)
@pytest.mark.parametrize("disks_had", ["one_error_each", "control"])
def test_a_cluster_outlasts_a_power_cut_after_passing_write_errors(lab, disks_had):
    """P65, P58, P2: a failed fsync never yields "saved", and a group whose servers are all back starts by itself and loses
    nothing.

    Each server's disk fails writes for a moment, one at a time, and the cluster is healthy in between. Files are saved. Then
    all lose power. Every member's log now ends where its error was. The group loses the last saved files in silence, or never
    has a sequencer again.

    etcd ends at a failed sync of its log, and LocalMember::keep_member() starts it again on the same files. It reads the failed
    record from the page cache, and appends behind it. The disk has a hole there, which etcd later takes for the end.
    LocalLog::replay() writes its own last segment afresh for just this reason."""
    lab.server("all", "stop")
    with contextlib.ExitStack() as stack:
        disks = {}
        for number in 1, 2, 3:
            folder = data(lab, number)
            folder.rename(folder.with_suffix(".aside"))
            disks[number] = stack.enter_context(Disk(lab, folder, mib=400))
            local(f"cp -a --sparse=always {folder}.aside/. {folder}; touch {folder}/vouch; sync -f {folder}")
        stack.callback(lab.server, "all", "kill")
        lab.server("all", "start")
        client = lab.client("client")
        file = os.open(client.mount / "load", os.O_WRONLY | os.O_CREAT)
        for number, disk in disks.items():
            if disks_had != "control":
                any(fail_one_write(lab, number, disk, file) for _ in range(4))
        os.close(file)
        client.plain("for n in $(seq 40); do echo $n >saved$n; sync saved$n; done")
        for disk in disks.values():
            disk.lose_power()
        lab.server("all", "kill")
        for disk in disks.values():
            disk.boot()
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run([BIN / "ahead-lab", "server", lab.folder, "all", "start"], capture_output=True, timeout=10)
        eventually(lambda: "Serving" in ahead("cluster", "status", lab.folder, status=None), 20)
        assert fresh_client(lab).plain("cat saved* | wc -l").output == "40\n"


@pytest.mark.known_bug("deps5", controls=["control"])
@pytest.mark.lab(servers=3, seconds=100)
@pytest.mark.parametrize("harm", ["flipped_bit", "control"])
def test_a_store_whose_manifest_has_a_flipped_bit_does_not_pass_for_an_older_one(lab, harm):
    """P64, P63, P108: damage is never served, and a store that was stopped cleanly has all saved writes.

    A group is founded again on its one surviving store, in whose MANIFEST one bit has flipped. It serves the share
    as it was a flush earlier. If the last record happens to be a compaction's, a table is missing and the damage is seen.

    RocksDB takes a record whose length reaches beyond the file for a torn tail, and ignores it and all that follows.
    Database::open() takes success to mean that the store is as it was left."""
    ann = lab.client("ann")
    ann.plain("echo old >ledger")

    def manifest():
        return max(data(lab, 1).glob("store/MANIFEST-*"))
    time.sleep(2)  # the first flush
    ann.plain("echo new >ledger; echo saved >report")
    time.sleep(1), lab.server("all", "stop"), lab.server("2,3", "wipe")
    if harm == "flipped_bit":
        content = bytearray(manifest().read_bytes())
        last = 0
        while (after := last + 7 + int.from_bytes(content[last + 4:last + 6], "little")) < len(content):
            last = after
        content[last + 5] ^= 0x10  # in the last record's length
        manifest().write_bytes(content)
    for number in 1, 2, 3:
        shutil.rmtree(data(lab, number) / "cluster", ignore_errors=True)
        data(lab, number).mkdir(exist_ok=True), (data(lab, number) / "found").touch()
    tables, said = set(data(lab, 1).glob("store/*.sst")), len(log(lab, 1))
    start_if_it_can(lab, "all")
    if harm == "flipped_bit" and within(3, lambda: "damaged" in log(lab, 1)[said:] or "Corruption" in log(lab, 1)[said:]):
        return print(log(lab, 1)[said:])
    admit_users(lab)
    assert fresh_client(lab).plain("ls; cat ledger", status=None).output == "ledger\nreport\nnew\n", (
        f"{sum(not table.exists() for table in tables)} of {len(tables)} tables are gone. fsck says:"
        f" {ahead('fsck', lab.folder)}\n{log(lab, 1)[said:]}"
    )
