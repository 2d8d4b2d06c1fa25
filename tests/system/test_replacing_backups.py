"""Backups that replace, outlast or outgrow earlier ones."""
import os
import subprocess

import pytest
from controls import TRIGGER_AND_CONTROL
from harness import BIN, ahead, local
from power_cut_rig import Disk

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a file system on a loop device")


@pytest.mark.known_bug("tools11", controls=["control"])
@pytest.mark.parametrize("fault", ["fsync:error=EIO:when=2", "rename:signal=KILL:when=2", None], ids=["disk", "kill", "control"])
def test_a_backup_that_fails_at_its_end_leaves_the_old_one_or_the_new(lab, fault):
    """backups.md: `backup` "replaces FILE only once that is whole". P85: it never destroys a file that is needed.

    If the sync of the folder fails just after the old backup has been moved aside, or the command is killed there, FILE is
    gone. After the failed sync the new one is removed too. The next backup into that folder, here of another volume, then
    clears the old one away, and exits with 0.

    BackupWriter::finish (src/tools/admin/backup_file.cc) renames FILE to FILE.base-HASH, syncs, and only then renames
    FILE.partial. remove_unneeded (backup_shelf.cc) removes a FILE.base-HASH without asking whether it has a successor."""
    lab.volume("create", "chip"), lab.volume("create", "board")
    lab.client("client").plain("echo design >chip/f")
    ahead(f"backup {lab.folder} chip --volume chip", lab.scratch)
    disk = f"strace -f -o /dev/null -e trace={fault.split(':')[0]} -e inject={fault}" if fault else ""
    local(f"{disk} {BIN}/ahead backup {lab.folder} chip --volume chip", lab.scratch, status=None)
    ahead(f"backup {lab.folder} board --volume board", lab.scratch)
    ahead("verify-backup chip", lab.scratch)


@pytest.mark.known_bug("tools8", controls=["control"])
@TRIGGER_AND_CONTROL
def test_a_weekly_rotation_needs_room_for_two_full_backups(lab, trigger):
    """backups.md: "Names can be used again every week ... So leave room for two full backups."

    Whenever one day had under half the changes of the same day a week before, last week's incremental backup is kept for good
    as `.older-N`, and with it the whole chain below it, the full backup included. With six incremental ones a week that is
    nearly every week, so the folder grows by a full backup a week until its disk is full and the backups fail.

    put_in_place (src/tools/admin/backup_commands.cc) takes `has_shrunk` from the files' sizes. Those of incremental backups say
    how much has changed, and not how much the share holds."""
    client, shelf = lab.client("client"), lab.scratch
    client.plain("head -c 8M /dev/urandom >design")
    for week in range(5):
        ahead(f"backup {lab.folder} sunday", shelf)
        for day, before, is_busy in ("monday", "sunday", week % 2), ("tuesday", "monday", 1 - week % 2):
            client.plain(f"head -c {90 if is_busy or not trigger else 30}K /dev/urandom >{day}")
            ahead(f"backup {lab.folder} {day} --since {before}", shelf)
    assert len([file for file in shelf.iterdir() if file.stat().st_size > 8 << 20]) <= 2, sorted(os.listdir(shelf))


@pytest.mark.known_bug("review6", controls=["control"])
@needs_root
@pytest.mark.lab(leases=False, seconds=100)
@pytest.mark.parametrize("sectors", ["unreadable", "control"])
def test_a_backup_with_an_unreadable_sector_is_called_damaged(lab, sectors):
    """P84: `verify-backup` finds any damage. P16: nothing fails without a reason.

    If the disk cannot read part of a backup, `verify-backup` dies of SIGBUS without a word, or any JSON, so nothing says which
    file of the chain it is. So does `backup --since`. BackupReader::open() maps the file."""
    lab.client("client").plain("head -c 40M /dev/urandom >file")
    with Disk(lab, lab.scratch / "backups") as disk:
        ahead(f"backup {lab.folder} {disk.path}/sunday")
        disk.fail_reads_after(40 if sectors == "unreadable" else 96)
        done = subprocess.run([BIN / "ahead", "verify-backup", disk.path / "sunday"], capture_output=True, text=True, timeout=60)
    assert done.returncode == (1 if sectors == "unreadable" else 0)
    assert sectors == "control" or "sunday" in done.stderr
