"""Restores and mirrors of trees that have changed since they were last copied."""
import os

import pytest
from harness import BIN, Lab, ahead, local
from harness.controls import trigger
from harness.rigs import rights as rights_rig
from harness.rigs.backup import back_up_with_an_older_root
from harness.rigs.copying import OWN_MOUNTS
from harness.rigs.host import ALICE, Login

root = rights_rig.root
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="has several owners")


@trigger("one more user")
def test_a_restore_shuts_out_nobody_who_could_enter_a_folder_at_both_moments(lab, root, case):
    """P83. Bob's group could always enter `teams`. Its list has only been widened since the snapshot."""
    before = "install -d -m 750 -o 1001 -g 1002 teams; umask 022; echo notes >teams/file"
    back_up_with_an_older_root(lab, root, before, "setfacl -m u:1003:rx teams", case != "control")
    with Lab() as new:
        print(ahead(f"restore {new.folder} backup", lab.scratch).errors)
        bob = new.client("bob", user="1002:1002")
        assert bob.plain("cat teams/file teams/chip/plan", status=None).output == "notes\nsecret\n"


@trigger("home")
def test_a_mirror_into_the_users_home_verifies(lab, case):
    """P54. The source has a mount inside, which the run notes below $HOME."""
    copy = lab.client("client").mount / "home"
    local("mkdir -p old/ip disk; touch old/{1..20} disk/file", lab.scratch)
    mirror = f"mount --bind disk old/ip; {BIN}/ahead import old {copy} --mirror"
    local(f"HOME={copy if case == 'home' else lab.scratch} {OWN_MOUNTS} sh -ec '{mirror}'", lab.scratch)


@pytest.mark.parametrize("before", [":", "mkdir -p old/.local/share", "mkdir -p $HOME/.local/surplus"],
                         ids=["new", "in the source", "with a surplus"])
def test_a_mirror_into_the_users_home_keeps_its_note_of_mounts(lab, before):
    home = lab.client("client").mount / "home"
    local(f"HOME={home}; mkdir -p old/ip disk; touch old/{{1..20}} disk/file; cp -a old $HOME; {before}", lab.scratch)
    mirror = f"HOME={home} {BIN}/ahead import old {home} --mirror"
    local(f"{OWN_MOUNTS} sh -ec 'mount --bind disk old/ip; {mirror}; {mirror}; {mirror} --verify-only'", lab.scratch)
    assert not (home / ".local/surplus").exists()
    assert "was mounted at the last run" in local(f"rmdir old/ip; {mirror}", lab.scratch, status=1).errors


@pytest.mark.parametrize("change, bob_reads", [("-m u:1003:rx", "secret\n"), ("-x u:1002", "")], ids=["wider", "narrower"])
def test_a_restore_heeds_a_later_list_of_the_shares_root(lab, root, change, bob_reads):
    before = "mkdir -m 755 teams; chmod 750 .; setfacl -m u:1002:rx ."
    back_up_with_an_older_root(lab, root, before, f"setfacl {change} .", True)
    with Lab() as new:
        ahead(f"restore {new.folder} backup", lab.scratch)
        assert local(f"cat {new.client('bob', user='1002:1002').mount}/teams/chip/plan", status=None).output == bob_reads


@trigger("younger")
def test_a_young_volume_is_restored_behind_the_shares_root_that_closed_it(lab, root, case):
    """P83, P122. Bob could never reach that volume."""
    back_up_with_an_older_root(lab, root, "mkdir -m 755 teams", "chmod 700 .", case == "younger")
    with Lab() as new:
        ahead(f"restore {new.folder} backup", lab.scratch)
        assert local(f"cat {new.client('bob', user='1002:1002').mount}/teams/chip/plan", status=None).output == ""


@trigger("closed")
def test_an_exports_dry_run_lists_what_it_would_delete_in_a_folder_that_it_would_close(lab, case):
    """P54. Nothing changes during the run."""
    client = lab.client("client")
    client.plain("umask 022; mkdir -p tree/work; touch tree/work/{1..9}")
    words = f"export {client.mount}/tree out --mirror"
    ahead(words, lab.scratch)
    client.plain(f"rm tree/work/1; chmod {700 if case == 'closed' else 775} tree/work")
    assert f"delete {lab.scratch}/out/work/1\n" in ahead(f"{words} --dry-run", lab.scratch).output


@trigger("import", "export")
def test_a_user_mirrors_a_new_extended_attribute_of_her_read_only_file(lab, root, case):
    """P54. To set one takes the right to write, which its owner can give herself."""
    inside, outside = root.mount / "tree", lab.scratch / "tree"
    source, copy = (inside, outside) if case == "export" else (outside, inside)
    local(f"mkdir {source} {copy}; echo text >{source}/file; chown -R {ALICE}:{ALICE} {source} {copy}")
    (source / "file").chmod(0o644 if case == "control" else 0o444)
    alice = Login(lab.shared_host("farm"), ALICE)
    mirror = f"ahead export tree {outside} --mirror" if case == "export" else f"ahead import {outside} tree --mirror"
    alice.plain(mirror)
    os.setxattr(source / "file", "user.state", b"released")
    alice.plain(mirror)
    assert os.getxattr(copy / "file", "user.state") == b"released"
    assert (copy / "file").stat().st_mode == (source / "file").stat().st_mode


@trigger("another kind", "removed")
def test_a_mirror_resumes_a_staged_folder_whose_source_has_changed(lab, case):
    """P54. The run that is to replace the file `results` with a folder meets the quota."""
    client, filer = lab.client("client"), lab.scratch / "filer"
    local("mkdir filer; touch filer/{1..20} filer/results", lab.scratch)
    words = f"import {filer} {client.mount}/tree --mirror"
    ahead(words), ahead(f"quota set {lab.folder} / 8MiB")
    local("rm results; mkdir -p results/z; echo a >results/a; head -c 20M /dev/urandom >results/z/big", filer)
    assert "quota" in ahead(words, status=1).errors
    ahead(f"quota set {lab.folder} / 800MiB")
    local({"another kind": "rm results/a; mkdir results/a", "removed": "rm results/a", "control": ":"}[case], filer)
    ahead(words)
