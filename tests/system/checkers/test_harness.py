"""The harness and the simulators themselves, whose faults would stop or blind the fault tests."""
import os
import subprocess
import threading
import time

import pytest
from harness import BIN, local


def test_a_job_that_waits_to_enter_the_share_holds_up_no_other_command(lab):
    """While the servers are paused, a child that enters the share between fork and exec would hold the pipes of every command
    that another thread is starting, and so could keep the thread that paused them from resuming them."""
    client = lab.client("client")
    client.plain("mkdir folder")
    lab.server("all", "pause")
    done = threading.Event()

    def short_commands():
        while not done.is_set():
            subprocess.run(["true"], capture_output=True)

    others = [threading.Thread(target=short_commands) for _ in range(8)]
    starters = [threading.Thread(target=client.start_plain, args=["true"], kwargs={"cwd": "folder"}) for _ in range(20)]
    for thread in others + starters:
        thread.start()
    time.sleep(2)
    done.set()
    deadline = time.monotonic() + 60  # One that is stuck stays so until the servers resume.
    for thread in others:
        thread.join(deadline - time.monotonic())
    stuck = sum(thread.is_alive() for thread in others)
    lab.server("all", "resume")
    for thread in others + starters:
        thread.join()
    assert stuck == 0


def test_a_job_is_in_its_folder_when_it_has_started(lab):
    """Tests cut the link next, and entering the share takes a round trip."""
    client = lab.client("client", rtt="200ms")
    client.plain("mkdir folder")
    job = client.start_plain("read", cwd="folder", stdin=subprocess.PIPE)
    assert os.readlink(f"/proc/{job.process.pid}/cwd") == str(client.mount / "folder")
    with pytest.raises(OSError):
        client.start_plain("true", cwd="missing")


@pytest.mark.parametrize("seed", [102959, 114052, 116257])
def test_the_servers_simulator_passes(seed):
    """With these seeds a batch that waits in a queue of its own overtakes an EndStream, and an election follows. The client
    must send the ending again, or the stream's row and locks stay. A change to the code can change what a seed does."""
    local(f"{BIN.parent}/tests/simulate-servers {seed} | tail -n 1 >&2")
