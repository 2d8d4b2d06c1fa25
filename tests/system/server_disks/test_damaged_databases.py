"""A store that has lost its log, a bit or a write is never taken for a whole one."""
import contextlib
import os
import shutil
import subprocess
import time

import pytest
from harness import BIN, eventually, local
from harness.rigs.cluster import admit_users, ahead, await_spare, data, fresh_client, log
from harness.rigs.power_cut import Disk
from harness.rigs.replica import is_running, within
from harness.rigs.server_disk import Mounts, save, start
from harness.rigs.small_disk import start_if_it_can

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts file systems, in a namespace")


@needs_root
@pytest.mark.lab(servers=1, seconds=100)
@pytest.mark.parametrize("disk", ["unmounted", "control"])
def test_a_single_server_does_not_start_without_its_log(lab, disk):
    """After a kill, the last saved writes are only in the log. A disk that is not mounted must not pass for an empty one."""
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


def refuses_to_start(lab, words):
    said = len(log(lab, 1))
    start(lab, 1)
    eventually(lambda: words in log(lab, 1)[said:] and not is_running(lab, 1))


@pytest.mark.lab(servers=1)
def test_a_log_that_was_given_up_is_never_played_onto_later_writes(lab):
    folder, old, new = data(lab, 1) / "log", lab.scratch / "old", lab.scratch / "new"
    fresh_client(lab).plain("for n in $(seq 20); do mkdir lost$n; done")
    lab.server(1, "kill"), shutil.move(folder, old)
    refuses_to_start(lab, "is its disk mounted?")
    (data(lab, 1) / "log-is-lost").touch()
    lab.server(1, "start")
    listing = fresh_client(lab).plain("echo new >later; ls").output
    assert not (data(lab, 1) / "log-is-lost").exists()
    lab.server(1, "stop"), shutil.move(folder, new), shutil.move(old, folder)
    refuses_to_start(lab, "is not the log of")
    shutil.rmtree(folder), shutil.move(new, folder), lab.server(1, "start")
    assert fresh_client(lab).plain("ls").output == listing


@pytest.mark.lab(servers=1)
@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_a_log_disk_that_is_mounted_late_hides_no_saved_write(lab, ending):
    """After a clean stop the store needs no log, and so begins one beneath the mount point."""
    folder, disk, beneath = data(lab, 1) / "log", lab.scratch / "disk", lab.scratch / "beneath"
    fresh_client(lab).plain("echo old >ledger")
    lab.server(1, "stop"), shutil.move(folder, disk), lab.server(1, "start")
    fresh_client(lab).plain("echo new >ledger")
    lab.server(1, ending), shutil.move(folder, beneath), shutil.move(disk, folder)
    if ending == "kill":
        refuses_to_start(lab, "is its disk mounted?")
        shutil.rmtree(folder), shutil.move(beneath, folder)
    lab.server(1, "start")
    assert fresh_client(lab).plain("cat ledger").output == "new\n"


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


@needs_root
@pytest.mark.lab(servers=3, leases=False, seconds=115)
@pytest.mark.parametrize("disks_had", ["one_error_each", "control"])
def test_a_cluster_outlasts_a_power_cut_after_passing_write_errors(lab, disks_had):
    """Each disk fails one write, at a time of its own, and later all lose power. No saved file is lost."""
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


@pytest.mark.lab(servers=3, seconds=100)
@pytest.mark.parametrize("harm", ["flipped_bit", "control"])
def test_a_store_whose_manifest_has_a_flipped_bit_does_not_pass_for_an_older_one(lab, harm):
    """RocksDB takes a record whose length reaches beyond the file for a torn tail. A new founding must not go on from that."""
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
