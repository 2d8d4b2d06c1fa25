"""A backup that verifies can be restored, and replaces none that is needed."""
import hashlib
import shutil

import pytest
from harness import BIN, Job, Lab, ahead, eventually, local


@pytest.mark.parametrize("history", ["its parent is new", "it replaced a full folder"])
def test_a_backup_that_verifies_can_be_restored(lab, history):
    """A backup with read-only credentials takes each volume's newest snapshot, and today's table of volumes. So a volume may be younger
    than the snapshot of the one above it, which then lacks its place or has something else there."""
    client = lab.client("client")
    ahead(f"user add {lab.folder} tape --backup", lab.scratch)
    if history == "it replaced a full folder":
        client.plain("mkdir -p projects/chip; echo old >projects/chip/top.v")
    ahead(f"snapshot create {lab.folder} / nightly")
    client.plain("mkdir -p projects; rm -rf projects/chip")
    lab.volume("create", "projects/chip", group=1)
    client.plain("echo new >projects/chip/top.v")
    ahead(f"snapshot create {lab.folder} projects/chip nightly")
    ahead("backup tape file --snapshot nightly", lab.scratch)
    ahead("verify-backup file", lab.scratch)
    with Lab() as new:
        ahead(f"restore {new.folder} file", lab.scratch)
        assert new.client("client").plain("cat projects/chip/top.v").output == "new\n"


def test_one_volumes_backup_does_not_replace_the_whole_shares(lab):
    """The file may be the only backup of the other volumes."""
    client = lab.client("client")
    lab.volume("create", "big", group=1)
    client.plain("head -c 3M /dev/urandom >big/image; echo precious >only-in-the-root-volume")
    ahead(f"backup {lab.folder} file", lab.scratch)
    assert local("grep -l precious file*", lab.scratch).output
    ahead(f"backup {lab.folder} file --volume big", lab.scratch, status=None)
    assert local("grep -l precious file* || :", lab.scratch).output


def test_what_was_in_a_younger_volumes_way_is_restored_beside_it(lab):
    client = lab.client("client", user="0:0")
    ahead(f"user add {lab.folder} tape --backup", lab.scratch)
    client.plain("mkdir full; echo old >full/f; echo file >teams; ln -s full link")
    ahead(f"snapshot create {lab.folder} / nightly")
    client.plain("rm -r full teams link; mkdir -p teams/x; chown 7001:500 teams; chmod 2750 teams; chmod 711 teams/x")
    for path in "full", "link", "teams/x/chip":
        lab.volume("create", path, group=1)
        client.plain(f"echo {path} >{path}/new")
        ahead(f"snapshot create {lab.folder} {path} nightly")
    ahead("backup tape file --snapshot nightly", lab.scratch)
    with Lab() as new:
        assert "before a volume was made there" in ahead(f"restore {new.folder} file", lab.scratch).errors
        seen = new.client("client", user="0:0").plain(
            "cat {full,link,teams/x/chip}/new full.old*/f teams.old*; readlink link.old*; stat -c %a:%u:%g teams teams/x")
        assert seen.output.split() == ["full", "link", "teams/x/chip", "old", "file", "full", "2750:7001:500", "711:0:0"]


def test_last_weeks_backups_last_until_each_is_replaced(lab):
    """With the names of docs/operate/install.md. Wednesday's is kept in another folder."""
    client, shelf = lab.client("client"), lab.scratch / "backups"
    local("mkdir backups elsewhere", lab.scratch)
    days = ["sunday", "monday", "tuesday", "../elsewhere/wednesday"]
    for week in 1, 2:
        for before, day in zip([None, *days], days):
            client.plain(f"head -c 100K /dev/urandom >data; echo {week} {day} >day")
            ahead(f"backup {lab.folder} {day}" + (f" --since {before}" if before else ""), shelf)
            for made in filter(lambda name: (shelf / name).exists(), days):
                ahead(f"verify-backup {made}", shelf)
            if (week, day) == (2, "tuesday"):
                ahead(f"restore {lab.folder} {days[3]} --path day --to then", shelf)
                assert client.plain("cat then").output == f"1 {days[3]}\n"
    ahead(f"backup {lab.folder} spare", shelf)
    assert local("ls", shelf).output.split() == ["monday", "spare", "sunday", "tuesday"]
    shutil.copy(shelf / "spare", shelf / "sunday")
    assert "damaged or has been replaced" in ahead("verify-backup monday", shelf, status=1).errors


def test_a_backup_of_an_old_snapshot_keeps_the_newer_one_that_it_replaces(lab):
    ahead(f"snapshot create {lab.folder} / old")
    lab.client("client").plain("echo precious >new")
    ahead(f"backup {lab.folder} file", lab.scratch)
    assert "kept as" in ahead(f"backup {lab.folder} file --snapshot old", lab.scratch).errors
    assert b"precious" in (lab.scratch / "file.older-1").read_bytes()


def without_a_name(backup, name):
    """As if the server had left it out of its folder's listing. The piece gets a checksum that fits."""
    def varint_at(data, at):
        value = shift = 0
        while True:
            value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
            if data[at - 1] < 128:
                return value, at

    def varint(value):
        return bytes([value & 127 | 128]) + varint(value >> 7) if value > 127 else bytes([value])

    at = backup.index(b"\n") + 1
    result = backup[:at]
    while at < len(backup):
        length, at = varint_at(backup, at)
        piece, checksum, at = backup[at:at + length], backup[at + length:at + length + 33], at + length + 33
        if (start := piece.find(bytes([len(name)]) + name)) >= 0:  # it is its page's first, so the page's count is just before it
            end = varint_at(piece, start + 1 + len(name))[1] + 1
            piece = piece[:start - 1] + bytes([piece[start - 1] - 1]) + piece[end:]
            checksum = b"\1" + hashlib.sha256(piece.rstrip(b"\0")).digest()
        result += varint(len(piece)) + piece + checksum
    return result


def test_a_backup_with_a_short_listing_does_not_verify_and_the_rest_is_restored(lab):
    lab.client("client").plain("mkdir folder; echo a >folder/dropped; echo b >folder/kept")
    ahead(f"backup {lab.folder} file", lab.scratch)
    (lab.scratch / "short").write_bytes(without_a_name((lab.scratch / "file").read_bytes(), b"dropped"))
    assert "lacks names of 1 folder" in ahead("verify-backup short", lab.scratch, status=1).errors
    with Lab() as new:
        assert "lacks names of 1 folder" in ahead(f"restore {new.folder} short", lab.scratch, status=1).errors
        assert new.client("client").plain("cat folder/*").output == "b\n"


def test_a_backup_holds_a_volume_that_is_made_before_its_snapshots(lab):
    """The delay stands for the reading of a long chain, which comes between the list of volumes and the snapshots."""
    client = lab.client("ann")
    client.plain("mkdir old; echo kept >old/f")
    ahead(f"backup {lab.folder} full", lab.scratch)
    partial = lab.scratch / "next.partial"
    backup = Job(f"strace -f -o /dev/null -P {partial} -e trace=write -e inject=write:delay_exit=5s:when=1 "
                 f"{BIN}/ahead backup {lab.folder} next --since full", lab.scratch)
    eventually(partial.exists)
    lab.volume("create", "new")
    client.plain("mv old/f new/")
    backup.finish()
    with Lab() as new:
        ahead(f"restore {new.folder} next", lab.scratch)
        assert new.client("ann").plain("find . -name f").output != ""


def test_a_chain_whose_files_a_tape_has_padded_with_zeros_is_restored(lab):
    ann = lab.client("ann")
    ann.plain("echo sunday >a")
    ahead(f"backup {lab.folder} sunday", lab.scratch)
    ann.plain("echo monday >b")
    ahead(f"backup {lab.folder} monday --since sunday", lab.scratch)
    local("truncate -s %10240 sunday monday", lab.scratch)
    with Lab() as new:
        ahead(f"restore {new.folder} monday", lab.scratch)
        assert new.client("ann").plain("cat a b").output == "sunday\nmonday\n"


def test_a_padded_backup_that_is_replaced_is_kept(lab):
    """Nothing on the shelf shows by its label that an incremental backup of an earlier release needs it."""
    lab.client("ann").plain("head -c 100000 /dev/urandom >big")
    ahead(f"backup {lab.folder} full", lab.scratch)
    local("head -c 10240 /dev/zero >>full", lab.scratch)
    padded = (lab.scratch / "full").read_bytes()
    ahead(f"backup {lab.folder} full", lab.scratch)
    assert (lab.scratch / "full.older-1").read_bytes() == padded


def test_a_user_cannot_stop_the_backups_by_renaming_a_folder_of_roots(lab):
    lab.client("root", user="0:0").plain("chmod 777 .; mkdir -m 700 lost+found")
    lab.client("eve", user="1003:1003").plain("mv lost+found .ahead-restore-" + "0" * 64)
    ahead(f"backup {lab.folder} file", lab.scratch)
