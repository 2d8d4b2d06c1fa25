"""A revocation holds in every group and for every client, or the command that made it fails."""
import shutil
import socket
import subprocess
import threading
import time

import pytest
from harness import BIN, Lab, ahead, eventually, local
from harness.rigs.cluster import await_spare, data, server, spare_host
from harness.rigs.operator import HASTY, copy_of_the_clusters_folder
from harness.rigs.security import address_of, answers, frame

PING = frame(b"\1\0")


def admits(address, credentials):
    try:
        return answers(address, credentials, PING)
    except (ConnectionError, socket.timeout):
        return False


def running_by_itself(lab, number):
    """A single server with that one's address and credentials."""
    folder = lab.scratch / f"server-{number}"
    (folder / "data").mkdir(parents=True)
    (folder / "data/found").touch()
    (folder / "server.toml").write_text(f"listen = '{lab.server_config(number)['listen']}'\ndata = 'data'\n"
                                        f"credentials = '{lab.folder}/server-{number}/credentials'\n")
    return server(lab.scratch, number)


@pytest.mark.lab(servers=6, groups=2, seconds=115)
def test_any_other_servers_folder_revokes_a_server_everywhere_and_its_own_is_refused(lab):
    lab.volume("create", "secret", group=2)
    await_spare(lab.folder / "server-4", 1)
    assert "cannot revoke itself" in ahead(f"cluster remove {lab.folder}/server-6 6", status=1).errors
    ahead(f"cluster remove {lab.folder}/server-1 6")
    eventually(lambda: not any(admits(address_of(lab, number), lab.folder / "server-6/credentials") for number in range(1, 6)))
    assert lab.server_config(6)["listen"] not in ahead(f"group list {lab.folder}").output


@pytest.mark.lab(servers=6, groups=2, seconds=115)
def test_a_removal_that_a_group_has_missed_fails_and_holds_there_once_it_is_back(lab):
    lab.volume("create", "secret", group=2)
    await_spare(lab.folder / "server-1", 1)
    lab.server("4,5,6", "stop")
    assert "not yet revoked everywhere" in ahead(f"cluster remove {lab.folder} 3 --patience 2s", status=1).errors
    lab.server("4,5,6", "start")
    assert not any(admits(address_of(lab, number), lab.folder / "server-3/credentials") for number in (4, 5, 6))
    await_spare(lab.folder / "server-4", 1)
    ahead(f"cluster remove {lab.folder} 3")


@pytest.mark.lab(servers=6, groups=2, seconds=115)
def test_a_removed_server_does_not_make_a_client_give_up_on_a_volume_that_has_moved(lab):
    """The client last heard from the new group that the volume was elsewhere, and now hears that from the old one."""
    lab.volume("create", "chip", group=1)
    ann = lab.client("ann")
    ann.plain("echo kept >chip/file")
    writer = ann.start_plain("cd chip; echo; while read; do echo more >>file; echo; done; cat file", stdin=subprocess.PIPE)
    writer.read_line(), await_spare(lab.folder, 1)
    lab.server(3, "kill")
    ahead(f"cluster remove {lab.folder} 3")
    eventually(lambda: ann.plain("echo a >a") and list(ann.folder.rglob("retired-servers-*")))
    with running_by_itself(lab, 3):
        lab.server("1,2", "pause"), writer.tell(), time.sleep(3), lab.server("1,2", "resume")  # so that it asks every server
        writer.read_line()
        ann.daemon("pause")
        lab.volume("move", "chip", group=2)
        lab.server("4,5,6", "pause")
        ann.daemon("resume"), writer.tell()
        time.sleep(10)  # One who is shut out gives up after five seconds.
        lab.server("4,5,6", "resume")
        assert writer.finish().output.split() == ["kept", "more", "more"]


@pytest.mark.lab(servers=2, groups=2)
def test_a_group_that_returns_never_admits_a_user_who_was_revoked_meanwhile(lab):
    lab.volume("create", "chip", group=2)
    ahead(f"user add {lab.folder} eve --ids 5:5", lab.scratch)
    eve, address = lab.scratch / "eve/credentials", address_of(lab, 2)
    assert admits(address, eve)
    lab.server(2, "stop")
    ahead(f"user revoke {lab.folder} eve --patience 2s", status=1)
    starting = threading.Thread(target=lab.server, args=(2, "start"))
    starting.start()
    admitted = False
    while starting.is_alive():
        admitted |= admits(address, eve)
    assert not admitted and not admits(address, eve)


def test_an_older_copy_of_the_folder_adds_and_retires_groups_like_the_current_one(lab):
    offline = copy_of_the_clusters_folder(lab)
    ahead(f"group add {lab.folder} {spare_host(lab, 2)}")
    assert "server-3" in ahead(f"group add {offline} {spare_host(lab, 3)}").output
    ahead(f"group remove {lab.folder} 3 --lost")
    assert not admits(address_of(lab, 1), offline / "server-3/credentials")
    assert admits(address_of(lab, 1), lab.folder / "server-2/credentials")
    assert "server-4" in ahead(f"group add {lab.folder} {spare_host(lab, 4)}").output


@pytest.mark.lab(servers=2, groups=2)
def test_a_folder_that_cannot_know_a_groups_servers_says_so(lab):
    """A lab's table has no servers' numbers, like one from 0.2."""
    offline = copy_of_the_clusters_folder(lab)
    shutil.rmtree(offline / "server-2")
    for words in f"add {offline} {spare_host(lab, 3)}", f"remove {offline} 2":
        assert "is older than the servers of group 2" in ahead(f"group {words}", status=1).errors


def test_a_restore_under_the_same_authority_keeps_a_removed_server_out(lab):
    ahead(f"group add {lab.folder} {spare_host(lab, 2)}")
    ahead(f"group remove {lab.folder} 2 --lost")
    ahead(f"backup {lab.folder} file", lab.scratch)
    stolen = (lab.folder / "server-2").rename(lab.scratch / "stolen") / "credentials"
    lab.server(1, "stop")
    shutil.rmtree(data(lab, 1))
    data(lab, 1).mkdir()
    (data(lab, 1) / "found").touch()
    lab.server(1, "start")
    assert admits(address_of(lab, 1), stolen)
    ahead(f"restore {lab.folder} file", lab.scratch)
    assert not admits(address_of(lab, 1), stolen)
    assert "server-3" in ahead(f"group add {lab.folder} {spare_host(lab, 3)}").output
    with Lab() as other:
        ahead(f"restore {other.folder} file", lab.scratch)
        assert "server-2" in ahead(f"group add {other.folder} {spare_host(other, 2)}").output


@pytest.mark.lab(servers=3, seconds=115)
def test_a_removed_servers_key_cannot_pose_as_a_server_to_a_client(lab):
    ann = lab.client("ann", settings=HASTY)
    await_spare(lab.folder, 1)
    lab.server(3, "kill")
    ahead(f"cluster remove {lab.folder} 3")
    eventually(lambda: ann.plain("echo a >a") and list(ann.folder.rglob("retired-servers-*")))
    ann.daemon("stop")
    lab.server("1,2", "stop")
    with running_by_itself(lab, 3):
        eventually(lambda: admits(address_of(lab, 3), ann.folder / "credentials"))
        try:
            daemon = local(f"timeout 20 {BIN}/ahead client --config {ann.folder}/client.toml", status=None)
        finally:
            subprocess.run(["fusermount3", "-uzq", ann.mount])
    assert "connected to" not in daemon.errors and daemon.status == 1, daemon.errors


@pytest.mark.lab(servers=2, groups=2, seconds=115)
def test_a_single_server_becomes_a_cluster_whose_servers_have_numbers_that_it_had_revoked(lab):
    """`init` counts from 1 again, under a new authority. The guide says to remove the other groups first, which revokes their numbers."""
    lab.volume("create", "chip", group=2)
    ann = lab.client("ann")
    ann.plain("echo a >a; echo b >chip/b")
    ann.daemon("stop")
    ahead(f"group drain {lab.folder} 2"), ahead(f"group remove {lab.folder} 2")
    lab.server("all", "stop")
    site = lab.scratch / "site"
    ahead(f"cluster init {site} " + " ".join(spare_host(lab, number) for number in (1, 2, 3)))
    for entry in data(lab, 1).iterdir():
        entry.rename(site / "server-1/data" / entry.name)
    with server(site, 1), server(site, 2), server(site, 3):
        await_spare(site, 1)
        eventually(lambda: spare_host(lab, 3) in ahead(f"group list {site}").output)
        ahead(f"group add {site} {spare_host(lab, 4)}")
        with server(site, 4):
            ahead(f"volume move {site} chip --group 3"), ahead(f"volume create {site} new --group 3"), ahead(f"fsck {site}")
            assert all(admits((spare_host(lab, number), 7440), site / "server-2/credentials") for number in (1, 2, 3, 4))
            ahead(f"cluster remove {site} 2")
            eventually(lambda: not any(admits((spare_host(lab, number), 7440), site / "server-2/credentials") for number in (1, 3, 4)))


@pytest.mark.lab(servers=6, groups=2)
@pytest.mark.parametrize("at_once", [False, True], ids=["in-turn", "at-once"])
def test_servers_that_are_added_to_two_groups_at_once_get_two_numbers(lab, at_once):
    """Or no server of the one group can be revoked from then on."""
    commands = [f"{BIN}/ahead cluster add {lab.folder} {spare_host(lab, group)} --group {group}" for group in (1, 2)]
    local(f"{commands[0]} {'&' if at_once else ';'} {commands[1]} || :; wait")
    for number in 1, 4:
        ahead(f"cluster remove {lab.folder} {number}")


def test_a_server_cannot_seem_to_be_revoked_as_a_user(lab):
    assert "cluster remove" in ahead(f"user revoke {lab.folder} server-1 --unlisted", status=1).errors
