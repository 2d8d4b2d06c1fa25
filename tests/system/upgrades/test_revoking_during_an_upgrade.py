"""A revocation while some server is still of 0.3.0."""
import contextlib
import os
from pathlib import Path

import pytest
from harness import Lab, ahead
from harness.rigs.releases import release, upgrade

RELEASED = Path(os.environ.get("AHEAD_RELEASED_BIN", "missing"))


@pytest.mark.skipif(not RELEASED.is_dir() or os.geteuid() != 0, reason="it needs root, and AHEAD_RELEASED_BIN")
@pytest.mark.parametrize("upgraded", [pytest.param([1], id="one group"), pytest.param([1, 2], id="control")])
def test_a_revocation_bars_shared_hosts_or_says_that_servers_are_too_old(upgraded):
    with contextlib.ExitStack() as stack:
        with release(RELEASED):
            lab = stack.enter_context(Lab(servers=2, groups=2))
            lab.volume("create", "chip", group=2)
        for server in upgraded:
            upgrade(lab, server)
        lab.client("ann").plain("echo secret >chip/file; chmod 755 . chip; chown 1002 chip/file; chmod 600 chip/file")
        lab.client("bob", user="1002:1002")
        farm, look = lab.shared_host("farm"), "setpriv --reuid 1002 --regid 1002 --clear-groups cat chip/file"
        assert farm.plain(look).output == "secret\n"
        revoked = ahead(f"user revoke {lab.folder} bob", status=None)
        if 2 not in upgraded:
            assert revoked.status == 1 and "group 2" in revoked.errors and "No shared host" not in revoked.output
        write = "timeout -s KILL 15 setpriv --reuid 1002 --regid 1002 --clear-groups sh -c 'echo changed >file; sync file'"
        farm.plain(write, cwd="chip", status=None)
        assert revoked.status != 0 or lab.client("cy").plain("cat chip/file").output == "secret\n", revoked.output
