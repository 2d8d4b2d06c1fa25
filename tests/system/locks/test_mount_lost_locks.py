"""What a lock on the mount guards, and what its loss costs."""
import subprocess
import time

import pytest
from harness.rigs.callers import python
from harness.rigs.spool import order, restart, start_writer


@pytest.mark.lab(leases=True)  # as by default
@pytest.mark.parametrize("closes", [pytest.param(True, id="closes"), pytest.param(False, id="control")])
def test_closing_a_database_loses_no_write_to_another_file(lab, closes):
    """One thread appends to a log while another opens a SQLite database, reads a row and closes it. The lock that the mount
    keeps for the database costs the log nothing."""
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


@pytest.mark.lab(leases=True, settings=['lock_lease = "3s"'])
@pytest.mark.parametrize("mode", [pytest.param("O_RDWR", id="O_RDWR"), pytest.param("O_RDONLY", id="control")])
def test_a_fenced_reader_is_not_shown_the_next_holders_writes(lab, mode):
    """A query is half done when its link is cut for longer than `lock_lease`, and a colleague moves money between two rows.
    It gives an error or the true total, also if its descriptor passes by the page cache."""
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


@pytest.mark.lab(leases=True, settings=['lock_lease = "3s"'])
@pytest.mark.parametrize("reading", [pytest.param("cat d/file", id="opened again"), pytest.param("cat <&3", id="control")])
def test_a_fenced_holder_that_opens_its_file_again_gets_an_error(lab, reading):
    """A script's shared flock is lost in an outage. Its `cat` does not read what the next holder has written."""
    office, centre = lab.client("office", rtt="10ms"), lab.client("centre")
    centre.plain("mkdir d; printf old >d/file")
    holder = office.start_plain(f"exec 3<d/file; flock -s 3; echo; read; {reading} || printf error", stdin=subprocess.PIPE)
    holder.read_line(), office.link("--cut")
    centre.plain("flock d/file sh -c 'printf new >d/file'")
    office.link("--heal"), office.plain("stat -f ."), time.sleep(5)
    holder.tell()
    assert holder.finish().output in ("error", "old")


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize(
    "steps", [pytest.param("write(), lock()", id="written before the lock"), pytest.param("lock(), write()", id="control")]
)
def test_releasing_a_lock_saves_all_that_its_holder_has_written(lab, steps):
    """A program writes a segment, and announces it under a lock. The next holder finds all of the segment."""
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


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("length", [pytest.param(1, id="unlocked by its range"), pytest.param(0, id="control")])
def test_a_program_that_has_released_its_lock_is_not_fenced_by_a_restart(lab, length):
    """A program locks one byte and unlocks it. Its later write outlasts the daemon, and it can go on changing the share."""
    near, far = lab.client("near"), lab.client("far")
    writer = start_writer(
        lab, far, first=f"top = os.getcwd(); fcntl.lockf(file, fcntl.LOCK_EX, 1); fcntl.lockf(file, fcntl.LOCK_UN, {length})"
    )
    far.link("--cut"), order(writer, "os.write(file, b'new')")
    restart(far)
    writer.tell("print(os.system(f'cd /; mkdir {top}/later 2>/dev/null'), end='')\n")
    assert (writer.read_line(), near.plain("cat file").output) == ("0\n", "new")


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("lock", ["flock", "lockf"])
def test_closing_a_locked_file_saves_what_another_thread_wrote_before_the_lock(lab, lock):
    near, far = lab.client("near"), lab.client("far", rtt="40ms", mbit=8)
    writer = far.start_plain(python(lab, f"""
        segment, index = (os.open(name, os.O_WRONLY | os.O_CREAT) for name in ("segment", "index"))
        thread = threading.Thread(target=os.write, args=(segment, os.urandom(2_000_000))); thread.start(); thread.join()
        fcntl.{lock}(index, fcntl.LOCK_EX); os.close(index)
        print(); input()"""), stdin=subprocess.PIPE)
    writer.read_line()
    assert near.plain("wc -c <segment").output == "2000000\n"


@pytest.mark.lab(leases=True)
def test_closing_a_database_fails_no_other_threads_change_in_another_volume(lab):
    lab.volume("create", "out")
    office = lab.client("office", rtt="10ms")
    office.plain("mkdir db; sqlite3 db/db 'create table t(x)'")
    office.plain(python(lab, """
        import concurrent.futures, sqlite3
        making = concurrent.futures.ThreadPoolExecutor().submit(lambda: [os.mkdir(f"out/{n}") for n in range(200)])
        while not making.done():
            database = sqlite3.connect("db/db"); database.execute("select * from t").fetchall(); database.close()
        making.result()"""))
    assert office.plain("ls out | wc -l").output == "200\n"


@pytest.mark.lab(leases=True, settings=['lock_lease = "3s"'])
def test_a_fenced_holders_sendfile_does_not_give_the_next_holders_writes(lab):
    """The kernel asks for no attributes before it, as for a mapping."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("head -c 8M <(yes old) >file")
    holder = office.start_plain(python(lab, """
        file = os.open("file", os.O_RDONLY); fcntl.flock(file, fcntl.LOCK_SH)
        print(); input()
        try: os.sendfile(1, file, 6 << 20, 3)
        except OSError: print("error", end="")"""), stdin=subprocess.PIPE)
    holder.read_line(), office.link("--cut")
    centre.plain("flock file sh -c 'yes new | head -c 8M 1<>file'")
    office.link("--heal"), holder.tell()
    assert holder.finish().output in ("error", "old")
