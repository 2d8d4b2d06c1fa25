"""Backups from snapshots: incremental, with a credential that only reads, verified, and restored in part."""
import json
import subprocess

import pytest
from harness import BIN, Lab, ahead, eventually, local

PICTURE = "find . -printf '%p %y %m %U:%G %n %s %T@ %l\\n' | sort; cat $(find . -type f -size -30M | sort) | sha256sum; getfattr -hd $(find . | sort)"
TREE = """mkdir -p chip/rtl/empty other; cd chip; head -c 20M /dev/urandom >image; ln image rtl/twin; ln -s rtl link; mkfifo pipe
          for i in {1..30}; do head -c 9000 /dev/urandom >rtl/$i.v; done; setfattr -n user.k -v v rtl rtl/1.v; chown 7001:500 rtl/2.v || :
          chmod 2750 rtl; truncate -s 3T sparse; echo end >>sparse"""


def test_each_backup_holds_only_what_is_new_and_restores_its_own_day(lab):
    client, pictures = lab.client("client"), {}
    changes = {"monday": TREE,
               "tuesday": "cd chip; echo x | dd of=image bs=1 seek=9999999 conv=notrunc; mv rtl hdl; echo more >>sparse; rm hdl/3.v",
               "wednesday": "cd chip; cp image copy; echo new >hdl/new.v; chmod 700 hdl"}
    for before, (day, change) in zip([None, *changes], changes.items()):
        client.run(change)
        pictures[day] = client.run(PICTURE, cwd="chip").output
        ahead(f"backup {lab.folder} {day}" + (f" --since {before}" if before else ""), lab.scratch)
        assert ((lab.scratch / day).stat().st_size > 20 << 20) if not before else (lab.scratch / day).stat().st_size < 150_000
    assert json.loads(ahead(f"snapshot list {lab.folder} --json").output)["snapshots"] == []
    for target in "monday", "tuesday":
        assert "needs" in ahead(f"backup {lab.folder} {target} --since tuesday", lab.scratch, status=1).errors

    # They can be moved together, and be checked with no cluster.
    local("mkdir shelf; mv *day shelf", lab.scratch)
    report = json.loads(ahead("verify-backup shelf/wednesday --json", lab.scratch).output)
    assert [name.split("/")[-1] for name in report["files"]] == ["wednesday", "tuesday", "monday"]
    with Lab() as new:
        ahead(f"restore {new.folder} shelf/wednesday", lab.scratch)
        ahead(f"restore {new.folder} shelf/tuesday --path chip --to other/tuesday", lab.scratch)
        restored = new.client("client")
        assert restored.run(PICTURE, cwd="chip").output == pictures["wednesday"]
        assert restored.run(PICTURE, cwd="other/tuesday").output == pictures["tuesday"]
        assert restored.plain("tail -c 9 chip/sparse").output == "end\nmore\n"
        ahead(f"fsck {new.folder}")

    local("printf X | dd of=shelf/monday bs=1 seek=5000000 conv=notrunc; printf Y | dd of=shelf/monday bs=1 seek=6000000 conv=notrunc", lab.scratch)
    assert "monday is damaged" in ahead("verify-backup shelf/wednesday", lab.scratch, status=1).errors
    ahead(f"backup {lab.folder} shelf/tuesday", lab.scratch)
    assert "has been replaced" in ahead("verify-backup shelf/wednesday", lab.scratch, status=1).errors


def test_one_path_is_restored_into_a_share_in_use(lab):
    client, file = lab.client("client"), lab.scratch / "backup"
    client.run(TREE.replace("20M", "1M"))
    before = client.run(PICTURE, cwd="chip/rtl").output.replace(" 2 1048576", " 1 1048576")
    ahead(f"backup {lab.folder} {file}")
    client.run("rm -r chip/rtl; echo newer >chip/image; ln -s other door")
    for words, complaint in [("--path chip/image", "exists"), ("--path chip/typo", "does not hold"), ("--path ../x", "may not be part"),
                             ("--path chip/rtl --to door/rtl", "no folder /door"), ("--to x", "--path")]:
        assert complaint in ahead(f"restore {lab.folder} {file} {words}", status=1).errors

    # The first try stops part of the way, and shows nothing.
    ahead(f"quota set {lab.folder} / {65536 + 1_200_000}")
    assert "quota exceeded" in ahead(f"restore {lab.folder} {file} --path chip/rtl", status=1).errors
    assert not (client.mount / "chip/rtl").exists()
    ahead(f"quota set {lab.folder} / none")
    ahead(f"restore {lab.folder} {file} --path chip/rtl")
    ahead(f"restore {lab.folder} {file} --path /chip/image --to chip/image.old")
    assert client.run(PICTURE, cwd="chip/rtl").output == before
    assert client.plain("cmp image.old rtl/twin; cat image; ls -A", cwd="chip").output.split() == \
        ["newer", "image", "image.old", "link", "pipe", "rtl", "sparse"]
    ahead(f"fsck {lab.folder}")


@pytest.mark.lab(servers=3)
def test_a_backup_goes_on_through_a_failover_at_any_step(lab):
    client = lab.client("client")
    client.run("mkdir chip; cd chip; for i in {1..4}; do head -c 1M /dev/urandom >$i; done")
    ahead(f"backup {lab.folder} full", lab.scratch)
    # The backup is held at one of its writes to its file, while the sequencer dies and the share changes.
    for write in 3, 5:
        client.run("for i in {1..4}; do head -c 300K /dev/urandom >>$i; echo $RANDOM >small$i; done", cwd="chip")
        picture = client.run(PICTURE, cwd="chip").output
        partial = lab.scratch / f"{write}.partial"
        backup = subprocess.Popen(["strace", "-f", "-P", partial, "-e", "trace=write", "-e", f"inject=write:signal=STOP:when={write}",
                                   BIN / "ahead", "backup", lab.folder, lab.scratch / str(write), "--since", lab.scratch / "full"],
                                  stderr=subprocess.PIPE, text=True, start_new_session=True)
        try:
            assert any("stopped by SIGSTOP" in line for line in backup.stderr)
            lab.server(leader := lab.leader(), "kill")
            client.run("rm 1 small1", cwd="chip")
            lab.server(leader, "start")
        finally:
            local(f"kill -CONT -- -{backup.pid}")
        assert (backup.communicate()[1], backup.returncode)[1] == 0
        ahead(f"restore {lab.folder} {write} --path chip --to back{write}", lab.scratch)
        assert client.run(PICTURE, cwd=f"back{write}").output == picture


def test_credentials_for_backups_read_everything_and_change_nothing(lab):
    client = lab.client("client", user="0:0")
    client.run("chmod 777 .; mkdir -m 700 private; echo first >private/file; chown -R 7001 private")
    ahead(f"user add {lab.folder} tape --backup", lab.scratch)
    ahead(f"user add {lab.folder} ann --ids 7001:7001", lab.scratch)
    ahead("backup tape live", lab.scratch)
    assert "has no snapshots" in ahead(f"snapshot list {lab.folder} /").output
    ahead(f"snapshot schedule {lab.folder} / daily --every 1d --keep 2")
    eventually(lambda: "daily." in ahead(f"snapshot list {lab.folder} /").output)
    for words in "snapshot create tape / mine", "quota set tape / 1MiB":
        assert "may only read" in ahead(words, lab.scratch, status=1).errors
    for day, since in ("full", ""), ("more", "--since full"):
        ahead(f"snapshot create {lab.folder} / {day}")
        client.run(f"echo after {day} >>private/file")
        assert f"the snapshot {day}" in ahead(f"backup tape {day} {since}", lab.scratch).output
    ahead(f"restore {lab.folder} more --path private/file --to file", lab.scratch)
    assert client.plain("cat file").output == "first\nafter full\n"
    assert "a user's credentials" in ahead("backup ann stolen", lab.scratch, status=1).errors
    ahead(f"user revoke {lab.folder} tape")
    ahead("backup tape late --patience 2s", lab.scratch, status=1)


@pytest.mark.lab(servers=2, groups=2)
def test_volumes_are_saved_together_and_made_again_by_a_restore_that_is_interrupted(lab):
    client = lab.client("client")
    client.plain("mkdir -m 750 projects; echo top >notes")
    for path, group in ("projects/chip", 2), ("projects/chip/runs", 1), ("tools", 2):
        lab.volume("create", path, group)
        client.plain(f"cd {path}; mkdir sub; head -c 200K /dev/urandom >sub/file; setfattr -n user.k -v {path} .; chmod 2775 .")
    ahead(f"backup {lab.folder} full", lab.scratch)
    client.plain("cp projects/chip/sub/file tools/copy; echo new >projects/chip/runs/new")
    ahead(f"backup {lab.folder} more --since full", lab.scratch)
    assert (lab.scratch / "more").stat().st_size < 20_000
    ahead(f"restore {lab.folder} more --path projects/chip/runs/new --to tools/sub/back", lab.scratch)
    assert client.plain("cat tools/sub/back").output == "new\n"
    ahead(f"backup {lab.folder} last --since more", lab.scratch)

    with Lab(servers=2, groups=2) as new:
        new.server(2, "kill")
        assert "/projects/chip" in ahead(f"restore {new.folder} last --patience 1s", lab.scratch, status=1).errors
        new.server(2, "start")
        ahead(f"restore {new.folder} last", lab.scratch)
        assert new.client("client").plain(PICTURE).output == client.plain(PICTURE).output
        assert {path: one["group"] for path, one in new.volumes().items() if "abandoned" not in path} == \
            {path: one["group"] for path, one in lab.volumes().items()}
        ahead(f"fsck {new.folder}")
        assert "not empty" in ahead(f"restore {new.folder} last --volume tools", lab.scratch, status=1).errors
