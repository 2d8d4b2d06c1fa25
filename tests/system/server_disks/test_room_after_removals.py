"""A large removal calls for a sweep at once, and that sweep destroys nothing which is still needed."""
import os
import random

import pytest
from harness import ahead, eventually
from harness.rigs.cluster import fresh_client, log
from harness.rigs.server_disk import packs, save, size_of
from harness.rigs.standby import standby, sync

MIB = 1 << 20
# A sweep for a removal may come after a tenth of the period.
SETTINGS = ["sweep_every = '40s'", "orphan_grace = '2s'"]
pytestmark = pytest.mark.unsanitized


def noise(seed, mib):
    return random.Random(seed).randbytes(mib * MIB)


def await_early_sweep(lab, number, done=0):
    eventually(lambda: (parts := log(lab, number).split("sweeping early"))[done + 1:] and "swept" in parts[-1])


def await_less_than(lab, number, mib):
    eventually(lambda: size_of(packs(lab, number)) < mib * MIB)


@pytest.mark.lab(servers=3, settings=SETTINGS)
@pytest.mark.parametrize("removal", ["rm -r tree", "truncate -s 0 tree/*"])
def test_every_server_gets_its_room_back(lab, removal):
    ann = lab.client("ann")
    kept = save(ann.mount / "kept", noise(0, 2))
    ann.plain(f"mkdir tree; head -c 64M /dev/urandom | split -b 2M - tree/; sync tree/*; cp kept tree; {removal}")
    # While a client that has truncated a file stays connected, the sequencer keeps the old blocks for a minute.
    ann.daemon("stop")
    for number in 1, 2, 3:
        await_early_sweep(lab, number)
        await_less_than(lab, number, 8)
    assert (fresh_client(lab).mount / "kept").read_bytes() == kept
    ahead(f"fsck {lab.folder}")


@pytest.mark.lab(settings=SETTINGS)
def test_a_snapshot_keeps_its_content_and_gives_it_back_when_it_is_deleted(lab):
    ann = lab.client("ann")
    content = save(ann.mount / "big", noise(0, 64))
    ahead(f"snapshot create {lab.folder} / then")
    ann.plain("rm big")
    await_early_sweep(lab, 1)
    assert (fresh_client(lab).mount / ".snapshot/then/big").read_bytes() == content
    ahead(f"snapshot delete {lab.folder} / then")
    await_early_sweep(lab, 1, done=1)
    await_less_than(lab, 1, 8)


@pytest.mark.lab(settings=SETTINGS)
def test_a_removed_file_lasts_while_it_is_open_and_a_restart_does_not_forget_it(lab):
    ann, bob = lab.client("ann"), lab.client("bob")
    content = save(ann.mount / "open", noise(0, 48))
    save(ann.mount / "closed", noise(1, 48))
    with open(bob.mount / "open", "rb") as file:
        ann.plain("rm open closed")
        await_early_sweep(lab, 1)
        assert file.read() == content
        lab.server(1, "kill"), lab.server(1, "start")
    await_less_than(lab, 1, 8)
    await_early_sweep(lab, 1, done=1)


@pytest.mark.lab(settings=SETTINGS)
def test_an_upload_of_the_removed_content_is_whole(lab):
    """The client leaves out the blocks that it believes the server to have, and a sweep erases them in the middle."""
    ann = lab.client("ann")
    content = save(ann.mount / "old", noise(0, 64))
    with open(ann.mount / "new", "wb", 0) as file:
        file.write(content[:8 * MIB])
        lab.client("bob").plain("truncate -s 0 old")
        await_early_sweep(lab, 1)
        file.write(content[8 * MIB:]), os.fsync(file.fileno())
    assert (fresh_client(lab).mount / "new").read_bytes() == content
    ahead(f"fsck {lab.folder}")


@pytest.mark.lab(standby_rtt="10ms", settings=SETTINGS)
def test_a_standby_that_was_cut_off_gets_what_the_main_site_has_swept_and_then_sweeps_too(lab):
    ann = lab.client("ann")
    sync(ann)
    lab.site("standby", "cut")
    save(ann.mount / "gone", noise(0, 64))
    kept = save(ann.mount / "kept", noise(0, 2))
    ann.plain("rm gone")
    await_early_sweep(lab, 1)
    lab.site("standby", "heal")
    sync(ann)
    eventually(lambda: "sweeping early" in (lab.folder / "standby/server-1/log").read_text())
    lab.site("main", "wipe")
    standby(lab, "promote --old-site-is-off")
    assert (fresh_client(lab).mount / "kept").read_bytes() == kept
