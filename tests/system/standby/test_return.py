"""The old site returns as the standby: it exports what only it had, and keeps its stores."""
import subprocess

import pytest
from harness import ahead, eventually
from harness.lab import BIN
from harness.rigs.folders import found
from harness.rigs.standby import await_following, lines_of, named_as_lost, standby, sync, two_volumes

pytestmark = pytest.mark.lab(servers=2, groups=2, standby_rtt="10ms")
SHAPES = pytest.mark.parametrize("_", [pytest.param(0, id="single servers"),
                                       pytest.param(0, id="a group", marks=pytest.mark.lab(servers=3, groups=1))])
TREE = "find a b top -type f | sort | xargs cksum; find a b top | sort"


def own_stores(lab):
    """The volumes of which some server of the first site follows with the store that it had as the main site."""
    return {int(marker.parents[2].name.split("-")[1])
            for marker in found(lab, "server-*/data/**/mirror-*/copy-*/store/way-back")}


def exported(lab):
    return {str(path.relative_to(top)): path.read_bytes() for top in lab.folder.glob("server-*/data/lost-in-promotion-1/files")
            for path in top.rglob("*") if path.is_file()}


def lists_of(lab):
    return {line.split("\t")[0]: line.split("\t")[1:] for path in lab.folder.glob("server-*/data/lost-*/list")
            for line in path.read_text().splitlines()}


def lose_some_writes(lab, action="stop"):
    """Many small appends make the old site merge the patches that the log's last block had at the cut."""
    two_volumes(lab)
    office = lab.client("office")
    office.plain("mkdir top; for i in $(seq 40); do echo $i >>a/log; done; echo old | tee b/changed b/removed b/same >b/moved")
    sync(office)
    lab.site("main", "cut")
    office.plain("for i in $(seq 41 120); do echo $i >>a/log; done; echo lost >b/changed; rm b/removed; mv b/moved 'b/new\nline'")
    office.plain("mkdir top/deep; truncate -s 1M top/deep/sparse; echo end >>top/deep/sparse; ln -s /etc top/link")
    office.daemon("kill"), (office.folder / "state/receipts").unlink()
    lab.site("main", action)
    standby(lab, "promote --old-site-is-off")
    lab.site("main", "heal")
    later = lab.client("later")
    later.plain("echo new >b/changed; echo new >top/new")
    return later


def change_back(lab, client):
    before = client.plain(TREE).output
    assert "handed over all" in standby(lab, "promote").output
    assert lab.client("last").plain(TREE).output == before
    ahead(f"fsck {lab.folder}")


@SHAPES
@pytest.mark.parametrize("action", ["stop", "kill"])
def test_the_old_site_exports_what_only_it_had_and_goes_on_from_its_own_stores(lab, action, _):
    later = lose_some_writes(lab, action)
    lab.site("main", "follow")
    assert exported(lab) == {"a/log": "".join(f"{i}\n" for i in range(1, 121)).encode(), "b/changed": b"lost\n",
                             "b/new\nline": b"old\n",
                             "top/deep/sparse": bytes(1 << 20) + b"end\n"}
    assert named_as_lost(lab) == {"/a/log", "/b/changed", "/b/removed", "/b/moved", "/b/new\\012line", "/top/deep",
                                  "/top/deep/sparse", "/top/link"}
    assert "lost-in-promotion-1" in standby(lab, "lost").output
    listed = lists_of(lab)
    assert listed["/b/removed"] == ["removed"] and listed["/top/link"][::3] == ["symlink", "/etc"]
    later.plain("echo 41 >>a/log"), sync(later)
    assert own_stores(lab) == {0, 1, 2}
    change_back(lab, later)
    assert lines_of(later, "a/log") == 41


@SHAPES
def test_after_a_change_of_sites_the_old_one_copies_and_exports_nothing(lab, _):
    two_volumes(lab)
    office = lab.client("office")
    office.plain("mkdir top; seq 100000 | tee a/log >b/log")
    standby(lab, "promote")
    office.plain("seq 100001 200000 >>a/log; rm b/log")
    lab.site("main", "follow")
    sync(office)
    assert own_stores(lab) == {0, 1, 2}
    assert not found(lab, "server-*/data/lost-*") + found(lab, "server-*/data/**/set-aside*")
    change_back(lab, office)


def test_an_old_site_that_was_given_up_still_exports_and_then_copies(lab):
    later = lose_some_writes(lab)
    standby(lab, "remove")
    eventually(lambda: not found(lab, "standby/server-*/data/**/at-promotion-*"))
    lab.site("main", "follow")
    assert exported(lab)["b/changed"] == b"lost\n" and own_stores(lab) == set()
    change_back(lab, later)


def test_a_server_that_is_killed_on_its_way_back_goes_on_where_it_was(lab):
    later = lose_some_writes(lab)
    lab.site("main", "start")
    following = subprocess.Popen([BIN / "ahead-lab", "site", lab.folder, "main", "follow"], stderr=subprocess.DEVNULL)
    eventually(lambda: list(lab.folder.glob("server-*/data/lost-in-promotion-1")))
    lab.site("main", "kill"), following.kill(), following.wait()
    lab.site("main", "start")
    sync(later)
    assert exported(lab)["b/changed"] == b"lost\n" and own_stores(lab) == {0, 1, 2}
    change_back(lab, later)


def test_a_volume_that_was_made_after_the_cut_is_exported_whole(lab):
    office = lab.client("office")
    sync(office)
    lab.site("main", "cut")
    lab.volume("create", "young", group=2)
    office.plain("echo lost >young/file")
    lab.site("main", "kill")
    standby(lab, "promote --old-site-is-off")
    lab.site("main", "heal"), await_following(office)
    lab.volume("create", "other", group=2)
    office.plain("echo new >other/file")
    lab.site("main", "follow")
    assert exported(lab) == {"young/file": b"lost\n"}
    standby(lab, "promote")
    assert lab.client("last").plain("ls; cat other/file").output == "other\nnew\n"


def come_back_after(lab, office, script):
    """Loses what that does, with its receipts. Returns the lines of the old site's lists, by path."""
    sync(office)
    lab.site("main", "cut")
    office.plain(script)
    office.daemon("kill"), (office.folder / "state/receipts").unlink()
    lab.site("main", "kill")
    standby(lab, "promote --old-site-is-off")
    lab.site("main", "heal"), lab.site("main", "follow")
    return lists_of(lab)


def test_files_whose_paths_are_too_long_are_exported_by_their_inodes(lab):
    office = lab.client("office")
    down = "for i in $(seq {}); do mkdir -p " + "x" * 200 + "; cd -P x*; done; "
    office.plain(down.format(25) + "echo old >changed")
    listed = come_back_after(lab, office, down.format(20) + f"echo long >{'n' * 60}; " + down.format(5) +
                             "echo lost >>changed; echo made >made")
    files = exported(lab)
    assert sorted(files.values()) == [b"long\n", b"made\n", b"old\nlost\n"] and own_stores(lab) == {0}
    assert {"/" + name for name in files} == {path if len(line) == 3 else line[3] for path, line in listed.items()}


def test_a_file_that_cannot_be_exported_whole_is_not_left_in_part(lab):
    """Ext4 has no file of that size."""
    listed = come_back_after(lab, lab.client("office"), "echo start >huge; truncate -s 100T huge")
    sizes = [path.stat().st_size for path in lab.folder.glob("server-1/data/lost-in-promotion-1/files/huge")]
    assert (listed["/huge"][0], sizes) in [("unknown", []), ("file", [100 << 40])]
    assert sizes or list(lab.folder.glob("server-1/data/set-aside-*/CURRENT"))


def test_the_snapshot_that_a_lost_rollback_took_is_named(lab):
    office = lab.client("office")
    ahead(f"snapshot create {lab.folder} / early")
    listed = come_back_after(lab, office, f"echo lost >file; sync file; {BIN}/ahead snapshot rollback {lab.folder} / early")
    late = [path for path, line in listed.items() if line == ["snapshot"] and "early" not in path]
    assert [path.rpartition(".")[0] for path in late] == ["/.snapshot/before-rollback"] and late[0] in named_as_lost(lab)


def test_lost_says_so_if_the_old_site_has_more_than_it_lists(lab):
    office = lab.client("office")
    folder = "/".join(["x" * 250] * 12)
    office.plain(f"mkdir -p {folder}")
    assert len(come_back_after(lab, office, f"cd {folder}; touch $(seq 100)")) == 100
    assert len(named_as_lost(lab)) < 100 and "more than is listed" in standby(lab, "lost").output


def test_locks_reservations_and_rollbacks_are_carried_and_a_lost_locked_snapshot_is_kept(lab):
    two_volumes(lab)
    office = lab.client("office")
    office.plain("mkdir top; echo first >a/file")
    for words in "snapshot create {} a kept", "snapshot lock {} a kept --until 2090-01-01", "volume reserve {} b 64MiB":
        ahead(words.format(lab.folder))
    office.plain("echo second >a/file")
    ahead(f"snapshot rollback {lab.folder} a kept")
    assert "locked snapshot" in standby(lab, "exclude a", 1).errors
    office.plain("cat a/file"), sync(office)
    lab.site("main", "cut")
    ahead(f"snapshot create {lab.folder} b late"), ahead(f"snapshot lock {lab.folder} b late --until 2090-01-01")
    lab.site("main", "kill")
    standby(lab, "promote --old-site-is-off")
    lab.site("main", "heal"), lab.site("main", "follow")
    assert own_stores(lab) == {0, 1} and list(lab.folder.glob("server-2/data/volumes/set-aside-volume-2-*/*/CURRENT"))
    change_back(lab, later := lab.client("later"))
    assert later.plain("cat a/file").output == "first\n" and lab.volumes()["/b"]["reserved_bytes"] == 64 << 20
    assert "locked until" in ahead(f"snapshot delete {lab.folder} a kept", status=1).errors
