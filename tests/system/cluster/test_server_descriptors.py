"""A server that runs short of descriptors refuses connections and goes on."""
import contextlib
import os
import resource
import socket
import subprocess
import time

import pytest
from harness import BIN, Job, eventually
from harness.rigs.cluster import ahead, await_spare, fresh_client, log, members
from harness.rigs.replica import address_of, is_running, last_words, within


def restart_with_few_descriptors(lab, limit):
    lab.server("all", "kill")
    lab.launcher = ["prlimit", f"--nofile={limit}"]
    lab.server("all", "start")
    lab.launcher = []


def stops_a_server(lab, port, connections):
    """Opens that many to each of the three servers, and says nothing on them."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as crowd:
        for number in 1, 2, 3:
            address = address_of(lab, number, port)
            for _ in range(connections):
                one = crowd.enter_context(socket.socket())
                one.setblocking(False)
                one.connect_ex(address)
        time.sleep(4)
    return within(3, lambda: not all(is_running(lab, number) for number in (1, 2, 3)))


@pytest.mark.lab(servers=3, seconds=115)
def test_strangers_at_the_metrics_port_do_not_stop_the_servers(lab):
    """Anybody can connect to the metrics port. A server that let them have its last descriptor could not write
    `cluster/memory`."""
    restart_with_few_descriptors(lab, 2000)
    fresh_client(lab).start_plain("while :; do touch f; sleep 0.05; done")
    for port in "listen", "metrics", "metrics", "metrics":  # the first is the control
        assert not stops_a_server(lab, port, 2400), f"{port}:\n{last_words(lab, 1, 2, 3)}"


@pytest.mark.lab(servers=3, settings=["threads = 2"], seconds=115)
def test_a_crowd_at_the_clients_port_does_not_stop_servers_that_have_many_volumes(lab):
    """Each volume takes descriptors, and these take more than half of all. A crowd must not get the rest, and clients are
    served once it has gone."""
    restart_with_few_descriptors(lab, 800)
    for number in range(24):
        lab.volume("create", f"v{number}")
    fresh_client(lab).start_plain("while :; do touch f; sleep 0.05; done")
    assert not stops_a_server(lab, "listen", 0)
    for _ in range(3):
        assert not stops_a_server(lab, "listen", 800), last_words(lab, 1, 2, 3)
    lab.client("latecomer").plain("echo served >v0/f")


@pytest.mark.lab(servers=3)
def test_a_server_outlasts_a_spell_without_descriptors(lab):
    """Connections cannot take the last ones, but too many volumes for the limit can. Lowering the limit stands in for that."""
    fresh_client(lab).start_plain("while :; do touch f; sleep 0.05; done")
    follower = lab.leader() % 3 + 1
    pid = lab.pid(f"server-{follower}")
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]))
    assert not within(15, lambda: not is_running(lab, follower)), last_words(lab, follower)


@pytest.mark.parametrize("servers", [pytest.param(count, marks=pytest.mark.lab(servers=count)) for count in (1, 3)])
def test_work_waits_while_no_server_has_a_descriptor_and_then_goes_on(lab, servers):
    """It takes new files for the log and the store to save this much."""
    ann = fresh_client(lab)
    ann.plain("echo >first")
    pids = [lab.pid(f"server-{number + 1}") for number in range(servers)]
    limits = [resource.prlimit(pid, resource.RLIMIT_NOFILE) for pid in pids]
    # Even entering the share may have to wait for such a server, so the writer enters first.
    writer = ann.start_plain("read; head -c 150M /dev/urandom >large; stat -c %s large", stdin=subprocess.PIPE)
    for pid, (_, hard) in zip(pids, limits):
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, hard))
    writer.tell()
    assert within(30, lambda: any("waits for some to close" in text for text in lab.logs().values()))
    time.sleep(3)
    for pid, limit in zip(pids, limits):
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)
    assert writer.finish().output == f"{150 << 20}\n"
    assert all(is_running(lab, number + 1) for number in range(servers)), last_words(lab, 1)


def test_a_volume_for_which_the_descriptors_would_not_do_is_refused(lab):
    restart_with_few_descriptors(lab, 200)
    for number in range(20):
        if "too many files open" in ahead("volume", "create", lab.folder, f"v{number}", status=None):
            break
    assert 0 < number < 19
    fresh_client(lab).plain(f"echo served >v{number - 1}/f; [ ! -e v{number} ]")


@pytest.mark.lab(servers=2, groups=2)
def test_moves_of_a_volume_leave_no_descriptors_open(lab):
    def descriptors_after(round_trips):
        for group in (2, 1) * round_trips:
            lab.volume("move", "chip", group=group)
            time.sleep(1.1)  # its ghosts are compared each second
        return count()

    def count():
        return len(os.listdir(f"/proc/{lab.pid('server-1')}/fd"))

    lab.volume("create", "chip", group=1)
    before = descriptors_after(1)
    descriptors_after(4)
    eventually(lambda: count() <= before + 4, 30)


def leave_descriptors(lab, server, count):
    """Returns a function that gives the others back."""
    pid = lab.pid(f"server-{server}")
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    used = set(map(int, os.listdir(f"/proc/{pid}/fd")))
    free = [number for number in range(len(used) + count + 1) if number not in used]
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (free[count], limits[1]))
    return lambda: resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("free", [8, 10])
def test_a_server_that_has_too_few_descriptors_to_start_a_volume_waits(lab, free):
    lab.volume("create", "first", group=1)
    eventually(lambda: b"first" in (lab.folder / "server-2/data/volumes/table").read_bytes())
    give_back = leave_descriptors(lab, 2, free)
    making = lab.adopt(Job(f"exec {BIN}/ahead volume create {lab.folder} chip --group 2", "."))
    eventually(lambda: "to start another volume" in log(lab, 2) or not is_running(lab, 2), 30)
    assert is_running(lab, 2), last_words(lab, 2)
    give_back()
    making.finish()
    fresh_client(lab).plain("echo served >chip/f")


@pytest.mark.lab(servers=3)
def test_a_server_that_has_no_descriptor_outlasts_the_death_of_its_etcd_member(lab):
    await_spare(lab.folder, 1)
    follower = lab.leader() % 3 + 1
    etcd, = members(lab, follower)
    give_back = leave_descriptors(lab, follower, 0)
    os.kill(etcd, 9)
    # The thread that watches the member may itself be waiting for a descriptor.
    eventually(lambda: any(line in log(lab, follower) for line in ("its etcd member was ended", "waits for some to close")))
    assert not within(5, lambda: not is_running(lab, follower)), last_words(lab, follower)
    give_back()
    eventually(lambda: "its etcd member was ended" in log(lab, follower))
    await_spare(lab.folder, 1)
