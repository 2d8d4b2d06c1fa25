"""P126, on a shared host."""
import errno
import os
import subprocess

import pytest
from harness.rigs import host as host_rig
from harness.rigs.host import ALICE, Login

centre = host_rig.centre


@pytest.mark.skipif(os.geteuid() != 0, reason="acts as other users")
def test_a_user_is_not_denied_their_own_tmpdir_while_the_daemon_is_stopped(lab, centre):
    host = lab.shared_host("farm")
    alice = Login(host, ALICE)
    job = alice.start("echo $TMPDIR; read", "ahead", "run", "--", stdin=subprocess.PIPE)
    outsider = alice.start(f"cd /; echo; read; ls {job.read_line().strip()}", stdin=subprocess.PIPE)
    outsider.read_line(), host.daemon("stop"), outsider.tell()
    assert os.strerror(errno.ELOOP) in outsider.finish(2).errors
    host.daemon("start"), job.tell(), job.finish()
