"""An empty store does not pass for a volume."""
import re
import shutil
import time

import pytest
from cluster_rig import await_spare, data, fresh_client, server, spare_host
from harness import BIN, Job, ahead
from operator_rig import HASTY, ends_within


def lose_every_disk_of_group_2(lab):
    lab.volume("create", "chip", group=2)
    ann = lab.client("ann")
    ann.plain("echo a >a; echo b >chip/b")
    ahead(f"backup {lab.folder} file", lab.scratch)
    ann.daemon("stop")
    lab.server("4,5,6", "wipe")
    for number in 4, 5, 6:
        (data(lab, number) / "found").touch()
    lab.server("4,5,6", "start")
    await_spare(lab.folder / "server-4", 1)


@pytest.mark.lab(servers=6, groups=2, seconds=115)
@pytest.mark.known_bug("a7")
def test_a_volume_whose_group_was_lost_can_be_restored_from_a_backup(lab):
    """A group that is founded again with no store makes an empty one for each of its volumes, without a root, which only `volume create` gives
    it. That refuses, since the table has the volume (src/tools/admin/volume_commands.cc:162), `restore --volume` fails with ESTALE
    (restore.cc:228), and a volume cannot be deleted. So the path is dead for good, and every later backup of the share fails too."""
    lose_every_disk_of_group_2(lab)
    lab.volume("create", "chip", group=2, status=None)
    ahead(f"restore {lab.folder} file --volume chip --patience 15s", lab.scratch)
    assert fresh_client(lab, settings=HASTY).plain("cat a chip/b").output == "a\nb\n"
    ahead(f"backup {lab.folder} later", lab.scratch)


@pytest.mark.lab(seconds=115)
@pytest.mark.known_bug("a8")
def test_a_single_server_keeps_its_volumes_when_it_becomes_a_cluster(lab):
    """docs/cluster.md says to move `data/store`, which is only the root volume. The new servers make empty stores for the others
    (src/server/cluster/node.cc:184), and `cluster status` calls them "served" (src/tools/admin/volumes.cc:64) and ends with status 0,
    though every call there fails with EIO. Their only copy is on the server that the operator now believes to be spare."""
    lab.volume("create", "chip")
    ann = lab.client("ann")
    ann.plain("echo a >a; echo b >chip/b")
    ann.daemon("stop")
    lab.server(1, "stop")
    site = lab.scratch / "site"
    ahead(f"cluster init {site} " + " ".join(spare_host(lab, number) for number in (1, 2, 3)))
    (data(lab, 1) / "store").rename(site / "server-1/data/store")
    with server(site, 1), server(site, 2), server(site, 3):
        time.sleep(8)
        status = ahead(f"cluster status {site}", status=None)
        if status.status == 0:
            assert ahead(f"fsck {site} --patience 10s", status=None).status == 0, status.output


@pytest.mark.lab(servers=2, groups=2, seconds=115)
@pytest.mark.known_bug("a19")
def test_draining_a_server_whose_disk_is_not_mounted_loses_nothing(lab):
    """A single server that starts without its disk makes an empty store for each of its volumes, and a move takes that for the volume, though it
    has no root (src/server/volumes/resident.cc:77, mover.cc). So `group drain`, the obvious answer to a sick server, succeeds. When the disk is
    mounted again, the server finds its true copy obsolete, and deletes it (src/server/volumes/host.cc:208)."""
    lab.volume("create", "chip", group=2)
    ann = lab.client("ann")
    ann.plain("echo precious >chip/f")
    ann.daemon("stop")
    lab.server(2, "stop")
    disk = data(lab, 2).rename(lab.scratch / "disk")
    data(lab, 2).mkdir()
    with server(lab.folder, 2):
        drain = lab.adopt(Job(f"{BIN}/ahead group drain {lab.folder} 2", lab.folder))
        ends_within(drain, 15)
    shutil.rmtree(data(lab, 2))
    disk.rename(data(lab, 2))
    lab.server(2, "start")
    time.sleep(3)
    assert lab.on_server_disk("precious"), re.findall("removing .*", lab.logs()["server-2"])
    assert fresh_client(lab, settings=HASTY).plain("cat chip/f").output == "precious\n"
