"""Rights end when their grant does."""
import os
import subprocess
import time

import pytest
from harness import BIN, PROGRAMS, Job, ahead, eventually, local
from harness.controls import trigger
from harness.rigs import ldap as ldap_rig, rights as rights_rig
from harness.rigs.host import ALICE, BOB, Login
from harness.rigs.ldap import PROJECT, USER, across_a_cut
from harness.rigs.program import ASK, ask

root = rights_rig.root
directory = ldap_rig.directory
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="gives files away")


@trigger("on a shared host")
def test_a_revoked_user_reads_and_changes_nothing_more(lab, case):
    """Nor through a shared host, which signs for her by itself."""
    centre = lab.client("centre", user="0:0")
    centre.plain(f"mkdir -m 700 home; echo plans >home/file; chown -R {ALICE} home")
    own = lab.client("alice", user=f"{ALICE}:{ALICE}", settings=["patience = '2s'"])
    alice = Login(lab.shared_host("farm", settings=["patience = '2s'"]), ALICE)
    assert own.plain("cat home/file").output == alice.plain("cat home/file").output == "plans\n"
    said = ahead(f"user revoke {lab.folder} alice")
    centre.plain("echo since >home/file")
    script = "cat home/file; echo spoilt >home/file"
    seen = local(f"cd {own.mount}; {script}", status=None) if case == "control" else alice.plain(script, None)
    assert (seen.output, centre.plain("cat home/file").output) == ("", "since\n"), said.output + said.errors


@needs_root
@pytest.mark.parametrize("name", ["alice", f"uid:{ALICE}"])
def test_shared_hosts_act_for_a_revoked_uid_only_once_it_is_added_again(lab, name):
    lab.client("centre", user="0:0").plain("chmod 777 .")
    ahead(f"user add {lab.folder} alice --ids {ALICE}:{ALICE} --out first", lab.scratch)
    host = lab.shared_host("farm", settings=["patience = '2s'"])
    alice, bob = Login(host, ALICE), Login(host, BOB)
    alice.plain("touch before")
    assert f"uid {ALICE}" in ahead(f"user revoke {lab.folder} {name}").output
    lab.server(1, "stop"), lab.server(1, "start")
    eventually(lambda: bob.plain("touch bobs", None).status == 0)
    assert alice.plain("touch meanwhile", None).status != 0
    ahead(f"user add {lab.folder} alice --ids {ALICE}:{ALICE} --out second --patience 30s", lab.scratch)
    eventually(lambda: alice.plain("touch after", None).status == 0, 60)
    assert bob.plain("ls").output.split() == ["after", "before", "bobs"]


@needs_root
def test_revoking_one_of_a_uids_two_names_says_that_hosts_may_still_act_for_it(lab):
    for name in ("alice", "alices-laptop"):
        ahead(f"user add {lab.folder} {name} --ids {ALICE}:{ALICE}", lab.scratch)
    assert f"revoke uid:{ALICE}" in ahead(f"user revoke {lab.folder} alices-laptop").errors
    Login(lab.shared_host("farm"), ALICE).plain("ls")


@pytest.mark.unsanitized
@trigger("the connection stays")
def test_expired_credentials_are_refused(lab, case):
    """Even on a connection that was made before."""
    local(f"cc -shared -fPIC -o clock.so {PROGRAMS}/yesterday.c", lab.scratch)
    office = lab.client("office", user="1002:1002", settings=["patience = '2s'"])
    lab.client("centre", user="0:0").plain("chmod 777 .")
    office.daemon("stop")
    local(f"LD_PRELOAD=./clock.so {BIN}/ahead user add {lab.folder} visitor --ids 1002:1002 --days 1 --out new", lab.scratch)
    local(f"cp new/credentials/* {office.folder}/credentials", lab.scratch)
    office.daemon("start"), office.plain("echo before >file")
    eventually(lambda: local(f"openssl x509 -checkend 0 -in {office.folder}/credentials/cert.pem", status=None).status != 0, 30)
    if case == "control":
        lab.server(1, "stop"), lab.server(1, "start")
    assert local(f"echo after >{office.mount}/file", status=None).status != 0


@needs_root
@pytest.mark.lab(settings=['directory_refresh = "400ms"'])
@pytest.mark.parametrize("restarts", [False, True], ids=["running", "control"])
def test_a_local_user_of_a_shared_host_loses_a_group_that_they_have_left(lab, root, restarts):
    """With --local-users, a user has the groups that the host names today."""
    root.plain("mkdir -m 770 team; echo plans >team/old; chgrp 4300 team")
    (lab.scratch / "passwd").write_text("root:x:0:0::/:/bin/sh\nann:x:4201:4201::/:/bin/sh\n")
    (lab.scratch / "group").write_text("root:x:0:\nann:x:4201:\nteam:x:4300:ann\n")
    machine = lab.adopt(
        Job(
            "for file in passwd group; do mount --bind $file /etc/$file; done; echo; exec sleep 120",
            lab.scratch,
            ["unshare", "-m"],
        )
    )
    machine.read_line()
    lab.launcher = enter = ["nsenter", "-t", str(machine.process.pid), "-m"]
    host = lab.shared_host("farm", policy="host;local-users")

    def log_in(script):
        return Job(
            f"cd {host.mount}; {script}", "/", [*enter, "setpriv", "--reuid=4201", "--regid=4201", "--init-groups"]
        ).finish(None)
    try:
        assert log_in("cat team/old").output == "plans\n"
        (lab.scratch / "group").write_text("root:x:0:\nann:x:4201:\nteam:x:4300:\n")
        if restarts:
            host.daemon("stop"), host.daemon("start")
        time.sleep(4)  # the limit, with no call that could prompt the host
        root.plain("echo secret >team/new")
        assert log_in("id -G; cat team/new").output == "4201\n"
        assert "Permission denied" in log_in("cat team/old").errors
    finally:
        host.daemon("stop")
        lab.launcher = []


@needs_root
@pytest.mark.lab(settings=['directory_refresh = "400ms"'], leases=False)
@pytest.mark.parametrize("is_volume", [True, False], ids=["volume", "control"])
def test_a_job_is_rolled_back_if_it_judged_a_folder_above_its_volume_by_old_groups(lab, directory, is_volume):
    """The user leaves a group while their link is cut, and their job then asks whether it may write to that group's folder."""
    owner = lab.client("owner", user="0:0")
    owner.plain(f"mkdir -m 775 teams; chgrp {PROJECT} teams")
    lab.volume("create", "teams/chip") if is_volume else owner.plain("mkdir -m 777 teams/chip")
    directory.project("add")
    alice = lab.client("alice", user=USER)
    job = alice.start(ASK, stdin=subprocess.PIPE, cwd="teams/chip")
    ask(job, 'globals().update(log=os.open("log", os.O_WRONLY | os.O_CREAT))')
    call = '(may := os.access("..", os.W_OK), os.write(log, b"%r " % may))[0]'
    assert [ask(job, call), ask(job, call)] == ["True", "True"]
    assert across_a_cut(directory, alice, "delete", [(job, call)]) == ["False"]
    assert owner.plain("cat teams/chip/log").output == "True True False "
