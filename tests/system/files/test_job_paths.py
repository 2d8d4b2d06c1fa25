"""Paths in a job lead where the kernel's would: mounts, links and folders that are swapped."""
import os
import subprocess
from pathlib import Path

import pytest
from harness import PYTHON, ahead, local
from harness.rigs.file import RUN, in_own_mounts, script_file
from harness.stale import await_rest


def test_a_job_that_starts_in_a_file_system_mounted_inside_the_share_works_there(lab):
    """The top of a tmpfs has inode number 1, as has the share's root."""
    client = lab.client("client")
    client.plain("mkdir -p project/build")
    for launcher in "", RUN:
        client.plain("echo precious >notes.o")
        in_own_mounts(client, f"mount -t tmpfs build project/build; cd project/build; touch main.o; {launcher} sh -c 'rm *.o'", None)
        assert (client.mount / "notes.o").exists(), launcher


def test_a_job_sees_a_file_system_that_is_mounted_inside_the_share(lab):
    """A job finds at that path what every other program does, and not the folder of the share that lies hidden there."""
    client = lab.client("client")
    client.plain("mkdir build; echo hidden >build/config")
    for launcher in "", RUN:
        done = in_own_mounts(client, f"""mount -t tmpfs build build; echo mounted >build/config
            {launcher} sh -ec 'cat build/config; echo made >build/output' || exit 0; cat build/output || true""")
        assert done.output in ("mounted\nmade\n", ""), launcher


@pytest.mark.parametrize("place", ["below a folder that cannot be listed", "in a snapshot"])
def test_getcwd_works_after_entering_a_folder_by_a_link(lab, place):
    """Neither a folder of mode 711, such as /home often is, nor `.snapshot` shows in a listing. git, make and Python's imports all need
    getcwd."""
    centre, ann = lab.client("centre", user="0:0"), lab.client("ann", user="7001:7001")
    target = ".snapshot/first/home/ann" if "snapshot" in place else "home/ann"
    centre.plain(f"mkdir -p home/ann; chown 7001 home/ann; chmod {755 if 'snapshot' in place else 711} home; ln -s {target} link")
    ahead(f"snapshot create {lab.folder} / first")
    for run in ann.plain, ann.run:
        assert run(f"{PYTHON} -c 'import os; os.chdir(\"link\"); print(os.getcwd())'").output == f"{ann.mount}/{target}\n"


def test_getcwd_works_in_each_of_many_folders_that_no_listing_shows(lab):
    """The job must remember by which names it came to them."""
    centre, ann = lab.client("centre", user="0:0"), lab.client("ann", user="7001:7001")
    centre.run("mkdir -p home/{1..300}; chmod 711 home")
    program = 'import os; [os.fchdir(fd) or print(os.getcwd()) for fd in [os.open(f"home/{n}", 0) for n in range(1, 301)]]'
    assert ann.run(f"{PYTHON} -c '{program}'").output.split() == [f"{ann.mount}/home/{n}" for n in range(1, 301)]


def test_getcwd_works_in_a_folder_that_has_been_moved_where_no_listing_shows_it(lab):
    centre, ann = lab.client("centre", user="0:0"), lab.client("ann", user="7001:7001")
    centre.plain("mkdir -m 733 dropbox")
    assert ann.run("mkdir -p dropbox/draft/sub; cd dropbox/draft/sub; mv -T ../../draft ../../final; /bin/pwd -P").output == f"{ann.mount}/dropbox/final/sub\n"


@pytest.mark.parametrize("swap", ["mv inbox taken; mkdir inbox", "mkdir next; ln -sfn next link"])
def test_held_creations_do_not_go_into_a_folder_that_their_path_no_longer_leads_to(lab, swap):
    """A job makes three files in a local folder under a guess. An outsider swaps the folder for a new one, as one who empties a spool does,
    and finds the old one empty. At most the one that was under way may then appear there."""
    client = lab.client("client")
    client.run("echo x >header; cat header")
    local("mkdir inbox; ln -s inbox link", lab.scratch)
    folder, old = (lab.scratch / name for name in (["inbox", "taken"] if swap.startswith("mv") else ["link", "inbox"]))
    job = client.start(f"echo ready; read; read x <header; for n in 1 2 3; do echo $n >{folder}/$n; done", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    client.link("--cut"), job.tell(), await_rest(job)
    local(swap, lab.scratch)
    assert os.listdir(old) == []
    client.link("--heal")
    job.finish()
    assert len(os.listdir(old)) <= 1 and len(os.listdir(old) + os.listdir(folder)) == 3


@pytest.mark.parametrize("guard", ["nosymfollow", "fs.protected_symlinks"])
def test_a_job_follows_no_local_link_that_the_kernel_would_refuse_to(lab, guard):
    """Linux refuses to follow a link on a nosymfollow mount, and, by default in every distribution, another user's link in /tmp."""
    if guard != "nosymfollow" and Path("/proc/sys/fs/protected_symlinks").read_text() == "0\n":
        pytest.skip("this machine has it off")
    client, victim, public = lab.client("client"), script_file(lab, "precious", "victim"), lab.scratch / "public"
    public.mkdir()
    for launcher in "", RUN:
        in_own_mounts(client, f"""mount -t tmpfs -o mode=1777{",nosymfollow" * (guard == "nosymfollow")} public {public}
            ln -s {victim} {public}/log; chown -h 4203 {public}/log; {launcher} sh -c 'echo oops >{public}/log'""", None)
        assert victim.read_text() == "precious", launcher


def test_a_job_sees_a_file_system_that_is_mounted_inside_the_share_while_it_runs(lab):
    """It must not go on using the folder that the mount hides."""
    client = lab.client("client")
    client.plain(f"mkdir build; echo hidden >build/config; mkfifo {lab.scratch}/there {lab.scratch}/back")
    for launcher in "", RUN:
        done = in_own_mounts(client, f"""L={lab.scratch}
            (read x <$L/there; mount -t tmpfs build build; echo mounted >build/config; echo >$L/back) &
            {launcher} sh -c "echo >$L/there; read x <$L/back; cat build/config" || exit 0""")
        assert done.output in ("mounted\n", ""), launcher
