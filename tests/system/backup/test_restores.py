"""Restores into a new cluster, and restores that are interrupted."""
import itertools
import re

import pytest
from harness import BIN, Job, Lab, ahead, eventually, local
from harness.rigs.operator import ACROSS_VOLUMES, ends_within


@pytest.mark.lab(servers=3, seconds=115)
def test_a_restore_does_not_revoke_the_new_clusters_own_servers(lab):
    """A server's serial number is just its number, so the revocation of a removed one must not be repeated under another authority. The
    others would refuse that server for good, and a job that uses two volumes would never end."""
    lab.volume("create", "chip")
    lab.client("ann").plain("echo a >a; echo b >chip/b")
    ahead(f"backup {lab.folder} control", lab.scratch)
    ahead(f"cluster remove {lab.folder} 2")
    ahead(f"backup {lab.folder} file", lab.scratch)
    lab.server("all", "kill")
    for backup in "control", "file":
        with Lab(servers=3) as new:
            ahead(f"restore {new.folder} {backup}", lab.scratch)
            for _ in range(15):  # until server 2 is the sequencer of just one of the two volumes
                if ((leader := new.leader()) == 2) != (new.leader("chip") == 2):
                    break
                new.server(leader, "kill")
                new.leader()
                new.server(leader, "start")
            job = new.client("ann").start(ACROSS_VOLUMES)
            assert ends_within(job, 20), (backup, re.findall(".*revoked.*", "".join(new.logs().values()))[-1:])
            assert job.finish().output == "a\nb\n"


@pytest.mark.lab(servers=2, groups=2, seconds=115)
def test_an_interrupted_restore_goes_on_below_a_volume_that_holds_only_volumes(lab):
    """A volume that holds only other volumes looks empty until the first of them has its name, but is pinned before that, and cannot be
    filled again."""
    lab.volume("create", "projects", group=1)
    lab.volume("create", "projects/chip", group=2)
    lab.client("ann").plain("echo kept >projects/chip/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=2, groups=2) as new:
        new.server(2, "stop")
        ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1)
        new.server(2, "start")
        ahead(f"restore {new.folder} file", lab.scratch)
        assert new.client("ann").plain("cat projects/chip/f").output == "kept\n"


@pytest.mark.lab(servers=2, groups=2, seconds=115)
def test_a_resumed_restore_does_not_pass_over_a_volume_that_it_never_filled(lab):
    """Somebody makes a later volume while the restore is interrupted, so that its users can start. That it is not empty does not show that
    it has been restored."""
    lab.volume("create", "board", group=2)
    lab.volume("create", "chip", group=1)
    lab.client("ann").plain("echo kept | tee board/f chip/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=2, groups=2) as new:
        new.server(2, "stop")
        ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1)
        new.volume("create", "chip", group=1)
        ann = new.client("ann")
        ann.plain("touch chip/notes")
        new.server(2, "start")
        restore = ahead(f"restore {new.folder} file", lab.scratch, status=None)
        if restore.status == 0:
            assert ann.plain("cat board/f chip/f", status=None).output == "kept\n" * 2, restore.output + restore.errors


PICTURE = "find . -printf '%p %y %m %U:%G %n %s %T@ %l\\n' | sort; cat $(find . -type f | sort) | sha256sum"


@pytest.mark.lab(seconds=115)
def test_a_restore_that_is_killed_again_and_again_leaves_every_name_and_time_right(lab):
    """Each run gets one more message out than the one before, until one comes to its end."""
    client = lab.client("ann", user="0:0")
    client.plain("mkdir teams")
    for path in "projects", "projects/chip", "teams/empty":
        lab.volume("create", path)
    client.plain("""for top in . projects/chip; do
                        mkdir $top/.ahead-restore; echo a >$top/.ahead-restore/saved-1; echo b >$top/.ahead-restore.old; echo c >$top/.snapshot
                    done; touch -d 2001-02-03 . teams projects projects/chip teams/empty""")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab() as new:
        restored, wanted = new.client("ann", user="0:0"), client.plain(PICTURE).output
        for calls in itertools.count(1):
            run = local(f"strace -f -o /dev/null -e trace=sendto,sendmsg -e inject=sendto,sendmsg:signal=KILL:when={calls} "
                        f"{BIN}/ahead restore {new.folder} file; exit $?", lab.scratch, status=None)
            if run.status != 137:
                break
        assert calls > 10 and (run.status == 0 or "the share is not empty" in run.errors), run.errors  # killed after its last change
        assert restored.plain(PICTURE).output == wanted
        assert set(new.volumes()) == set(lab.volumes())


@pytest.mark.lab(servers=2, groups=2, seconds=115)
def test_an_occupied_volume_holds_up_no_other_and_is_restored_once_it_is_cleared(lab):
    for path, group in ("board", 2), ("chip", 1), ("tools", 1):
        lab.volume("create", path, group=group)
    lab.client("ann").plain("echo kept | tee {board,chip,tools}/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=2, groups=2) as new:
        new.server(2, "stop")
        ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1)
        ann = new.client("ann")
        ann.plain("mkdir chip; touch chip/notes")
        new.server(2, "start")
        assert "/chip" in ahead(f"restore {new.folder} file", lab.scratch, status=1).errors
        ann.plain("mv chip/notes .; rm tools/f")
        ahead(f"restore {new.folder} file", lab.scratch)
        assert ann.plain("cat board/f chip/f; ls -A . tools").output.split() == "kept kept .: board chip notes tools tools:".split()


def test_a_users_snapshot_folder_gets_a_free_name_where_snapshots_have_taken_its_own(lab):
    lab.client("ann").plain("echo a >.snapshot; echo b >.snapshot.old")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab() as new:
        ahead(f"snapshot create {new.folder} / empty")
        ahead(f"restore {new.folder} file", lab.scratch)
        assert new.client("ann").plain("cat .snapshot.old-2 .snapshot.old").output == "a\nb\n"


@pytest.mark.parametrize("brings_one_forward", [False, True], ids=["resumed-at-once", "urgent-volume-first"])
def test_an_interrupted_restore_ends_though_a_volume_was_asked_for_meanwhile(lab, brings_one_forward):
    """The volume would pin the share's root, whose mode the restore's last batch then could not change."""
    lab.volume("create", "chip")
    lab.client("ann", user="0:0").plain("echo a >chip/a; head -c 200M /dev/urandom >big")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab() as new:
        root = new.client("root", user="0:0")
        # It stands still at its thousandth message, by when it has sent under a third of the large file.
        halt = "strace -o /dev/null -e trace=sendto,sendmsg -e inject=sendto,sendmsg:signal=STOP:when=1000"
        restore = lab.adopt(Job(f"exec {halt} {BIN}/ahead restore {new.folder} file", lab.scratch))
        eventually((root.mount / ".ahead-restore").exists)
        restore.kill()
        assert restore.finish(None).status != 0
        if brings_one_forward:
            assert "half restored" in ahead(f"restore {new.folder} file --volume chip", lab.scratch, status=1).errors
            assert "half restored" in ahead(f"volume create {new.folder} other", status=1).errors
        ahead(f"restore {new.folder} file", lab.scratch)
        assert new.client("bob", user="1002:1002").plain("cat chip/a; ls -A").output == "a\nbig\nchip\n"


@pytest.mark.parametrize("mode", [700, 755])
@pytest.mark.parametrize("command", ["restoring", "cloning"])
def test_a_folder_that_a_user_has_given_the_name_of_an_unfinished_copy_is_not_deleted(lab, command, mode):
    """Whoever may write to a folder may rename what is in it, though not empty it."""
    root = lab.client("root", user="0:0")
    root.plain(f"mkdir -m 777 w w/f source; mkdir -m {mode} w/records; echo precious >w/records/log")
    ahead(f"backup {lab.folder} file", lab.scratch)
    lab.client("eve", user="1003:1003").plain(f"rmdir w/f; mv w/records w/.f.{command}")
    words = f"restore {lab.folder} {lab.scratch}/file --path w/f" if command == "restoring" else "clone source w/f"
    refusal = "is in the way" + ": remove it if an interrupted clone left it" * (command == "cloning")
    assert refusal in ahead(words, root.mount, status=1).errors
    assert root.plain(f"cat w/.f.{command}/log").output == "precious\n"
