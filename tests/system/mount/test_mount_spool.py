"""Writes that have returned on the mount, and are unsaved when its daemon ends, are sent by the next one."""
import os
import shutil
import signal
import subprocess
import time

import pytest
from harness import BIN, Lab, eventually, local
from harness.rigs.callers import python
from harness.rigs.spool import CONTENT, STREAMS, as_after_a_reboot, order, restart, set_aside, spooled, start_writer
from harness.rigs.syncfs import helpers_of, needs_sync_barriers

pytestmark = pytest.mark.lab(leases=False)


@pytest.mark.parametrize("ending", ["kill", "stop"])
@pytest.mark.parametrize("flags, expected", [("0", CONTENT), ("os.O_APPEND", b"old" + CONTENT)], ids=["write", "append"])
def test_the_next_daemon_sends_what_was_written_in_an_outage(lab, ending, flags, expected):
    near, far = lab.client("near"), lab.client("far", **STREAMS)
    writer = start_writer(lab, far, flags)
    far.link("--cut")
    order(writer, "[os.write(file, bytes(range(251)) * 100) for _ in range(200)]")
    eventually(lambda: spooled(far))
    restart(far, ending, lambda: as_after_a_reboot(far))
    assert (near.mount / "file").read_bytes() == expected
    assert not spooled(far) and not set_aside(far)


def test_an_append_that_the_network_still_holds_is_made_once(lab):
    """The old daemon's batch arrives only after the new one has sent it again, over another link."""
    near, far = lab.client("near"), lab.client("far", **STREAMS)
    writer = start_writer(lab, far, "os.O_APPEND")
    far.link("--cut")
    order(writer, "os.write(file, b'+')")
    near.daemon("stop"), far.daemon("pause")
    shutil.copytree(far.folder / "state/unsaved", near.folder / "state/unsaved", dirs_exist_ok=True), as_after_a_reboot(near)
    near.daemon("start")
    assert near.plain("cat file").output == "old+"
    far.link("--heal"), time.sleep(1)
    far.daemon("kill")
    assert near.plain("cat file").output == "old+"


def test_appends_that_were_partly_saved_are_each_made_once(lab):
    near, far = lab.client("near"), lab.client("far", "200ms", mbit=20, **STREAMS)
    writer = start_writer(lab, far, "os.O_APPEND")
    order(writer, "[os.write(file, bytes(range(251)) * 100) for _ in range(200)]")
    eventually(lambda: len(spooled(far)) < 4)
    far.link("--cut")
    restart(far, meanwhile=lambda: as_after_a_reboot(far))
    assert (near.mount / "file").read_bytes() == b"old" + CONTENT


@pytest.mark.parametrize("change", ["printf new >file", "touch -r file time; printf new 1<>file; touch -r time file"],
                         ids=["saved", "time kept"])
def test_late_writes_do_not_land_on_what_a_colleague_has_saved(lab, change):
    near, far = lab.client("near"), lab.client("far", **STREAMS)
    writer = start_writer(lab, far)
    far.link("--cut")
    order(writer, "os.pwrite(file, b'late', 1)")
    restart(far, meanwhile=lambda: (as_after_a_reboot(far), near.plain(change)))
    assert near.plain("cat file").output == "new"
    assert set_aside(far) == {".written": b"\0late"} and "set-aside" in lab.logs()["far"]


def test_what_a_killed_daemon_had_sent_does_not_land_on_a_later_save(lab):
    """The long round trip gives the batch ten seconds to live."""
    near, far = lab.client("near"), lab.client("far", "2s", **STREAMS)
    writer = start_writer(lab, far)
    far.link("--cut")
    order(writer, "os.pwrite(file, b'late', 0)")
    time.sleep(0.5)  # for it to be sent
    far.daemon("kill")
    near.plain("printf saved 1<>file")
    far.link("--heal"), time.sleep(3)  # for it to arrive
    assert near.plain("cat file").output == "saved"


def test_writes_under_a_lock_that_has_gone_are_set_aside(lab):
    near, far = lab.client("near"), lab.client("far", **STREAMS)
    writer = start_writer(lab, far, first='fcntl.flock(os.open("lock", os.O_RDONLY | os.O_CREAT), fcntl.LOCK_EX)')
    far.link("--cut")
    order(writer, "os.write(file, b'late')")
    restart(far, meanwhile=lambda: as_after_a_reboot(far))
    assert (near.plain("cat file").output, set_aside(far)) == ("old", {".written": b"late"})


@needs_sync_barriers
def test_a_write_that_has_failed_is_not_sent_later(lab):
    """Its barrier for syncfs cannot be raised, so it is still waiting when the daemon is killed."""
    near, far = lab.client("near"), lab.client("far")
    writer = start_writer(lab, far)
    far.link("--cut")
    order(writer, "os.write(file, b'O'), time.sleep(0.2)")
    helper, = helpers_of(far)
    os.kill(helper, signal.SIGSTOP)
    writer.tell("os.write(file, b'failed')\n")
    eventually(lambda: any(b"failed" in path.read_bytes() for path in spooled(far)))
    restart(far)
    writer.finish(1)
    assert near.plain("cat file").output == "Old"


def test_writes_that_were_reported_lost_are_not_sent_later(lab):
    near, far = lab.client("near"), lab.client("far", settings=['patience = "2s"', *STREAMS["settings"]])
    writer = start_writer(lab, far)
    far.link("--cut")
    writer.tell("os.write(file, b'lost'), os.fsync(file)\n")
    assert "Input/output error" in writer.finish(1).errors
    restart(far)
    assert (near.plain("cat file").output, set_aside(far)) == ("old", {})


def test_nothing_is_sent_beyond_what_a_power_cut_has_torn(lab):
    near, far = lab.client("near"), lab.client("far", **STREAMS)
    writer = start_writer(lab, far, "os.O_APPEND")
    far.link("--cut")
    order(writer, "os.write(file, b'1'), os.write(file, b'2'), os.write(file, b'torn'), os.write(file, bytes(3 << 20))")

    def tear():
        torn, = (path for path in spooled(far) if b"torn" in path.read_bytes())
        torn.write_bytes(torn.read_bytes().replace(b"torn", bytes(4)))
    restart(far, meanwhile=tear)
    assert near.plain("cat file").output == "old12"


def test_a_write_that_cannot_be_spooled_is_saved_before_it_returns(lab):
    near, far = lab.client("near"), lab.client("far", "100ms", **STREAMS)
    writer = start_writer(lab, far)
    run, = (far.folder / "state/unsaved").iterdir()
    run.rmdir()
    order(writer, "os.write(file, b'new')")
    far.daemon("kill")
    assert near.plain("cat file").output == "new"


def test_a_write_is_sent_though_the_daemon_is_killed_as_soon_as_that_returns(lab):
    """They share a core, on which the daemon gives way to the writer that it wakes."""
    near, far = lab.client("near"), lab.client("far", **STREAMS)
    writer = start_writer(lab, far, "os.O_APPEND")
    far.link("--cut")
    core = min(os.sched_getaffinity(0))
    local(f"taskset -apc {core} {far.pid}; taskset -apc {core} {writer.process.pid}; chrt -aip 0 {far.pid}")
    order(writer, f"os.write(file, b'1'), os.write(file, b'2'), os.kill({far.pid}, signal.SIGKILL)")
    restart(far)
    assert near.plain("cat file").output == "old12"


@pytest.mark.parametrize("meanwhile", ["", "X"], ids=["alone", "a colleague appends"])
def test_a_replay_that_was_cut_short_is_taken_up_where_it_ended(lab, meanwhile):
    near, far = lab.client("near"), lab.client("far", mbit=8, **STREAMS)
    writer = start_writer(lab, far, "os.O_APPEND")
    far.link("--cut")
    order(writer, "[os.write(file, bytes(range(251)) * 100) for _ in range(200)]")
    far.daemon("kill"), lab.server(1, "kill"), lab.server(1, "start"), far.link("--heal")
    daemon = subprocess.Popen([BIN / "ahead", "client", "--config", far.folder / "client.toml"])
    try:
        eventually(lambda: any(path.stat().st_size > 100 for path in spooled(far) if path.name.endswith(str(2**64 - 1))))
        far.link("--cut")
    finally:
        daemon.kill(), daemon.wait()
    restart(far, meanwhile=lambda: meanwhile and near.plain(f"printf {meanwhile} >>file"))
    saved, aside = (near.mount / "file").read_bytes(), set_aside(far).get(".appended", b"")
    if meanwhile:
        assert (b"old" + CONTENT).startswith(saved[:-1]) and CONTENT.endswith(aside)
        assert len(aside) < len(CONTENT) <= len(saved) - 4 + len(aside)
    else:
        assert (saved, aside) == (b"old" + CONTENT, b"")


def test_writes_are_not_sent_to_another_shares_file_of_the_same_number(lab):
    """As when the client's configuration has been given other servers."""
    far = lab.client("far", **STREAMS)
    writer = far.start_plain(python(lab, """
        file = os.open("file", os.O_WRONLY | os.O_CREAT)
        print(os.fstat(file).st_ino), input(), os.write(file, b"secret"), print(), input()"""), stdin=subprocess.PIPE)
    number = writer.read_line()
    far.link("--cut"), writer.tell(), writer.read_line(), far.daemon("kill")
    with Lab(leases=False) as other:
        client = other.client("far")
        assert client.plain(": >other; stat -c %i other").output == number
        client.daemon("stop")
        shutil.copytree(far.folder / "state/unsaved", client.folder / "state/unsaved", dirs_exist_ok=True)
        client.daemon("start")
        assert (client.plain("cat other").output, set_aside(client)) == ("", {".written": b"secret"})


def test_writes_are_not_sent_as_another_user(lab):
    root, far = lab.client("root", user="0:0"), lab.client("far", user="1001:1001", **STREAMS)
    root.plain("chmod 777 .")
    writer = start_writer(lab, far)
    far.link("--cut")
    order(writer, "os.write(file, b'late')")
    root.daemon("stop"), far.daemon("kill"), lab.server(1, "kill"), lab.server(1, "start")
    shutil.copytree(far.folder / "state/unsaved", root.folder / "state/unsaved", dirs_exist_ok=True)
    root.daemon("start")
    assert (root.plain("cat file").output, set_aside(root)) == ("old", {".written": b"late"})


def test_a_copy_that_waits_for_room_as_the_daemon_stops_keeps_all_that_had_returned(lab):
    near, far = lab.client("near"), lab.client("far", **STREAMS)
    writer = start_writer(lab, far, first='os.mkdir("folder")')
    far.link("--cut")
    writer.tell("while True: print(os.write(file, b'x' * (1 << 20)))\n")
    eventually(lambda: sum(path.stat().st_size for path in spooled(far)) >= 64 << 20)
    restart(far, "stop")
    returned = sum(map(int, writer.finish(1).output.split()))
    saved = (near.mount / "file").read_bytes()
    assert (len(saved), saved.count(b"x"), set_aside(far)) == (returned, returned, {})
