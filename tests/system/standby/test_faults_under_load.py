"""Servers of both sites fail at random while jobs write, and then the main site is lost."""
import random

import pytest
from harness import ahead, eventually
from harness.own_disks import needs_root
from harness.rigs.host import ALICE, BOB, Login
from harness.rigs.standby import Writer, await_following, lines_of, on_standby, standby, sync, two_volumes


@pytest.mark.lab(servers=3, standby_rtt="30ms")
def test_the_promoted_site_has_a_state_that_the_main_site_had_and_all_that_was_synced(lab):
    seed = random.randrange(1 << 32)
    print("seed", seed)
    draw = random.Random(seed)
    two_volumes(lab)
    office = lab.client("office", "10ms")
    writer = Writer(office)
    writer.await_more()
    synced = writer.shown
    sync(office)
    for _ in range(2):
        act, server = draw.choice([lab.server, lambda *words: on_standby(lab, *words)]), draw.randint(1, 3)
        fault = draw.choice(["kill", "pause", "cut"])
        lab.site("main", "cut") if fault == "cut" else act(server, fault)
        writer.await_more(draw.randint(1, 60))
        lab.site("main", "heal") if fault == "cut" else act(server, "start" if fault == "kill" else "resume")
    on_standby(lab, draw.choice(["1,2", "2,3", "all"]), "kill")
    writer.await_more(draw.randint(5, 40))
    lab.site("main", "wipe"), lab.site("standby", "start")
    standby(lab, "promote --old-site-is-off")
    writer.finish(125)
    await_following(office)
    other = lab.client("other")
    a, b = lines_of(other, "a/log"), lines_of(other, "b/log")
    assert synced <= b <= a <= b + 1
    assert (lines_of(office, "a/log"), lines_of(office, "b/log")) == (a, b)
    eventually(lambda: "/b/log" in standby(lab, "lost").output)
    ahead(f"fsck {lab.folder}")


@needs_root
@pytest.mark.lab(standby_rtt="10ms")
def test_a_shared_host_starts_afresh_and_names_each_users_losses(lab):
    centre = lab.client("centre", user="0:0")
    centre.plain("chmod 777 .")
    host = lab.shared_host("farm")
    alice, bob = Login(host, ALICE), Login(host, BOB)
    alice.plain("echo kept >alices"), bob.plain("echo kept >bobs")
    centre.plain("cat alices bobs"), sync(centre)
    lab.site("main", "cut")
    alice.plain("echo lost >later"), bob.plain("echo lost >>bobs")
    lab.site("main", "kill")
    standby(lab, "promote --old-site-is-off")
    await_following(host)
    eventually(lambda: {f"/later\tuid {ALICE}", f"/bobs\tuid {BOB}"} <= set(standby(lab, "lost").output.splitlines()), 100)
    assert bob.plain("ls; cat bobs").output == "alices\nbobs\nkept\n"
    assert alice.plain("echo again >later; stat -c %g later").output == alice.plain("stat -c %g alices").output
