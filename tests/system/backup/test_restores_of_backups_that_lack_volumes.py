"""Group 2 was down when the backup was made."""
import shutil

import pytest
from harness import Lab, ahead
from harness.rigs.cluster import admit_users, data

pytestmark = pytest.mark.lab(servers=2, groups=2)


def back_up_with_and_without_group_2(lab):
    ahead(f"backup {lab.folder} whole", lab.scratch)
    lab.server(2, "stop")
    assert "lacks 1 volume" in ahead(f"backup {lab.folder} partial --patience 5s", lab.scratch, status=1).errors


def test_the_number_of_a_volume_that_it_lacks_goes_to_no_other(lab):
    """A shared host's credentials name volumes by number, and would open the new one."""
    lab.volume("create", "chip", group=2)
    back_up_with_and_without_group_2(lab)
    with Lab() as new:
        ahead(f"restore {new.folder} partial", lab.scratch, status=1)
        assert "is volume 1," not in new.volume("create", "payroll").output
        assert "/chip is volume 1," in ahead(f"restore {new.folder} whole --volume chip", lab.scratch).output


@pytest.mark.parametrize("outer", ["survived", "lost"])
def test_no_folder_takes_the_place_of_a_volume_that_it_lacks_and_the_share_has(lab, outer):
    """P83. That folder would hold the inner volume, so it could never be removed to give the outer one its name."""
    lab.volume("create", "chip", group=2)
    ann = lab.client("ann")
    ann.plain("mkdir chip/src")
    lab.volume("create", "chip/src/rtl", group=1)
    ann.plain("for folder in . chip chip/src/rtl; do echo $folder >$folder/f; done"), ann.daemon("stop")
    back_up_with_and_without_group_2(lab)
    lab.server(1, "stop"), lab.server(1, "wipe"), (data(lab, 1) / "found").touch()
    if outer == "lost":
        shutil.rmtree(data(lab, 2) / "volumes/volume-1-0")
    lab.server("all", "start")
    restored = ahead(f"restore {lab.folder} partial", lab.scratch, status=1)
    if outer == "lost":
        assert "/chip/src/rtl: it lies in /chip" in restored.errors
        ahead(f"restore {lab.folder} whole --volume chip", lab.scratch)
        restored = ahead(f"restore {lab.folder} partial", lab.scratch, status=1)
    assert "lacks 1 volume" in restored.errors
    admit_users(lab)
    assert lab.client("bob").plain("cat f chip/f chip/src/rtl/f").output == ".\nchip\nchip/src/rtl\n"


def test_a_new_cluster_takes_the_outer_volume_from_an_older_backup_if_each_is_restored_alone(lab):
    lab.volume("create", "chip", group=2), lab.volume("create", "chip/rtl", group=1)
    lab.client("ann").plain("for folder in . chip chip/rtl; do echo $folder >$folder/f; done")
    back_up_with_and_without_group_2(lab)
    with Lab() as new:
        for words in "partial --volume /", "whole --volume chip", "partial --volume chip/rtl":
            ahead(f"restore {new.folder} {words}", lab.scratch)
        assert new.client("bob").plain("cat f chip/f chip/rtl/f").output == ".\nchip\nchip/rtl\n"
