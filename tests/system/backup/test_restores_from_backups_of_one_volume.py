"""Group 1 has lost its disk, and each volume has a backup of its own."""
import pytest
from harness import ahead
from harness.controls import trigger
from harness.rigs.backup import back_up, bob_reads, lose_group_1


@pytest.mark.lab(servers=2, groups=2)
@trigger("volume_first")
def test_the_root_volume_is_restored_after_another_from_its_own_backup(lab, case):
    """P83. The first command may be refused, as it is with a backup of the whole share."""
    root = back_up(lab)
    ahead(f"backup {lab.folder} top --volume /", lab.scratch), ahead(f"backup {lab.folder} tools --volume tools", lab.scratch)
    lose_group_1(lab, root)
    if case != "control":
        ahead(f"restore {lab.folder} tools --volume tools", lab.scratch, status=None)
    ahead(f"restore {lab.folder} top --volume /", lab.scratch)
    ahead(f"restore {lab.folder} tools --volume tools", lab.scratch, status=None)
    assert bob_reads(lab, "readme tools/cc teams/chip/plan") == "old\n" * 3
