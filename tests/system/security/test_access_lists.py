"""Access lists (ACLs) with stock clients and tools. test_random_access_lists.py compares their rules with local disk's."""
import os
import subprocess

import pytest
from harness import Lab, ahead, eventually, local
from harness.rigs import ldap as ldap_rig
from harness.rigs.host import Login
from harness.rigs.ldap import ALICE as MEMBER, PROJECT
from harness.rigs.program import ASK, ask

directory = ldap_rig.directory
ALICE, BOB, CAROL = "1001:500", "1002:1002", "1003:500"
ON_THE_MOUNT_AND_IN_A_JOB = pytest.mark.parametrize("start", ["start_plain", "start"])
WITH_AND_WITHOUT_LEASES = pytest.mark.parametrize("leases",
                                                  [pytest.param(on, marks=pytest.mark.lab(leases=on)) for on in (False, True)])
# The owning group may do nothing with `granted`, and bob nothing with `denied`.
TREE = """umask 022; mkdir -p tree/{team,plain}; cd tree; echo secret | tee granted denied plain/f >team/old
          mkfifo pipe; ln -s granted link; chmod 600 granted; setfacl -m u:1002:rw granted pipe; setfacl -m u:1002:- denied
          setfacl -m u:1002:rx,d:u:1002:rwx,d:o::- team; mkdir team/new; echo new >team/new/f; setfacl -d -m g::rwx plain"""
DESCRIBE = "find . ! -type l | LC_ALL=C sort | xargs getfacl -n | grep -v '^# \\(owner\\|group\\)'"
READ = 'open("project/deep/file").read().strip()'


def people(lab, *users, **options):
    root = lab.client("root", user="0:0")
    root.plain("chmod 1777 .")
    return root, *(lab.client(f"user{user[:4]}", user=user, **options) for user in users)


def reads(client, path):
    """On the mount and in a job, which must agree."""
    on_mount, in_job = (run(f"cat {path}", status=None) for run in (client.plain, client.run))
    assert (on_mount.status, on_mount.errors) == (in_job.status, in_job.errors)
    assert on_mount.status == 0 or "Permission denied" in on_mount.errors
    return on_mount.status == 0


@pytest.fixture
def expected(lab):
    local(TREE, lab.scratch)
    return local(DESCRIBE, lab.scratch / "tree").output


@ON_THE_MOUNT_AND_IN_A_JOB
def test_the_usual_tools_copy_lists_in_and_out(lab, expected, start):
    _, alice, bob, carol = people(lab, ALICE, BOB, CAROL)
    tree = lab.scratch / "tree"
    getattr(alice, start)(f"""cp -a --no-preserve=owner {tree} cp; rsync -aA --no-o --no-g {tree}/ rsync
        mkdir tar; tar --acls -C {tree} -c . | tar --acls --no-same-owner -xpC tar
        cp -a --no-preserve=owner cp {tree}.back""").finish()
    assert local(DESCRIBE, f"{tree}.back").output == expected
    for copy in "cp", "rsync", "tar":
        assert getattr(alice, start)(DESCRIBE, cwd=copy).finish().output == expected
        assert [reads(user, f"{copy}/granted") for user in (bob, carol)] == [True, False]
        assert [reads(user, f"{copy}/denied") for user in (bob, carol)] == [False, True]


def test_a_job_sets_and_reads_lists_without_waiting(lab):
    _, alice = people(lab, ALICE, rtt="10ms")
    alice.plain(TREE)
    job = alice.run("cd tree; ls -lR; getfacl -R .; cp -p granted plain/f team/new; setfacl -b denied")
    assert "user:1002:rw-" in job.output and "extended attributes" not in job.stats["waits"]
    assert job.stats["rollbacks"] == 0


@WITH_AND_WITHOUT_LEASES
@ON_THE_MOUNT_AND_IN_A_JOB
@pytest.mark.parametrize("subject", ["project", "project/deep/file"])
def test_a_colleagues_setfacl_holds_from_the_moment_that_it_returns(lab, leases, start, subject):
    """The mode never changes, and bob's cache has all that he needs."""
    _, alice, bob = people(lab, ALICE, BOB, rtt="20ms")
    alice.plain(f"umask 022; mkdir -p project/deep; echo notes >project/deep/file; setfacl -m u:1002:rx,m::rx {subject}")
    reader = getattr(bob, start)(ASK, stdin=subprocess.PIPE)
    for rights, answer in [("rx", "notes"), ("-", "EACCES")] * 3:
        alice.plain(f"setfacl -n -m u:1002:{rights} {subject}")
        assert [ask(reader, READ) for _ in range(8)] == [answer] * 8


def test_a_job_that_has_guessed_no_default_list_makes_its_files_again(lab):
    _, alice, bob = people(lab, ALICE, BOB)
    alice.plain("mkdir -m 777 drop")
    job = bob.start("umask 077; ls drop; echo ready; read; echo x >drop/f; mkdir drop/d; stat -c %a drop/{f,d}",
                    stdin=subprocess.PIPE)
    job.read_line()
    bob.link("--cut")
    alice.plain("setfacl -d -m u:1001:rwx,o::- drop")
    job.tell()
    bob.link("--heal")
    assert job.finish().output == "660\n770\n" and reads(alice, "drop/f")


@pytest.mark.lab(settings=['directory_refresh = "400ms"'])
@WITH_AND_WITHOUT_LEASES
@ON_THE_MOUNT_AND_IN_A_JOB
def test_a_named_group_counts_as_soon_as_the_user_joins_or_leaves_it(lab, directory, leases, start):
    """No inode changes, so no version tells the client that what it was granted is out of date."""
    root = lab.client("owner", user="0:0")
    root.plain(f"""umask 022; mkdir lists; cd lists; echo notes | tee granted >denied; chmod 600 granted
                   setfacl -m g:{PROJECT}:r granted; setfacl -m g:{PROJECT}:- denied""")
    alice = lab.client("alice", user=f"{MEMBER}:{MEMBER}+directory")
    program = getattr(alice, start)(ASK, stdin=subprocess.PIPE)
    for change, is_member in ("add", True), ("delete", False), ("add", True):
        directory.project(change)
        eventually(lambda: ask(program, 'os.access("project/file", os.R_OK)') == str(is_member))
        for _ in range(4):
            assert ask(program, 'os.access("lists/granted", os.R_OK)') == str(is_member)
            assert ask(program, 'open("lists/denied").read().strip()') == ("EACCES" if is_member else "notes")


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("set_in", ["plain", "run"])
def test_a_list_on_a_folder_above_a_volume_holds_in_that_volume(lab, set_in):
    root, bob, carol = people(lab, BOB, CAROL)
    root.plain("mkdir -m 750 teams; chgrp 500 teams; setfacl -m u:1002:rx,g::- teams")
    lab.volume("create", "teams/chip", group=2)
    root.plain("umask 022; chmod 755 teams/chip; echo a >teams/chip/f")
    by_number = f".ahead-inodes/{(root.mount / 'teams/chip/f').stat().st_ino}"
    for change, allowed in [("true", [True, False]), ("setfacl -m u:1002:-,u:1003:rx teams", [False, True]),
                            ("chmod 700 teams", [False, False]), ("chmod 755 teams", [False, True]),
                            ("setfacl -b teams", [True, False])]:
        getattr(root, set_in)(change)
        assert [reads(user, "teams/chip/f") for user in (bob, carol)] == allowed, change
        assert [user.plain(f"cat {by_number}", status=None).status == 0 for user in (bob, carol)] == allowed, change
    ahead(f"fsck {lab.folder}")


def test_a_snapshot_keeps_lists_and_heeds_todays(lab, expected):
    root, bob = people(lab, BOB)
    root.plain(f"{TREE}; echo x | tee ../later >../removed")
    ahead(f"snapshot create {lab.folder} / then")
    assert all(reads(bob, f".snapshot/then/{name}") for name in ("tree/granted", "later", "removed"))
    root.plain("setfacl -b tree/denied; setfacl -m u:1002:- later removed; rm removed")
    assert root.plain(DESCRIBE, cwd=".snapshot/then/tree").output == expected
    for name in "tree/denied", "later", "removed":
        assert bob.plain(f"cat .snapshot/then/{name}", status=1).output == ""
    assert "Read-only" in root.plain("setfacl -b .snapshot/then/tree/denied", status=1).errors


def test_clones_backups_imports_and_exports_keep_lists_and_inherit_none(lab, expected):
    root, = people(lab)
    root.plain("mkdir into; setfacl -d -m u:4242:rwx into; setfacl -m u:4242:x .")
    local("mkdir out; setfacl -d -m u:4242:rwx out", lab.scratch)
    into, backup = root.mount / "into", lab.scratch / "backup"
    # `ahead import` leaves a folder that was there, or that it has made on the way, as it is.
    local("mkdir whole; cp -a tree whole", lab.scratch)
    assert ahead(f"import whole {into}", lab.scratch).errors == ""
    assert "copied 0 B" in ahead(f"import whole {into}", lab.scratch).output
    ahead(f"clone {into}/tree {into}/clone")
    ahead(f"export {into} out", lab.scratch)
    ahead(f"backup {lab.folder} {backup}")
    ahead(f"restore {lab.folder} {backup} --path into/tree --to into/restored")
    for copy in into / "tree", into / "clone", into / "restored", lab.scratch / "out/tree":
        assert local(DESCRIBE, copy).output == expected, copy
    assert backup.read_bytes().startswith(b"AheadFS backup, format 4\n")  # which a release without lists refuses
    with Lab() as new:
        ahead(f"restore {new.folder} {backup}")
        ahead(f"fsck {new.folder}")
        client = new.client("root", user="0:0")
        assert client.plain(DESCRIBE, cwd="into/tree").output == expected
        assert client.plain("getfacl -n . into").output == root.plain("getfacl -n . into").output


@pytest.mark.lab(servers=2, groups=2)
def test_lists_on_and_above_a_volumes_root_outlast_a_move_and_a_restore(lab):
    root, = people(lab)
    root.plain("mkdir -m 755 teams; setfacl -m u:1002:-,d:u:1002:r teams")
    lab.volume("create", "teams/chip", group=2)
    root.plain("chmod 755 teams/chip; setfacl -m u:1003:-,d:u:1004:rwx teams/chip; echo a >teams/chip/f")
    describe = "getfacl -Rn teams"
    before = root.plain(describe).output
    lab.volume("move", "teams/chip", group=1)
    assert lab.client("later", user="0:0").plain(describe).output == before
    ahead(f"backup {lab.folder} backup", lab.scratch)
    with Lab() as new:
        ahead(f"restore {new.folder} backup", lab.scratch)
        assert new.client("root", user="0:0").plain(describe).output == before
        readers = [new.client(f"user{uid}", user=f"{uid}:{uid}") for uid in (1002, 1003, 1004)]
        assert [reads(reader, "teams/chip/f") for reader in readers] == [False, False, True]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can start a shared host")
def test_each_user_of_a_shared_host_is_judged_by_the_list(lab):
    root, = people(lab)
    root.plain(TREE)
    host = lab.shared_host("host")
    cases = (1002, "granted", True), (1003, "granted", False), (1003, "denied", True), (1002, "denied", False)
    for uid, name, is_allowed in cases * 2:
        read = Login(host, uid).plain(f"cat tree/{name}", status=None)
        assert (read.output == "secret\n") == is_allowed and ("Permission denied" in read.errors) != is_allowed, read.errors


def test_a_second_import_narrows_a_list_freely_and_widens_one_only_if_told(lab, expected):
    root, bob = people(lab, BOB)
    again = f"import tree {root.mount}/tree"
    ahead(again, lab.scratch)
    local("cd tree; setfacl -m u:1002:- plain team/old", lab.scratch)
    assert "attributes differ" in ahead(f"{again} --verify-only", lab.scratch, status=1).errors
    ahead(again, lab.scratch)
    assert not reads(bob, "tree/plain/f") and not reads(bob, "tree/team/old")
    local("setfacl -b tree/denied", lab.scratch)
    assert "would let more people in" in ahead(again, lab.scratch, status=1).errors and not reads(bob, "tree/denied")
    ahead(f"{again} --overwrite", lab.scratch)
    assert reads(bob, "tree/denied")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can choose any group")
def test_an_import_that_cannot_keep_a_group_lets_neither_that_one_nor_the_new_one_gain(lab):
    _, alice = people(lab, ALICE)
    local("""umask 022; mkdir -p tree/team; cd tree; touch listed shuts_out; chgrp 77 *; chmod 604 shuts_out; chmod 664 listed
             setfacl -m u:5:rw listed; setfacl -d -m g::rwx,o::- team""", lab.scratch)
    ahead(f"import tree {alice.mount}/tree", lab.scratch)
    assert alice.plain("getfacl -cn listed shuts_out; getfacl -cd team", cwd="tree").output.split() == """
        user::rw- user:5:rw- group::r-- mask::rw- other::r--
        user::rw- group::--- other::---
        user::rwx group::--- other::---""".split()


def test_a_list_that_is_too_long_is_refused_and_an_import_narrows_the_mode_instead(lab):
    root, = people(lab)
    many = ",".join(f"u:{2000 + index}:{'r' if index else '-'}" for index in range(125))
    local(f"umask 022; mkdir tree; echo secret >tree/f; setfacl -m {many} tree/f", lab.scratch)
    errors = ahead(f"import tree {root.mount}", lab.scratch).errors
    assert "Left out access lists (ACLs), which the share cannot hold: 1" in errors
    assert root.plain("stat -c %a f").output == "600\n"
    for run in root.plain, root.run:
        assert "No space left" in run(f"setfacl -m {many} f", status=1).errors
    root.plain(f"setfacl -m {many.split(',', 1)[1]} f")
