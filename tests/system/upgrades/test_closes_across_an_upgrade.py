"""Watchers during and after an upgrade from 0.3.0. AHEAD_RELEASED_BIN names a folder with that release's programs."""
import contextlib
import os
import time
from pathlib import Path

import pytest
from harness import Lab, ahead, eventually
from harness.rigs.releases import release

RELEASED = Path(os.environ.get("AHEAD_RELEASED_BIN", "missing"))

pytestmark = pytest.mark.skipif(not RELEASED.is_dir(), reason="AHEAD_RELEASED_BIN must name a folder with the programs of 0.3.0")


def start_watcher(client):
    watcher = client.start_plain("exec inotifywait -t 20 -e close_write --format %f . 2>&1")
    assert "Watches established.\n" in iter(watcher.read_line, "")
    time.sleep(3)  # A younger watch may miss a close.
    return watcher


@pytest.mark.parametrize("is_early", [pytest.param(True, id="client first"), pytest.param(False, id="control")])
def test_a_client_that_was_upgraded_before_the_last_server_tells_of_closes(is_early):
    with contextlib.ExitStack() as stack:
        with release(RELEASED):
            lab = stack.enter_context(Lab(servers=3, settings=['cluster.failure_timeout = "3s"']))

        def await_status(text):
            eventually(lambda: text in ahead(f"cluster status {lab.folder}", status=None).output)

        def upgrade(server):
            lab.server(server, "stop"), lab.leader(), lab.server(server, "start"), await_status("1 more may fail")

        upgrade(1), upgrade(2)
        lab.server(3, "stop"), lab.leader()
        branch = lab.client("branch") if is_early else None
        lab.server(3, "start"), await_status("The cluster is at version 13")
        branch = branch or lab.client("branch")
        watcher = start_watcher(lab.client("office"))
        branch.plain("echo one >file")
        assert watcher.read_line() == "file\n"
