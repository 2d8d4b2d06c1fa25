"""A killed job's $TMPDIR on a shared host that no longer acts for its user."""
import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import ahead
from harness.rigs import tmpdir as tmpdir_rig
from harness.rigs.host import ALICE, BOB, Login
from harness.rigs.security import put_in_place
from harness.rigs.tmpdir import FLAG, await_unconfirmed_flag
from harness.stale import await_rest, supervisor_of

parent = tmpdir_rig.parent
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a shared host needs root")


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("users", [pytest.param(BOB, id="dropped user"), pytest.param(ALICE, id="control")])
def test_a_file_that_was_moved_to_tmpdir_outlasts_the_hosts_right_to_act_for_its_user(lab, parent, users):
    """The removal from the share is saved, but the job never hears so. The user is let in again before her second look."""
    def act_for(uid):
        ahead(f"host add {lab.folder} farm --local-users --users {uid}", lab.scratch)
        put_in_place(lab, host), (lab.scratch / "farm").rename(lab.scratch / f"farm{len(os.listdir(lab.scratch))}")
    centre = lab.client("centre", user="0:0")
    centre.plain("chmod 777 ."), parent.chmod(0o1777)
    host = lab.shared_host("farm", policy=f"host;users={ALICE};local-users")
    alice = Login(host, ALICE)
    alice.run("echo only copy >x; ls -l; cat x")
    job = alice.start(f"echo >$TMPDIR/old; sync -f /; echo $TMPDIR; read; cat x >$TMPDIR/x; rm x; : >{FLAG}; read",
                      "env", f"TMPDIR={parent}", "ahead", "run", "--", stdin=subprocess.PIPE)
    temp, supervisor = Path(job.read_line().strip()), supervisor_of(job)
    host.link("--cut-down"), job.tell(), await_unconfirmed_flag(lab, host), await_rest(job)
    host.daemon("kill"), os.kill(supervisor, signal.SIGKILL), job.finish(None)
    act_for(users), host.link("--heal"), host.daemon("start")
    alice.plain(f"ls {temp}", status=None)
    act_for(ALICE)
    assert centre.plain("ls").output == f"{FLAG}\n"
    assert alice.plain(f"cat {temp}/x").output == "only copy\n"
