"""`ahead doctor` finds a mount that `newgrp` would close to its user."""
import pytest
from harness import BIN, local
from harness.own_disks import needs_root


@needs_root
@pytest.mark.parametrize("mode, groups, fails", [(0o711, "0,1", True), (0o711, "0", False), (0o700, "0,1", False)])
def test_the_doctor_fails_if_one_of_the_users_groups_would_be_refused(lab, mode, groups, fails):
    office = lab.client("office", user="0:0:1")
    for folder in lab.folder.parent, lab.folder, office.folder:
        folder.chmod(mode)
    office.daemon("stop"), office.daemon("start")
    done = local(f"setpriv --groups {groups} {BIN}/ahead doctor --config {office.folder}/client.toml", status=int(fails))
    assert ("user_allow_other" in done.output) == fails
