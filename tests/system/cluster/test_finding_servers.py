"""Clients and servers find each other again."""
import ctypes
import os
import random
import re
import select
import signal
import socket
import struct
import subprocess
import threading
import time

import pytest
from harness import BIN, Job, eventually
from harness.job import PYTHON
from harness.rigs.cluster import ahead, await_spare, roles, server, spare_host, state
from harness.rigs.replica import within
from harness.writer import Writer

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts a file system on a loop device")

LIBC = ctypes.CDLL(None, use_errno=True)


class NameServers:
    """Two on loopback, and a namespace whose resolv.conf lists them with default options. "fs127-0-0-1.test" is 127.0.0.1."""

    def __init__(self, lab):
        self.is_first_down = False
        prefix = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
        for number in 1, 2:
            listener = socket.socket(type=socket.SOCK_DGRAM)
            listener.bind((f"{prefix}.{number}", 53))
            threading.Thread(target=self._serve, args=[listener, number], daemon=True).start()
        (lab.scratch / "etc").mkdir()
        (lab.scratch / "etc/resolv.conf").write_text(f"nameserver {prefix}.1\nnameserver {prefix}.2\n")
        holder = lab.adopt(Job("exec unshare --mount --propagation private sh -ec "
                               "'mount -t overlay -o lowerdir=etc:/etc none /etc; echo ready; exec sleep 1000'", lab.scratch))
        assert holder.read_line() == "ready\n", holder.errors
        self.launcher, self.root = ["nsenter", f"--target={holder.process.pid}", "--mount"], f"/proc/{holder.process.pid}/root"

    def _serve(self, listener, number):
        while True:
            query, asker = listener.recvfrom(512)
            end = query.index(0, 12) + 5
            name = re.fullmatch(rb"fs(\d+)-(\d+)-(\d+)-(\d+)", query[13:13 + query[12]])
            answer = (
                b"\xc0\x0c" + struct.pack(">HHIH4B", 1, 1, 3600, 4, *map(int, name.groups()))
                if name and query[end - 3] == 1
                else b""
            )
            if number == 2 or not self.is_first_down:
                listener.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, bool(answer), 0, 0) + query[12:end] + answer, asker)


@needs_root
@pytest.mark.lab(servers=3, leases=False, seconds=150)
@pytest.mark.parametrize("first_name_server", ["down", "control"])
def test_a_client_finds_its_servers_again_though_look_ups_are_slow(lab, first_name_server):
    """The first of two name servers is down, so each look-up takes 5 s. The servers are away for 80 s."""
    names, client = NameServers(lab), lab.client("client", "60ms")
    client.daemon("stop")
    config = client.folder / "client.toml"
    config.write_text(re.sub(r"(127)\.(\d+)\.(\d+)\.(\d+):", r"fs\1-\2-\3-\4.test:", config.read_text()))
    lab.launcher = names.launcher
    client.daemon("start")
    lab.launcher = []
    names.is_first_down = first_name_server == "down"
    lab.server("all", "kill")
    writer = lab.adopt(Job(f"echo x >{names.root}{client.mount}/file", lab.scratch))
    time.sleep(80), lab.server("all", "start")
    writer.finish(timeout=25)


@needs_root
@pytest.mark.lab(seconds=110)
@pytest.mark.parametrize("first_name_server", ["down", "control"])
def test_a_restarted_server_finds_its_peers_though_look_ups_are_slow(lab, first_name_server):
    """The first of two name servers is down, so each look-up takes 5 s, which is longer than a peer is dialled for."""
    names, site = NameServers(lab), lab.scratch / "site"
    prefix = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    ahead("cluster", "init", site, *(f"fs{prefix.replace('.', '-')}-{number}.test:17440" for number in (1, 2, 3)))

    def start(number):
        return lab.adopt(
            Job(f"exec {' '.join(names.launcher)} {BIN}/ahead server --config {site}/server-{number}/server.toml", site)
        )
    for number in 1, 2, 3:
        config = site / f"server-{number}/server.toml"
        config.write_text(config.read_text().replace("0.0.0.0", f"{prefix}.{number}") + f"bind = '{prefix}.{number}'\n")
    servers = [start(number) for number in (1, 2, 3)]
    eventually(lambda: all("it is in the cluster" in server.errors for server in servers))
    names.is_first_down = first_name_server == "down"
    servers[2].process.terminate(), servers[2].finish()
    restarted = start(3)
    eventually(lambda: "its etcd member is starting" in restarted.errors, 45)


@pytest.mark.lab(servers=3, leases=True)
@pytest.mark.parametrize("is_listed", [False, True], ids=["client_from_before", "control"])
def test_a_failover_to_a_server_that_has_replaced_another_stalls_clients_for_under_two_seconds(lab, is_listed):
    """P57: the failure of one server in three stalls clients for under 2 s. cluster.md: clients find an added server when it
    leads.

    After a machine has been replaced, a client that has been running since before stalls for over 4 s when the new server takes
    over. Its followers name that server at once, but the client dials a server that is not in its list only after 3 s and three
    round trips."""
    addresses = [lab.server_config(number)["listen"] for number in (1, 2, 3)]
    ahead("cluster", "add", lab.folder, spare_host(lab, 4))
    addresses += [f"{spare_host(lab, 4)}:7440"] * is_listed
    with server(lab.folder, 4):
        eventually(lambda: state(lab.folder, 4) == "follower")
        ahead("cluster", "remove", lab.folder, roles(lab)[1])
        await_spare(lab.folder, 1)

        def sequencer():
            return eventually(lambda: next((number for number in (1, 2, 3, 4) if state(lab.folder, number) == "sequencer"), None))

        writer = Writer(lab.client("ann", settings=[f"servers = {addresses}", "discover_servers = true"]), False)
        writer.goes_on()
        for _ in range(15):
            if (old := sequencer()) == 4:
                break
            killed = time.monotonic()
            lab.server(old, "kill")
            writer.goes_on()
            assert writer.longest_stall(killed) < 2
            lab.server(old, "start")
            await_spare(lab.folder, 1)
        writer.finish()


MOVE = """exec {python} -c '
import os, sys
one, other = (os.open(name, os.O_RDONLY) for name in "ab")
print("ready", flush=True), input()
try: os.rename("file", "file", src_dir_fd=one, dst_dir_fd=other)
except (OSError, KeyboardInterrupt) as error: sys.exit(repr(error))'"""

CROWD = """exec {python} -c '
import threading, time
threading.stack_size(1 << 16)
for _ in range(2000): threading.Thread(target=time.sleep, args=[999]).start()
print("ready", flush=True)'"""


@pytest.mark.lab(servers=2, groups=2, leases=False, seconds=400)
@pytest.mark.parametrize("key", ["signal", "control"])
def test_a_signal_to_a_move_that_is_being_let_go_hangs_nobody(lab, key):
    """P75, P46, P15: a group that is down stops only what touches its volumes, a fatal signal ends a wait, and nothing hangs
    afterwards.

    A move between folders waits for a group that is down, and keeps a move in a healthy one waiting. The daemon looks through
    /proc to see whether to let the first go. If that one gets its first signal during the look, both hang. `kill -9` ends
    neither, nor does the group's return. The signal may miss the look, so it is tried again and again.

    libfuse calls an interrupt's callback under the request's lock, and ours takes Interrupts::mutex_. Interrupts::watch() holds
    that while Request::try_to_abandon() calls fuse_req_interrupt_func(), which takes the request's lock."""
    lab.volume("create", "far", group=2)
    ann = lab.client("ann")
    crowd = lab.adopt(Job(CROWD.format(python=PYTHON), lab.scratch))  # a workstation's threads
    crowd.read_line()
    looks = LIBC.inotify_init1(os.O_CLOEXEC)
    LIBC.inotify_add_watch(looks, f"/proc/{crowd.process.pid}/task/{crowd.process.pid}/wchan".encode(), 0x20)

    def await_look():
        assert select.select([looks], [], [], 30)[0] and os.read(looks, 4096)

    def try_once():
        ann.plain("for top in . far; do mkdir -p $top/a $top/b; touch $top/a/file; rm -f $top/b/file; done")
        far, near = (ann.start_plain(MOVE.format(python=PYTHON), cwd=top, stdin=subprocess.PIPE) for top in ("far", "."))
        far.read_line(), near.read_line()
        lab.server(2, "kill")
        if select.select([looks], [], [], 0)[0]:
            os.read(looks, 4096)
        far.tell()
        await_look(), time.sleep(0.5), near.tell(), await_look()
        if key == "signal":
            far.process.send_signal(signal.SIGTERM)

        def ended():
            return [job.process.poll() is not None for job in (far, near)]
        if not within(5, lambda: all(ended())):
            lab.server(2, "start"), time.sleep(5)
            far.kill(), near.kill(), time.sleep(5)
            pytest.fail(f"they hang. Have they ended after the group's return and `kill -9`? {ended()}")
        near.finish()
    try:
        for _ in range(12 if key == "signal" else 1):
            try_once(), lab.server(2, "start")
    finally:
        os.close(looks), ann.daemon("kill")
