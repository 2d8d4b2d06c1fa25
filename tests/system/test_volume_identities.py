"""Volumes that are deleted, renamed or brought back by an older disk."""
import contextlib
import os
import shutil
import signal
import time

import pytest
from cluster_rig import admit_users, await_spare, data, fresh_client
from controls import TRIGGER_AND_CONTROL, trigger
from harness import BIN, ahead, eventually, local


@pytest.mark.lab(servers=6, groups=2, seconds=115)
@pytest.mark.parametrize("case", ["after a founding", "control"])
def test_a_silent_group_with_the_only_new_copy_of_a_volume_is_not_retired(lab, case):
    """Group 1 has lost the move of a volume to group 2, which is down. In the control it has not gone back."""
    lab.volume("create", "chip", group=1)
    fresh_client(lab).plain("echo old >chip/f")
    await_spare(lab.folder / "server-1", 1)
    if case != "control":
        lab.server(3, "stop")
    lab.volume("move", "chip", group=2)
    fresh_client(lab).plain("echo saved >chip/f")
    lab.server("4,5,6", "kill")
    if case != "control":
        lab.server("1,2", "wipe")
        local(f"rm -r {data(lab, 3)}/cluster")
        for number in 1, 2, 3:
            (data(lab, number) / "found").touch()
        lab.server("1,2,3", "start")
        eventually(lambda: not any((data(lab, number) / "found").exists() for number in (1, 2, 3)))
        lab.server("1,2,3", "stop")
        for number in 1, 2, 3:
            (data(lab, number) / "cluster/founder").unlink()
        lab.server("1,2,3", "start")
        admit_users(lab)
    removal = ahead(f"group remove {lab.folder} 2 --patience 20s", status=None)
    assert "out of the cluster" not in removal.output and "Group 2" in ahead(f"group list {lab.folder}").output, removal.errors


@pytest.mark.unsanitized
@pytest.mark.lab(settings=["threads = 1"], seconds=115)
@trigger("rsync")
def test_what_root_copies_into_a_volume_that_is_being_deleted_as_empty_is_kept_or_refused(lab, case):
    """`rsync -a` would give the sealed root the mode of its source. No file is deleted unasked."""
    root = lab.client("root", user="0:0")
    local("mkdir source; echo design >source/f", lab.scratch)
    lab.volume("create", "a")
    for connection in range(6, 40):
        (log := lab.scratch / f"log-{connection}").touch()
        stop = f"strace -o {log} -e trace=connect -e inject=connect:signal=STOP:when={connection}"
        deletion = root.start_plain(f"{stop} {BIN}/ahead volume delete {lab.folder} a")
        eventually(lambda: deletion.process.poll() is not None or "stopped by SIGSTOP" in log.read_text())
        copy = f"cp {lab.scratch}/source/f a" if case == "control" else f"rsync -a {lab.scratch}/source/ a"
        is_saved = root.plain(f"test -d a; {copy}; sync a/f", status=None).status == 0
        with contextlib.suppress(ProcessLookupError):
            os.killpg(deletion.process.pid, signal.SIGCONT)
        deletion.finish(None)
        if not is_saved:
            break
        assert root.plain("cat a/f; rm a/f", status=None).output == "design\n", deletion.output


@contextlib.contextmanager
def undone_on(lab, server, goes_back=True):
    """Afterwards that single server starts on a copy of its disk from before."""
    lab.server(server, "stop")
    shutil.copytree(data(lab, server), lab.scratch / "old")
    lab.server(server, "start")
    eventually(lambda: ahead(f"cluster status {lab.folder}", status=None).status == 0)
    yield
    time.sleep(3)  # The other group hears of the newest table.
    lab.server(server, "stop")
    if goes_back:
        shutil.rmtree(data(lab, server))
        (lab.scratch / "old").rename(data(lab, server))
    lab.server(server, "start")
    eventually(lambda: all(volume["state"] == "served" for volume in lab.volumes().values()))


@pytest.mark.known_bug("tools14", controls=["control"])
@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("is_deleted_meanwhile", [True, False], ids=["trigger", "control"])
def test_the_successor_of_a_deleted_volume_gets_its_name_back_after_group_1_has_gone_back(lab, is_deleted_meanwhile):
    """recovery.md: "For a volume that was made in the lost time, run `ahead volume create` again. It gives the volume its name
    back, with its files."

    /chip is deleted and made again on group 2, and users fill it. Group 1 then starts on an older disk. The name leads to the
    deleted volume again, which is sealed and empty, while `volume list` says that /chip is served. `volume create` and `rmdir`
    give EBUSY, `volume rename` says to run `volume create`, and `volume delete` means the successor, and suggests --destroy. No
    command takes the dead name away, so the users never reach their files.

    attach (src/tools/admin/volume_commands.cc) removes whatever is at the path as a plain folder, without kOfVolume, and
    delete_volume (volume_names.cc) goes by the table, in which that deletion is finished."""
    lab.volume("create", "chip", group=2)
    if not is_deleted_meanwhile:
        lab.volume("delete", "chip")
    with undone_on(lab, 1):
        if is_deleted_meanwhile:
            lab.volume("delete", "chip")
        lab.volume("create", "chip", group=2)
        ann = lab.client("ann")
        ann.plain("echo design >chip/f")
        ann.daemon("stop")
    lab.volume("create", "chip")
    assert lab.client("bob").plain("cat chip/f").output == "design\n"


@pytest.mark.known_bug("tools15", controls=["control"])
@pytest.mark.lab(servers=2, groups=2, leases=False)
@TRIGGER_AND_CONTROL
def test_a_volume_that_has_gone_back_does_not_confirm_its_former_name(lab, trigger):
    """P232: a volume is renamed at one moment for every client and job. The brief: no result that the servers would not have
    produced.

    /chip is renamed to /cpu, and a plain folder takes the old name. The volume's single server then starts on an older disk. A
    job on a client that was away meanwhile writes `chip/f`. That is confirmed, and overwrites `cpu/f`; the folder `chip` stays
    empty.

    The volume confirms guesses about its name from a copy (Territory::is_right_about_the_way), which has gone back with it.
    After such a start the servers compare the ghosts' modes with the folders above (src/server/volumes/wall_keeper.cc), but not
    their names."""
    lab.volume("create", "chip", group=2)
    ann, bob = lab.client("ann"), lab.client("bob")
    ann.plain("echo design >chip/f")
    bob.run("cat chip/f")
    local("mkfifo go", lab.scratch)
    job = bob.start(f"cat chip/f; read <{lab.scratch}/go; echo scribble >{bob.mount}/chip/f")
    job.read_line()
    bob.link("--cut")
    with undone_on(lab, 2, trigger):
        lab.volume("rename", "chip cpu")
        ann.plain("mkdir chip")
        ann.daemon("stop")
    time.sleep(3)
    local("echo >go", lab.scratch)
    bob.link("--heal")
    job.finish()
    assert lab.client("carol").plain("cat cpu/f; ls chip").output == "design\nf\n"


@pytest.mark.known_bug("tools16", controls=["control"])
@pytest.mark.lab(servers=2, groups=2)
@TRIGGER_AND_CONTROL
def test_a_deleted_volume_that_an_older_disk_brings_back_is_in_the_backups(lab, trigger):
    """backups.md: "One file holds every volume". volumes.md: a volume counts for `backup` and `fsck` "from the moment at which
    it has its name". recovery.md allows for a single server that is rolled back.

    /chip is deleted by mistake, and the operator puts group 1's older disk back. /chip is there again with its files, and users
    work in it. But group 2's newer table still calls it deleted. So every backup leaves it out and exits with 0,
    `verify-backup` calls that whole, and `volume list` and `fsck` omit it.

    note_named_volumes (src/tools/admin/volumes.cc) passes over a deleted volume though it has a name, and add_last_piece
    (backup_commands.cc) excuses the missing name by `deleted_from`."""
    lab.volume("create", "tools", group=2), lab.volume("create", "chip", group=1)
    ann = lab.client("ann")
    ann.plain("echo design >chip/f")
    ann.daemon("stop")
    with undone_on(lab, 1):
        if trigger:
            lab.volume("delete", "chip --destroy")
    bob = lab.client("bob", settings=["patience = '5s'"])
    is_in_use = bob.plain("cat chip/f; echo new work >chip/g; sync chip/g", status=None).status == 0
    if is_in_use and ahead(f"backup {lab.folder} nightly", lab.scratch, status=None).status == 0:
        ahead("verify-backup nightly", lab.scratch)
        ahead(f"restore {lab.folder} nightly --path chip/g --to g", lab.scratch)
