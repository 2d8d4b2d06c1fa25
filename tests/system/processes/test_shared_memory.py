"""Processes that share memory run ahead together, and go back together (run/state/regions.h)."""
import ctypes
import mmap
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import PROGRAMS, PYTHON, eventually, local
from harness.rigs.ended_jobs import has_no_batches
from harness.stale import NEW, OLD, Stale, await_rest, proc_file, processes

REGIONS = f"{PYTHON} -u {PROGRAMS}/regions.py"
KINDS = ["anonymous", "memfd", "unlinked", "share"]


def has_process_named(job, name):
    return any(name in proc_file(pid, "comm") for pid in processes(job))


class Busy(Stale):
    """For a job that never comes to rest."""

    def go_on(self, *_):
        self.job.tell()


@pytest.mark.parametrize("kind, how", [*((kind, "semaphore") for kind in KINDS[:3]), ("anonymous", "spins"),
                                       ("unlinked", "sleeps"), ("anonymous", "spawns")])
def test_a_wrong_guess_that_passed_through_memory_is_undone_and_only_that(lab, kind, how):
    stale = Busy(lab, f"exec {REGIONS} passes_a_guess {kind} {how}")
    eventually(lambda: has_process_named(stale.job, "heard"))
    stale.job.tell()
    job = stale.heal()
    assert job.output == f"{NEW} 2 1\n" and stale.centre.plain("cat log").output == NEW
    assert job.stats["processes_rolled_back"] == (3 if how == "spawns" else 2)
    assert stale.centre.plain(f"grep -c {OLD} mapped log || true").output.count(":1") == 0


@pytest.mark.parametrize("how", ["semaphore", "spins"])
def test_no_wrong_guess_passes_through_a_mapped_file_of_the_share(lab, how):
    stale = Busy(lab, f"exec {REGIONS} passes_a_guess share {how}")
    eventually(lambda: not has_no_batches(stale.office))
    stale.job.tell()
    assert stale.heal().output == f"{NEW} 2 1\n" and stale.centre.plain("cat log").output == NEW
    assert stale.centre.plain(f"grep -c {OLD} mapped log || true").output.count(":1") == 0


def test_an_outsider_that_has_mapped_a_removed_file_sees_no_guess(lab):
    path = Path(f"/dev/shm/ahead-test-{os.urandom(8).hex()}")
    path.write_bytes(bytes(4096))
    with path.open("r+b") as file:
        pages = mmap.mmap(file.fileno(), 0)
    stale = Stale(lab, f"{REGIONS} stores_beside_an_outsider {path}")
    assert pages[:11] == bytes(11)
    stale.heal()
    assert pages[:11].decode() == NEW


def test_a_store_to_system_v_memory_does_not_overtake_a_write(lab):
    libc, client = ctypes.CDLL(None), lab.client("client")
    libc.shmat.restype = ctypes.POINTER(ctypes.c_char)
    memory = libc.shmget(0, 1, 0o600)
    flag = libc.shmat(memory, None, 0)
    libc.shmctl(memory, 0, None)
    job = client.start(f"{REGIONS} writes_and_tells {memory}", stdin=subprocess.PIPE)
    job.read_line(), time.sleep(0.7), client.link("--cut"), job.tell(), await_rest(job)  # it has heard of free space
    assert flag[0] == b"\0"
    client.link("--heal"), job.finish()
    assert flag[0] == b"!"


@pytest.mark.parametrize("kind, how", [*((kind, "plain") for kind in KINDS), ("anonymous", "blocked")])
def test_no_update_is_lost_or_made_twice(lab, kind, how):
    job = lab.client("client", "4ms").run(f"{REGIONS} counts {kind} {how}", "--chaos", "30", timeout=100)
    assert job.output == "120 True\n"


def test_an_owner_that_can_no_longer_fault_gets_all_its_memory(lab):
    assert lab.client("client", "300ms").run(f"{REGIONS} is_pinned_as_an_owner").output == "2 3\n"


@pytest.mark.parametrize("robust", [0, 1])
def test_threads_that_pin_their_processes_lose_no_update(lab, robust):
    local(f"gcc -w -pthread {PROGRAMS}/sharers.c -o sharers", lab.scratch)
    job = lab.client("client", "2ms").run(f"{lab.scratch}/sharers {robust}", "--chaos", "20", timeout=100)
    assert job.output == "144 144 36\n"


def test_a_file_that_a_vfork_child_maps_for_its_parent_agrees_with_the_parents_reads(lab):
    client = lab.client("client", "4ms")
    job = client.start(f"{REGIONS} lease_breaks_in_a_vfork_child", stdin=subprocess.PIPE)
    job.read_line(), os.close(os.open(client.mount / "mapped", os.O_RDWR)), job.tell()
    assert job.finish().output == "!bin\n"


def test_a_wake_up_is_not_lost_in_a_rollback(lab):
    assert lab.client("client", "4ms").run(f"{REGIONS} wakes_without_a_store", "--chaos", "20", timeout=100).output == "0\n"


@pytest.mark.parametrize("kind", ["anonymous", "share"])
def test_a_stopped_owner_keeps_nobody_from_the_memory(lab, kind):
    job = lab.client("client", "4ms").start(f"{REGIONS} owner_is_stopped {kind}", stdin=subprocess.PIPE)
    owner = int(job.read_line())
    os.kill(owner, signal.SIGSTOP), eventually(lambda: " T " in proc_file(owner, "stat")), job.tell()
    assert job.read_line() == "1\n"
    os.kill(owner, signal.SIGCONT)
    assert job.finish(timeout=30).output == "7\n"


@pytest.mark.parametrize("chaos", ["0", "20"])
@pytest.mark.parametrize("what, answer", [("pool", "820\n"), ("writes_database", "76 75\n"),
                                          ("grows_under_a_mapping", "SIGBUS\n")])
def test_workers_finish_while_the_link_is_cut(lab, what, answer, chaos):
    client = lab.client("client", "4ms")
    client.run("for n in $(seq 40); do echo $n >$n; done; ls")
    job = client.start(f"{REGIONS} {what}", "--chaos", chaos, stdin=subprocess.PIPE)
    job.read_line()
    is_cut = chaos == "0" and what == "pool"  # The others map files of the share, and so wait.
    if is_cut:
        client.link("--cut")
    job.tell()
    if is_cut:
        eventually(lambda: has_process_named(job, "finished")), client.link("--heal")
    job.tell()
    assert job.finish(timeout=100).output == answer
    if what == "writes_database":
        assert lab.client("other").plain("sqlite3 db 'pragma integrity_check'").output == "ok\n"
