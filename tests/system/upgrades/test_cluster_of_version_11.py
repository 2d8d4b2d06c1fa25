"""Today's programs on all that format versions 11 and 12 left behind, with their content in packs: see releases/README.md."""
import os

import pytest
from harness import ahead, local
from harness.rigs.releases import (
    RELEASES, check_enforces_lists, check_has_everything, restore_with_lists, revive, unpack_with_lists)

pytestmark = pytest.mark.parametrize("archive", ["version-11-cluster", "version-12-cluster"])
LARGE_FILES = "large", "large-and-late"  # in the store's packs, and only in the log's


def compare(*paths):
    """A script that fails unless each is as make-cluster.sh saved it."""
    return "; ".join(f"seq -f '%01000g {os.path.basename(path)}' 2000 | cmp - {path} >&2" for path in paths)


@pytest.mark.skipif(os.geteuid() != 0, reason="it mounts other users' files in a namespace")
def test_its_three_servers_start_with_everything_in_their_packs(lab, archive):
    filled, lists = unpack_with_lists(lab, archive)
    run = revive(lab, ann="share", bob="bobs")
    run("cd share/chip; " + compare(*LARGE_FILES, ".snapshot/monday/large"))
    assert run("du -k share/chip/project/sparse").split()[0] == "64"  # one block, after a hole of 20 MiB
    assert "is volume 4," in run("ahead volume create site gone")  # as volume 3 it was deleted
    check_enforces_lists(run, lists)
    check_has_everything(run, filled)


def test_its_single_server_starts_with_everything_in_its_packs(lab, archive):
    lab.server(1, "wipe")
    local(f"tar -xf {RELEASES}/{archive}.tar.xz --no-same-owner --strip-components 2 single", lab.folder / "server-1")
    lab.server(1, "start")
    lab.client("ann").plain(compare(*LARGE_FILES))
    ahead(f"fsck {lab.folder}")


def test_a_restore_says_that_its_backup_has_no_quotas_or_schedules(lab, archive):
    unpack_with_lists(lab, archive)
    assert "no quotas and no snapshot schedules" in ahead(f"restore {lab.folder} usb/monday", lab.scratch).errors


def test_its_backup_of_only_the_changes_is_restored(lab, archive):
    restore_with_lists(lab, archive).plain(compare("chip/large"))
