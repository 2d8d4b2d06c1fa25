"""A restore brings back what the administrator had set, or says that it cannot."""
import json

import pytest
from harness import Lab, ahead


def settings(lab, path):
    quotas = json.loads(ahead(f"quota list {lab.folder} {path} --json").output)
    schedules = json.loads(ahead(f"snapshot list {lab.folder} {path} --json").output)["schedules"]
    users = {one["uid"]: one["limit"] for one in quotas["users"] if one["uid"] == 1002}
    return quotas["volume"]["limit"], quotas["each_user_limit"], users, schedules


@pytest.mark.parametrize("credentials", ["the cluster's", "a backup's"])
def test_quotas_and_schedules_come_back(lab, credentials):
    """P83. Each volume holds more than its quota, which must keep out neither its files nor the volume within it."""
    paths = "/", "chip", "chip/rtl"
    lab.volume("create", "chip"), lab.volume("create", "chip/rtl")
    lab.client("ann").plain("for folder in . chip chip/rtl; do head -c 2M /dev/urandom >$folder/f; done")
    ahead(f"backup {lab.folder} sunday", lab.scratch)
    for keep, path in enumerate(paths, 2):
        for words in "1MiB", f"{keep}GiB --each-user", "5GiB --user 1002":
            ahead(f"quota set {lab.folder} {path} {words}")
        ahead(f"snapshot schedule {lab.folder} {path} daily --every 1d --keep {keep}")
    ahead(f"user add {lab.folder} tape --backup --out tape", lab.scratch)
    ahead(f"backup {'tape' if 'backup' in credentials else lab.folder} monday --since sunday", lab.scratch)
    with Lab() as new:
        assert ahead(f"restore {new.folder} monday", lab.scratch).errors == ""
        assert [settings(new, path) for path in paths] == [settings(lab, path) for path in paths]
        assert new.client("ann").plain("cat f chip/f chip/rtl/f | wc -c").output == f"{6 << 20}\n"
        ahead(f"user add {new.folder} tape --backup --out new-tape", lab.scratch)
        ahead("backup new-tape tuesday", lab.scratch)  # no scheduled snapshot shows the share half restored


def test_a_restore_keeps_what_has_been_set_in_the_empty_volume(lab):
    ahead(f"quota set {lab.folder} / 1GiB"), ahead(f"quota set {lab.folder} / 1MiB --each-user")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab() as new:
        ahead(f"quota set {new.folder} / 2GiB")
        ahead(f"restore {new.folder} file", lab.scratch)
        assert settings(new, "/")[:2] == (2 << 30, 1 << 20)


@pytest.mark.lab(servers=2, groups=2)
def test_a_restore_says_that_a_volume_is_on_another_group(lab):
    lab.volume("create", "chip", group=2)
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab() as new:
        assert "/chip was on group 2, which this cluster lacks" in ahead(f"restore {new.folder} file", lab.scratch).errors


@pytest.mark.parametrize("credentials", ["the cluster's", "a backup's"])
def test_a_restore_names_the_locked_snapshots_and_reservations_that_it_leaves_out(lab, credentials):
    lab.volume("create", "chip"), lab.volume("create", "home")
    ahead(f"volume reserve {lab.folder} home 64MiB")
    for name in "tapeout", "unlocked":
        ahead(f"snapshot create {lab.folder} chip {name}")
    ahead(f"snapshot lock {lab.folder} chip tapeout --for 30d")
    ahead(f"user add {lab.folder} tape --backup --out tape", lab.scratch)
    ahead(f"backup {'tape' if 'backup' in credentials else lab.folder} file", lab.scratch)
    with Lab() as new:
        snapshot, reservation = sorted(ahead(f"restore {new.folder} file", lab.scratch).errors.splitlines())
        assert snapshot.startswith("/chip had the snapshot tapeout, locked until ")
        assert reservation.startswith("/home had 64.0 MiB reserved") and "ahead volume reserve" in reservation
    assert ahead(f"restore {lab.folder} file --volume home", lab.scratch).errors == "", "that volume still has its reservation"
