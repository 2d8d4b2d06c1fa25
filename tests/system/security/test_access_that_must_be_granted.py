"""Users are given what is theirs."""
import os
import shutil
import signal
import subprocess
import time

import pytest
from harness import BIN, PYTHON, Job, ahead, eventually, local
from harness.rigs import ldap as ldap_rig, rights as rights_rig
from harness.rigs.host import Login
from harness.rigs.ldap import ALICE, PROJECT
from harness.rigs.program import ASK, ask
from harness.rigs.rights import UNLISTED_OR_NOT

root = rights_rig.root
directory = ldap_rig.directory
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="gives files away")


@needs_root
@UNLISTED_OR_NOT
def test_a_user_reads_their_own_file_in_a_snapshot_after_moving_it_to_a_new_home(lab, root, mode):
    """P80, P89; snapshots.md asks only that they "be able to get to where it is now", and says that an owner can always read
    their own. A user moves their file into their new home, which lies in a folder of mode 0711. Every older snapshot of it then
    gives EACCES.

    Reach::is_open_today() wants the snapshot to show each unlisted name on the way, and ignores the connection's handles."""
    root.plain(f"umask 022; mkdir -m {mode} home; mkdir -p old/ann; echo mine >old/ann/file; chown -R 1001 old/ann")
    ahead(f"snapshot create {lab.folder} / then")
    root.plain("mkdir home/ann; chown 1001 home/ann")
    ann = lab.client("ann", user="1001:1001")
    assert ann.plain("mv old/ann/file home/ann; cat home/ann/file .snapshot/then/old/ann/file").output == "mine\nmine\n"


@needs_root
@pytest.mark.lab(settings=['directory_refresh = "400ms"'])
@pytest.mark.parametrize("was_there", [False, True], ids=["first_call", "control"])
def test_a_user_of_a_shared_host_waits_for_a_directory_that_hangs(lab, directory, was_there):
    """P91: while the directory is down nobody gets EACCES. A user whose first call on a shared host comes while LDAP hangs gets
    EACCES at once, for every file, as each user does after a restart of that host. One who has been there before waits.

    ConnectionHandler::on_identity() sets is_unknown_user for every failure, a timeout too, and Link::on_refusal() then gives
    up."""
    directory.project("add")
    host = lab.shared_host("farm", policy="host")
    alice = Login(host, ALICE, PROJECT)
    if was_there:
        alice.plain("ls")
    os.kill(directory.slapd.process.pid, signal.SIGSTOP)
    time.sleep(2)
    reader = lab.adopt(Job(f"cat {host.mount}/project/file", "/", alice.become))
    time.sleep(3)
    os.kill(directory.slapd.process.pid, signal.SIGCONT)
    assert reader.finish(timeout=60).output == "plans\n"


@needs_root
@pytest.mark.parametrize("before", ["ls -l", "ls"], ids=["met", "control"])
def test_renewed_credentials_open_a_volume_to_every_user_of_a_shared_host(lab, root, before):
    """P95, P89; install.md says that a running daemon uses new credentials from its next connection. A host is given a further
    volume. Users who have ever met that volume, even by `ls -l` of the folder above, get EACCES there until the daemon is
    restarted. Others do not.

    Link::on_refusal() stops the link for good when it is barred, and Router::link() keeps the stopped one."""
    lab.volume("create", "open"), lab.volume("create", "further")
    root.plain("echo text >further/file")
    host = lab.shared_host("farm", policy="host;volumes=1;local-users")
    Login(host, 4201).plain(before, status=None)
    old = int(local(f"openssl x509 -noout -serial -in {host.folder}/credentials/cert.pem").output.split("=")[1], 16)
    ahead(f"host add {lab.folder} farm --local-users --volumes 1,2 --out renewed", lab.scratch)
    shutil.copytree(lab.scratch / "renewed/credentials", host.folder / "credentials", dirs_exist_ok=True)
    ahead(f"user revoke {lab.folder} {old} --unlisted")
    assert Login(host, 4202).plain("cat further/file").output == "text\n"
    eventually(lambda: Login(host, 4201).plain("cat further/file", status=None).output == "text\n", seconds=25)


@needs_root
@pytest.mark.parametrize("start", ["start_plain", "start"])
@pytest.mark.parametrize("mode", ["600", "644"], ids=["unreadable", "control"])
def test_listing_attributes_needs_no_right_to_read(lab, root, mode, start):
    """P53, P89. Linux lets anybody who can reach a file list its attributes' names, which is how a program finds that it has an
    access list. The share gives EACCES if the file has a `user.` attribute and cannot be read.

    list_all() fetches the values too, and Fetch::begin(FetchXattrs) refuses that."""
    root.plain(f"touch file; chmod {mode} file; setfacl -m u:7:r file")
    os.setxattr(root.mount / "file", "user.origin", b"vendor")
    bob = getattr(lab.client("bob", user="1002:1002"), start)(ASK, stdin=subprocess.PIPE)
    assert ask(bob, '" ".join(sorted(os.listxattr("file")))') == "system.posix_acl_access user.origin"


def clock_link(lab, part):
    """From its next start, that program's time of day is off by as many seconds as the returned function was last told."""
    link = lab.scratch / f"{part}-clock"
    with open(lab.folder / part / "environment", "a") as file:
        file.write(f"LD_PRELOAD={BIN}/ahead-skewed-clock.so\nAHEAD_SKEW_LINK={link}\n")

    def set_off(seconds):
        link.with_suffix(".next").symlink_to(str(seconds))
        link.with_suffix(".next").rename(link)
    return set_off


@pytest.mark.unsanitized
@pytest.mark.lab(seconds=80)
@pytest.mark.parametrize("wrong", ["ann", "server-1", "control"])
def test_a_volume_opens_again_once_a_wrong_clock_is_right(lab, wrong):
    """P113, P89, P15: no wrong time of day changes an answer, and nobody is refused what the modes allow.

    For two seconds a client's clock, or its server's, is a year behind, as after a resume with a flat battery. Meanwhile
    somebody first enters a volume. They get "Permission denied", and go on getting it for as long as the daemon runs.

    OpenSSL judges a certificate's dates at each handshake. TlsSession::diagnose() calls any failed check EACCES, and
    Link::on_close() then stops for good a link that has not yet been welcomed. In the control the volume has been entered
    before."""
    lab.volume("create", "tools", group=1)
    lab.client("bob").plain("echo saved >tools/notes")
    ann = lab.client("ann", settings=["patience = '2s'"])
    set_off = clock_link(lab, "ann" if wrong == "control" else wrong)
    ann.daemon("stop"), lab.server(1, "stop"), lab.server(1, "start"), ann.daemon("start")
    ann.plain("cat tools/notes" if wrong == "control" else "touch mine")
    set_off(-365 * 86400)
    meanwhile = ann.plain("cat tools/notes", status=None)
    time.sleep(2), set_off(0), time.sleep(10)
    ann.plain("touch mine")
    later = [ann.plain("cat tools/notes", status=None), ann.run("cat tools/notes", status=None)]
    assert [one.output for one in later] == ["saved\n"] * 2, [one.errors for one in (meanwhile, *later)]


@needs_root
@pytest.mark.parametrize(
    "where, group",
    [("mount", "daemon"), ("in_a_job", "daemon"), ("starts_a_job", "daemon"), ("mount", "root")],
    ids=["mount", "in_a_job", "starts_a_job", "control"],
)
def test_the_share_stays_open_to_its_user_after_newgrp(lab, where, group):
    """P53, P89, P30; mount.md: "The mount is open to the user who started it".

    Without allow_other, the kernel admits only the mounter's uid AND primary gid."""
    office = lab.client("office", user="0:0:1")
    command = f"{BIN}/ahead run -- touch made" if where == "starts_a_job" else "touch made"
    script = f"sg {group} -c '{command}'; stat -c %G made"
    assert local(script.replace(command, "touch made"), lab.scratch).output == f"{group}\n"
    assert (office.run if where == "in_a_job" else office.plain)(script).output == f"{group}\n"


@needs_root
def test_the_share_stays_open_after_newgrp_once_its_daemon_has_been_killed(lab):
    office = lab.client("office", user="0:0:1")
    office.daemon("kill"), office.daemon("start")
    assert office.plain("sg daemon -c 'touch made'; stat -c %G made").output == "daemon\n"


@needs_root
@pytest.mark.parametrize("use", ["ls .", "stat .", "stat -f .", "cat file", "touch new", "chmod 777 .", "cat .ahead-inodes/$ino"])
def test_a_mount_that_admits_its_users_other_groups_refuses_another_user_who_stands_in_it(lab, use):
    office = lab.client("office", user="0:0:1")
    start = "chmod 777 .; echo text >file; chmod 666 file; ino=$(stat -c %i file)"
    stranger = "setpriv --reuid=65534 --regid=0 --clear-groups"
    assert "Permission denied" in office.plain(f"{start}; ! {stranger} {use}").errors
    office.plain(f"{start}; {use}; {stranger} sh -c 'echo handed' >log; grep handed log")


@pytest.fixture
def reachable(lab):
    """A client whose mount point other users can reach."""
    office = lab.client("office", user="0:0:1")
    for folder in lab.folder.parent, lab.folder, office.folder:
        folder.chmod(0o711)
    office.daemon("stop"), office.daemon("start")
    return office


@needs_root
def test_a_mount_that_other_users_can_reach_admits_no_other_group_and_a_job_says_so(reachable):
    """They could watch its root otherwise."""
    watch = f"import ctypes; c = ctypes.CDLL(None); print(c.inotify_add_watch(c.inotify_init(), b'{reachable.mount}', 0xfff))"
    assert subprocess.check_output([*PYTHON.split(), "-c", watch], user=65534, cwd="/") == b"-1\n"
    assert "newgrp" in reachable.plain(f"! sg daemon -c '{BIN}/ahead run -- true'").errors


@pytest.mark.known_bug("user1")
@needs_root
def test_a_mount_that_other_users_can_reach_stays_open_to_its_user_after_newgrp(reachable):
    assert reachable.plain("sg daemon -c 'touch made'", status=None).status == 0
