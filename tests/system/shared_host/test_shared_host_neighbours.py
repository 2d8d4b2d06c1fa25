"""Users of a shared host who meet at one file."""
import subprocess

import pytest
from harness.controls import trigger
from harness.rigs.host import ALICE, BOB, EVE, Login


@trigger("a look at the file")
def test_another_user_of_a_shared_host_unmounts_nothing_of_mine(lab, case):
    """P95. The kernel takes a bind mount off a name when a look-up gives it another inode."""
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
def test_a_fifo_that_others_may_only_write_joins_them_to_its_owner(lab, case):
    """P53, P15."""
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    host = lab.shared_host("farm")
    alice, bob = Login(host, ALICE), Login(host, BOB)
    alice.plain(f"mkfifo -m {666 if case == 'control' else case} requests")
    reader = alice.start("timeout 8 cat requests")
    bob.plain("timeout 5 bash -c 'echo word >requests'")
    assert reader.finish().output == "word\n"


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
    ("printf R 1<>config", "Real\n"),
    ("truncate -s 2 config; touch config", "re"),
    ("ln config link; printf R 1<>link; echo more >>config", "Real\nmore\n"),
    (f"echo new >config; unshare -rm {COVER}", "new\n"),
], ids=["append", "overwrite", "update", "truncate", "other_link", "second_cover"])
def test_a_file_stays_covered_while_it_is_written_from_outside(lab, who, use, content):
    sandbox = Sandbox(lab)
    assert getattr(sandbox, who).plain(f"{use}; cat config").output == content
    assert sandbox.centre.plain("cat config").output == content
    assert sandbox.finds() == ""


def test_a_reader_who_covers_a_file_does_not_close_it_to_its_writer(lab):
    sandbox = Sandbox(lab, f"chown {BOB} config; chmod 644 config")
    assert sandbox.bob.plain("printf R 1<>config; cat config").output == "Real\n"


def test_a_file_that_a_reader_has_covered_stays_so_while_its_owner_updates_it(lab):
    sandbox = Sandbox(lab, f"chown {BOB} config; chmod 644 config")
    sandbox.bob.plain("printf R 1<>config")
    assert sandbox.finds() == ""


def test_a_file_that_was_covered_through_a_descriptor_stays_so_while_another_user_reads_it(lab):
    sandbox = Sandbox(lab, cover="mount --no-canonicalize --bind /dev/null /proc/self/fd/3 3<config")
    sandbox.bob.plain("cat config")
    assert sandbox.finds() == ""
