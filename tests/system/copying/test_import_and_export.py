"""`ahead import` and `ahead export`."""
import ctypes
import os
import struct

import pytest
from harness import BIN, ahead, eventually, local

SAMPLE = """mkdir -p tree/{a/b,empty,closed}; cd tree
    seq 100000 > a/b/long; : > nothing; echo 'odd' > $'a/new\nline'; cp /bin/true tool; chmod 4751 tool
    truncate -s 1T sparse; echo middle | dd of=sparse bs=1M seek=5000 conv=notrunc status=none
    ln a/b/long a/second; ln -s ../nowhere a/link; mkfifo pipe; echo inside > closed/f
    /usr/bin/python3 -c 'import os; os.setxattr("a", "user.note", b"1"); os.setxattr("nothing", "user.note", b"2")'
    [ $(id -u) != 0 ] || chown -h 4242:4343 a/link a/b
    chmod 555 closed; touch -h -d '2001-02-03 04:05:06.123456789' a/link a/b/long a ."""

DESCRIBE = """find . -printf '%p %y %m %U %G %T@ %l' ! -type d -printf ' %n %s' , -printf '\n' | sort
    find . -type f ! -name sparse -print0 | sort -z | xargs -0 cksum
    dd if=sparse bs=1M skip=5000 count=1 status=none | cksum
    /usr/bin/python3 -c 'import os; print(os.getxattr("a", "user.note"), os.getxattr("nothing", "user.note"))'"""


def test_a_tree_comes_back_as_it_went(lab):
    first, second = lab.client("first", rtt="10ms"), lab.client("second")
    local(SAMPLE, lab.scratch)
    ahead(f"import tree {first.mount}/deep/tree", lab.scratch)
    ahead(f"export {second.mount}/deep/tree back", lab.scratch)
    expected = local(DESCRIBE, lab.scratch / "tree").output
    assert second.plain(DESCRIBE, cwd="deep/tree").output == expected
    assert local(DESCRIBE, lab.scratch / "back").output == expected
    for again in f"import tree {first.mount}/deep/tree", f"export {second.mount}/deep/tree back":
        assert "copied 0 B" in ahead(again, lab.scratch).output
    local("chmod -R u+w .", lab.scratch)


def test_an_import_opens_nothing_that_was_closed(lab):
    client = lab.client("client")
    client.plain("mkdir -p project/rtl; echo same >project/key; : >project/log; chmod 2770 project project/rtl; chmod 600 project/key")
    local("umask 022; mkdir -p vendor/rtl; echo ip >vendor/rtl/ip.v; echo same >vendor/key; echo theirs >vendor/log", lab.scratch)
    modes = "stat -c %a project project/rtl project/key"
    errors = ahead(f"import vendor {client.mount}/project", lab.scratch, 1).errors
    for name in "rtl", "key":
        assert f"project/{name}: it exists, and the source's owner or mode would let more people in" in errors
    assert "log: it exists and differs" in errors
    assert client.plain(f"{modes}; cat project/rtl/ip.v project/log").output == "2770\n2770\n600\nip\n"
    ahead(f"import --overwrite vendor {client.mount}/project", lab.scratch)
    assert client.plain(modes).output == "2770\n755\n644\n"


@pytest.mark.parametrize("verb", ["import", "export"])
def test_an_interrupted_transfer_resumes(lab, verb):
    size, near, slow = 60_000_000, lab.client("near"), lab.client("slow", mbit=100)
    source, copy = (lab.scratch, near.mount) if verb == "import" else (near.mount, lab.scratch)
    checksum = local(f"mkdir from; head -c {size} /dev/urandom | tee from/big | cksum", source).output
    words = f"import from {slow.mount}/to" if verb == "import" else f"export {slow.mount}/from to"
    job = near.start_plain(f"cd {lab.scratch}; exec {BIN}/ahead {words}")
    eventually(lambda: (copy / "to/big").exists() and os.path.getsize(copy / "to/big") > size // 4)
    slow.daemon("kill")
    assert "daemon has stopped" in job.finish(1).errors
    slow.link("--mbit", "0")
    slow.daemon("start")
    before = sum(slow.wire_bytes())
    ahead(words, lab.scratch)
    assert sum(slow.wire_bytes()) - before < size * 0.8
    assert local("cksum < to/big", copy).output == checksum
    assert local("stat -c %a to to/big", copy).output == local("stat -c %a from from/big", source).output


def test_what_differs_is_reported_and_kept(lab):
    client = lab.client("client")
    local("mkdir tree; echo ours > tree/f; echo new > tree/g", lab.scratch)
    client.plain("echo theirs > f; echo extra > h")
    assert "f: it exists and differs" in ahead(f"import tree {client.mount}", lab.scratch, 1).errors
    assert client.plain("cat f g h").output == "theirs\nnew\nextra\n"
    ahead(f"import --overwrite tree {client.mount}", lab.scratch)
    assert client.plain("cat f g h").output == "ours\nnew\nextra\n"
    client.plain(f"echo Ours > f; touch -r {lab.scratch}/tree/f f")
    assert "f: it differs" in ahead(f"import --verify-only tree {client.mount}", lab.scratch, 1).errors
    assert "not on an AheadFS mount" in ahead("import tree elsewhere", lab.scratch, 1).errors
    assert "not a folder" in ahead(f"export {client.mount}/absent out", lab.scratch, 1).errors
    assert not any((lab.scratch / name).exists() for name in ("elsewhere", "out"))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root checks that what it has made is still there")
def test_root_exports_folders_that_do_not_get_the_mode_that_they_are_made_with(lab):
    """As on a removable disk or an SMB share, for which the umask stands in."""
    lab.client("client").plain(f"mkdir -p a/b/c; echo x >a/b/c/f; umask 277; {BIN}/ahead export a {lab.scratch}/out")
    assert (lab.scratch / "out/b/c/f").read_text() == "x\n"


@pytest.mark.parametrize("command", ["import", "export"])
@pytest.mark.parametrize("name", ["d", "d/f"])
def test_the_destinations_extended_attributes_are_not_lost_unasked(lab, command, name):
    source, copy = lab.scratch / "tree", lab.client("ann").mount / "tree"
    if command == "export":
        source, copy = copy, source
    local(f"mkdir -p {source}/d; echo a >{source}/d/f")
    ahead(f"{command} {source} {copy}")
    os.setxattr(copy / name, "user.signed-off", b"bob"), os.setxattr(source / name, "user.note", b"first")
    ahead(f"{command} {source} {copy}")
    os.setxattr(source / name, "user.note", b"second")
    assert "--overwrite would" in ahead(f"{command} {source} {copy}", status=1).errors
    assert os.getxattr(copy / name, "user.note") == b"first"
    ahead(f"{command} {source} {copy} --overwrite")
    assert [os.getxattr(copy / name, key) for key in ("user.note", "user.signed-off")] == [b"second", b"bob"]


def test_an_import_does_not_verify_one_file_as_the_copy_of_two(lab):
    client = lab.client("ann")
    local("mkdir tree; echo a >tree/f; ln tree/f tree/g", lab.scratch)
    ahead(f"import tree {client.mount}/tree", lab.scratch)
    local("cp -p g h; mv h g", lab.scratch / "tree")
    ahead(f"import tree {client.mount}/tree --verify-only", lab.scratch, status=1)
    ahead(f"import tree {client.mount}/tree --overwrite", lab.scratch)
    assert client.plain("echo b >tree/g; cat tree/f").output == "a\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="another user's files need root")
@pytest.mark.parametrize("before, option, status", [(":", "", 0), ("mkdir alice", "", 1), ("mkdir alice", "--overwrite", 0),
                                                    ("mkdir -m 700 alice; chown 1003 alice", "", 1)],
                         ids=["absent", "open", "overwritten", "somebody else's"])
def test_an_import_puts_no_closed_file_into_an_open_folder(lab, before, option, status):
    """Alice's home is closed, and her files in it have the usual mode. An administrator has made the homes on the share beforehand."""
    root = lab.client("root", user="0:0")
    local("mkdir -p home/alice; echo pay >home/alice/f; chmod 700 home/alice; chown -R 1001:1001 home/alice", lab.scratch)
    root.plain(f"mkdir home; cd home; {before}")
    ahead(f"import home {root.mount}/home {option}", lab.scratch, status=status)
    assert lab.client("eve", user="1003:1003").plain("cat home/alice/f", status=None).output == ""
    assert root.plain("ls home/alice").output == ("" if status else "f\n")


def test_a_folder_is_closed_before_anything_goes_into_it(lab):
    """It is as an earlier export left it, before its source was closed."""
    client = lab.client("client")
    client.plain("mkdir -p tree/home; echo pay >tree/home/f; chmod 700 tree/home")
    ahead(f"export {client.mount}/tree out", lab.scratch)
    client.plain("echo more >tree/home/g")
    local("chmod 755 out/home", lab.scratch)
    libc = ctypes.CDLL(None)
    with open(libc.inotify_init(), "rb", 0) as watch:
        attribute_changed, created = 0x4, 0x100
        libc.inotify_add_watch(watch.fileno(), bytes(lab.scratch / "out/home"), attribute_changed | created)
        ahead(f"export {client.mount}/tree out", lab.scratch)
        _, events, _, name_length = struct.unpack_from("iIII", watch.read(4096))
    assert events & attribute_changed and name_length == 0


@pytest.mark.parametrize("mode, left", [("644", "one\nmore\n"), ("600", "one\n")])
def test_an_older_copy_is_not_destroyed_for_a_source_that_cannot_be_read(lab, mode, left):
    lab.client("root", user="0:0").plain("mkdir -m 777 t")
    bob, ann = lab.client("bob", user="1001:1001"), lab.client("ann", user="1002:1002")
    bob.plain("echo one >t/f")
    ahead(f"export {ann.mount}/t out", lab.scratch)
    bob.plain(f"echo more >>t/f; chmod {mode} t/f")
    ahead(f"export {ann.mount}/t out --overwrite", lab.scratch, status=None)
    assert (lab.scratch / "out/f").read_text() == left
