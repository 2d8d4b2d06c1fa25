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
