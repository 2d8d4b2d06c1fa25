"""A shared host's files that have nothing mounted on them, but the last name of one that has."""
import subprocess

import pytest
from harness.own_disks import needs_root
from harness.rigs.host import ALICE, BOB, Login


@needs_root
@pytest.mark.parametrize("covered", ["a/db", "a/other"], ids=["namesake", "control"])
@pytest.mark.parametrize("past", ["source", "uncovered"])
def test_a_file_with_nothing_mounted_on_it_can_be_updated(lab, past, covered):
    """P16, P53."""
    lab.client("centre", user="0:0").plain(f"mkdir a b; echo real | tee {covered} b/db; chmod -R 777 .")
    host = lab.shared_host("farm")
    alice, source = Login(host, ALICE), "b/db" if past == "source" else "/dev/null"
    sandbox = alice.start(f"mount --bind {source} {covered} && echo; read", "unshare", "-rm", stdin=subprocess.PIPE)
    assert sandbox.read_line() == "\n"
    if past == "uncovered":
        alice.start("mount --bind /dev/null b/db", "unshare", "-rm").finish()
    assert Login(host, BOB).plain("printf R 1<>b/db && cat b/db").output == "Real\n"
