"""Servers come back, and moves end, whatever has run out or was away."""
import contextlib
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

import pytest
from harness import Job, ahead, eventually
from harness.rigs.cluster import await_spare, data, log, server, spare_host, state
from harness.rigs.replica import HASTY, is_running, last_words, start_move, within


@pytest.mark.lab(servers=3, seconds=115)
def test_an_empty_disk_rejoins_after_its_first_peers_have_been_replaced(lab):
    """A server with an empty disk knows only the peers in its server.toml. If those have all been replaced, it must learn of the
    present ones when they poll it."""
    with contextlib.ExitStack() as added:
        for old, new in (2, 4), (3, 5):
            ahead(f"cluster remove {lab.folder} {old}")
            ahead(f"cluster add {lab.folder} {spare_host(lab, new)}")
            added.enter_context(server(lab.folder, new))
            await_spare(lab.folder, 1)
        lab.server(1, "wipe")
        with server(lab.folder, 1):
            assert within(40, lambda: "1 more may fail" in ahead(f"cluster status {lab.folder}", status=None).output), state(lab.folder, 1)


def add_learner(lab, url):
    """Calls MemberAdd on server 1's etcd member, with that member's own credentials."""
    children = "".join(path.read_text() for path in Path(f"/proc/{lab.pid('server-1')}/task").glob("*/children")).split()
    options = dict(word.split("=", 1) for pid in children for word in Path(f"/proc/{pid}/cmdline").read_text().split("\0") if "=" in word)
    request = b"\x0a" + bytes([len(url)]) + url.encode() + b"\x10\x01"
    reply = subprocess.run(["curl", "-sk", "--http2", "--noproxy", "*", "--cert", options["--cert-file"], "--key", options["--key-file"],
                            "-H", "content-type: application/grpc", "-H", "te: trailers", "--data-binary", "@-",
                            options["--advertise-client-urls"] + "/etcdserverpb.Cluster/MemberAdd"],
                           input=struct.pack(">BI", 0, len(request)) + request, capture_output=True)
    return url.encode() in reply.stdout


@pytest.mark.lab(servers=3)
def test_a_server_joins_though_a_removed_one_has_left_its_learner_in_etcd(lab):
    """A server whose member has just been removed rejoins, unless it hears in time that it has been removed itself."""
    await_spare(lab.folder, 1)
    ahead(f"cluster remove {lab.folder} 2")
    eventually(lambda: add_learner(lab, f"https://{spare_host(lab, 9)}:7443"))
    ahead(f"cluster add {lab.folder} {spare_host(lab, 4)}")
    with server(lab.folder, 4):
        await_spare(lab.folder, 1)


class SmallDisks:
    """Gives some servers empty disks of that size, in a mount namespace that only they are started in."""

    def __init__(self, lab, numbers, size):
        mounts = "".join(f"mount -t tmpfs -o size={size} tmpfs {data(lab, number)}; " for number in numbers)
        holder = lab.adopt(Job(f"exec unshare --mount --propagation private sh -ec '{mounts} echo ready; exec sleep 1000'", lab.scratch))
        assert holder.read_line() == "ready\n", holder.errors
        self._lab, self._holder = lab, holder.process.pid
        for number in numbers:
            lab.server(number, "kill")
            self.start(number)

    def start(self, which):
        self._lab.launcher = ["nsenter", f"--target={self._holder}", "--mount"]
        try:
            self._lab.server(which, "start")
        finally:
            self._lab.launcher = []

    def free_bytes(self, number):
        return shutil.disk_usage(f"/proc/{self._holder}/root{data(self._lab, number)}").free


@pytest.mark.lab(servers=6, groups=2, settings=["threads = 2"], seconds=115)
@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a small file system")
def test_a_move_to_a_group_with_too_little_room_does_not_stop_that_group(lab):
    """Here the copy would only just fit, on all three servers, and the next flush of another volume's store would fail. So a move
    must leave the reserve that clients' writes do."""
    targets = 4, 5, 6
    disks = SmallDisks(lab, targets, "300m")
    lab.volume("create", "large", group=1)
    ann = lab.client("ann")
    room = min(disks.free_bytes(number) for number in targets) >> 20
    ann.plain(f"head -c {room - 50}M /dev/urandom >large/f")
    lab.volume("create", "small", group=2)
    saved = ann.plain("head -c 30M /dev/urandom | tee small/f | cksum").output  # the log has it; the stores are flushed within 10 s
    start_move(lab, "large", 2)
    assert not within(20, lambda: not any(is_running(lab, number) for number in targets)), last_words(lab, *targets)
    assert all(is_running(lab, number) for number in targets), last_words(lab, *targets)
    assert lab.client("bob").plain("cksum <small/f").output == saved


@pytest.mark.lab(servers=6, groups=2, peer_rtt="0ms", settings=["threads = 2"], seconds=115)
def test_a_move_ends_though_one_server_of_each_group_is_out(lab):
    """A server of the old group that is cut off from its peers must not tell a new server that the log has no more, or that one
    would never turn to another, and the mover would freeze the volume again and again."""
    lab.volume("create", "work", group=1)
    ann = lab.client("ann")
    ann.plain("echo kept >work/f")
    # Server 4 copies from server 2 and then follows server 3.
    lab.server(6, "kill")
    lab.partition(3)
    eventually(lambda: lab.leader("work") != 3 and lab.leader() != 3)
    move = start_move(lab, "work", 2)
    has_ended = within(60, lambda: move.process.poll() is not None)
    freezes = sum(text.count("stays where it is") for text in lab.logs().values())
    assert has_ended, f"it was frozen and thawed {freezes} times"
    move.finish()


SMALL_ETCD = """#!/bin/sh
exec {etcd} "$@" --quota-backend-bytes=8000000
"""


def is_trimmed(lab):
    return not any(list(data(lab, number).glob("cluster/parcels/*")) for number in (1, 2))


@pytest.mark.lab(servers=3, settings=["cluster.retained_log = '1MiB'"], seconds=115)
def test_a_cluster_whose_etcd_has_filled_up_works_again_once_every_server_is_back(lab):
    """While one server is down and another copies a store, writes go on but nothing is trimmed. They must not take etcd to its
    quota, here 8 MB instead of 8 GiB, at which it would refuse the puts that claim the office and trim the log."""
    program = lab.scratch / "etcd"
    program.write_text(SMALL_ETCD.format(etcd=shutil.which("etcd")))
    program.chmod(0o755)
    for number in 1, 2, 3:
        with open(lab.folder / f"server-{number}/server.toml", "a") as config:
            config.write(f"cluster.etcd_program = '{program}'\n")
    lab.server("all", "kill")
    lab.server("all", "start")
    ann = lab.client("ann", settings=HASTY)
    lab.server(3, "kill")
    ann.plain("echo kept >f; head -c 70M /dev/urandom >big")
    eventually(lambda: is_trimmed(lab))
    # Nobody can lend a store while a file is in the place where it would freeze one. That stands for a copy that takes long.
    lending = [data(lab, number) / "cluster/passing" for number in (1, 2)]
    for folder in lending:
        folder.rmdir()
        folder.touch()
    with server(lab.folder, 3):
        eventually(lambda: state(lab.folder, 3) in ("copying a store", "follower; behind"))
        time.sleep(2)
        away = 3 - lab.leader()
        lab.server(away, "kill")
        ann.plain("for i in $(seq 400); do head -c 30K /dev/urandom >small; done", status=None)
        for folder in lending:
            folder.unlink()
            folder.mkdir()
        with server(lab.folder, away):
            works = within(40, lambda: ahead(f"cluster status {lab.folder}", status=None).status == 0 and ann.plain("echo more >>f", status=None).status == 0)
            assert works, ahead(f"cluster status {lab.folder}", status=None).output + log(lab, 3 - away)[-300:]


@pytest.mark.lab(servers=3, settings=["cluster.retained_log = '1MiB'"], seconds=115)
@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a small file system")
def test_a_server_that_was_away_rejoins_though_its_disk_is_half_full(lab):
    """A server that is further behind than the log reaches must copy a store. If its own useless one is in the way, that goes
    first."""
    disks = SmallDisks(lab, [3], "500m")
    ann = lab.client("ann")
    ann.plain("for i in $(seq 20); do head -c 10M /dev/urandom >f$i; sleep 0.3; done")
    await_spare(lab.folder, 1)
    lab.server(3, "stop")
    ann.plain("head -c 2M /dev/urandom >h")
    eventually(lambda: is_trimmed(lab))
    with contextlib.suppress(AssertionError):
        disks.start(3)
    assert within(30, lambda: "1 more may fail" in ahead(f"cluster status {lab.folder}", status=None).output), last_words(lab, 3)


def wrap_etcd(lab, numbers, before):
    """Those servers start their members through a script, which runs `before` first."""
    program = lab.scratch / "etcd"
    program.write_text(f'#!/bin/sh\nif [ "$1" != --version ]; then\n{before}\nfi\nexec {shutil.which("etcd")} "$@"\n')
    program.chmod(0o755)
    for number in numbers:
        with open(lab.folder / f"server-{number}/server.toml", "a") as config:
            config.write(f"cluster.etcd_program = '{program}'\n")


@pytest.mark.lab(servers=3, settings=["threads = 2"], seconds=115)
def test_a_member_of_etcd_that_hangs_as_it_starts_is_started_again(lab):
    """A member says nothing until it has found a majority, so its silence counts only while the others have one."""
    lab.server(3, "stop")
    wrap_etcd(lab, [3], f"mkdir {lab.scratch}/once 2>/dev/null && exec sleep 100")
    with server(lab.folder, 3):
        assert within(20, lambda: "1 more may fail" in ahead(f"cluster status {lab.folder}", status=None).output), state(lab.folder, 3)


@pytest.mark.lab(servers=3, settings=["threads = 2"], seconds=115)
def test_a_group_whose_etcd_once_reached_its_quota_works_again_when_there_is_room(lab):
    """The previous release could take etcd that far. Its alarm outlasts every restart, and must be disarmed."""
    full = lab.scratch / "full"
    full.touch()
    lab.server("all", "stop")
    wrap_etcd(lab, [1, 2, 3], f'[ -e {full} ] && set -- "$@" --quota-backend-bytes=1')
    with server(lab.folder, 1), server(lab.folder, 2), server(lab.folder, 3):
        eventually(lambda: all(state(lab.folder, number).startswith(("follower", "sequencer")) for number in (1, 2, 3)))
        time.sleep(3)  # for a claim of the office, which raises the alarm
    full.unlink()
    with server(lab.folder, 1), server(lab.folder, 2), server(lab.folder, 3):
        assert within(15, lambda: ahead(f"cluster status {lab.folder}", status=None).status == 0), state(lab.folder, 1)
