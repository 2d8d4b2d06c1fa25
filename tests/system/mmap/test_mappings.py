"""Mappings: copies, and real ones that are write-protected under a guess."""
import mmap
import os
import signal
import subprocess

import pytest
from harness import PROGRAMS, PYTHON, eventually, local
from harness.stale import NEW, OLD, SPIN, Stale, await_rest, proc_file, processes, time_worked

MAPS = f"{PYTHON} -u {PROGRAMS}/maps.py"
PLACES = pytest.mark.parametrize("place", ["share", "local disk"])
WAITED = "a process that cannot be checkpointed"


def stop_in_its_loop(pid):
    before = time_worked(pid)
    eventually(lambda: time_worked(pid) > before + SPIN)
    os.kill(pid, signal.SIGSTOP)
    eventually(lambda: " T " in proc_file(pid, "stat"))


def path_in(place, lab):
    return "mapped" if place == "share" else f"{lab.scratch}/mapped"


@PLACES
@pytest.mark.parametrize("ending", ["exit", "unmap", "exec", "terminate"])
def test_stores_under_a_wrong_guess_are_undone(lab, place, ending):
    path = path_in(place, lab)
    stale = Stale(lab, f"{MAPS} stores_a_guess {path} {ending} || [ $? = 143 ]")
    if place == "local disk":  # With a file of the share mapped, the guess itself waits.
        eventually(lambda: any("guessed" in proc_file(pid, "comm") for pid in processes(stale.job)))
    assert stale.heal().output == f"{NEW}\n"
    assert stale.centre.plain(f"tr -d '\\0' <{path}").output == f"first{NEW}last" and not lab.on_server_disk(f"{OLD}!")


def test_a_job_that_is_killed_leaves_no_guess_in_a_local_file(lab):
    stale = Stale(lab, f"{MAPS} stores_a_guess {lab.scratch}/mapped exit")
    stale.job.kill()
    assert (lab.scratch / "mapped").read_bytes().strip(b"\0") == b"first"


@PLACES
@pytest.mark.parametrize("meanwhile", ["reads", "spins", "waits_in_a_thread"])
def test_an_outsider_on_the_same_machine_gets_to_share_the_pages(lab, place, meanwhile):
    client, path = lab.client("client", "4ms"), path_in(place, lab)
    job = client.start(f"{MAPS} answers {path} {meanwhile}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    with open(client.mount / path, "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        assert pages[:5] == b"first"
        pages[100] = 1
        job.tell()
        eventually(lambda: pages[101] == 2)
    job.finish()


@PLACES
@pytest.mark.parametrize("chaos", ["0", "30"])
def test_a_mapping_agrees_with_calls_and_with_other_processes(lab, place, chaos):
    expected = local(f"{MAPS} agrees {lab.scratch}/plain", lab.scratch).output
    assert lab.client("client", "4ms").run(f"{MAPS} agrees {path_in(place, lab)}", "--chaos", chaos).output == expected


@PLACES
def test_threads_lose_no_store_when_an_outsider_opens_the_file(lab, place):
    client, path = lab.client("client", "4ms"), path_in(place, lab)
    job = client.start(f"{MAPS} counts {path}", "--chaos", "10", stdin=subprocess.PIPE)
    job.read_line()
    os.close(os.open(client.mount / path, os.O_RDWR))
    job.tell()
    assert job.finish().output == "True\n"


@PLACES
def test_stores_reach_the_file_without_a_call(lab, place):
    client, path = lab.client("client", "4ms"), path_in(place, lab)
    job = client.start(f"exec {MAPS} stores_and_spins {path}")
    pid, other = int(job.read_line()), lab.client("other")
    eventually(lambda: "late" in other.plain(f"cat {path}").output)
    os.kill(pid, signal.SIGKILL)
    job.finish(None)


@pytest.mark.parametrize("chaos", ["0", "20"])
def test_a_database_with_a_shared_index_loses_no_row(lab, chaos):
    client = lab.client("client")
    script = """rm -f db*; sqlite3 db 'pragma journal_mode = wal; create table t(n)'
        for n in 1 2 3; do seq -f 'insert into t values (%g);' 500 | sqlite3 db; done; sqlite3 db 'select sum(n) from t'"""
    assert client.run(script, "--chaos", chaos, timeout=1200).output == "wal\n375750\n"
    assert lab.client("other").plain("sqlite3 db 'pragma integrity_check; select count(*) from t'").output == "ok\n1500\n"


@PLACES
def test_a_robust_mutex_tells_of_its_holders_death(lab, place):
    client, path, owner_died = lab.client("client", "4ms"), path_in(place, lab), "40000000"
    assert client.run(f"{MAPS} dies_with_a_mutex {path}; od -An -tx4 -N4 {path}").output.split() == [owner_died]


def build_mutexes(lab):
    local(f"gcc -pthread {PROGRAMS}/mutexes.c -o mutexes", lab.scratch)
    return lab.scratch / "mutexes"


def test_a_job_and_outsiders_share_a_mutex_that_inherits_priority(lab):
    program, file, client = build_mutexes(lab), lab.scratch / "mapped", lab.client("client")
    users = []
    for start, what in (client.start_plain, "first-together"), (client.start_plain, "together"), (client.start, "together"):
        users.append(start(f"{program} {what} {file}", stdin=subprocess.PIPE))
        assert users[-1].read_line() == "ready\n"
    for user in users:
        user.tell()
    for user in users:
        user.finish(timeout=60)
    assert int.from_bytes(file.read_bytes()[-8:], "little") == 1500


@pytest.mark.parametrize("what, shown", [
    ("inheriting", "1 1500"), ("inheriting-robust", "1 1500"), ("inheriting-shared", "1 1500"), ("robust", "1"), ("robust-priority", "1"),
    ("exits", "40000000"), ("terminated", "40000000"), ("executes", "40000000")])
def test_a_mutex_knows_its_holder_after_a_rollback(lab, what, shown):
    program, file = build_mutexes(lab), lab.scratch / "mapped"
    stale = Stale(lab, f"{program} {what} {file} || [ $? = 143 ]; [ ! -e {file} ] || od -An -tx4 -N4 {file}")
    assert stale.heal().output.split() == shown.split()


@PLACES
@pytest.mark.parametrize("by", ["itself", "parent"])
def test_a_holder_that_the_job_stops_keeps_nobody_waiting(lab, place, by):
    assert lab.client("client", "4ms").run(f"{MAPS} is_stopped {path_in(place, lab)} {by}", timeout=30).output == "first\n"


def test_a_holder_that_an_outsider_stops_keeps_nobody_in_the_job_waiting(lab):
    job = lab.client("client", "4ms").start(f"{MAPS} is_stopped mapped outsider")
    holder = int(job.read_line())
    await_rest(job)
    os.kill(holder, signal.SIGSTOP)
    assert job.finish(timeout=30).output == "first\n"


@PLACES
def test_an_outsider_shares_the_pages_of_a_stopped_holder_whose_threads_then_carry_on(lab, place):
    client, path = lab.client("client", "4ms"), path_in(place, lab)
    job = client.start(f"exec {MAPS} counts_without_calls {path}")
    holder = int(job.read_line())
    stop_in_its_loop(holder)
    with open(client.mount / path, "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        assert pages[:5] == b"first" and pages[8:16] != bytes(8)
        pages[100] = 1
        os.kill(holder, signal.SIGCONT)
        counted = job.finish(timeout=30).output.split()
        assert counted == [str(int.from_bytes(pages[at:at + 8], "little")) for at in (8, 5000)]


@PLACES
def test_a_sigkill_from_outside_loses_no_store(lab, place):
    """The process makes no call after its last store."""
    client, path = lab.client("client", "4ms"), path_in(place, lab)
    job = client.start(f"exec {MAPS} stores_after_a_guess {path}")
    holder = int(job.read_line())
    stop_in_its_loop(holder)
    os.kill(holder, signal.SIGKILL)
    job.finish(None)
    assert lab.client("other").plain(f"tr -d '\\0' <{path}").output == "firstlate"


@PLACES
def test_an_outsider_that_must_not_block_can_open_a_mapped_file(lab, place):
    client, path = lab.client("client", "4ms"), path_in(place, lab)
    job = client.start(f"{MAPS} answers {path} reads", stdin=subprocess.PIPE)
    job.read_line()
    file = os.open(client.mount / path, os.O_RDWR | os.O_NONBLOCK)
    assert os.read(file, 5) == b"first"
    os.pwrite(file, b"\1", 100), os.close(file), job.tell(), job.finish()


@pytest.mark.parametrize("writer", ["the job", "another client"])
def test_a_read_only_mapping_shows_a_write_to_a_process_that_makes_no_call(lab, writer):
    client = lab.client("client", "4ms")
    client.run("printf old >mapped")
    job = client.start(f"{MAPS} watches mapped & read; [ -z $REPLY ] || printf new 1<>mapped; wait", stdin=subprocess.PIPE)
    job.read_line(), job.tell("write\n" if writer == "the job" else "\n")
    if writer == "another client":
        lab.client("other").plain("printf new 1<>mapped")
    job.finish(timeout=30)


@PLACES
@pytest.mark.parametrize("chaos", ["0", "30"])
def test_remapping_and_advice_about_fork_work_as_on_local_disk(lab, place, chaos):
    local(f"gcc -pthread {PROGRAMS}/remap.c -o remap", lab.scratch)
    expected = local("./remap plain", lab.scratch).output
    assert lab.client("client", "4ms").run(f"{lab.scratch}/remap {path_in(place, lab)}", "--chaos", chaos).output == expected


def test_a_mapping_is_not_forgotten_by_a_checkpoint_that_is_taken_as_it_is_made(lab):
    assert lab.client("client", "40ms").run(f"{MAPS} needs_a_checkpoint_to_map mapped").output == "b'\\x00'\nb'x'\n"


def test_a_store_is_found_by_a_seek_for_data(lab):
    assert lab.client("client", "4ms").run(f"{MAPS} fills_a_hole mapped").output == "True\n"


def test_a_call_that_is_not_trapped_can_store_in_write_protected_memory(lab):
    assert lab.client("client", "20ms").run(f"{MAPS} fills_a_semaphore {lab.scratch}/mapped").output == "32\n"


@pytest.mark.parametrize("how", ["running", "stopped"])
def test_a_read_only_mapping_shows_a_write_as_soon_as_it_has_returned(lab, how):
    assert lab.client("client", "4ms").run(f"{MAPS} hears_of_a_write mapped {how}", timeout=30).output == "new\n"


def test_a_program_can_switch_to_a_stack_in_write_protected_memory(lab):
    assert lab.client("client", "20ms").run(f"{MAPS} switches_stack {lab.scratch}/mapped").output == "back\n"


def test_a_store_that_waits_for_a_cut_link_keeps_no_outsider_from_a_local_file(lab):
    client, file = lab.client("client"), lab.scratch / "mapped"
    client.run("ls")
    job = client.start(f"{MAPS} stores_late {file}", stdin=subprocess.PIPE)
    job.read_line(), client.link("--cut"), job.tell(), await_rest(job)
    assert local(f"head -c5 {file}; printf outsider 1<>{file}", timeout=10).output == "first"
    client.link("--heal"), job.finish()
    assert file.read_bytes()[:8] == b"laterder"


@pytest.mark.parametrize("how", ["store", "read", "child", "thread", "blocked"])
def test_a_guess_is_not_stored_in_memory_that_is_really_shared(lab, how):
    stale = Stale(lab, f"{MAPS} shares_a_guess {lab.scratch}/mapped {how}")
    eventually(lambda: any("guessed" in proc_file(pid, "comm") for pid in processes(stale.job)))
    assert stale.heal().output == f"{NEW}\n"


def test_a_pool_of_workers_that_read_many_files_for_each_task_survives_wrong_guesses(lab):
    job = lab.client("client", "4ms").run(f"""for n in $(seq 200); do echo $n >$n; done; {PYTHON} -c 'import multiprocessing
def read(n): return int(open(str(n)).read())
print(sum(multiprocessing.Pool(2).map(read, range(1, 201))))'""", "--chaos", "20")
    assert job.output == "20100\n"


def test_a_process_that_cannot_be_checkpointed_gets_through_a_long_chain_of_links(lab):
    job = lab.client("client").run(f"""ln -s loop loop; {PYTHON} -c 'import ctypes, os
libc = ctypes.CDLL(None)
memory = libc.shmget(0, 1, 0o600)
libc.shmat(memory, None, 0), libc.shmctl(memory, 0, None)
print(os.path.exists("loop"))'""", "--chaos", "50", timeout=60)
    assert job.output == "False\n"


@pytest.mark.lab(settings=['orphan_grace = "1s"'])
@pytest.mark.parametrize("pause", [0, 4], ids=["just removed", "collected"])
def test_a_lock_ignores_a_file_that_is_no_longer_mapped_but_refreshes_one_that_is(lab, pause):
    job = lab.client("office").start(f"""{PYTHON} -BISc 'import fcntl, mmap, os, time
keep, guard, files = mmap.mmap(-1, 4096), open("guard", "w"), [open(name, "w+b", 0) for name in "ab"]
for file in files: file.write(b"old")
gone, kept = (mmap.mmap(file.fileno(), 3) for file in files)
gone.close(); files[0].close(); os.unlink("a"); time.sleep({pause})
fcntl.flock(guard, fcntl.LOCK_EX); fcntl.flock(guard, fcntl.LOCK_UN)
print(kept[:], flush=True); input()
fcntl.flock(guard, fcntl.LOCK_EX)
print(kept[:])'""", stdin=subprocess.PIPE)
    assert job.read_line() == "b'old'\n", job.errors
    lab.client("centre").plain("printf new 1<>b")
    job.tell()
    assert job.finish().output == "b'new'\n"
