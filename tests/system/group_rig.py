"""For tests with a group that is down."""
import subprocess

import pytest
from harness import BIN

TWO_SINGLE_SERVERS = pytest.mark.lab(servers=2, groups=2, leases=True)


def is_in_trouble(client):
    return subprocess.run([BIN / "ahead", "status", client.mount], capture_output=True).returncode == 1
