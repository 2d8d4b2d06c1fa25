"""One server's whole file system hangs, under its etcd member too."""
import time

import pytest
from harness import eventually
from harness.own_disks import OwnDisks, needs_loop_devices, needs_root
from harness.rigs.cluster import ahead, await_spare
from harness.rigs.operator import health
from harness.rigs.replica import start_move, within

pytestmark = [needs_root, needs_loop_devices]


@pytest.mark.lab(servers=6, groups=2)
@pytest.mark.parametrize("fault", ["hung_disk", "killed"])
def test_a_volume_stays_usable_if_it_moves_to_a_group_with_one_hung_disk(lab, fault):
    """A volume's log is founded once etcd says that it has none. The hung member must not hide that answer."""
    disks = OwnDisks(lab, {5: 600}, "ext4")
    lab.volume("create", "chip", group=1)
    ann = lab.client("ann")
    ann.plain("echo one >chip/file")
    eventually(lambda: ahead("cluster", "status", lab.folder, status=None).count("1 more may fail") == 2)

    def move_and_read():
        start_move(lab, "chip", 2)
        eventually(lambda: lab.volumes()["/chip"]["group"] == 2, 120)
        assert ann.plain("echo two >>chip/file; cat chip/file", timeout=30).output == "one\ntwo\n"
    if fault == "killed":
        lab.server(5, "kill")
        return move_and_read()
    with disks.hung(5):
        move_and_read()


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("fault", ["hung_disk", "paused"])
def test_a_follower_whose_disk_hangs_is_no_spare(lab, fault):
    """While nobody writes it seems to keep up, but an operator who stopped another server would stop the share."""
    disks = OwnDisks(lab, dict.fromkeys((1, 2), 600), "ext4")
    await_spare(lab.folder, 1)

    def follower():
        return 1 if lab.leader() != 1 else 2

    def has_spare():
        return "1 more may fail" in ahead("cluster", "status", lab.folder, status=None)
    if fault == "paused":
        lab.server(follower(), "pause")
        time.sleep(10)
        assert not within(3, has_spare)
        return
    for _ in range(4):  # A chance election makes an entry, and so shows it to be behind.
        await_spare(lab.folder, 1)
        with disks.hung(follower()):
            time.sleep(10)
            assert not within(3, has_spare)


@pytest.mark.lab(servers=3)
def test_the_health_of_a_follower_says_that_its_disk_hangs(lab):
    disks = OwnDisks(lab, dict.fromkeys((1, 2), 600), "ext4")
    await_spare(lab.folder, 1)
    follower = 1 if lab.leader() != 1 else 2
    with disks.hung(follower):
        eventually(lambda: health(lab, follower) == "503 its disk hangs\n")
    eventually(lambda: not health(lab, follower).startswith("503"))
