"""A call on the mount whose caller has gone, or has lost its lock, has no later effect."""
import fcntl
import os
import signal
import subprocess
import time

import pytest
from harness import BIN, PYTHON, eventually
from harness.rigs.callers import ends, python

pytestmark = pytest.mark.lab(leases=True)  # as by default


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_a_writer_that_was_killed_does_not_spoil_what_is_saved_afterwards(lab, ending):
    """A large copy over a slow link is ended while its write waits for room. The file is then written afresh on the same
    client. The dead writer's last write must not be made behind that."""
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


def test_a_killed_holders_writes_do_not_land_after_the_next_holders(lab):
    """A process that holds a lock is killed while its writes to another file are on their way. The lock is released only
    after them."""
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


def test_an_append_that_gives_eintr_has_written_nothing(lab):
    """A logger that handles SIGHUP is held up by a cut link. Its write() gives EINTR, so it writes again, as the C
    library's users, Python and Go all do. The record must be in the log once."""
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


def test_a_waiter_that_was_killed_does_not_get_the_lock(lab):
    """A process that waits for a lock is killed, and the holder lets go at about that moment. Another process of the
    waiter's client keeps the file open."""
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
def test_a_holder_whose_daemon_was_restarted_is_fenced(lab, ending):
    """`flock lock sh -c 'read, add, write'` is under way when its client's daemon is restarted. The lock is lost, and a
    colleague takes it and adds to the counter. The first holder must not undo that through the new mount."""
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


def test_a_killed_holders_close_does_not_release_its_successors_lock(lab):
    """A process with an fcntl lock and unsaved writes is killed, and another starts at once and takes the lock. The kernel
    names an owner by the address of its table of descriptors, and often gives the new process the same one."""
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
def test_a_fenced_holder_changes_no_extended_attribute(lab):
    """A holder that has lost its lock is refused a setxattr, as it is a chmod."""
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


@pytest.mark.parametrize("change", ["os.ftruncate(file, 0)", "os.truncate('file', 0)", "os.open('file', os.O_WRONLY | os.O_TRUNC)"])
@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGINT], ids=["killed", "interrupted"])
def test_a_change_is_not_made_after_its_call_has_ended(lab, change, ending):
    """It has been sent into a link that has just been cut. So either the caller waits, or the change is never made."""
    near, far = lab.client("near"), lab.client("far")
    near.plain("echo old >file")
    caller = far.start_plain(python(lab, f"""
        file = os.open("file", os.O_WRONLY)
        print(); input()
        try: {change}
        finally: os._exit(0)"""), stdin=subprocess.PIPE)
    caller.read_line()
    far.link("--cut")
    caller.tell()
    time.sleep(0.5)
    caller.process.send_signal(ending)
    if not ends(caller, 4):
        far.link("--heal")
    caller.finish(None)
    near.plain("echo new | dd of=file conv=notrunc status=none")
    far.link("--heal")
    assert far.plain("cat file; sleep 0.5; cat file").output == "new\nnew\n"


def test_a_change_that_begins_in_a_known_outage_can_be_killed_and_is_never_made(lab):
    client = lab.client("client")
    client.plain("echo old >file")
    caller = client.start_plain(python(lab, """
        file = os.open("file", os.O_WRONLY)
        print(); input()
        os.ftruncate(file, 0)"""), stdin=subprocess.PIPE)
    caller.read_line()
    client.link("--cut")
    eventually(lambda: "no answer" in lab.logs()["client"])
    time.sleep(0.2)
    caller.tell()
    time.sleep(0.5)
    caller.process.kill()
    caller.finish(-signal.SIGKILL, timeout=30)
    client.link("--heal")
    assert client.plain("cat file; sleep 0.5; cat file").output == "old\nold\n"


@pytest.mark.parametrize("release", ["fcntl.flock(lock, fcntl.LOCK_UN)", "fcntl.flock(lock, fcntl.LOCK_SH)", "os.close(lock)"])
def test_a_lock_is_released_after_the_writes_to_a_file_that_stays_open(lab, release):
    near, far = lab.client("near"), lab.client("far", mbit=40)
    holder = far.start_plain(python(lab, f"""
        lock = os.open("lock", os.O_RDWR | os.O_CREAT)
        fcntl.flock(lock, fcntl.LOCK_EX)
        os.write(os.open("data", os.O_WRONLY | os.O_CREAT), os.urandom(8 << 20))
        print()
        {release}
        input()"""), stdin=subprocess.PIPE)
    holder.read_line()
    assert near.plain("flock --shared lock stat -c %s data").output == f"{8 << 20}\n"
    holder.tell(), holder.finish()


def test_a_lock_whose_call_was_interrupted_is_not_held(lab):
    near, far = lab.client("near"), lab.client("far")
    caller = far.start_plain(python(lab, """
        lock = os.open("lock", os.O_RDWR | os.O_CREAT)
        print(); input()
        try: fcntl.flock(lock, fcntl.LOCK_EX)
        except KeyboardInterrupt: print("interrupted")
        input()"""), stdin=subprocess.PIPE)
    caller.read_line()
    far.link("--cut")
    caller.tell()
    time.sleep(0.5)
    caller.process.send_signal(signal.SIGINT)
    assert caller.read_line() == "interrupted\n"
    far.link("--heal")
    far.plain("touch healed; sleep 0.5")
    near.plain("flock -w 20 lock true")
    caller.tell(), caller.finish()


@pytest.mark.lab(leases=True, settings=['lock_lease = "3s"'])
def test_a_holder_is_fenced_through_two_restarts_until_it_closes_and_nobody_else_is(lab):
    client = lab.client("client")
    holder = client.start_plain(f"""cd /; exec 4>{client.mount}/lock; flock 4; echo; read
        for change in 'mkdir made' 'flock other true' '{BIN}/ahead run mkdir made'; do
            (cd {client.mount}; $change) && echo $change
        done
        exec 4>&- || :; mkdir {client.mount}/afterwards""", stdin=subprocess.PIPE)
    holder.read_line()
    for ending in "kill", "stop":
        client.daemon(ending), client.daemon("start")
        client.plain("touch other; flock lock touch bystander")
    holder.tell()
    assert holder.finish().output == ""
    assert client.plain("ls").output.split() == ["afterwards", "bystander", "lock", "other"]


def test_a_close_ends_the_locks_whatever_flags_the_file_was_opened_with(lab):
    office, centre = lab.client("office"), lab.client("centre")
    office.start_plain(python(lab, """
        fcntl.lockf(os.open("data", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
        os.close(os.open("data", os.O_RDWR | os.O_ASYNC | os.O_NOFOLLOW)); print(); input()"""), stdin=subprocess.PIPE).read_line()
    with open(centre.mount / "data", "r+") as data:
        fcntl.lockf(data, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_a_mapper_that_is_setting_a_time_can_be_killed_in_an_outage(lab):
    client = lab.client("client", rtt="20ms")
    caller = client.start_plain(python(lab, """
        file = os.open("file", os.O_RDWR | os.O_CREAT)
        os.ftruncate(file, 8192)
        pages = mmap.mmap(file, 8192)
        pages[:3] = b"new"
        print(); input()
        os.utime(file, (5, 5))"""), stdin=subprocess.PIPE)
    caller.read_line()
    client.link("--cut")
    caller.tell()
    eventually(lambda: "no answer" in lab.logs()["client"])
    caller.process.terminate()
    ended = ends(caller, 10)
    client.link("--heal")
    caller.finish(None)
    assert ended
