"""A standby takes over: with all that was saved if the main site answers, and otherwise with a state that it once had."""
import subprocess

import pytest
from harness import ahead, eventually
from harness.job import Job
from harness.lab import BIN
from harness.rigs.spool import order, set_aside, start_writer
from harness.rigs.standby import Writer, await_following, lines_of, named_as_lost, on_standby, standby, states, sync, two_volumes

pytestmark = pytest.mark.lab(servers=2, groups=2, standby_rtt="10ms")


def write_once_following(client, script):
    """Its daemon starts afresh if it has heard of any entry after the cut, and a script that is in the old mount then fails."""
    eventually(lambda: client.plain(script, None).status == 0, 100)


def has_ended(lab, part):
    return "the standby has been promoted" in (lab.folder / part / "log").read_text()


@pytest.mark.parametrize("_", [pytest.param(0, id="single servers"),
                               pytest.param(0, id="a group", marks=pytest.mark.lab(servers=3, groups=1))])
def test_the_sites_change_places_and_back_while_a_job_only_waits(lab, _):
    two_volumes(lab)
    office = lab.client("office", "10ms")
    writer = Writer(office)
    for old in "main", "standby":
        writer.await_more()
        assert "handed over all" in standby(lab, "promote").output
        writer.await_more()
        if old == "main":
            lab.site(old, "follow")
    writer.finish()
    other = lab.client("other")
    assert lines_of(other, "a/log") == lines_of(other, "b/log") == writer.shown
    assert "afresh" not in lab.logs()["office"]
    assert "site (number 2) serves" in standby(lab, "status").output
    ahead(f"fsck {lab.folder}")
    lab.volume("create", "c", group=1)


def test_a_lost_site_leaves_a_state_that_it_once_had_and_the_rest_is_named(lab):
    two_volumes(lab)
    office, idle = lab.client("office", "10ms"), lab.client("idle", "10ms")
    office.plain("echo monday >b/top.v; mkdir a/kept")
    ahead(f"snapshot create {lab.folder} b monday")
    ahead(f"quota set {lab.folder} b 8MiB")
    writer = Writer(office)
    writer.await_more()
    kept = writer.shown
    sync(office)
    on_standby(lab, 2, "kill")  # so that the other group receives more
    writer.await_more(50)
    office.plain("touch 'b/new\nline'; rmdir a/kept")
    lab.site("main", "wipe")
    on_standby(lab, 2, "start")
    assert "--old-site-is-off" in standby(lab, "promote", status=1).errors
    standby(lab, "promote --old-site-is-off")
    writer.finish(125)
    await_following(office)
    a, b = lines_of(office, "a/log"), lines_of(office, "b/log")
    assert kept <= b <= a <= b + 1 < writer.shown
    office.run("echo again >a/new; test -d a/kept")
    eventually(lambda: idle.plain("cat a/new b/.snapshot/monday/top.v", None).output == "again\nmonday\n", 100)
    assert "quota" in office.plain("LC_ALL=C dd if=/dev/zero of=b/big bs=1M count=64 conv=fsync", 1).errors
    eventually(lambda: named_as_lost(lab) == {"/a/log", "/b/log", "/a/kept", "/b/new\\012line"})


def test_the_standby_names_what_it_had_received_of_a_client_that_is_lost_too(lab):
    two_volumes(lab)
    office = lab.client("office")
    office.plain("mkdir a/deep; echo one >a/deep/old; echo one >a/deep/same")
    sync(office)
    on_standby(lab, 2, "kill")
    office.plain("echo two >b/file; sync b/file")  # or that server would hold the later cuts once it is back
    office.plain("echo two >a/deep/old; echo two >a/deep/new-and-unmistakable")
    inboxes = lab.folder / "standby/server-1/data"
    eventually(lambda: subprocess.run(["grep", "-rqs", "new-and-unmistakable", inboxes]).returncode == 0)
    office.daemon("kill"), lab.site("main", "kill")
    on_standby(lab, 2, "start")
    standby(lab, "promote --old-site-is-off")
    assert [line for line in standby(lab, "lost").output.splitlines() if line[0] == "/"] == [
        "/a/deep/new-and-unmistakable", "/a/deep/old"]
    office.daemon("start")
    assert office.plain("cat a/deep/*").output == "one\none\n"


def test_writes_that_may_follow_from_lost_ones_are_set_aside(lab):
    two_volumes(lab)
    office = lab.client("office")
    writer = start_writer(lab, office, "os.O_APPEND")
    sync(office)
    lab.site("main", "cut")
    office.plain("echo lost >b/result")
    lab.site("main", "kill")
    order(writer, "os.write(file, b'see b/result')")
    standby(lab, "promote --old-site-is-off")
    await_following(office)
    eventually(lambda: set_aside(office) == {".appended": b"see b/result"})
    assert office.plain("ls b; cat file").output == "old"


def test_a_daemon_that_was_killed_before_the_promotion_builds_on_nothing_that_is_lost(lab):
    two_volumes(lab)
    office = lab.client("office")
    unsent, writer = start_writer(lab, office, "os.O_APPEND"), Writer(office)
    writer.await_more(), sync(office)
    lab.site("main", "cut")
    office.plain("echo lost >b/result")
    lab.site("main", "kill")
    order(unsent, "os.write(file, b'see b/result')"), order(unsent, "os.write(file, b'')")
    office.daemon("kill")
    standby(lab, "promote --old-site-is-off")
    office.daemon("start")
    eventually(lambda: set_aside(office) == {".appended": b"see b/result"})
    writer.finish(125)
    assert office.plain("ls b; cat file").output == "log\nold"
    later = office.start("echo 1 >new; echo ready; read word; echo 2 >>new", "--relay-output", stdin=subprocess.PIPE)
    later.expects_outage = True
    later.read_line()
    office.daemon("kill"), office.daemon("start")
    later.tell("on\n"), later.finish()
    assert lines_of(office, "new") == 2


def test_a_job_outlives_both_its_daemon_and_a_promotion_that_loses_nothing(lab):
    two_volumes(lab)
    office = lab.client("office")
    writer = Writer(office)
    writer.await_more()
    office.daemon("kill")
    standby(lab, "promote")
    office.daemon("start")
    writer.await_more(), writer.finish()
    assert lines_of(office, "a/log") == lines_of(office, "b/log") == writer.shown


@pytest.mark.lab(servers=3, groups=1)
def test_the_sites_change_places_only_if_each_old_server_is_closed_or_said_to_be_off(lab):
    """One that came back open could become a sequencer, and save changes after the last cut."""
    office = lab.client("office")
    lab.server(3, "kill")
    office.plain("echo 1 >file")
    assert "server 3" in standby(lab, "promote", status=1).errors
    office.plain("echo 2 >>file")
    sync(office)
    standby(lab, "promote --old-site-is-off")
    assert lines_of(lab.client("other"), "file") == 2


def test_a_call_by_path_waits_while_the_daemon_starts_afresh(lab):
    office = lab.client("office", "20ms")
    office.plain("echo kept >file")
    sync(office)
    lab.site("main", "cut")
    office.plain("echo lost >file")
    lab.site("main", "kill")
    script = f"until [ $(cat {office.mount}/file || echo failed) = kept ]; do :; done"
    readers = [lab.adopt(Job(script, lab.scratch)) for _ in range(4)]
    standby(lab, "promote --old-site-is-off")
    assert [reader.finish().errors for reader in readers] == [""] * 4


def test_a_user_who_was_revoked_after_the_cut_stays_out(lab):
    eve = lab.client("eve", settings=["patience = '2s'"])
    sync(eve)
    eve.daemon("stop")
    lab.site("main", "cut")
    ahead(f"user revoke {lab.folder} eve")
    lab.site("main", "kill")
    standby(lab, "promote --old-site-is-off")
    with pytest.raises(AssertionError):
        eve.daemon("start")
    assert "revoked" in lab.logs()["eve"]
    lab.client("bob").plain("touch file")


@pytest.mark.parametrize("away", ["pause", "kill"])
def test_an_old_site_that_comes_back_serves_no_more(lab, away):
    office = lab.client("office")
    sync(office)
    lab.site("main", away)
    standby(lab, "promote --old-site-is-off")
    write_once_following(office, "echo new >file")
    lab.site("main", {"pause": "resume", "kill": "start"}[away])
    eventually(lambda: has_ended(lab, "server-1") and has_ended(lab, "server-2"))
    assert office.plain("cat file").output == lab.client("other").plain("cat file").output == "new\n"


def test_a_main_site_that_cannot_hand_everything_over_serves_again(lab):
    office = lab.client("office")
    lab.site("main", "cut")
    office.plain("echo 1 >file")
    assert "serves again" in standby(lab, "promote --patience 2s", status=1).errors
    office.plain("echo 2 >>file")
    lab.site("main", "heal")
    sync(office)
    standby(lab, "promote")
    assert lines_of(lab.client("other"), "file") == 2


def test_a_promotion_that_is_broken_off_can_be_cancelled_until_its_order_is_written(lab):
    office = lab.client("office")
    lab.site("main", "cut")
    office.plain("echo 1 >file")
    command = subprocess.Popen([BIN / "ahead", "standby", "promote", lab.folder])
    eventually(lambda: len(list(lab.folder.glob("server-*/data/closed-for-standby"))) == 2)
    command.kill(), command.wait()
    lab.site("main", "kill"), lab.site("main", "start")
    assert "closed to users" in standby(lab, "status", None).output
    standby(lab, "promote --cancel")
    office.plain("echo 2 >>file")


@pytest.mark.lab(servers=3, groups=1)
def test_a_promotion_is_finished_after_its_command_and_every_server_are_killed(lab):
    two_volumes(lab)
    office = lab.client("office")
    office.plain("seq 100 >a/log")
    command = subprocess.Popen([BIN / "ahead", "standby", "promote", lab.folder])
    eventually(lambda: (lab.folder / "standby/promotion").exists())
    command.kill(), command.wait()
    lab.site("standby", "kill"), lab.site("main", "kill")
    assert "too late" in standby(lab, "promote --cancel", status=1).errors
    starting = subprocess.Popen([BIN / "ahead-lab", "site", lab.folder, "standby", "start"])
    standby(lab, "promote")
    assert starting.wait() == 0
    assert "handed over all" in standby(lab, "promote").output
    assert lines_of(office, "a/log") == 100


@pytest.mark.lab(servers=3, groups=1)
def test_a_standby_is_promoted_without_a_server_that_is_down(lab):
    office = lab.client("office")
    on_standby(lab, 1, "kill")
    office.plain("seq 10 >log")
    sync(office)
    lab.site("main", "kill"), on_standby(lab, 2, "kill")
    assert states(lab)[:2] == ["down", "down"]
    assert "--with-few" in standby(lab, "promote --old-site-is-off", status=1).errors
    on_standby(lab, 2, "start")
    assert "Server 4 has not answered" in standby(lab, "promote --old-site-is-off").errors
    write_once_following(office, "echo 1 >new")
    other = lab.client("other")
    assert (lines_of(other, "log"), lines_of(other, "new")) == (10, 1)
