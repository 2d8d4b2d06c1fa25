"""Writes that had returned on the mount when its daemon or its link went."""
import os
import random
import subprocess
import time

import pytest
from harness import eventually, local
from harness.rigs import rights as rights_rig
from harness.rigs.callers import ends, python
from harness.rigs.power_cut import Disk
from harness.rigs.program import ASK, ask
from harness.rigs.releases import RELEASES
from harness.rigs.rights import UNLISTED_OR_NOT
from harness.rigs.spool import CONTENT, STREAMS, as_after_a_reboot, order, restart, set_aside, spooled, start_writer
from harness.rigs.syncfs import needs_sync_barriers

root = rights_rig.root
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="gives files away")

MIB = 1 << 20


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("patience", [pytest.param("10s", id="outage outlasts patience"), pytest.param("300s", id="control")])
def test_a_returned_write_whose_writer_was_never_told_is_sent_or_set_aside(lab, patience):
    """A program appends in an outage and is killed, as by a logout. Its write is sent, or set aside if the outage outlasts
    `patience`."""
    near, far = lab.client("near"), lab.client("far", settings=[f'patience = "{patience}"'])
    writer = start_writer(lab, far, "os.O_APPEND")
    far.link("--cut")
    order(writer, "os.write(file, b'new')")
    writer.kill()
    assert ends(writer, 9)
    time.sleep(14)
    restart(far, "stop")
    assert near.plain("cat file").output == "oldnew" or set_aside(far) == {".appended": b"new"}


@pytest.mark.lab(leases=True, servers=2, groups=2)
@pytest.mark.parametrize(
    "is_back_first", [pytest.param(False, id="group back after the daemon"), pytest.param(True, id="control")]
)
def test_a_restarted_daemon_shows_no_file_without_its_spooled_writes(lab, is_back_first):
    """5 MB of writes have returned while their group is down, and the next daemon mounts without them. Whoever finds the name
    that `mv` then gives finds those writes."""
    lab.volume("create", "sim", group=2)
    near, far = lab.client("near"), lab.client("far", rtt="60ms", mbit=8)
    writer = far.start_plain(python(lab, """
        file = os.open("sim/draft", os.O_WRONLY | os.O_CREAT); print(); input()
        for _ in range(50): os.write(file, os.urandom(100_000))
        print(); input()"""), stdin=subprocess.PIPE)
    writer.read_line(), lab.server(2, "kill"), writer.tell(), writer.read_line()
    far.daemon("stop")
    if is_back_first:
        lab.server(2, "start")
    far.daemon("start")
    if not is_back_first:
        lab.server(2, "start")
    far.plain("mv sim/draft sim/final")
    assert (near.plain("wc -c <sim/final").output, set_aside(far)) == ("5000000\n", {})


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("is_unsaved", [pytest.param(True, id="unsaved writes"), pytest.param(False, id="control")])
def test_a_read_only_client_sends_no_spooled_write(lab, is_unsaved):
    """A read-only client that is started over an earlier daemon's spool leaves it for a later one."""
    near, far = lab.client("near"), lab.client("far")
    writer = start_writer(lab, far)
    far.link("--cut")
    if is_unsaved:
        order(writer, "os.write(file, b'new')")
    config = far.folder / "client.toml"
    restart(far, meanwhile=lambda: config.write_text("read_only = true\n" + config.read_text()))
    assert "Read-only" in far.plain("touch other", status=1).errors
    assert near.plain("cat file").output == "old"
    restart(far, meanwhile=lambda: config.write_text(config.read_text().removeprefix("read_only = true\n")))
    assert near.plain("cat file").output == ("new" if is_unsaved else "old")


@needs_root
@pytest.mark.lab(leases=False)
@UNLISTED_OR_NOT
def test_the_next_daemon_sends_what_was_written_below_a_folder_of_mode_711(lab, root, mode):
    """The new daemon has never looked up the names on the way, and still reaches the file."""
    root.plain(f"mkdir -m {mode} home; mkdir home/ann; chown 1001:1001 home/ann")
    ann = lab.client("ann", user="1001:1001", settings=["syncfs_may_miss_writes = true"])
    writer = ann.start_plain(ASK, stdin=subprocess.PIPE)
    file = ask(writer, 'os.open("home/ann/file", os.O_CREAT | os.O_WRONLY)')
    ann.link("--cut")
    assert ask(writer, f'os.write({file}, b"hello")') == "5"
    ann.daemon("kill"), lab.server(1, "kill"), lab.server(1, "start"), ann.link("--heal"), ann.daemon("start")
    eventually(lambda: not list(ann.folder.glob("state/unsaved/*/*")))
    assert root.plain("cat home/ann/file").output == "hello"


@needs_root
@pytest.mark.lab(leases=False, seconds=100)
@pytest.mark.parametrize("power", ["cut", "control"])
def test_synced_writes_are_sent_after_a_power_cut(lab, power):
    """A large write is synced while it is being uploaded, and the power fails some seconds later. The disk does not order
    data before metadata, as XFS does not. Nobody has touched the file, so the next daemon sends the rest."""
    near, far = lab.client("near"), lab.client("far", "60ms", mbit=8, **STREAMS)
    content = random.Random(1).randbytes(24 * MIB)
    (lab.scratch / "results").write_bytes(content)
    far.daemon("stop")
    with Disk(lab, far.folder / "state/unsaved", options="data=writeback") as disk:
        far.daemon("start")
        writer = start_writer(lab, far)
        order(writer, f"os.write(file, open('{lab.scratch}/results', 'rb').read())")
        disk.sync()
        batches = len(spooled(far))
        eventually(lambda: len(spooled(far)) < batches - 2)
        far.link("--cut")
        time.sleep(6.5)  # The journal is committed every 5 s, and data is written after 30.
        if power == "cut":
            disk.lose_power()
        far.daemon("kill"), writer.kill(), lab.server(1, "kill"), lab.server(1, "start")
        disk.boot(), as_after_a_reboot(far)
        far.link("--heal"), far.link("--mbit", "1000"), far.daemon("start")
        eventually(lambda: not spooled(far))
        far.daemon("stop")
    saved = (near.mount / "file").read_bytes()
    assert (len(saved), list(set_aside(far))) == (len(content), []) and saved == content


@pytest.mark.lab(leases=False)
def test_appends_that_outlast_patience_are_set_aside_in_their_order(lab):
    far = lab.client("far", settings=['patience = "2s"', *STREAMS["settings"]])
    writer = start_writer(lab, far, "os.O_APPEND")
    far.link("--cut")
    order(writer, "os.write(file, b'one'), os.write(file, b'two')")
    eventually(lambda: "set-aside" in lab.logs()["far"] and not spooled(far))
    assert set_aside(far) == {".appended": b"onetwo"}


@pytest.mark.lab(leases=False)
def test_a_killed_writers_writes_are_set_aside_if_a_colleague_has_changed_the_file(lab):
    near, far = lab.client("near"), lab.client("far", **STREAMS)
    writer = start_writer(lab, far)
    far.link("--cut")
    order(writer, "os.pwrite(file, b'late', 1)")
    writer.kill()
    assert ends(writer, 60)
    near.plain("printf new >file"), far.link("--heal")
    assert (far.plain("cat file").output, set_aside(far)) == ("new", {".written": b"\0late"})
    assert "set-aside" in lab.logs()["far"]


@pytest.mark.lab(leases=False, settings=['lock_lease = "3s"'])
def test_a_fenced_holders_writes_are_set_aside(lab):
    near, far = lab.client("near"), lab.client("far", **STREAMS)
    writer = start_writer(lab, far, first="fcntl.flock(file, fcntl.LOCK_EX)")
    far.link("--cut")
    order(writer, "os.write(file, b'late')")
    near.plain("flock file sh -c 'printf new >file'"), far.link("--heal")
    eventually(lambda: not spooled(far))
    assert (near.plain("cat file").output, set_aside(far)) == ("new", {".written": b"late"})


@pytest.mark.parametrize("version", [11, 12])
def test_a_spool_from_an_earlier_release_is_sent(lab, version):
    client = lab.client("earlier", user="1001:1001")
    client.daemon("stop"), lab.server(1, "wipe")
    unpack = f"tar -xf {RELEASES}/version-{version}-spool.tar.xz --no-same-owner"
    local(f"{unpack} data", lab.folder / "server-1"), local(f"{unpack} unsaved", client.folder / "state")
    lab.server(1, "start")
    client.daemon("start")
    assert [(client.mount / name).read_bytes() for name in ("written", "appended", "locked")] == [
        b"onew" + bytes(6) + b"far", b"old" + CONTENT, b"old"]
    assert (spooled(client), set_aside(client)) == ([], {".written": b"late"})


@pytest.mark.lab(leases=True, servers=2, groups=2)
@pytest.mark.parametrize("way, use, size", [
    ("plain", "printf + >>sim/d/file", 2_000_001), ("run", "printf + >>sim/d/file", 2_000_001), ("plain", ": >sim/d/file", 0),
    ("plain", "stat sim/d/file", 2_000_000), ("plain", "mv sim/d sim/e", 2_000_000),
    pytest.param("plain", "sync -f .", 2_000_000, marks=needs_sync_barriers)])
def test_a_use_of_a_file_comes_after_the_writes_that_are_being_sent_again(lab, way, use, size):
    lab.volume("create", "sim", group=2)
    near, far = lab.client("near"), lab.client("far", mbit=8, **STREAMS)
    writer = start_writer(lab, far, first='os.mkdir("sim/d"); file = os.open("sim/d/file", os.O_WRONLY | os.O_CREAT)')
    lab.server(2, "kill")
    order(writer, "os.write(file, os.urandom(2_000_000))")
    far.daemon("kill"), far.daemon("start"), lab.server(2, "start")
    getattr(far, way)(use)
    assert (int(near.plain("cat sim/*/file | wc -c").output), set_aside(far)) == (size, {})
