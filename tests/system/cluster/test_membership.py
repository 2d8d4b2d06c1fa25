"""Founding a cluster, and changing it while clients write."""
import shutil

import pytest
from harness import eventually, local
from harness.rigs.cluster import (
    admit_users, ahead, await_spare, data, found_again, fresh_client, load, make_leader, running, server, spare_host,
    state)


def bytes_in(folder):
    return int(local(f"du -sb {folder}", status=None).output.split()[0])


def test_init_makes_a_cluster_that_is_never_founded_twice(lab):
    folder = lab.scratch / "cluster"
    hosts = [spare_host(lab, number) for number in range(3)]
    assert "twice" in ahead("cluster", "init", folder, hosts[0], hosts[0], status=1)
    assert "not HOST" in ahead("cluster", "init", folder, "a:b", status=1)
    ahead("cluster", "init", folder, *hosts)
    assert "not empty" in ahead("cluster", "init", folder, *hosts, status=1)
    assert "no server answers" in ahead("cluster", "status", folder, status=1)

    with server(folder, 1), server(folder, 2):
        eventually(lambda: "every server must be up" in state(folder, 1))
        with server(folder, 3):
            await_spare(folder, 1)
    for number in (1, 2, 3):
        shutil.rmtree(folder / f"server-{number}/data")
    with server(folder, 1), server(folder, 2), server(folder, 3):
        eventually(lambda: all("its disk is empty" in state(folder, number) for number in (1, 2, 3)))


@pytest.mark.lab(servers=3)
def test_a_server_is_added_and_others_are_removed(lab):
    with load(lab) as work:
        ahead("cluster", "add", lab.folder, spare_host(lab, 4))
        work.goes_on()
        with server(lab.folder, 4) as added:
            eventually(lambda: state(lab.folder, 4) == "follower")
            leader = lab.leader()
            ahead("cluster", "remove", lab.folder, leader)
            eventually(lambda: "has been removed" in lab.logs()[f"server-{leader}"])
            await_spare(lab.folder, 1)
            assert state(lab.folder, leader) == ""

            ahead("cluster", "remove", lab.folder, 4)
            assert added.wait(30) == 1
        await_spare(lab.folder, 0)


@pytest.mark.lab(servers=3)
def test_a_removal_that_would_stop_the_cluster_is_refused(lab):
    lab.server(3, "kill")
    eventually(lambda: state(lab.folder, 3) == "down" and lab.leader())
    assert "no majority" in ahead("cluster", "remove", lab.folder, 1, status=1)
    assert "no server 9" in ahead("cluster", "remove", lab.folder, 9, status=1)
    ahead("cluster", "remove", lab.folder, 3)
    fresh_client(lab).plain("echo still > here")


@pytest.mark.lab(servers=3, settings=['cluster.retained_log = "1MiB"'])
def test_the_last_full_copies_are_not_removed_while_another_server_copies(lab):
    client = fresh_client(lab)
    lab.server(3, "kill")
    checksum = client.plain("head -c 70M /dev/urandom | tee big | cksum").output
    # Once the log has been trimmed, server 3 can only catch up by copying a store.
    # Up to the retained mebibyte may stay.
    eventually(lambda: all(bytes_in(data(lab, number) / "cluster/parcels") < 2 << 20 for number in (1, 2)))
    # Nobody can lend a copy of its store while a file is in the place where it would freeze one.
    lending = [data(lab, number) / "cluster/passing" for number in (1, 2)]
    for folder in lending:
        folder.rmdir()
        folder.touch()
    with server(lab.folder, 3):
        eventually(lambda: state(lab.folder, 3) in ("copying a store", "follower; behind"))
        assert "0 more may fail" in ahead("cluster", "status", lab.folder)
        assert "full copy" in ahead("cluster", "remove", lab.folder, 1, status=1)

        for folder in lending:
            folder.unlink()
            folder.mkdir()
        await_spare(lab.folder, 1)
        ahead("cluster", "remove", lab.folder, 1)
        ahead("cluster", "remove", lab.folder, 2)
        assert fresh_client(lab).plain("cksum <big").output == checksum


@pytest.mark.lab(servers=3)
def test_a_rolling_restart(lab):
    with load(lab):
        for number in (1, 2, 3):
            lab.server(number, "stop")
            lab.server(number, "start")


@pytest.mark.lab(servers=3)
def test_a_new_cluster_is_founded_on_one_surviving_store(lab):
    fresh_client(lab).plain("echo kept > f")
    survivor = lab.leader()
    found_again(lab)
    for number in {1, 2, 3} - {survivor}:
        shutil.rmtree(data(lab, number) / "store")
    lab.server("all", "start")
    admit_users(lab)
    await_spare(lab.folder, 1)
    make_leader(lab, survivor % 3 + 1)
    assert fresh_client(lab).plain("cat f").output == "kept\n"


@pytest.mark.lab(servers=3)
def test_an_existing_etcd_serves_as_the_log(lab):
    host, keys = lab.server_config(1)["listen"].split(":")[0], lab.folder / "server-1/credentials"
    found_again(lab, f"cluster.etcd = ['{host}:2379']")
    with running("etcd", f"--data-dir={lab.scratch}/etcd", f"--listen-peer-urls=http://{host}:2380",
                 f"--listen-client-urls=https://{host}:2379", f"--advertise-client-urls=https://{host}:2379",
                 f"--cert-file={keys}/cert.pem", f"--key-file={keys}/key.pem", "--client-cert-auth",
                 f"--trusted-ca-file={keys}/servers-ca.pem", "--logger=zap", "--log-level=error"):
        lab.server("all", "start")
        admit_users(lab)
        with load(lab) as work:
            for fault in ("kill", "wipe"):
                lab.server("leader", fault)
                work.goes_on()
                lab.server("all", "start")
        assert not (data(lab, 1) / "cluster/etcd").exists()


@pytest.mark.lab(servers=3)
def test_the_first_volume_does_not_bring_back_a_server_that_was_removed_by_way_of_anothers_folder(lab):
    await_spare(lab.folder, 1)
    ahead("cluster", "remove", lab.folder / "server-1", 3)
    lab.volume("create", "chip")
    ahead("group", "add", lab.folder, spare_host(lab, 5))


@pytest.mark.lab(servers=3)
def test_the_first_volume_lists_the_servers_that_an_older_copy_of_the_folder_lacks(lab):
    """One that is not in the table is never asked, when a volume that it leads is moved or a folder above is closed."""
    older = lab.scratch / "older"
    shutil.copytree(lab.folder, older, ignore=lambda _, names: {name for name in names if name in ("data", "mnt") or name.endswith("sock")})
    ahead("cluster", "add", lab.folder, spare_host(lab, 4))
    with server(lab.folder, 4):
        eventually(lambda: state(lab.folder, 4) == "follower")
        ahead("volume", "create", older, "chip")
        eventually(lambda: "1 volume" not in (listed := ahead("group", "list", lab.folder)) and spare_host(lab, 4) in listed)
