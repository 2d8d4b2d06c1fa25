"""Group 1 gives out no number that a silent group may know of, and what is left when nobody who is up knows of that group."""
import contextlib

import pytest
from harness import ahead, eventually, local
from harness.rigs.cluster import await_spare, data, fresh_client, server, spare_host, vouch
from harness.rigs.lost_disks import copy_first_disk, is_refused_for_a_silent_group


@pytest.mark.lab(servers=6, groups=2, seconds=170)
def test_a_volume_is_served_again_though_the_operator_vouched_for_old_disks_of_a_cluster(lab):
    lab.volume("create", "chip", group=1)
    await_spare(lab.folder / "server-1", 1)
    lab.server(3, "stop")
    lab.server(1, "stop"), local(f"cp -a {data(lab, 1)} copy", lab.scratch), lab.server(1, "start")
    vouch(lab, 1)
    lab.volume("create", "board", group=2)
    fresh_client(lab).plain("echo saved >board/f")
    lab.server("all", "kill")
    local(f"rm -r {data(lab, 1)}; mv copy {data(lab, 1)}", lab.scratch)
    for number in 1, 3:
        (data(lab, number) / "vouch").touch()
    lab.server("1,3", "start")
    assert is_refused_for_a_silent_group(lab, f"volume create {lab.folder} other --group 1")
    lab.server("4,5,6", "start")
    eventually(lambda: "/board" in lab.volumes())
    assert "had lost its name" in lab.volume("create", "board").output
    assert fresh_client(lab).plain("cat board/f").output == "saved\n"


@pytest.mark.lab(servers=2, groups=2)
def test_volumes_and_groups_are_made_while_a_group_that_has_been_heard_is_down(lab):
    lab.server(1, "stop"), lab.server(1, "start")
    lab.volume("create", "chip", group=1)
    lab.server(2, "kill")
    lab.volume("create", "board", group=1)
    ahead(f"group add {lab.folder} {spare_host(lab, 0)}"), ahead(f"group add {lab.folder} {spare_host(lab, 1)}")


@pytest.mark.lab(servers=2, groups=2, seconds=170)
def test_a_group_that_is_gone_for_good_is_written_off_and_its_volumes_are_restored(lab):
    lab.volume("create", "chip", group=2), lab.volume("create", "chip/rtl", group=1)
    fresh_client(lab).plain("echo saved | tee chip/f >chip/rtl/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    assert "answers" in ahead(f"group remove {lab.folder} 2 --lost", status=1).errors
    lab.server("all", "kill"), lab.server(1, "start")
    assert is_refused_for_a_silent_group(lab, f"group add {lab.folder} {spare_host(lab, 0)}")
    assert "it still has /chip" in ahead(f"group remove {lab.folder} 2", status=1).errors
    ahead(f"group remove {lab.folder} 2 --lost")
    eventually(lambda: lab.volumes()["/chip"]["state"].startswith("lost"))
    ahead(f"restore {lab.folder} file --volume chip", lab.scratch)
    lab.volume("create", "board")
    assert fresh_client(lab).plain("cat chip/f chip/rtl/f").output == "saved\n" * 2
    ahead(f"fsck {lab.folder}")


def go_back_to_before_group_2(lab, lost_work):
    """Returns a copy of the cluster's folder from that time. Group 2 is down."""
    lab.volume("create", "chip")
    fresh_client(lab).plain("echo old >chip/f")
    copy_first_disk(lab)
    folder = lab.scratch / "folder"
    local(f"mkdir {folder}; cp -a --parents authority addresses server-1/server.toml {folder}", lab.folder)
    ahead(f"group add {lab.folder} {spare_host(lab, 0)}")
    with server(lab.folder, 2):
        lost_work()
        eventually(lambda: len({(data(lab, number) / "volumes/table").read_bytes() for number in (1, 2)}) == 1)
    lab.server(1, "kill")
    local(f"rm -r {data(lab, 1)}; mv copy {data(lab, 1)}", lab.scratch)
    lab.server(1, "start")
    return folder


def roaming_client(lab, **options):
    return fresh_client(lab, settings=["discover_servers = true"], **options)


def test_a_disk_from_before_a_group_was_added_serves_a_volume_that_has_moved_there_and_sets_its_copy_aside(lab):
    """Group 1's only disk has lost saved changes, and nobody who is up knows of group 2."""
    go_back_to_before_group_2(lab, lambda: (lab.volume("move", "chip", group=2), roaming_client(lab).plain("echo moved >chip/f")))
    assert fresh_client(lab).plain("cat chip/f; echo meanwhile >chip/f").output == "old\n"
    with server(lab.folder, 2):
        aside = eventually(lambda: list(data(lab, 1).glob("volumes/set-aside-volume-1-0-*")))
        assert roaming_client(lab).plain("cat chip/f").output == "moved\n"
    assert local(f"grep -rl meanwhile {aside[0]}").output


def test_only_a_folder_from_before_that_group_too_gives_out_a_number_again_and_the_older_volume_keeps_its_store(lab):
    def lost_work():
        lab.volume("create", "board", group=2)
        roaming_client(lab).plain("echo earlier >board/f")

    folder = go_back_to_before_group_2(lab, lost_work)
    assert "has forgotten group 2" in ahead(f"volume create {lab.folder} other --patience 2s", status=1).errors
    assert "is volume 2" in ahead(f"volume create {folder} other").output
    fresh_client(lab).plain("echo later >other/f")
    with server(lab.folder, 2):
        eventually(lambda: "Group 2" in ahead(f"group list {lab.folder}").output)
        assert list(lab.volumes()) == ["/", "/chip", "/other"]
        assert roaming_client(lab).plain("cat other/f").output == "later\n"
    assert local(f"grep -rl earlier {data(lab, 2)}/volumes/volume-2-0").output


@contextlib.contextmanager
def board_made_twice(lab, *lost_volumes):
    """Each of those is a path and its options. The new /board takes the number of /filler, and the path of volume 3."""
    def lost_work():
        for words in "filler --group 2", *lost_volumes:
            ahead(f"volume create {lab.folder} {words}")
        roaming_client(lab, user="0:0").plain("for path in board board/rtl; do [ ! -d $path ] || echo before >$path/f; done")

    ahead(f"volume create {go_back_to_before_group_2(lab, lost_work)} board --mode 777")
    fresh_client(lab).plain("echo since >board/f")
    with server(lab.folder, 2):
        eventually(lambda: "/board.found-3" in lab.volumes())
        yield


def test_a_volume_of_the_lost_time_comes_back_beside_one_that_has_taken_its_path_and_keeps_its_wall(lab):
    owned = "--group 2 --owner 1001:1001"
    with board_made_twice(lab, f"board {owned} --mode 700", f"board/rtl {owned} --mode 755"):
        assert "had lost its name" in lab.volume("create", "board.found-3").output
        assert roaming_client(lab, user="1003:1003").plain("cat board*/rtl/f", status=None).output == ""
        owner = roaming_client(lab, user="1001:1001")
        seen = owner.run("cat board/f board.found-3/{,rtl/}f | tee board/g board.found-3/rtl/g")
        assert seen.output == "since\nbefore\nbefore\n"
        ahead(f"fsck {lab.folder}"), ahead(f"backup {lab.folder} file", lab.scratch)


def test_a_volume_that_the_first_group_lost_and_has_made_again_does_not_come_back_as_lost(lab):
    with board_made_twice(lab, "board --group 1", "board/rtl --group 1", "tools --group 2"):
        lab.volume("create", "tools")
        ahead(f"backup {lab.folder} file", lab.scratch)


def test_a_backup_says_how_to_give_up_a_lost_volume_whose_path_is_in_no_backup(lab):
    """It lies in a volume that has outlived group 1, and comes back under another name."""
    with board_made_twice(lab, "board --group 2", "board/rtl --group 1", "tools --group 2"):
        lab.volume("create", "tools"), lab.volume("create", "board.found-3")
        assert "volume create --empty" in ahead(f"backup {lab.folder} file", lab.scratch, status=1).errors
        ahead(f"volume create {lab.folder} board.found-3/rtl --empty")
        ahead(f"backup {lab.folder} file", lab.scratch)
