"""Writes that reach the mount in several parts."""
import subprocess
import textwrap
from pathlib import Path

import pytest
from harness import PYTHON, local

pytestmark = pytest.mark.lab(leases=True)  # as by default


def python(lab, source):
    """A command that becomes this program, so that a signal for the job's process reaches it."""
    path = lab.scratch / f"program{len(list(lab.scratch.glob('program*')))}.py"
    path.write_text("import ctypes, fcntl, mmap, os, signal, sys, threading, time\n" + textwrap.dedent(source))
    return f"exec {PYTHON} -u {path}"


@pytest.mark.parametrize("how", ["untouched memory", "O_DIRECT"])
@pytest.mark.known_bug("m7")
def test_a_large_write_does_not_cost_the_next_one(lab, how):
    """One process, no fault: a large write, an ftruncate, a small write. The ftruncate takes 15 s, the small write is refused,
    and close gives EIO. may_be_only_a_part (src/client/fuse/open_inode.cc:18-24) takes a request that ends inside a page for a
    call's last, but the kernel also ends one there when the caller's next page is not in memory, and with O_DIRECT. A later
    request is then taken for the first, and call_.left (open_inode.cc:192-204) never comes to 0. So the file stays reserved at
    the server, and the thread's next write is sent as the rest of a call that was interrupted."""
    program = python(lab, f"""
        size, direct = 4 << 20, {how == "O_DIRECT"}
        memory = memoryview(mmap.mmap(-1, size + 4096))  # as from calloc
        if direct: memory[:] = bytes(len(memory))
        file = os.open("file", os.O_WRONLY | os.O_CREAT | os.O_DIRECT * direct)
        assert os.write(file, memory[512:512 + size]) == size
        fcntl.fcntl(file, fcntl.F_SETFL, 0)
        os.ftruncate(file, size + 4)
        os.write(file, b"tail")
        os.close(file)""")
    local(program, lab.scratch)
    client = lab.client("client")
    client.plain(program)
    assert client.plain("tail -c 4 file").output == "tail"


@pytest.mark.known_bug("m8")
def test_an_append_from_memory_that_is_not_paged_in_stays_whole(lab):
    """Two clients append records to a log that they have opened with O_RDWR|O_APPEND, as fopen's "a+" does, each with one
    write(). A record comes from a fresh allocation of which only both ends have been touched. The kernel then ends its requests
    inside pages, and each is sent as a whole append (src/client/fuse/open_inode.cc:18-24), so the records interleave. In the
    control, all of the memory has been touched."""
    clients = lab.client("a", "4ms"), lab.client("b", "4ms")
    for touched in True, False:
        writers = [client.start_plain(python(lab, f"""
            log = os.open("log{touched}", os.O_RDWR | os.O_APPEND | os.O_CREAT)
            print(); input()
            for _ in range(6):
                record = memoryview(mmap.mmap(-1, 1 << 20))[100:]
                if {touched}: record[:] = bytes(len(record))
                record[0], record[-1] = b"<>"
                assert os.write(log, record) == len(record)
            os.close(log)"""), stdin=subprocess.PIPE) for client in clients]
        [writer.read_line() for writer in writers], [writer.tell() for writer in writers]
        [writer.finish(None) for writer in writers]
        log = (clients[0].mount / f"log{touched}").read_bytes()
        assert [len(part) for part in log.split(b">")] == [(1 << 20) - 101] * 12 + [0], f"touched: {touched}"


@pytest.mark.known_bug("m18")
def test_a_gathering_write_and_an_munmap_do_not_deadlock(lab):
    """One thread calls pwritev while another unmaps a page of that file to which it has stored, and a third maps memory. The
    program hangs for good. The write's handler holds turn_ (src/client/fuse/open_inode.cc:140) while it reads the caller's
    list of parts (system_call.cc:182), which needs the lock on the caller's address space. munmap holds that lock
    until its page is written, and that WRITE waits for turn_."""
    local(f"cc -pthread -o program {Path(__file__).parent}/programs/writev_and_munmap.c; ./program", lab.scratch)
    lab.client("client").plain(f"for _ in 1 2 3; do {lab.scratch}/program; done", timeout=45)


@pytest.mark.known_bug("m22", race=True)
def test_long_appends_to_two_logs_do_not_wait_for_each_other(lab):
    """No fault: each of two clients appends 100 MiB to each of two logs, with one write() for each. A client's deferred writes to
    the log that the other has reserved fill its 64 MiB, so the rest of its own long write waits for room
    (src/client/fuse/open_inode.cc:139), and likewise on the other client. After 15 s the server takes both for silent. Both first
    appends end with EIO, and leave part of a record in the log."""
    a, b = lab.client("a", mbit=400), lab.client("b", mbit=400)
    writers = [client.start_plain(python(lab, f"""
        log, record = os.open("{name}", os.O_WRONLY | os.O_APPEND | os.O_CREAT), os.urandom(100 << 20)
        print(); input()
        time.sleep({delay})
        assert os.write(log, record) == len(record)
        os.close(log)"""), stdin=subprocess.PIPE) for client, name, delay in [(a, "x", 0), (b, "y", 0), (a, "y", 0.2), (b, "x", 0.2)]]
    [writer.read_line() for writer in writers], [writer.tell() for writer in writers]
    assert [writer.finish(None).errors for writer in writers] == [""] * 4
