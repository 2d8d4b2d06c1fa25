"""`ahead clone`: a workspace that is already built, at once, with only the user's own rights."""
import json

import pytest
from harness import BIN, ahead, eventually

CLONE = f"{BIN}/ahead clone"
PICTURE = """find . -printf '%p %y %m %U:%G %n %s %T@ %l\\n' | sort; cat $(find . -type f | sort) | sha256sum; getfattr -d . src/big"""
WORKSPACE = """mkdir -p work/src/empty work/sealed; cd work; head -c 4M /dev/urandom >src/big; ln src/big twin; ln -s src link
               mkfifo pipe; setfattr -n user.k -v v . src/big; touch sealed/file; chmod 555 sealed; chmod 2775 src
               for i in {1..50}; do echo $i >src/$i.c; done
               echo 'all: $(patsubst %.c,%.o,$(wildcard src/*.c))\n%.o: %.c; cp $< $@' >Makefile; make -s"""


def test_make_has_nothing_to_do_in_a_clone_and_no_content_moves(lab):
    builder, engineer = lab.client("builder"), lab.client("engineer", rtt="20ms")
    builder.run(WORKSPACE)
    original = builder.run(PICTURE, cwd="work").output
    before = sum(engineer.wire_bytes())
    assert not engineer.plain(f"{CLONE} work mine").errors
    assert sum(engineer.wire_bytes()) - before < 200_000
    assert engineer.run(PICTURE, cwd="mine").output == original
    assert engineer.run("make -q && echo new >src/7.c && make", cwd="mine").output == "cp src/7.c src/7.o\n"
    assert builder.run(PICTURE, cwd="work").output == original

    # From a snapshot, and from within a job.
    ahead(f"snapshot create {lab.folder} / then")
    builder.run("chmod -R u+w work; rm -r work")
    assert engineer.run(f"{CLONE} .snapshot/then/work again >/dev/null; cd again; {PICTURE}").output == original
    ahead(f"snapshot delete {lab.folder} / then")
    assert engineer.plain("ls -A").output == "again\nmine\n"
    ahead(f"fsck {lab.folder}")


def test_it_needs_the_users_own_rights_and_quota(lab):
    root, ann, bob = (lab.client(name, user=ids) for name, ids in
                      [("root", "0:0"), ("ann", "7001:7001:500"), ("bob", "7002:7002:500")])
    root.plain("chmod 777 .")
    ann.run("""mkdir -p work/private; cd work; head -c 1M /dev/zero >design; echo key >key; echo x >private/x; cp /bin/true tool
               chmod 600 key; chmod 700 private; chgrp 500 design; chmod 640 design; chmod 4755 tool""")
    assert "Permission denied" in bob.plain(f"{CLONE} work mine", status=1).errors
    for words, complaint in [("work work", "exists"), ("work/design mine", "not a folder"), ("absent mine", "absent"),
                             ("work work/mine", "Permission denied"), ("work /tmp/mine", "/tmp"), ("work .", "name")]:
        assert complaint in bob.plain(f"{CLONE} --skip-unreadable {words}", status=1).errors
    ahead(f"quota set {lab.folder} / 500KiB --user 7002")
    assert "quota exceeded" in bob.plain(f"{CLONE} work mine --skip-unreadable", status=1).errors
    assert bob.plain("ls -A").output == "work\n"

    ahead(f"quota set {lab.folder} / 2MiB --user 7002")
    assert bob.plain(f"{CLONE} work mine --skip-unreadable").errors.count("Left out") == 2
    assert bob.plain("stat -c '%n %a %u:%g' mine/*").output == "mine/design 640 7002:500\nmine/tool 755 7002:7002\n"
    assert json.loads(ahead("quota --json", bob.mount).output)["users"][0]["bytes"] > 1 << 20


@pytest.mark.lab(servers=3)
def test_it_is_whole_or_absent_through_kills_and_failovers(lab):
    near, far = lab.client("near"), lab.client("far", rtt="20ms", mbit=4)
    near.run("""mkdir work; python3 -c '
for i in range(11000): open(f"work/{i:0200}", "w").write(str(i))'""")
    picture = "find . -printf '%p %s %T@\\n' | sort | sha256sum"

    # It is stopped before its third batch, which is its seventh message: the lock is held, and part of the tree saved.
    first = far.start_plain(f"exec strace -o /dev/null -e trace=sendto -e inject=sendto:delay_enter=600s:when=7 {CLONE} work mine")
    eventually((near.mount / ".mine.cloning").exists)
    assert "under way" in near.plain(f"{CLONE} work mine", status=1).errors
    first.kill()
    eventually(lambda: near.plain("flock -n .mine.cloning echo free || :").output)
    assert near.plain("ls -A").output == ".mine.cloning\nwork\n"

    second = far.start_plain(f"{CLONE} work mine")
    lab.server(leader := lab.leader(), "kill")
    lab.server(leader, "start")
    lab.server("leader", "kill")
    second.finish()
    assert near.plain("ls -A").output == "mine\nwork\n"
    assert near.run(picture, cwd="mine").output == near.run(picture, cwd="work").output
    ahead(f"fsck {lab.folder}")
