"""A job's shared mappings of the share, beside other writers and across restarts."""
import os
import subprocess
import time

import pytest
from controls import job_or_waiting
from cut_link_rig import python_program
from file_rig import script_file
from harness import PYTHON, ahead
from harness.stale import PAUSE
from restart_rig import pausing_python, restart_daemon, start_ready

STORES_AT_BOTH_ENDS = """import mmap, os
table = mmap.mmap(os.open("table", os.O_RDWR), 0)
table[0] = table[-1] = ord("1")
table.flush(), print(flush=True), input()
table[0] = table[-1] = ord("2")
table.flush()"""


@pytest.mark.known_bug("vfs12", controls=["control"])
@pytest.mark.parametrize("writer", ["a plain program", "another job", "control"])
def test_a_jobs_stores_do_not_undo_a_saved_write_of_its_own_machine(lab, writer):
    """P12, P53, P104, P138: on one machine a mapping and `write` agree. A program overwrites the middle of a file and closes
    it. Then a job stores to its ends.

    The middle goes back to its old bytes. The job's lease is broken only by an O_RDWR open on the mount
    (Regions::is_wanted_outside()), so its pages stay as they were, and Region::write_page() in state/regions.cc sends all the
    bytes between two stores. The control is the first case with --wait."""
    office = lab.client("office", "60ms")
    overwrite = 'import os; file = os.open("table", os.O_WRONLY); os.pwrite(file, b"NEW", 4), os.close(file)'
    for _ in range(3):  # a job compares its mappings once a second
        office.plain("printf 0---old----0 >table")
        job = office.start(python_program(lab, STORES_AT_BOTH_ENDS), *["--wait"] * (writer == "control"), stdin=subprocess.PIPE)
        job.read_line()
        (office.run if writer == "another job" else office.plain)(f"{PYTHON} -c '{overwrite}'")
        job.tell(), job.finish()
        assert office.plain("cat table").output == "2---NEW----2"


STORES = """import mmap, os, sys
state = mmap.mmap(os.open("state", os.O_RDWR), 0)
state[:] = b"running1"
state.flush(), print(flush=True), input()
state[:] = sys.argv[1].encode()
state.flush(), print("saved")"""


@pytest.mark.known_bug("vfs11", controls=["control"])
@pytest.mark.parametrize("case", ["running1", "running2", "control"])
def test_a_store_that_msync_has_saved_is_in_the_file(lab, case):
    """P2, P12, P28, P99, P104: a colleague overwrites eight bytes and closes the file. Then a job stores eight bytes to its
    mapping, and msync returns.

    The file keeps the colleague's bytes, or a mixture that nobody wrote ("STOPPED2"). Region::write_page() in state/regions.cc
    sends only the bytes that differ from the lease's shadow, and nothing guesses that the shadow is still the file's content.
    The control is the second case with --wait."""
    office, centre = lab.client("office", "60ms"), lab.client("centre")
    stored = case.replace("control", "running2")
    for _ in range(3):  # a job compares its mappings once a second
        centre.plain("printf starting >state")
        job = office.start(python_program(lab, STORES, stored), *["--wait"] * (case == "control"), stdin=subprocess.PIPE)
        job.read_line()
        centre.plain("printf STOPPED! 1<>state"), job.tell()
        assert job.finish().output == "saved\n"
        assert centre.plain("cat state").output == stored


MAPPERS = """import mmap, multiprocessing, os, sys, time
data, copy = open("original", "rb").read(), os.open("copy", os.O_RDWR | os.O_CREAT)
os.ftruncate(copy, len(data))
pages, done = mmap.mmap(copy, len(data)), multiprocessing.RawValue("i")
def work():
    pages[:] = data
    done.value = 1
    if sys.argv[1] == "control": os.getppid()
    while True: pass
multiprocessing.Process(target=work, daemon=True).start()
while not done.value: time.sleep(0.01)
pages.flush() if sys.argv[1] == "msync" else os.fsync(copy)
os.remove("original"), print("moved", flush=True), time.sleep(60)
"""


@pytest.mark.known_bug("moves5", controls=["control"])
@pytest.mark.parametrize("call", ["fsync", "msync", "control"])
def test_syncing_a_mapped_file_saves_a_siblings_stores(lab, call):
    """P2, P99, P22, P28. A worker of `multiprocessing` fills a mapped file of the share, sets a shared flag, and computes on.
    Its parent syncs the file, removes the original and says so. The job is killed, and the copy is all zeros. With `--wait`, or
    if the worker has made any system call, it is whole.

    A process turns only its own stores into writes (write_stores()). Neither fsync nor msync recalls the lease from the sibling
    that owns it, and nor does the passing of the flag's memory."""
    office, centre = lab.client("office", "80ms"), lab.client("centre")
    for _ in range(4):  # A busy process is made to write its stores once a second, which may come in time.
        original = centre.plain("rm -f copy; seq 20000 | tee original").output
        job = office.start(f"exec {PYTHON} {script_file(lab, MAPPERS)} {call}")
        assert job.read_line() == "moved\n", job.errors
        job.kill(), job.finish(None), time.sleep(1)
        assert (centre.mount / "copy").read_text().count("\n") == original.count("\n")


@pytest.mark.known_bug("moves6", controls=["control"])
@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["ahead", "control"])
def test_a_jobs_fsync_waits_for_what_others_on_its_machine_have_written(lab, flags):
    """P2, P40, P104. A job has a file open that a program on the mount writes, and syncs it before it removes the original. The
    file's group is down, so nothing has been saved. `fsync` returns 0 all the same, the original goes, and the job says so. If
    the quota then refuses those writes, both copies are lost. On the mount `fsync` waits for all writers, and gives EDQUOT.

    ShareOps::sync() returns at once and is no step of any batch, so the daemon never puts it behind the mount's unsaved
    writes."""
    centre = lab.client("centre")
    lab.volume("create", "archives", group=2)
    office = lab.client("office", "80ms")
    centre.plain("seq 20000 >original; : >archives/copy")
    writer = office.start_plain(
        (
            f"exec 3>>archives/copy; {PAUSE}; exec {PYTHON} -c \"import os, time\n"
            "os.write(3, open('original', 'rb').read()), print('written', flush=True), time.sleep(60)\""
        ),
        stdin=subprocess.PIPE,
    )
    job = office.start(f"""exec {PYTHON} -c 'import os, sys
copy = os.open("archives/copy", os.O_RDONLY)
print("ready", flush=True), sys.stdin.readline()
os.fsync(copy), os.remove("original")'""", *flags, stdin=subprocess.PIPE)
    assert writer.read_line() == job.read_line() == "ready\n"
    ahead(f"quota set {lab.folder} archives 4KiB")
    lab.server(2, "pause"), writer.tell()
    assert writer.read_line() == "written\n"
    job.tell(), time.sleep(4)
    was_kept = (centre.mount / "original").exists()
    lab.server(2, "resume"), job.finish(None, timeout=60), time.sleep(2)
    assert (
        was_kept and (centre.mount / "original").exists()
    ), f"status {job.status}; the copy has {(centre.mount / 'archives/copy').stat().st_size} bytes"


@pytest.mark.known_bug("outage1", controls=["control"])
@pytest.mark.parametrize("ending", ["stop", "kill", "control"])
def test_a_job_with_a_database_open_across_a_restart_undoes_no_commit_of_a_colleague(lab, ending):
    """P12, P42, P186. SQLite with `mmap_size` maps its database read-only, and holds no lock between transactions. Once the
    database has grown, or past 24 MiB, the job's mapping is on the mount. The job outlasts a restart of its daemon, but the
    mapping stays on the dead mount, whose pages nobody drops. So the next transaction takes its lock, reads the pages of before
    the restart, and writes them over what a colleague has committed since. Its `fsync` then fails, but the rollback journal
    holds the stale pages too.

    DaemonLine::move_to_new_cache() leaves mappings in the state `real` alone, and refresh_mappings() opens the file on the new
    mount."""
    office, centre = lab.client("office"), lab.client("centre")
    connect = 'db = sqlite3.connect("db", isolation_level=None)\n'
    centre.run(
        pausing_python(
            lab,
            connect + 'db.execute("create table t(id integer primary key, n, pad)"), db.execute("insert into t values(1, 0, 0)")',
        )
    )
    job = start_ready(office, pausing_python(lab, connect + """db.execute("pragma mmap_size = 268435456").fetchall()
for _ in range(3):
    db.execute("select sum(n) from t").fetchall()
    db.execute("insert into t values(null, 0, zeroblob(9000))")
db.execute("select sum(n), sum(length(pad)) from t").fetchall()
pause(), db.execute("update t set n = n + 1 where id = 1")"""))
    restart_daemon(office, ending)
    centre.plain(pausing_python(lab, connect + 'db.execute("update t set n = n + 100 where id = 1")'))
    job.tell(), job.finish(None)
    saved = centre.plain(
        pausing_python(lab, connect + 'print(db.execute("select n from t where id = 1").fetchall()[0][0])')
    ).output
    assert int(saved) == (101 if job.status == 0 else 100), job.errors


@pytest.mark.known_bug("outage1", controls=["control"])
@pytest.mark.parametrize("ending", ["stop", "kill", "control"])
def test_a_read_only_mapping_shows_the_jobs_own_write_after_a_restart(lab, ending):
    """P1, P28, P186. The same without SQLite: the mapping silently keeps its old byte, and the job ends with 0."""
    office = lab.client("office")
    office.plain("truncate -s 40M file")
    job = start_ready(office, pausing_python(lab, """at, writer = 30 << 20, os.open("file", os.O_WRONLY)
view = mmap.mmap(os.open("file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
os.pwrite(writer, b"old", at), view[at], pause()
os.pwrite(writer, b"new", at), os.fsync(writer), print(view[at:at + 3].decode())"""))
    restart_daemon(office, ending), job.tell()
    assert job.finish(None).output == "new\n" or (job.status, job.output) == (125, ""), (job.status, job.output)


@pytest.mark.known_bug("outage1", controls=["control"])
@pytest.mark.parametrize("ending", ["stop", "kill", "control"])
def test_a_move_through_a_writable_mapping_keeps_one_copy_across_a_restart(lab, ending):
    """P22, P23, P28. Stores to resident pages of a mapping on the dead mount give no SIGBUS, and `munmap` no error. The program
    then removes the original, and that is saved by the new daemon. The job ends with 125, but both copies are gone."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("echo only copy >source; truncate -s 40M target")
    job = start_ready(office, pausing_python(lab, """with open("target", "r+b") as target: view = mmap.mmap(target.fileno(), 0)
view[0], pause()
view[:9] = open("source", "rb").read(9)
view.close(), os.unlink("source")"""))
    restart_daemon(office, ending), job.tell(), job.finish(None)
    assert "only copy" in centre.plain("head -qc 9 source target", status=None).output, job.errors


@pytest.mark.known_bug("user7", controls=["control"])
@job_or_waiting
def test_a_store_of_the_same_bytes_gives_the_file_a_new_time(lab, flags):
    """P1, P28, P104. A generator that rewrites its output through a mapping, with the same bytes as before, leaves the old
    modification time in a job, even after msync. So `make` runs it again for ever. Stores are found by comparing
    (run/runtime/mm/leases.cc)."""
    office = lab.client("office")
    office.plain(
        """printf 'output: input\n\t@$(GENERATE)\n' >Makefile; printf same >output; touch -d yesterday output; touch input"""
    )
    generate = f"""{PYTHON} -c 'import mmap, os; memory = mmap.mmap(os.open("output", os.O_RDWR), 0)
memory[:] = b"same"; memory.flush()'"""
    office.run("make; make -q", *flags, env={"GENERATE": generate})


@pytest.mark.known_bug("vfs13", controls=["control"])
@pytest.mark.parametrize("case", ["a job", "control"])
def test_a_jobs_read_only_mapping_shows_the_stores_of_a_later_mapper(lab, case):
    """P138, P104: a job sees the stores of every mapper on its machine.

    Not through a shared mapping that it made earlier from a read-only descriptor, even after the mapper's msync and a line on
    the job's input. That mapping is a copy, and follow_writes() in mm/mappings.cc compares it only after a write by the job, or
    once a second. The control has --wait."""
    office = lab.client("office", "20ms")
    reader = (
        'import mmap, os; table = mmap.mmap(os.open("table", os.O_RDONLY), 0, prot=mmap.PROT_READ); print(table[0], flush=True),'
        ' input(), print(table[:])'
    )
    mapper = (
        'import mmap, os; table = mmap.mmap(os.open("table", os.O_RDWR), 0); table[:] = b"new"; table.flush(), print(flush=True),'
        ' input()'
    )
    for _ in range(3):  # a job compares its mappings once a second
        office.plain("rm -f table; printf old >table")
        job = office.start(f"{PYTHON} -c '{reader}'", *["--wait"] * (case == "control"), stdin=subprocess.PIPE)
        job.read_line(), office.start_plain(f"{PYTHON} -c '{mapper}'", stdin=subprocess.PIPE).read_line(), job.tell()
        assert job.finish().output == "b'new'\n"


@pytest.mark.known_bug("outage9", controls=["control"])
@pytest.mark.parametrize("size, changes", [(4096, 4), (40 << 20, 4), (4096, 1)], ids=["leased", "on the mount", "control"])
def test_a_shared_mapping_shows_a_colleagues_save_at_an_open(lab, size, changes):
    """differences.md: a shared mapping shows other clients' writes "at an `open` or a lock of that file". It does for the first
    change only.

    That turns the copy into a lease, or a mapping of the mount, and mappings_after_call() follows an `open` only if
    `has_shared_copies`."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(f"truncate -s {size} file")
    job = start_ready(office, pausing_python(lab, """view = mmap.mmap(os.open("file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
view[-1], pause()
while True:
    os.close(os.open("file", os.O_RDONLY)), print(view[-1], flush=True), input()"""))
    seen = []
    for value in range(1, changes + 1):
        with open(centre.mount / "file", "r+b", 0) as file:
            os.pwrite(file.fileno(), bytes([value]), size - 1)
        job.tell(), seen.append(int(job.read_line()))
    assert seen == list(range(1, changes + 1))
