"""Two servers of three are destroyed, the third loses power, and the group is founded again on it."""
import os
import shutil

import pytest
from harness import ahead, eventually
from harness.rigs.cluster import admit_users, await_spare, data, fresh_client, log

pytestmark = pytest.mark.lab(servers=3)


def leave_the_word(lab, recipe="found-again"):
    """`found` is for a script that deletes the folder `cluster`."""
    for number in 1, 2, 3:
        if recipe == "found":
            shutil.rmtree(data(lab, number) / "cluster", ignore_errors=True)
        (data(lab, number) / recipe).touch()


def save_with_server_3_and_lose_the_rest(lab, work):
    """With server 2 down, whatever is saved is on server 3's disk. Returns what the work printed."""
    await_spare(lab.folder, 1)
    lab.server(2, "stop")
    ann = lab.client("ann")
    output = ann.plain(work).output
    lab.server("1,3", "kill"), ann.daemon("kill")
    lab.server("1,2", "wipe")
    return output


def start(lab):
    lab.server("all", "start")
    admit_users(lab)


@pytest.mark.parametrize("recipe", ["found-again", "found"])
def test_every_saved_write_that_the_survivor_had_comes_back(lab, recipe):
    """P12, P63. Small writes are in etcd's files, and large ones beside them. The very last is one that the survivor's member
    may not yet know to be committed."""
    lab.volume("create", "a"), lab.volume("create", "b")
    look = "cksum large middling log a/* b/*"
    saved = save_with_server_3_and_lose_the_rest(lab, f"""
        for folder in . a; do head -c 3M /dev/urandom >$folder/large; head -c 70K /dev/urandom >$folder/middling; done
        for i in $(seq 50); do echo $i | tee -a log a/log b/log >/dev/null; done; {look}; echo last >last""")
    leave_the_word(lab, recipe)
    start(lab)
    assert fresh_client(lab).plain(f"{look}; cat last; echo more >>a/log").output == saved + "last\n"
    assert "what the group saved after that is missing" in log(lab, 3)
    await_spare(lab.folder, 1), ahead(f"fsck {lab.folder}")


@pytest.mark.parametrize("trouble", ["not mounted", "damaged"])
def test_a_survivor_that_cannot_read_its_log_waits_for_it(lab, trouble):
    save_with_server_3_and_lose_the_rest(lab, "echo saved >f")
    shutil.rmtree(data(lab, 3) / "log-links")  # as if the member had a disk of its own
    member = data(lab, 3) / "cluster/etcd"
    shutil.copytree(member / "member/snap", lab.scratch / "snap")
    if trouble == "damaged":
        os.truncate(member / "member/snap/db", 8192)
    else:
        (member / "member").rename(lab.scratch / "member")
    leave_the_word(lab)
    assert "log-is-lost" in ahead(f"server --config {lab.folder}/server-3/server.toml", status=1).errors
    if trouble == "damaged":
        shutil.copy(lab.scratch / "snap/db", member / "member/snap/db")
    else:
        (lab.scratch / "member").rename(member / "member")
    start(lab)
    assert fresh_client(lab).plain("cat f").output == "saved\n"


def test_a_survivor_goes_on_without_its_log_at_the_operators_word(lab):
    fresh_client(lab).plain("echo flushed >f")
    await_spare(lab.folder, 1)
    lab.server(2, "stop"), fresh_client(lab).plain("echo later >g"), lab.server("1,3", "stop")
    lab.server("2,3", "wipe")
    for part in "log-links", "cluster/etcd":
        shutil.rmtree(data(lab, 1) / part)
    leave_the_word(lab), (data(lab, 1) / "log-is-lost").touch()
    start(lab)
    assert fresh_client(lab).plain("cat f").output == "flushed\n"
    assert not (data(lab, 1) / "log-is-lost").exists()


def test_a_survivor_says_which_volume_lacks_the_content_of_a_saved_write(lab):
    """The other two may have been the majority that held it. What came before it is recovered, and so are other volumes."""
    lab.volume("create", "a")
    save_with_server_3_and_lose_the_rest(lab, "echo early >a/f; head -c 1M /dev/urandom >a/large; echo late >g")
    shutil.rmtree(data(lab, 3) / "volumes/volume-1-0/cluster/parcels")
    leave_the_word(lab)
    start(lab)
    assert fresh_client(lab).plain("cat a/f g").output == "early\nlate\n"
    assert "volume-1-0/store lacks the last" in log(lab, 3)
    ahead(f"fsck {lab.folder}")


def test_a_server_that_is_told_by_mistake_rejoins_a_group_that_works(lab):
    """P62."""
    ann = lab.client("ann")
    await_spare(lab.folder, 1)
    ann.plain("for i in $(seq 20); do echo $i >>log; done")
    lab.server(3, "kill")
    ann.plain("echo later >f")
    (data(lab, 3) / "found-again").touch()
    lab.server(3, "start")
    eventually(lambda: "it has caught up, and votes" in log(lab, 3), seconds=60)
    assert ann.plain("cat f; wc -l <log").output == "later\n20\n"
    await_spare(lab.folder, 1), ahead(f"fsck {lab.folder}")
