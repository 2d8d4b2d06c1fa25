"""For tests of a job's guarded $TMPDIR."""
import time

import pytest
from harness import eventually

# Nobody polls for it on the share, which would make its batch late.
FLAG = "flag-that-follows"


@pytest.fixture
def parent(lab):
    """The $TMPDIR that jobs are started with."""
    (lab.scratch / "tmp").mkdir()
    return lab.scratch / "tmp"


def await_unconfirmed_flag(lab, client):
    """A batch that is late or has expired is sent again only once its verdict is heard. A slow link lets that through."""
    patience = time.monotonic() + 3
    eventually(lambda: lab.on_server_disk(FLAG) or time.monotonic() > patience)
    if not lab.on_server_disk(FLAG):
        client.link("--rtt", "2s"), client.link("--heal")
        eventually(lambda: lab.on_server_disk(FLAG))
        client.link("--cut-down"), client.link("--rtt", "0ms")
