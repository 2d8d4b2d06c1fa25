"""Volumes move between groups while clients write. bench/moves.py times the pause."""

import os
import signal
import subprocess
import time

import pytest
from harness import BIN, Job, ahead, eventually
from harness.faulty_disks import FaultyDisks
from harness.rigs.cluster import await_spare, server, spare_host
from harness.rigs.lost_disks import go_back_to_before_a_move
from harness.writer import Writer


def writers_in(lab, path):
    writers = [Writer(lab.client(f"writer-{index}", rtt="2ms"), ahead=index == 0, cwd=path) for index in range(2)]
    go_on(writers)
    return writers


def go_on(writers):
    for writer in writers:
        writer.goes_on()


def check(lab, writers):
    reader = lab.client("reader")
    for writer in writers:
        writer.finish()
        writer.check(reader)
    ahead(f"fsck {lab.folder}")


def copies_on(lab, *servers):
    return [path.name for server in servers for path in lab.folder.glob(f"server-{server}/data/volumes/volume-*")]


def start_move(lab, path, group):
    return lab.adopt(Job(f"{BIN}/ahead volume move {lab.folder} {path} --group {group}", lab.folder))


@pytest.mark.lab(servers=6, groups=2)
def test_a_volume_moves_there_and_back_under_load(lab):
    lab.volume("create", "work", group=1)
    writers = writers_in(lab, "work")
    holder = lab.client("holder").start_plain("flock lock sh -c 'echo held; sleep 1000'", cwd="work")
    assert holder.read_line() == "held\n"
    for group in 2, 1, 2:
        lab.volume("move", "work", group=group)
        assert (lab.leader("work") + 2) // 3 == group
        go_on(writers)
    lab.client("rival").plain("flock -n lock true", cwd="work", status=1)
    eventually(lambda: copies_on(lab, 1, 2, 3) == [])
    check(lab, writers)


@pytest.mark.lab(servers=6, groups=2)
def test_a_move_rolls_nobody_back(lab):
    """The new group's etcd has seen fewer writes, so its first epoch is the lower one.
    The job makes its own stop file: one that an outsider made could rightly roll back the look for it."""
    lab.volume("create", "busy", group=1)
    ann = lab.client("ann", rtt="2ms")
    ann.plain("for i in $(seq 50); do touch $i; done", cwd="busy")
    lab.volume("create", "work", group=1)
    job = ann.start(f"""for ((i = 0; ; i++)); do [ -e {lab.scratch}/stop ] && break; touch $i; echo $i; sleep 0.02; done &
                        read; touch {lab.scratch}/stop; wait $!""", "--explain", cwd="work", stdin=subprocess.PIPE)
    job.read_line()
    lab.volume("move", "work", group=2)
    while int(job.read_line()) < 100:
        pass
    job.tell()
    assert job.finish().stats["processes_rolled_back"] == 0, job.errors


# What some server logs as each step of a move begins.
STEPS = ["it is copying the store", "freezing volume", "has moved to group"]


def await_step(lab, step, move):
    """Returns within a millisecond or so, since a volume is frozen for only a few tens."""
    logs = [open(path) for path in lab.folder.glob("server-*/log")]
    for log in logs:
        log.seek(0, os.SEEK_END)
    job = move()
    has_ended = False
    while not any(step in log.read() for log in logs):
        assert not has_ended, job.errors
        has_ended = job.process.poll() is not None
        time.sleep(0.0005)
    for log in logs:
        log.close()
    return job


@pytest.mark.lab(servers=3, groups=3)
def test_a_move_survives_a_kill_at_each_step(lab):
    """Each group is one server, so a kill takes all of the mover, the old place or the new. The command dies too."""
    lab.volume("create", "work", group=2)
    writers = writers_in(lab, "work")
    source, target = 2, 3
    for step in STEPS:
        for role in range(3):
            victim = (1, source, target)[role]
            pid = lab.pid(f"server-{victim}")
            command = await_step(lab, step, lambda: start_move(lab, "work", target))
            os.kill(pid, signal.SIGKILL)
            command.kill()
            lab.server(victim, "kill")
            lab.server(victim, "start")
            eventually(lambda: copies_on(lab, source) == [])
            go_on(writers)
            source, target = target, source
    check(lab, writers)


@pytest.mark.lab(servers=3, groups=3)
def test_a_volume_thaws_where_it_is_if_its_new_group_stops(lab):
    disks = FaultyDisks(lab)
    lab.volume("create", "work", group=2)
    writers = writers_in(lab, "work")
    lab.server(3, "kill")
    command = start_move(lab, "work", 3)
    eventually(lambda: "no server has begun" in command.errors)
    go_on(writers)
    lab.volume("move", "work", group=2)
    assert "somebody else" in command.finish(1).errors

    lab.server(3, "start")
    # Two servers and a disk are held still in turn, so that the new group stops between being ready and taking the last entry.
    lab.server(2, "pause")
    command = await_step(lab, "it is copying the store", lambda: start_move(lab, "work", 3))
    lab.server(1, "pause")
    lab.server(2, "resume")
    eventually(lambda: lab.volumes()["/work"]["state"] == "served; moving to group 3")
    disks.hang(3, "/volumes/volume-")
    await_step(lab, "freezing volume", lambda: lab.server(1, "resume") or command)
    lab.server(3, "pause")
    eventually(lambda: "stays where it is" in lab.logs()["server-1"])
    go_on(writers)
    disks.heal(3), lab.server(3, "resume")
    command.finish()
    go_on(writers)
    check(lab, writers)
    assert "has lost changes" not in lab.logs()["server-3"]


@pytest.mark.lab(servers=6, groups=2, peer_rtt="0ms")
def test_a_sequencer_that_slept_through_a_move_confirms_nothing(lab):
    lab.volume("create", "work", group=2)
    ann, bob = lab.client("ann"), lab.client("bob")
    assert ann.plain("echo old | tee f", cwd="work").output == "old\n"
    sleeper = lab.leader("work")
    ann.link("--cut")
    lab.server(sleeper, "pause")
    lab.partition(sleeper)
    lab.volume("move", "work", group=1)
    bob.plain("echo new >f", cwd="work")
    lab.server(sleeper, "resume")
    ann.link("--heal")
    assert ann.plain("cat f", cwd="work").output == "new\n"
    lab.partition("all")
    eventually(lambda: copies_on(lab, 4, 5, 6) == [])


def test_a_group_is_added_grown_drained_and_removed(lab):
    ann = lab.client("ann", settings=["discover_servers = true"])
    lab.volume("create", "old")
    writer = Writer(ann, ahead=False, cwd="old")
    hosts = [spare_host(lab, number) for number in range(4)]
    assert "They are group 2" in ahead(f"group add {lab.folder} {' '.join(hosts[:3])}").output
    assert "already" in ahead(f"group add {lab.folder} {hosts[0]}", status=1).errors
    with server(lab.folder, 2), server(lab.folder, 3), server(lab.folder, 4) as fourth:
        assert "on group 2" in lab.volume("create", "new").output
        ann.plain("echo kept >new/f")
        ahead(f"group drain {lab.folder} 1")
        writer.goes_on()
        assert "root volume stays" in lab.volume("move", "/", group=2, status=1).errors
        assert "still has" in ahead(f"group remove {lab.folder} 2", status=1).errors

        ahead(f"cluster add {lab.folder} {hosts[3]} --group 2")
        with server(lab.folder, 5):
            eventually(lambda: [one["copies"] for one in lab.volumes().values()] == [1, 4, 4])
            await_spare(lab.folder, 1)
            ahead(f"cluster remove {lab.folder} 4")
            assert fourth.wait(30) == 1
            writer.goes_on()
            ahead(f"group drain {lab.folder} 2")
            ahead(f"group remove {lab.folder} 2")
    writer.goes_on()
    check(lab, [writer])
    assert ann.plain("cat new/f").output == "kept\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_group_that_is_down_is_not_retired_on_the_word_of_an_old_disk(lab):
    go_back_to_before_a_move(lab, 1, 2)
    lab.server(1, "start")
    for verb in "drain", "remove":
        assert "group 2 does not answer" in ahead(f"group {verb} {lab.folder} 2", status=1).errors
    lab.server(2, "start")
    ahead(f"group remove {lab.folder} 2", status=1)
    assert lab.client("ann").plain("cat chip/f").output == "old\n"


@pytest.mark.lab(servers=2, groups=2)
def test_an_empty_group_that_is_dead_is_removed_as_lost(lab):
    lab.server(2, "kill")
    assert "--lost" in ahead(f"group remove {lab.folder} 2", status=1).errors
    ahead(f"group remove {lab.folder} 2 --lost")
    assert "on group 1" in lab.volume("create", "chip").output
