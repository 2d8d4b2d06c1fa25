"""What a lock on the mount guards, and what its loss costs."""
import subprocess
import time

import pytest
from test_mount_killed_callers import python
from test_mount_spool import order, restart, start_writer


@pytest.mark.known_bug("mnt1", controls=["control"])
@pytest.mark.lab(leases=True)  # as by default
@pytest.mark.parametrize("closes", [pytest.param(True, id="closes"), pytest.param(False, id="control")])
def test_closing_a_database_loses_no_write_to_another_file(lab, closes):
    """P197, P16, P127: a lock that the mount keeps changes no answer, and no call fails without a documented reason.

    One thread appends to a log while another opens a SQLite database, reads a row and closes it. There is no fault and no
    colleague. Within a few queries a write that had returned is thrown away, the log's descriptor gives EIO for good, and the
    daemon says "its locks were lost while the servers could not be reached". In the control the database stays open.

    The log's writes name the database's stream as a guard. Those made while the unlock waits for the earlier ones are still
    unsent when the file is closed. ~OpenInode then ends that stream, because it still has a kept lock, and the servers take a
    guard that has ended for a lost lock."""
    office, centre = lab.client("office", rtt="40ms"), lab.client("centre")
    office.plain("mkdir db logs; sqlite3 db/db 'create table t(x); insert into t values (1)'")
    job = office.start_plain(python(lab, f"""
        import sqlite3
        log, lines, failure = os.open("logs/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 0, []
        def keep_a_log():
            global lines
            try:
                while time.monotonic() < end:
                    os.write(log, b"line\\n"); lines += 1
                    time.sleep(0.001)
                os.close(log)
            except OSError as error:
                failure.append(error)
        end = time.monotonic() + 20
        logger = threading.Thread(target=keep_a_log); logger.start()
        queries, database = 0, sqlite3.connect("db/db")
        while logger.is_alive():
            assert database.execute("select * from t").fetchall() == [(1,)]
            queries += 1
            if {closes}:
                database.close(); database = sqlite3.connect("db/db")
        print(lines, queries, failure)""")).finish()
    lines, queries, failure = job.output.strip().split(" ", 2)
    saved = (centre.mount / "logs/log").read_bytes().count(b"\n")
    assert (failure, saved) == ("[]", int(lines)), f"after {queries} queries"


@pytest.mark.known_bug("mnt18", controls=["control"])
@pytest.mark.lab(leases=True, settings=['lock_lease = "3s"'])
@pytest.mark.parametrize("mode", [pytest.param("O_RDWR", id="O_RDWR"), pytest.param("O_RDONLY", id="control")])
def test_a_fenced_reader_is_not_shown_the_next_holders_writes(lab, mode):
    """P42, P43, and mount.md: after a holder is fenced, "the file gives EIO on that client until its holders have unlocked or
    closed it".

    A SQLite query is half done when its link is cut for longer than `lock_lease`. A colleague takes the lock and moves money
    between two rows. Seconds after the link is back, the query goes on without any error, and gives a total that the table
    never had. A connection that is read-only, as in the control, gets an I/O error.

    Only keep_fresh() finds out that a reader's lock is lost, and only GETATTR calls it. The kernel sends that before each
    cached read, but a descriptor that is open for writing has direct_io, and its reads come as bare READs."""
    office, centre = lab.client("office", rtt="10ms"), lab.client("centre")
    centre.plain(
        """mkdir d; sqlite3 d/db 'create table t(money, padding);
        with recursive n(i) as (values (1) union all select i + 1 from n where i < 1000)
        insert into t select 100, randomblob(1000) from n'"""
    )
    reader = office.start_plain(python(lab, f"""
        import sqlite3
        rows = sqlite3.connect("file:d/db?mode={'rw' if mode == 'O_RDWR' else 'ro'}", uri=True).execute("select money from t")
        total = sum(money for money, in rows.fetchmany(10))
        print(); input()
        try: print(total + sum(money for money, in rows))
        except sqlite3.DatabaseError: print("error")"""), stdin=subprocess.PIPE)
    reader.read_line(), office.link("--cut")
    centre.plain(
        "sqlite3 -cmd '.timeout 60000' d/db 'begin; update t set money = 0 where rowid = 1; update t set money = 200 where rowid"
        " = 1000; commit'"
    )
    office.link("--heal"), office.plain("stat -f ."), time.sleep(5)
    reader.tell()
    assert reader.finish().output in ("error\n", "100000\n")


@pytest.mark.known_bug("mnt25", controls=["control"])
@pytest.mark.lab(leases=True, settings=['lock_lease = "3s"'])
@pytest.mark.parametrize("reading", [pytest.param("cat d/file", id="opened again"), pytest.param("cat <&3", id="control")])
def test_a_fenced_holder_that_opens_its_file_again_gets_an_error(lab, reading):
    """P42, P43, and mount.md: after a holder is fenced, "the file gives EIO on that client". A script holds a shared flock, and
    is cut off for longer than `lock_lease`. Its `cat` then reads what the next holder has written, with no error, however late
    it comes.

    Handles::open calls mark_fresh(), so keep_fresh() does not ask about the lock for the next second."""
    office, centre = lab.client("office", rtt="10ms"), lab.client("centre")
    centre.plain("mkdir d; printf old >d/file")
    holder = office.start_plain(f"exec 3<d/file; flock -s 3; echo; read; {reading} || printf error", stdin=subprocess.PIPE)
    holder.read_line(), office.link("--cut")
    centre.plain("flock d/file sh -c 'printf new >d/file'")
    office.link("--heal"), office.plain("stat -f ."), time.sleep(5)
    holder.tell()
    assert holder.finish().output in ("error", "old")


@pytest.mark.known_bug("mnt21", controls=["control"])
@pytest.mark.lab(leases=True)
@pytest.mark.parametrize(
    "steps", [pytest.param("write(), lock()", id="written before the lock"), pytest.param("lock(), write()", id="control")]
)
def test_releasing_a_lock_saves_all_that_its_holder_has_written(lab, steps):
    """P42, and mount.md: "releasing or weakening one first saves what its holder has written, to any file".

    A program writes a segment, and then takes a lock, announces the segment in the locked file and unlocks. The colleague who
    takes the lock next finds the announcement, opens the segment, and gets only a part of it.

    save_guarded() waits only for batches that name the lock as a guard, and a write that was made before the lock was taken
    does not."""
    near, far = lab.client("near"), lab.client("far", rtt="40ms", mbit=8)
    writer = far.start_plain(python(lab, f"""
        segment, index = (os.open(name, os.O_WRONLY | os.O_CREAT) for name in ("segment", "index"))
        def write(): os.write(segment, os.urandom(5_000_000))
        def lock(): fcntl.flock(index, fcntl.LOCK_EX)
        {steps}
        os.write(index, b"5000000\\n"); fcntl.flock(index, fcntl.LOCK_UN)
        print(); input()"""), stdin=subprocess.PIPE)
    writer.read_line()
    announced, found = near.plain("flock index sh -c 'cat index; wc -c <segment'").output.split()
    assert found == announced


@pytest.mark.known_bug("mnt24", controls=["control"])
@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("length", [pytest.param(1, id="unlocked by its range"), pytest.param(0, id="control")])
def test_a_program_that_has_released_its_lock_is_not_fenced_by_a_restart(lab, length):
    """P16, P127, and mount.md: only a *holder* is fenced, and only writes that were made under a lock are set aside.

    A program locks one byte and unlocks that byte, so it holds nothing. It then writes in an outage, and the daemon is
    restarted. Its write is set aside though the file is unchanged, and whatever it or its children change on the share gives
    EIO.

    OpenInode::unlock forgets an owner only if the whole file is unlocked in one call."""
    near, far = lab.client("near"), lab.client("far")
    writer = start_writer(
        lab, far, first=f"top = os.getcwd(); fcntl.lockf(file, fcntl.LOCK_EX, 1); fcntl.lockf(file, fcntl.LOCK_UN, {length})"
    )
    far.link("--cut"), order(writer, "os.write(file, b'new')")
    restart(far)
    writer.tell("print(os.system(f'cd /; mkdir {top}/later 2>/dev/null'), end='')\n")
    assert (writer.read_line(), near.plain("cat file").output) == ("0\n", "new")
