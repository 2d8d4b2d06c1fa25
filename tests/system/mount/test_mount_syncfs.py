"""syncfs on the mount waits for the writes that had returned, though the kernel does not pass it on."""
import ctypes
import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import eventually
from harness.rigs.callers import python
from harness.rigs.syncfs import client_on, helpers_of, needs_sync_barriers, on_either_kernel

pytestmark = pytest.mark.lab(leases=True)  # as by default


def start_writer_in_a_cut(lab, client, write="os.write(file, b'record')"):
    """Its write returns, and it keeps the file open."""
    writer = client.start_plain(python(lab, f"""
        file = os.open("file", os.O_RDWR | os.O_CREAT)
        os.ftruncate(file, 6)
        pages = mmap.mmap(file, 6)
        pages[0], print(), input()
        {write}
        print(); input()"""), stdin=subprocess.PIPE)
    syncer = client.start_plain(python(lab, """
        folder, libc = os.open(".", os.O_RDONLY), ctypes.CDLL(None, use_errno=True)
        print(); input()
        print(os.strerror(ctypes.get_errno() if libc.syncfs(folder) else 0))"""), stdin=subprocess.PIPE)
    writer.read_line(), syncer.read_line()
    client.link("--cut")
    writer.tell(), writer.read_line()
    return writer, syncer


def waits_in_the_kernel(job):
    return "State:\tD" in Path(f"/proc/{job.process.pid}/status").read_text()


@needs_sync_barriers
def test_writes_return_in_a_cut_and_another_programs_syncfs_waits_for_them(lab):
    near, far = lab.client("near"), lab.client("far")
    _, syncer = start_writer_in_a_cut(lab, far)
    syncer.tell()
    eventually(lambda: waits_in_the_kernel(syncer))
    far.link("--heal")
    assert syncer.read_line() == "Success\n"
    far.daemon("kill")
    assert near.plain("cat file").output == "record"


@needs_sync_barriers
@pytest.mark.parametrize("begins", ["before", "afterwards"])
@pytest.mark.parametrize("ending", ["kill", "stop"])
def test_syncfs_fails_if_the_daemon_ends_with_the_writes_unsaved(lab, ending, begins):
    client = lab.client("client")
    _, syncer = start_writer_in_a_cut(lab, client)
    if begins == "before":
        syncer.tell()
        eventually(lambda: waits_in_the_kernel(syncer))
    client.daemon(ending)
    if begins == "afterwards":
        syncer.tell()
    assert syncer.read_line() != "Success\n"


@needs_sync_barriers
@pytest.mark.lab(settings=['lock_lease = "2s"'])
def test_syncfs_fails_if_the_writes_are_refused(lab):
    near, far = lab.client("near"), lab.client("far")
    writer = far.start_plain(python(lab, """
        file = os.open("file", os.O_WRONLY | os.O_CREAT)
        fcntl.flock(file, fcntl.LOCK_EX)
        print(); input()
        os.write(file, b"fenced")
        print()
        print(ctypes.CDLL(None).syncfs(file))"""), stdin=subprocess.PIPE)
    writer.read_line()
    far.link("--cut")
    writer.tell(), writer.read_line()
    near.plain("flock file true")
    far.link("--heal")
    assert writer.read_line() == "-1\n"


@on_either_kernel
def test_syncfs_misses_no_write_and_is_not_starved_among_busy_writers_and_syncers(lab, old_kernel):
    """Each syncfs wakes the kernel's flusher, which races with the raising of the next barrier."""
    near, far = lab.client("near"), client_on(lab, "far", old_kernel, rtt="40ms")
    far.start_plain(python(lab, """
        folder = os.open(".", os.O_RDONLY)
        while True: ctypes.CDLL(None).syncfs(folder)"""))
    file = os.open(far.mount / "file", os.O_WRONLY | os.O_CREAT)
    try:
        for size in range(1, 101):
            if size == 70:
                far.start_plain("while sleep 0.01; do echo; done >busy")
            os.write(file, b"x")
            assert ctypes.CDLL(None).syncfs(file) == 0
            assert os.path.getsize(near.mount / "file") == size
    finally:
        os.close(file)


@needs_sync_barriers
@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGSTOP], ids=lambda ending: ending.name)
def test_syncfs_misses_no_write_if_the_helper_is_killed_or_stopped(lab, ending):
    near, far = lab.client("near"), lab.client("far", rtt="100ms")
    helper, = eventually(lambda: helpers_of(far))
    os.kill(helper, ending)
    file = os.open(far.mount / "file", os.O_WRONLY | os.O_CREAT)
    try:
        for size in range(1, 4):
            os.write(file, b"x")
            assert ctypes.CDLL(None).syncfs(file) == 0
            assert os.path.getsize(near.mount / "file") == size
    finally:
        os.close(file)
        if ending == signal.SIGSTOP:
            os.kill(helper, signal.SIGCONT)


@pytest.mark.parametrize("flags", [0, os.O_APPEND])
def test_syncfs_misses_no_write_on_an_older_kernel(lab, flags):
    near, far = lab.client("near"), client_on(lab, "far", old_kernel=True, rtt="100ms")
    file = os.open(far.mount / "file", os.O_WRONLY | os.O_CREAT | flags)
    try:
        for size in range(1, 4):
            os.write(file, b"x")
            assert ctypes.CDLL(None).syncfs(file) == 0
            assert os.path.getsize(near.mount / "file") == size
    finally:
        os.close(file)


@pytest.mark.known_bug("mount3")
def test_syncfs_waits_for_the_stores_to_a_mapping(lab):
    """P2. The kernel tells the daemon of neither the store nor the call."""
    near, far = lab.client("near"), lab.client("far", settings=['patience = "5s"'])
    _, syncer = start_writer_in_a_cut(lab, far, "pages[0] = 1")
    syncer.tell()
    assert syncer.read_line() != "Success\n" or near.plain("head -c 1 file").output == "\1"


def test_msync_waits_for_the_stores_to_a_mapping(lab):
    near, far = lab.client("near"), lab.client("far")
    writer, _ = start_writer_in_a_cut(lab, far, "pages[0] = 1; print(); input(); pages.flush()")
    writer.tell()
    eventually(lambda: waits_in_the_kernel(writer) or "request_wait" in Path(f"/proc/{writer.process.pid}/wchan").read_text())
    far.link("--heal")
    writer.read_line(), far.daemon("kill")
    assert near.plain("head -c 1 file").output == "\1"
