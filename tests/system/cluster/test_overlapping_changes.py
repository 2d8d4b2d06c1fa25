"""`ahead cluster add` and `remove` that are given at the same time take turns."""
import json
import signal

import pytest
from harness import BIN, Job, ahead, eventually
from harness.rigs.cluster import await_spare, spare_host, state


def start(lab, command):
    return lab.adopt(Job(f"exec {BIN}/ahead cluster {command}", "."))


@pytest.mark.lab(servers=4, peer_rtt="20ms", settings=["cluster.failure_timeout = '2s'"])
def test_two_removals_that_are_each_safe_do_not_lose_the_majority_together(lab):
    await_spare(lab.folder, 1)
    lab.server(4, "kill")
    eventually(lambda: state(lab.folder, 4) == "down" and lab.leader())
    removals = [start(lab, f"remove {lab.folder} {server}") for server in (2, 3)]
    assert 1 in [removal.finish(None).status for removal in removals]
    lab.client("ann").plain("echo saved >file")


@pytest.mark.lab(servers=6, groups=2)
def test_no_change_overtakes_a_removal_that_has_yet_to_note_who_is_left(lab):
    """It would be left out of the table of volumes. The removal is held while it waits for group 1, which keeps that table."""
    await_spare(lab.folder / "server-4", 1)
    lab.server("1,2,3", "pause")
    removal = start(lab, f"remove {lab.folder} 6")
    eventually(lambda: not (lab.folder / "addresses/6").exists())
    removal.process.send_signal(signal.SIGSTOP)
    lab.server("1,2,3", "resume")
    for command in f"add {lab.folder} {spare_host(lab, 0)} --group 2", f"remove {lab.folder} 5":
        assert "another command is still changing" in ahead(f"cluster {command} --patience 2s", status=1).errors
    addition = start(lab, f"add {lab.folder} {spare_host(lab, 0)} --group 2")
    removal.process.send_signal(signal.SIGCONT)
    removal.finish(), addition.finish()
    eventually(lambda: len(json.loads(ahead(f"group list {lab.folder} --json").output)[1]["servers"]) == 3)
