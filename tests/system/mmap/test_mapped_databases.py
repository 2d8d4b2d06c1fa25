"""SQLite in WAL mode, whose index is a mapped file, on several machines."""
import subprocess
import time

import pytest
from harness import PROGRAMS, PYTHON, local
from harness.rigs.callers import python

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


@pytest.mark.parametrize("head_start", [0, 1], ids=["arriving", "waiting"])
@pytest.mark.parametrize("start", ["start", "start_plain"])
def test_a_waiter_outlasts_the_death_of_another_machines_writer(lab, start, head_start):
    """A writer's daemon is killed in the middle of a commit. A connection on a healthy machine has been waiting, and must get
    its turn."""
    near, far = lab.client("near"), lab.client("far")
    local(f"cc -shared -fPIC -o pause.so {PROGRAMS}/pause_after_sync.c", lab.scratch)
    holder = far.start_plain(f"exec {PYTHON} -c '{HOLDER}'", stdin=subprocess.PIPE, env={"LD_PRELOAD": f"{lab.scratch}/pause.so"})
    holder.read_line()
    waiter = getattr(near, start)(f"exec {PYTHON} -c '{WAITER}'")
    time.sleep(head_start)
    far.daemon("kill")
    assert waiter.finish().output == "committed\n"
    assert near.plain("sqlite3 db 'select * from t'").output == "0\n1\n2\n"


@pytest.mark.parametrize("run", ["run", "plain"])
def test_the_lock_that_comes_before_the_index_is_mapped_looks_exclusive_on_other_machines(lab, run):
    near, far = lab.client("near"), lab.client("far")
    far.start_plain(python(lab, """
        file = os.open("index", os.O_RDWR | os.O_CREAT)
        fcntl.lockf(file, fcntl.LOCK_SH, 1, 128), fcntl.lockf(file, fcntl.LOCK_SH, 1, 200)
        print(); input()"""), stdin=subprocess.PIPE).read_line()
    test = python(lab, """
        import struct
        for byte in 128, 200:
            found = fcntl.fcntl(os.open("index", os.O_RDWR), fcntl.F_GETLK, struct.pack("hhqqi", fcntl.F_WRLCK, 0, byte, 1, 0))
            print({fcntl.F_RDLCK: "shared", fcntl.F_WRLCK: "exclusive"}[found[0]])""")
    assert getattr(near, run)(test).output == "exclusive\nshared\n"
    assert getattr(far, run)(test).output == "shared\nshared\n"


def test_one_who_waits_with_a_shared_lock_is_fenced_when_another_machines_stores_are_lost(lab):
    near, far = lab.client("near"), lab.client("far")
    waiter = near.start_plain(python(lab, """
        file = os.open("index", os.O_RDWR | os.O_CREAT)
        fcntl.lockf(file, fcntl.LOCK_SH, 1, 128)
        print(); input()
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 120)"""), stdin=subprocess.PIPE)
    waiter.read_line()
    far.start_plain(python(lab, """
        file = os.open("index", os.O_RDWR | os.O_CREAT)
        os.ftruncate(file, 4096)
        pages = mmap.mmap(file, 4096)
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 120)
        print(); input()"""), stdin=subprocess.PIPE).read_line()
    waiter.tell()
    far.daemon("kill")
    assert "Input/output error" in waiter.finish(1).errors
