"""What the mount calls saved is saved."""
import os
import subprocess
import textwrap
import threading
import time

import pytest
from harness import PROGRAMS, PYTHON, Job, local
from harness.rigs.leases import metric
from harness.rigs.syncfs import client_on, on_either_kernel

pytestmark = pytest.mark.lab(leases=True)  # as by default


def python(lab, source):
    """A command that becomes this program, so that a signal for the job's process reaches it."""
    path = lab.scratch / f"program{len(list(lab.scratch.glob('program*')))}.py"
    path.write_text("import ctypes, fcntl, mmap, os, signal, sys, threading, time\n" + textwrap.dedent(source))
    return f"exec {PYTHON} -u {path}"


def test_writes_that_follow_a_chmod_are_not_sent_twice(lab):
    """As vim treats its swap file. The chmod has another stream than the writes."""
    lab.client("office", "60ms").plain(python(lab, """
        file = os.open("swap", os.O_RDWR | os.O_CREAT)
        for _ in range(5):
            for page in range(3):
                os.pwrite(file, os.urandom(4096), page * 4096)
            os.fsync(file), os.fchmod(file, 0o644)"""))
    assert metric(lab, "batches_failed_total") == 0


@pytest.mark.parametrize("flag", ["O_SYNC", "O_DSYNC"])
def test_a_synchronous_append_is_saved_when_it_returns(lab, flag):
    """The kernel sends no FSYNC after a write to a file that is open with O_WRONLY|O_APPEND, so the daemon itself must
    wait. The control has O_RDWR."""
    near, far = lab.client("near"), lab.client("far")
    near.plain("touch control journal")
    writers = {name: far.start_plain(python(lab, f"""
        file = os.open("{name}", os.{mode} | os.O_APPEND | os.{flag})
        print(); input()
        os.write(file, b"record")
        open("{lab.scratch}/{name}-confirmed", "w").close()
        input()"""), stdin=subprocess.PIPE) for name, mode in [("control", "O_RDWR"), ("journal", "O_WRONLY")]}
    for writer in writers.values():
        writer.read_line()
    lab.server("all", "pause")
    for writer in writers.values():
        writer.tell()
    time.sleep(2)
    confirmed = [name for name in writers if (lab.scratch / f"{name}-confirmed").exists()]
    far.daemon("kill"), lab.server("all", "kill"), lab.server("all", "start")
    assert "control" not in confirmed
    for name in confirmed:
        assert near.plain(f"cat {name}").output == "record", "the write had returned while the only server was paused"


def test_an_append_by_pwritev2_overwrites_no_colleagues_append(lab):
    """RWF_APPEND makes one write an append, though FUSE does not pass the flag on. In the control both use O_APPEND."""
    clients = lab.client("near"), lab.client("far")
    for name, opened, written in ("control", os.O_APPEND, 0), ("log", 0, os.RWF_APPEND):
        logs = [os.open(client.mount / name, os.O_WRONLY | os.O_CREAT | opened) for client in clients]
        for log, record in zip(logs, [b"near\n", b"far!\n"]):
            os.pwritev(log, [record], -1, written)
            os.fsync(log), os.close(log)
        assert (clients[0].mount / name).read_text() == "near\nfar!\n", name


@on_either_kernel
def test_syncfs_does_not_succeed_before_the_writes_are_saved(lab, old_kernel):
    """The only server is paused, and the daemon holds unsaved writes to an open file. The control has fsync."""
    client = client_on(lab, "client", old_kernel)
    writers = {call: client.start_plain(python(lab, f"""
        file = os.open("{call}", os.O_WRONLY | os.O_CREAT)
        print(); input()
        os.write(file, b"record")
        if ctypes.CDLL(None).{call}(file) == 0: open("{lab.scratch}/{call}-confirmed", "w").close()
        input()"""), stdin=subprocess.PIPE) for call in ("fsync", "syncfs")}
    [writer.read_line() for writer in writers.values()]
    lab.server("all", "pause")
    [writer.tell() for writer in writers.values()]
    time.sleep(2)
    confirmed = [path.name for path in lab.scratch.glob("*-confirmed")]
    lab.server("all", "resume")
    assert confirmed == []


def test_a_daemon_stops_while_a_mapped_file_is_being_unlocked(lab):
    """SIGTERM comes while a program lets go of a lock on part of a mapped file, as SQLite does all the time in WAL mode.
    The daemon must go on answering the writes of the pages that this waits for."""
    client = lab.client("client", rtt="20ms")
    client.start_plain(python(lab, """
        file = os.open("index", os.O_RDWR | os.O_CREAT)
        os.ftruncate(file, 16 << 20)
        pages = mmap.mmap(file, 16 << 20)
        for _ in range(1000):
            fcntl.lockf(file, fcntl.LOCK_EX, 1, 120)
            for at in range(0, len(pages), 4096): pages[at] ^= 1
            print()
            fcntl.lockf(file, fcntl.LOCK_UN, 1, 120)""")).read_line()
    time.sleep(0.3)
    client.daemon("stop")  # which fails if SIGTERM is not enough


@pytest.mark.lab(leases=True, settings=['lock_lease = "3s"'])
@pytest.mark.parametrize("fault", ["cut", "kill"])
def test_a_commit_of_sqlite_in_wal_mode_outlasts_the_loss_of_its_lock(lab, fault):
    """SQLite has synced a commit to its log, and stores that in its mapped index; then its link is cut, or its daemon
    killed. The store is lost, and SQLite reports the commit. A connection on another client, which has been waiting, must
    not go on with the old index."""
    near, far = lab.client("near"), lab.client("far")
    local(f"cc -shared -fPIC -o pause.so {PROGRAMS}/pause_after_sync.c", lab.scratch)
    first = far.start_plain(python(lab, """
        import sqlite3
        db = sqlite3.connect("db", isolation_level=None)
        db.executescript("pragma journal_mode=wal; pragma synchronous=full; create table t(who); insert into t values('before')")
        os.putenv("PAUSE", "1")
        db.execute("insert into t values('first')")
        print("committed"), os._exit(0)"""), stdin=subprocess.PIPE, env={"LD_PRELOAD": f"{lab.scratch}/pause.so"})
    first.read_line()
    second = near.start_plain(python(lab, """
        import sqlite3
        db = sqlite3.connect("db", isolation_level=None)
        for attempt in range(6):
            try: db.execute("insert into t values('second')"); break
            except sqlite3.Error: db.close(); db = sqlite3.connect("db", isolation_level=None)
        db.close()"""))
    time.sleep(1)
    far.link("--cut") if fault == "cut" else far.daemon("kill")
    first.tell()
    second.finish()
    far.link("--heal")
    rows = near.plain(python(lab, """import sqlite3; print(sqlite3.connect("db").execute("select * from t").fetchall())""")).output
    assert "second" in rows
    assert "committed" not in first.finish(None).output or "first" in rows


def test_a_daemon_that_is_starting_again_shows_no_empty_share(lab):
    """A killed daemon is started again while its link is down. Until it has mounted, calls must go on failing: in the bare
    folder, what programs write and sync would vanish under the new mount."""
    client = lab.client("client")
    client.plain("mkdir results")
    client.daemon("kill")
    script = f"mkdir -p {client.mount}/results; echo result | dd of={client.mount}/results/file conv=fsync status=none"
    assert "not connected" in local(script, status=1).errors
    client.link("--cut")
    starting = threading.Thread(target=client.daemon, args=["start"])
    starting.start()
    time.sleep(2)
    writer = lab.adopt(Job(script, "/"))
    time.sleep(1)
    client.link("--heal")
    starting.join()
    if writer.finish(None).status == 0:
        assert client.plain("cat results/file", status=None).output == "result\n"


def test_pwritev2_can_set_o_append_aside(lab):
    """The outcome is a local disk's, which before Linux 6.9 is a refusal."""
    program = python(lab, """
        file = os.open("file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(file, b"0123456789")
        try: os.pwritev(file, [b"new"], 2, 0x20)  # RWF_NOAPPEND
        except OSError: pass
        os.close(file)
        print(open("file").read())""")
    assert lab.client("client").plain(program).output == local(program, lab.scratch).output


@pytest.mark.skipif(tuple(map(int, os.uname().release.split(".")[:2])) < (6, 5) or os.geteuid() != 0,
                    reason="only root can mount beneath another mount, from Linux 6.5 on")
def test_the_bare_folder_never_shows_while_a_dead_mount_is_replaced(lab):
    client = lab.client("client")
    client.plain("touch marker")
    watcher = lab.adopt(Job(python(lab, f"""
        print()
        while not os.path.exists("{lab.scratch}/stop"):
            try: os.stat("{client.mount}/marker")
            except FileNotFoundError: print("missing"); break
            except OSError: pass"""), "/"))
    watcher.read_line()
    for _ in range(5):
        client.daemon("kill"), client.daemon("start")
    (lab.scratch / "stop").touch()
    assert watcher.finish().output == ""
    client.daemon("stop")
    assert os.listdir(client.mount) == []


@pytest.mark.parametrize("way", ["start_plain", "start"])
def test_a_connection_that_gave_up_on_another_machines_database_removes_no_commit_as_it_closes(lab, way):
    """It has seen the index once. The last connection to close copies the log into the database by the index, and removes the log."""
    near, far = lab.client("near"), lab.client("far")
    first = far.start_plain(python(lab, """
        import sqlite3
        db = sqlite3.connect("db", isolation_level=None)
        db.executescript("pragma journal_mode=wal; create table t(who); insert into t values('before')")
        print(); input()
        db.execute("insert into t values('first')")
        db.close()"""), stdin=subprocess.PIPE)
    first.read_line()
    second = getattr(near, way)(python(lab, """
        import sqlite3
        db = sqlite3.connect("db", isolation_level=None, timeout=0)
        try: db.execute("select * from t")
        except sqlite3.Error: pass
        print(); input()
        db.close()"""), stdin=subprocess.PIPE)
    second.read_line()
    first.tell(), first.finish()
    second.tell(), second.finish()
    assert far.plain("sqlite3 db 'select * from t'").output == "before\nfirst\n"
