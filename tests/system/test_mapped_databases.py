"""SQLite in WAL mode, whose index is a mapped file, on several machines."""
import subprocess
from pathlib import Path

import pytest
from harness import PYTHON, local

pytestmark = pytest.mark.lab(leases=True, settings=['lock_lease = "3s"'])

HOLDER = """import os, sqlite3
db = sqlite3.connect("db", isolation_level=None)
db.executescript("pragma journal_mode=wal; pragma synchronous=full; create table t(who); insert into t values(0)")
os.putenv("PAUSE", "1")
db.execute("insert into t values(1)")"""
WAITER = """import sqlite3
db = sqlite3.connect("db", isolation_level=None, timeout=10)
db.execute("insert into t values(2)")
print("committed")"""


@pytest.mark.known_bug("check2a", race=True)
@pytest.mark.parametrize("start", ["start", "start_plain"])
def test_a_waiter_outlasts_the_death_of_another_machines_writer(lab, start):
    """A writer's daemon is killed in the middle of a commit. A connection on a healthy machine has been waiting, and must get
    its turn. The sequencer fences it with the writer instead (`fence_waiters_for_mapping`), unless it has come too late to wait."""
    near, far = lab.client("near"), lab.client("far")
    local(f"cc -shared -fPIC -o pause.so {Path(__file__).parent}/programs/pause_after_sync.c", lab.scratch)
    holder = far.start_plain(f"exec {PYTHON} -c '{HOLDER}'", stdin=subprocess.PIPE, env={"LD_PRELOAD": f"{lab.scratch}/pause.so"})
    holder.read_line()
    waiter = getattr(near, start)(f"exec {PYTHON} -c '{WAITER}'")
    far.daemon("kill")
    assert waiter.finish().output == "committed\n"
