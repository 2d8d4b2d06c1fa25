"""A server is started while one of its data folder's disks is not mounted."""
import pytest
from harness import ahead
from harness.rigs.cluster import await_spare, data, fresh_client


def refusal(lab, number):
    return ahead(f"server --config {lab.folder}/server-{number}/server.toml", status=1).errors


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("has_volume", [True, False])
def test_no_volume_is_put_beneath_the_mount_point_of_a_missing_disk(lab, has_volume):
    """P12, P74. It would be hidden once the disk was mounted again."""
    lab.volume("create", "chip", group=2 if has_volume else 1), lab.volume("create", "tools", group=1)
    fresh_client(lab).plain("echo saved | tee chip/f tools/f")
    lab.server(2, "stop")
    point = data(lab, 2) / "volumes"
    disk = point.rename(lab.scratch / "disk")
    point.mkdir()
    assert "is its disk mounted?" in refusal(lab, 2)
    point.rmdir(), disk.rename(point)
    lab.server(2, "start")
    lab.volume("move", "tools", group=2)
    assert fresh_client(lab).plain("cat chip/f tools/f").output == "saved\nsaved\n"


@pytest.mark.lab(servers=3)
def test_a_member_catches_up_on_a_new_disk_and_then_refuses_the_old_one(lab):
    lab.volume("create", "chip")
    await_spare(lab.folder, 1)
    lab.server(3, "stop")
    point = data(lab, 3) / "volumes"
    old = point.rename(lab.scratch / "old")
    assert "volumes-are-lost" in refusal(lab, 3)
    (data(lab, 3) / "volumes-are-lost").touch()
    lab.server(3, "start"), await_spare(lab.folder, 1), lab.server(3, "stop")
    point.rename(lab.scratch / "new"), old.rename(point)
    assert "is not the folder that this server last ran with" in refusal(lab, 3)


def test_a_server_of_an_earlier_release_gains_its_id(lab):
    lab.volume("create", "chip")
    fresh_client(lab).plain("echo saved >chip/f")
    lab.server(1, "stop")
    for name in "own-volumes", "volumes/id":
        (data(lab, 1) / name).unlink(missing_ok=True)
    lab.server(1, "start")
    assert fresh_client(lab).plain("cat chip/f").output == "saved\n"
    lab.server(1, "stop")
    (data(lab, 1) / "volumes").rename(lab.scratch / "disk")
    assert "is its disk mounted?" in refusal(lab, 1)
