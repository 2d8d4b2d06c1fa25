"""Group 1 has lost its disk, and is restored beside a group 2 that has lost nothing."""
import pytest
from harness import ahead
from harness.controls import trigger
from harness.rigs.backup import back_up, bob_reads, lose_group_1

pytestmark = pytest.mark.lab(servers=2, groups=2)


def restore(lab, options="", status=None):
    return ahead(f"restore {lab.folder} sunday {options}", lab.scratch, status)


@trigger("closed_after_the_backup")
def test_a_restore_does_not_open_the_way_to_a_survivor(lab, case):
    """P89, P90. Bob could never read that file, and it is in no backup."""
    root = back_up(lab)
    root.plain("chmod 700 teams")
    if case == "control":
        ahead(f"backup {lab.folder} sunday", lab.scratch)
    root.plain("umask 022; echo secret >teams/chip/prices")
    lose_group_1(lab, root)
    restore(lab)
    assert bob_reads(lab, "readme teams/chip/prices") == "old\n"


@pytest.mark.parametrize("closing", ["chmod 700 archive", "chown 0:7 archive/a; chmod 750 archive/a"])
def test_each_folder_above_a_young_survivor_stays_closed(lab, closing):
    """P89, P90. The backup has those folders, and not the volume."""
    root = lab.client("root", user="0:0")
    root.plain("umask 022; mkdir -p archive/a")
    ahead(f"backup {lab.folder} sunday", lab.scratch)
    lab.volume("create", "tools", group=1), lab.volume("create", "archive/a/chip --mode 755", group=2)
    root.plain(f"{closing}; umask 022; echo secret >archive/a/chip/prices")
    lose_group_1(lab, root)
    restore(lab, status=0)
    assert lab.client("admin", user="0:0").plain("cat archive/a/chip/prices").output == "secret\n"
    assert "Permission denied" in lab.client("bob", user="1002:1002").plain("cat archive/a/chip/prices", status=1).errors


@trigger("empty")
def test_a_survivor_that_has_been_emptied_and_closed_is_kept_as_it_is(lab, case):
    """P12, P85. The removal and the chmod were saved on disks that are still there."""
    root = back_up(lab)
    root.plain("rm teams/chip/plan; chmod 700 teams/chip" + "; echo >teams/chip/note" * (case == "control"))
    lose_group_1(lab, root)
    restore(lab)
    assert bob_reads(lab, "readme teams/chip/plan") == "old\n"


@trigger("survivor", "lost")
def test_a_volume_that_was_renamed_since_the_backup_is_there_once(lab, case):
    """P134, P232. The table, which group 2 has kept, has it under its number."""
    root = back_up(lab)
    if case != "control":
        lab.volume("rename", "teams/chip teams/cpu" if case == "survivor" else "tools kits")
    lose_group_1(lab, root)
    restore(lab)
    assert sorted(one["volume"] for one in lab.volumes().values()) == [0, 1, 2]
    ahead(f"backup {lab.folder} monday", lab.scratch)


@trigger("times_kept")
def test_a_restore_ends_though_a_tree_was_copied_to_a_survivors_root(lab, case):
    """P85. `cp -a` gives that root another time of access."""
    root = back_up(lab)
    tree = lab.scratch / "tree"
    root.plain(f"mkdir {tree}; echo new >{tree}/alu; cp {'-r' if case == 'control' else '-a'} {tree}/. teams/chip")
    lose_group_1(lab, root)
    restore(lab), restore(lab)
    ahead(f"backup {lab.folder} monday", lab.scratch)


@trigger("volume_first")
def test_the_root_volume_is_restored_after_the_one_that_was_called_lost(lab, case):
    """P83. `ahead volume list` and recovery.md both name the first command, and call the root volume served."""
    lose_group_1(lab, back_up(lab))
    if case != "control":
        restore(lab, "--volume tools")
    restore(lab), restore(lab, "--volume /")
    assert bob_reads(lab, "readme tools/cc teams/chip/plan") == "old\n" * 3


def test_a_volume_follows_a_root_that_held_nothing_else(lab):
    """P83. That root is as empty after its restore as before."""
    root = lab.client("root", user="0:0")
    lab.volume("create", "tools --mode 755", group=1)
    root.plain("umask 022; echo old >tools/cc")
    ahead(f"backup {lab.folder} sunday", lab.scratch)
    lose_group_1(lab, root)
    assert "root volume has been lost" in restore(lab, "--volume tools", status=1).errors
    restore(lab, "--volume /", status=0), restore(lab, "--volume tools", status=0)
    assert bob_reads(lab, "tools/cc") == "old\n"


def test_a_lost_root_is_called_lost_and_takes_no_name_unasked(lab):
    """P294. A name would bar its restore."""
    lose_group_1(lab, back_up(lab))
    assert lab.volumes()["/"]["state"].startswith("lost")
    for path in "scratch", "tools":
        assert "root volume has been lost" in ahead(f"volume create {lab.folder} {path}", status=1).errors
    restore(lab)
    assert lab.volumes()["/"]["state"] == "served"
    assert bob_reads(lab, "readme tools/cc teams/chip/plan") == "old\n" * 3


def test_volumes_that_have_swapped_names_keep_them(lab):
    """P134."""
    root = back_up(lab)
    lab.volume("create", "kits --mode 755", group=1)
    root.plain("umask 022; echo kit >kits/cc")
    ahead(f"backup {lab.folder} sunday", lab.scratch)
    for paths in "tools spare", "kits tools", "spare kits":
        lab.volume("rename", paths)
    lose_group_1(lab, root)
    restore(lab)
    assert bob_reads(lab, "tools/cc kits/cc") == "kit\nold\n"


@pytest.mark.parametrize("answer, paths", [("--same 2", ["/", "/kits", "/teams/chip"]),
                                           ("--other 2", ["/", "/kits", "/teams/chip", "/tools"])])
def test_a_restore_asks_about_a_renamed_volume_that_it_cannot_place(lab, answer, paths):
    """P134. After the first restore no volume has the id of the backup's share any more."""
    root = back_up(lab)
    lose_group_1(lab, root), restore(lab)
    lab.volume("rename", "tools kits")
    root.daemon("start"), lose_group_1(lab, root)
    assert "give --same 2" in restore(lab, status=1).errors
    assert lab.volumes()["/"]["state"].startswith("lost")
    assert "All the rest is done" in restore(lab, answer, status=1).errors
    assert sorted(lab.volumes()) == paths
    assert bob_reads(lab, "kits/cc" if "same" in answer else "tools/cc") == "old\n"


def test_a_restore_ends_beside_a_survivor_of_an_earlier_restore(lab):
    """P85. That one has neither the backup's share id nor its times."""
    root = back_up(lab)
    lose_group_1(lab, root), restore(lab)
    root.daemon("start"), root.plain("touch teams/chip; echo new >teams/chip/plan")
    lose_group_1(lab, root)
    assert "All the rest is done" in restore(lab, status=1).errors
    assert bob_reads(lab, "tools/cc teams/chip/plan") == "old\nnew\n"
    ahead(f"backup {lab.folder} monday", lab.scratch)


@pytest.mark.parametrize("then", ["start it", "go without"])
def test_a_restore_stops_while_a_survivors_group_is_down(lab, then):
    """P89, P90. Only that group knows that the folder above has been closed."""
    root = back_up(lab)
    root.plain("chmod 700 teams; umask 022; echo secret >teams/chip/prices")
    lose_group_1(lab, root)
    lab.server(2, "stop")
    assert "--without-group 2" in restore(lab, "--volume / --patience 2s", status=1).errors
    if then == "go without":
        assert "backup's rights" in restore(lab, "--volume / --patience 2s --without-group 2", status=0).errors
        assert bob_reads(lab, "readme") == "old\n"
    else:
        lab.server(2, "start"), restore(lab)
        assert bob_reads(lab, "readme teams/chip/prices") == "old\n"
