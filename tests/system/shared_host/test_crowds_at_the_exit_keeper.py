"""One user of a shared host cannot hold up the starts and ends of the others' jobs."""
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from harness import PROGRAMS, PYTHON
from harness.rigs import job_socket as job_socket_rig
from harness.rigs.host import ALICE, EVE, Login
from harness.rigs.job_socket import local_protocol_version

host = job_socket_rig.host


def keepers_seconds(client):
    """How long the exit keeper has run. The crowd keeps it busy, so this is a clock that slows down with the machine."""
    keeper = int(subprocess.check_output(["pgrep", "-P", str(client.pid), "-x", "ahead-exits"]))
    return int(Path(f"/proc/{keeper}/schedstat").read_text().split()[0]) / 1e9


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")
@pytest.mark.unsanitized
@pytest.mark.parametrize("dying", [1000, 0], ids=["dying", "control"])
def test_one_users_dying_processes_hold_up_no_other_users_job(host, dying):
    """P96. In the control her threads ask just as much, but none of her processes waits to end."""
    Login(host, ALICE).run("true")
    program = shutil.copy(PROGRAMS / "crowd_at_the_exit.py", host.lab.scratch)
    crowd = Login(host, EVE).start(f"cd /; {PYTHON} {program} {host.folder}/state {local_protocol_version()} {dying}",
                                   stdin=subprocess.PIPE)
    assert crowd.read_line() == "ready\n"
    time.sleep(3)
    before = keepers_seconds(host)
    Login(host, ALICE).run("true")
    seconds = keepers_seconds(host) - before
    crowd.finish()
    assert seconds < 4
