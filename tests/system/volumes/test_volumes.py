"""Several volumes in one tree: their edges, their walls, and groups that are down. Moves are in test_volume_moves.py."""
import json
import re
import urllib.request

import pytest
from harness import BIN, PYTHON, Job, ahead, eventually, local
from harness.rigs.cluster import spare_host
from harness.writer import Writer

TWO_SINGLE_SERVERS = pytest.mark.lab(servers=2, groups=2)
ALICE, BOB = "1001:1001:500", "1002:1002"

EDGES = """
import errno, os
def fails(error, call, *arguments):
    try:
        call(*arguments)
    except OSError as failure:
        assert failure.errno == error, (call, arguments, failure)
    else:
        assert False, (call, arguments)
fails(errno.EXDEV, os.rename, "top", "a/tools/top")
fails(errno.EXDEV, os.rename, "a/tools/bin", "bin")
fails(errno.EXDEV, os.link, "a/tools/bin/cc", "cc")
fails(errno.EBUSY, os.rmdir, "a/tools/deep")
fails(errno.EBUSY, os.rename, "a/tools", "a/other")
fails(errno.EBUSY, os.rename, "empty", "a/tools/../tools/deep/../../tools")
fails(errno.EBUSY, os.rename, "a", "b")
fails(errno.EEXIST, os.mkdir, "a/tools")
assert os.path.samefile("a/tools/..", "a") and os.path.samefile("a/tools/deep/../../..", ".")
assert os.stat("a").st_nlink == 3
assert [entry.name for entry in os.scandir("a") if entry.is_dir()] == ["tools"]
"""


@TWO_SINGLE_SERVERS
def test_volumes_make_one_tree(lab):
    ann = lab.client("ann")
    ann.plain("mkdir a empty a/tools; echo top >top; ls a/tools")
    lab.volume("create", "a/tools", group=2)
    lab.volume("create", "/a/tools/deep/", group=1)
    ann.plain("cd a/tools; mkdir bin; echo only-in-tools >bin/cc; mv bin/cc cc; ln cc bin/cc; echo deep >deep/f; rm cc")
    assert ann.plain("stat -c %a a/tools").output == "777\n"
    assert ann.plain("cd a/tools/deep; pwd -P; cat ../../../top").output == f"{ann.mount}/a/tools/deep\ntop\n"
    (lab.scratch / "edges.py").write_text(EDGES)
    ann.plain(f"{PYTHON} {lab.scratch}/edges.py")
    ann.run("echo job >made; mkdir -p x/y; mv made x/y; cat x/y/made", cwd="a/tools")

    bob = lab.client("bob")
    found = bob.plain("find . -type f | sort | xargs cat").output
    assert found == "only-in-tools\ndeep\njob\ntop\n"
    bob.plain("mv a/tools/bin .")  # which copies
    assert ann.plain("cat bin/cc; ls a/tools").output == "only-in-tools\ndeep\nx\n"
    ahead(f"quota set {lab.folder} a/tools 8MiB")
    assert bob.plain("df -B1M --output=size a/tools").output.split()[-1] == "8"
    assert ahead(f"fsck {lab.folder}").output.count("Checked") == 3
    assert {path: one["group"] for path, one in lab.volumes().items()} == {"/": 1, "/a/tools": 2, "/a/tools/deep": 1}
    with urllib.request.urlopen(f"http://{lab.server_config(2)['metrics']}/metrics") as metrics:
        assert 'ahead_volume_sequencer{volume="1"} 1' in metrics.read().decode()


def test_bad_requests_are_explained_and_change_nothing(lab):
    ann = lab.client("ann")
    ann.plain("mkdir full; touch full/f file")
    lab.volume("create", "v")
    for verb, path, group, why in [("create", "v", 1, "is a volume already"), ("create", "/", 1, "is a volume already"),
                                   ("create", "full", 1, "not an empty folder"), ("create", "file", 1, "not an empty folder"),
                                   ("create", "no/such", 1, "/no is not a folder"), ("create", "../w", 1, "may not be"),
                                   ("create", "w", 2, "no group 2"), ("move", "v", 2, "no group 2"),
                                   ("move", "full", 1, "not the root of a volume"), ("move", "v", None, "--group")]:
        assert why in lab.volume(verb, path, group, status=1).errors, (verb, path)
    assert list(lab.volumes()) == ["/", "/v"]
    assert ann.plain("mv full renamed; ls").output == "file\nrenamed\nv\n"


@TWO_SINGLE_SERVERS
def test_the_folders_above_a_volume_are_its_walls_too(lab):
    root = lab.client("root", user="0:0")
    root.plain("chmod 755 .; mkdir project home; chgrp 500 project; chmod 770 project; chmod 711 home")
    lab.volume("create", "project/rtl", group=2)
    lab.volume("create", "home/secret-name", group=2)
    alice, bob = lab.client("alice", user=ALICE), lab.client("bob", user=BOB)
    numbers = alice.plain("""echo secret | tee project/rtl/f >home/secret-name/f
                             stat -c %i project/rtl project/rtl/f home/secret-name home/secret-name/f""").output.split()
    for number in numbers:
        assert bob.plain(f"stat .ahead-inodes/{number}", status=1).output == "", number
    bob.plain("cat project/rtl/f", status=1)
    assert bob.plain("cat home/secret-name/f").output == "secret\n"

    ahead(f"user revoke {lab.folder} alice")
    eventually(lambda: "revoked" in lab.logs()["alice"])
    lab.server(1, "kill")
    lab.server(2, "kill")
    lab.server(2, "start")
    eventually(lambda: "refused alice" in lab.logs()["server-2"])


@TWO_SINGLE_SERVERS
def test_a_group_that_was_down_hears_of_a_revocation(lab):
    lab.volume("create", "v", group=2)
    lab.client("alice", user=ALICE).plain("touch v/f")
    lab.server(2, "kill")
    assert "group 2 will hear" in ahead(f"user revoke {lab.folder} alice --patience 1s", status=1).errors
    lab.server(2, "start")
    eventually(lambda: "refused alice" in lab.logs()["server-2"], 30)


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("run", ["plain", "run"])
def test_a_wall_above_a_volume_has_changed_everywhere_when_the_call_returns(lab, run):
    root = lab.client("root", user="0:0")
    root.plain("chmod 755 .; mkdir project; chown 1001:500 project")
    lab.volume("create", "project/rtl", group=2)
    lab.volume("create", "project/rtl/deep", group=1)
    alice, bob = lab.client("alice", user=ALICE), lab.client("bob", user=BOB)
    numbers = alice.plain("cd project/rtl; echo secret | tee f >deep/f; stat -c .ahead-inodes/%i f deep/f").output.split()
    for mode in "755", "750", "755", "700":
        getattr(alice, run)(f"chmod {mode} project")
        for path in *numbers, "project/rtl/f", "project/rtl/deep/f":
            assert bob.plain(f"cat {path}", status=None).output == "secret\n" * (mode == "755"), (mode, path)
    assert "not permitted" in getattr(bob, run)("chmod 755 project", status=1).errors
    getattr(root, run)(f"chown 1002 project; {PYTHON} -c 'import os; os.setxattr(\"project\", \"user.a\", b\"b\")'")
    assert bob.run(f"cat project/rtl/f {numbers[1]}").output == "secret\n" * 2
    alice.plain(f"cat {numbers[0]}", status=1)


@TWO_SINGLE_SERVERS
def test_trees_are_imported_warmed_and_exported_across_volumes(lab):
    ann = lab.client("ann")
    ann.plain("mkdir top")
    lab.volume("create", "top/v", group=2)
    local("mkdir -p in/v/sub; seq 50000 >in/v/sub/f; echo a >in/a; echo z >in/z", lab.scratch)
    ahead(f"import {lab.scratch}/in {ann.mount}/top")
    bob = lab.client("bob")
    ahead(f"warm {bob.mount}/top")
    received = bob.wire_bytes()[1]
    ahead(f"export {bob.mount}/top {lab.scratch}/out")
    assert bob.wire_bytes()[1] - received < 20_000
    local("diff -r in out", lab.scratch)


@pytest.mark.lab(servers=6, groups=2)
def test_a_group_that_is_down_stops_only_its_own_volumes(lab):
    for name, group in ("one", 1), ("two", 2), ("three", 2), ("four", 2):
        lab.volume("create", name, group=group)
    assert len({one["sequencer"] for one in lab.volumes().values() if one["group"] == 2}) > 1
    ann = lab.client("ann", rtt="2ms")
    writers = {name: Writer(ann, ahead=False, cwd=name) for name in ("one", "two")}
    for writer in writers.values():
        writer.goes_on()
    for servers, survivor in ("4,5,6", "one"), ("1,2,3", "two"):
        lab.server(servers, "kill")
        writers[survivor].goes_on(10)
        assert "down" in ahead(f"cluster status {lab.folder}", status=1).output
        lab.server(servers, "start")
        for writer in writers.values():
            writer.goes_on()

    # Each server in turn loses its disk, so in the end all that is left has been copied.
    for server in 4, 5, 6:
        lab.server(server, "wipe")
        writers["two"].goes_on()
        lab.server(server, "start")
    bob = lab.client("bob")
    for writer in writers.values():
        writer.finish()
        writer.check(bob)
    groups = json.loads(ahead(f"group list {lab.folder} --json").output)
    assert [group["volumes"] for group in groups] == [["/", "/one"], ["/two", "/three", "/four"]]


def test_a_volume_is_listed_with_its_sequencer_as_soon_as_it_has_been_made(lab):
    for name in "abcdefghijklmnop":
        lab.volume("create", name)
        assert lab.leader(name) == 1


@pytest.mark.lab(servers=3)
def test_a_volume_that_is_made_while_a_server_is_down_has_its_groups_version(lab):
    eventually(lambda: re.search(r"at version \d\d", ahead(f"cluster status {lab.folder}", status=None).output))
    lab.server(3, "kill")
    lab.volume("create", "chip")
    lab.client("bob").plain("touch chip/f; setfacl -m u:5:r chip/f")


@pytest.mark.parametrize("path", [".snapshot/monday/d/new", ".snapshot/monday/d", ".snapshot/new"])
def test_a_volume_among_the_snapshots_is_refused_and_stops_no_server(lab, path):
    lab.client("ann").plain("mkdir d")
    ahead(f"snapshot create {lab.folder} / monday")
    assert "among the snapshots" in ahead(f"volume create {lab.folder} {path}", status=1).errors
    assert "is volume 1," in ahead(f"volume create {lab.folder} d/new").output


@pytest.mark.lab(servers=2, groups=2)
def test_a_volume_gets_the_owner_and_mode_of_the_try_that_succeeds(lab):
    ann = lab.client("ann")
    ann.plain("mkdir chip")
    lab.server(2, "pause")
    first = lab.adopt(Job(f"{BIN}/ahead volume create {lab.folder} chip --group 2 --mode 755 --owner 0:0", "."))
    eventually(lambda: b"chip" in (lab.folder / "server-1/data/volumes/table").read_bytes())
    ann.plain("touch chip/x")
    lab.server(2, "resume")
    first.finish(1)
    ann.plain("rm chip/x")
    ahead(f"volume create {lab.folder} chip --group 2 --mode 2770 --owner 5:77")
    assert ann.plain("stat -c '%a %u %g' chip").output == "2770 5 77\n"


@pytest.mark.parametrize("stops_at", [2, 3, 4])
def test_adding_a_group_can_be_interrupted_and_run_again(lab, stops_at):
    hosts = " ".join(spare_host(lab, number) for number in range(3))
    (obstacle := lab.folder / f"server-{stops_at}").touch()
    ahead(f"group add {lab.folder} {hosts}", status=1)
    obstacle.unlink()
    ahead(f"group add {lab.folder} {hosts}")
    assert all((lab.folder / f"server-{number}" / name).exists() for number in (2, 3, 4) for name in ("data/found", "server.toml"))
    assert "already" in ahead(f"group add {lab.folder} {hosts}", status=1).errors
