"""A job's shared mappings of the share, beside other writers and across restarts."""
import os
import subprocess
import time

import pytest
from harness import PYTHON, ahead
from harness.controls import job_or_waiting
from harness.rigs.cut_link import python_program
from harness.rigs.file import script_file
from harness.rigs.restart import LOST_STORES, assert_ended_for, pausing_python, restart_daemon, start_ready
from harness.stale import PAUSE

STORES_AT_BOTH_ENDS = """import mmap, os
table = mmap.mmap(os.open("table", os.O_RDWR), 0)
table[0] = table[-1] = ord("1")
table.flush(), print(flush=True), input()
table[0] = table[-1] = ord("2")
table.flush()"""


@pytest.mark.parametrize("writer", ["a plain program", "another job", "control"])
def test_a_jobs_stores_do_not_undo_a_saved_write_of_its_own_machine(lab, writer):
    """P12, P53, P138: on one machine a mapping and `write` agree."""
    office = lab.client("office", "60ms")
    overwrite = 'import os; file = os.open("table", os.O_WRONLY); os.pwrite(file, b"NEW", 4), os.close(file)'
    for _ in range(3):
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


@pytest.mark.parametrize("case", ["running1", "running2", "control"])
def test_a_store_that_msync_has_saved_is_in_the_file(lab, case):
    """P2, P12, P99: also if a colleague has just overwritten those bytes, and the job stores what it had stored before."""
    office, centre = lab.client("office", "60ms"), lab.client("centre")
    stored = case.replace("control", "running2")
    for _ in range(3):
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


@pytest.mark.parametrize("call", ["fsync", "msync", "control"])
def test_syncing_a_mapped_file_saves_a_siblings_stores(lab, call):
    """P2, P22, P99: also if that sibling has made no call since."""
    office, centre = lab.client("office", "80ms"), lab.client("centre")
    for _ in range(4):
        original = centre.plain("rm -f copy; seq 20000 | tee original").output
        job = office.start(f"exec {PYTHON} {script_file(lab, MAPPERS)} {call}")
        assert job.read_line() == "moved\n", job.errors
        job.kill(), job.finish(None), time.sleep(1)
        assert (centre.mount / "copy").read_text().count("\n") == original.count("\n")


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["ahead", "control"])
def test_a_jobs_fsync_waits_for_what_others_on_its_machine_have_written(lab, flags):
    """P2, P40: so the original stays while the copy's writes are unsaved, and when the quota refuses them.

    The copy has been removed, so the whole of it counts, which is more than a write may overdraw."""
    centre = lab.client("centre")
    lab.volume("create", "archives", group=2)
    office = lab.client("office", "80ms")
    centre.plain("seq 20000 >original; fallocate -l 2G archives/copy")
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
    office.plain("rm archives/copy"), ahead(f"quota set {lab.folder} archives 4KiB")
    lab.server(2, "pause"), writer.tell()
    assert writer.read_line() == "written\n"
    job.tell(), time.sleep(4)
    was_kept = (centre.mount / "original").exists()
    lab.server(2, "resume"), job.finish(None, timeout=60), time.sleep(2)
    assert was_kept and (centre.mount / "original").exists(), f"status {job.status}"


@pytest.mark.parametrize("ending", ["stop", "kill", "control"])
def test_a_job_with_a_database_open_across_a_restart_undoes_no_commit_of_a_colleague(lab, ending):
    """P12, P42, P186: SQLite with `mmap_size` keeps a read-only mapping, and holds no lock between transactions."""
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


@pytest.mark.parametrize("ending", ["stop", "kill", "control"])
def test_a_read_only_mapping_shows_the_jobs_own_write_after_a_restart(lab, ending):
    """P1, P28, P186."""
    office = lab.client("office")
    office.plain("truncate -s 40M file")
    job = start_ready(office, pausing_python(lab, """at, writer = 30 << 20, os.open("file", os.O_WRONLY)
view = mmap.mmap(os.open("file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
os.pwrite(writer, b"old", at), view[at], pause()
os.pwrite(writer, b"new", at), os.fsync(writer), print(view[at:at + 3].decode())"""))
    restart_daemon(office, ending), job.tell()
    assert job.finish(None).output == "new\n" or (job.status, job.output) == (125, ""), (job.status, job.output)


def end_with_daemon(client, job, ending, meanwhile=lambda: None):
    client.daemon(ending), job.process.wait(60), meanwhile(), client.link("--heal"), client.daemon("start")
    assert_ended_for(job.finish(None), LOST_STORES)


@pytest.mark.parametrize("ending", ["stop", "kill", "control"])
def test_a_move_through_a_writable_mapping_keeps_one_copy_across_a_restart(lab, ending):
    """P22, P23, P28: stores to a dead mount's pages give no error."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("echo only copy >source; truncate -s 40M target")
    job = start_ready(office, pausing_python(lab, """with open("target", "r+b") as target: view = mmap.mmap(target.fileno(), 0)
view[0], pause()
view[:9] = open("source", "rb").read(9)
view.close(), os.unlink("source")"""))
    if ending == "control":
        job.tell(), job.finish()
    else:
        end_with_daemon(office, job, ending)
    assert "only copy" in centre.plain("head -qc 9 source target", status=None).output, job.errors


def test_a_jobs_fsync_tells_of_writes_that_the_mount_has_lost_since_it_opened_the_file(lab):
    """The copy has been removed, so the whole of it counts, which is more than a write may overdraw."""
    office = lab.client("office")
    office.plain("seq 20000 >original; fallocate -l 2G copy")
    writer = office.start_plain(pausing_python(lab, """data = open("original", "rb").read()
copy = os.open("copy", os.O_WRONLY | os.O_APPEND)
pause(), os.write(copy, data), pause()
try: os.fsync(copy)
except OSError: pause()"""), stdin=subprocess.PIPE)
    assert writer.read_line() == "ready\n"
    job = start_ready(office, pausing_python(lab, 'copy = os.open("copy", 0)\npause(), os.fsync(copy), os.remove("original")'))
    office.plain("rm copy"), office.link("--cut"), ahead(f"quota set {lab.folder} / 4KiB"), writer.tell()
    assert writer.read_line() == "ready\n"
    office.link("--heal"), writer.tell()
    assert writer.read_line() == "ready\n"
    job.tell()
    assert "quota" in job.finish(1).errors and (office.mount / "original").exists()


@job_or_waiting
def test_a_store_of_the_same_bytes_gives_the_file_a_new_time(lab, flags):
    """P1, P28: or `make` would run a generator again for ever."""
    office = lab.client("office")
    office.plain(
        """printf 'output: input\n\t@$(GENERATE)\n' >Makefile; printf same >output; touch -d yesterday output; touch input"""
    )
    generate = f"""{PYTHON} -c 'import mmap, os; m = mmap.mmap(os.open("output", os.O_RDWR), 0); m[:] = b"same"; m.flush()'"""
    office.run("make; make -q", *flags, env={"GENERATE": generate})


@pytest.mark.parametrize("case", ["a job", "control"])
def test_a_jobs_read_only_mapping_shows_the_stores_of_a_later_mapper(lab, case):
    """P138: a job sees the stores of every mapper on its machine."""
    office = lab.client("office", "20ms")
    reader = (
        'import mmap, os; table = mmap.mmap(os.open("table", os.O_RDONLY), 0, prot=mmap.PROT_READ); print(table[0], flush=True),'
        ' input(), print(table[:])'
    )
    mapper = (
        'import mmap, os; table = mmap.mmap(os.open("table", os.O_RDWR), 0); table[:] = b"new"; table.flush(), print(flush=True),'
        ' input()'
    )
    for _ in range(3):
        office.plain("rm -f table; printf old >table")
        job = office.start(f"{PYTHON} -c '{reader}'", *["--wait"] * (case == "control"), stdin=subprocess.PIPE)
        job.read_line(), office.start_plain(f"{PYTHON} -c '{mapper}'", stdin=subprocess.PIPE).read_line(), job.tell()
        assert job.finish().output == "b'new'\n"


@pytest.mark.parametrize("size, changes", [(4096, 4), (40 << 20, 4), (4096, 1)], ids=["small", "large", "control"])
def test_a_shared_mapping_shows_a_colleagues_save_at_an_open(lab, size, changes):
    """P314: at each `open`, and not only at the first."""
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


COUNTERS = """import threading
pages = mmap.mmap(os.open("counters", os.O_RDWR), 0)
words, flags = memoryview(pages).cast("Q"), mmap.mmap(-1, 3)
def count(index):
    made = 0
    while not flags[2]:
        words[index] += 1
        made += 1
        flags[index] = 1
    os.write(1, b"%d %d\\n" % (index, made))
if os.fork() == 0:
    count(0), os._exit(0)
(thread := threading.Thread(target=count, args=[1])).start()
while flags[:2] != b"\\1\\1": time.sleep(0.01)
pause()
flags[2] = 1
thread.join(), os.wait(), pages.flush()"""


@pytest.mark.parametrize("ending", ["stop", "kill", "control"])
def test_processes_and_threads_that_store_throughout_lose_no_store_unless_their_job_is_ended(lab, ending):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("truncate -s 40M counters")
    job = start_ready(office, pausing_python(lab, COUNTERS))
    if ending != "control":
        return end_with_daemon(office, job, ending)
    job.tell()
    made = [line.split()[1] for line in sorted(job.finish().output.splitlines())]
    assert centre.plain("od -An -tu8 -N16 counters").output.split() == made


def test_unsaved_stores_undo_nothing_that_a_colleague_has_saved_since_the_daemon_died(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("truncate -s 40M file; : >original")
    job = start_ready(office, pausing_python(lab, """pages = mmap.mmap(os.open("file", os.O_RDWR), 0)
pages[0], pause(), pages.write(b"own"), pause(), os.unlink("original")"""))
    office.link("--cut"), job.tell(), job.read_line()
    end_with_daemon(office, job, "kill", lambda: centre.plain("printf theirs 1<>file"))
    assert centre.plain("head -c 6 file; ls original").output == "theirsoriginal\n"
