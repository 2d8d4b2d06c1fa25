"""Today's programs on all that a cluster at format version 9 left behind, access lists included: see releases/README.md."""
import os

import pytest
from harness.rigs.releases import check_enforces_lists, check_has_everything, restore_with_lists, revive, unpack_with_lists


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts other users' files in a namespace")
def test_its_three_servers_start_with_everything_in_them_and_enforce_its_lists(lab):
    filled, lists = unpack_with_lists(lab, "version-9-cluster")
    run = revive(lab, ann="share", bob="bobs")
    check_enforces_lists(run, lists)
    check_has_everything(run, filled)


def test_its_chain_of_backups_is_restored_with_its_lists(lab):
    restore_with_lists(lab, "version-9-cluster")
