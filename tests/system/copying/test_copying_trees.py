"""Import, export and clone, on trees with links, mounts and volumes in them."""
import os
import time

import pytest
from harness import BIN, Job, ahead, eventually, local
from harness.controls import TRIGGER_AND_CONTROL
from harness.rigs import rights as rights_rig

root = rights_rig.root
OWN_MOUNTS = "unshare --mount" + (" --map-root-user" if os.geteuid() else "")

MODES = "find . -mindepth 1 -printf '%p %y %m %U:%G %n\\n' | sort; find . -type f | sort | xargs -r cksum"

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="gives files away")


@pytest.mark.parametrize("tool", ["overwrite", "mirror", "export", "control"])
def test_a_disk_that_is_mounted_inside_the_share_is_not_taken_for_its_root(lab, tool):
    """P54. The root of a tmpfs is inode 1, and so is the share's."""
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


@TRIGGER_AND_CONTROL
def test_an_export_that_loses_its_servers_keeps_the_older_copies(lab, trigger):
    """P54. Each file is the old one or the new one, and the next run leaves nothing else behind."""
    near, far, copy = lab.client("near"), lab.client("far", mbit=40), lab.scratch / "copy"
    write = "mkdir -p tree; for n in {1..20}; do head -c 1M /dev/urandom >tree/$n; done"
    near.plain(write)
    ahead(f"export {near.mount}/tree {copy} --mirror")
    before, last_change = list(copy.iterdir()), copy.stat().st_mtime_ns
    near.plain(write)
    export = lab.adopt(Job(f"{BIN}/ahead export {far.mount}/tree {copy} --mirror", lab.scratch))
    if trigger:
        eventually(lambda: copy.stat().st_mtime_ns != last_change)
        lab.server(1, "kill")
        time.sleep(1)
        export.kill()
    export.finish(None)
    assert sum(file.exists() and file.stat().st_size == 1 << 20 for file in before) == 20
    if trigger:
        lab.server(1, "start")
    ahead(f"export {near.mount}/tree {copy} --mirror --max-delete 0")
    local(f"diff -r {near.mount}/tree {copy}")


def test_an_import_that_meets_the_quota_keeps_the_older_copies(lab):
    client = lab.client("client")
    lab.volume("create", "chip")
    local("mkdir filer; echo old | tee filer/a >filer/b", lab.scratch)
    words = f"import filer {client.mount}/chip --mirror"
    ahead(words, lab.scratch)
    local("head -c 3M /dev/urandom >filer/a; ln -f filer/a filer/b", lab.scratch)
    ahead(f"quota set {lab.folder} chip 2MiB")
    assert "quota" in ahead(words, lab.scratch, status=1).errors
    assert client.plain("head -qc 9 chip/a chip/b").output == "old\nold\n"
    ahead(f"quota set {lab.folder} chip 9MiB")
    ahead(words, lab.scratch)
    assert local(MODES, client.mount / "chip").output == local(MODES, lab.scratch / "filer").output


@needs_root
@pytest.mark.parametrize("change", ["chmod 2770 projects", "chown 1001:500 projects", "setfattr -n user.a -v b projects", ":"],
                         ids=["mode", "owner", "xattr", "control"])
def test_an_import_copies_a_folder_that_has_a_volume_below_it(lab, change):
    """P54. The volumes below such a folder must agree to a change of its owner, mode or xattrs."""
    source, copy = lab.scratch / "filer", lab.client("client").mount / "site"
    local(f"mkdir -p filer/projects/chip filer/tools; cd filer; echo a >projects/chip/a; echo b >tools/b; {change}", lab.scratch)
    (copy / "projects").mkdir(parents=True)
    lab.volume("create", "site/projects/chip")
    words = f"import {source} {copy} --mirror"
    if ahead(words, status=None).status != 0:
        ahead(words)
    assert local(MODES, copy).output == local(MODES, source).output


@needs_root
@pytest.mark.parametrize(
    "change", ["chmod 750 filer/projects", "chown 1001:500 filer/projects", "true"], ids=["mode", "owner", "control"]
)
def test_a_mirror_changes_the_rights_of_a_folder_above_a_volume(lab, root, change):
    """P230, P54. The filer changes that folder between two nights."""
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


@pytest.mark.lab(seconds=115)
@pytest.mark.parametrize("copies", [64, 10], ids=["trigger", "control"])
@pytest.mark.parametrize("tool", ["delete", "mirror"])
def test_workspaces_that_were_made_with_cp_al_can_be_deleted(lab, tool, copies):
    """P232. A removal costs the sequencer more for each folder that holds a name of the file, so fewer fit in a batch."""
    source, mount = lab.scratch / "filer", lab.client("client").mount
    link_farm(source, 5000, copies)
    lab.volume("create", "chip")
    ahead(f"import {source} {mount}/chip --mirror")
    local("rm -r w1 w2", source)
    words = f"volume delete {lab.folder} chip --destroy" if tool == "delete" else f"import {source} {mount}/chip --mirror"
    if ahead(words, status=None).status != 0:
        ahead(words)


@TRIGGER_AND_CONTROL
def test_one_hard_link_between_two_volumes_does_not_stop_an_import(lab, trigger):
    """P54. Each volume gets a copy, and the user is told."""
    source, copy = lab.scratch / "filer", lab.client("client").mount
    local(f"mkdir -p filer/{{board,chip/rtl}}; cd filer; echo lib >board/lib; {'ln' if trigger else 'cp'} board/lib chip/lib; "
          "echo alu >chip/rtl/alu.v", lab.scratch)
    lab.volume("create", "board"), lab.volume("create", "chip")
    assert ("Left out hard links" in ahead(f"import {source} {copy} --mirror").errors) == trigger
    assert local("cat board/lib chip/lib chip/rtl/alu.v", copy).output == "lib\nlib\nalu\n"


@pytest.mark.parametrize("save", ["echo $n >new; mv new f$((n % 50))", "echo $n >>f$((n % 50))"], ids=["trigger", "control"])
def test_a_colleagues_tree_can_be_cloned_while_they_save_files(lab, save):
    """snapshots.md: a clone needs only the right to read, also for a file that is replaced after it has been listed."""
    owner, colleague = lab.client("owner", user="1002:1002"), lab.client("colleague", rtt="80ms", user="1001:1001")
    lab.client("root").plain("chmod 1777 .")
    owner.plain("mkdir golden; touch golden/f{0..49}")
    saving = owner.start_plain(f"echo begun; for n in {{1..2000}}; do {save}; sleep 0.03; done", cwd="golden")
    saving.read_line()
    colleague.plain(f"{BIN}/ahead clone golden mine")
    assert {f"f{n}" for n in range(50)} <= set(os.listdir(colleague.mount / "mine"))


@needs_root
@pytest.mark.parametrize("mode", ["600", "644"], ids=["private", "control"])
def test_a_colleagues_private_socket_or_fifo_does_not_stop_a_clone(lab, root, mode):
    """P111. `cp -a` copies those too."""
    root.plain(f"umask 022; mkdir golden; mkdir -m 777 work; echo text >golden/file; mkfifo -m {mode} golden/pipe")
    bob = lab.client("bob", user="1002:1002")
    bob.plain("cp -a --no-preserve=owner golden work/copy")
    ahead("clone golden work/clone --skip-unreadable", bob.mount)
    assert bob.plain("cat work/clone/file").output == "text\n"


@needs_root
def test_a_clone_that_root_makes_keeps_the_owners(lab, root):
    """P81, P111. As `cp -a` does. That is how a project of several owners comes back from a snapshot."""
    root.plain("""mkdir -p project/shared; cd project; echo text >shared/tool; ln shared/tool twin; ln -s twin link; mkfifo pipe
                  echo secret >private; chown -hR 2001:500 .; chown 2002:501 private; chmod 600 private; chmod 6755 twin
                  chmod 2770 shared; setfacl -m u:2003:r private; echo text >roots""")
    ahead(f"snapshot create {lab.folder} / good")
    root.plain(f"{BIN}/ahead clone .snapshot/good/project again")
    picture = "find . -printf '%p %y %m %U:%G %n %T@\\n' | sort; getfacl -n private"
    assert root.plain(f"cd again; {picture}").output == root.plain(f"cd project; {picture}").output
