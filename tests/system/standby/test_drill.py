"""A drill serves a copy of the share beside the standby, and neither site notices."""
import shutil
import subprocess

import pytest
from harness import ahead, eventually
from harness.rigs.folders import found
from harness.rigs.standby import Writer, lines_of, lose_main_site, mount_copy, standby, sync, two_volumes

pytestmark = pytest.mark.lab(servers=2, groups=2, standby_rtt="10ms")


@pytest.mark.parametrize("_", [pytest.param(0, id="single servers"),
                               pytest.param(0, id="a group", marks=pytest.mark.lab(servers=3, groups=1))])
def test_a_drill_has_a_state_that_the_share_had_and_changes_nothing_there(lab, _):
    two_volumes(lab)
    office, copy, mount = lab.client("office"), lab.scratch / "copy", lab.scratch / "tester/mnt"
    writer = Writer(office)
    writer.await_more()
    synced = writer.shown
    sync(office)
    standby(lab, f"drill {copy} --port 17460")
    assert "under way" in standby(lab, f"drill {lab.scratch}/second", 1).errors and "a drill at" in standby(lab, "status").output
    with mount_copy(lab, copy):
        eventually(lambda: (mount / "a/log").exists())
        a, b = (len((mount / name / "log").read_text().split()) for name in "ab")
        assert synced <= b <= a <= b + 1
        subprocess.run("echo drill >a/log; rm b/log; echo drill >new", shell=True, cwd=mount, check=True)
        ahead(f"fsck {copy}")
    writer.await_more(), writer.finish(), sync(office)
    standby(lab, "drill --stop")
    assert not found(lab, "standby/server-*/data/**/drill")
    assert "afresh" not in lab.logs()["office"]
    later = lose_main_site(lab)
    assert lines_of(later, "a/log") == lines_of(later, "b/log") == writer.shown and later.plain("ls").output == "a\nb\n"
    ahead(f"fsck {lab.folder}")


def test_the_shares_credentials_do_not_reach_a_drill_and_a_promotion_ends_it(lab):
    copy, mixed = lab.scratch / "copy", lab.scratch / "mixed"
    assert "not empty" in standby(lab, f"drill {lab.folder}", 1).errors
    standby(lab, f"drill {copy} --port 17460")
    shutil.copytree(copy / "addresses", mixed / "addresses"), shutil.copytree(lab.folder / "authority", mixed / "authority")
    ahead(f"quota set {mixed} / 1MiB --patience 2s", status=1)
    ahead(f"quota set {copy} / 1MiB")
    standby(lab, "promote")
    assert not found(lab, "standby/server-*/data/**/drill")
    lab.client("office").plain("head -c 3000000 /dev/urandom >file; sync file")


def test_a_drill_whose_port_is_taken_says_so(lab):
    assert "data/drill/log" in standby(lab, f"drill {lab.scratch}/copy --port 17440 --patience 5s", 1).errors
    standby(lab, "drill --stop")
    standby(lab, f"drill {lab.scratch}/other --port 17460")
