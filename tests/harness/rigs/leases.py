"""Tells whether a client reads under its leases, by what its server counts."""
import re
import urllib.request

from harness import eventually


def metric(lab, name):
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        f"http://{lab.server_config(lab.leader())['metrics']}/metrics").read().decode()
    return int(re.search(rf"^ahead_{name} (\d+)", text, re.M)[1])


def questions(client, script):
    """How many batches and fetches the script takes on the mount."""
    def count():
        return sum(metric(client.lab, name) for name in ("batches_passed_total", "fetches_total"))
    before = count()
    client.plain(script)
    return count() - before


def await_leases(client, script):
    """Returns once the script runs on the mount without a word to the servers."""
    eventually(lambda: questions(client, script) == 0)
