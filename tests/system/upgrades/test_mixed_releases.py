"""Clusters and clients part of the way through an upgrade from 0.2.0."""
import contextlib
import os
import subprocess
import time
from pathlib import Path

import pytest
from harness import BIN, Lab, eventually, local
from harness.rigs.operator import ends_within
from harness.rigs.releases import release, upgrade

EARLIER = Path(os.environ.get("AHEAD_EARLIER_BIN", "missing"))

needs_earlier = pytest.mark.skipif(not EARLIER.is_dir(), reason="AHEAD_EARLIER_BIN must name a folder with the programs of 0.2.0")


@contextlib.contextmanager
def earlier_lab(**options):
    """Its servers are of 0.2.0. Whatever is started later is of this release, unless release() says otherwise."""
    with contextlib.ExitStack() as stack:
        with release(EARLIER):
            lab = stack.enter_context(Lab(**options))
        yield lab


def earlier(words, status=0):
    return local(f"{EARLIER}/ahead {words}", status=status)


@needs_earlier
@pytest.mark.parametrize("fault", ["daemon restarted", "job killed in an outage", "control"])
def test_a_new_client_keeps_a_volume_whose_group_is_still_old(fault):
    """Promise (P70, P186; upgrades.md): groups are upgraded one by one, and new clients work with old servers.

    Symptom: group 1 is upgraded, and group 2 still has a server of 0.2.0. If the client's daemon is restarted under a job that
    writes to a volume of group 2, or such a job is killed during a short outage, that volume hangs for the whole machine, on
    the mount and in every job. The old server logs "a message is malformed" three times a second. The job waits for ever.

    Cause: JobWelcome::cannot_fence (client/daemon/job_server.cc) looks only at the root volume's version. So the job's
    FenceStream (run/supervisor/rejoin.cc), or that of the recovery of its $TMPDIR (client/daemon/client.cc), goes to a server
    that does not know that question and closes the connection. The link sends it again, ahead of all else, on each new
    connection."""
    with earlier_lab(servers=2, groups=2) as lab:
        earlier(f"volume create {lab.folder} chip --group 2")
        upgrade(lab, 1)
        if fault == "control":
            upgrade(lab, 2)
        ann = lab.client("ann", rtt="60ms")
        ann.plain("echo saved >chip/note")
        script = "echo go; for i in $(seq 3000); do echo $i >$TMPDIR/t; echo $i >>chip/log; (( i % 20 )) || sleep 0.02; done"
        for how in ["daemon restarted", "job killed in an outage"] if fault == "control" else [fault]:
            job = ann.start(script, env={"TMPDIR": lab.scratch})
            job.read_line()
            time.sleep(0.6)
            if how == "daemon restarted":
                ann.daemon("stop"), ann.daemon("start")
            else:
                ann.link("--cut"), time.sleep(0.5), job.kill(), time.sleep(5), ann.link("--heal")
            time.sleep(3)
            reader = ann.start_plain("cat chip/note; echo more >>chip/other")
            assert ends_within(
                reader, 20
            ), f"the volume hangs; its server cut the client off {lab.logs()['server-2'].count('malformed')} times"
            assert reader.finish().output == "saved\n"
            assert ends_within(job, 30)


def today(words, status=0):
    return local(f"{BIN}/ahead {words}", status=status)


def await_spares(lab):
    eventually(lambda: today(f"cluster status {lab.folder}", None).output.count("1 more may fail") == lab.groups)


@needs_earlier
@pytest.mark.parametrize("trigger", ["a group that is still old", "a command of 0.2.0", "control"])
def test_the_table_of_volumes_keeps_its_renamings_and_deletions(trigger):
    """Servers and commands of 0.2.0 drop the members that they do not know from the table, and keep its version."""
    with earlier_lab(servers=6, groups=2) as lab:
        for volume in "gone", "chip", "tools":
            earlier(f"volume create {lab.folder} {volume} --group 1")
        lab.client("bob")

        def restart(*servers):
            for server in servers:
                lab.server(server, "stop"), lab.leader(), time.sleep(1), lab.server(server, "start"), await_spares(lab)
        restart(1, 2, 3)
        if trigger != "a group that is still old":
            restart(4, 5, 6)
        today(f"backup {lab.folder} {lab.scratch}/monday")
        today(f"volume delete {lab.folder} gone")
        today(f"volume rename {lab.folder} chip cpu")
        (earlier if trigger == "a command of 0.2.0" else today)(f"user revoke {lab.folder} bob")
        local(f"timeout 4 {BIN}/ahead volume move {lab.folder} tools --group 2", status=None)
        for _ in range(4 if trigger != "a command of 0.2.0" else 0):
            restart(lab.leader())
        if trigger == "a group that is still old":
            restart(4, 5, 6)
        today(f"volume move {lab.folder} tools --group 2")

        backup = today(f"backup {lab.folder} {lab.scratch}/monday", None)
        assert (sorted(lab.volumes()), backup.status) == (["/", "/cpu", "/tools"], 0), backup.errors


@needs_earlier
@pytest.mark.parametrize("other_group", ["old", "control"])
def test_a_job_that_writes_to_an_old_group_keeps_the_access_lists_of_a_new_one(other_group):
    """The correction of a wrong guess about the new group comes by way of the old one, which knows no lists."""
    with earlier_lab(servers=2, groups=2) as lab:
        earlier(f"volume create {lab.folder} chip --group 1")
        earlier(f"volume create {lab.folder} build --group 2")
        upgrade(lab, 1)
        if other_group == "control":
            upgrade(lab, 2)
        ann, abroad, bob = lab.client("ann"), lab.client("abroad", rtt="200ms"), lab.client("bob", rtt="200ms", user="1002:1002")
        before = ann.plain("echo v1 >spec; chmod 640 spec; setfacl -m u:1002:rw spec; getfacl -cn spec", cwd="chip").output
        jobs = []
        for client in abroad, bob:
            client.run(f"cat chip/spec >build/{client.name}")
            jobs.append(client.start(f"echo ready; read; cat chip/spec >build/{client.name}", stdin=subprocess.PIPE))
            jobs[-1].read_line()
        time.sleep(1)
        ann.plain("echo v2 >>chip/spec")
        for job in jobs:
            job.tell()
        for job in jobs:
            job.finish(None)
        time.sleep(2)
        seen_by_bob = bob.plain("cat chip/spec 2>&1", status=None).output
        abroad.run("sed -i s/v2/v3/ chip/spec")
        assert (jobs[1].errors, seen_by_bob, ann.plain("getfacl -cn chip/spec").output) == ("", "v1\nv2\n", before)


@needs_earlier
@pytest.mark.parametrize("servers", ["old", "control"])
def test_a_job_that_copies_access_lists_to_old_servers_ends(servers):
    """Promise (P70, P15; access-lists.md): a client that is upgraded before its servers works, and until they are, setting a
    list fails with EOPNOTSUPP. So it does on the mount.

    The job guesses that the list will be taken. The rollback goes back to before the file was made, and the next try gives it
    another number."""
    with earlier_lab() as lab:
        if servers == "control":
            upgrade(lab, 1)
        local("mkdir -p ip/rtl; for i in {1..20}; do echo $i >ip/rtl/$i.v; done; setfacl -R -m u:1002:rX ip", lab.scratch)
        ann = lab.client("ann", rtt="20ms")
        ann.plain(f"cp -a {lab.scratch}/ip by-the-mount", status=None)
        job = ann.start(f"cp -a {lab.scratch}/ip by-a-job")
        assert ends_within(job, 40), today(f"status {ann.mount}").output
        assert job.finish(None).stats["rollbacks"] < 40
        ann.plain("diff -r by-the-mount by-a-job")


@needs_earlier
@pytest.mark.parametrize("target", ["old", "control"])
def test_a_move_that_waits_for_an_old_group_does_not_copy_without_end(target):
    """Promise (upgrades.md): a move to a group that still has old servers "waits for their upgrade".

    Symptom: each old server copies the whole volume, cannot open it, and copies it again a second later, at full speed, until
    it is upgraded. It writes 40 MiB some twenty times in as many seconds. That goes on after `ahead volume move` has been
    interrupted.

    Cause: the new servers lend a store to a borrower that cannot read it (serve(LendSnapshot) in server/volumes/host.cc), and
    `ahead volume move` orders the move without looking at the target's version. The loop itself is 0.2.0's
    (Resident::arrive)."""
    with earlier_lab(servers=2, groups=2) as lab:
        earlier(f"volume create {lab.folder} chip --group 1")
        upgrade(lab, 1)
        if target == "control":
            upgrade(lab, 2)
        lab.client("ann").plain("head -c 40M /dev/urandom >chip/image; sync chip/image")

        def written():
            return int(Path(f"/proc/{lab.pid('server-2')}/io").read_text().split("wchar:")[1].split()[0]) >> 20
        before = written()
        local(f"timeout 3 {BIN}/ahead volume move {lab.folder} chip --group 2", status=None)
        time.sleep(17)
        assert written() - before < 3 * 40


@needs_earlier
@pytest.mark.parametrize("daemon", ["old", "control"])
def test_the_doctor_finds_a_daemon_that_has_not_been_restarted(lab, daemon):
    """Promise (P37; troubleshooting.md): `ahead doctor` checks the daemon, and finds each fault.

    Symptom: after the package has been installed, and before the daemon is restarted, no job starts, and `clone`, `export` and
    `quota` fail. The doctor says "ok client its daemon is running", and exits with 0.

    Cause: check_daemon() in tools/admin/doctor_commands.cc only connects to the socket."""
    with release(EARLIER if daemon == "old" else BIN):
        ann = lab.client("ann")
    can_start_jobs = ann.run("true", status=None).status == 0
    doctor = today(f"doctor --config {ann.folder}/client.toml", None)
    assert can_start_jobs == (doctor.status == 0), doctor.output


@needs_earlier
@pytest.mark.skipif(os.geteuid() != 0, reason="it makes a file of another user")
@pytest.mark.parametrize("other_file", ["unreadable", "control"])
def test_a_folder_of_backups_from_0_2_is_still_cleared(lab, other_file):
    """The folder also holds a file that the backup's account cannot read, such as another user's log."""
    ann = lab.client("ann")
    local("mkdir full inc; echo ok >full/drive.log; touch -d yesterday full/drive.log; chown 1700 full/drive.log", lab.scratch)
    (lab.scratch / "full/drive.log").chmod(0o600 if other_file == "unreadable" else 0o644)
    for programs in [EARLIER] + [BIN] * 5:
        ann.plain("head -c 1M /dev/urandom >image")
        backup = f"setpriv --bounding-set -dac_override,-dac_read_search {programs}/ahead backup {lab.folder}"
        local(f"{backup} full/sunday; {backup} inc/monday --since full/sunday", lab.scratch)
    assert len(list(lab.scratch.glob("full/sunday.base-*"))) <= 2
