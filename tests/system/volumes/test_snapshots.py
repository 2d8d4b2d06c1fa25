"""Snapshots, as administrators take them and unmodified programs read them."""
import json

import pytest
from harness import BIN, ahead, eventually

PICTURE = """find . -mindepth 1 -printf '%p %y %m %U:%G %n %s %T@ %l\\n' | sort; cat $(find . -type f | sort) | sha256sum
             getfattr -d tree/big; tree/true"""
TREE = """mkdir -p tree/empty; cd tree; head -c 700000 /dev/urandom >big; ln big twin; ln -s big link; cp /bin/true .
          setfattr -n user.k -v v big; touch -d 2001-02-03 {1..100}; sqlite3 db 'create table t(x); insert into t values(7)'"""


def snapshots(lab):
    return [one["name"] for one in json.loads(ahead(f"snapshot list {lab.folder} --json").output)["snapshots"]]


def test_files_are_recovered_on_the_mount_and_in_jobs(lab):
    client = lab.client("client")
    client.run(TREE)
    then = client.run(PICTURE).output
    assert client.run("ls .snapshot", status=2).errors
    ahead(f"snapshot create {lab.folder} / monday")
    # No walk of the tree goes into it.
    assert client.run(PICTURE).output == then and client.plain("ls -A").output == "tree\n"
    client.run("echo more >>tree/big; setfattr -x user.k tree/big; rm -r tree; mkdir other")

    for run in client.plain, client.run, lambda *words, **options: lab.client("cold").run(*words, "--chaos", "10", **options):
        assert run(PICTURE, cwd=".snapshot/monday").output == then
    for run in client.plain, client.run:
        assert run("ls .snapshot; cd .snapshot/monday/tree; ls -a ..; /bin/pwd; cd -P ../../..; ls").output == \
            f"monday\n.\n..\ntree\n{client.mount}/.snapshot/monday/tree\nother\n"
        assert run("sqlite3 .snapshot/monday/tree/db 'select x from t'; [[ ! -w .snapshot/monday/tree/big ]]").output == "7\n"
        for change in ("echo x >>big", ": >big", "touch new", "touch big", "rm big", "mv big ../../..", "chmod 777 big",
                       "mkdir ../../new", "rmdir ../../../.snapshot", "setfattr -n user.k -v w big"):
            assert "Read-only file system" in run(change, cwd=".snapshot/monday/tree", status=1).errors, change
    client.run("rmdir other; cp -a .snapshot/monday/tree .")
    assert client.run(PICTURE).output == then

    ahead(f"snapshot delete {lab.folder} / monday")
    for run in client.plain, client.run:
        assert "No such file" in run("ls .snapshot; cat .snapshot/monday/tree/big", status=1).errors
    ahead(f"fsck {lab.folder}")


def test_a_folder_that_has_been_closed_since_cannot_be_read_through_one(lab):
    root, ann, bob = (lab.client(name, user=ids) for name, ids in [("root", "0:0"), ("ann", "7001:7001"), ("bob", "7002:7002")])
    root.plain("chmod 777 .")
    ann.run("for name in a b; do mkdir $name; echo secret >$name/design; done; echo public >notes")
    ahead(f"snapshot create {lab.folder} / then")
    read = "cat .snapshot/then/{a/design,b/design,notes}"
    assert bob.plain(read).output == bob.run(read).output == "secret\nsecret\npublic\n"
    ann.run("chmod 700 a b; rm -r b")
    # The first two have it all in their cache.
    for run in bob.run, bob.plain, lab.client("cold", user="7003:7003").run:
        done = run(read, status=1)
        assert done.output == "public\n" and done.errors.count("Permission denied") == 2, done.errors
    assert ann.run(read).output == "secret\nsecret\npublic\n"


def test_schedules_and_bad_input(lab):
    client = lab.client("client")
    client.plain("mkdir .snapshot")
    assert "rename it" in ahead(f"snapshot create {lab.folder} / a", status=1).errors
    client.plain("rmdir .snapshot")
    ahead(f"snapshot create {lab.folder} . a")
    for words, complaint in [("create DIR / a", "already"), ("create DIR / a/b", "name"), ("create DIR / ..", "name"),
                             ("create DIR nowhere b", "volume"), ("delete DIR / a typo", "typo"),
                             ("schedule DIR / often --every 1s", "--keep"), ("unschedule DIR / typo", "typo"),
                             ("schedule DIR / often --every 1s --keep 0", "--keep")]:
        assert complaint in ahead("snapshot " + words.replace("DIR", str(lab.folder)), status=1).errors
    assert snapshots(lab) == ["a"]

    ahead(f"snapshot schedule {lab.folder} / often --every 1s --keep 1")
    eventually(lambda: len(snapshots(lab)) > 1)
    first = snapshots(lab)[1]
    eventually(lambda: first not in snapshots(lab))
    ahead(f"snapshot unschedule {lab.folder} / often")
    assert "a" in client.plain("ls .snapshot").output.split()


@pytest.mark.lab(servers=3, settings=['orphan_grace = "1s"', 'sweep_every = "1s"'])
def test_they_are_of_one_moment_and_outlast_failovers_catching_up_and_sweeps(lab):
    client = lab.client("client")
    # Each round replaces both files, `first` first, and adds a line to a log.
    writer = client.start("""for ((i = 1; ; i++)); do
        for name in first second; do echo $i >new; mv new $name; done; echo $i >>log; sync log; [[ ! -e stop ]] || exit 0; done""")
    eventually((client.mount / "log").exists)
    show = "cat first second; tail -n 1 log; sha256sum log"
    seen = {}
    for name in "abc":
        leader = lab.leader()
        taking = client.start_plain(f"{BIN}/ahead snapshot create {lab.folder} / {name}")
        lab.server(leader, "wipe" if name == "b" else "kill")
        taking.finish()
        lab.server(leader, "start")
        seen[name] = client.plain(show, cwd=f".snapshot/{name}").output
        first, second, logged = map(int, seen[name].split()[:3])
        assert first >= second >= logged >= first - 1
    client.plain("touch stop")
    writer.finish()
    client.plain("rm first second log")
    ahead(f"snapshot delete {lab.folder} / b")
    sweeps = {part: log.count("swept") for part, log in lab.logs().items() if "server" in part}
    eventually(lambda: client.plain("date +%N >stir") and
               all(lab.logs()[part].count("swept") > count + 2 for part, count in sweeps.items()))
    lab.server("all", "kill")
    lab.server("all", "start")
    cold = lab.client("cold")
    assert {name: cold.run(show, cwd=f".snapshot/{name}").output for name in "ac"} == {name: seen[name] for name in "ac"}
    ahead(f"fsck {lab.folder}")


@pytest.mark.lab(servers=2, groups=2)
def test_a_volume_has_its_own_snapshots_and_quota_and_takes_them_along_when_it_moves(lab):
    root, user = lab.client("root", user="0:0"), lab.client("user", user="7001:7001")
    root.plain("chmod 777 .; mkdir projects")
    lab.volume("create", "projects/chip", 2)
    ahead(f"quota set {lab.folder} projects/chip 1MiB")
    user.plain("mkdir projects/chip/rtl; echo old >projects/chip/rtl/file")
    for path in "/", "projects/chip":
        ahead(f"snapshot create {lab.folder} {path} then")
    user.run("echo new >rtl/file", cwd="projects/chip")
    assert user.plain("ls -A .snapshot/then/projects").output == ""
    for group in 1, 2:
        lab.volume("move", "projects/chip", group)
        for run in user.plain, user.run:
            assert run("cat .snapshot/then/rtl/file rtl/file; df -B1M --output=size . | tail -n 1", cwd="projects/chip").output.split() == ["old", "new", "1"]
            assert "quota exceeded" in run("head -c 2M /dev/zero >big || rm big", cwd="projects/chip").errors
    user.plain(f"head -c 2M /dev/zero >outside; cd projects/chip; {BIN}/ahead clone .snapshot/then/rtl back; grep old back/file")
    assert "different volumes" in user.plain(f"{BIN}/ahead clone projects/chip/rtl copy", status=1).errors
    assert json.loads(ahead("quota --json", user.mount / "projects/chip").output)["volume"]["files"] == 4
    ahead(f"fsck {lab.folder}")
