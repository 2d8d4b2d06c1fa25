"""The first group has gone back in time, and a table of volumes from the lost time turns up."""
import shutil
import time

import pytest
from harness import BIN, ahead, eventually, local
from harness.job import Job
from harness.rigs.cluster import admit_users, await_spare, data, fresh_client
from harness.rigs.lost_disks import copy_first_disk, found_again, go_back_in_time, is_refused_for_a_silent_group


def revoke(lab, *names):
    """Each changes the table."""
    for name in names:
        ahead(f"user revoke {lab.folder} {name} --unlisted --patience 5s", status=None)


def start_first_alone_on_the_copy(lab):
    """Group 2 must first have heard that the last volume was finished, which takes it a moment."""
    eventually(lambda: len({(data(lab, number) / "volumes/table").read_bytes() for number in (1, 2)}) == 1)
    lab.server("all", "kill")
    local(f"rm -r {data(lab, 1)}; mv copy {data(lab, 1)}", lab.scratch)
    lab.server(1, "start")


def found_again_without_group_2(lab):
    lab.server("4,5,6", "kill")
    found_again(lab, admit=False)
    eventually(lambda: not any((data(lab, number) / "found").exists() for number in (1, 2, 3)))
    lab.server("1,2,3", "stop")
    for number in 1, 2, 3:
        (data(lab, number) / "cluster/founder").unlink()
    lab.server("1,2,3", "start")
    admit_users(lab)


@pytest.mark.lab(servers=3, seconds=170)
@pytest.mark.parametrize("since", ["a volume was made", "nothing was done", "there has been no table"])
def test_a_disk_from_before_a_new_founding_does_not_bring_its_table_of_volumes_back(lab, since):
    path = "."
    if since != "there has been no table":
        lab.volume("create", path := "chip")
    old, _ = go_back_in_time(lab, lambda: (lab.volume("create", "ghost"), revoke(lab, *"abcde")))
    found_again(lab)
    if since == "a volume was made":
        lab.volume("create", path := "board")
    fresh_client(lab).plain(f"echo saved >{path}/f")
    await_spare(lab.folder, 1)
    lab.server(1, "stop")
    shutil.rmtree(data(lab, 1))
    old.rename(data(lab, 1))
    lab.server(1, "start")
    for server in 2, 3:
        await_spare(lab.folder, 1)
        lab.server(server, "stop"), lab.server(server, "start")
    await_spare(lab.folder, 1)
    assert "ghost" not in ahead(f"volume list {lab.folder}").output
    assert fresh_client(lab).plain(f"cat {path}/f").output == "saved\n"


@pytest.mark.lab(servers=2, groups=2, seconds=170)
def test_a_later_group_puts_back_the_volumes_that_a_newer_table_has_lost(lab):
    lab.volume("create", "chip", group=1)
    copy_first_disk(lab)
    lab.volume("move", "chip", group=2)
    lab.volume("create", "board", group=2)
    fresh_client(lab).plain("echo saved | tee chip/f >board/f")
    start_first_alone_on_the_copy(lab)
    assert "yet to hear from every other group" in ahead(f"volume create {lab.folder} other --group 1", status=1).errors
    revoke(lab, "eve")
    lab.server(2, "start")
    eventually(lambda: "/board" in ahead(f"volume list {lab.folder}").output)
    assert "had lost its name" in eventually(lambda: lab.volume("create", "board").output)
    assert fresh_client(lab).plain("cat chip/f board/f").output == "saved\n" * 2


@pytest.mark.lab(servers=6, groups=2, seconds=170)
def test_a_group_that_was_given_up_and_comes_back_destroys_nothing(lab):
    def lost_work():
        lab.volume("move", "chip", group=2)
        fresh_client(lab).plain("echo before >chip/f")

    lab.volume("create", "chip", group=1)
    go_back_in_time(lab, lost_work)
    found_again_without_group_2(lab)
    fresh_client(lab).plain("mkdir board; echo since | tee chip/f >board/f")
    lab.server("4,5,6", "start")
    eventually(lambda: list(data(lab, 3).glob("volumes/set-aside-volume-1-0-*/store/CURRENT")))
    assert fresh_client(lab).plain("cat chip/f board/f").output == "before\nsince\n"


@pytest.mark.lab(servers=2, groups=2, seconds=170)
def test_the_later_change_wins_though_the_lost_time_was_longer(lab):
    lab.volume("create", "chip", group=2)
    copy_first_disk(lab)
    time.sleep(4)
    revoke(lab, "anna", "bob")
    eventually(lambda: b"anna" in (data(lab, 2) / "volumes/table").read_bytes())
    start_first_alone_on_the_copy(lab)
    revoke(lab, "mallory")
    lab.server(2, "start")
    eventually(lambda: all(name in (data(lab, number) / "volumes/table").read_bytes()
                           for name in (b"anna", b"mallory") for number in (1, 2)))


@pytest.mark.lab(servers=6, groups=2, seconds=170)
def test_a_group_that_was_not_waited_for_gets_back_a_volume_since_its_number_has_not_been_given_out(lab):
    def lost_work():
        lab.volume("create", "chip", group=2)
        fresh_client(lab).plain("echo before >chip/f")

    go_back_in_time(lab, lost_work)
    found_again_without_group_2(lab)
    assert is_refused_for_a_silent_group(lab, f"volume create {lab.folder} board --group 1")
    lab.server("4,5,6", "start")
    eventually(lambda: "gone back in time" in lab.logs()["server-4"] + lab.logs()["server-5"] + lab.logs()["server-6"])
    assert "is volume 2" in lab.volume("create", "board", group=1).output
    assert "had lost its name" in lab.volume("create", "chip").output
    assert fresh_client(lab).plain("cat chip/f").output == "before\n"


@pytest.mark.parametrize("others", [0, 32])
@pytest.mark.lab(servers=2, groups=2, seconds=170)
def test_a_volume_is_served_again_though_the_operator_vouched_for_a_disk_that_was_older(lab, others):
    lab.volume("create", "chip", group=1)
    copy_first_disk(lab)
    for number in range(others):
        lab.volume("create", f"lost{number}", group=1)
    lab.volume("create", "board", group=2)
    fresh_client(lab).plain("echo saved >board/f")
    start_first_alone_on_the_copy(lab)
    (data(lab, 1) / "vouch").touch()
    assert is_refused_for_a_silent_group(lab, f"volume create {lab.folder} other --group 1")
    lab.server(2, "start")
    eventually(lambda: "/board" in lab.volumes())
    assert "had lost its name" in lab.volume("create", "board").output
    assert fresh_client(lab).plain("cat board/f").output == "saved\n"


def firewall_for(lab, server):
    """While the file that this returns exists, that server can answer but not dial."""
    wall = lab.scratch / "wall"
    (lab.scratch / "wall.c").write_text(f"""
        #include <errno.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int connect(int socket, const void* address, unsigned size) {{
          return access("{wall}", F_OK) ? syscall(SYS_connect, socket, address, size) : (errno = ENETUNREACH, -1);
        }}""")
    local("cc -shared -fPIC wall.c -o wall.so", lab.scratch)
    (lab.folder / f"server-{server}/environment").write_text(f"LD_PRELOAD={wall}.so\n")
    lab.server(server, "stop"), lab.server(server, "start")
    return wall


@pytest.mark.lab(servers=2, groups=2, seconds=170)
def test_a_group_that_has_yet_to_see_the_newer_table_does_not_vouch_for_an_old_disk(lab):
    wall = firewall_for(lab, 2)
    lab.volume("create", "chip", group=1)
    (ann := fresh_client(lab)).plain("echo old >chip/f")
    copy_first_disk(lab)
    lab.volume("move", "chip", group=2)
    ann.plain("echo saved >chip/f")
    lab.server(2, "pause"), lab.server(1, "kill"), wall.touch()
    local(f"rm -r {data(lab, 1)}; mv copy {data(lab, 1)}", lab.scratch)
    lab.server(1, "start")
    revoke(lab, "eve")
    lab.server(2, "resume"), time.sleep(3), lab.server(2, "pause")
    reader = fresh_client(lab).start_plain("cat chip/f")
    time.sleep(2), wall.unlink(), lab.server(2, "resume")
    assert reader.finish().output == "saved\n"


@pytest.mark.lab(servers=2, groups=2, seconds=170)
def test_a_volume_that_turns_up_while_its_path_is_being_made_again_keeps_it(lab):
    lab.volume("create", "chip", group=1)
    copy_first_disk(lab)
    lab.volume("create", "board", group=2)
    fresh_client(lab).plain("echo saved >board/f")
    start_first_alone_on_the_copy(lab)
    making = lab.adopt(Job(f"{BIN}/ahead volume create {lab.folder} board --group 1", lab.scratch))
    time.sleep(1), lab.server(2, "start")
    if "yet to hear" in making.finish(None).errors:  # the start was slow
        lab.volume("create", "board", group=1)
    assert fresh_client(lab).plain("cat board/f").output == "saved\n"


@pytest.mark.lab(servers=2, groups=2, seconds=170)
def test_a_volume_whose_group_stopped_just_after_it_was_made_keeps_its_path(lab):
    """Group 2 is kept from hearing that the volume was finished, by the death of group 1."""
    lab.volume("create", "chip", group=1)
    copy_first_disk(lab)
    ann = fresh_client(lab)
    ann.plain(f"{BIN}/ahead volume create {lab.folder} board --group 2 && echo saved >board/f && kill -9 {lab.pid('server-1')}")
    lab.server("all", "kill")
    local(f"rm -r {data(lab, 1)}; mv copy {data(lab, 1)}", lab.scratch)
    lab.server("all", "start")
    eventually(lambda: "/board" in ahead(f"volume list {lab.folder}").output)
    ahead(f"volume create {lab.folder} board --group 1", status=None)
    assert fresh_client(lab).plain("cat board/f").output == "saved\n"


@pytest.mark.lab(servers=2, groups=2, seconds=170)
@pytest.mark.parametrize("copied", ["before it was begun", "while it was half made"])
def test_a_volume_with_files_keeps_its_path_though_no_table_says_that_it_was_finished(lab, copied):
    """Group 2 gets its earlier table back, as if it had stopped before it heard."""
    lab.volume("create", "chip", group=1)
    if copied == "before it was begun":
        copy_first_disk(lab)
        lab.volume("create", "other", group=1)  # which waits until group 2 has been heard
    lab.server(2, "stop")
    ahead(f"volume create {lab.folder} board --group 2 --patience 3s", status=1)
    if copied == "while it was half made":
        copy_first_disk(lab)
    lab.server(2, "start")
    table = data(lab, 2) / "volumes/table"
    half_made = eventually(lambda: b"board" in (saved := table.read_bytes()) and saved)
    lab.volume("create", "board", group=2)
    fresh_client(lab).plain("echo saved >board/f")
    lab.server("all", "kill")
    table.write_bytes(half_made)
    local(f"rm -r {data(lab, 1)}; mv copy {data(lab, 1)}", lab.scratch)
    lab.server("all", "start")
    eventually(lambda: lab.volumes().get("/board", {}).get("sequencer"))
    if copied == "before it was begun":
        eventually(lambda: b"board" in (data(lab, 1) / "volumes/table").read_bytes())
        lab.volume("create", "later", group=1)  # which waits until group 1 has that table for good
        lab.server(2, "stop")
        assert "may have files" in ahead(f"volume create {lab.folder} board --group 1 --patience 3s", status=1).errors
        lab.server(2, "start")
    assert "had lost its name" in lab.volume("create", "board", group=1).output
    assert fresh_client(lab).plain("cat board/f").output == "saved\n"


@pytest.mark.lab(servers=2, groups=2, seconds=170)
def test_a_volume_that_was_only_begun_in_a_lost_time_does_not_stop_the_backups(lab):
    lab.volume("create", "chip", group=1)
    copy_first_disk(lab)
    lab.volume("create", "other", group=2)  # which waits until group 2 has been heard
    lab.server(2, "stop")
    ahead(f"volume create {lab.folder} board --group 2 --patience 3s", status=1)
    lab.server(2, "start")
    start_first_alone_on_the_copy(lab)
    revoke(lab, "eve")
    lab.server(2, "start")
    eventually(lambda: b"board" in (data(lab, 1) / "volumes/table").read_bytes())
    lab.volume("create", "other")
    ahead(f"backup {lab.folder} file", lab.scratch)


@pytest.mark.lab(servers=2, groups=2)
def test_a_volumes_group_has_heard_that_it_is_finished_when_the_command_ends(lab):
    """Group 1 is lost at once. A restore gives names only to volumes that were finished."""
    ahead(f"backup {lab.folder} file", lab.scratch)
    local(f"{BIN}/ahead volume create {lab.folder} board --group 2 && kill -9 {lab.pid('server-1')}")
    lab.server(1, "wipe")
    (data(lab, 1) / "found").touch()
    lab.server(1, "start")
    ahead(f"restore {lab.folder} file", lab.scratch)
    assert fresh_client(lab).plain("ls").output == "board\n"
