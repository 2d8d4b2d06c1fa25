"""The recipe for when most disks are lost, followed as an operator would."""
import os
import re
import shutil
import time

import pytest
from cluster_rig import await_spare, data, fresh_client
from harness import PYTHON, ahead
from operator_rig import HASTY


def found_again_on_server_3(lab):
    """ "Most disks are lost for good" in docs/cluster.md, with the last limit of docs/volumes.md. Servers 1 and 2 are empty."""
    shutil.rmtree(data(lab, 3) / "cluster")
    for store in data(lab, 3).glob("volumes/volume-*/store"):
        shutil.rmtree(store.parent / "cluster")
        for number in 1, 2:
            shutil.copytree(store, data(lab, number) / store.relative_to(data(lab, 3)))
    for number in 1, 2, 3:
        (data(lab, number) / "found").touch()
    lab.server("1,2,3", "start")
    await_spare(lab.folder / "server-1", 1)


@pytest.mark.lab(servers=3, seconds=115)
@pytest.mark.parametrize("disk", ["repaired", "restored from a copy"])
def test_a_disk_from_before_a_new_founding_is_not_served(lab, disk):
    """After "Most disks are lost for good", positions past the survivor's are used again. A server that then gets its old
    disk back must not apply the new log on top of that store, or files that were saved since would be gone once it
    leads."""
    ann = lab.client("ann")
    ann.plain("echo first >f")
    await_spare(lab.folder, 1)
    lab.server(3, "stop")
    ann.plain("for i in 1 2 3 4 5; do echo lost >lost$i; done; echo lost >f")
    await_spare(lab.folder, 0)
    ann.daemon("stop")
    lab.server("1,2", "stop")
    old = data(lab, 1).rename(lab.scratch / "disk")
    data(lab, 1).mkdir()
    lab.server(2, "wipe")
    found_again_on_server_3(lab)
    look = "ls; cat f new"
    saved = fresh_client(lab).plain(f"echo saved >f; echo saved >new; for i in $(seq 30); do echo $i >>log; done; {look}").output
    await_spare(lab.folder, 1)

    lab.server(1, "stop")
    shutil.rmtree(data(lab, 1))
    (os.rename if disk == "repaired" else shutil.copytree)(old, data(lab, 1))
    try:
        lab.server(1, "start")
    except AssertionError:
        return  # it may refuse that disk
    for _ in range(15):
        await_spare(lab.folder, 1)
        if (leader := lab.leader()) == 1:
            break
        lab.server(leader, "kill")
        lab.leader()
        lab.server(leader, "start")
    assert fresh_client(lab).plain(look, status=None).output == saved


@pytest.mark.lab(servers=3, seconds=115)
@pytest.mark.parametrize("lost_writes", [1, 5])
def test_a_restarted_client_reads_what_is_saved_after_a_new_founding(lab, lost_writes):
    """The new founding uses versions again, so the saved cache holds other bytes under a version that is reached again, or
    a version that is not."""
    ann = lab.client("ann")
    ann.plain("echo first >f")
    await_spare(lab.folder, 1)
    lab.server(3, "stop")
    ann.plain("echo lost >f; " * lost_writes + "cat f")
    ann.daemon("stop")
    lab.server("1,2", "wipe")
    found_again_on_server_3(lab)
    assert lab.client("bob").plain("cat f; echo good >f; cat f").output == "first\ngood\n"
    ann.daemon("start")
    seen = [how("cat f 2>&1", status=None, timeout=30).output for how in (ann.plain, ann.run)]
    assert seen == ["good\n"] * 2


SAVE_TEN = """
import os
for number in range(10):
    try:
        file = os.open(f"chip/bob{number}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        os.write(file, b"bob\\n"), os.fsync(file), os.close(file)
        print(f"chip/bob{number}:bob")
    except OSError as error:
        print(error.strerror)
"""


@pytest.mark.parametrize("survivor", [pytest.param("was away", marks=pytest.mark.lab(servers=6, groups=2, seconds=115)),
                                      pytest.param("lost power", marks=pytest.mark.lab(servers=3, seconds=115))])
@pytest.mark.known_bug("a3")
def test_what_is_saved_after_a_new_founding_is_saved_and_spoils_no_other_file(lab, survivor):
    """The numbers of inodes and of streams are leased from the root volume (src/server/sequencer/number_leases.cc:22). If the first group is founded
    again on a root store that lacks the last leases, it gives them out again, though other volumes know them. There, a new client's batches are
    taken for repeats of the old stream's and pass without being applied (sequencer.cc:214). So fsync succeeds for files that never exist,
    and a write that is applied lands in the colleague's file that has the same number. Later creations fail with EINVAL."""
    lab.volume("create", "chip", group=2 if survivor == "was away" else 1)
    await_spare(lab.folder / "server-1", 1)
    lab.server(3, "stop")
    if survivor == "lost power":
        lab.server(3, "start")  # each store is flushed by itself: after 10 s, or sooner if much is written
    ann = lab.client("ann")
    ann.plain("for i in $(seq 20); do echo ann >chip/ann$i; done")
    if survivor == "lost power":
        ann.plain("head -c 100M /dev/urandom >chip/large; sleep 2")
    lab.server(3, "kill")
    ann.daemon("kill")
    lab.server("1,2", "wipe")
    found_again_on_server_3(lab)
    look = "grep . chip/ann* chip/bob* || :"
    bob = lab.client("bob")
    saved = bob.plain(f"{PYTHON} -c '{SAVE_TEN}'").output.splitlines()
    expected = [f"chip/ann{number}:ann" for number in range(1, 21)] + saved
    assert set(fresh_client(lab).plain(look).output.splitlines()) == set(expected), saved


@pytest.mark.lab(servers=6, groups=2, seconds=115)
@pytest.mark.known_bug("a17")
def test_a_volume_is_not_served_from_two_groups_after_a_new_founding(lab):
    """The first group takes the table of volumes only from its own store, and never asks the others for a later one (src/server/volumes/host.cc:82,131).
    Founded again on a store from before a move, it serves its old copy of the volume while the other group serves the true one. Clients of the
    two read and save different files, and `cluster status`, which goes by the latest table, finds nothing wrong."""
    lab.volume("create", "chip", group=1)
    ann = lab.client("ann")
    ann.plain("echo old >chip/f")
    await_spare(lab.folder / "server-1", 1)
    time.sleep(1)
    lab.server(3, "stop")
    lab.volume("move", "chip", group=2)
    ann.plain("echo saved-on-group-2 >chip/f")
    ann.daemon("stop")
    lab.server("1,2", "wipe")
    found_again_on_server_3(lab)
    time.sleep(3)
    # As `user add` wrote it before there was a second group.
    first_group = [lab.server_config(number)["listen"] for number in (1, 2, 3)]
    seen = lab.client("bob", settings=[*HASTY, f"servers = {first_group}"]).plain("cat chip/f", status=None)
    assert seen.status != 0 or seen.output == "saved-on-group-2\n", ahead(f"cluster status {lab.folder}", status=None).output


@pytest.mark.lab(servers=3, seconds=115)
@pytest.mark.known_bug("a20")
def test_a_user_who_is_listed_as_revoked_is_shut_out_after_a_new_founding(lab):
    """A revocation that the surviving store had not flushed is lost with the rest, and the recipe does not say to repeat it. `user list` still says
    "revoked", since the folder's own note is enough for that (src/tools/admin/user_commands.cc:57)."""
    ahead(f"user add {lab.folder} eve --ids 5:5", lab.scratch)
    lab.server(3, "stop"), lab.server(3, "start")  # its next flush is 10 s away
    await_spare(lab.folder, 1)
    ahead(f"user revoke {lab.folder} eve")

    def is_admitted():
        return "it is the sequencer" in ahead("doctor --config eve/client.toml", lab.scratch, status=None).output

    assert not is_admitted()
    lab.server(3, "kill")
    lab.server("1,2", "wipe")
    found_again_on_server_3(lab)
    listed = ahead(f"user list {lab.folder}", status=None)
    if listed.status == 0 and re.search(r"^eve +\d+ +revoked +5:5$", listed.output, re.M):
        assert not is_admitted()
