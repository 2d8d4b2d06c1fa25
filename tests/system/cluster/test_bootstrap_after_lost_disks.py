"""The recipe for when most disks are lost, followed as an operator would."""
import os
import re
import shutil
import subprocess
import time

import pytest
from harness import BIN, PYTHON, ahead, eventually, local
from harness.faulty_disks import FaultyDisks
from harness.job import Job
from harness.rigs.cluster import admit_users, await_spare, data, fresh_client, in_every_volume, log, make_leader, server, state
from harness.rigs.lost_disks import found_again, go_back_in_time, go_back_to_before_a_move
from harness.rigs.operator import HASTY
from harness.stale import PAUSE


def found_again_on_server_3(lab, admit=True):
    """ "Most disks are lost for good" as the guide used to describe it, with a copy of each volume on every server. Servers 1 and 2 are empty."""
    shutil.rmtree(data(lab, 3) / "cluster")
    for store in data(lab, 3).glob("volumes/volume-*/store"):
        shutil.rmtree(store.parent / "cluster")
        for number in 1, 2:
            shutil.copytree(store, data(lab, number) / store.relative_to(data(lab, 3)))
    for number in 1, 2, 3:
        (data(lab, number) / "found").touch()
    lab.server("1,2,3", "start")
    await_spare(lab.folder / "server-1", 1)
    if admit:
        admit_users(lab)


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
def test_what_is_saved_after_a_new_founding_is_saved_and_spoils_no_other_file(lab, survivor):
    """The numbers of inodes and streams are leased from the root volume. Founded again on a store that lacks the last
    leases, it must not give them out again: other volumes would take a new client's batches for repeats, and its files for
    a colleague's."""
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
def test_a_volume_is_not_served_from_two_groups_after_a_new_founding(lab):
    """The first group is founded again on a store from before a move. It still has its old copy of the volume, and must
    learn from the other group that the true one is there."""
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
def test_a_user_who_is_listed_as_revoked_is_shut_out_after_a_new_founding(lab):
    """A revocation that the surviving store had not flushed is lost with the rest, but the cluster's folder has noted
    it."""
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


@pytest.mark.lab(servers=3, seconds=115)
@pytest.mark.parametrize("survivor", ["up", "down"])
def test_a_revoked_user_is_shut_out_from_the_start_of_a_new_founding(lab, survivor):
    ahead(f"user add {lab.folder} eve --ids 5:5", lab.scratch)
    lab.server(3, "stop"), lab.server(3, "start")  # its next flush is 10 s away
    await_spare(lab.folder, 1)
    if survivor == "down":
        lab.server(3, "stop")
    ahead(f"user revoke {lab.folder} eve")
    if survivor == "up":
        time.sleep(6)
        lab.server(3, "kill")
    lab.server("1,2", "wipe")
    found_again_on_server_3(lab, admit=False)
    doctor = lambda: ahead("doctor --config eve/client.toml", lab.scratch, status=None).output
    assert "it is the sequencer" not in doctor()
    assert "ahead user list" in ahead(f"cluster status {lab.folder}", status=1).errors
    lab.server("all", "kill"), lab.server("all", "start")
    assert "it is the sequencer" not in doctor()
    if survivor == "up":  # whose store has the revocation, so the folder need not repeat it
        ahead(f"user admit {lab.folder} --patience 60s")
    else:
        admit_users(lab)
    lab.client("ann").plain("ls")
    assert "it is the sequencer" not in doctor()


@pytest.mark.lab(servers=3)
def test_a_new_founding_admits_users_on_a_servers_word_if_the_clusters_folder_is_lost(lab):
    """A server that gets an empty disk meanwhile waits like the others."""
    ahead(f"user add {lab.folder} ann --ids 5:5", lab.scratch)
    doctor = lambda: ahead("doctor --config ann/client.toml", lab.scratch, status=None).output
    lab.server("all", "stop")
    found_again(lab, admit=False)
    await_spare(lab.folder, 1)
    lab.server(1, "wipe"), lab.server(1, "start")
    await_spare(lab.folder, 1)
    make_leader(lab, 1)
    assert "ahead user list" in (said := doctor()) and "it is the sequencer" not in said
    ahead(f"user admit {lab.folder}/server-2 --patience 30s")
    eventually(lambda: "it is the sequencer" in doctor())


def await_founders(lab):
    eventually(lambda: not any((data(lab, number) / "found").exists() for number in (1, 2, 3)))


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("survivor", [1, 3])
def test_every_volume_is_founded_on_the_one_store_that_was_killed_and_survives(lab, survivor):
    for path in "chip", "board":
        lab.volume("create", path)
    fresh_client(lab).plain("echo kept | tee f chip/f board/f")
    await_spare(lab.folder, 1)
    lab.server(survivor, "stop"), lab.server(survivor, "start")
    fresh_client(lab).plain("echo unflushed | tee g chip/g board/g")
    lab.server("all", "kill")
    lab.server(",".join(map(str, {1, 2, 3} - {survivor})), "wipe")
    found_again(lab)
    await_spare(lab.folder, 1)
    lab.server(survivor, "kill")
    assert fresh_client(lab).plain("echo new | tee h chip/h >board/h; cat f chip/f board/f chip/h").output == "kept\n" * 3 + "new\n"
    ahead(f"fsck {lab.folder}")


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("part", ["the whole disk", "the whole disk, vouched for", "only its stores"])
def test_stores_from_before_a_new_founding_are_set_aside(lab, part):
    lab.volume("create", "chip")
    ann = lab.client("ann")
    old, _ = go_back_in_time(lab, lambda: ann.plain("for i in $(seq 50); do echo lost | tee -a f >>chip/f; done"))
    found_again(lab)
    fresh_client(lab).plain("echo saved | tee f >chip/f")
    await_spare(lab.folder, 1)
    lab.server(1, "stop")
    for path in ["store", "volumes/volume-1-0/store"] if part == "only its stores" else ["."]:
        shutil.rmtree(data(lab, 1) / path)
        (old / path).rename(data(lab, 1) / path)
    if "vouched" in part:
        (data(lab, 1) / "vouch").touch()
    lab.server(1, "start")
    eventually(lambda: len(in_every_volume(lab, 1, "store.set-aside-*")) == 2)
    await_spare(lab.folder, 1)
    for number in 2, 3:  # so that all that is left has come through server 1, or been there
        lab.server(number, "wipe"), lab.server(number, "start")
        await_spare(lab.folder, 1)
    make_leader(lab, 1)
    assert fresh_client(lab).plain("cat f chip/f").output == "saved\n" * 2
    assert "restart the client" in eventually(lambda: ahead(f"status {ann.mount}", status=None).output)


@pytest.mark.lab(servers=3, settings=["cluster.wait_for_all = false"])
def test_two_disks_from_before_a_new_founding_do_not_outvote_the_third(lab):
    disks = go_back_in_time(lab, lambda: fresh_client(lab).plain("echo lost >f"))
    found_again(lab)
    fresh_client(lab).plain("echo saved >f")
    lab.server("1,2", "stop")
    for number, disk in enumerate(disks, 1):
        shutil.rmtree(data(lab, number))
        disk.rename(data(lab, number))
    with server(lab.folder, 1), server(lab.folder, 2):
        eventually(lambda: all("another founding" in state(lab.folder, number) for number in (1, 2)))
        time.sleep(2)
        assert "Serving" not in ahead(f"cluster status {lab.folder}", status=1).output


@pytest.mark.lab(servers=6, groups=2)
@pytest.mark.parametrize("restarted", [False, True])
def test_a_new_founding_waits_to_hear_what_the_other_groups_know(lab, restarted):
    def lost_work():
        lab.volume("move", "chip", group=2)
        lab.volume("create", "board", group=2)
        fresh_client(lab).plain("echo saved | tee chip/f >board/f")

    lab.volume("create", "chip", group=1)
    fresh_client(lab).plain("echo old >chip/f")
    go_back_in_time(lab, lost_work)
    lab.server("4,5,6", "kill")
    found_again(lab, admit=False)
    eventually(lambda: "until it has heard from group 2" in log(lab, 3))
    if restarted:
        await_founders(lab)
        lab.server("1,2,3", "kill"), lab.server("1,2,3", "start")
        eventually(lambda: log(lab, 3).count("until it has heard from group 2") == 2)
    assert "served" not in ahead(f"volume list {lab.folder}").output
    lab.server("4,5,6", "start")
    admit_users(lab)
    assert "had lost its name" in lab.volume("create", "board").output
    lab.volume("move", "chip", group=1)
    assert fresh_client(lab).run("cat chip/f board/f | tee board/g").output == "saved\n" * 2
    ahead(f"fsck {lab.folder}")


STALLS_AFTER_STARTING_A_THREAD = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
int pthread_create(void* thread, void* attributes, void* start, void* argument) {
  const int result = ((typeof(pthread_create)*)dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, start, argument);
  if (gettid() == getpid() && access(getenv("STALL_IF"), F_OK) == 0) sleep(2);
  return result;
}
"""


@pytest.mark.unsanitized
@pytest.mark.lab(servers=6, groups=2)
def test_a_sequencer_that_was_held_back_hears_of_its_first_commit_however_soon_that_comes(lab):
    """The main thread starts it, once the other group has answered, while the log's thread goes on."""
    shim, trigger = lab.scratch / "shim.so", lab.scratch / "stall"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=STALLS_AFTER_STARTING_A_THREAD, text=True, check=True)
    for number in 1, 2, 3:
        (lab.folder / f"server-{number}/environment").write_text(f"LD_PRELOAD={shim}\nSTALL_IF={trigger}\n")
    lab.server("all", "stop")
    found_again(lab, admit=False)
    lab.leader(), trigger.touch()
    lab.server("4,5,6", "start")
    admit_users(lab)
    assert fresh_client(lab).plain("echo saved >f; cat f").output == "saved\n"


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("group_2", ["up", "down"])
def test_a_single_server_with_an_older_disk_spoils_nothing_in_other_groups(lab, group_2):
    """Nothing tells it that it has gone back. While group 2 is down it cannot even hear which numbers Ann has used."""
    lab.volume("create", "chip", group=2)
    lab.server(1, "stop"), local(f"cp -a {data(lab, 1)} copy", lab.scratch), lab.server(1, "start")
    lab.client("ann").plain("echo ann >chip/ann")
    lab.server("all" if group_2 == "down" else 1, "kill")
    local(f"rm -r {data(lab, 1)}; mv copy {data(lab, 1)}", lab.scratch)
    lab.server(1, "start")
    bob = lab.client("bob")
    lab.server(2, "start")
    bob.plain("echo bob | dd of=chip/bob conv=fsync")
    assert fresh_client(lab).plain("cat chip/ann chip/bob").output == "ann\nbob\n"


@pytest.mark.lab(servers=6, groups=2)
def test_the_operator_can_end_the_wait_for_a_group_that_is_gone(lab):
    lab.volume("create", "chip", group=1)
    fresh_client(lab).plain("echo saved >chip/f")
    lab.server("all", "stop")
    found_again(lab, admit=False)
    eventually(lambda: all("until it has heard from group 2" in log(lab, number) for number in (1, 2, 3)))
    await_founders(lab)
    lab.server("1,2,3", "stop")
    for number in 1, 2, 3:
        (data(lab, number) / "cluster/founder").unlink()
    lab.server("1,2,3", "start")
    admit_users(lab)
    assert fresh_client(lab).plain("cat chip/f").output == "saved\n"


@pytest.mark.lab(servers=3)
def test_a_longer_store_from_an_earlier_founding_does_not_replace_what_was_saved_since(lab):
    lab.volume("create", "chip")
    old, _ = go_back_in_time(lab, lambda: fresh_client(lab).plain("for i in $(seq 50); do echo lost | tee -a f >>chip/f; done"))
    found_again(lab)
    fresh_client(lab).plain("echo saved | tee f >chip/f")
    await_spare(lab.folder, 1)
    lab.server("all", "stop")
    shutil.rmtree(data(lab, 1))
    old.rename(data(lab, 1))
    found_again(lab)
    assert fresh_client(lab).plain("cat f chip/f").output == "saved\n" * 2
    eventually(lambda: len(in_every_volume(lab, 1, "store.set-aside-*")) == 2)


@pytest.mark.lab(servers=2, groups=2)
def test_a_folder_above_a_volume_can_be_closed_after_a_single_server_has_gone_back(lab):
    """The volume has a copy of the folder's mode, and ignores changes whose numbers it has had."""
    root = lab.client("root", user="0:0")
    root.plain("chmod 755 .; mkdir -m 755 projects")
    lab.volume("create", "projects/chip", group=2)
    number = root.plain("cd projects/chip; echo secret >f; chmod 644 f; stat -c %i f").output.strip()
    lab.server(1, "stop"), local(f"cp -a {data(lab, 1)} copy", lab.scratch), lab.server(1, "start")
    root.plain("chmod 775 projects; chmod 755 projects")
    lab.server(1, "kill")
    local(f"rm -r {data(lab, 1)}; mv copy {data(lab, 1)}", lab.scratch)
    lab.server(1, "start")
    read = f"cat .ahead-inodes/{number}"
    assert fresh_client(lab, user="1002:1002").plain(read).output == "secret\n"
    fresh_client(lab, user="0:0").plain("chmod 700 projects")
    assert fresh_client(lab, user="1002:1002").plain(read, status=None).output == ""


@pytest.mark.lab(servers=2, groups=2)
def test_a_single_server_with_an_older_disk_saves_nothing_in_a_volume_that_has_moved_away(lab):
    """Only the other group could tell it of the move, and that is down. Whatever it saved in its old copy would be gone once the
    other group is back."""
    lab.volume("create", "chip", group=1)
    lab.server(1, "stop"), local(f"cp -a {data(lab, 1)} copy", lab.scratch), lab.server(1, "start")
    lab.volume("move", "chip", group=2)
    lab.server("all", "kill")
    local(f"rm -r {data(lab, 1)}; mv copy {data(lab, 1)}", lab.scratch)
    lab.server(1, "start")
    saved = fresh_client(lab, settings=["patience = '20s'"]).plain("echo saved | dd of=chip/f conv=fsync", status=None)
    lab.server(2, "start")
    eventually(lambda: not (data(lab, 1) / "volumes/volume-1-0").exists())
    assert saved.status != 0 or fresh_client(lab).plain("cat chip/f", status=None).output == "saved\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_later_groups_single_server_with_an_older_disk_waits_for_the_first(lab):
    go_back_to_before_a_move(lab, 2, 1)
    for starts in 1, 2:
        lab.server(2, "start")
        eventually(lambda: lab.logs()["server-2"].count("holds its volumes back until it has heard from group 1") == starts)
        lab.server(2, "kill")
    lab.server("all", "start")
    assert fresh_client(lab).plain("cat chip/f").output == "old\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_later_groups_single_server_whose_device_has_gone_back_saves_nothing_in_a_volume_that_has_moved_away(lab):
    """Its folders keep their inodes, so nothing shows that they are old, and the group that knows of the move is down."""
    client = fresh_client(lab, settings=["patience = '60s'"])
    lab.volume("create", "chip", group=2)
    client.plain("echo old >chip/f")
    volumes = data(lab, 2) / "volumes"
    writer = client.start_plain(f"{PAUSE}; echo saved | dd of=f conv=fsync", cwd="chip", stdin=subprocess.PIPE)
    writer.read_line()
    client.link("--cut")  # A client that had seen anything later than the copy would notice.
    lab.server(2, "stop"), local(f"cp -a {volumes} copy", lab.scratch), lab.server(2, "start")
    lab.volume("move", "chip", group=1), lab.server("all", "kill")
    local(f"rm -r {volumes}/*; cp -a copy/* {volumes}", lab.scratch)
    lab.server(2, "start")
    # The writer can fail for other reasons too, as when it needs the root volume, so the server itself must have held back.
    holds_back = lambda: "holds its volumes back" in log(lab, 2)
    eventually(lambda: holds_back() or lab.volumes()["/chip"]["sequencer"])
    assert holds_back()
    client.link("--heal"), writer.tell()
    lab.server(1, "start")
    writer.finish(status=None)
    assert writer.status != 0 or fresh_client(lab).plain("cat chip/f").output == "saved\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_single_server_serves_the_root_volume_at_once_and_its_others_when_every_group_has_answered(lab):
    lab.volume("create", "chip", group=1)
    lab.server("all", "kill"), lab.server(1, "start")
    ann = fresh_client(lab)
    ann.plain("echo root >f")
    waiting = ann.start_plain("echo chip >chip/f; cat f chip/f")
    lab.server(2, "start")
    assert waiting.finish().output == "root\nchip\n"


@pytest.mark.lab(servers=2, groups=2)
def test_an_old_copy_of_a_volume_is_deleted_only_if_the_move_took_all_that_it_has(lab):
    go_back_to_before_a_move(lab, 1, 2)
    lab.server("all", "start")
    eventually(lambda: list(data(lab, 1).glob("volumes/set-aside-volume-1-0-*/store/CURRENT")))
    lab.volume("move", "chip", group=1)
    eventually(lambda: not list(data(lab, 2).glob("volumes/*volume-1-*")))


@pytest.mark.lab(servers=2, groups=2)
def test_a_volume_is_moved_back_though_the_old_disk_says_that_it_is_there_already(lab):
    go_back_to_before_a_move(lab, 1, 2)
    lab.server(1, "start")
    connections = lambda: len(re.findall("administrator .* connected with", log(lab, 1)))
    before = connections()
    moving = lab.adopt(Job(f"{BIN}/ahead volume move {lab.folder} chip --group 1", lab.scratch))
    eventually(lambda: connections() > before)
    lab.server(2, "start")
    assert "served from group 1" in moving.finish().output
    assert lab.volumes()["/chip"]["group"] == 1
    assert fresh_client(lab).plain("cat chip/f").output == "old\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_single_server_serves_its_volumes_on_the_operators_word_while_another_group_is_down(lab):
    lab.volume("create", "chip", group=1)
    lab.server("all", "kill"), lab.server(1, "start")
    eventually(lambda: "data/vouch" in lab.logs()["server-1"])
    (data(lab, 1) / "vouch").touch()
    fresh_client(lab).plain("echo served >chip/f")
    assert not (data(lab, 1) / "vouch").exists()


@pytest.mark.lab(servers=3, seconds=170)
def test_a_disk_from_before_a_new_founding_stalls_no_read_when_it_returns(lab):
    """Until its store has been set aside, its server reports how far that store has got, and the sequencer must not take that for the log's end."""
    disks = FaultyDisks(lab)
    lab.volume("create", "chip")
    old, _ = go_back_in_time(lab, lambda: fresh_client(lab).plain("for i in $(seq 300); do echo lost >>chip/f; done"))
    found_again(lab)
    ann = fresh_client(lab)
    ann.plain("for i in $(seq 10); do echo saved >chip/f; done")
    await_spare(lab.folder, 1)
    lab.server(1, "stop")
    shutil.rmtree(data(lab, 1))
    old.rename(data(lab, 1))
    ann.start_plain("while cat chip/f >/dev/null; do :; done")
    disks.slow(1, 400, only="volume-1-0")
    lab.server(1, "start")
    eventually(lambda: list(data(lab, 1).glob("volumes/*/store.set-aside-*")))
    disks.heal(1)
    time.sleep(3)
    assert fresh_client(lab).plain("cat chip/f").output == "saved\n"


@pytest.mark.lab(servers=6, groups=2)
def test_one_server_of_a_group_does_not_speak_for_it(lab):
    """Server 6 was down while the others took the volume."""
    def lost_work():
        lab.server(6, "stop")
        lab.volume("move", "chip", group=2)
        fresh_client(lab).plain("echo saved >chip/f")

    lab.volume("create", "chip", group=1)
    fresh_client(lab).plain("echo old >chip/f")
    go_back_in_time(lab, lost_work)
    lab.server("4,5", "kill"), lab.server(6, "start")
    found_again(lab, admit=False)
    eventually(lambda: all("until it has heard from group 2" in log(lab, number) for number in (1, 2, 3)))
    assert "served" not in ahead(f"volume list {lab.folder}").output
    lab.server("4,5", "start")
    admit_users(lab)
    assert fresh_client(lab).plain("cat chip/f").output == "saved\n"


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("number", [1, 2])
def test_a_single_server_that_starts_alone_says_why_its_volumes_wait_and_loses_nothing(lab, number):
    lab.volume("create", "chip", group=number)
    fresh_client(lab).plain("echo saved >chip/f")
    lab.server("all", "kill"), lab.server(number, "start")
    eventually(lambda: f"holds its volumes back until it has heard from group {3 - number}" in log(lab, number))
    assert not lab.volumes()["/chip"]["sequencer"]
    if number == 1:
        waiting = ahead(f"snapshot list {lab.folder} chip --patience 5s", status=1)
        assert "yet to hear from another group" in waiting.errors
    lab.server(3 - number, "start")
    assert fresh_client(lab).plain("cat chip/f").output == "saved\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_later_groups_single_server_serves_on_the_operators_word_while_the_first_is_down(lab):
    lab.volume("create", "chip", group=2)
    writer = fresh_client(lab).start_plain(f"{PAUSE}; echo saved | dd of=f conv=fsync", cwd="chip", stdin=subprocess.PIPE)
    writer.read_line()
    lab.server("all", "kill"), lab.server(2, "start")
    eventually(lambda: "data/vouch" in log(lab, 2))
    (data(lab, 2) / "vouch").touch()
    eventually(lambda: lab.volumes()["/chip"]["state"] == "served")
    lab.server(1, "start"), writer.tell(), writer.finish()
