"""Restores that meet volumes which have survived, or are lost meanwhile."""
import pytest
from harness import BIN, Job, Lab, ahead, eventually, local
from harness.rigs.backup import lose_disk
from harness.rigs.cluster import data, log, spare_host
from harness.rigs.operator import HASTY


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("way", ["restore --volume /", "restore", "volume create"])
def test_a_volume_within_another_survivor_works_after_the_root_volume_was_lost(lab, way):
    """The backup is older than the two survivors."""
    lab.volume("create", "tools", group=1)
    ahead(f"backup {lab.folder} file", lab.scratch)
    for path in "projects", "projects/chip":
        lab.volume("create", path, group=2)
    ann = lab.client("ann")
    ann.plain("echo kept | tee projects/f projects/chip/f")
    ann.daemon("stop")
    lose_disk(lab, 1)
    eventually(lambda: lab.volumes()["/projects/chip"]["sequencer"] and lab.volumes()["/tools"]["sequencer"])
    if way == "volume create":
        lab.volume("create", "projects --empty")  # which gives up the root's files, and not its own
    else:
        ahead(way.replace("restore", f"restore {lab.folder} file"), lab.scratch)
    bob = lab.client("bob", settings=HASTY)
    for how in bob.plain, bob.run:
        assert how("cat projects/f projects/chip/f | tee projects/chip/g").output == "kept\nkept\n"


@pytest.mark.lab(servers=3, groups=3)
@pytest.mark.parametrize("given_up", [False, True])
def test_a_resumed_restore_fills_a_volume_that_has_been_lost_since_it_began(lab, given_up):
    lab.volume("create", "board", group=2)
    lab.volume("create", "chip", group=3)
    lab.client("ann").plain("echo kept | tee board/f chip/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=3, groups=3) as new:
        new.server(3, "stop")
        eventually(lambda: ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1) and "/chip" in new.volumes())
        new.server(3, "start")
        lose_disk(new, 2)
        if given_up:
            ahead(f"volume create {new.folder} board --empty")
        ahead(f"restore {new.folder} file", lab.scratch)
        assert new.client("ann").plain("cat board/f chip/f").output == "kept\nkept\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_restore_revokes_in_the_whole_share(lab):
    lab.volume("create", "chip", group=2)
    for name in "leaver", "alice":
        ahead(f"user revoke {lab.folder} {name} --unlisted")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=3, groups=3) as new:
        leaver = new.client("leaver", settings=["patience = '3s'"])
        ahead(f"restore {new.folder} file", lab.scratch)
        assert local(f"echo in >{leaver.mount}/f", status=None).status != 0
        eventually(lambda: b"leaver" in (data(new, 3) / "volumes/table").read_bytes(), 20)
        ahead(f"user add {new.folder} alice --ids 1002:1002", new.scratch)
        assert "revoked" not in ahead("doctor --config alice/client.toml", new.scratch, status=None).output


@pytest.mark.lab(servers=3, groups=3)
def test_an_interrupted_restore_of_one_volume_names_the_survivors_in_it(lab):
    lab.volume("create", "projects", group=2)
    lab.volume("create", "projects/chip", group=3)
    ann = lab.client("ann")
    ann.plain("echo kept | tee projects/f projects/chip/f")
    ann.daemon("stop")
    ahead(f"backup {lab.folder} file", lab.scratch)
    lose_disk(lab, 2)
    lab.server(3, "pause")
    restore = f"restore {lab.folder} file --volume projects"
    job = lab.adopt(Job(f"exec {BIN}/ahead {restore} --without-group 3", lab.scratch))
    eventually(lambda: "no answer from the servers of volume 2" in job.errors)
    job.kill()
    lab.server(3, "resume")
    assert "had lost its name" in ahead(restore, lab.scratch, status=1).output
    assert lab.client("bob").plain("cat projects/f projects/chip/f").output == "kept\nkept\n"


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("command", ["restore {} file --volume /", "volume create {} board --group 1 --empty", "group add {} 127.0.0.1:9"])
def test_commands_wait_for_a_group_that_the_first_has_forgotten(lab, command):
    """Or else they would pass over its volumes, or give their numbers, or its own, to others."""
    lab.volume("create", "chip", group=2)
    ann = lab.client("ann")
    ann.plain("echo kept >chip/f")
    ann.daemon("stop")
    ahead(f"backup {lab.folder} file", lab.scratch)
    lab.server(2, "stop")
    lose_disk(lab, 1)
    job = lab.adopt(Job(f"exec {BIN}/ahead {command.format(lab.folder)}", lab.scratch))
    eventually(lambda: "has forgotten group 2" in job.errors, 20)
    lab.server(2, "start")
    job.finish()
    if "restore" not in command:
        lab.volume("create", "chip --empty")
    assert lab.client("bob").plain("cat chip/f").output == "kept\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_restore_does_not_wait_for_a_group_that_has_lost_its_disk_too(lab):
    ann = lab.client("ann")
    ann.plain("echo kept >f")
    ann.daemon("stop")
    ahead(f"backup {lab.folder} file", lab.scratch)
    lab.server("all", "stop")
    lose_disk(lab, 1), lose_disk(lab, 2)
    ahead(f"restore {lab.folder} file --patience 20s", lab.scratch)
    assert lab.client("bob").plain("cat f").output == "kept\n"


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("command", ["create {} chip before-restore", "schedule {} chip daily --every 1d --keep 7"])
def test_a_snapshot_of_a_lost_volume_does_not_spoil_its_restore(lab, command):
    lab.volume("create", "chip", group=2)
    ann = lab.client("ann")
    ann.plain("echo kept >chip/f")
    ann.daemon("stop")
    ahead(f"backup {lab.folder} file", lab.scratch)
    lose_disk(lab, 2)
    assert "/chip is lost" in ahead("snapshot " + command.format(lab.folder), status=1).errors
    ahead(f"restore {lab.folder} file --volume chip", lab.scratch)
    assert lab.client("bob", settings=HASTY).plain("ls chip; cat chip/f").output == "f\nkept\n"
    ahead(f"fsck {lab.folder}")


@pytest.mark.lab(servers=3, groups=3)
@pytest.mark.parametrize("target", ["up", "down"])
def test_a_move_does_not_go_on_from_a_copy_of_another_history(lab, target):
    lab.volume("create", "chip", group=2)
    ann = lab.client("ann")
    ann.plain("echo first >chip/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    ann.plain("for i in $(seq 10); do echo lost >chip/lost$i; done")
    ann.daemon("stop")

    # The mover is kept from finishing, which stands for a move that takes hours.
    lab.server(2, "pause")
    move = lab.adopt(Job(f"exec {BIN}/ahead volume move {lab.folder} chip --group 3", "."))
    eventually(lambda: "is moving here" in log(lab, 3))
    move.kill()
    lab.server(1, "stop"), lab.server(2, "resume")
    eventually(lambda: any(data(lab, 3).glob("volumes/volume-*/store")))
    if target == "down":
        lab.server(3, "stop")

    lose_disk(lab, 2)
    (data(lab, 1) / "vouch").touch()
    lab.server(1, "start")
    eventually(lambda: "lost" in lab.volumes().get("/chip", {"state": ""})["state"])  # Only the wiped server may answer at first.
    ahead(f"restore {lab.folder} file --volume chip", lab.scratch)
    lab.client("bob").plain("for i in $(seq 60); do echo saved >chip/new$i; done")

    lab.server(3, "start")
    lab.volume("move", "chip", group=3)
    found = lab.client("cy", settings=HASTY).plain("cd chip; grep . *").output.split()
    assert set(found) == {"f:first"} | {f"new{i}:saved" for i in range(1, 61)}
    ahead(f"fsck {lab.folder}")


@pytest.mark.lab(servers=2, groups=2)
def test_no_backup_is_made_of_a_share_whose_restore_stopped_between_volumes(lab):
    lab.volume("create", "chip", group=2)
    lab.client("root", user="0:0").plain("echo kept >chip/f; chmod 700 .")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=2, groups=2) as new:
        ahead(f"user add {new.folder} tape --backup", lab.scratch)
        new.server(2, "stop")
        eventually(lambda: ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1) and "/chip" in new.volumes())
        new.server(2, "start")
        assert "half restored" in ahead(f"backup {new.folder} next", lab.scratch, status=1).errors
        ahead(f"snapshot create {new.folder} / during")
        ahead(f"restore {new.folder} file", lab.scratch)
        ahead(f"snapshot create {new.folder} chip after")
        assert "half restored" in ahead("backup tape next --snapshot during", lab.scratch, status=1).errors
        ahead(f"snapshot create {new.folder} / after")
        ahead("backup tape next", lab.scratch)


def test_no_backup_is_made_of_a_snapshot_of_a_half_restored_volume(lab):
    """The folder stands for that of a restore, which would have to be killed at just the right time."""
    root = lab.client("root", user="0:0")
    root.plain("mkdir -m 700 .ahead-restore; touch .ahead-restore/saved-1")
    ahead(f"snapshot create {lab.folder} / during")
    root.plain("rm -r .ahead-restore")
    ahead(f"user add {lab.folder} tape --backup", lab.scratch)
    assert "half restored" in ahead("backup tape next --snapshot during", lab.scratch, status=1).errors


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("mode", [755, 700])
def test_a_volume_whose_record_of_progress_was_removed_is_not_taken_for_done(lab, mode):
    """Unless the backup has its root closed too, the operator has cleared it as it was while it was being filled."""
    lab.volume("create", "board", group=1), lab.volume("create", "chip", group=2)
    lab.client("root", user="0:0").plain(f"echo kept >board/f; chown 0 board; chmod {mode} board")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=2, groups=2) as new:
        new.server(2, "stop")
        eventually(lambda: ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1) and "/chip" in new.volumes())
        new.server(2, "start")
        root = new.client("root", user="0:0")
        if mode == 755:
            root.plain("rm board/f; chmod 700 board")
        ahead(f"restore {new.folder} file", lab.scratch)
        assert root.plain("stat -c %a board; cat board/f").output == f"{mode}\nkept\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_restore_that_was_refused_works_once_the_place_has_been_cleared(lab):
    """The name of the survivor could not be cleared away."""
    lab.volume("create", "chip", group=2)
    ann = lab.client("ann")
    ann.plain("echo kept | tee f chip/f")
    ann.daemon("stop")
    ahead(f"backup {lab.folder} file", lab.scratch)
    eventually(lambda: len({(data(lab, number) / "volumes/table").read_bytes() for number in (1, 2)}) == 1)
    lose_disk(lab, 1)
    root = lab.client("root", user="0:0")
    root.plain("touch stray")
    assert "not empty" in ahead(f"restore {lab.folder} file --volume /", lab.scratch, status=1).errors
    root.plain("rm stray")
    ahead(f"restore {lab.folder} file --volume /", lab.scratch)
    assert lab.client("bob").plain("cat f chip/f").output == "kept\nkept\n"


@pytest.mark.lab(servers=9, groups=3, settings=["threads = 2"])
def test_a_blank_group_that_has_taken_the_new_table_holds_up_no_command(lab):
    lab.server("all", "stop")
    lab.server("all", "wipe")
    for server in range(1, 10):
        (data(lab, server) / "found").touch()
    lab.server("all", "start")
    ahead(f"group add {lab.folder} {spare_host(lab, 0)}")
    eventually((data(lab, 7) / "volumes/table").exists)
    ahead(f"volume create {lab.folder} board --group 1 --patience 15s")


@pytest.mark.lab(servers=3, groups=3)
@pytest.mark.parametrize("way", ["restore --volume /", "volume create"])
def test_a_nested_survivor_works_though_no_table_says_that_it_was_finished(lab, way):
    """The survivors get an earlier table back, as if group 1 had died before they heard."""
    ahead(f"backup {lab.folder} file", lab.scratch)
    lab.volume("create", "projects", group=2)
    lab.server(3, "stop")
    eventually(lambda: ahead(f"volume create {lab.folder} projects/chip --group 3 --patience 2s", status=1) and "/projects/chip" in lab.volumes())
    half_made = eventually(lambda: b"projects/chip" in (saved := (data(lab, 2) / "volumes/table").read_bytes()) and saved)
    lab.server(3, "start")
    lab.volume("create", "projects/chip", group=3)
    ann = lab.client("ann")
    ann.plain("echo kept >projects/chip/f")
    ann.daemon("stop")
    lab.server("all", "stop")
    for server in 2, 3:
        (data(lab, server) / "volumes/table").write_bytes(half_made)
    lose_disk(lab, 1), lab.server("2,3", "start")
    if way == "volume create":
        lab.volume("create", "projects --empty")  # which gives up the root's files, and not its own
    else:
        ahead(f"restore {lab.folder} file --volume /", lab.scratch)
    assert lab.client("bob", settings=HASTY).plain("cat projects/chip/f").output == "kept\n"


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("changed", [False, True])
def test_a_restore_ends_though_a_finished_volume_was_closed_meanwhile(lab, changed):
    lab.volume("create", "board", group=1), lab.volume("create", "chip", group=2)
    lab.client("root", user="0:0").plain("echo kept >board/f; chown 0 board")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=2, groups=2) as new:
        new.server(2, "stop")
        eventually(lambda: ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1) and "/chip" in new.volumes())
        new.server(2, "start")
        root = new.client("root", user="0:0")
        root.plain("chmod 700 board")
        if changed:
            root.plain("touch board/new")
            assert "open it if the volume is whole" in ahead(f"restore {new.folder} file", lab.scratch, status=1).errors
            root.plain("chmod 755 board")
        ahead(f"restore {new.folder} file", lab.scratch)


@pytest.mark.lab(servers=3, groups=3)
def test_a_resumed_restore_does_not_silently_skip_a_volume_that_was_given_up_and_holds_another(lab):
    for path, group in ("board", 2), ("board/sub", 1), ("chip", 3):
        lab.volume("create", path, group=group)
    lab.client("ann").plain("echo kept >board/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=3, groups=3) as new:
        new.server(3, "stop")
        eventually(lambda: ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1) and "/chip" in new.volumes())
        new.server(3, "start")
        lose_disk(new, 2)
        ahead(f"volume create {new.folder} board --empty")
        if ahead(f"restore {new.folder} file", lab.scratch, status=None).status == 0:
            assert new.client("ann").plain("cat board/f", status=None).output == "kept\n"


@pytest.mark.lab(servers=3, groups=3)
def test_a_resumed_restore_fills_a_volume_that_was_given_up_and_used_once_that_is_empty_again(lab):
    lab.volume("create", "board", group=2), lab.volume("create", "chip", group=3)
    lab.client("ann").plain("echo kept | tee board/f chip/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=3, groups=3) as new:
        new.server(3, "stop")
        eventually(lambda: ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1) and "/chip" in new.volumes())
        new.server(3, "start")
        lose_disk(new, 2)
        ahead(f"volume create {new.folder} board --empty")
        root = new.client("root", user="0:0")
        root.plain("echo new >board/g")
        assert "/board: the volume is not empty" in ahead(f"restore {new.folder} file", lab.scratch, status=1).errors
        root.plain("mv board/g chip")
        ahead(f"restore {new.folder} file", lab.scratch)
        assert root.plain("cat board/f chip/f chip/g; ls -A").output == "kept\nkept\nnew\nboard\nchip\n"


def test_a_restore_of_one_volume_revokes_in_the_whole_share(lab):
    lab.volume("create", "chip")
    leaver = lab.client("leaver", settings=["patience = '3s'"])
    leaver.daemon("stop")
    ahead(f"user revoke {lab.folder} leaver --unlisted")
    ahead(f"backup {lab.folder} file", lab.scratch)
    lose_disk(lab, 1)
    leaver.daemon("start"), leaver.plain("echo in >before; rm before")
    ahead(f"restore {lab.folder} file --volume chip", lab.scratch)
    assert local(f"echo in >{leaver.mount}/f", status=None).status != 0
    eventually(lambda: b"leaver" in (data(lab, 1) / "volumes/table").read_bytes(), 20)


@pytest.mark.lab(servers=2, groups=2)
def test_a_volume_from_another_cluster_locks_out_no_namesake_of_its_leavers(lab):
    lab.volume("create", "chip", group=2)
    ahead(f"user revoke {lab.folder} alice --unlisted")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=2, groups=2) as live:
        alice = live.client("alice", settings=HASTY)
        ahead(f"restore {live.folder} file --volume chip", lab.scratch)
        alice.plain("echo mine | tee f >chip/f; sync f chip/f")


@pytest.mark.lab(servers=2, groups=2)
def test_a_lost_volume_is_restored_though_its_group_knows_only_servers_that_are_gone(lab):
    lab.volume("create", "chip", group=2)
    lab.client("ann").plain("echo kept >chip/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    config = lab.folder / "server-2/server.toml"
    config.write_text(config.read_text().replace(lab.server_config(1)["listen"], f"{spare_host(lab, 1)}:7440"))
    lose_disk(lab, 2)
    ahead(f"restore {lab.folder} file --volume chip --patience 20s", lab.scratch)
    assert lab.client("bob").plain("cat chip/f").output == "kept\n"


@pytest.mark.lab(servers=3, groups=3)
def test_a_resumed_restore_ends_though_a_lost_volume_has_come_back_from_another_backup(lab):
    lab.volume("create", "board", group=2), lab.volume("create", "chip", group=3)
    lab.client("ann").plain("echo kept | tee board/f chip/f")
    ahead(f"backup {lab.folder} file", lab.scratch), ahead(f"backup {lab.folder} second", lab.scratch)
    with Lab(servers=3, groups=3) as new:
        new.server(3, "stop")
        eventually(lambda: ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1) and "/chip" in new.volumes())
        new.server(3, "start")
        lose_disk(new, 2)
        ahead(f"restore {new.folder} second --volume board", lab.scratch)
        ahead(f"restore {new.folder} file", lab.scratch)
        assert new.client("ann").plain("cat board/f chip/f; ls -A").output == "kept\nkept\nboard\nchip\n"
