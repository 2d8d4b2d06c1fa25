"""Upgrades: from what 0.1 and format version 7 left on disk, and one server at a time to a later release. See docs/operate/upgrades.md."""
import re
import subprocess

import pytest
from harness import BIN, ROOT, Client, Job, eventually, local, next_release
from harness.rigs.cluster import ahead, await_spare, fresh_client, load, log
from harness.rigs.releases import DESCRIBE, RELEASES
from harness.writer import Writer

VERSION = int(re.search(r"kNewestVersion = (\d+)", (ROOT / "src/wire/protocol/version.h").read_text())[1])


def check_holds_what_was_filled(lab):
    local(f"mkdir model; cd model; sh {RELEASES}/fill.sh", lab.scratch)
    client = lab.client("client", user="1001:1001")
    assert client.plain(DESCRIBE).output == local(DESCRIBE, lab.scratch / "model").output
    assert client.plain("stat -c %u:%g project/private").output == "1001:1001\n"
    client.run("echo more >>project/rtl/long; mv project/rtl/f1 project/moved; rm project/twin")
    assert fresh_client(lab, user="1001:1001").plain("tail -1 project/link; cat project/moved").output == "more\n1\n"
    return client


def test_a_store_and_log_from_0_1_open_with_everything_in_them(lab):
    lab.server(1, "wipe")
    local(f"tar -xf {RELEASES}/0.1.tar.xz --no-same-owner data", lab.folder / "server-1")
    lab.server(1, "start")
    client = check_holds_what_was_filled(lab)
    assert client.plain("cat late; rm x").output == "late\n"
    ahead("fsck", lab.folder)
    # The folder has no word of this revocation; only the old store has.
    (lab.folder / "authority/issued/7000000000000000001").write_text("7000000000000000001 gone 1002:1002 0 valid\n")
    assert re.search("gone .* revoked", ahead("user", "list", lab.folder))


def test_a_backup_from_0_1_is_restored_though_it_holds_a_symlink_to_a_nul(lab):
    local(f"tar -xf {RELEASES}/0.1.tar.xz --no-same-owner backup", lab.scratch)
    assert "Left out the symlink 'x'" in ahead("restore", lab.folder, lab.scratch / "backup")
    check_holds_what_was_filled(lab)
    ahead("fsck", lab.folder)
    assert "a backup from 0.1" in ahead("backup", lab.folder, lab.scratch / "backup", status=1)


def test_a_store_log_and_cache_from_version_7_open_with_everything_in_them(lab):
    client = lab.client("earlier", user="1001:1001")
    client.daemon("stop")
    lab.server(1, "wipe")
    local(f"tar -xf {RELEASES}/version-7.tar.xz --no-same-owner data", lab.folder / "server-1")
    local(f"rm -r cache; tar -xf {RELEASES}/version-7.tar.xz --no-same-owner cache", client.folder / "state")
    lab.server(1, "start")
    client.daemon("start")
    assert client.plain("cat late note .snapshot/monday/note").output == "late\nafter\nbefore\n"
    check_holds_what_was_filled(lab)
    ahead("fsck", lab.folder)


def test_a_chain_of_backups_from_version_7_is_restored(lab):
    local(f"tar -xf {RELEASES}/version-7.tar.xz --no-same-owner full incremental", lab.scratch)
    ahead("restore", lab.folder, lab.scratch / "incremental")
    assert check_holds_what_was_filled(lab).plain("cat late chip/f").output == "late\none\ntwo\n"
    ahead("fsck", lab.folder)


@pytest.fixture(scope="module")
def next_programs():
    return next_release.build()


def cluster_version(lab):
    found = re.search(r"at version (\d+)", ahead("cluster", "status", lab.folder, status=None))
    return found and int(found[1])


def await_version(lab):
    """A new cluster is at earlier versions until its sequencer has heard from every server, and `status` lags behind that."""
    return eventually(lambda: cluster_version(lab) == VERSION and VERSION)


def has_new_rows(lab):
    return lab.on_server_disk(next_release.NEWS)


@pytest.mark.unsanitized
@pytest.mark.lab(servers=3, seconds=400)
def test_servers_are_upgraded_one_at_a_time_under_load(next_programs, lab):
    def next_lab(verb, *words):
        subprocess.run([next_programs / "ahead-lab", verb, lab.folder, *map(str, words)], check=True)

    def restart(server, upgraded):
        lab.server(server, "stop")
        next_lab("server", server, "start") if upgraded else lab.server(server, "start")
        await_spare(lab.folder, 1)
        work.goes_on()
        new_writer.goes_on()

    def lead(server, upgraded):
        while (leader := lab.leader()) != server:
            restart(leader, leader in upgraded)

    old_version = await_version(lab)
    with load(lab) as work:
        next_lab("client", "early", "--rtt", "10ms")
        new_writer = Writer(Client(lab, "early"), ahead=False, rest=0.04)

        # Old and new clients each work with an old and with a new sequencer, whose followers are of both kinds.
        restart(1, upgraded=True)
        restart(2, upgraded=True)
        eventually(lambda: f"moves to {old_version + 1} once every" in ahead("cluster", "status", lab.folder, status=None))
        for sequencer in 1, 3:
            lead(sequencer, upgraded={1, 2})
            work.goes_on()
            new_writer.goes_on()

        # Until the last one is new, nothing new is stored, and a server can go back.
        restart(1, upgraded=False)
        restart(3, upgraded=True)
        assert eventually(lambda: cluster_version(lab)) == old_version and not has_new_rows(lab)

        restart(1, upgraded=True)
        eventually(lambda: cluster_version(lab) == old_version + 1 and has_new_rows(lab))
        work.goes_on()

        # From then on the older release refuses to run, and harms nothing.
        lab.server(2, "stop")
        subprocess.run([BIN / "ahead-lab", "server", lab.folder, "2", "start"], capture_output=True)
        eventually(lambda: f"the cluster is at version {old_version + 1}" in log(lab, 2))
        restart(2, upgraded=True)

        new_writer.finish()
        new_writer.check(fresh_client(lab))
    ahead("fsck", lab.folder)


def upgrade(lab, programs, *servers):
    for server in servers:
        lab.server(server, "stop")
        subprocess.run([programs / "ahead-lab", "server", lab.folder, str(server), "start"], check=True)


@pytest.mark.unsanitized
@pytest.mark.lab(servers=2, groups=2)
def test_a_single_server_that_starts_takes_the_word_of_a_group_of_another_release(next_programs, lab):
    """That group does not say which table it has, unless that is newer than the one that it is asked about."""
    lab.volume("create", "chip", group=1)
    upgrade(lab, next_programs, 2)
    lab.server(1, "stop"), lab.server(1, "start")
    ahead("snapshot", "list", lab.folder, "chip", "--patience", "30s")


@pytest.mark.unsanitized
@pytest.mark.lab(servers=6, groups=2, seconds=400)
def test_a_move_waits_for_a_server_of_an_older_release_that_is_down(next_programs, lab):
    lab.volume("create", "chip", group=1)
    version = await_version(lab)
    for server in 1, 2, 3, 4, 5:
        upgrade(lab, next_programs, server)
        await_spare(lab.folder / f"server-{server}", 1)
    eventually(lambda: sum(log(lab, server).count(f"understands version {version + 1}") for server in (1, 2, 3)) >= 2)  # both volumes
    lab.server(6, "stop")
    move = lab.adopt(Job(f"exec {BIN}/ahead volume move {lab.folder} chip --group 2", "."))
    eventually(lambda: "its group is still at version" in move.errors or move.process.poll() is not None)
    assert move.process.poll() is None
    upgrade(lab, next_programs, 6)
    move.finish()
