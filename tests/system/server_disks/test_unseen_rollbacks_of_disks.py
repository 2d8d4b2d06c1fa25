"""Disks that go back in time without a sign, beyond what a group survives. It goes on from a whole earlier state: see docs/use/differences.md."""
import shlex
import shutil

import pytest
from harness import BIN, PYTHON, Job, ahead, eventually, local
from harness.rigs.cluster import await_spare, data, fresh_client, server, state, vouch
from harness.rigs.install import LOOPBACK_UP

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
    client.plain("echo unseen-write >file")
    client.daemon("stop"), lab.server("1,2", "kill")
    for number in forgetful:
        shutil.rmtree(data(lab, number) / "log-links", ignore_errors=True)  # second names of the files below
        for part in "store", "cluster/etcd", "cluster/parcels":
            shutil.rmtree(data(lab, number) / part)
            (lab.scratch / str(number) / part).rename(data(lab, number) / part)


def test_a_write_is_lost_with_both_devices_that_had_it_and_all_before_it_is_whole(lab):
    save_a_file_that_is_forgotten_by(lab, 1, 2)
    assert not lab.on_server_disk("unseen-write")
    lab.server("all", "start")
    assert fresh_client(lab).plain("cat file").output == "old\n"
    ahead(f"fsck {lab.folder}")


def test_an_operator_who_vouches_for_an_old_disk_gets_its_files_and_the_server_that_knew_better_spoils_none(lab):
    """That server may stay without a vote, until it is given an empty disk."""
    save_a_file_that_is_forgotten_by(lab, 1)
    lab.server("1,3", "start")
    vouch(lab, 1, 3)
    assert fresh_client(lab).plain("cat file; echo later >other").output == "old\n"
    with server(lab.folder, 2):
        eventually(lambda: state(lab.folder, 2) not in ("", "down"))
        assert fresh_client(lab).plain("echo last >>other; cat file other").output == "old\nlater\nlast\n"
    lab.server(2, "wipe"), lab.server(2, "start")
    await_spare(lab.folder, 1)
    ahead(f"fsck {lab.folder}")


@pytest.mark.known_bug("B16", controls=["a whole share"])
@pytest.mark.parametrize("wanted", ["the change", "a whole share"])
def test_a_change_lasts_if_one_server_that_had_it_is_resumed_from_a_snapshot_of_its_memory_and_the_other_dies(lab, wanted):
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
    listed = ahead(f"snapshot list {lab.folder} /").output
    ahead(f"fsck {lab.folder}")
    assert "saved" in listed or wanted == "a whole share"


def test_a_server_that_is_booted_from_the_snapshots_disk_waits_for_the_one_that_has_the_change(lab):
    """The way round a snapshot of memory."""
    save_a_file_that_is_forgotten_by(lab, 1)
    lab.server("1,3", "start")
    eventually(lambda: "server 2" in state(lab.folder, 3))
    lab.server(2, "start")
    assert fresh_client(lab).plain("cat file").output == "unseen-write\n"
