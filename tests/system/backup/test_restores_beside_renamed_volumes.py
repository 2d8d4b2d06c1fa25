"""A volume that is not the backup's has the number of one that is, and has been renamed."""
import shutil

import pytest
from harness import Lab, ahead
from harness.controls import trigger
from harness.rigs.cluster import data


@pytest.mark.lab(servers=2, groups=2)
@trigger("empty", "set_aside")
def test_a_resumed_restore_leaves_alone_a_volume_that_was_made_and_renamed_meanwhile(lab, case):
    """P83, P85, P134. One has had a slip in its name mended. The other has stood in for /chip, and is moved out of its way."""
    lab.volume("create", "board", group=2), lab.volume("create", "chip", group=1)
    lab.client("ann").plain("echo kept | tee board/f chip/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=2, groups=2) as new:
        new.server(2, "stop")
        ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1)
        new.server(2, "start")
        ann = new.client("ann")
        new.volume("create", {"empty": "scrach", "set_aside": "chip", "control": "scratch"}[case], group=1)
        if case == "set_aside":
            ann.plain("touch chip/notes")
            new.volume("rename", "chip scratch")
        if case == "empty":
            new.volume("rename", "scrach scratch")
        ahead(f"restore {new.folder} file", lab.scratch)
        assert ann.plain("find . -name f | sort").output == "./board/f\n./chip/f\n"


@trigger("renamed")
def test_a_volume_is_not_filled_from_the_backup_of_another_share_that_lacks_it(lab, case):
    """P83. The operator has named the wrong file."""
    lab.volume("create", "payroll")
    lab.client("ann").plain("echo secret >payroll/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab() as other:
        other.volume("create", "public" if case == "control" else "pub")
        if case != "control":
            other.volume("rename", "pub public")
        assert "holds no volume" in ahead(f"restore {other.folder} file --volume public", lab.scratch, status=1).errors


@pytest.mark.lab(servers=2, groups=2)
def test_a_lost_volume_that_had_taken_over_a_name_gets_its_own_files(lab):
    """P83. The backup has that name for the volume that was retired, which is still in use."""
    lab.volume("create", "chip", group=1), lab.volume("create", "next", group=2)
    ann = lab.client("ann")
    ann.plain("echo retired >chip/f; echo current >next/f"), ann.daemon("stop")
    ahead(f"backup {lab.folder} file", lab.scratch)
    lab.volume("rename", "chip old"), lab.volume("rename", "next chip")
    lab.server(2, "stop"), shutil.rmtree(data(lab, 2) / "volumes/volume-2-0"), lab.server(2, "start")
    ahead(f"restore {lab.folder} file --volume chip", lab.scratch)
    assert lab.client("bob").plain("cat old/f chip/f").output == "retired\ncurrent\n"
