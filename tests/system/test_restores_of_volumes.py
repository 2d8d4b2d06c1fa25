"""Restores that meet volumes which have survived, or are lost meanwhile."""
import pytest
from cluster_rig import data
from harness import Lab, ahead, eventually
from operator_rig import HASTY


def lose_disk(lab, server):
    lab.server(server, "wipe")
    (data(lab, server) / "found").touch()
    lab.server(server, "start")


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("way", ["restore --volume /", "restore", "volume create"])
def test_a_volume_within_another_survivor_works_after_the_root_volume_was_lost(lab, way):
    """The backup is older than the two survivors."""
    lab.volume("create", "tools", group=1)
    ahead(f"backup {lab.folder} file", lab.scratch)
    for path in "projects", "projects/chip":
        lab.volume("create", path, group=2)
    ann = lab.client("ann")
    ann.plain("echo kept | tee projects/f projects/chip/f")
    ann.daemon("stop")
    lose_disk(lab, 1)
    eventually(lambda: lab.volumes()["/projects/chip"]["sequencer"] and lab.volumes()["/tools"]["sequencer"])
    if way == "volume create":
        lab.volume("create", "projects")
    else:
        ahead(way.replace("restore", f"restore {lab.folder} file"), lab.scratch)
    bob = lab.client("bob", settings=HASTY)
    for how in bob.plain, bob.run:
        assert how("cat projects/f projects/chip/f | tee projects/chip/g").output == "kept\nkept\n"
