"""Imports and exports into a destination that an earlier run has filled."""
import os

import pytest
from harness import BIN, local
from harness.controls import trigger
from harness.rigs import rights as rights_rig
from harness.rigs.host import ALICE, BOB, EVE, Login

root = rights_rig.root
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="has several owners")


@pytest.fixture
def host(lab, root):
    """Everybody may make folders in the share's root, and in the scratch folder."""
    root.plain(f"chmod 777 . {lab.scratch}")
    return lab.shared_host("farm")


@trigger("read-only from birth")
def test_a_user_exports_a_new_file_to_a_folder_whose_default_list_denies_its_owner(lab, host, case):
    """P54, P122. The first run gives the copy of the folder that list."""
    alice, mirror = Login(host, ALICE), f"ahead export tree {lab.scratch}/copy --mirror"
    alice.plain(f"mkdir -p tree/releases; setfacl -d -m u::{'rwx' if case == 'control' else 'rx'},g::rx,o::rx tree/releases")
    alice.plain(f"echo one >tree/releases/1; {mirror}; echo two >tree/releases/2; {mirror}")
    assert local("cat copy/releases/*", lab.scratch).output == "one\ntwo\n"


@pytest.mark.parametrize("verb", ["import", "export"])
def test_a_new_destination_below_such_a_list_is_filled_and_gets_the_mode_of_its_source(lab, host, verb):
    alice, inside, outside = Login(host, ALICE), host.mount / "tree", lab.scratch / "tree"
    source, above = (inside, outside) if verb == "export" else (outside, inside)
    alice.plain(f"umask 022; mkdir -p {above} {source}/folder; cd {source}; echo one >folder/file; mkfifo fifo")
    alice.plain(f"setfacl -d -m u::rx,g::rx,o::rx {above}; ahead {verb} {source} {above}/copy")
    assert alice.plain(f"cd {above}/copy; stat -c %a . folder fifo; cat folder/file").output == "755\n755\n644\none\n"


@trigger("import", "export")
def test_overwriting_a_file_keeps_the_attributes_that_only_its_copy_has(lab, host, case):
    """P54. Only --mirror deletes those. In the control the file's time changes, and its bytes stay."""
    alice, inside, outside = Login(host, ALICE), host.mount / "tree", lab.scratch / "tree"
    verb, source, copy = ("export", inside, outside) if case == "export" else ("import", outside, inside)
    alice.plain(f"mkdir {source}; echo one >{source}/file; ahead {verb} {source} {copy}")
    alice.plain(f"setfattr -n user.note -v mine {copy}/file")
    alice.plain(f"echo {'one' if case == 'control' else 'two'} >{source}/file; ahead {verb} {source} {copy} --overwrite")
    assert os.listxattr(copy / "file") == ["user.note"]


@pytest.mark.parametrize("verb", ["import", "export"])
@pytest.mark.parametrize("option", ["--overwrite", "--mirror"])
def test_a_replaced_file_gets_the_attributes_of_its_source_over_its_own(lab, host, verb, option):
    alice, inside, outside = Login(host, ALICE), host.mount / "tree", lab.scratch / "tree"
    source, copy = (inside, outside) if verb == "export" else (outside, inside)
    alice.plain(f"mkdir {source}; echo one >{source}/file; ahead {verb} {source} {copy}")
    alice.plain(f"cd {copy}; setfattr -n user.own -v old file; setfattr -n user.both -v old file; chmod 444 file")
    alice.plain(f"cd {source}; echo two >file; setfattr -n user.both -v new file; setfattr -n user.added -v new file")
    alice.plain(f"ahead {verb} {source} {copy} {option}")
    own = {} if option == "--mirror" else {"user.own": b"old"}
    has = {name: os.getxattr(copy / "file", name) for name in os.listxattr(copy / "file")}
    assert has == {"user.both": b"new", "user.added": b"new", **own}


@pytest.mark.parametrize("verb", ["import", "export"])
def test_a_name_does_not_lose_its_own_attributes_by_becoming_a_hard_link(lab, host, verb):
    """P54. The source's two names are one file, and the copy's are two."""
    alice, inside, outside = Login(host, ALICE), host.mount / "tree", lab.scratch / "tree"
    source, copy = (inside, outside) if verb == "export" else (outside, inside)
    alice.plain(f"mkdir {source} {copy}; echo new >{source}/a; ln {source}/a {source}/b")
    alice.plain(f"cd {copy}; for name in a b; do echo old >$name; setfattr -n user.of-$name -v mine $name; done")
    assert "would lose its extended attribute" in alice.plain(f"ahead {verb} {source} {copy} --overwrite", status=1).errors
    assert [os.listxattr(copy / name) for name in "ab"] == [["user.of-a"], ["user.of-b"]]

    # What both names have is kept, also when the bytes change again.
    alice.plain(f"cd {copy}; for name in a b; do setfattr -x user.of-$name $name; setfattr -n user.both -v mine $name; done")
    for text in "new", "newer":
        alice.plain(f"echo {text} >{source}/a; ahead {verb} {source} {copy} --overwrite")
        assert (copy / "a").samefile(copy / "b") and os.listxattr(copy / "b") == ["user.both"]
        assert (copy / "b").read_text() == f"{text}\n"


@trigger("import", "export")
def test_a_mirror_that_puts_off_deleting_does_not_open_what_it_would_delete(lab, host, case):
    """P54. Bob could never read the salaries. One file elsewhere, which Alice cannot read, stops all deleting."""
    alice, bob, inside, outside = Login(host, ALICE), Login(host, BOB), host.mount / "tree", lab.scratch / "tree"
    verb, source, copy = ("export", inside, outside) if case == "export" else ("import", outside, inside)
    mirror = f"ahead {verb} {source} {copy} --mirror"
    alice.plain(f"umask 022; mkdir -m 777 {source}; cd {source}; mkdir -m 700 plans; touch plans/{{1..5}}")
    alice.plain(f"umask 022; echo secret >{source}/plans/salaries; {mirror}")
    alice.plain(f"cd {source}; rm plans/salaries; chmod 755 plans")
    bob.plain(f"umask {'022' if case == 'control' else '077'}; echo mine >{source}/notes")
    print(alice.plain(mirror, status=0 if case == "control" else 1).errors)
    assert bob.plain(f"cat {copy}/plans/salaries", status=None).output == ""
    alice.plain(f"rm -f {source}/notes; {mirror}")
    assert bob.plain(f"ls {copy}/plans").output.split() == list("12345")


@trigger("another reader")
def test_nor_does_one_that_must_first_close_that_folder_to_somebody_else(lab, host, case):
    """P54. The folder's list loses Eve as it gains Bob. In the control she stays."""
    alice, bob, source, copy = Login(host, ALICE), Login(host, BOB), lab.scratch / "tree", host.mount / "tree"
    mirror = f"ahead import {source} {copy} --mirror"
    alice.plain(f"umask 022; mkdir -m 777 {source}; cd {source}; mkdir -m 700 plans; touch plans/{{1..5}}")
    alice.plain(f"umask 022; cd {source}; setfacl -m u:{EVE}:rx plans; echo secret >plans/salaries; {mirror}")
    alice.plain(f"cd {source}; rm plans/salaries; setfacl -m u:{BOB}:rx {'' if case == 'control' else f'-x u:{EVE}'} plans")
    bob.plain(f"umask 077; echo mine >{source}/notes")
    alice.plain(mirror, status=1)
    assert bob.plain(f"cat {copy}/plans/salaries", status=None).output == ""


@pytest.mark.parametrize("verb", ["import", "export"])
@pytest.mark.parametrize("before, change", [
    (f"chown {EVE} plans", f"chown {BOB} plans"),
    (f"chgrp {EVE} plans; chmod 750 plans", f"chgrp {BOB} plans"),
    (f"setfacl -m u:{EVE}:rx plans", f"setfacl -m u:{BOB}:rx -x u:{EVE} plans"),
], ids=["owner", "group", "list"])
def test_a_folder_that_passes_to_another_user_admits_neither_meanwhile(lab, root, host, verb, before, change):
    """P54. Alice may read it throughout. A folder that is in the way of a file stops all deleting."""
    alice, bob, eve = [Login(host, user) for user in (ALICE, BOB, EVE)]
    inside, outside = "tree", lab.scratch / "tree"
    source, copy = (inside, outside) if verb == "export" else (outside, inside)
    mirror = f"{BIN}/ahead {verb} {source} {copy} --mirror --exclude '*.o'"
    root.plain(f"umask 022; mkdir {source}; cd {source}; mkdir -m 700 plans; touch plans/{{1..5}}; echo secret >plans/salaries")
    root.plain(f"(cd {source}; {before}; setfacl -m u:{ALICE}:rx plans); {mirror}")
    assert eve.plain(f"cat {copy}/plans/salaries").output == "secret\n"
    root.plain(f"(cd {source}; rm plans/salaries; {change}; touch notes); mkdir {copy}/notes; touch {copy}/notes/kept.o")
    root.plain(mirror, status=1)
    assert [one.plain(f"cat {copy}/plans/salaries", status=None).output for one in (alice, bob, eve)] == ["secret\n", "", ""]
    root.plain(f"rm -r {copy}/notes; {mirror}")
    assert bob.plain(f"ls {copy}/plans").output.split() == list("12345")
