"""Imports and exports into a destination that an earlier run has filled."""
import os

import pytest
from controls import trigger
from harness import local
from rights_rig import root  # noqa: F401
from test_shared_host import ALICE, BOB, Login

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="has several owners")


@pytest.fixture
def host(lab, root):  # noqa: F811
    """Everybody may make folders in the share's root, and in the scratch folder."""
    root.plain(f"chmod 777 . {lab.scratch}")
    return lab.shared_host("farm")


@pytest.mark.known_bug("keeper1", controls=("control",))
@trigger("read-only from birth")
def test_a_user_exports_a_new_file_to_a_folder_whose_default_list_denies_its_owner(lab, host, case):
    """P54, P122. The first run gives the copy of the folder that list."""
    alice, mirror = Login(host, ALICE), f"ahead export tree {lab.scratch}/copy --mirror"
    alice.plain(f"mkdir -p tree/releases; setfacl -d -m u::{'rwx' if case == 'control' else 'rx'},g::rx,o::rx tree/releases")
    alice.plain(f"echo one >tree/releases/1; {mirror}; echo two >tree/releases/2; {mirror}")
    assert local("cat copy/releases/*", lab.scratch).output == "one\ntwo\n"


@pytest.mark.known_bug("keeper2", controls=("control",))
@trigger("import", "export")
def test_overwriting_a_file_keeps_the_attributes_that_only_its_copy_has(lab, host, case):
    """P54. Only --mirror deletes those. In the control the file's time changes, and its bytes stay."""
    alice, inside, outside = Login(host, ALICE), host.mount / "tree", lab.scratch / "tree"
    verb, source, copy = ("export", inside, outside) if case == "export" else ("import", outside, inside)
    alice.plain(f"mkdir {source}; echo one >{source}/file; ahead {verb} {source} {copy}")
    alice.plain(f"setfattr -n user.note -v mine {copy}/file")
    alice.plain(f"echo {'one' if case == 'control' else 'two'} >{source}/file; ahead {verb} {source} {copy} --overwrite")
    assert os.listxattr(copy / "file") == ["user.note"]


@pytest.mark.known_bug("keeper3", controls=("control",))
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
