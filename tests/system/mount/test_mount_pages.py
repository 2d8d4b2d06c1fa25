"""Programs on one mount share the kernel's pages of a file, as on a local disk."""
import os
import select
import signal
import subprocess
from pathlib import Path

import pytest
from harness import eventually
from harness.rigs.callers import python as python_file
from harness.rigs.outsider import python
from harness.variants import also_with_older_fuse

SLOTS = 1000
WRITER = f"""import os, random, time
fd = os.open("file", os.O_RDWR)
for slot in range({SLOTS}):
    os.pwrite(fd, b"x", slot), time.sleep(random.random() / 100)
os.fsync(fd), open("done", "w")"""
MAPPER = """import mmap, os, random, time
pages, n = mmap.mmap(os.open("file", os.O_RDWR), 0), 0
while not os.path.exists("done"):
    pages[4000] = (n := n + 1) % 256
    pages.flush()"""
READER = """import os
while not os.path.exists("done"):
    with open("file", "rb", 0) as file: file.read(8)"""


@pytest.mark.parametrize("others", [[READER] * 2, [MAPPER, READER] * 2], ids=["readers", "mappers_and_readers"])
def test_a_write_outlasts_stores_to_other_bytes_of_its_page(lab, others):
    """Each byte is written once, by pwrite. The others, on the same mount, store to another byte or only read."""
    client = lab.client("client", "4ms")
    client.plain("truncate -s 4096 file")
    for program in [client.start_plain(python(text)) for text in (*others, WRITER)]:
        program.finish()
    lost = (lab.client("colleague").mount / "file").read_bytes()[:SLOTS].count(0)
    assert lost == 0


@pytest.mark.parametrize("size", [1, 4096, 10000])
def test_a_writer_reads_its_own_bytes_while_others_have_the_pages_dropped(lab, size):
    client = lab.client("client", "4ms")
    client.plain("truncate -s 16384 file")
    writer = f"""import os
fd = os.open("file", os.O_RDWR)
try:
    for n in range(300):
        os.pwrite(fd, bytes([n % 256]) * {size}, 0)
        assert os.pread(fd, {size}, 0) == bytes([n % 256]) * {size}, n
finally: open("done", "w")"""
    for program in [client.start_plain(python(text)) for text in (MAPPER.replace("4000", "4000 if %d == 1 else 12000" % size), READER, READER, writer)]:
        program.finish()


def test_a_write_to_the_end_of_a_page_that_was_read_and_then_dropped_returns(lab):
    """The kernel keeps that page locked until the write is answered, so the daemon must not wait to drop it."""
    lab.client("client").plain("truncate -s 8192 file; " + python("""import os
fd = os.open("file", os.O_RDWR)
os.pread(fd, 1, 0), os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
os.pwrite(fd, b"x", 4095)"""))


@pytest.mark.parametrize("size", [1, 5000])
@also_with_older_fuse
def test_a_store_outlasts_the_write_to_the_same_bytes_before_it(lab, size):
    """One program is alone with the file. Its write goes to a page that was read and has been dropped since."""
    lab.client("client").plain(python(f"""import mmap, os
fd = os.open("file", os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, 8192)
pages = mmap.mmap(fd, 0)
for slot in range(300):
    os.pread(fd, 8192, 0), os.close(os.open("file", os.O_RDONLY))
    os.pwrite(fd, b"w" * {size}, slot)
    pages[slot] = ord("s")
    pages.flush()"""))
    assert (lab.client("colleague").mount / "file").read_bytes()[:300].count(b"s") == 300


def test_a_store_outlasts_a_write_of_several_pages_while_others_have_them_dropped(lab):
    client = lab.client("client", "1ms")
    client.plain("truncate -s 16384 file")
    writer = """import mmap, os, time
fd, end, n = os.open("file", os.O_RDWR), time.time() + 10, 0
pages = mmap.mmap(fd, 0)
try:
    while time.time() < end:
        n = (n + 1) % 100
        os.pwrite(fd, bytes([n]) * 10000, 0)
        pages[0] = n + 100
        pages.flush(), time.sleep(0.002)
        assert os.pread(fd, 1, 0)[0] == n + 100
finally: open("done", "w")"""
    for program in [client.start_plain(python(text)) for text in (MAPPER.replace("4000", "12000"), *[READER.replace("read(8)", "read()")] * 3, writer)]:
        program.finish()


def test_a_store_outlasts_a_write_whose_page_was_read_meanwhile_by_a_reader_that_has_yet_to_run(lab):
    """The kernel has copied the write's first piece, and waits for a second that is mapped from a paused mount and never comes.
    A drop of the pages is held up at the first, which has a store and cannot be saved."""
    client, other = lab.client("client"), lab.client("other")
    client.plain("truncate -s 12288 file; echo >piece")
    one_cpu, daemon, other_daemon = {max(os.sched_getaffinity(0))}, client.pid, other.pid

    def start(ready, then):
        program = client.start_plain(python_file(lab, f"{ready}\nprint(); input()\n{then}"), stdin=subprocess.PIPE)
        program.read_line()
        return program

    def waits_for_a_mount(program):
        return Path(f"/proc/{program.process.pid}/wchan").read_text().startswith(("request_wait", "fuse_", "folio_wait"))

    mapped = 'file = os.open("file", os.O_RDWR); pages = mmap.mmap(file, 0); pages.madvise(mmap.MADV_RANDOM)'
    reader = start(mapped, "pages[4096]; print(); input()")
    dropper = start(mapped, 'os.open("file", os.O_RDONLY); pages[0] = 1; print(); input()')
    writer = start(f'{mapped}; piece = mmap.mmap(os.open("{other.mount}/piece", os.O_RDWR), 0); os.pwrite(file, b".", 0); os.fsync(file); pages[4096]',
                   'os.pwritev(file, [b"ww", piece], 8190); seen, pages[8190] = pages[8191], ord("s"); print(chr(seen)); pages.flush()')
    hogs = [start(f"os.sched_setaffinity(0, {one_cpu})", "end = time.time() + 1\nwhile time.time() < end: pass") for _ in range(3)]
    other.daemon("pause")
    writer.tell(), eventually(lambda: waits_for_a_mount(writer))
    dropper.tell(), dropper.read_line()
    client.link("--cut"), client.daemon("pause")
    reader.tell(), eventually(lambda: waits_for_a_mount(reader))
    os.sched_setaffinity(reader.process.pid, one_cpu)
    os.sched_setscheduler(reader.process.pid, os.SCHED_IDLE, os.sched_param(0))
    [hog.tell() for hog in hogs]
    os.kill(daemon, signal.SIGCONT)
    eventually(lambda: not waits_for_a_mount(reader))
    os.kill(other_daemon, signal.SIGKILL)
    select.select([writer.process.stdout], [], [], 3)  # it may wait for the drop
    os.sched_setaffinity(reader.process.pid, os.sched_getaffinity(0))
    client.daemon("resume"), client.link("--heal")
    assert writer.finish().output == "w\n"
    assert (lab.client("colleague").mount / "file").read_bytes()[8190:8192] == b"sw"


@pytest.mark.parametrize("then", ['os.utime(file, (5, 5)), pages.close(), os.close(file); assert os.stat("file").st_mtime == 5',
                                  "assert os.lseek(file, 0, os.SEEK_DATA) <= 500000"], ids=["time", "hole"])
def test_a_store_comes_before_a_later_call(lab, then):
    lab.client("client").plain(python(f"""import mmap, os
file = os.open("file", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 1 << 20)
pages = mmap.mmap(file, 0)
pages[500000] = 1
{then}"""))


def test_a_store_comes_before_a_later_time_though_its_mapping_is_read_only_by_then(lab):
    lab.client("client").plain(python("""import ctypes, mmap, os
file = os.open("file", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 4096)
pages = mmap.mmap(file, 0)
pages[0] = 1
address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(pages)))
assert ctypes.CDLL(None).mprotect(address, 4096, mmap.PROT_READ) == 0
os.utime(file, (5, 5)), pages.close(), os.close(file)
assert os.stat("file").st_mtime == 5, "the time was lost" """))
