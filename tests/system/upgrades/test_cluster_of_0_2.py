"""Today's programs on all that a cluster of release 0.2 left behind: see releases/README.md."""
import os

import pytest
from harness import ahead
from harness.rigs.releases import DESCRIBE, check_has_everything, revive, unpack


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts other users' files in a namespace")
def test_its_three_servers_start_with_everything_in_them(lab):
    filled = unpack(lab)
    check_has_everything(revive(lab, ann="share"), filled)


def test_its_chain_of_backups_is_restored_with_the_volumes_numbers(lab):
    filled = unpack(lab)
    ahead(f"restore {lab.folder} usb/monday", lab.scratch)
    assert {path: row["volume"] for path, row in lab.volumes().items()} == {"/": 0, "/chip": 1, "/board": 2}
    ann = lab.client("ann", user="1001:1001")
    assert ann.plain(DESCRIBE, cwd="chip").output == filled
    assert ann.plain("cat chip/note board/note").output == "after\n" * 2
    ahead(f"fsck {lab.folder}")
