"""Sessions of a shared host's users that stay open between steps."""
import pytest
from harness.rigs.host import TEAM


@pytest.fixture
def host(lab):
    lab.client("centre", user="0:0").plain(f"chmod 1777 .; mkdir -m 2770 team; chgrp {TEAM} team")
    return lab.shared_host("farm")
