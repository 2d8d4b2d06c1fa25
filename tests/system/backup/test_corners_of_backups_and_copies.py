"""Backups, restores, imports and exports of uncommon shares."""
import itertools
import shutil
import signal

import pytest
from harness import BIN, Job, Lab, ahead, eventually, local
from harness.controls import trigger
from harness.rigs import rights as rights_rig
from harness.rigs.backup import back_up_with_an_older_root

root = rights_rig.root


@trigger("reused")
def test_a_backup_of_a_snapshot_that_is_deleted_meanwhile_holds_no_other(lab, case):
    """P110, P83. The backup knows its snapshot only by its slot, which the 125th snapshot after it takes."""
    client = lab.client("client")
    client.plain("echo released >file")
    ahead(f"snapshot create {lab.folder} / release")
    # It stops as it writes its first piece, before it reads the volume. An earlier volume would hold it up there too.
    stop = f"strace -D -o trace -P {lab.scratch}/backup.partial -e trace=write -e inject=write:signal=STOP:when=2"
    backup = lab.adopt(Job(f"touch trace; exec {stop} {BIN}/ahead backup {lab.folder} backup --snapshot release", lab.scratch))
    assert "from the snapshot release" in backup.read_line()
    eventually(lambda: "stopped" in (lab.scratch / "trace").read_text())
    client.plain("echo later >file")
    ahead(f"snapshot delete {lab.folder} / release")
    local(f"for _ in $(seq {1 if case == 'control' else 124}); do "
          f"{BIN}/ahead snapshot create {lab.folder} / other; {BIN}/ahead snapshot delete {lab.folder} / other; done")
    ahead(f"snapshot create {lab.folder} / other")
    backup.process.send_signal(signal.SIGCONT)
    if backup.finish(None).status == 0:
        ahead(f"restore {lab.folder} backup --path file --to restored", lab.scratch)
        assert client.plain("cat restored").output == "released\n"


@pytest.mark.lab(servers=2, groups=2)
@trigger("survivor")
def test_a_share_is_backed_up_again_after_its_first_server_was_emptied_and_restored(lab, case):
    """P85. These are the steps for a damaged single server. In the control, no volume has outlived it."""
    lab.volume("create", "chip", group=1 if case == "control" else 2)
    client = lab.client("client")
    client.plain("echo design | tee a >chip/b")
    client.daemon("stop")
    ahead(f"backup {lab.folder} sunday", lab.scratch)
    lab.server(1, "stop")
    data = lab.folder / "server-1/data"
    shutil.rmtree(data), data.mkdir(), (data / "found").touch()
    lab.server(1, "start")
    print(ahead(f"restore {lab.folder} sunday", lab.scratch, status=None).errors)
    ahead(f"backup {lab.folder} monday", lab.scratch)


@trigger("allocated", "zeros")
def test_a_restored_file_has_no_holes_that_its_original_lacked(lab, case):
    """P83. Overwriting always works under a quota, but filling a hole is growth."""
    client = lab.client("client")
    client.plain({"allocated": "fallocate -l 8M file", "zeros": "head -c 8M /dev/zero >file",
                  "control": "head -c 8M /dev/urandom >file"}[case])
    ahead(f"backup {lab.folder} backup", lab.scratch)
    ahead(f"restore {lab.folder} backup --path file --to restored", lab.scratch)
    ahead(f"quota set {lab.folder} / 4MiB")
    for name in "file", "restored":
        client.plain(f"dd if=/dev/urandom of={name} bs=1M count=8 conv=notrunc,fsync")


@trigger("symlink")
def test_a_symlink_named_snapshot_does_not_stop_an_import(lab, case):
    """P54. The volume has snapshots, so the name is taken. In the control it is a folder's, which is left out."""
    client = lab.client("client")
    ahead(f"snapshot create {lab.folder} / first")
    make = "mkdir" if case == "control" else "ln -s .zfs/snapshot"
    local(f"mkdir -p filer/rtl; echo design >filer/rtl/alu.v; {make} filer/.snapshot", lab.scratch)
    print(ahead(f"import filer {client.mount}", lab.scratch, status=None).errors)
    assert client.plain("cat rtl/alu.v").output == "design\n"


@trigger("abandoned")
def test_no_name_of_a_volume_stops_the_backups(lab, case):
    """P83. The table marks a path that has been given up by adding this very name. It may be refused."""
    lab.client("client").plain("mkdir projects")
    lab.volume("create", f"'projects/({case})'", status=None)
    ahead(f"backup {lab.folder} backup", lab.scratch)


@pytest.mark.lab(servers=2, groups=2)
@trigger("killed")
def test_the_nightly_backup_after_a_killed_restore_of_a_lost_volume_keeps_that_volume(lab, case):
    """P85. Each run is killed one connection later, until the volume has a root. In the control, one is killed at its first."""
    lab.volume("create", "chip", group=2)
    client = lab.client("client")
    client.plain("head -c 1M /dev/urandom >other; echo design >chip/alu.v")
    client.daemon("stop")
    nightly = f"backup {lab.folder} nightly"
    ahead(nightly, lab.scratch)
    lab.server(2, "stop")
    data = lab.folder / "server-2/data"
    shutil.rmtree(data), data.mkdir(), (data / "found").touch()
    lab.server(2, "start")
    for number in itertools.count(1):
        local(f"strace -o /dev/null -e inject=connect:signal=KILL:when={number} "
              f"{BIN}/ahead restore {lab.folder} nightly --volume chip", lab.scratch, status=None)
        backup = ahead(nightly, lab.scratch, status=None)
        print(number, backup.status, backup.output, backup.errors)
        if case == "control" or "is lost" not in backup.errors:
            break
    local("grep -q design nightly*", lab.scratch)


@trigger("younger")
def test_a_young_volume_is_restored_behind_the_folder_that_closed_it(lab, root, case):
    """P83, P122. Bob could never reach that volume."""
    back_up_with_an_older_root(lab, root, "mkdir -m 755 teams", "chmod 700 teams", case == "younger")
    with Lab() as new:
        ahead(f"restore {new.folder} backup", lab.scratch)
        assert new.client("bob", user="1002:1002").plain("cat teams/chip/plan", status=None).output == ""


@trigger("volume")
def test_a_path_is_restored_from_where_a_younger_volume_is_now(lab, root, case):
    """P83. The root volume's snapshot has the file."""
    folder = "teams/other" if case == "control" else "teams/chip"
    back_up_with_an_older_root(lab, root, f"mkdir -p {folder}; echo design >{folder}/alu.v", f"rm -r {folder}", True)
    ahead(f"restore {lab.folder} backup --path {folder}/alu.v --to restored", lab.scratch)
    assert root.plain("cat restored").output == "design\n"
