"""Stock clients at the walls between users: what they must not reach, and what must keep working."""
import pytest
from harness import ahead, eventually

ALICE, BOB = "1001:1001:500", "1002:1002"
ON_THE_MOUNT_AND_IN_A_JOB = pytest.mark.parametrize("start", ["start_plain", "start"])


def two_users(lab):
    lab.client("root", user="0:0").plain("chmod 1777 .")
    return lab.client("alice", user=ALICE), lab.client("bob", user=BOB)


def pausing(lab, before, after):
    """A script that stops between its two parts until the returned function lets it go on."""
    go = lab.scratch / "go"
    return f"set -e; {before}; echo paused >&2; until [ -e {go} ]; do sleep 0.05; done; {after}", go.touch


def restart_the_server(lab):
    """Its clients' new connections have looked nothing up."""
    lab.server("all", "kill")
    lab.server("all", "start")


def test_a_former_member_reads_nothing_by_number(lab):
    lab.client("root", user="0:0").plain("chmod 755 .; mkdir project; chgrp 500 project; chmod 2770 project")
    alice, bob = lab.client("alice", user=ALICE), lab.client("bob", user="1002:1002:500")
    folder, file = bob.plain("umask 002; cd project; mkdir rtl; echo draft >rtl/top.v; stat -c %i rtl rtl/top.v").output.split()
    ahead(f"user revoke {lab.folder} bob")
    bob = lab.client("bob-again", user=BOB)
    alice.plain("umask 002; cd project/rtl; echo secret >top.v; echo secret >new.v")
    for attempt in f"cat {file}", f"ls {folder}", f"cat {folder}/new.v", f"echo x >>{file}", f"mv {folder}/new.v ../":
        for run in bob.plain, bob.run:
            refused = run(attempt.replace(file, f".ahead-inodes/{file}").replace(folder, f".ahead-inodes/{folder}"), status=None)
            assert refused.status != 0 and refused.output == "", attempt
    assert alice.plain("cat project/rtl/*").output == "secret\n" * 2


def test_numbers_find_nothing_that_is_unlisted_or_removed_and_closed(lab):
    alice, bob = two_users(lab)
    numbers = alice.plain("""umask 022; mkdir -m 711 drop; mkdir drop/k3j9; echo secret >drop/k3j9/a; echo secret >removed
                             stat -c %i drop/k3j9 drop/k3j9/a removed""").output.split()
    bob.plain("cat removed")
    alice.plain("rm removed")
    for number in numbers:
        bob.plain(f"stat .ahead-inodes/{number}", status=1)


@ON_THE_MOUNT_AND_IN_A_JOB
def test_work_below_an_unlisted_name_goes_on_after_a_reconnect(lab, start):
    alice, bob = two_users(lab)
    alice.plain("mkdir -m 711 drop; mkdir -m 777 drop/k3j9; head -c 3M /dev/urandom >drop/k3j9/large")
    script, go_on = pausing(lab, "cd drop/k3j9; exec 3>made 4<>temporary; rm temporary",
                            "echo one >&4; echo two >&3; cat made /dev/fd/4 later; cksum large; ls")
    job = getattr(bob, start)(script)
    eventually(lambda: "paused" in job.errors)
    restart_the_server(lab)
    expected = alice.plain("cd drop/k3j9; echo three >later; cksum large").output
    go_on()
    assert job.finish().output == f"two\none\nthree\n{expected}large\nlater\nmade\n"


@ON_THE_MOUNT_AND_IN_A_JOB
def test_a_colleagues_open_file_outlasts_its_removal_and_a_reconnect(lab, start):
    alice, bob = two_users(lab)
    expected = alice.plain("umask 0; head -c 3M /dev/urandom >tool; touch log; cksum <tool").output
    script, go_on = pausing(lab, "exec 3<tool 4<>log", "cksum <&3; echo written >&4; cat /dev/fd/4")
    job = getattr(bob, start)(script)
    eventually(lambda: "paused" in job.errors)
    alice.plain("rm tool log")
    restart_the_server(lab)
    go_on()
    assert job.finish().output == expected + "written\n"


@pytest.mark.lab(settings=['orphan_grace = "2s"'])
def test_a_colleagues_open_file_is_kept_beyond_the_grace_period(lab):
    alice, bob = two_users(lab)
    closed = alice.plain("umask 0; touch log closed; stat -c %i closed").output.strip()
    script, go_on = pausing(lab, "exec 4<>log", "echo written >&4; cat /dev/fd/4")
    job = bob.start_plain(script)
    eventually(lambda: "paused" in job.errors)
    alice.plain("rm log; sleep 2; rm closed")
    eventually(lambda: alice.plain(f"test -e .ahead-inodes/{closed}", status=None).status != 0)
    go_on()
    assert job.finish().output == "written\n"


@pytest.mark.lab(servers=3, settings=["spread_above = 0"])
def test_followers_serve_what_is_below_an_unlisted_name(lab):
    alice, bob = two_users(lab)
    alice.plain("mkdir -m 711 drop; mkdir drop/k3j9")
    script, go_on = pausing(lab, "cd drop/k3j9", "cksum */*")
    job = bob.start(script)
    eventually(lambda: "paused" in job.errors)
    restart_the_server(lab)
    expected = alice.plain("cd drop/k3j9; mkdir a b; head -c 3M /dev/urandom >a/large; echo x >b/small; cksum */*").output
    go_on()
    assert job.finish().output == expected


@ON_THE_MOUNT_AND_IN_A_JOB
def test_a_drop_box_takes_files(lab, start):
    alice, bob = two_users(lab)
    alice.plain("mkdir -m 733 inbox")
    getattr(bob, start)("echo one >inbox/a; echo two >b; mv b inbox; echo three >>inbox/b; chmod 644 inbox/a inbox/b").finish()
    assert alice.plain("cat inbox/*").output == "one\ntwo\nthree\n"


def test_closing_ones_own_folder_leaves_ones_open_files_open(lab):
    _, bob = two_users(lab)
    assert bob.plain("mkdir d; exec 3>d/f; chmod 0 d; echo x >&3; exec 3>&-; chmod 700 d; cat d/f").output == "x\n"
