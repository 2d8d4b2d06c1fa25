"""Imports and exports of rights that a copy cannot have."""
import os

import pytest
from harness import ahead, local
from harness.rigs import rights as rights_rig
from harness.rigs.host import ALICE, Login

root = rights_rig.root
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="gives files away")


@pytest.mark.parametrize("users", [130, 100], ids=["too_long", "control"])
def test_a_default_list_that_is_left_out_opens_no_new_file(lab, root, users):
    """P122, P54. On the filer, no new file of that folder can be read by others."""
    entries = ",".join(f"u:{5000 + number}:rx" for number in range(users))
    local(f"umask 022; mkdir -p filer/team; setfacl -d -m o::-,{entries} filer/team", lab.scratch)
    ahead(f"import filer {root.mount}", lab.scratch, status=None)
    root.plain("umask 022; echo secret >team/new")
    assert lab.client("stranger", user="1003:1003").plain("cat team/new", status=None).output == ""


@pytest.mark.parametrize("mode", ["040", "440"], ids=["only_its_group", "control"])
def test_a_user_exports_a_file_that_its_owner_may_not_read(lab, root, mode):
    """P54. The copy is hers, so its mode closes it to her."""
    root.plain(f"mkdir -m 755 tree; echo text >tree/file; chown 7:{ALICE} tree/file; chmod {mode} tree/file")
    local("mkdir -m 777 out", lab.scratch)
    Login(lab.shared_host("farm"), ALICE).plain(f"ahead export tree {lab.scratch}/out/tree")
    assert (lab.scratch / "out/tree/file").read_text() == "text\n"
