"""P414 to P416: what a snapshot would free, locking one, and rolling a volume back to one."""
import json
import subprocess

import pytest
from harness import PYTHON, ahead, eventually

MIB = 1 << 20
SHOW = f"""{PYTHON} -c '
import os, stat
first = {{}}
def show(path):
    s = os.lstat(path)
    body = open(path, "rb").read() if stat.S_ISREG(s.st_mode) else os.readlink(path) if stat.S_ISLNK(s.st_mode) else ""
    marks = [] if stat.S_ISLNK(s.st_mode) else [(name, os.getxattr(path, name)) for name in sorted(os.listxattr(path))]
    print(path, oct(s.st_mode), s.st_uid, s.st_gid, s.st_mtime_ns, first.setdefault(s.st_ino, path), body, marks)
    for name in sorted(os.listdir(path)) if stat.S_ISDIR(s.st_mode) else ():
        show(path + "/" + name)
show(".")'"""


def snapshot(lab, verb, words, status=0):
    return ahead(f"snapshot {verb} {lab.folder} {words}", status=status)


def listed(lab, path):
    return {one["name"]: one for one in json.loads(snapshot(lab, "list", f"{path} --json").output)["snapshots"]}


def test_the_list_says_what_only_each_snapshot_holds(lab):
    ann = lab.client("ann")
    ann.plain("for name in gone twice copied edited; do head -c 2M /dev/urandom >$name; done")
    snapshot(lab, "create", "/ first")
    ann.plain(": >gone; cp copied copy; : >copied; head -c 1M /dev/urandom | dd of=edited conv=notrunc")
    snapshot(lab, "create", "/ second")
    ann.plain("rm twice")

    def frees():
        return {name: one["frees_bytes"] for name, one in listed(lab, "/").items()}
    assert frees() == {"first": 3 * MIB, "second": 0}
    snapshot(lab, "delete", "/ first")
    assert frees() == {"second": 2 * MIB}
    assert "frees 2" in snapshot(lab, "list", "/").output and "frees" not in snapshot(lab, "list", "/ --no-sizes").output


@pytest.mark.lab(servers=3, seconds=150)
def test_nobody_deletes_a_locked_snapshot_or_its_volume(lab):
    lab.volume("create", "chip")
    ann = lab.client("ann")
    ann.plain("echo design >chip/file")
    snapshot(lab, "create", "chip tapeout --keep-for 10s"), snapshot(lab, "create", "chip other")
    for words in "--until 2031-02-30", "--until 2001-01-01", "--until soon", "--for 40000d", "", "--for 1d --until 2090-01-01":
        snapshot(lab, "lock", f"chip other {words}", status=1)
    assert listed(lab, "chip")["other"]["locked_until"] is None

    snapshot(lab, "lock", "chip tapeout --until 2090-01-01")
    assert "shortened" in snapshot(lab, "lock", "chip tapeout --for 1s", status=1).errors
    lab.server("leader:chip", "kill")
    snapshot(lab, "create", "chip brief --keep-for 10s")
    snapshot(lab, "lock", "chip other --for 2s")
    assert "locked until 2090-01-01" in snapshot(lab, "delete", "chip brief tapeout", status=1).errors
    assert "locked until" in ahead(f"volume delete {lab.folder} chip --destroy", status=1).errors
    ahead(f"volume rename {lab.folder} chip cpu")
    eventually(lambda: "brief" not in listed(lab, "cpu"))
    assert ann.plain("cat cpu/.snapshot/tapeout/file").output == "design\n"
    eventually(lambda: listed(lab, "cpu")["other"]["locked_until"] is None)
    snapshot(lab, "delete", "cpu other")


@pytest.mark.lab(servers=3, seconds=150)
def test_a_rollback_gives_every_client_the_snapshots_tree(lab):
    lab.volume("create", "chip")
    root, ann = lab.client("root", user="0:0"), lab.client("ann", "20ms", user="0:0")
    root.plain("""mkdir -p same moved/deep becomes-file closed
        echo same >same/file; echo one >edited; echo two >moved/deep/file
        echo x >becomes-folder; echo linked >link1; ln link1 same/link2; echo twin >twin1; cp -p twin1 twin2; ln -s edited symlink
        echo >mode; mkfifo fifo; echo secret >closed/file; chown -R 7001:7002 moved closed
        chmod 4750 moved/deep/file; chmod 700 closed
        setfacl -m u:7003:r edited; setfacl -dm u:7003:rx same; setfattr -n user.a -v b mode closed""", cwd="chip")
    before = root.plain(SHOW, cwd="chip").output
    number = root.plain("stat -c %i same/file", cwd="chip").output
    snapshot(lab, "create", "chip good")
    root.plain("""echo more >>edited; mv moved elsewhere; rmdir becomes-file; echo >becomes-file; rm becomes-folder fifo link1
        mkdir -p becomes-folder/a/b; cp -p same/link2 link1; ln -f twin1 twin2; ln -sf mode symlink; chmod 600 mode
        setfacl -k same; setfattr -x user.a mode; chmod 777 closed; chown 7009 .; echo new >same/new""", cwd="chip")
    after = ann.run(SHOW, cwd="chip").output
    ann.plain(SHOW, cwd="chip")
    assert "no snapshot named" in snapshot(lab, "rollback", "chip missing", status=1).errors

    snapshot(lab, "rollback", "chip good")
    assert ann.run(SHOW, cwd="chip").output == ann.plain(SHOW, cwd="chip").output == before
    assert root.plain("stat -c %i same/file", cwd="chip").output == number
    assert "0 restored, 0 removed, and 0" in snapshot(lab, "rollback", "chip good").output
    kept, = set(listed(lab, "chip")) - {"good"}
    snapshot(lab, "rollback", f"chip {kept}")
    assert ann.plain(SHOW, cwd="chip").output == after
    ahead(f"fsck {lab.folder}")


def test_a_rollback_leaves_the_volumes_below_alone(lab):
    ann = lab.client("ann")
    ann.plain("mkdir projects; echo old >projects/file")
    snapshot(lab, "create", "/ early")
    lab.volume("create", "projects/chip")
    ann.plain("echo new >projects/file; echo inside >projects/chip/file")
    snapshot(lab, "rollback", "/ early")
    assert ann.plain("cat projects/file projects/chip/file").output == "old\ninside\n"
    ann.plain("mkdir later; echo new >projects/file")
    lab.volume("create", "later/cpu")
    names = set(listed(lab, "/"))
    assert "/later/cpu lies in" in snapshot(lab, "rollback", "/ early", status=1).errors
    assert ann.plain("cat projects/file").output == "new\n" and set(listed(lab, "/")) == names


@pytest.mark.lab(seconds=150)
def test_a_rollback_destroys_no_file_that_was_saved_meanwhile(lab):
    ann = lab.client("ann")
    ann.run("seq 300 | xargs touch")
    snapshot(lab, "create", "/ empty")
    writer = ann.start_plain("for i in $(seq 300); do echo $i >.new && mv .new $i && echo $i; done; true", stdin=subprocess.PIPE)
    first = writer.read_line()
    for _ in range(5):
        snapshot(lab, "rollback", "/ empty", status=None)
    saved = (first + writer.finish().output).split()
    assert set(saved) <= set(ann.run("cat [0-9]* .snapshot/*/[0-9]*").output.split())


@pytest.mark.lab(standby_rtt="0ms", seconds=150)
def test_a_standby_has_the_rollback_and_the_lock(lab):
    ann = lab.client("ann")
    ann.plain("echo old >file")
    snapshot(lab, "create", "/ good"), snapshot(lab, "lock", "/ good --for 1d")
    ann.plain("echo new >file; echo >extra")
    snapshot(lab, "rollback", "/ good")
    ann.plain("ls")
    ahead("sync --standby", cwd=ann.mount)
    lab.site("main", "kill")
    ahead(f"standby promote {lab.folder} --old-site-is-off")
    assert lab.client("bob").plain("ls; cat file").output == "file\nold\n"
    assert "locked" in snapshot(lab, "delete", "/ good", status=1).errors
