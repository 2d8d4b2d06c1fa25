"""Backups that replace, outlast or outgrow earlier ones."""
import os
import subprocess

import pytest
from harness import BIN, ahead, local
from harness.controls import TRIGGER_AND_CONTROL
from harness.rigs.power_cut import Disk

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a file system on a loop device")


@pytest.mark.parametrize("fault", ["fsync:error=EIO:when=2", "fsync:error=EIO:when=3", "rename:signal=KILL:when=1",
                                   "rename:signal=KILL:when=2", "link:error=EPERM", None])
def test_a_backup_that_fails_at_its_end_leaves_the_old_one_or_the_new(lab, fault):
    """P85. Nor may the next backup into that folder clear the old one away."""
    lab.volume("create", "chip"), lab.volume("create", "board")
    lab.client("client").plain("echo design >chip/f")
    ahead(f"backup {lab.folder} chip --volume chip", lab.scratch)
    disk = f"strace -f -o /dev/null -e trace={fault.split(':')[0]} -e inject={fault}" if fault else ""
    local(f"{disk} {BIN}/ahead backup {lab.folder} chip --volume chip", lab.scratch, status=None)
    ahead(f"backup {lab.folder} board --volume board", lab.scratch)
    ahead("verify-backup chip", lab.scratch)


@TRIGGER_AND_CONTROL
def test_a_weekly_rotation_needs_room_for_two_full_backups(lab, trigger):
    """A quiet day makes a small incremental backup, though the share has not shrunk."""
    client, shelf = lab.client("client"), lab.scratch
    client.plain("head -c 8M /dev/urandom >design")
    for week in range(5):
        ahead(f"backup {lab.folder} sunday", shelf)
        for day, before, is_busy in ("monday", "sunday", week % 2), ("tuesday", "monday", 1 - week % 2):
            client.plain(f"head -c {90 if is_busy or not trigger else 30}K /dev/urandom >{day}")
            ahead(f"backup {lab.folder} {day} --since {before}", shelf)
    assert len([file for file in shelf.iterdir() if file.stat().st_size > 8 << 20]) <= 2, sorted(os.listdir(shelf))


def test_an_incremental_backup_after_a_mistaken_removal_keeps_the_one_before(lab):
    client = lab.client("client")
    ahead(f"backup {lab.folder} sunday", lab.scratch)
    for work in "touch {1..20}", "rm *":
        client.plain(work)
        ahead(f"backup {lab.folder} nightly --since sunday", lab.scratch)
    assert "20 files" in ahead("verify-backup nightly.older-1", lab.scratch).output


@needs_root
@pytest.mark.lab(leases=False, seconds=100)
@pytest.mark.parametrize("sectors", ["unreadable", "control"])
def test_a_backup_with_an_unreadable_sector_is_called_damaged(lab, sectors):
    """P84, P16. The message says which file of the chain it is."""
    lab.client("client").plain("head -c 40M /dev/urandom >file")
    with Disk(lab, lab.scratch / "backups") as disk:
        ahead(f"backup {lab.folder} {disk.path}/sunday")
        disk.fail_reads_after(40 if sectors == "unreadable" else 96)
        done = subprocess.run([BIN / "ahead", "verify-backup", disk.path / "sunday"], capture_output=True, text=True, timeout=60)
    assert done.returncode == (1 if sectors == "unreadable" else 0)
    assert sectors == "control" or "sunday" in done.stderr
