"""Servers are killed, paused and cut off while clients write. bench/failover.py times the stalls."""
import os
import re
import signal
import time
from pathlib import Path

import pytest
from harness import Job, eventually, local
from harness.rigs.cluster import await_spare, load, members, roles, state, vouch


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("fault, cure", [("kill", "start"), ("pause", "resume"), ("stop", "start")])
def test_any_one_server_may_fail(lab, fault, cure):
    with load(lab) as work:
        for role in (0, 1, 0):
            server = roles(lab)[role]
            lab.server(server, fault)
            work.goes_on()
            lab.server(server, cure)
            await_spare(lab.folder, 1)


@pytest.mark.lab(servers=3, peer_rtt="0ms")
@pytest.mark.parametrize("flags", [(), ("--mute",), ("--deaf",)])
def test_any_one_server_may_be_cut_off_from_the_others(lab, flags):
    with load(lab) as work:
        for role in (0, 1):
            server = roles(lab)[role]
            lab.partition(server, *flags)
            work.goes_on()
            assert lab.leader() != server
            lab.partition("all")
            await_spare(lab.folder, 1)


@pytest.mark.lab(servers=5)
def test_two_of_five_may_fail(lab):
    with load(lab) as work:
        for fault in ("wipe", "pause"):
            lab.server("leader", fault)
            work.goes_on()
        lab.server("all", "resume")
        lab.server("all", "start")
        await_spare(lab.folder, 2)


@pytest.mark.lab(servers=3, peer_rtt="0ms", settings=["cluster.failure_timeout = '1s'"])
def test_a_deposed_sequencer_confirms_nothing(lab):
    old = lab.leader()
    loyal, other = lab.client("loyal", settings=["patience = '4s'"]), lab.client("other")
    loyal.daemon("stop")
    config = loyal.folder / "client.toml"
    only = f"servers = ['{lab.server_config(old)['listen']}']"
    config.write_text(re.sub(r"servers = \[.*?\]", only, config.read_text(), flags=re.S))
    loyal.daemon("start")
    loyal.plain("echo old > f; cat f")

    # It wakes up cut off, and so still believes that it leads.
    lab.server(old, "pause")
    lab.partition(old)
    other.plain("echo new > f")
    read = Job(f"cat {loyal.mount}/f", lab.scratch)
    write = Job(f"mkdir {loyal.mount}/made-by-the-loyal-client", lab.scratch)
    time.sleep(0.3)
    lab.server(old, "resume")
    assert read.finish(1).output == ""
    write.finish(1)
    lab.partition("all")
    await_spare(lab.folder, 1)
    assert not lab.on_server_disk("made-by-the-loyal-client")


@pytest.mark.lab(servers=3)
def test_without_a_majority_clients_wait_then_fail_and_say_why(lab):
    hasty = lab.client("hasty", settings=["patience = '3s'"])
    with load(lab):
        _, second, third = roles(lab)
        lab.server(f"{second},{third}", "kill")
        assert "Input/output error" in local(f"mkdir {hasty.mount}/d", status=1).errors
        assert "no majority" in lab.logs()["hasty"]
        lab.server(second, "start")
        vouch(lab, second)


@pytest.mark.lab(servers=3, settings=["cluster.failure_timeout = '1s'"])
def test_a_sequencer_left_with_a_server_that_stays_out_says_what_that_one_waits_for(lab):
    leader, second, third = roles(lab)
    only = lab.server_config(leader)["listen"]
    hasty = lab.client("hasty", settings=["patience = '5s'", f"servers = ['{only}']"])
    # Paused, it never notices that it was alone.
    lab.server(leader, "pause")
    lab.server(f"{second},{third}", "wipe")
    lab.server(second, "start")
    lab.server(leader, "resume")
    eventually(lambda: "its disk is empty" in state(lab.folder, second))
    local(f"mkdir {hasty.mount}/d", status=1)
    assert f"server {second}: its disk is empty" in lab.logs()["hasty"].split("gave up")[1]


@pytest.mark.lab(servers=3)
def test_a_majority_and_the_operators_word_are_enough_to_start_again_after_all_have_crashed(lab):
    with load(lab) as work:
        for survivors in ("all", "1,2", "2,3", "1,3"):
            lab.server("all", "kill")
            lab.server(survivors, "start")
            if survivors != "all":
                vouch(lab, *survivors.split(","))
            work.goes_on()


@pytest.mark.lab(servers=3)
def test_pausing_all_servers_loses_nothing(lab):
    with load(lab):
        lab.server("all", "pause")
        time.sleep(2)
        lab.server("all", "resume")


@pytest.mark.lab(servers=3)
def test_the_member_is_restarted_and_dies_with_its_server(lab):
    with load(lab) as work:
        leader = lab.leader()
        [first] = members(lab, leader)
        os.kill(first, signal.SIGKILL)
        work.goes_on()
        [second] = eventually(lambda: set(members(lab, leader)) - {first})
        await_spare(lab.folder, 1)

        os.kill(lab.pid(f"server-{leader}"), signal.SIGKILL)
        eventually(lambda: not is_alive(second))


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().split()[2] != "Z"
    except OSError:
        return False
