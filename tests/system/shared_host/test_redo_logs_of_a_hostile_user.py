"""A daemon of root's does nothing at a user's $TMPDIR that she could not do herself."""
import os
import signal
from pathlib import Path

import pytest
from harness import eventually, local
from harness.rigs import job_socket as job_socket_rig
from harness.rigs.host import ALICE, EVE, TEAM, Login
from harness.rigs.job_socket import eves_folder, odd_job

host = job_socket_rig.host
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")


def link_to(client, place):
    return f"{client.folder}/state/gate/links/{str(place).replace('/', '+')}"


def children_of(host, uid):
    """The status of each, by pid."""
    pids = local(f"pgrep -P {host.pid} -U {uid} -r R,S,T,D", status=None).output.split()
    return {int(pid): dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines()) for pid in pids}


@pytest.mark.parametrize("owner", [ALICE, EVE], ids=["another's", "her own"])
@pytest.mark.parametrize("way", ["log", "link"])
def test_a_redo_log_changes_no_file_outside_its_folder(host, way, owner):
    """Eve is not in the team, but owns a local folder of its group, as whoever has left a group does."""
    team = host.lab.scratch / "team"
    team.mkdir(), (team / "plans").write_text("plans\n")
    for path, mode in ((team, 0o770), (team / "plans", 0o660)):
        os.chown(path, owner, TEAM), path.chmod(mode)
    place = eves_folder(host, TEAM)
    odd_job(host, f"append_through_{way} {place} {team}/plans")
    assert (team / "plans").read_text() == "plans\n" and (place / "redo.set-aside").exists()


def test_a_redo_log_makes_no_program_of_a_group_that_its_user_is_not_in(host):
    place = eves_folder(host, TEAM)
    odd_job(host, f"make_file {place}")
    assert local(f"cat {place}/job/file; stat -c %u:%g {place}/job/file").output == f"eve\n{EVE}:{EVE}\n"


def test_roots_visit_lends_a_redo_log_no_rights(host):
    place = eves_folder(host)
    odd_job(host, f"prepare_file {place}")
    made = os.stat(f"{link_to(host, place)}/file")
    assert made.st_uid == EVE and made.st_gid != 0


@pytest.mark.parametrize("daemon", ["shared", "root's own"])
@pytest.mark.parametrize("owner", [0, EVE], ids=["a common folder", "her folder"])
def test_no_visitor_has_a_users_redo_log_replayed_as_root(lab, host, daemon, owner):
    client = host if daemon == "shared" else lab.client("roots", user="0:0")
    place = eves_folder(host)
    if owner == 0:
        os.chown(place, 0, 0), place.chmod(0o1777)
    odd_job(host, f"prepare_file {place}")
    Login(host, EVE).plain(f"ls {link_to(client, place)}/", status=None), local(f"ls {link_to(client, place)}/", status=None)
    assert local(f"find {place} -mindepth 1 -uid 0").output == ""


def test_a_redo_log_of_an_earlier_boot_is_set_aside(host):
    place = eves_folder(host)
    odd_job(host, f"make_file {place}", "env", "BOOT=1")
    assert (place / "redo.set-aside").exists() and not (place / "job/file").exists()


def test_the_child_that_goes_to_a_tmpdir_is_wholly_its_users_and_holds_up_nobody_else(host):
    link, eve = link_to(host, eves_folder(host)), Login(host, EVE, TEAM)
    visitor = eve.start(f"while readlink {link}; do sleep 0.1; done")
    visitor.read_line()
    (child, status), = children_of(host, EVE).items()
    assert [set(status[key].split()) for key in ("Uid", "Gid", "Groups")] == [{f"{EVE}"}, {f"{EVE}"}, {f"{EVE}", f"{TEAM}"}]
    assert int(status["CapPrm"], 16) == 0
    os.kill(child, signal.SIGSTOP)
    try:
        eve.plain(f"for n in $(seq 8); do timeout -sKILL 1 readlink {link} & done; wait")
        assert Login(host, ALICE).run("echo text >$TMPDIR/file; cat $TMPDIR/file; rm $TMPDIR/file").output == "text\n"
    finally:
        os.kill(child, signal.SIGKILL)
    eventually(lambda: eve.plain(f"readlink {link}", status=None).status == 0)


def test_a_users_subordinate_uids_cannot_have_the_gate_start_children_without_end(host):
    link = link_to(host, host.lab.scratch / "none")
    visits = local(f"for uid in $(seq 200000 200069); do setpriv --reuid=$uid --regid=$uid --clear-groups "
                   f"readlink -v {link} || :; done", timeout=200)
    assert (visits.errors.count("No such file"), visits.errors.count("Permission denied")) == (64, 6)
