"""What the tests of order at the servers share."""
import os
import re
import subprocess
import time
import urllib.request

import pytest
from harness import BIN, ROOT
from harness.stale import PAUSE, await_rest

TWO_SINGLE_SERVERS = pytest.mark.lab(servers=2, groups=2)


def metric(lab, name, server=1):
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        f"http://{lab.server_config(server)['metrics']}/metrics").read().decode()
    return int(re.search(rf"^ahead_{name} (\d+)", text, re.M)[1])


def paused_job(client, script, before, plain=False):
    """It has run `before`, and runs the script when it is told to."""
    job = (client.start_plain if plain else client.start)(f"{before}; {PAUSE}; {script}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    return job


def go_as_far_as_it_can(job):
    job.tell(), time.sleep(0.3), await_rest(job)


BYSTANDER = ROOT / "tests/audit/programs/bystander.py"


def skew_clock(lab, server, seconds):
    link = lab.scratch / f"skew-{server}"
    os.symlink(str(seconds), link)
    (lab.folder / f"server-{server}/environment").write_text(f"LD_PRELOAD={BIN}/ahead-skewed-clock.so\nAHEAD_SKEW_LINK={link}\n")
    lab.server(server, "kill"), lab.server(server, "start")
