"""Volumes that are deleted, renamed or brought back by an older disk."""
import contextlib
import os
import shutil
import signal
import subprocess
import time

import pytest
from harness import BIN, ahead, eventually, local
from harness.controls import TRIGGER_AND_CONTROL, trigger
from harness.rigs.cluster import admit_users, await_spare, data, fresh_client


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


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("is_deleted_meanwhile", [True, False], ids=["trigger", "control"])
def test_the_successor_of_a_deleted_volume_gets_its_name_back_after_group_1_has_gone_back(lab, is_deleted_meanwhile):
    """recovery.md: `ahead volume create` gives a volume that was made in the lost time its name back, with its files."""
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


@pytest.mark.lab(servers=2, groups=2, leases=False)
@TRIGGER_AND_CONTROL
def test_a_volume_that_has_gone_back_does_not_confirm_its_former_name(lab, trigger):
    """P232. A job that was away during the renaming writes to the plain folder that has taken the old name."""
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


@pytest.mark.lab(servers=2, groups=2)
@TRIGGER_AND_CONTROL
def test_a_deleted_volume_that_an_older_disk_brings_back_is_in_the_backups(lab, trigger):
    """A volume that users can work in is in every backup that succeeds."""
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


@pytest.mark.lab(servers=2, groups=2, leases=False)
def test_a_volume_that_has_gone_back_past_its_deletion_takes_writes_only_with_a_name(lab):
    """A program that was away during the deletion is still inside. Then the volume above goes back too."""
    lab.volume("create", "chip", group=2)
    ann = lab.client("ann")
    ann.plain("mkdir chip/rtl; echo design >chip/rtl/f")
    shell = ann.start_plain("echo; read; mkdir new", cwd="chip/rtl", stdin=subprocess.PIPE)
    shell.read_line()
    ann.link("--cut")
    with undone_on(lab, 1):
        (lab.scratch / "old").rename(lab.scratch / "first")
        with undone_on(lab, 2):
            lab.volume("delete", "chip --destroy")
        (lab.scratch / "first").rename(lab.scratch / "old")
        ann.link("--heal")
        shell.tell()
        assert "Read-only file system" in shell.finish(1).errors
        ann.daemon("stop")
    bob = lab.client("bob")
    eventually(lambda: bob.plain("mkdir chip/rtl/new", status=None).status == 0)


@pytest.mark.lab(servers=2, groups=2)
def test_every_command_knows_nested_volumes_whose_deletion_was_undone(lab):
    ann = lab.client("ann")
    ann.plain("mkdir teams")
    lab.volume("create", "tools", group=2), lab.volume("create", "teams/chip", group=1)
    lab.volume("create", "teams/chip/core", group=1)
    ann.plain("echo design >teams/chip/core/f")
    ann.daemon("stop")
    with undone_on(lab, 1):
        lab.volume("delete", "teams/chip/core --destroy"), lab.volume("delete", "teams/chip")
    assert lab.client("bob").plain("cat teams/chip/core/f").output == "design\n"
    eventually(lambda: "/teams/chip/core " in ahead(f"volume list {lab.folder}").output)
    assert "/teams/chip/core" in ahead(f"fsck {lab.folder}").output
    ahead(f"backup {lab.folder} nightly", lab.scratch)
    ahead(f"restore {lab.folder} nightly --path teams/chip/core/f --to f", lab.scratch)
    assert "lies in it" in ahead(f"volume delete {lab.folder} teams/chip --destroy", status=1).errors
    lab.volume("rename", "teams/chip teams/cpu"), lab.volume("move", "teams/cpu/core", group=2)
    assert fresh_client(lab).plain("cat f teams/cpu/core/f").output == "design\n" * 2


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("command, words, aside", [("delete", "chip --destroy", "chip.found-1"), ("rename", "chip cpu", "cpu")])
def test_a_volume_that_is_back_at_the_path_of_its_successor_makes_way_and_keeps_its_files(lab, command, words, aside):
    lab.volume("create", "chip", group=1)
    ann = lab.client("ann")
    ann.plain("echo old >chip/f")
    with undone_on(lab, 1):
        lab.volume(command, words), lab.volume("create", "chip", group=2)
        ann.plain("echo new >chip/f")
        ann.daemon("stop")
    assert fresh_client(lab).plain("cat chip/f").output == "old\n"
    assert "nothing was deleted" in ahead(f"volume delete {lab.folder} chip --destroy", status=1).errors
    lab.volume("create", "chip")
    assert fresh_client(lab).plain(f"cat {aside}/f chip/f").output == "old\nnew\n"


@pytest.mark.lab(servers=2, groups=2)
def test_the_name_of_a_deleted_volume_can_be_deleted_again(lab):
    lab.client("ann").plain("mkdir teams")
    lab.volume("create", "teams/chip", group=2), lab.volume("create", "tools", group=1)
    with undone_on(lab, 1):
        lab.volume("delete", "teams/chip")
    assert fresh_client(lab).plain("ls tools; ls teams").output == "chip\n"
    lab.volume("delete", "teams/chip")
    fresh_client(lab).plain("mv teams old; rmdir old")
