"""Disks that go back in time without a sign, beyond what a group survives (B16 in docs/promises.md)."""
import shlex
import shutil

import pytest
from cluster_rig import await_spare, data, fresh_client, server, vouch
from harness import BIN, PYTHON, Job, ahead, eventually, local
from test_install import LOOPBACK_UP

pytestmark = pytest.mark.lab(servers=3)


def save_a_file_that_is_forgotten_by(lab, *forgetful):
    """Only servers 1 and 2 ever have it. All three are down afterwards."""
    lab.server(3, "kill")
    client = fresh_client(lab)
    client.plain("echo old >file")
    lab.server("1,2", "pause")
    for number in forgetful:
        local(f"cp -a {data(lab, number)} {lab.scratch}/{number} || true")  # etcd may remove a file meanwhile
    lab.server("1,2", "resume")
    client.plain("echo saved >file")
    client.daemon("stop"), lab.server("1,2", "kill")
    for number in forgetful:
        for part in "store", "cluster/etcd", "cluster/parcels":
            shutil.rmtree(data(lab, number) / part)
            (lab.scratch / str(number) / part).rename(data(lab, number) / part)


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


@pytest.mark.known_bug("B16", race=True)
def test_the_server_that_knew_better_than_the_operator_votes_again(lab):
    save_a_file_that_is_forgotten_by(lab, 1)
    lab.server("1,3", "start")
    vouch(lab, 1, 3)
    fresh_client(lab).plain("echo later >other")
    with server(lab.folder, 2):
        eventually(lambda: "1 more may fail" in ahead(f"cluster status {lab.folder}", status=None).output, seconds=30)


@pytest.mark.known_bug("B16", race=True)
def test_a_saved_change_outlasts_a_server_that_is_resumed_from_a_snapshot_of_its_memory(lab):
    """Server 1, paused, is the snapshot. Its lost future is a twin with a copy of its disk, which saves a change with server 2, at the same
    addresses in a network of their own. Server 3 misses that. The twin and server 2 then die, and the snapshot is resumed."""
    await_spare(lab.folder, 1)
    lab.server("1,3", "pause"), lab.server(2, "kill")
    local(f"cp -a {lab.folder}/server-1 twin; touch twin/data/vouch {data(lab, 2)}/vouch", lab.scratch)
    lab.adopt(Job(f"""{PYTHON} -c {shlex.quote(LOOPBACK_UP)}
                      for folder in twin {lab.folder}/server-2; do {BIN}/ahead server --config $folder/server.toml 2>>lost-log & done
                      {BIN}/ahead snapshot create {lab.folder} / saved""",
                  lab.scratch, ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"])).finish()
    lab.server("1,3", "resume")
    listed = ahead(f"snapshot list {lab.folder} / --patience 10s", status=None)
    assert listed.status != 0 or "saved" in listed.output
