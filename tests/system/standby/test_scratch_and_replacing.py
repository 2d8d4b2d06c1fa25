"""A scratch volume is left out of the standby, and one of the standby's servers is replaced."""
import re
import shutil
import subprocess

import pytest
from harness import ahead, eventually
from harness.rigs.standby import await_following, lose_main_site, on_standby, running, standby, states, sync, two_volumes

pytestmark = pytest.mark.lab(servers=2, groups=2, standby_rtt="10ms")


def mirrors(lab):
    return sorted(path.name for path in lab.folder.glob("standby/server-*/data/volumes/mirror-*"))


def test_a_scratch_volume_holds_up_no_cut_and_is_made_again_empty(lab):
    two_volumes(lab)
    office, other = lab.client("office"), lab.client("other")
    office.plain("chmod 750 b; echo junk >b/junk")
    ahead(f"quota set {lab.folder} b 8MiB")
    standby(lab, "exclude b")
    eventually(lambda: mirrors(lab) == ["mirror-1"])
    office.plain("echo more >>b/junk"), sync(office)
    lab.server(2, "kill")
    other.plain("echo kept >a/file"), sync(other)
    later = lose_main_site(lab)
    assert later.plain("cat a/file; ls b; stat -c %a b; echo new >b/new").output == "kept\n750\n"
    assert "quota" in later.plain("LC_ALL=C dd if=/dev/zero of=b/big bs=1M count=64 conv=fsync", 1).errors
    await_following(office)
    standby(lab, "promote")
    assert office.plain("cat b/new").output == "new\n"
    lab.site("main", "follow")
    assert "but for scratch volumes" in standby(lab, "promote").output
    assert lab.client("last").plain("cat a/file; ls b").output == "kept\n"
    ahead(f"fsck {lab.folder}")


def test_a_client_that_has_only_listed_a_scratch_volumes_name_keeps_its_jobs_through_a_change_of_sites(lab):
    """P342. A client connects to each volume whose name it learns, before any program needs that."""
    two_volumes(lab)
    standby(lab, "exclude b")
    other = lab.client("other")
    other.plain("echo junk >b/early")
    office = lab.client("office")
    job = office.start("echo *; read; echo later >a/file", stdin=subprocess.PIPE)
    assert job.read_line() == "a b\n"
    eventually(lambda: re.search(r"connected to \S+/2\n", lab.logs()["office"]))
    other.plain("echo junk >b/late")
    standby(lab, "promote")
    job.tell(), job.finish()
    assert office.plain("ls b; echo new >b/new; cat a/file b/new").output == "later\nnew\n"
    assert "afresh" not in lab.logs()["office"]


@pytest.mark.known_bug("scratch1", race=True, controls=["held"])
@pytest.mark.parametrize("volume", ["scratch", "held"])
def test_a_job_outlasts_a_change_of_sites_though_its_daemon_has_prefetched_another_volume(lab, volume):
    """P342. Misses in three directories have the daemon fetch their siblings."""
    lab.volume("create", "k", group=2)
    lab.client("other").plain("mkdir {c..j}; for file in {c..j}/{1..9}; do head -c 200K /dev/urandom >$file; done")
    if volume == "scratch":
        standby(lab, "exclude k")
    job = lab.client("office", "20ms").start("cat {c..j}/* >/dev/null; echo; read; echo later >file", stdin=subprocess.PIPE)
    job.read_line()
    standby(lab, "promote")
    job.tell(), job.finish()


def test_the_list_of_volumes_says_which_are_scratch(lab):
    two_volumes(lab)
    standby(lab, "exclude b")
    assert eventually(lambda: [path for path, row in lab.volumes().items() if row["scratch"]]) == ["/b"]
    assert re.findall(r"(/\S*) .*; scratch", ahead(f"volume list {lab.folder}").output) == ["/b"]


@pytest.mark.parametrize("how", ["included", "given a volume below"])
def test_a_scratch_volume_can_be_held_again(lab, how):
    two_volumes(lab)
    office = lab.client("office")
    assert "root volume" in standby(lab, "exclude /", 1).errors
    standby(lab, "exclude b")
    eventually(lambda: mirrors(lab) == ["mirror-1"])
    office.plain("echo kept >b/file")
    if how == "included":
        standby(lab, "include b")
    else:
        lab.volume("create", "b/below", group=1)
        assert "below it" in standby(lab, "exclude b", 1).errors
    sync(office)
    assert lose_main_site(lab).plain("cat b/file").output == "kept\n"


def test_no_snapshot_is_locked_in_a_volume_that_a_promotion_would_empty(lab):
    two_volumes(lab)
    standby(lab, "exclude b")
    ahead(f"snapshot create {lab.folder} b kept")
    lock = f"snapshot lock {lab.folder} b kept --for 1d"
    assert "standby include" in ahead(lock, status=1).errors
    standby(lab, "include b"), ahead(lock)


@pytest.mark.lab(servers=3, groups=1)
def test_a_server_of_the_standby_is_replaced_at_another_address_and_founds_the_new_site(lab):
    two_volumes(lab)
    office = lab.client("office")
    office.plain("seq 1000 >a/log")
    on_standby(lab, 2, "wipe")
    host = lab.server_config(1)["listen"].split(":")[0]
    assert "no server 9" in standby(lab, f"replace 9 {host}:17450",
                                    1).errors and "in use" in standby(lab, f"replace 5 {host}:17440", 1).errors
    for _ in range(2):
        assert "server-7" in standby(lab, f"replace 5 {host}:17450").output
    with running("server", shutil.copytree(lab.folder / "standby/server-7", lab.scratch / "machine")):
        eventually(lambda: states(lab) == ["following"] * 3, 100)
        assert "has not answered" not in standby(lab, "promote").errors
        eventually(lambda: "1 more may fail" in ahead(f"cluster status {lab.folder}", status=None).output, 100)
        on_standby(lab, 1, "kill")
        lab.volume("create", "c", group=1)
        ahead(f"fsck {lab.folder}")
