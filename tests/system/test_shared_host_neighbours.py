"""Users of a shared host who meet at one file."""
import subprocess

import pytest
from controls import trigger
from test_shared_host import ALICE, BOB, EVE, Login


@trigger("a look at the file")
def test_another_user_of_a_shared_host_unmounts_nothing_of_mine(lab, case):
    """P95: "cannot spoil another's answers". Each user has a node of their own for a file, and the kernel has one name. So
    anybody's `ls -l` takes a file's bind mount out of another user's sandbox, which then reads and writes the file that it was
    to hide."""
    lab.client("centre", user="0:0").plain(f"echo real >config; echo other >other; chown {ALICE} config")
    (lab.scratch / "mine").write_text("mine\n"), (lab.scratch / "mine").chmod(0o666)
    host = lab.shared_host("farm")
    alice, eve = Login(host, ALICE), Login(host, EVE)
    script = f"mount --bind {lab.scratch}/mine config; cat config; read; echo scratch >config"
    sandbox = alice.start(script, "unshare", "-rm", stdin=subprocess.PIPE)
    assert sandbox.read_line() == "mine\n", sandbox.errors
    eve.plain(f"ls -l {'other' if case == 'control' else 'config'}")
    sandbox.tell(), sandbox.finish()
    assert alice.plain("cat config").output == "real\n"


@trigger("622")
def test_a_fifo_that_others_may_only_write_joins_them_to_its_owner_or_refuses_them(lab, case):
    """P53, P15; it worked in 0.2.0. Such a writer is given a FIFO of their own (client/fuse/user_nodes.cc), so both opens wait
    for ever."""
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    host = lab.shared_host("farm")
    alice, bob = Login(host, ALICE), Login(host, BOB)
    alice.plain(f"mkfifo -m {666 if case == 'control' else case} requests")
    reader = alice.start("timeout 8 cat requests")
    writer = bob.plain("timeout 5 bash -c 'echo word >requests'", None)
    assert writer.status == 1 or reader.finish(None).output == "word\n"


def hidden_file_after(lab, use):
    """What Alice's sandbox finds under a name that it has covered, once Bob has used that name."""
    lab.client("centre", user="0:0").plain("echo real >config; chmod 666 config")
    host = lab.shared_host("farm")
    script = "mount --bind /dev/null config; echo; read; cat config"
    sandbox = Login(host, ALICE).start(script, "unshare", "-rm", stdin=subprocess.PIPE)
    sandbox.read_line(), Login(host, BOB).plain(use), sandbox.tell()
    return sandbox.finish().output


def test_a_file_stays_covered_while_another_user_reads_it(lab):
    assert hidden_file_after(lab, "grep real config") == ""


@pytest.mark.known_bug("known16")
def test_a_file_stays_covered_while_another_user_writes_it(lab):
    assert hidden_file_after(lab, "echo more >>config") == ""
