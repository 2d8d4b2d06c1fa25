"""Mapped files whose pages a job keeps to itself: src/run/state/claimed_files.h."""
import mmap
import os
import signal
import subprocess

import pytest
from harness import PROGRAMS, PYTHON, ahead, eventually, local
from harness.rigs.restart import pausing_python, restart_daemon, start_ready
from harness.stale import NEW, OLD, Stale, proc_file

CLAIMED = f"{PYTHON} {PROGRAMS}/claimed.py"
RUN_AHEAD = ["only_loads", "mixes_calls_and_stores", "passes_pointers", "protects_and_unmaps_parts", "touches_little_of_much",
             "shares_with_a_pool", "has_threads_that_block_signals", "writes_ahead_log", "writes_lmdb"]
NEED_THE_KERNEL = ["outlives_holders_of_a_mutex", "touches_beyond_the_end", "lets_the_kernel_store"]
ON_THE_MOUNT = {"a mapped file", "shared memory", "a process that cannot be checkpointed"}
SUMS = "find . -type f ! -name 'wal.db*' ! -name '*.mdb' | sort | xargs -r md5sum"


@pytest.mark.parametrize("chaos", ["0", "20"])
@pytest.mark.parametrize("case", RUN_AHEAD + NEED_THE_KERNEL)
def test_a_mapping_gives_and_saves_what_it_does_on_local_disk(lab, case, chaos):
    """P1, P28."""
    office, centre = lab.client("office", "4ms"), lab.client("centre")
    (lab.scratch / "plain").mkdir()
    expected = local(f"{CLAIMED} {case}; {SUMS}", lab.scratch / "plain").output
    job = office.run(f"{CLAIMED} {case}", "--chaos", chaos)
    assert job.output + centre.plain(SUMS).output == expected
    if case in RUN_AHEAD and chaos == "0":
        assert not ON_THE_MOUNT & job.stats["waits"].keys()


def test_a_store_under_a_wrong_guess_is_neither_shown_nor_saved(lab):
    """P3, P28."""
    stale = Stale(lab, pausing_python(lab, """file = os.open("table", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 12), (table := mmap.mmap(file, 0)), pause()
table[:] = open("header", "rb").read(11) + b"!"
table.flush(), os.mkdir("after"), print(table[:].decode())"""))
    assert stale.heal().output == f"{NEW}!\n" == stale.centre.plain("cat table; echo").output
    assert stale.job.stats["processes_rolled_back"] > 0 and not lab.on_server_disk(f"{OLD}!")


def test_a_store_never_undoes_a_colleagues_write_to_the_same_page(lab):
    """P12: though the job has not heard of that write as it stores."""
    stale = Stale(lab, pausing_python(lab, """table = mmap.mmap(os.open("header", os.O_RDWR), 0)
table[0], pause()
table[-2] = ord("!")"""), change="printf THEIR 1<>header")
    stale.heal()
    assert stale.centre.plain("cat header").output == "THEIR-valu!\n"


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_a_writable_mapping_outlasts_a_restart_of_the_daemon(lab, ending):
    """P186: with stores that the daemon never had, and beside what a colleague saves meanwhile."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("echo only copy >source; truncate -s 1M target")
    job = start_ready(office, pausing_python(lab, """view = mmap.mmap(os.open("target", os.O_RDWR), 0)
view[20:25], copy = b"saved", open("source", "rb").read(9)
pause()
view[:9] = copy
pause(), view.close(), os.unlink("source")"""))
    job.expects_outage = True
    office.link("--cut"), job.tell(), office.daemon(ending)
    centre.plain("printf '%10s' theirs | dd of=target bs=10 seek=1 conv=notrunc status=none")
    office.link("--heal"), office.daemon("start")
    assert job.read_line() == "ready\n", job.errors
    job.tell(), job.finish()
    assert centre.plain("head -c 25 target | tr -d '\\0'; ls").output == "only copy    theirssavedtarget\n"


def test_a_claim_is_taken_again_from_a_new_daemon(lab):
    """P138."""
    office = lab.client("office")
    office.plain("printf old >file")
    job = start_ready(office, pausing_python(lab, """view = mmap.mmap(os.open("file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
view[0], pause(), view[0], pause(), print(view[:].decode())"""))
    restart_daemon(office, "stop"), job.tell(), job.read_line()
    with open(office.mount / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        pages[:] = b"new"
        job.tell()
        assert job.finish().output == "new\n"


@pytest.mark.parametrize("reader", ["a plain program", "another job"])
def test_a_reader_on_the_same_machine_sees_what_a_job_writes_beside_its_mapping(lab, reader):
    """P138: LMDB's writer only loads from its map, and its readers do not open the file for writing."""
    office = lab.client("office", "20ms")
    office.plain("printf 0 >file")
    view = 'view = mmap.mmap(os.open("file", os.O_RDONLY), 0, prot=mmap.PROT_READ)\n'
    writer = start_ready(office, pausing_python(lab, view + """file = os.open("file", os.O_WRONLY)
for value in b"123": os.pwrite(file, bytes([value]), 0), pause()"""))
    start = office.start if reader == "another job" else office.start_plain
    watcher = start(pausing_python(lab, view + "while True: print(view[:].decode(), flush=True), input()"), stdin=subprocess.PIPE)
    seen = [watcher.read_line()]
    for _ in range(2):
        writer.tell(), writer.read_line(), watcher.tell(), seen.append(watcher.read_line())
    assert seen == ["1\n", "2\n", "3\n"]


@pytest.mark.parametrize("change", ["printf new 1<>file", f"{PYTHON} -c 'import os; os.truncate(\"file\", 1)'"],
                         ids=["write", "cut"])
@pytest.mark.parametrize("is_stopped", [False, True], ids=["running", "stopped"])
def test_a_plain_programs_change_shows_at_once(lab, change, is_stopped):
    """P138: a stopped mapper keeps nobody waiting."""
    office = lab.client("office", "20ms")
    office.plain("printf old >file")
    job = office.start(pausing_python(lab, """view = mmap.mmap(os.open("file", os.O_RDWR), 0)
view[0] = ord("O")
print(os.getpid(), flush=True), input(), print(view[:].rstrip(b"\\0").decode())"""), stdin=subprocess.PIPE)
    pid = int(job.read_line())
    if is_stopped:
        os.kill(pid, signal.SIGSTOP), eventually(lambda: " T " in proc_file(pid, "stat"))
    expected = office.plain(f"{change}; cat file; echo").output
    os.kill(pid, signal.SIGCONT), job.tell()
    assert job.finish().output == expected and expected in ("new\n", "O\n")


def test_a_mapping_that_is_only_loaded_from_comes_to_show_a_colleagues_change(lab):
    """P314: though its process makes no call."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("printf 0 >flag")
    job = start_ready(office, pausing_python(lab, """flag = mmap.mmap(os.open("flag", os.O_RDONLY), 0, prot=mmap.PROT_READ)
flag[0], print("ready", flush=True)
while flag[0] == ord("0"): pass"""))
    centre.plain("printf 1 1<>flag"), job.finish(timeout=60)


def test_stores_that_a_quota_refuses_fail_msync_and_spare_the_original(lab):
    """P22, P99."""
    office = lab.client("office", "4ms")
    office.plain("head -c 1M /dev/urandom >original; truncate -s 3M copy")
    ahead(f"quota set {lab.folder} / 1200KiB")
    job = office.run(pausing_python(lab, """copy = mmap.mmap(os.open("copy", os.O_RDWR), 0)
copy[:] = open("original", "rb").read() * 3
copy.flush(), os.remove("original")"""), status=1)
    assert "quota" in job.errors and (office.mount / "original").exists()
