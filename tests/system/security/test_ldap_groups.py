"""Groups that come from LDAP: a real slapd, which the servers reach through nslcd and NSS."""
import os
import signal
import subprocess

import pytest
from harness import PYTHON, Job, ahead, eventually
from harness.rigs import ldap as ldap_rig
from harness.rigs.host import Login, session
from harness.rigs.ldap import ALICE, PROJECT, Directory, reads

directory = ldap_rig.directory
pytestmark = pytest.mark.lab(settings=['directory_refresh = "400ms"'])


def test_joining_and_leaving_a_group_reaches_the_mount_and_a_running_job(lab, directory):
    alice = lab.client("alice", user=f"{ALICE}:{ALICE}+directory")
    shell = alice.start("while read -r _; do cat project/file open 2>/dev/null | xargs || true; done", stdin=subprocess.PIPE)

    def in_job():
        shell.tell()
        return shell.read_line()

    assert alice.plain("ls -l >/dev/null; cat last").output == "many\n"  # by the last of a hundred groups
    assert not reads(alice, "open") and not reads(alice, "project/file") and in_job() == "\n"
    directory.project("add")
    eventually(lambda: reads(alice, "open") and reads(alice, "project/file"))
    eventually(lambda: in_job() == "plans notes\n")
    directory.project("delete")
    eventually(lambda: not reads(alice, "open") and not reads(alice, "project/file"))
    eventually(lambda: in_job() == "\n")
    alice.run("echo x >project/new", status=1)
    shell.finish()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_while_the_directory_is_down_work_waits_and_nobody_gains_access(lab, directory, fault):
    directory.project("add")
    alice = lab.client("alice", user=f"{ALICE}:{ALICE}+directory")
    assert reads(alice, "project/file")
    os.kill(directory.slapd.process.pid, fault)
    eventually(lambda: "was cut off: the directory of users" in lab.logs()["server-1"])
    waiting = lab.adopt(Job(f"cd {alice.mount}; echo more >project/new; cat project/file project/new", "/"))
    eventually(lambda: "directory of users" in ahead(f"status {alice.mount}", status=None).output)
    assert waiting.process.poll() is None
    directory.start() if fault == signal.SIGKILL else os.kill(directory.slapd.process.pid, signal.SIGCONT)
    assert waiting.finish().output == "plans\nmore\n"


@pytest.mark.parametrize("name, uid, why", [("bob", ALICE, "is alice, and not bob"), ("carol", ALICE + 1, "does not know uid")])
def test_a_certificate_that_the_directory_does_not_bear_out_is_refused(lab, directory, name, uid, why):
    with pytest.raises(AssertionError, match=why):
        lab.client(name, user=f"{uid}:{uid}+directory")


@pytest.mark.lab(servers=2, groups=2, settings=['directory_refresh = "400ms"'])
def test_a_volume_that_is_first_used_while_the_directory_is_down_is_waited_for(lab):
    lab.volume("create", "tools", group=2)
    lab.client("root", user="0:0").plain("echo compiler >tools/cc")
    directory = Directory(lab)
    lab.server(2, "pause")
    alice = lab.client("alice", user=f"{ALICE}:{ALICE}+directory")
    reader = alice.start_plain("cat tools/cc")
    os.kill(directory.slapd.process.pid, signal.SIGSTOP)
    lab.server(2, "resume")
    eventually(lambda: "was cut off" in lab.logs()["server-2"])
    os.kill(directory.slapd.process.pid, signal.SIGCONT)
    assert reader.finish().output == "compiler\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")
def test_a_user_of_a_shared_host_can_give_her_files_and_folders_to_the_groups_of_her_login(lab, directory):
    """As `cp -a` and `tar` do."""
    lab.client("centre", user="0:0").plain("mkdir -m 777 desk")
    alice = session(lab.shared_host("farm"), ALICE, PROJECT - 1, PROJECT - 2)
    alice("os.chdir('desk'), os.mkdir('folder'), (file := os.open('file', os.O_CREAT)), (folder := os.open('folder', 0))")
    assert [alice(f"os.chown({which}, -1, {PROJECT - 1}), os.chown({which}, -1, {PROJECT - 2}), os.stat({which}).st_gid")
            for which in ["'file'", "'folder'", "file", "folder"]] == [f"(None, None, {PROJECT - 2})"] * 4


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")
def test_a_job_on_a_shared_host_has_a_group_that_its_login_lacks_and_the_plain_mount_does_not(lab, directory):
    directory.project("add")
    lab.client("centre", user="0:0").plain(f"chgrp {PROJECT} project/file; chmod 660 project/file; chmod 1777 .")
    host = lab.shared_host("farm")
    alice = Login(host, ALICE)
    assert "Permission denied" in alice.plain("cat project/file", status=1).errors
    assert Login(host, ALICE, PROJECT).plain("cat project/file").output == "plans\n"
    store = "import mmap, os; view = mmap.mmap(os.open('project/file', os.O_RDWR), 0); view[:1] = b'P'; view.flush()"
    script = f'{PYTHON} -c "{store}"; chgrp {PROJECT} $(mktemp -p .); cd project; cat file; stat -c %a file'
    assert alice.run(script).output == "Plans\n660\n"


@pytest.mark.known_bug("fifo6")
@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")
def test_a_job_on_a_shared_host_can_open_a_fifo_by_a_group_that_its_login_lacks(lab, directory):
    directory.project("add")
    assert Login(lab.shared_host("farm"), ALICE).run("mkfifo project/pipe; exec 3<>project/pipe", status=None).errors == ""
