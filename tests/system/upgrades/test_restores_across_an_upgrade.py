"""A restore that 0.3.0 has begun, and that goes on under this release."""
import os
from pathlib import Path

import pytest
from harness import BIN, Job, Lab, ahead, eventually, local

RELEASED = Path(os.environ.get("AHEAD_RELEASED_BIN", "missing"))

pytestmark = [pytest.mark.skipif(not RELEASED.is_dir(), reason="AHEAD_RELEASED_BIN must name the programs of 0.3.0"),
              pytest.mark.parametrize("first", [pytest.param(RELEASED, id="0.3.0"), pytest.param(BIN, id="control")])]


def test_a_restore_that_has_renumbered_volumes_is_resumed(lab, first):
    backup = lab.scratch / "backup"
    with Lab() as source:
        source.volume("create", "a"), source.volume("create", "b")
        source.client("office").plain("echo one >a/file; echo two >b/file; head -c 40M /dev/urandom >b/large")
        local(f"{first}/ahead backup {source.folder} {backup}")
    lab.volume("create", "trial"), lab.volume("delete", "trial")  # which uses up the number of /a
    restore = lab.adopt(Job(f"exec {first}/ahead restore {lab.folder} {backup}", lab.scratch))
    eventually(lambda: len(list(lab.folder.glob("server-1/data/volumes/volume-*"))) == 3)
    restore.kill(), restore.finish(-9)
    ahead(f"restore {lab.folder} {backup}")
    assert lab.client("office").plain("cat a/file b/file").output == "one\ntwo\n"
