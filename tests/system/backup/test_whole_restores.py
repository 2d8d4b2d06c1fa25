"""What verifies is restored, whole and with its own rights."""
import os

import pytest
from harness import BIN, PYTHON, Job, Lab, ahead, eventually
from harness.controls import trigger
from harness.rigs import rights as rights_rig
from harness.rigs.host import EVE, Login

root = rights_rig.root
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="gives files away")


@pytest.mark.parametrize("then", ["{ahead} snapshot schedule {site} chip daily --every 1d --keep 7", "chgrp 500 chip", ":"],
                         ids=["schedule", "chgrp", "control"])
def test_a_resumed_restore_fills_a_volume_that_was_deleted_and_made_again(lab, then):
    """P83, P85. The operator moves a half restored volume to a roomier group by deleting it, and touches the new root."""
    lab.volume("create", "chip")
    lab.client("ann").plain("echo design | tee chip/a >chip/z; head -c 150M /dev/urandom >chip/big")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=2, groups=2) as new:
        root = new.client("root", user="0:0")  # noqa: F811
        restore = new.adopt(Job(f"{BIN}/ahead restore {new.folder} file", lab.scratch))
        eventually((root.mount / "chip/a").exists)
        restore.kill(), restore.finish(None)
        assert (root.mount / "chip/.ahead-restore").exists(), "it was killed too late"
        new.volume("delete", "chip --destroy"), new.volume("create", "chip", group=2)
        root.plain(then.format(ahead=BIN / "ahead", site=new.folder))
        ahead(f"restore {new.folder} file", lab.scratch)
        assert root.plain("ls chip").output == "a\nbig\nz\n"


@pytest.mark.lab(seconds=170)
@pytest.mark.parametrize("runs", [5800, 500], ids=["trigger", "control"])
def test_a_backup_that_verifies_is_restored_though_files_have_many_names(lab, runs):
    """P83, P85. Each of 55 files has a name in thousands of folders, so few links fit in a batch."""
    lab.volume("create", "chip")
    ahead(f"backup {lab.folder} sunday", lab.scratch)
    lab.client("ann", user="1001:1001").run(f"""{PYTHON} -c '
import os
os.makedirs("z/z/inputs"), os.mkdir("z/z/kept")
for suite in range(19):
    for run in range({runs}):
        os.makedirs(f"s{{suite}}/{{run}}")
    for name in f"{{suite}}a", f"{{suite}}b", f"{{suite}}c":
        open(f"z/z/inputs/{{name}}", "w").close()
        os.link(f"z/z/inputs/{{name}}", f"z/z/kept/{{name}}")
        for run in range({runs}):
            os.link(f"z/z/inputs/{{name}}", f"s{{suite}}/{{run}}/{{name}}")'""", cwd="chip")
    ahead(f"backup {lab.folder} monday --since sunday", lab.scratch)  # A full one fails alike, but takes minutes to make.
    ahead("verify-backup monday", lab.scratch)
    with Lab() as new:
        if ahead(f"restore {new.folder} monday", lab.scratch, status=None).status != 0:
            ahead(f"restore {new.folder} monday", lab.scratch)
        assert (new.client("ann", user="1001:1001").mount / "chip/z/z/inputs/18c").stat().st_nlink == runs + 2


@needs_root
@pytest.mark.parametrize("is_younger", [True, False], ids=["younger", "control"])
def test_a_restore_keeps_the_lists_of_the_folders_on_the_way_to_a_young_volume(lab, root, is_younger):
    """P122, P83. The root volume is read from a snapshot, after which those folders were made."""
    def take_snapshot():
        ahead(f"snapshot schedule {lab.folder} / daily --every 1d --keep 7")
        eventually(lambda: "daily." in ahead(f"snapshot list {lab.folder} /").output)
    ahead(f"user add {lab.folder} tape --backup", lab.scratch)
    is_younger and take_snapshot()
    root.plain("mkdir -m 750 teams; setfacl -m u:1002:rx,d:u:1002:rx teams; setfattr -n user.lead -v ann teams")
    lab.volume("create", "teams/chip")
    is_younger or take_snapshot()
    ahead("backup ./tape backup", lab.scratch)
    with Lab() as new:
        ahead(f"restore {new.folder} backup", lab.scratch)
        describe = "getfacl -n teams; getfattr -d teams"
        assert new.client("root", user="0:0").plain(describe).output == root.plain(describe).output


@needs_root
@pytest.mark.parametrize("later", ["setfacl -m u:1002:rwx,d:u:1002:rwx chip", "chmod 777 chip"], ids=["list", "control"])
def test_a_restored_volume_has_only_the_lists_of_its_backup(lab, root, later):
    """P83, P122. The root of the empty volume has a list, and the backup's had none."""
    lab.volume("create", "chip")
    root.plain("umask 022; chmod 750 chip; echo secret >chip/file")
    ahead(f"backup {lab.folder} backup", lab.scratch)
    before = root.plain("getfacl -Rn chip").output
    root.plain(f"rm chip/file; {later}")
    ahead(f"restore {lab.folder} backup --volume chip", lab.scratch)
    assert lab.client("bob", user="1002:1002").plain("cat chip/file", status=None).output == ""
    assert root.plain("getfacl -Rn chip").output == before


@trigger("volume by volume")
def test_a_restored_share_gives_no_deleted_volumes_number_to_a_new_one(lab, case):
    """P232, P95. A host may still be confined to that number."""
    lab.volume("create", "chip"), lab.volume("create", "gone"), lab.volume("delete", "gone")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab() as new:
        for words in [""] if case == "control" else ["--volume /", "--volume chip"]:
            ahead(f"restore {new.folder} file {words}", lab.scratch)
        new.volume("create", "secret")
        new.client("centre").plain("echo plans >secret/file")
        contractor = Login(new.shared_host("farm", policy="host;volumes=2;local-users", settings=["patience = '2s'"]), EVE)
        assert (new.volumes()["/secret"]["volume"], contractor.plain("cat secret/file", None).output) == (3, "")
