"""Writes that reach the mount in several parts."""
import subprocess
import textwrap

import pytest
from harness import PROGRAMS, PYTHON, local

pytestmark = pytest.mark.lab(leases=True)  # as by default


def python(lab, source):
    """A command that becomes this program, so that a signal for the job's process reaches it."""
    path = lab.scratch / f"program{len(list(lab.scratch.glob('program*')))}.py"
    path.write_text("import ctypes, fcntl, mmap, os, signal, sys, threading, time\n" + textwrap.dedent(source))
    return f"exec {PYTHON} -u {path}"


@pytest.mark.parametrize("how", ["untouched memory", "O_DIRECT"])
def test_a_large_write_does_not_cost_the_next_one(lab, how):
    """The kernel ends a request inside a page when the caller's next page is not in memory, and with O_DIRECT. The call
    must still be seen to end, or the thread's next write is taken for its rest."""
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


def test_an_append_from_memory_that_is_not_paged_in_stays_whole(lab):
    """A record comes from a fresh allocation of which only both ends have been touched, so the kernel ends its requests
    inside pages. In the control, all of the memory has been touched."""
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


def test_a_gathering_write_and_an_munmap_do_not_deadlock(lab):
    """The daemon reads the caller's list of parts, which needs the lock on the caller's address space. munmap holds that
    lock until its page is written, so that write must not wait for the reading."""
    local(f"cc -pthread -o program {PROGRAMS}/writev_and_munmap.c; ./program", lab.scratch)
    lab.client("client").plain(f"for _ in 1 2 3; do {lab.scratch}/program; done", timeout=45)


def test_long_appends_to_two_logs_do_not_wait_for_each_other(lab):
    """Each client's writes to the log that the other has reserved wait in its 64 MiB of unsaved writes. Its own long write
    must go on."""
    a, b = lab.client("a", mbit=400), lab.client("b", mbit=400)
    writers = [client.start_plain(python(lab, f"""
        log, record = os.open("{name}", os.O_WRONLY | os.O_APPEND | os.O_CREAT), os.urandom(100 << 20)
        print(); input()
        time.sleep({delay})
        assert os.write(log, record) == len(record)
        os.close(log)"""), stdin=subprocess.PIPE) for client, name, delay in [(a, "x", 0), (b, "y", 0), (a, "y", 0.2), (b, "x", 0.2)]]
    [writer.read_line() for writer in writers], [writer.tell() for writer in writers]
    assert [writer.finish(None).errors for writer in writers] == [""] * 4


def test_a_long_append_goes_on_while_writes_that_wait_for_another_fill_the_budget(lab):
    """As above, but the first appends are so long that the second ones are sure to take all the room."""
    a, b = lab.client("a", mbit=800), lab.client("b", mbit=800)
    a.plain("touch x y")
    writers = [client.start_plain(python(lab, f"""
        log, record = os.open("{name}", os.O_WRONLY | os.O_APPEND), os.urandom(1 << 20) * {size}
        print(); input()
        while {size} < 100 and os.path.getsize("{name}") == 0: time.sleep(0.01)
        assert os.write(log, record) == len(record)
        os.close(log)"""), stdin=subprocess.PIPE) for client, name, size in [(a, "x", 400), (b, "y", 400), (a, "y", 80), (b, "x", 80)]]
    [writer.read_line() for writer in writers], [writer.tell() for writer in writers]
    assert [writer.finish(None).errors for writer in writers] == [""] * 4


@pytest.mark.parametrize("then", ["os.ftruncate(file, 3 << 20)", "os.fsync(file)", "pass"])
def test_a_write_that_ends_short_does_not_cost_the_next_one(lab, then):
    """The rest of the first call never comes. A colleague writes in between, if need be once the server has given up on it."""
    near, far = lab.client("near"), lab.client("far")
    writer = far.start_plain(python(lab, f"""
        import resource
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        file, limits = os.open("file", os.O_WRONLY | os.O_CREAT), resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 20, limits[1]))
        assert os.write(file, bytes(4 << 20)) == 2 << 20
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        {then}
        print(); input()
        os.write(file, b"tail")
        os.close(file)"""), stdin=subprocess.PIPE)
    writer.read_line()
    near.plain("until [ -s file ]; do sleep 0.1; done; printf head | dd of=file conv=notrunc status=none")
    writer.tell(), writer.finish()
    assert near.plain("tr -d '\\0' <file").output == "headtail"
