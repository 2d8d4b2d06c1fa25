"""A cache, and a job that reads from it, never take what is old for what is new."""
import contextlib
import os
import signal
import textwrap
import time
import tomllib
from pathlib import Path

import pytest
from harness import PROGRAMS, PYTHON, eventually, local
from harness.rigs.ldap import ALICE, PROJECT, Directory
from harness.rigs.operator import ends_within

pytestmark = pytest.mark.lab(leases=True)  # as by default


def python(lab, source):
    path = lab.scratch / f"program{len(list(lab.scratch.glob('program*')))}.py"
    path.write_text("import mmap, os, signal, sys, time\n" + textwrap.dedent(source))
    return f"{PYTHON} -u {path}"


def test_a_cache_does_not_outlast_the_history_that_it_came_from(lab):
    """A single server comes back with an older copy of its disk, and hands out the same versions again. Alice's cache holds
    Tuesday's bytes and names under the versions that Bob's later changes get, and must not be believed."""
    alice = lab.client("alice")
    alice.plain("mkdir d; echo monday >d/file; echo monday >other")
    data, copy = lab.folder / "server-1/data", lab.scratch / "copy"
    lab.server("all", "stop"), local(f"cp -a {data} {copy}"), lab.server("all", "start")
    alice.plain("echo tuesday >d/file; echo tuesday >other; touch d/lost; ls d; cat d/file other")
    lab.server("all", "stop"), local(f"rm -r {data}; mv {copy} {data}")
    try:
        lab.server("all", "start")
    except AssertionError:
        return  # refusing the old disk is right too
    bob = lab.client("bob")
    truth = bob.plain("echo wednesday >d/file; touch d/new; cat d/file; ls d").output
    assert truth == "wednesday\nfile\nnew\n"
    for run in alice.plain, alice.run:
        with contextlib.suppress(OSError):  # so is an error, as after a restore
            seen = run("cat d/file; ls d", status=None)
            assert seen.status != 0 or seen.output == truth
    alice.daemon("stop"), alice.daemon("start")
    assert alice.plain("cat d/file; ls d; cat other").output == truth + "monday\n"


@pytest.mark.lab(servers=2, groups=2, settings=['directory_refresh = "6s"'])
def test_joining_a_group_opens_its_files_in_every_volume(lab):
    """Each server asks the directory in its own time. Alice joins a group, and reads a file in a volume whose server has not
    heard yet, so its inode is cached with hidden content. That must not last."""
    lab.volume("create", "tools", group=2)
    lab.client("root", user="0:0").plain(f"""chmod 755 tools; echo notes | tee first tools/file
        chmod 640 first tools/*; chgrp {PROJECT} first tools/*""")
    directory = Directory(lab)
    alice = lab.client("alice", user=f"{ALICE}:{ALICE}+directory")
    alice.plain("ls -l . tools")
    time.sleep(2)  # so that the second server's turn to ask comes later
    lab.server(2, "stop")
    lab.launcher = ["nsenter", "-t", str(lab.pid("server-1")), "-m"]
    lab.server(2, "start")
    lab.launcher = []
    alice.plain("touch tools/refused", status=1)
    directory.project("add")
    eventually(lambda: alice.plain("cat first", status=None).status == 0)
    alice.plain("cat tools/file", status=None)
    eventually(lambda: "is now in other groups" in lab.logs()["server-2"])
    time.sleep(7)
    alice.plain("echo new >>tools/file", status=1)  # any answer shows that she is connected again
    seen = [run("cat tools/file 2>&1", status=None).output for run in (alice.plain, alice.run)]
    alice.daemon("stop"), local(f"rm -r {alice.folder}/state/cache"), alice.daemon("start")
    assert alice.plain("cat tools/file").output == "notes\n"
    assert seen == ["notes\n"] * 2


def test_a_job_reads_the_rest_of_a_file_that_it_has_written_to_while_local_disk_is_slow(lab):
    """A job changes the header of a file that is not cached, syncs a local journal, and reads the file's end. The batch has passed,
    so the server has only the new tree, while the job has the old one until the journal is synced.
    The controls are the same under --wait, and with a quick disk."""
    lab.client("near").plain("for way in waiting quick ahead; do mkdir $way; head -c 3145800 /dev/urandom >$way/file; done")
    local(f"cc -shared -fPIC -o {lab.scratch}/slow.so {PROGRAMS}/slow_fsync.c")
    program = python(lab, f"""
        file, journal = os.open("file", os.O_RDWR), os.open("{lab.scratch}/journal", os.O_WRONLY | os.O_CREAT)
        time.sleep(0.3); os.write(journal, b"begun"); time.sleep(0.3)
        os.pwrite(file, b"header", 0)
        os.write(journal, b"written"); os.fsync(journal)
        time.sleep(0.2)
        print(len(os.pread(file, 100, 3 << 20)))""")
    slow = {"LD_PRELOAD": f"{lab.scratch}/slow.so"}
    for way, flags, environment in ("waiting", ["--wait"], slow), ("quick", [], {}), ("ahead", [], slow):
        job = lab.client(way).run(f"unset LD_PRELOAD; {program}", *flags, cwd=way, env=environment, status=None)
        assert job.output == "72\n", f"{way}: {job.errors}"


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("group_2", ["up", "down"])
def test_a_saved_cache_is_checked_against_each_volume_before_it_is_used(lab, group_2):
    """The disk is copied while its server runs, as a snapshot of the device would be, so both histories have the same sequencer."""
    lab.volume("create", "chip", group=2)
    alice = lab.client("alice")
    alice.plain("echo monday >chip/file")
    data, copy = lab.folder / "server-2/data", lab.scratch / "copy"
    lab.server(2, "pause"), local(f"cp -a {data} {copy}"), lab.server(2, "resume")
    alice.plain("echo tuesday >chip/file; cat chip/file")
    alice.daemon("stop")
    lab.server(2, "kill"), local(f"rm -r {data}; mv {copy} {data}"), lab.server(2, "start")
    lab.client("bob").plain("echo wednesday >chip/file")
    if group_2 == "down":
        lab.server(2, "kill")
    alice.daemon("start")
    lab.server(2, "start")
    assert alice.run("cat chip/file >seen; cat seen").output == "wednesday\n"


def test_a_client_that_has_seen_nothing_of_what_was_lost_goes_on(lab):
    alice = lab.client("alice")
    alice.plain("echo monday >file")
    alice.link("--cut")
    data, copy = lab.folder / "server-1/data", lab.scratch / "copy"
    lab.server(1, "stop"), local(f"cp -a {data} {copy}"), lab.server(1, "start")
    lab.client("bob").plain("echo tuesday >file")
    lab.server(1, "kill"), local(f"rm -r {data}; mv {copy} {data}"), lab.server(1, "start")
    alice.link("--heal")
    assert alice.plain("echo more >>file; cat file").output == "monday\nmore\n"


def family_of(pid):
    children = [int(child) for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split()]
    return [pid, *(one for child in children for one in family_of(child))]


def test_a_job_that_was_suspended_while_its_client_restarted_prints_no_other_files_bytes(lab):
    """All processes of a job are stopped, as a batch system does, and the client is killed and starts again. Having no
    saved index, it numbers its segments from 1 again. The job still maps the old index, and runs for a moment before its
    supervisor ends it."""
    lab.client("near").plain('for i in a b; do mkdir $i; seq -f "$i%09.0f" 400000 >$i/file; done')
    far = lab.client("far", settings=['cache_size = "16MiB"'])
    far.plain("cat a/file >/dev/null")
    job = far.start("exec " + python(lab, """
        file = os.open("a/file", os.O_RDONLY)
        os.read(file, 11); time.sleep(0.5); print(os.getpid()); time.sleep(2)
        os.write(1, os.pread(file, 44, 11 * 200000))"""))
    job.read_line()
    time.sleep(0.3)
    everybody = family_of(job.process.pid)
    for pid in everybody:
        os.kill(pid, signal.SIGSTOP)
    far.daemon("kill"), far.daemon("start")
    far.plain("cat b/file >/dev/null")
    time.sleep(2)
    for pid in reversed(everybody):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
        time.sleep(0.2)
    assert job.finish(None).output in ("", "".join(f"a{number:09}\n" for number in range(200001, 200005)))


@pytest.mark.lab(servers=2, groups=2, leases=False)
def test_guesses_are_not_confirmed_by_way_of_another_volume_after_theirs_has_gone_back(lab):
    """Alice cannot connect to that volume, and so cannot hear that it has gone back in time. The root volume has her guesses
    checked there, where Bob's change has reached the same versions again."""
    lab.volume("create", "chip", group=2)
    alice = lab.client("alice", rtt="20ms")
    alice.daemon("stop")
    port = tomllib.loads((alice.folder / "client.toml").read_text())["servers"][1].split(":")[1]
    local(f"gcc -shared -fPIC -o firewall.so {PROGRAMS}/firewall.c", lab.scratch)
    lab.launcher = ["env", f"LD_PRELOAD={lab.scratch}/firewall.so", f"FIREWALL={lab.scratch}/closed", f"FIREWALL_PORT={port}"]
    alice.daemon("start")
    lab.launcher = []
    alice.plain("echo monday >chip/f; touch copy")
    data, copy = lab.folder / "server-2/data", lab.scratch / "copy"
    lab.server(2, "stop"), local(f"cp -a {data} {copy}"), lab.server(2, "start")
    alice.plain("echo lost >chip/f")
    work = "exec 3>copy; read word <chip/f; echo $word >&3"
    alice.run(work)
    (lab.scratch / "closed").touch()
    lab.server(2, "stop"), local(f"rm -r {data}; mv {copy} {data}"), lab.server(2, "start")
    bob = lab.client("bob")
    bob.plain("echo good >chip/f; : >copy")
    ends_within(alice.start(work), 10)
    assert bob.plain("cat copy").output in ("", "good\n")
