"""A group is killed after an outside etcd has made its log, and before its founder has heard so."""
import contextlib
import os
import signal
import socket
import threading
import time

import pytest
from harness import BIN, Job, eventually
from harness.controls import trigger
from harness.rigs.cluster import start_an_outside_etcd


def copy(source, sink, delay):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            time.sleep(delay), sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def relay_slowly(door, address):
    with contextlib.suppress(OSError):
        while near := door.accept()[0]:
            with contextlib.suppress(ConnectionRefusedError):
                far = socket.create_connection(address)
                for ends in (near, far, 0), (far, near, 0.05):
                    threading.Thread(target=copy, args=ends, daemon=True).start()


@pytest.mark.known_bug("recheck6", controls=["control"], race=True)
@pytest.mark.lab(servers=3, leases=False)
@trigger("killed")
def test_the_group_serves_when_it_is_started_again(lab, case):
    """P10, P15. In the control it is only paused."""
    def start_all():
        return [lab.adopt(Job(f"exec {BIN}/ahead server --config {config}", lab.folder)) for config in configs]

    def send(number):
        for server in servers:
            os.killpg(server.process.pid, number)

    def one_says(words):
        return any(words in server.errors for server in servers)

    start_an_outside_etcd(lab)
    host, configs = lab.server_config(1)["listen"].split(":")[0], list(lab.folder.glob("server-*/server.toml"))
    with socket.create_server((host, 0)) as door:
        threading.Thread(target=relay_slowly, args=(door, (host, 2379)), daemon=True).start()
        for config in configs:
            config.write_text(config.read_text().replace(":2379", f":{door.getsockname()[1]}"))
        eventually(lambda: list(lab.scratch.glob("etcd/member/wal/*.wal")))
        member = lab.server_config(1)["cluster"]["servers"][0].encode()
        servers, deadline = start_all(), time.monotonic() + 40
        with open(next(lab.scratch.glob("etcd/member/wal/*.wal")), "rb") as log:
            while member not in os.pread(log.fileno(), 1 << 20, 0):  # the roster
                assert time.monotonic() < deadline
        send(signal.SIGSTOP), time.sleep(1), send(signal.SIGCONT if case == "control" else signal.SIGKILL)
        if case != "control":
            for server in servers:
                server.process.wait()
            servers = start_all()
        eventually(lambda: one_says("ready: the sequencer") or case != "control" and one_says("a new cluster.etcd_prefix"))
        assert one_says("ready: the sequencer")
        door.shutdown(socket.SHUT_RDWR)
