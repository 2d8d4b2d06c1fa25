"""The groups by which a client judges rights are a guess too: the user may join or leave one while the link is cut."""
import os
import signal
import subprocess
import time

import pytest
from harness import eventually
from harness.rigs import ldap as ldap_rig
from harness.rigs.ldap import ALICE, PROJECT, USER, across_a_cut, reads
from harness.rigs.program import ASK, ask

directory = ldap_rig.directory
pytestmark = pytest.mark.lab(settings=['directory_refresh = "400ms"'])
# Each gives this to a member of the project, and that to anybody else.
CALLS = {
    'open("public/open").read().strip()': ("notes", "EACCES"),
    'os.close(os.open("public/shared", os.O_WRONLY))': ("None", "EACCES"),
    'os.access("public/open", os.R_OK)': ("True", "False"),
    'os.stat("project/file").st_size': ("6", "EACCES"),
    'os.listdir("public/listed").count("old")': ("0", "EACCES"),
    'os.mkdir("public/listed/new") or os.rmdir("public/listed/new")': ("None", "EACCES"),
    f'os.chown("public/own", -1, {PROJECT}) or os.chown("public/own", -1, {ALICE})': ("None", "EPERM"),
}


def fill(lab):
    lab.client("owner", user="0:0").plain(f"""mkdir -p public; cd public; chmod 777 .; echo notes >open; touch shared own; mkdir -m 771 listed
        chmod 640 open; chmod 664 shared; chgrp {PROJECT} open shared listed; chown {ALICE}:{ALICE} own""")


@pytest.mark.parametrize("change", ["add", "delete"])
@pytest.mark.parametrize("way", ["plain", "job"])
def test_every_right_goes_by_the_groups_that_the_user_has_when_the_link_is_back(lab, directory, way, change):
    fill(lab)
    if change == "delete":
        directory.project("add")
    alice = lab.client("alice", user=USER)
    questions = [((alice.start if way == "job" else alice.start_plain)(ASK, stdin=subprocess.PIPE), call) for call in CALLS]
    assert [ask(*question) for question in questions] == [CALLS[call][change == "add"] for call in CALLS]
    assert across_a_cut(directory, alice, change, questions) == [CALLS[call][change == "delete"] for call in CALLS]


@pytest.mark.lab(settings=['directory_refresh = "400ms"'], servers=2, groups=2)
def test_what_a_former_member_has_cached_is_not_copied_to_another_volume(lab, directory):
    lab.volume("create", "public", group=2)
    fill(lab), directory.project("add")
    alice, call = lab.client("alice", user=USER), 'os.write(copy, open("open", "rb").read())'
    job = alice.start(ASK, stdin=subprocess.PIPE)
    ask(job, 'globals().update(copy=os.open("public/own", os.O_WRONLY))')
    assert ask(job, call) == "6"
    assert across_a_cut(directory, alice, "delete", [(job, call)]) == ["EACCES"]
    assert alice.plain("cat public/own").output == "notes\n"


def test_a_job_that_used_no_file_of_that_group_is_not_rolled_back(lab, directory):
    fill(lab)
    alice, call = lab.client("alice", user=USER), 'open("public/own", "r+").write("mine")'
    job = alice.start(ASK, stdin=subprocess.PIPE)
    assert ask(job, call) == "4"
    assert across_a_cut(directory, alice, "add", [(job, call)]) == ["4"]
    assert job.finish().stats["processes_rolled_back"] == 0


@pytest.mark.parametrize("named", [PROJECT - 64, PROJECT], ids=["another", "the same"])
def test_nor_is_one_that_tried_long_ago_to_give_a_file_to_a_group(lab, directory, named):
    fill(lab)
    alice, call = lab.client("alice", user=USER), 'open("public/own", "r+").write("mine")'
    job = alice.start(ASK, stdin=subprocess.PIPE)
    ask(job, f'os.chown("public/own", -1, {named})')
    assert ask(job, call) == "4"
    assert across_a_cut(directory, alice, "add", [(job, call)]) == ["4"]
    assert job.finish().stats["processes_rolled_back"] == 0


@pytest.mark.parametrize("others", [0, 40])
def test_a_refused_chown_is_made_again_however_many_other_groups_the_job_has_named(lab, directory, others):
    fill(lab)
    alice, call = lab.client("alice", user=USER), f'os.chown("public/own", -1, {PROJECT})'
    job = alice.start(ASK, stdin=subprocess.PIPE)
    for group in range(PROJECT + 65, PROJECT + 65 + others):
        assert ask(job, f'os.chown("public/own", -1, {group})') == "EPERM"
    assert ask(job, call) == "EPERM"
    assert across_a_cut(directory, alice, "add", [(job, call)]) == ["None"]


def test_a_job_that_has_not_heard_of_the_new_groups_uses_no_lease(lab, directory):
    """Its supervisor is stopped, while the client takes new leases."""
    directory.project("add")
    alice, call = lab.client("alice", user=USER), 'os.access("open", os.R_OK)'
    job = alice.start(ASK, stdin=subprocess.PIPE)
    assert ask(job, call) == "True"
    supervisor = int(ask(job, "os.getppid()"))
    os.kill(supervisor, signal.SIGSTOP)
    directory.project("delete")
    eventually(lambda: not reads(alice, "open"))
    busy = alice.start_plain("while sleep 0.05; do ls -l >/dev/null; done")
    time.sleep(1.5)
    job.tell(call + "\n")
    time.sleep(0.5)
    os.kill(supervisor, signal.SIGCONT)
    assert job.read_line() == "False\n"
    busy.process.kill()
