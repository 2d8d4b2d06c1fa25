"""Servers before version 9 cannot move a lock from a job to the mount. AHEAD_EARLIER_BIN names a folder with 0.2.0's programs."""
import os
import shutil

import harness.lab
import pytest
import test_kernels_descriptors as descriptors
import test_locks_and_plain_programs as locks
from harness import BIN, Lab

EARLIER = os.environ.get("AHEAD_EARLIER_BIN")
pytestmark = pytest.mark.skipif(not EARLIER, reason="needs the programs of 0.2.0")


@pytest.fixture
def older_lab(tmp_path, monkeypatch):
    """The lab starts the programs that lie beside it."""
    programs = shutil.copytree(BIN, tmp_path / "bin")
    shutil.copy(f"{EARLIER}/ahead-server", programs)
    monkeypatch.setattr(harness.lab, "BIN", programs)
    with Lab() as started:
        yield started
    shutil.rmtree(programs)


def test_a_daemon_that_a_plain_program_leaves_keeps_its_lock(older_lab):
    locks.test_such_a_flock_outlasts_the_command_and_ends_with_its_last_close(older_lab, "lock", ())


@pytest.mark.parametrize("kind", ["flock", "OFD"])
def test_a_plain_program_owns_the_lock_of_its_open_file(older_lab, kind):
    descriptors.test_a_plain_program_owns_the_lock_that_it_is_started_with(older_lab, kind, ())


def test_a_received_file_brings_its_lock_along(older_lab):
    descriptors.test_a_received_file_brings_its_lock_along(older_lab)
