"""One thread's wait for the server stops no other thread. Each test cuts the link, and nothing in it is timed."""
import signal
import subprocess

import pytest
from harness import PYTHON, eventually, local
from harness.stale import await_rest


def start_on_cut_link(lab, program):
    """Runs a Python program once the link is cut. Its miss(i) reads a part of a file that is too large to prefetch."""
    lab.client("centre").plain("""truncate -s 4G large; echo warm >warm
        for i in 0 1 2 3; do echo $i | dd of=large bs=1M seek=$((900 * i + 900)) conv=notrunc; done""")
    office = lab.client("office")
    office.plain("cat warm")
    job = office.start(f"""exec {PYTHON} -uc 'import ctypes, os, signal, threading, time
def miss(i): return os.pread(os.open("large", os.O_RDONLY), 1, 900 * (i + 1) << 20).decode()
print(); input()
{program}'""", stdin=subprocess.PIPE)
    job.read_line()
    office.link("--cut")
    job.tell()
    return office, job


def take_name(lab):
    """A thread's output may be held, so it shows how far it has got by changing its name."""
    return f'ctypes.CDLL(None).prctl(15, b"far{lab.pid("server-1")}")'


def await_name(lab):
    eventually(lambda: local(f"ps -eLo comm | grep -x far{lab.pid('server-1')}", status=None).output, seconds=20)


@pytest.mark.parametrize("wait", ["miss(0)", 'os.stat("warm"), ctypes.CDLL(None).kill(os.getppid(), signal.SIGURG)'],
                         ids=["a miss", "a verdict"])
def test_other_threads_make_calls_while_one_waits(lab, wait):
    office, job = start_on_cut_link(lab, f"""def work():
    for _ in range(50): os.close(os.open("/etc/passwd", os.O_RDONLY)); time.sleep(0.01)
    {take_name(lab)}; done.wait()
done = threading.Event(); other = threading.Thread(target=work); other.start()
{wait}; done.set(); print("waited")""")
    await_name(lab)
    office.link("--heal")
    assert job.finish().output == "waited\n" and sum(job.stats["waits"].values()) > 0.4


def test_threads_miss_the_cache_side_by_side(lab):
    office, job = start_on_cut_link(lab, f"""from concurrent.futures import ThreadPoolExecutor
pool, answers = ThreadPoolExecutor(4), []
for i in range(4): answers.append(pool.submit(miss, i)); time.sleep(0.05)
{take_name(lab)}; print(*(answer.result() for answer in answers))""")
    await_name(lab)
    office.link("--heal")
    assert job.finish().output == "0 1 2 3\n"


def test_a_handler_runs_while_its_thread_waits(lab):
    office, job = start_on_cut_link(lab, """libc = ctypes.CDLL(None); libc.signal(signal.SIGTERM, libc._exit); miss(0)""")
    await_rest(job)
    job.process.terminate()
    assert job.finish(None, timeout=20).status in (signal.SIGTERM, -signal.SIGTERM)


def test_busy_threads_do_not_starve_one_that_needs_a_verdict(lab):
    """Each of its calls makes a guess and then waits for it, so one that always gave way would never end."""
    job = lab.client("office", "20ms").run(f"""mkfifo fifo; {PYTHON} -c 'import itertools, os, threading
def guess():
    for i in itertools.count(): os.access(f"absent{{i}}", os.F_OK)
for _ in range(3): threading.Thread(target=guess, daemon=True).start()
for _ in range(10): os.close(os.open("fifo", os.O_RDWR))
print("done", flush=True); os._exit(0)'""", timeout=60)
    assert job.output == "done\n"


def test_a_slow_local_disk_stops_only_the_thread_that_reads_it(lab):
    """A second client's mount is local disk to the job, and hangs while that client's link is cut."""
    office, slow = lab.client("office"), lab.client("slow")
    lab.client("centre").plain("truncate -s 2G large; echo 1 | dd of=large bs=1M seek=900 conv=notrunc")
    job = office.start(f"""exec {PYTHON} -uc 'import ctypes, os, threading, time
file = os.open("{slow.mount}/large", os.O_RDONLY); print(); input()
reader = threading.Thread(target=lambda: print(os.pread(file, 1, 900 << 20).decode())); reader.start()
time.sleep(0.3); {take_name(lab)}'""", stdin=subprocess.PIPE)
    job.read_line()
    slow.link("--cut")
    job.tell()
    await_name(lab)
    slow.link("--heal")
    assert job.finish().output == "1\n"


def test_threads_that_read_one_local_descriptor_get_each_byte_once(lab):
    (lab.scratch / "bytes").write_bytes(bytes(range(256)) * 100)
    job = lab.client("office").run(f"""{PYTHON} -c 'import os
from concurrent.futures import ThreadPoolExecutor
file = os.open("{lab.scratch}/bytes", os.O_RDONLY)
parts = ThreadPoolExecutor(4).map(lambda _: b"".join(iter(lambda: os.read(file, 1), b"")), range(4))
print(sorted(b"".join(parts)) == sorted(bytes(range(256)) * 100))'""")
    assert job.output == "True\n"
