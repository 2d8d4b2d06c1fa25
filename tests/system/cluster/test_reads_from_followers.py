"""Followers take their share of reading: large files, and for a crowded sequencer all fetches and the change stream."""
import re
import urllib.request

import pytest
from harness import eventually
from harness.rigs.cluster import ahead, finish_load, fresh_client, roles, start_load
from harness.rigs.security import ALICE, BOB, address_of, connect, frame

CROWDED = ["spread_above = 0"]
LIST_ROOT = frame(b"\5\1\2\1\x7f\0")  # a Request for the root's listing, with small contents


def metric(lab, server, name):
    with urllib.request.urlopen(f"http://{lab.server_config(server)['metrics']}/metrics") as page:
        return float(re.search(rf"^ahead_{name} (\S+)", page.read().decode(), re.M)[1])


def bytes_served(lab, server):
    return metric(lab, server, "fetched_bytes_total")


def answer_on(connection):
    try:
        return connection.recv(10000)
    except OSError:
        return b""


@pytest.mark.lab(servers=3)
def test_followers_serve_blocks_and_may_fail_while_they_do(lab):
    digest = fresh_client(lab).plain("head -c 60M /dev/urandom | tee big | md5sum").output
    _, *followers = roles(lab)
    for _ in range(20):  # each client picks its server at random
        before = {server: bytes_served(lab, server) for server in followers}
        job = fresh_client(lab, mbit=200).start_plain("md5sum < big")

        def serving():
            return [server for server in followers if bytes_served(lab, server) > before[server] + 1e6]
        eventually(lambda: serving() or job.process.poll() is not None)
        busy = serving()
        for server in busy:
            lab.server(server, "pause")
        assert job.finish().output == digest
        if busy:
            return
    pytest.fail("no follower served anything")


@pytest.mark.lab(servers=3, settings=CROWDED)
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_followers_serve_a_crowd_and_every_answer_is_right_when_one_fails(lab, fault):
    _, *followers = roles(lab)
    load = start_load(lab, "--clients=30 --rate=2000 --fetch-every=5 --time=8s --every=500ms --rtt=20ms")
    eventually(lambda: all(metric(lab, server, name) > 0 for server in followers for name in ("fetches_total", "changes_sent_total")))
    lab.server(followers[0], fault)
    assert finish_load(load)["fetches"] > 0


@pytest.mark.lab(servers=3, settings=CROWDED)
def test_changes_come_from_a_follower_and_go_on_when_it_dies(lab):
    writer, watcher = fresh_client(lab), fresh_client(lab)
    writer.plain("mkdir watched; echo first >watched/file")
    watcher.plain("cat watched/file")
    _, *followers = roles(lab)

    def told_by(servers):
        before = {server: metric(lab, server, "changes_sent_total") for server in servers}
        writer.plain("mktemp -p watched; sleep 0.2")
        return [server for server in servers if metric(lab, server, "changes_sent_total") > before[server]]
    teller = eventually(lambda: told_by(followers))[0]
    lab.server(teller, "kill")
    eventually(lambda: told_by({1, 2, 3} - {teller}))


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("ban", ["revoke", "chmod"])
def test_a_follower_that_lags_shows_nothing_to_a_user_who_has_been_shut_out(lab, ban):
    owner, reader = lab.client("owner"), lab.client("reader", user=BOB)
    owner.plain("echo classified >file; chmod 644 file")
    follower = roles(lab)[1]

    def connection_that_works():
        connection = connect(address_of(lab, follower), reader.folder / "credentials")
        connection.sendall(LIST_ROOT)
        return b"classified" in answer_on(connection) and connection
    connection = eventually(connection_that_works)
    lab.server(follower, "pause")
    ahead("user", "revoke", lab.folder, "reader") if ban == "revoke" else owner.plain("chmod 600 file; sync file")
    connection.sendall(LIST_ROOT)
    lab.server(follower, "resume")
    assert b"classified" not in answer_on(connection)


def cluster_id(lab, leader, client):
    """As a Welcome encodes it."""
    def hello(version):
        with connect(address_of(lab, leader), client.folder / "credentials") as connection:
            connection.sendall(frame(bytes([0, version, 1, 1])))
            return answer_on(connection)[3:]
    version = int(re.search(rb"and the server (\d+)", hello(0))[1])
    return re.match(rb"\x01([\x80-\xff]*.)", hello(version), re.S)[1]


@pytest.mark.lab(servers=3)
def test_a_follower_that_lags_tells_no_changes_to_a_user_who_has_been_revoked(lab):
    owner, reader = lab.client("owner"), lab.client("reader", user=BOB)
    leader, follower, _ = roles(lab)
    connection = connect(address_of(lab, follower), reader.folder / "credentials")
    connection.sendall(frame(b"\x08" + cluster_id(lab, leader, reader) + b"\0"))  # a Subscribe
    eventually(lambda: owner.plain("mktemp -p . public.XXXXXX") and b"public" in answer_on(connection))
    lab.server(follower, "pause")
    # So much follows it that the follower will have this to tell long before it meets the revocation.
    owner.plain("touch classified; head -c 40M /dev/urandom >ballast")
    ahead("user", "revoke", lab.folder, "reader")
    lab.server(follower, "resume")
    told = b"".join(iter(lambda: answer_on(connection), b""))
    assert b"classified" not in told


@pytest.mark.lab(settings=["max_connections_per_user = 3"])
def test_a_user_with_too_many_connections_shuts_out_nobody_else(lab):
    server = address_of(lab, 1)
    greedy = lab.client("greedy", user=ALICE)
    greedy.daemon("stop")
    eventually(lambda: metric(lab, 1, "connections") == 0)
    held = [connect(server, greedy.folder / "credentials") for _ in range(3)]
    eventually(lambda: metric(lab, 1, "connections") == 3)
    assert b"max_connections_per_user" in connect(server, greedy.folder / "credentials").recv(1000)
    lab.client("other").plain("echo fine >file")
    for connection in held:
        connection.close()
    greedy.daemon("start")
    assert greedy.plain("cat file").output == "fine\n"


@pytest.mark.lab(servers=3, settings=CROWDED + ["cluster.failure_timeout = '500ms'"])
def test_a_crowd_leaves_a_follower_that_has_become_the_sequencer(lab):
    """Its connections outlast the failover, so they have to move afterwards."""
    leader, *followers = roles(lab)
    load = start_load(lab, "--clients=30 --rate=2000 --fetch-every=5 --time=100s --rtt=20ms")
    try:
        eventually(lambda: all(metric(lab, server, "fetches_total") > 100 for server in followers))
        lab.server(leader, "kill")
        sequencer = lab.leader()
        follower, = set(followers) - {sequencer}

        def only_the_follower_serves():
            before = [metric(lab, server, "fetches_total") for server in (sequencer, follower)]
            eventually(lambda: metric(lab, follower, "fetches_total") > before[1] + 200)
            return metric(lab, sequencer, "fetches_total") == before[0]
        eventually(only_the_follower_serves)
        assert load.poll() is None, "an answer was wrong"
    finally:
        load.kill()
        load.communicate()
