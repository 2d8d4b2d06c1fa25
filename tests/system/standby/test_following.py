"""A standby keeps up through faults and changes at either site, and holds up nothing."""
import shutil
import subprocess
import tomllib

import pytest
from harness import ahead, eventually
from harness.lab import BIN
from harness.rigs.standby import (Writer, await_following, lines_of, lose_main_site, metrics_of, on_standby, standby, states,
                                  sync, two_volumes)

pytestmark = pytest.mark.lab(servers=2, groups=2, standby_rtt="10ms")


def copies(lab, server, volume):
    return sorted(path.name for path in lab.folder.glob(f"standby/server-{server}/data/volumes/mirror-{volume}/copy-*"))


@pytest.mark.lab(servers=3, groups=1)
def test_it_follows_while_servers_of_both_sites_fail(lab):
    two_volumes(lab)
    office = lab.client("office")
    writer = Writer(office)
    for fault, cure in [(lambda: on_standby(lab, 1, "wipe"), lambda: on_standby(lab, 1, "start")),
                        (lambda: lab.server(2, "kill"), lambda: lab.server(2, "start")),
                        (lambda: on_standby(lab, 2, "pause"), lambda: on_standby(lab, 2, "resume"))]:
        fault()
        writer.await_more(), sync(office)
        cure()
    lab.site("standby", "kill")
    writer.await_more()
    lab.site("standby", "start")
    writer.finish(), sync(office)
    later = lose_main_site(lab)
    assert lines_of(later, "a/log") == lines_of(later, "b/log") == writer.shown
    ahead(f"fsck {lab.folder}")


def test_sync_and_the_metrics_say_whether_the_standby_has_a_write(lab):
    office = lab.client("office")
    addresses = [tomllib.loads((lab.folder / site / "server-1/server.toml").read_text())["metrics"] for site in (".", "standby")]
    lab.site("main", "cut")
    office.plain("head -c 40000000 /dev/urandom >big")
    assert "does not have it yet" in sync(office, 1, "3s").errors
    assert all(metrics_of(address)["ahead_standby_lag_seconds"] > 3 for address in addresses)
    lab.site("main", "heal")
    sync(office)
    expected = office.plain("cksum big").output
    assert lose_main_site(lab).plain("cksum big").output == expected
    assert "has no standby" in sync(office, 1).errors


def test_it_follows_volumes_that_are_made_moved_and_deleted(lab):
    two_volumes(lab)
    lab.volume("create", "gone", group=2)
    office = lab.client("office")
    writer = Writer(office)
    writer.await_more(), sync(office)
    lab.volume("move", "a", group=2), lab.volume("move", "b", group=1), lab.volume("delete", "gone")
    writer.await_more(), writer.finish(), sync(office)
    eventually(lambda: copies(lab, 1, 1) == copies(lab, 2, 2) == [])
    later = lose_main_site(lab)
    assert lines_of(later, "a/log") == lines_of(later, "b/log") == writer.shown
    assert {path: one["group"] for path, one in lab.volumes().items()} == {"/": 1, "/a": 2, "/b": 1}
    lab.volume("move", "a", group=1)
    assert lines_of(later, "a/log") == writer.shown


@pytest.mark.lab(settings=["standby_log = '0'"])
@pytest.mark.parametrize("is_finished", [True, False], ids=["to the end", "halfway"])
def test_a_standby_that_must_copy_again_keeps_its_old_state_until_a_cut_has_passed_the_new(lab, is_finished):
    two_volumes(lab)
    office = lab.client("office")
    office.plain("echo 1 >a/log; echo 1 >b/log")
    sync(office)
    lab.site("standby", "stop")
    office.plain("echo 2 >>a/log; head -c 40000000 /dev/urandom >a/big; echo 2 >>b/log")
    lab.site("main", "stop"), lab.site("main", "start")
    on_standby(lab, 1, "start")
    eventually(lambda: copies(lab, 1, 1) == ["copy-1", "copy-2"], 100)
    if is_finished:
        on_standby(lab, 2, "start")
        sync(office)
        eventually(lambda: copies(lab, 1, 1) == ["copy-2"])
    lab.site("main", "kill")
    on_standby(lab, 2, "start")
    later = lose_main_site(lab)
    assert lines_of(later, "a/log") == lines_of(later, "b/log") == 1 + is_finished
    if not is_finished:
        await_following(office)


def test_a_standbys_credentials_change_nothing_at_the_main_site(lab):
    """Each pair is put where a command takes a server's."""
    own = lab.folder / "standby/server-1/credentials"
    for name, credentials in {"listening": own, "dialling": own / "follower"}.items():
        folder = lab.scratch / name
        shutil.copytree(credentials, folder / "credentials"), shutil.copytree(lab.folder / "addresses", folder / "addresses")
        (folder / "server.toml").write_text("credentials = 'credentials'\n")
        ahead(f"quota set {folder} / 1MiB --patience 2s", status=1)
    lab.client("office").plain("head -c 3000000 /dev/urandom >file; sync file")


@pytest.mark.lab(servers=1, groups=1, standby_rtt=None)
def test_a_standby_is_added_to_a_share_in_use_removed_and_added_again(lab):
    office = lab.client("office")
    office.plain("seq 5 >log")
    assert "no standby" in standby(lab, "status").output and "no standby" in standby(lab, "promote", 1).errors
    address = lab.server_config(1)["listen"]
    assert "in use" in standby(lab, f"add {address}", 1).errors
    assert "no group 2" in standby(lab, f"add {address} --group 2", 1).errors
    for is_last in False, True:
        standby(lab, f"add {address.split(':')[0]}:17450")
        folder = shutil.copytree(lab.folder / "standby/server-2", lab.scratch / f"machine-{is_last}")
        assert "no complete copy" in standby(lab, "status", 1).errors
        assert "does not have it yet" in sync(office, 1, "4s").errors
        with subprocess.Popen([BIN / "ahead", "server", "--config", folder / "server.toml"]) as server:
            try:
                sync(office)
                eventually(lambda: states(lab) == ["following"])
                if not is_last:
                    standby(lab, "remove")
                    continue
                standby(lab, "promote")
                ahead(f"user add {lab.folder} bob --ids 0:0", lab.scratch)
                assert ":17450" in (lab.scratch / "bob/client.toml").read_text()
                assert "2 inodes and 10 B" in ahead(f"fsck {lab.folder}").output
            finally:
                server.terminate()
