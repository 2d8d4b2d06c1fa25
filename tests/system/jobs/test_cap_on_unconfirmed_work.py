"""With no server, a job fills its cap and stops. Everything is measured from outside."""
import os
import re
import subprocess
import zlib

import pytest
from harness import PYTHON
from harness.stale import NEW, PAUSE, Stale, await_rest, proc_file, processes

CAP, MIB = 8, 1 << 20
DIRTIES_ITS_PAGES = """exec /usr/bin/python3 -BISc 'import os
pages = bytearray(%d << 20)
for n in range(10**9):
    pages[::4096] = bytes([n %% 256]) * (len(pages) // 4096)
    os.stat("header"), os.write(1, b"."), os.wait() if os.fork() else os._exit(0)'"""
ENDLESS = {
    "forks": "while :; do (read v <header; :); done",
    "output": "read v <header; exec yes",
    "pipe": "read v <header; yes | cat >/dev/null",
    "creates": "for ((n = 0;; n++)); do : >f$n; done",
    "local creates": "read v <header; for ((n = 0;; n++)); do : >$SCRATCH/f$n; done",
    "writes": "exec cat /dev/zero >big",
    "small and dirty": DIRTIES_ITS_PAGES % 1,
    "large and dirty": DIRTIES_ITS_PAGES % 64,
}


def memory_of(pids):
    def anonymous_and_shared(pid):
        return sum(map(int, re.findall(r"Pss_(?:Anon|Shmem): +(\d+)", proc_file(pid, "smaps_rollup"))))
    return sum(map(anonymous_and_shared, pids)) << 10


@pytest.mark.parametrize("work", ENDLESS)
def test_endless_work_comes_to_rest_at_the_cap(lab, work):
    """Stale() returns only once every process is asleep, so a longer outage could take no more."""
    cap = 32 if "dirty" in work else CAP
    job = Stale(lab, f"{PAUSE}; {ENDLESS[work]}", "--max-undo", f"{cap}MiB", env={"SCRATCH": str(lab.scratch)}).job
    running = processes(job)
    own = 64 if "large" in work else 0
    assert len(running) <= cap * MIB // (64 << 10)
    assert memory_of(running) < (3 * cap + own + 16) * MIB  # a batch is also in the supervisor, encoded
    assert not list(lab.scratch.glob("f*"))


def test_a_write_larger_than_the_cap_goes_through(lab):
    client = lab.client("client", rtt="2ms")
    write = "dd if=/dev/zero bs=6M count=1 status=none"
    job = client.run(f"ls; {write} >big; {write} >{lab.scratch}/big; {write} | wc -c; cat big {lab.scratch}/big", "--max-undo", "1MiB")
    assert job.output == f"{6 * MIB}\n" + "\0" * 12 * MIB
    assert job.stats["peak_undo_bytes"] < 3 * MIB


def test_the_oldest_guess_can_fail_at_the_cap(lab):
    stale = Stale(lab, f"{PAUSE}; read v <header; for n in $(seq 40); do yes $v | head -c 240000 >f$n || :; done; sort -u f*",
                  "--max-undo", "4MiB")
    job = stale.heal()
    assert job.output == f"{NEW}\n" and "the cap on unconfirmed state" in job.stats["waits"]


def test_the_smallest_cap_only_slows_a_job(lab):
    job = lab.client("client").run("for n in 1 2 3; do seq 30000 | tee f$n | tail -1 & done; wait; cat f* | wc -l", "--max-undo", "1MiB", "--chaos", "5")
    assert job.output == "30000\n" * 3 + "90000\n"


def test_the_jobs_of_a_client_share_its_cap(lab):
    client = lab.client("client", settings=[f'max_undo = "{CAP}MiB"'])
    client.run("ls")
    # It counts for itself. /proc/PID/io would include the table of mounts, which a job reads whenever another test changes that.
    writer = """perl -e '$0 = "wrote " . ($count += syswrite STDOUT, "\\0" x 8192) for 1 .. 2560'"""
    jobs = [client.start(f"{PAUSE}; exec {writer} >big{n}", stdin=subprocess.PIPE) for n in range(4)]
    assert all(job.read_line() for job in jobs)
    client.link("--cut")
    for job in jobs:
        job.tell()
        await_rest(job)
    taken = [max((int(count) for pid in processes(job) for count in re.findall(r"^wrote (\d+)", proc_file(pid, "cmdline"))), default=0)
             for job in jobs]
    assert MIB < sum(taken) < (CAP + 1) * MIB
    client.link("--heal")
    assert all(job.finish() for job in jobs) and client.plain("stat -c %s big?").output == f"{20 * MIB}\n" * 4


def test_rewriting_pages_costs_little_more_than_the_pages(lab):
    client = lab.client("client")
    job = client.start("""exec /usr/bin/python3 -BISc 'import os, random
fd = os.open("pages", os.O_RDWR | os.O_CREAT)
for _ in range(50_000): os.pwrite(fd, os.urandom(4096), 4096 * random.randrange(4))'""").finish()
    assert job.stats["bytes_sent"] < 50_000 * 4096 / 4


@pytest.mark.parametrize("read", ["os.pread(f, 99 << 20, 0)", "os.pwrite(f, b'x', 9) and os.pread(f, 99 << 20, 0)",
                                  "mmap.mmap(f, 0, mmap.MAP_PRIVATE)"], ids=["saved", "patched", "mapped"])
def test_one_read_may_be_larger_than_the_cache(lab, read):
    data = os.urandom(9) + b"x" + os.urandom(12 * MIB)
    (lab.client("centre").mount / "large").write_bytes(data)
    office = lab.client("office", settings=['cache_size = "4MiB"'])
    job = office.run(f"""{PYTHON} -c "import mmap, os, zlib; f = os.open('large', os.O_RDWR); print(zlib.crc32({read}))" """, timeout=60)
    assert int(job.output) == zlib.crc32(data)


@pytest.mark.known_bug("B14", race=True)
def test_no_write_passes_the_cap(lab):
    job = lab.client("client", rtt="20ms").run("ls; dd if=/dev/zero bs=900K count=6 status=none >big", "--max-undo", "1MiB")
    assert job.stats["peak_undo_bytes"] <= MIB


@pytest.mark.known_bug("B14", race=True)
def test_the_cap_counts_batches_that_are_on_their_way(lab):
    stale = Stale(lab, f"{PAUSE}; exec cat /dev/urandom >big", "--max-undo", "64MiB")
    idle = memory_of([stale.centre.pid])
    assert memory_of([*processes(stale.job), stale.office.pid]) - idle < (64 + 16) * MIB
