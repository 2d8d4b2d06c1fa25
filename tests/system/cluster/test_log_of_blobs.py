"""Records that are too large for etcd go to a log on each server's disk: see docs/internals/log-format.md."""
import pytest
from harness import eventually
from harness.faulty_disks import FaultyDisks
from harness.rigs.cluster import await_spare, data, fresh_client, log


def save_files(client, sizes):
    """Each is a commit of its own. Returns their checksums."""
    script = "; ".join(f"dd if=/dev/urandom of=f{i} bs={size} count=1 iflag=fullblock conv=fsync status=none"
                       for i, size in enumerate(sizes))
    return client.plain(f"{script}; cksum f*").output


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("harm", ["none", "one log is lost"])
def test_blobs_of_both_sizes_share_files_and_outlast_a_crash_of_every_server(lab, harm):
    await_spare(lab.folder, 1)
    saved = save_files(lab.client("ann"), ["40K", "100K", "600K"] * 20)
    lab.server("all", "kill")
    files = list(data(lab, 1).glob("cluster/parcels/*"))
    assert len(files) < 20
    if harm == "one log is lost":
        for path in files:
            path.unlink()
    lab.server("all", "start")
    assert fresh_client(lab).plain("cksum f*").output == saved
    await_spare(lab.folder, 1)


@pytest.mark.unsanitized
@pytest.mark.lab(servers=3, settings=["cluster.failure_timeout = '2s'"], seconds=200)
def test_a_sequencer_whose_disk_falls_far_behind_resigns(lab):
    disks = FaultyDisks(lab)
    await_spare(lab.folder, 1)
    leader = lab.leader()
    disks.hang(leader, "/parcels/")
    ann = lab.client("ann")
    ann.plain("dd if=/dev/urandom of=f bs=1M count=170 iflag=fullblock conv=fsync status=none")
    eventually(lambda: "its disk has fallen behind the others" in log(lab, leader))
    assert fresh_client(lab).plain("cksum f").output == ann.plain("cksum f").output
    disks.heal(leader)
    await_spare(lab.folder, 1)
