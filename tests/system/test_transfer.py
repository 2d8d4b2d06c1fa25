"""`ahead import` and `ahead export`."""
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


def test_an_access_list_is_left_out_without_opening_the_file_to_its_group(lab):
    client, file = lab.client("client"), lab.scratch / "tree/plan"
    local("mkdir tree; echo secret >tree/plan", lab.scratch)
    owner, one_user, group, mask, others = (1, 6, -1), (2, 6, 4242), (4, 0, -1), (16, 6, -1), (32, 0, -1)
    entries = b"".join(struct.pack("<HHi", *entry) for entry in (owner, one_user, group, mask, others))
    try:
        os.setxattr(file, "system.posix_acl_access", struct.pack("<I", 2) + entries)
    except OSError as why:
        pytest.skip(f"local disk takes no access lists: {why}")
    assert file.stat().st_mode & 0o777 == 0o660
    assert "plan: its access list is left out" in ahead(f"import tree {client.mount}", lab.scratch).errors
    assert client.plain("stat -c %a plan").output == "600\n"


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
