"""Today's programs on all that a cluster at format version 9 left behind, access lists included: see releases/README.md."""
import os

import pytest
from harness import ahead, local
from test_cluster_of_0_2 import check_has_everything, revive, unpack
from test_upgrade import DESCRIBE, RELEASES

LISTS = "cd lists; getfacl --omit-header --numeric $(find . | sort)"


def unpack_with_lists(lab, archive):
    """Returns what DESCRIBE and LISTS should print in the volume /chip."""
    filled = unpack(lab, archive)
    return filled, local(f"sh {RELEASES}/lists.sh; {LISTS}", lab.scratch / "model").output


def check_enforces_lists(run, lists):
    for top in "chip", "chip/.snapshot/monday":
        assert run(f"cd share/{top}; {LISTS}") == lists
        assert run(f"cd bobs/{top}/lists; cat granted team/inherited") == "granted\ninherited\n"
        assert "Permission denied" in run(f"cat bobs/{top}/lists/denied 2>&1", 1)
    assert "Permission denied" in run("cat bobs/board/late 2>&1", 1)  # this list was only in the log
    assert run("echo new >share/chip/lists/team/new; cat bobs/chip/lists/team/new") == "new\n"


def restore_with_lists(lab, archive):
    """Restores the chain of backups and checks the share. Returns a client."""
    filled, lists = unpack_with_lists(lab, archive)
    ahead(f"restore {lab.folder} usb/monday", lab.scratch)
    ann = lab.client("ann", user="1001:1001")
    assert ann.plain(DESCRIBE, cwd="chip").output == filled
    assert ann.plain(LISTS, cwd="chip").output == lists
    assert ann.plain("cat chip/note board/note").output == "after\n" * 2
    ahead(f"fsck {lab.folder}")
    return ann


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts other users' files in a namespace")
def test_its_three_servers_start_with_everything_in_them_and_enforce_its_lists(lab):
    filled, lists = unpack_with_lists(lab, "version-9-cluster")
    run = revive(lab, ann="share", bob="bobs")
    check_enforces_lists(run, lists)
    check_has_everything(run, filled)


def test_its_chain_of_backups_is_restored_with_its_lists(lab):
    restore_with_lists(lab, "version-9-cluster")
