"""An empty store does not pass for a volume."""
import re
import shutil
import time
import urllib.error
import urllib.request

import pytest
from harness import BIN, Job, ahead, eventually
from harness.rigs.cluster import admit_users, await_spare, data, fresh_client, server, spare_host
from harness.rigs.operator import HASTY, ends_within, health


def lose_every_disk_of_group_2(lab):
    lab.volume("create", "chip", group=2)
    ann = lab.client("ann")
    ann.plain("echo a >a; echo b >chip/b")
    ahead(f"backup {lab.folder} file", lab.scratch)
    ann.daemon("stop")
    lab.server("4,5,6", "wipe")
    for number in 4, 5, 6:
        (data(lab, number) / "found").touch()
    lab.server("4,5,6", "start")
    await_spare(lab.folder / "server-4", 1)


@pytest.mark.lab(servers=6, groups=2, seconds=115)
def test_a_volume_whose_group_was_lost_can_be_restored_from_a_backup(lab):
    """A group that is founded again with no store has an empty one for each of its volumes, without a root."""
    lose_every_disk_of_group_2(lab)
    lab.volume("create", "chip", group=2, status=None)
    ahead(f"restore {lab.folder} file --volume chip --patience 15s", lab.scratch)
    assert fresh_client(lab, settings=HASTY).plain("cat a chip/b").output == "a\nb\n"
    ahead(f"backup {lab.folder} later", lab.scratch)


@pytest.mark.lab(seconds=115)
def test_a_single_server_keeps_its_volumes_when_it_becomes_a_cluster(lab):
    """The operator moves only `data/store`, which is the root volume. The others must not then be called served, since
    their only copy is on a server that is believed to be spare."""
    lab.volume("create", "chip")
    ann = lab.client("ann")
    ann.plain("echo a >a; echo b >chip/b")
    ann.daemon("stop")
    lab.server(1, "stop")
    site = lab.scratch / "site"
    ahead(f"cluster init {site} " + " ".join(spare_host(lab, number) for number in (1, 2, 3)))
    (data(lab, 1) / "store").rename(site / "server-1/data/store")
    with server(site, 1), server(site, 2), server(site, 3):
        time.sleep(8)
        status = ahead(f"cluster status {site}", status=None)
        if status.status == 0:
            assert ahead(f"fsck {site} --patience 10s", status=None).status == 0, status.output


@pytest.mark.lab(servers=2, groups=2, seconds=115)
def test_draining_a_server_whose_disk_is_not_mounted_loses_nothing(lab):
    """`group drain` is the obvious answer to a sick server. If it moved an empty store, the server would delete the true
    copy as obsolete once its disk was mounted again."""
    lab.volume("create", "chip", group=2)
    ann = lab.client("ann")
    ann.plain("echo precious >chip/f")
    ann.daemon("stop")
    lab.server(2, "stop")
    disk = data(lab, 2).rename(lab.scratch / "disk")
    data(lab, 2).mkdir()
    with server(lab.folder, 2):
        drain = lab.adopt(Job(f"{BIN}/ahead group drain {lab.folder} 2", lab.folder))
        ends_within(drain, 15)
    shutil.rmtree(data(lab, 2))
    disk.rename(data(lab, 2))
    lab.server(2, "start")
    time.sleep(3)
    assert lab.on_server_disk("precious"), re.findall("removing .*", lab.logs()["server-2"])
    assert fresh_client(lab, settings=HASTY).plain("cat chip/f").output == "precious\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_volume_without_its_folder_is_said_to_be_lost_until_that_is_back(lab):
    lab.volume("create", "chip", group=2)
    fresh_client(lab).plain("echo precious >chip/f")
    lab.server(2, "kill")
    disk = (data(lab, 2) / "volumes").rename(lab.scratch / "disk")
    (data(lab, 2) / "volumes-are-lost").touch()
    lab.server(2, "start")
    eventually(lambda: health(lab, 2) == "503 volume 1 is lost\n")
    assert "/chip is lost" in ahead(f"cluster status {lab.folder}", status=1).errors
    for words in "volume move DIR chip --group 1", "group drain DIR 2", "volume create DIR chip":
        assert "/chip is lost" in ahead(words.replace("DIR", str(lab.folder)), status=1).errors
    assert "No such file" not in fresh_client(lab, settings=HASTY).plain("cat chip/f", status=1).errors

    lab.server(2, "kill")
    shutil.rmtree(data(lab, 2) / "volumes")
    disk.rename(data(lab, 2) / "volumes"), (data(lab, 2) / "volumes-are-lost").touch()
    lab.server(2, "start")
    assert fresh_client(lab).plain("cat chip/f").output == "precious\n"


@pytest.mark.lab(servers=6, groups=2)
def test_a_lost_volume_is_restored_above_one_that_has_survived(lab):
    """It has been moved, so its log did not begin at the start. Another lost one is in no backup."""
    lab.volume("create", "projects", group=1)
    fresh_client(lab).plain("mkdir projects/live; echo old >projects/f")
    lab.volume("create", "projects/live/chip", group=1)
    lab.volume("move", "projects", group=2)
    ahead(f"backup {lab.folder} file", lab.scratch)
    lab.volume("create", "scratch", group=2)
    fresh_client(lab).plain("echo later >projects/live/chip/f")
    lab.server("4,5,6", "wipe")
    for number in 4, 5, 6:
        (data(lab, number) / "found").touch()
    lab.server("4,5,6", "start")
    eventually(lambda: all(health(lab, number).endswith("is lost\n") for number in (4, 5, 6)))

    ahead(f"restore {lab.folder} file --volume projects", lab.scratch)
    ahead(f"volume create {lab.folder} scratch --empty")
    work = "cat projects/f projects/live/chip/f | tee scratch/g; cd projects/live/chip; touch g; ls -a ..; chmod 755 .."
    assert fresh_client(lab).run(work).output == "old\nlater\n.\n..\nchip\n"
    ahead(f"cluster status {lab.folder}"), ahead(f"fsck {lab.folder}"), ahead(f"backup {lab.folder} later", lab.scratch)


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_single_server_becomes_a_cluster_with_all_its_volumes(lab, end):
    """ "Turn a single server into a cluster" in docs/operate/cluster.md."""
    lab.volume("create", "chip")
    ann = lab.client("ann")
    ann.plain("echo a >a; echo b >chip/b")
    ann.daemon("stop")
    lab.server(1, end)
    site = lab.scratch / "site"
    ahead(f"cluster init {site} " + " ".join(spare_host(lab, number) for number in (1, 2, 3)))
    for entry in data(lab, 1).iterdir():
        entry.rename(site / "server-2/data" / entry.name)
    with server(site, 1), server(site, 2), server(site, 3):
        await_spare(site, 1)
        eventually(lambda: spare_host(lab, 3) in ahead(f"group list {site}").output)
        ahead(f"fsck {site}"), ahead(f"cluster status {site}"), ahead(f"backup {site} file", lab.scratch)
    lab.server(1, "wipe"), (data(lab, 1) / "found").touch(), lab.server(1, "start")
    ahead(f"restore {lab.folder} file", lab.scratch)
    assert fresh_client(lab).plain("cat a chip/b").output == "a\nb\n"


def test_a_new_single_server_needs_no_further_step_and_is_founded_once(lab):
    site = lab.scratch / "site"
    ahead(f"cluster init {site} {spare_host(lab, 1)}")
    with server(site, 1):
        ahead(f"fsck {site}")
    assert not (site / "server-1/data/found").exists()
    shutil.rmtree(site / "server-1/data")
    assert "is its disk mounted?" in ahead(f"server --config {site}/server-1/server.toml", status=1).errors


@pytest.mark.lab(servers=3)
def test_a_store_that_turns_up_is_preferred_to_a_lost_volumes_longer_one(lab):
    def entries():
        pages = (urllib.request.urlopen(f"http://{lab.server_config(number)['metrics']}/metrics").read() for number in (1, 2, 3))
        return max(int(re.search(rb'log_position{volume="1"} (\d+)', page)[1]) for page in pages)

    def found_again():
        for number in 1, 2, 3:
            shutil.rmtree(data(lab, number) / "cluster"), shutil.rmtree(data(lab, number) / "log-links", ignore_errors=True)
            (data(lab, number) / "found").touch(), (data(lab, number) / "volumes-are-lost").touch()
        lab.server("all", "start")
        await_spare(lab.folder, 1)
        admit_users(lab)

    lab.volume("create", "chip")
    fresh_client(lab).plain("echo precious >chip/f")
    await_spare(lab.folder, 1)
    true_entries = entries()
    lab.server("all", "stop")
    disk = (data(lab, 1) / "volumes").rename(lab.scratch / "disk")
    for number in 2, 3:
        shutil.rmtree(data(lab, number) / "volumes")
    found_again()
    for serial in range(true_entries + 3):  # each is an entry in every volume
        ahead(f"user revoke {lab.folder} {7000000000000000000 + serial} --unlisted")
    assert entries() > true_entries

    lab.server("all", "stop")
    shutil.rmtree(data(lab, 1) / "volumes")
    disk.rename(data(lab, 1) / "volumes")
    found_again()
    assert fresh_client(lab, settings=HASTY).plain("cat chip/f").output == "precious\n"


@pytest.mark.lab(servers=3)
def test_a_lost_volume_can_be_restored_after_a_further_founding(lab):
    """By then its stores have entries, but no root. No log may begin after those, since nobody would have a store for it."""
    def found_again():
        for number in 1, 2, 3:
            shutil.rmtree(data(lab, number) / "cluster"), shutil.rmtree(data(lab, number) / "log-links", ignore_errors=True)
            (data(lab, number) / "found").touch(), (data(lab, number) / "volumes-are-lost").touch()
        lab.server("all", "start")
        admit_users(lab)
        eventually(lambda: all(health(lab, number).endswith("is lost\n") for number in (1, 2, 3)))

    lab.volume("create", "chip")
    fresh_client(lab).plain("echo precious >chip/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    lab.server("all", "stop")
    for number in 1, 2, 3:
        shutil.rmtree(data(lab, number) / "volumes")
    found_again()
    ahead(f"user revoke {lab.folder} 7000000000000000000 --unlisted")  # an entry in every volume
    lab.server("all", "stop")
    found_again()
    ahead(f"restore {lab.folder} file --volume chip --patience 15s", lab.scratch)
    assert fresh_client(lab, settings=HASTY).plain("cat chip/f").output == "precious\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_half_made_volume_whose_folder_has_been_removed_does_not_make_its_server_unwell(lab):
    """Its ghost of that folder can never match again."""
    root = lab.client("root", user="0:0")
    root.plain("mkdir teams")
    lab.server(2, "stop")
    making = lab.adopt(Job(f"exec {BIN}/ahead volume create {lab.folder} teams/board --group 2 --patience 200s", "."))
    eventually(lambda: "no answer from the servers of volume 1" in making.errors)
    root.plain("mkdir teams/board; : >teams/board/f")
    lab.server(2, "start")
    making.finish(1)
    root.plain("rm -r teams")
    lab.server(2, "stop"), lab.server(2, "start")
    eventually(lambda: "keeps users out of /teams/board" in lab.logs()["server-2"] and lab.volumes()["/teams/board"]["sequencer"])
    assert health(lab, 2) == "sequencer\n"
