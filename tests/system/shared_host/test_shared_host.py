"""One daemon and one mount for every user of a machine. Its daemon runs as root, and so must these tests."""
import os
import subprocess

import pytest
from harness import BIN, PYTHON, ROOT, ahead, eventually, local
from harness.rigs import host as host_rig
from harness.rigs.host import ALICE, BOB, EVE, TEAM, Login, needs_root
from harness.rigs.tmpdir import await_unconfirmed_flag
from harness.stale import await_rest

centre = host_rig.centre
pytestmark = needs_root


@pytest.mark.parametrize("how", [Login.plain, Login.run])
def test_each_user_has_exactly_their_own_permissions(lab, centre, how):
    host = lab.shared_host("farm")
    alice, bob, eve = Login(host, ALICE, TEAM), Login(host, BOB, TEAM), Login(host, EVE)
    how(alice, "umask 007; echo plans >team/plans; mkdir -m 700 home; echo diary >home/diary; cat team/plans home/diary")
    assert how(bob, "echo more >>team/plans; cat team/plans").output == "plans\nmore\n"
    for user, path in [(bob, "home/diary"), (eve, "home/diary"), (eve, "team/plans")]:
        assert "Permission denied" in how(user, f"cat {path}", status=1).errors
    assert "Permission denied" in host.plain("cat home/diary", status=1).errors  # root is nobody
    host.run("touch by-root")
    how(alice, "touch before")
    alice.become[2] = f"--regid={TEAM}"  # as newgrp does
    assert how(alice, "touch after; stat -c %g before after").output == f"{ALICE}\n{TEAM}\n"
    assert centre.plain("stat -c %u:%g team/plans by-root").output == f"{ALICE}:{TEAM}\n65534:65534\n"


def test_a_user_reaches_nothing_that_the_daemon_keeps_for_another(lab, centre):
    host = lab.shared_host("farm")
    alice, eve = Login(host, ALICE), Login(host, EVE)
    centre.plain(f"mkdir -m 700 home; seq -f 'a secret %g' 9999 >home/diary; chown -R {ALICE} home")
    alice.run("cat home/diary >/dev/null")
    number = alice.plain("stat -c %i home/diary").output.strip()
    kept = subprocess.run(["grep", "-rl", "a secret", host.folder / "state"], capture_output=True, text=True).stdout.split()
    assert kept and all(f"/users/{ALICE}/" in path for path in kept)  # the common cache is encrypted
    for path in [*kept, f".ahead-inodes/{number}", host.folder / "credentials/key.pem"]:
        eve.plain(f"cat {path}", status=1)
    alice.plain(f"cat {kept[0]} >/dev/null; ! chmod u+w {kept[0]}; ! echo x >>{kept[0]}")  # it feeds the common page cache
    job = alice.start("echo; read -r _ # alices job", "ahead", "run", "--", stdin=subprocess.PIPE)
    job.read_line()
    assert "alices job" in alice.plain("ahead status").output and "alices job" not in eve.plain("ahead status").output


def test_many_users_fetch_a_tool_chain_once(lab, centre):
    centre.plain("mkdir tools; for n in $(seq 40); do head -c 200000 /dev/urandom >tools/$n; done")
    host, expected = lab.shared_host("farm", rtt="10ms"), centre.plain("cat tools/* | cksum").output
    jobs = [Login(host, ALICE + n).start("cat tools/* | cksum", *["ahead", "run", "--"] * (n % 2)) for n in range(8)]
    assert [job.finish().output for job in jobs] == [expected] * 8
    assert host.wire_bytes()[1] < 2 * 40 * 200000


def test_one_users_open_file_puts_no_old_pages_before_another(lab, centre):
    host = lab.shared_host("farm", rtt="300ms")
    centre.plain("head -c 1000000 /dev/zero | tr '\\0' a >file")
    reader = f"""{PYTHON} -uc 'import os
while line := input(): print(eval(line))'"""
    alice, bob = (Login(host, uid).start(reader, stdin=subprocess.PIPE) for uid in (ALICE, BOB))

    def ask(user, expression):
        user.tell(expression + "\n")
        return user.read_line().strip()

    # Reached by number, the file lies in no folder that Alice's client watches, so she hears nothing of the change.
    old = ask(alice, f"os.open('.ahead-inodes/{(centre.mount / 'file').stat().st_ino}', 0)")
    assert ask(alice, f"len(os.pread({old}, 1000000, 0))") == "1000000"
    ask(bob, "os.stat('file')")
    host.link("--rtt", "0ms")
    for letter in "bcdef":
        centre.plain(f"head -c 1000000 /dev/zero | tr '\\0' {letter} | dd of=file conv=notrunc status=none")
        new = ask(bob, "os.open('file', 0)")
        ask(alice, f"os.pread({old}, 1, 900000)")
        assert ask(bob, f"os.pread({new}, 1, 900000)") == f"b'{letter}'"


def test_a_refusal_to_one_user_does_not_cost_another_their_working_folder(lab, centre):
    host = lab.shared_host("farm")
    alice = Login(host, ALICE).start("mkdir -m 700 home; mkdir home/work; cd home/work; echo; read -r _", stdin=subprocess.PIPE)
    alice.read_line()
    Login(host, EVE).plain("ls home/work", status=2)
    eventually(lambda: os.readlink(f"/proc/{alice.process.pid}/cwd") == f"{host.mount}/home/work")


def test_the_certificate_limits_whom_the_host_acts_for(lab, centre):
    host = lab.shared_host("farm", policy=f"host;users={ALICE};root;local-users")
    Login(host, ALICE).run("touch alices"), Login(host, BOB).run("touch bobs"), host.plain("touch roots")
    assert centre.plain("stat -c %u alices bobs roots").output.split() == [str(ALICE), "65534", "0"]


def test_a_user_whom_the_servers_do_not_know_is_refused_at_once(lab, centre):
    stranger = Login(lab.shared_host("farm", policy="host"), ALICE)
    assert "Permission denied" in stranger.plain("true", status=125).errors


def test_a_restart_keeps_the_caches_and_a_revocation_shuts_everybody_out(lab, centre):
    centre.plain("head -c 3000000 /dev/urandom >tool")
    host = lab.shared_host("farm", settings=['patience = "2s"'])
    alice, expected = Login(host, ALICE), centre.plain("cksum tool").output
    assert alice.run("cksum tool").output == expected
    host.daemon("stop"), host.daemon("start")
    before = host.wire_bytes()[1]
    assert alice.run("cksum tool").output == Login(host, BOB).run("cksum tool").output == expected
    assert host.wire_bytes()[1] - before < 1000000
    ahead(f"user revoke {lab.folder} farm")
    eventually(lambda: alice.plain("cksum tool", status=None).status != 0)


def test_credentials_from_host_add_mount_as_from_fstab(lab, centre):
    host = lab.shared_host("farm")
    host.daemon("stop")
    ahead(f"host add {lab.folder} bad --users 9-1", status=1)
    ahead(f"host add {lab.folder} farm7 --users {ALICE} --local-users", cwd=lab.scratch)
    assert f"host;users={ALICE};local-users" in ahead(f"user list {lab.folder}").output
    config = lab.scratch / "farm7/client.toml"
    config.write_text(config.read_text().replace("/var/cache/aheadfs-host", str(lab.scratch / "cache")))
    local(f"AHEAD={BIN}/ahead {ROOT}/packaging/mount.aheadfs {config} {host.mount} >/dev/null 2>&1")
    assert Login(host, ALICE).run("touch file; stat -c %u file").output == f"{ALICE}\n"


@pytest.mark.lab(servers=2, groups=2)
def test_the_certificate_limits_which_volumes_the_host_uses(lab, centre):
    lab.volume("create", "open", group=2), lab.volume("create", "secret", group=2)
    centre.plain("echo yes >open/file; echo no >secret/file")
    alice = Login(lab.shared_host("farm", policy="host;volumes=1;local-users"), ALICE)
    for how in (alice.plain, alice.run):
        assert how("cat open/file | tee copy").output == "yes\n"
        refused = how("cat secret/file", status=None)
        assert refused.status != 0 and refused.output == ""
    assert alice.run("cat open/file").output == "yes\n"


@pytest.mark.lab(servers=6, groups=2, seconds=100)
@pytest.mark.parametrize("down", [False, True])
def test_a_barred_volume_is_refused_at_once_while_a_server_is_down(lab, centre, down):
    lab.volume("create", "open", group=2), lab.volume("create", "secret", group=2)
    centre.plain("echo yes >open/file; echo no >secret/file")
    alice = Login(lab.shared_host("farm", policy="host;volumes=1;local-users"), ALICE)
    assert alice.plain("cat open/file").output == "yes\n"
    if down:
        lab.server(6, "kill")
    assert alice.plain("timeout -s KILL 20 cat secret/file", status=None).status == 1


def test_a_users_tmpdir_is_guarded_and_recovered_with_that_users_rights(lab, centre):
    host = lab.shared_host("farm")
    alice, bob = Login(host, ALICE, TEAM), Login(host, BOB, TEAM)
    alice.run("cd team; echo 20 >x; ls -l; cat x")
    job = alice.start("cd team; echo $TMPDIR; read; cat x >$TMPDIR/x; rm x; : >flag-that-follows; read", "ahead", "run", "--",
                      stdin=subprocess.PIPE)
    temp = job.read_line().strip()
    assert "Permission denied" in bob.plain(f"ls {temp}", status=2).errors and os.path.islink(os.path.dirname(temp))
    host.daemon("pause"), host.link("--cut-down"), job.tell(), await_rest(job)  # a daemon that has noticed the cut sends no more
    host.daemon("resume"), await_unconfirmed_flag(lab, host)
    job.kill(), host.link("--heal")
    assert alice.plain(f"cat {temp}/x; stat -c %u:%g {temp}/x").output == f"20\n{ALICE}:{ALICE}\n"
    place = temp.removesuffix("/job/tmp")
    eventually(lambda: os.listdir(place) == ["job"])  # visitors are let in before the guard's own files have been removed
    alice.plain(f"rm -rf {place}")
    assert not os.path.lexists(place)


@pytest.mark.parametrize("script", ["du $1", "sleep 1 >/dev/null 2>&1 &"], ids=["within", "left behind"])
def test_a_user_can_remove_the_folder_that_holds_a_jobs_tmpdir(lab, centre, script):
    Login(lab.shared_host("farm"), ALICE).plain(
        f"top=$(mktemp -d); TMPDIR=$top ahead run -- bash -ec ': >guess; : >$TMPDIR/file; {script}' - $top; rm -rf $top")


@pytest.mark.parametrize("how", [f"setfacl -m u:{BOB}:rx $TMPDIR", "rmdir $TMPDIR; mkdir $TMPDIR"], ids=["list", "made anew"])
def test_a_job_can_let_another_user_into_its_tmpdir(lab, centre, how):
    host = lab.shared_host("farm")
    job = Login(host, ALICE).start(f"umask 22; : >guess; {how}; echo hello >$TMPDIR/file; echo $TMPDIR; read; rm $TMPDIR/file",
                                   "ahead", "run", "--", stdin=subprocess.PIPE)
    assert Login(host, BOB).plain(f"cat {job.read_line().strip()}/file").output == "hello\n"
    job.tell(), job.finish()


@pytest.mark.parametrize("chaos", ["0", "30"])
@pytest.mark.parametrize("mask, mode", [("222", "444"), ("577", "200"), ("777", "0")])
def test_a_user_can_write_a_temporary_file_that_is_created_without_that_right(lab, centre, mask, mode, chaos):
    job = Login(lab.shared_host("farm", "20ms"), ALICE).plain(f"""ahead run --chaos {chaos} -- bash -ec '
        : >guess; cd $TMPDIR; umask {mask}; exec 3<>file; echo early >&3; sync -f /; echo late >&3
        stat -c %a file; chmod 600 file; cat file; rm file'""")
    assert job.output == f"{mode}\nearly\nlate\n"


@pytest.mark.known_bug("gate1")
def test_a_user_can_measure_the_folder_that_holds_a_running_jobs_tmpdir(lab, centre):
    alice = Login(lab.shared_host("farm"), ALICE)
    job = alice.start("top=$(mktemp -d); TMPDIR=$top ahead run -- bash -c 'echo $0; read' $top; rm -rf $top", stdin=subprocess.PIPE)
    measure = alice.plain(f"du {job.read_line()}", status=None)
    job.tell(), job.finish()
    assert measure.errors == ""


def test_a_restart_never_closes_a_users_cache_to_the_jobs_that_are_reading_it(lab, centre):
    host = lab.shared_host("farm")
    alice = Login(host, ALICE)
    watcher = alice.start(f"""cd /; echo; until [ -e {lab.scratch}/done ]; do
        [ -x {host.folder}/state/users/{ALICE}/cache ] || exit 1; done""")
    watcher.read_line()
    for _ in range(5):
        host.daemon("stop"), host.daemon("start"), alice.plain("ls")
    (lab.scratch / "done").touch()
    watcher.finish()
