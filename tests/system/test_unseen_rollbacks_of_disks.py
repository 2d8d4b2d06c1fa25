"""Disks that go back in time without a sign, beyond what a group survives (B16 in docs/promises.md)."""
import shutil

import pytest
from cluster_rig import data, fresh_client, vouch
from harness import local

pytestmark = pytest.mark.lab(servers=3)


def save_a_file_that_is_forgotten_by(lab, *forgetful):
    """Only servers 1 and 2 ever have it. All three are down afterwards."""
    lab.server(3, "kill")
    client = fresh_client(lab)
    client.plain("echo old >file")
    lab.server("1,2", "pause")
    for server in forgetful:
        local(f"cp -a {data(lab, server)} {lab.scratch}/{server} || true")  # etcd may remove a file meanwhile
    lab.server("1,2", "resume")
    client.plain("echo saved >file")
    client.daemon("stop"), lab.server("1,2", "kill")
    for server in forgetful:
        for part in "store", "cluster/etcd", "cluster/parcels":
            shutil.rmtree(data(lab, server) / part)
            (lab.scratch / str(server) / part).rename(data(lab, server) / part)


@pytest.mark.known_bug("B16", race=True)
def test_a_saved_write_outlasts_a_rollback_of_two_devices(lab):
    save_a_file_that_is_forgotten_by(lab, 1, 2)
    lab.server("all", "start")
    assert fresh_client(lab).plain("cat file").output == "saved\n"


@pytest.mark.known_bug("B16", race=True)
def test_a_saved_write_outlasts_an_operator_who_vouches_for_an_old_disk(lab):
    save_a_file_that_is_forgotten_by(lab, 1)
    lab.server("1,3", "start")
    vouch(lab, 1, 3)
    assert fresh_client(lab).plain("cat file").output == "saved\n"
