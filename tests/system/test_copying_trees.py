"""Import, export and clone, on trees with links, mounts and volumes in them."""
import os
import time

import pytest
from controls import TRIGGER_AND_CONTROL
from harness import BIN, Job, ahead, eventually, local
from rights_rig import root  # noqa: F401

OWN_MOUNTS = "unshare --mount" + (" --map-root-user" if os.geteuid() else "")

MODES = "find . -mindepth 1 -printf '%p %y %m %U:%G %n\\n' | sort; find . -type f | sort | xargs -r cksum"

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="gives files away")


@pytest.mark.known_bug("tools10", controls=["control"])
@pytest.mark.parametrize("tool", ["overwrite", "mirror", "export", "control"])
def test_a_disk_that_is_mounted_inside_the_share_is_not_taken_for_its_root(lab, tool):
    """P54: an import "overwrites nothing unasked". moving-in.md: it "makes the second folder hold what the first holds", and
    exits with 0 only if all is equal. limits.md and system-calls.md allow for things that are mounted inside the share.

    A tmpfs is mounted on the share's folder `scratch`. `ahead import filer SHARE/scratch --overwrite` replaces the files in the
    share's ROOT, puts nothing in `scratch`, says "Verified" and exits with 0. With `--mirror` it deletes there too. `ahead
    export SHARE/scratch` copies the whole share, and `ahead clone` goes wrong alike. Each should refuse the folder, or use it.

    ShareTree::top (src/tools/transfer/share_tree.cc) and find_on_share (conveyor.cc) take the path's st_ino for an inode of the
    share, and do not look at st_dev. The root of a tmpfs, as of any FUSE file system, is inode 1, and so is the share's."""
    client = lab.client("client")
    client.plain("mkdir scratch tools; echo precious | tee notes >tools/cc")
    local("mkdir -p filer/{scratch,tools}; echo other >filer/notes", lab.scratch)
    place = client.mount / "scratch"
    words = (
        f"export {place} out" if tool == "export" else f"import filer {place} --{'mirror' if tool == 'mirror' else 'overwrite'}"
    )
    mount = ":" if tool == "control" else f"mount -t tmpfs none {place}"
    local(f"{OWN_MOUNTS} sh -ec '{mount}; {BIN}/ahead {words} || :'", lab.scratch)
    assert not (lab.scratch / "out/notes").exists()
    assert lab.client("other").plain("cat notes tools/cc", status=None).output == "precious\nprecious\n"


@pytest.mark.known_bug("tools12", controls=["control"])
@TRIGGER_AND_CONTROL
def test_an_export_that_loses_its_servers_keeps_the_older_copies(lab, trigger):
    """moving-in.md: a mirror "deletes only once all that is new has been saved, and not at all in a run that could not read or
    copy something". transfer.cc: "An older copy is better than none".

    A nightly `export --mirror` begins by removing the older copy of every file that has changed, in up to 512 folders, and
    leaves an empty file in its place. If the servers are lost before the content has come, the local copy has neither version
    of any of them.

    Pass::visit (src/tools/transfer/transfer.cc) calls make_way at once, and fills the files later. Its guard, root_of(source),
    reads a local source through, but of one on the share it only returns the hash."""
    near, far, copy = lab.client("near"), lab.client("far", mbit=40), lab.scratch / "copy"
    write = "mkdir -p tree; for n in {1..20}; do head -c 1M /dev/urandom >tree/$n; done"
    near.plain(write)
    ahead(f"export {near.mount}/tree {copy} --mirror")
    before = {file: file.stat().st_mtime_ns for file in copy.iterdir()}
    near.plain(write)
    export = lab.adopt(Job(f"{BIN}/ahead export {far.mount}/tree {copy} --mirror", lab.scratch))
    if trigger:
        eventually(lambda: {file: file.stat().st_mtime_ns for file in before if file.exists()} != before)
        lab.server(1, "kill")
        time.sleep(1)
        export.kill()
    export.finish(None)
    assert sum(file.exists() and file.stat().st_size == 1 << 20 for file in before) >= 19


@pytest.mark.known_bug("tools3", controls=["control"])
@pytest.mark.parametrize("change", ["chmod 2770 projects", "chown 1001:500 projects", "setfattr -n user.a -v b projects", ":"],
                         ids=["mode", "owner", "xattr", "control"])
def test_an_import_copies_a_folder_that_has_a_volume_below_it(lab, change):
    """moving-in.md: an import "makes the second folder hold what the first holds", with owners, modes and xattrs, and is
    resumable. volumes.md: `chmod`, `chown` or `setxattr` of a folder that has a volume below it "works".

    If such a folder's mode, owner or xattrs differ on the filer, the whole import ends with "projects: Level 2 not
    synchronized", each time. Folders that it has made elsewhere stay unfinished (1700, root's), and so closed to their users. A
    nightly mirror stops working on the day on which somebody changes that folder on the filer.

    ShareTree::set_attributes and set_xattrs (src/tools/transfer/share_tree.cc) send the change in a batch, with no WallChange
    before it. The sequencer answers kWallIsChanging, and any refusal ends the conveyor. Only set_list goes through the
    mount."""
    source, copy = lab.scratch / "filer", lab.client("client").mount / "site"
    local(f"mkdir -p filer/projects/chip filer/tools; cd filer; echo a >projects/chip/a; echo b >tools/b; {change}", lab.scratch)
    (copy / "projects").mkdir(parents=True)
    lab.volume("create", "site/projects/chip")
    words = f"import {source} {copy} --mirror"
    if ahead(words, status=None).status != 0:
        ahead(words)
    assert local(MODES, copy).output == local(MODES, source).output


@pytest.mark.known_bug("rights3", controls=["control"])
@needs_root
@pytest.mark.parametrize(
    "change", ["chmod 750 filer/projects", "chown 1001:500 filer/projects", "true"], ids=["mode", "owner", "control"]
)
def test_a_mirror_changes_the_rights_of_a_folder_above_a_volume(lab, root, change):  # noqa: F811
    """P230, P54. A folder that has a volume below it gets another mode or owner on the filer. Every later `ahead import` then
    ends with "Level 2 not synchronized". The folder stays open, and nothing more is copied, however often the command is run
    again.

    ShareTree::set_attributes() sends the change by the conveyor, which takes kWallIsChanging for a fatal refusal. Only
    set_list() goes through the mount."""
    local("umask 022; mkdir -p filer/projects/chip; echo old >filer/projects/chip/old", lab.scratch)
    root.plain("mkdir -m 755 projects")
    lab.volume("create", "projects/chip")
    mirror = f"import filer {root.mount} --mirror"
    ahead(mirror, lab.scratch)
    local(f"{change}; echo new >filer/projects/chip/new", lab.scratch)
    ahead(mirror, lab.scratch)
    describe = "stat -c %a:%u:%g projects; cat projects/chip/*"
    assert root.plain(describe).output == local(describe, lab.scratch / "filer").output


def link_farm(folder, files, copies):
    """As `cp -al w0 w1` and so on leave it."""
    for copy in range(copies):
        (folder / f"w{copy}").mkdir(parents=True)
        for file in range(files):
            os.link(f"{folder}/w0/{file}", f"{folder}/w{copy}/{file}") if copy else (folder / f"w0/{file}").touch()


@pytest.mark.known_bug("tools2", controls=["delete-control", "mirror-control"])
@pytest.mark.lab(seconds=115)
@pytest.mark.parametrize("copies", [64, 10], ids=["trigger", "control"])
@pytest.mark.parametrize("tool", ["delete", "mirror"])
def test_workspaces_that_were_made_with_cp_al_can_be_deleted(lab, tool, copies):
    """volumes.md: "If [`volume delete`] is interrupted, run it again". moving-in.md: a mirror deletes what the source lacks.
    server.md: "Our own clients never meet E2BIG".

    With 5,000 files that have 64 names each, both commands fail with "Argument list too long", and fail alike each time that
    they are run again. The volume has lost its name by then, so its files can be neither reached nor removed, and their room
    never returns.

    BatchCost::add(mutation) in src/fs/batch_cost.h counts no links for a removal, so 5,000 removals share a batch. The
    sequencer charges 8 for each folder that holds a name of each file (work_to_copy in state_cache.h), which takes that batch
    over kMaxBatchWork."""
    source, mount = lab.scratch / "filer", lab.client("client").mount
    link_farm(source, 5000, copies)
    lab.volume("create", "chip")
    ahead(f"import {source} {mount}/chip --mirror")
    local("rm -r w1 w2", source)
    words = f"volume delete {lab.folder} chip --destroy" if tool == "delete" else f"import {source} {mount}/chip --mirror"
    if ahead(words, status=None).status != 0:
        ahead(words)


@pytest.mark.known_bug("tools6", controls=["control"])
@TRIGGER_AND_CONTROL
def test_one_hard_link_between_two_volumes_does_not_stop_an_import(lab, trigger):
    """moving-in.md: what the share cannot hold is left out with a warning, and an import can be run again to resume.

    If the filer has one file with a name in each of two folders that are volumes on the share, every run ends at that name with
    "Invalid cross-device link". The rest of that batch and all that follows it is never copied: here, not one file.

    Pass::visit (src/tools/transfer/transfer.cc) links to the first copy whatever its volume, and the refusal ends the
    conveyor."""
    source, copy = lab.scratch / "filer", lab.client("client").mount
    local(f"mkdir -p filer/{{board,chip/rtl}}; cd filer; echo lib >board/lib; {'ln' if trigger else 'cp'} board/lib chip/lib; "
          "echo alu >chip/rtl/alu.v", lab.scratch)
    lab.volume("create", "board"), lab.volume("create", "chip")
    for _ in range(3):
        ahead(f"import {source} {copy} --mirror", status=None)
    assert local("cat board/lib chip/rtl/alu.v", copy).output == "lib\nalu\n"


@pytest.mark.known_bug("tools7", controls=["control"])
@pytest.mark.parametrize("save", ["echo $n >new; mv new f$((n % 50))", "echo $n >>f$((n % 50))"], ids=["trigger", "control"])
def test_a_colleagues_tree_can_be_cloned_while_they_save_files(lab, save):
    """snapshots.md: a clone "needs only the right to read", and "each file is copied whole, as it is at some moment of the
    second or so that the clone takes, and those that changed meanwhile are named".

    If the colleague saves any file as editors and compilers do, by renaming a new one over it, or removes one, the clone fails
    with "Stale file handle; nothing was made". The owner can clone the same tree.

    A removed file is for its owner, and for clients that present a handle. Cloner::make_one (src/tools/transfer/clone.cc) names
    each original by the number that it listed, and no handle goes with it, so Transaction::check_original answers ESTALE."""
    owner, colleague = lab.client("owner", user="1002:1002"), lab.client("colleague", rtt="80ms", user="1001:1001")
    lab.client("root").plain("chmod 1777 .")
    owner.plain("mkdir golden; touch golden/f{0..49}")
    saving = owner.start_plain(f"echo begun; for n in {{1..2000}}; do {save}; sleep 0.03; done", cwd="golden")
    saving.read_line()
    colleague.plain(f"{BIN}/ahead clone golden mine")
    assert {f"f{n}" for n in range(50)} <= set(os.listdir(colleague.mount / "mine"))


@pytest.mark.known_bug("rights9", controls=["control"])
@needs_root
@pytest.mark.parametrize("mode", ["600", "644"], ids=["private", "control"])
def test_a_colleagues_private_socket_or_fifo_does_not_stop_a_clone(lab, root, mode):  # noqa: F811
    """P111. A tree holds a FIFO or a socket of mode 0600, as tools leave them. No colleague can clone that tree, even with
    --skip-unreadable, though `cp -a` copies it.

    Cloner::add_children() goes by kHiddenContent, which only regular files get, while Transaction::check_original() asks for
    the right to read any kind."""
    root.plain(f"umask 022; mkdir golden; mkdir -m 777 work; echo text >golden/file; mkfifo -m {mode} golden/pipe")
    bob = lab.client("bob", user="1002:1002")
    bob.plain("cp -a --no-preserve=owner golden work/copy")
    ahead("clone golden work/clone --skip-unreadable", bob.mount)
    assert bob.plain("cat work/clone/file").output == "text\n"
