"""A user to whom a shared host's new credentials have given a new client is fenced like any other."""
import os
import subprocess

import pytest
from harness import ahead
from harness.rigs.host import ALICE, BOB, Login
from harness.rigs.security import put_in_place

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a shared host needs root")


@pytest.mark.lab(leases=False, settings=['lock_lease = "3s"'])
@pytest.mark.parametrize("uid", [pytest.param(BOB, id="added user"), pytest.param(ALICE, id="control")])
def test_a_restart_fences_a_holder_whom_new_credentials_have_added_to_the_host(lab, uid):
    centre = lab.client("centre", user="0:0")
    centre.plain("umask 0; touch lock table")
    host = lab.shared_host("farm", policy=f"host;users={ALICE};local-users")
    user = Login(host, uid)
    user.plain("ls")
    ahead(f"host add {lab.folder} farm --local-users --users {ALICE},{BOB}", lab.scratch)
    put_in_place(lab, host)
    holder = user.start(f"exec 3<lock; flock 3; cd /; echo; read; echo stale >{host.mount}/table", stdin=subprocess.PIPE)
    assert holder.read_line() == "\n", holder.errors
    host.daemon("kill"), host.daemon("start")
    centre.plain("flock lock sh -c 'echo next >table'")
    holder.tell(), holder.finish(None)
    assert centre.plain("cat table").output == "next\n"


@pytest.mark.lab(leases=False, settings=['lock_lease = "3s"'])
@pytest.mark.parametrize("daemon", ["goes on", "restarts"])
def test_a_lock_that_was_taken_as_nobody_fences_its_holder_and_no_other(lab, daemon):
    centre = lab.client("centre", user="0:0")
    centre.plain("umask 0; touch lock table other")
    host = lab.shared_host("farm", policy=f"host;users={ALICE};local-users")
    bob = Login(host, BOB)
    holder = bob.start(f"exec 3<lock; flock 3; cd /; echo; read; echo stale >{host.mount}/table", stdin=subprocess.PIPE)
    assert holder.read_line() == "\n", holder.errors
    ahead(f"host add {lab.folder} farm --local-users --users {ALICE},{BOB}", lab.scratch)
    put_in_place(lab, host)
    bob.plain("exec 3<lock; echo fresh >other")
    if daemon == "restarts":
        host.daemon("kill"), host.daemon("start")
    centre.plain("flock lock sh -c 'echo next >table'")
    holder.tell(), holder.finish(None)
    assert centre.plain("cat table other").output == "next\nfresh\n"
