"""The harness and the simulators themselves, whose faults would stop or blind the fault tests."""
import subprocess
import threading
import time

import pytest
from harness import BIN, local


@pytest.mark.known_bug("h1")
def test_a_job_that_waits_to_enter_the_share_holds_up_no_other_command(lab):
    """`Job` lets subprocess change folder between fork and exec (tests/harness/job.py). While the servers are paused that
    child waits there, and holds the pipes of every command that another thread was starting. If that command is the one
    that paused them, the thread that would resume them never gets to. It stopped `./dev audit --groups 2` after 80 s."""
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
    for thread in others:
        thread.join(2)
    stuck = sum(thread.is_alive() for thread in others)
    lab.server("all", "resume")
    for thread in others + starters:
        thread.join()
    assert stuck == 0


@pytest.mark.parametrize("seed", [102959, 114052, 116257])
@pytest.mark.known_bug("h2")
def test_the_servers_simulator_passes(seed):
    """These seeds end with "an ended stream has left its row", and the judge is right. EndStream has no answer: the client
    stops repeating it once a batch that it sent later has been judged (src/client/link/session.cc:112-114, 130-131). But while a
    stream waits for a content job or a lease, its batches have a queue of their own, and overtake an EndStream in the
    connection's main queue (src/server/sequencer/thread/scheduler.cc:25-29). So that verdict can leave before the ending is
    in the log, and after an election nobody sends the ending again: the row, and any lock that the stream still had, stay for as
    long as that client is connected. A change to the code can change what a seed does, so run 100,000 seeds after the fix."""
    local(f"{BIN.parent}/tests/simulate-servers {seed} | tail -n 1 >&2")
