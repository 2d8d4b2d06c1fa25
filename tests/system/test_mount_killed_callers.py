"""A call on the mount whose caller has gone, or has lost its lock, has no later effect."""
import fcntl
import os
import signal
import subprocess
import textwrap
import time

import pytest
from harness import PYTHON

pytestmark = pytest.mark.lab(leases=True)  # as by default


def python(lab, source):
    """A command that becomes this program, so that a signal for the job's process reaches it."""
    path = lab.scratch / f"program{len(list(lab.scratch.glob('program*')))}.py"
    path.write_text("import ctypes, fcntl, mmap, os, signal, sys, threading, time\n" + textwrap.dedent(source))
    return f"exec {PYTHON} -u {path}"


def ends(job, seconds):
    try:
        job.process.wait(seconds)
        return True
    except subprocess.TimeoutExpired:
        return False


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
@pytest.mark.known_bug("m2")
def test_a_writer_that_was_killed_does_not_spoil_what_is_saved_afterwards(lab, ending):
    """A large copy over a slow link is ended with Ctrl-C or kill -9, and has gone. The file is then written afresh on the
    same client, and synced. It comes out tens of MiB long, with a piece of the dead writer's data at the end. The caller of a
    request that waits is let go at once (Interrupts::watch, src/client/fuse/request.cc:31-46), but its handler stays in
    WriteBudget::wait_for_room (open_inode.cc:139) and queues the write later, behind the drain of the next truncation."""
    near, far = lab.client("near"), lab.client("far", mbit=40)
    second = far.start_plain("read; echo new | dd of=file conv=fsync status=none", stdin=subprocess.PIPE)
    writer = far.start_plain(python(lab, """
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        file = os.open("file", os.O_WRONLY | os.O_CREAT)
        for mebibytes in range(200):
            os.write(file, os.urandom(1 << 20))
            if mebibytes == 66: print()"""))
    writer.read_line()
    time.sleep(0.1)
    far.link("--cut")
    time.sleep(0.5)
    writer.process.send_signal(ending)
    if not ends(writer, 10):  # waiting for the link is right too
        far.link("--heal")
    writer.finish(None)
    second.tell()
    time.sleep(0.5)
    far.link("--heal")
    second.finish()
    time.sleep(1)
    assert near.plain("stat -c %s file; head -c 4 file").output == "4\nnew\n"


@pytest.mark.known_bug("m3")
def test_a_killed_holders_writes_do_not_land_after_the_next_holders(lab):
    """A process that holds a lock is killed while its writes to another file are on their way. Its exit does not wait for
    them (Interrupts::watch, src/client/fuse/request.cc:38-41, abandons the FLUSH), and the lock is released at once, in
    another stream (release, files.cc:202-210). The next holder, on another client, rewrites and syncs that file. The dead
    process's writes then land on top of it, since their guard is an idle stream, which still passes."""
    near, far = lab.client("near"), lab.client("far", mbit=20)
    holder = far.start_plain(python(lab, """
        lock = os.open("lock", os.O_RDWR | os.O_CREAT)
        fcntl.flock(lock, fcntl.LOCK_EX)
        file = os.open("data", os.O_WRONLY | os.O_CREAT)
        for _ in range(16): os.write(file, os.urandom(1 << 20))
        print()
        os.close(file)"""))
    holder.read_line()
    holder.process.kill()
    holder.finish(None)
    near.plain("flock lock sh -c 'echo new | dd of=data conv=fsync status=none'")
    far.plain("sync data")
    assert near.plain("stat -c %s data; head -c 4 data | od -An -c").output.split() == ["4", "n", "e", "w", "\\n"]


@pytest.mark.known_bug("m4")
def test_an_append_that_gives_eintr_has_written_nothing(lab):
    """A logger that handles SIGHUP is held up for a few seconds by a cut link. Its write() gives EINTR, so it writes again, as
    the C library's users, Python and Go all do. But the interrupted request's handler carries on
    (src/client/fuse/request.cc:38-41), so the record is in the log twice, and no call has reported an error."""
    near, far = lab.client("near"), lab.client("far")
    logger = far.start_plain(python(lab, """
        signal.signal(signal.SIGHUP, lambda *_: None)
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        print(); input()
        for number in range(1500):
            record = (b"%d" % number).ljust(65535) + b"\\n"
            assert os.write(log, record) == len(record)
        os.close(log)"""), stdin=subprocess.PIPE)
    logger.read_line()
    far.link("--cut")
    logger.tell()
    time.sleep(4)
    logger.process.send_signal(signal.SIGHUP)
    time.sleep(1)
    far.link("--heal")
    logger.finish()
    assert near.plain("tr -d ' ' <log | sort -n | uniq -d; wc -l <log").output == "1500\n"


@pytest.mark.known_bug("m5")
def test_a_waiter_that_was_killed_does_not_get_the_lock(lab):
    """A process that waits for a lock is killed, and the holder lets go at about that moment. The handler of the dead waiter's
    request tries once more after its pause, without looking whether it was interrupted (take, src/client/fuse/locks.cc:57-64),
    and so takes the lock after the RELEASE of its descriptor has come and gone. Nobody gets the lock again, on any client, for as
    long as any process of that client has the file open, as another waiter there does."""
    near, far = lab.client("near"), lab.client("far")
    for attempt in range(20):
        with open(near.mount / f"lock{attempt}", "w") as held, open(far.mount / f"lock{attempt}"):
            fcntl.flock(held, fcntl.LOCK_EX)
            waiter = far.start_plain(f"exec flock lock{attempt} true")
            time.sleep(0.4 + attempt * 0.013)
            waiter.process.kill()
            waiter.process.wait()
            fcntl.flock(held, fcntl.LOCK_UN)
            time.sleep(0.3)
            assert near.plain(f"flock -w 10 lock{attempt} true", status=None).status == 0, f"a dead process holds it ({attempt})"


@pytest.mark.lab(leases=True, settings=['lock_lease = "3s"'])
@pytest.mark.parametrize("ending", ["stop", "kill"])
@pytest.mark.known_bug("m6")
def test_a_holder_whose_daemon_was_restarted_is_fenced(lab, ending):
    """`flock lock sh -c 'read, add, write'` is under way when its client's daemon is restarted. The lock is lost, and a
    colleague takes it and adds to the counter. The first holder then writes through the new mount, with no error, and undoes
    the colleague's saved update. Only the daemon's memory says who must be fenced (src/client/daemon/held_locks.cc:53-68),
    so the new daemon sends no guard."""
    near, far = lab.client("near"), lab.client("far")
    near.plain("echo 0 >counter")
    holder = far.start_plain(f"""cd /; flock {far.mount}/lock sh -ec '
        count=$(cat {far.mount}/counter); echo; read _; echo $((count + 1)) | dd of={far.mount}/counter status=none'
        """, stdin=subprocess.PIPE)
    holder.read_line()
    far.daemon(ending), far.daemon("start")
    colleague = near.start_plain("flock lock sh -ec 'count=$(cat counter); echo $((count + 10)) >counter'")
    ends(colleague, 15)
    holder.tell()
    holder.finish(None), colleague.finish()
    assert int(near.plain("cat counter").output) in (10, 11)


@pytest.mark.known_bug("m10")
def test_a_killed_holders_close_does_not_release_its_successors_lock(lab):
    """A process with an fcntl lock and unsaved writes is killed, and another starts at once and takes the lock. The kernel
    names an owner by the address of its table of descriptors, and gives the new process the same one. The dead process's FLUSH
    was answered early (src/client/fuse/request.cc:38-41), and its handler still waits in save(); it then releases that owner's
    locks (files.cc:188), which by now are the successor's. Another client gets the exclusive lock while the successor holds it."""
    near, far = lab.client("near"), lab.client("far", mbit=40)
    program = python(lab, f"""
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])  # freed memory is used again on the same processor
        def holder(name, size):
            ready, tell = os.pipe()
            if (child := os.fork()) == 0:
                file = os.open(name, os.O_RDWR | os.O_CREAT)
                fcntl.lockf(file, fcntl.LOCK_EX)
                os.write(file, os.urandom(size)), os.write(tell, b"."), signal.pause()
            os.read(ready, 1)
            return child
        def kill(child):
            os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
        for attempt in range(100):
            kill(holder(f"file{{attempt}}", 1 << 20))
            successor = holder(f"file{{attempt}}", 0)
            time.sleep(0.1)
            with open(f"{near.mount}/file{{attempt}}", "r+") as file:
                try: fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB); print("two holders", attempt); break
                except BlockingIOError: pass
                finally: kill(successor)""")
    assert far.plain(program).output == ""


@pytest.mark.lab(leases=True, settings=['lock_lease = "2s"'])
@pytest.mark.known_bug("m12")
def test_a_fenced_holder_changes_no_extended_attribute(lab):
    """A holder that has lost its lock is refused a chmod, but its setxattr is saved, over that of the next holder. put() submits
    its batch without guards (src/client/fuse/xattrs.cc:72)."""
    near, far = lab.client("near"), lab.client("far")
    near.plain("touch data")
    holder = far.start_plain(python(lab, """
        fcntl.flock(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        print(); input()
        for change in (lambda: os.chmod("data", 0o600), lambda: os.setxattr("data", "user.owner", b"fenced")):
            try: change(); print("made")
            except OSError: print("refused")"""), stdin=subprocess.PIPE)
    holder.read_line()
    far.link("--cut")
    near.plain(f"flock lock {PYTHON} -c 'import os; os.setxattr(\"data\", \"user.owner\", b\"next\")'")
    far.link("--heal")
    holder.tell()
    assert (holder.finish().output.split(), os.getxattr(near.mount / "data", "user.owner")) == (["refused"] * 2, b"next")
