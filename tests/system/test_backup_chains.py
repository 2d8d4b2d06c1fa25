"""A backup that verifies can be restored, and replaces none that is needed."""
import pytest
from harness import Lab, ahead, local


@pytest.mark.parametrize("history", ["its parent is new", "it replaced a full folder"])
@pytest.mark.known_bug("t1")
def test_a_backup_that_verifies_can_be_restored(lab, history):
    """A backup with read-only credentials takes each volume's newest snapshot, and today's table of volumes. If a volume
    is younger than the snapshot of the one above it, `backup` and `verify-backup` succeed, but `restore` stops at that
    volume, every time, and leaves it and all later ones out (src/tools/admin/restore.cc, find_or_create)."""
    client = lab.client("client")
    ahead(f"user add {lab.folder} tape --backup", lab.scratch)
    if history == "it replaced a full folder":
        client.plain("mkdir -p projects/chip; echo old >projects/chip/top.v")
    ahead(f"snapshot create {lab.folder} / nightly")
    client.plain("mkdir -p projects; rm -rf projects/chip")
    lab.volume("create", "projects/chip", group=1)
    client.plain("echo new >projects/chip/top.v")
    ahead(f"snapshot create {lab.folder} projects/chip nightly")
    if ahead("backup tape file", lab.scratch, status=None).status:
        return  # a refusal tells the operator in time
    ahead("verify-backup file", lab.scratch)
    with Lab() as new:
        ahead(f"restore {new.folder} file", lab.scratch)
        assert new.client("client").plain("cat projects/chip/top.v").output == "new\n"


@pytest.mark.known_bug("t2")
def test_one_volumes_backup_does_not_replace_the_whole_shares(lab):
    """`backup FILE --volume big` silently replaces a FILE that held every volume, if the new one is over half its size.
    The only backup of the other volumes is then gone (src/tools/admin/backup_commands.cc, check_what_would_be_replaced)."""
    client = lab.client("client")
    lab.volume("create", "big", group=1)
    client.plain("head -c 3M /dev/urandom >big/image; echo precious >only-in-the-root-volume")
    ahead(f"backup {lab.folder} file", lab.scratch)
    assert local("grep -l precious file*", lab.scratch).output
    ahead(f"backup {lab.folder} file --volume big", lab.scratch, status=None)
    assert local("grep -l precious file* || :", lab.scratch).output
