"""A volume's copies of the folders above it must agree with those, after a disaster too."""
import shutil

import pytest
from cluster_rig import await_spare, data
from harness import ahead
from operator_rig import HASTY


def found_again(lab, servers):
    """ "Most disks are lost for good" in docs/cluster.md. The last server's disk survives."""
    *lost, survivor = servers
    lab.server(",".join(map(str, lost)), "wipe")
    shutil.rmtree(data(lab, survivor) / "cluster")
    for number in servers:
        (data(lab, number) / "found").touch()
    lab.server(",".join(map(str, servers)), "start")
    await_spare(lab.folder / f"server-{survivor}", 1)


@pytest.mark.lab(servers=6, groups=2, seconds=115)
@pytest.mark.parametrize("lost", ["nothing", "chmod"])
@pytest.mark.parametrize("group", ["above", "below"])
def test_a_volume_goes_by_the_true_mode_of_the_folder_above_after_a_new_founding(lab, group, lost):
    """Whichever of the two volumes has lost the chmod, the folder is open, and its ghost is closed."""
    servers, modes = ((1, 2, 3), (755, 700)) if group == "above" else ((4, 5, 6), (700, 755))
    root = lab.client("root", user="0:0")
    root.plain(f"mkdir -m {modes[0] if lost == 'chmod' else 755} teams")
    lab.volume("create", "teams/chip", group=2)
    root.plain("echo a >teams/chip/f")
    await_spare(lab.folder / f"server-{servers[0]}", 1)
    lab.server(servers[2], "stop")
    if lost == "chmod":
        root.plain(f"chmod {modes[1]} teams")
    root.daemon("stop")
    found_again(lab, servers)
    ahead(f"fsck {lab.folder}")
    bob = lab.client("bob", user="1002:1002", settings=HASTY)
    assert bob.plain("stat -c %a teams; sleep 3; cat teams/chip/f").output == "755\na\n"
