"""What becomes of a server whose etcd member is removed, which is the first half of the server's own removal."""
import os
import shutil
import signal
import subprocess

import pytest
from harness import Lab, etcd, eventually
from harness.rigs.cluster import ahead, await_spare, fresh_client, members, state

pytestmark = pytest.mark.lab(servers=3, settings=["threads = 2"])


def child_of(pid):
    return int(subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(pid)]))


def remove_idle_member(lab, number, pid):
    etcd.remove_idle_member(pid, lab.pid(f"server-{number}"), *members(lab, 1))


def start_with_a_member_that_panics_at_its_end(lab, number):
    """Returns what reads the server's log."""
    lab.server(number, "stop")
    program = lab.scratch / "etcd"
    program.write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec {shutil.which("etcd")} "$@"\n'
                       f'setpriv --pdeathsig KILL {shutil.which("etcd")} "$@"\n'
                       """echo '{"level":"panic","msg":"staged"}' >&2\necho "panic: staged" >&2\nexit 2\n""")
    program.chmod(0o755)
    with open(lab.folder / f"server-{number}/server.toml", "a") as config:
        config.write(f"cluster.etcd_program = '{program}'\n")
    lab.server(number, "start")
    await_spare(lab.folder, 1)
    return lambda: lab.logs()[f"server-{number}"]


@pytest.mark.parametrize("first", ["the sequencer", "a follower"])
def test_members_end_without_a_crash_as_three_servers_become_one(lab, first):
    """The second is needed for the majority that removes it."""
    await_spare(lab.folder, 1)
    leader = lab.leader()
    numbers = sorted((1, 2, 3), key=lambda number: (number == leader) != (first == "the sequencer"))
    for number in numbers[:2]:
        ahead("cluster", "remove", lab.folder, number)
        eventually(lambda: "has been removed" in lab.logs()[f"server-{number}"])
        await_spare(lab.folder, 0)
    for log in lab.logs().values():
        assert "panic" not in log and "joins as a new member" not in log


def test_a_crash_of_a_removed_member_is_shown(lab):
    log = start_with_a_member_that_panics_at_its_end(lab, 3)
    [script] = members(lab, 3)
    remove_idle_member(lab, 3, child_of(script))
    eventually(lambda: "has been removed" in log())
    assert "panic: staged" in log() and "joins as a new member" not in log()


def test_any_other_crash_of_a_member_is_shown(lab):
    log = start_with_a_member_that_panics_at_its_end(lab, 3)
    [script] = members(lab, 3)
    os.kill(child_of(script), signal.SIGKILL)
    eventually(lambda: "panic: staged" in log())
    await_spare(lab.folder, 1)


@pytest.mark.parametrize("loses_its_disk", [False, True])
def test_a_removal_that_was_broken_off_halfway_is_finished_and_not_undone(lab, loses_its_disk):
    await_spare(lab.folder, 1)
    if loses_its_disk:
        member = etcd.member_id(*members(lab, 3))
        lab.server(3, "kill")
        lab.server(3, "wipe")
        etcd.remove_member(member, *members(lab, 1))
        said = ahead("server", "--config", lab.folder / "server-3/server.toml", status=None)
    else:
        remove_idle_member(lab, 3, *members(lab, 3))
        eventually(lambda: "has been removed" in lab.logs()["server-3"])
        said = lab.logs()["server-3"]
    assert "has been removed" in said and "joins as a new member" not in said
    eventually(lambda: state(lab.folder, 3) == "")
    await_spare(lab.folder, 0)
    fresh_client(lab).plain("echo still > here")


def logs_after_a_removal_that_its_server_was_not_told_of():
    """The usual lab would count a crash of the member against whichever test had met it."""
    with Lab(servers=3, settings=["threads = 2"]) as lab:
        await_spare(lab.folder, 1)
        etcd.remove_member(etcd.member_id(*members(lab, 3)), *members(lab, 1))
        eventually(lambda: "has been removed" in lab.logs()["server-3"])
        eventually(lambda: state(lab.folder, 3) == "")
        await_spare(lab.folder, 0)
        fresh_client(lab).plain("echo still > here")
        return "".join(lab.logs().values())


def test_so_is_one_that_its_server_was_not_told_of():
    logs = logs_after_a_removal_that_its_server_was_not_told_of()
    for sign in "joins as a new member", "internal error at", "terminate called":
        assert sign not in logs


@pytest.mark.known_bug("etcd2", race=True)
def test_the_member_of_such_a_server_ends_without_a_crash():
    assert "panic" not in logs_after_a_removal_that_its_server_was_not_told_of()
