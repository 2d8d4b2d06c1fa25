"""The cluster trusts no time of day, so setting a server's clock back must not weaken it."""
import os
import signal
import subprocess
import time

import pytest
from harness import PROGRAMS
from harness.rigs.cluster import await_spare, members


def clocks_that_can_be_set(lab):
    """Restarts the servers. Returns a symlink to make, which says how many seconds all their clocks go back."""
    shim, link = lab.scratch / "stepped_clock.so", lab.scratch / "step"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, PROGRAMS / "stepped_clock.c"], check=True)
    for server in range(1, lab.servers + 1):
        (lab.folder / f"server-{server}/environment").write_text(f"LD_PRELOAD={shim}\nSTEP_LINK={link}\n")
    lab.server("all", "kill")
    lab.server("all", "start")
    return link


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("seconds", [0, 600])
def test_the_sequencers_etcd_member_may_hang_after_the_clocks_were_set_back(lab, seconds):
    link = clocks_that_can_be_set(lab)
    client = lab.client("ann")
    client.plain("echo before > log")
    link.symlink_to(str(seconds))
    time.sleep(2)
    os.kill(*members(lab, lab.leader()), signal.SIGSTOP)
    client.plain("echo after >> log", timeout=45)


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("seconds", [0, 600])
def test_an_etcd_member_that_dies_after_the_clocks_were_set_back_votes_again(lab, seconds):
    link = clocks_that_can_be_set(lab)
    link.symlink_to(str(seconds))
    time.sleep(2)
    os.kill(*members(lab, lab.leader()), signal.SIGKILL)
    time.sleep(2)
    await_spare(lab.folder, 1)
