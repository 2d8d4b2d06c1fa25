"""Users of a shared host who meet at one file."""
import subprocess

import pytest
from controls import trigger
from harness import PYTHON
from harness.lab import KERNEL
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


COVER = "mount --bind /dev/null config"


class Sandbox:
    """Alice's, in which she has covered a file of the share."""

    def __init__(self, lab, rights="chmod 666 config", cover=COVER):
        self.centre = lab.client("centre", user="0:0")
        self.centre.plain(f"chmod 777 .; echo real >config; {rights}")
        host = lab.shared_host("farm")
        self.alice, self.bob = Login(host, ALICE), Login(host, BOB)
        self.shell = self.alice.start(f"{cover}; echo; read; cat config", "unshare", "-rm", stdin=subprocess.PIPE)
        assert self.shell.read_line() == "\n", self.shell.errors

    def finds(self):
        """What is under that name by now. That ends the sandbox."""
        self.shell.tell()
        return self.shell.finish().output


def test_a_file_stays_covered_while_another_user_reads_it(lab):
    sandbox = Sandbox(lab)
    assert sandbox.bob.plain("cat config").output == "real\n"
    sandbox.centre.plain("echo new >config")
    assert sandbox.bob.plain("cat config").output == "new\n"
    assert sandbox.finds() == ""


@pytest.mark.parametrize("who", ["bob", "alice"])
@pytest.mark.parametrize("use, content", [
    ("echo more >>config", "real\nmore\n"),
    ("echo new >config", "new\n"),
    ("truncate -s 2 config; touch config", "re"),
    ("ln config link; printf R 1<>link; echo more >>config", "Real\nmore\n"),
    (f"echo new >config; unshare -rm {COVER}", "new\n"),
], ids=["append", "overwrite", "truncate", "other_link", "second_cover"])
def test_a_file_stays_covered_while_it_is_written_from_outside(lab, who, use, content):
    sandbox = Sandbox(lab)
    assert getattr(sandbox, who).plain(f"{use}; cat config").output == content
    assert sandbox.centre.plain("cat config").output == content
    assert sandbox.finds() == ""


@pytest.mark.skipif(KERNEL < (6, 6), reason="no such descriptor can be mapped there, so it is allowed")
def test_a_covered_file_cannot_be_opened_for_a_writable_mapping_until_it_is_uncovered(lab):
    sandbox = Sandbox(lab)
    assert "Text file busy" in sandbox.bob.plain("printf R 1<>config", status=1).errors
    assert sandbox.finds() == ""
    assert sandbox.bob.plain("printf R 1<>config; cat config").output == "Real\n"


def test_a_reader_who_covers_a_file_does_not_close_it_to_its_writer(lab):
    sandbox = Sandbox(lab, f"chown {BOB} config; chmod 644 config")
    assert sandbox.bob.plain("printf R 1<>config; cat config").output == "Real\n"


def test_a_user_who_is_shut_out_of_a_covered_file_neither_reads_on_nor_spoils_it(lab):
    sandbox = Sandbox(lab, f"chown {BOB} config; chmod 644 config")
    script = """import mmap
pages = mmap.mmap(3, 0, prot=mmap.PROT_READ)
print(pages[:4].decode(), flush=True), input(), print(pages[:4].decode())"""
    eve = Login(sandbox.bob.host, EVE).start(f"{PYTHON} -c '{script}' 3<config", stdin=subprocess.PIPE)
    assert eve.read_line() == "real\n", eve.errors
    assert sandbox.bob.plain("chmod 600 config; echo mine >config; cat config").output == "mine\n"
    eve.tell()
    assert "mine" not in eve.finish(None).output


@pytest.mark.known_bug("known16")
@pytest.mark.skipif(KERNEL < (6, 6), reason="no such descriptor can be mapped there, so it needs no node of its own")
def test_a_file_that_a_reader_has_covered_stays_so_while_its_owner_updates_it(lab):
    sandbox = Sandbox(lab, f"chown {BOB} config; chmod 644 config")
    sandbox.bob.plain("printf R 1<>config")
    assert sandbox.finds() == ""


@pytest.mark.known_bug("known16")
def test_a_file_that_was_covered_through_a_descriptor_stays_so_while_another_user_reads_it(lab):
    sandbox = Sandbox(lab, cover="mount --no-canonicalize --bind /dev/null /proc/self/fd/3 3<config")
    sandbox.bob.plain("cat config")
    assert sandbox.finds() == ""
