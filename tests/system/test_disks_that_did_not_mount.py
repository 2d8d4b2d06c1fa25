"""A single server starts while one of its data folder's disks is not mounted."""
import time

import pytest
from cluster_rig import data, fresh_client
from controls import trigger
from harness import BIN, Job
from operator_rig import HASTY, ends_within


@pytest.mark.lab(servers=2, groups=2)
@trigger("unmounted")
def test_no_volume_is_moved_beneath_the_mount_point_of_a_missing_disk(lab, case):
    """P12, P74. The disk is put back as recovery.md says."""
    lab.volume("create", "chip", group=2), lab.volume("create", "tools", group=1)
    ann = lab.client("ann")
    ann.plain("echo saved | tee chip/f tools/f")
    ann.daemon("stop"), lab.server(2, "stop")
    point, disk = data(lab, 2) / "volumes", lab.scratch / "disk"
    if case != "control":
        point.rename(disk), point.mkdir()
    lab.server(2, "start")
    if ends_within(lab.adopt(Job(f"{BIN}/ahead volume move {lab.folder} tools --group 2", lab.scratch)), 20):
        time.sleep(2)  # Group 1 deletes its copy.
    lab.server(2, "stop")
    if case != "control":
        point.rename(lab.scratch / "covered"), disk.rename(point)
    lab.server(2, "start")
    lab.volume("move", "tools", group=2)  # Now it can end.
    assert fresh_client(lab, settings=HASTY).plain("cat chip/f tools/f").output == "saved\nsaved\n"
