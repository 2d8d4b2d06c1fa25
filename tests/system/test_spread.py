"""Followers take their share of reading large files."""
import re
import urllib.request

import pytest
from cluster_rig import fresh_client, roles
from harness import eventually


def bytes_served(lab, server):
    with urllib.request.urlopen(f"http://{lab.server_config(server)['metrics']}/metrics") as page:
        return float(re.search(r"^\w*fetched_bytes_total (\S+)", page.read().decode(), re.M)[1])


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
