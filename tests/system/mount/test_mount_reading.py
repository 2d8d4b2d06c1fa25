"""Reads on the mount while a colleague writes, or the cache is damaged."""
import os
import re
import select
import subprocess
import textwrap
import time

import pytest
from harness import PYTHON, eventually
from harness.lab import KERNEL
from harness.stale import proc_file
from harness.variants import also_with_older_fuse

pytestmark = pytest.mark.lab(leases=True)  # as by default


def python(lab, source):
    """A command that becomes this program, so that a signal for the job's process reaches it."""
    path = lab.scratch / f"program{len(list(lab.scratch.glob('program*')))}.py"
    path.write_text("import ctypes, fcntl, mmap, os, signal, sys, threading, time\n" + textwrap.dedent(source))
    return f"exec {PYTHON} -u {path}"


@pytest.mark.parametrize("call", ["sendfile", "copy_file_range"])
def test_a_copy_by_the_kernel_has_all_that_was_closed_before_the_open(lab, call):
    """A colleague has appended to a file and closed it. It is then opened here and copied, while another thread reads it
    through an older descriptor. These calls go by the size that the kernel last took, and it ignores a look-up's reply if
    it has taken a GETATTR's meanwhile."""
    near, far = lab.client("near"), lab.client("far")
    near.plain("echo first >log")
    copy = {"sendfile": "os.sendfile(target, source, None, 1 << 20)", "copy_file_range": "os.copy_file_range(source, target, 1 << 20)"}
    reader = far.start_plain(python(lab, f"""
        target, other = os.open("copy", os.O_WRONLY | os.O_CREAT), os.open("log", os.O_RDONLY)
        print(); input()
        threading.Timer(0.3, os.read, [other, 100]).start()
        source = os.open("log", os.O_RDONLY)
        while {copy[call]}: pass
        os.close(target)"""), stdin=subprocess.PIPE)
    reader.read_line()
    far.link("--cut")
    near.plain("echo second >>log")
    reader.tell()
    time.sleep(0.8)
    far.link("--heal")
    reader.finish()
    assert near.plain("cat copy").output == "first\nsecond\n"


def test_a_cache_file_that_was_emptied_is_not_served_as_zeros(lab):
    """The cache's files are emptied while the daemon runs, as by somebody who is short of disk. The next chunk must not bring one
    back to its expected size, with a hole."""
    near, far = lab.client("near"), lab.client("far")
    near.plain("seq 5000 >first")
    far.plain("cat first >/dev/null")
    for segment in (far.folder / "state/cache").glob("[0-9]*"):
        os.truncate(segment, 0)
    far.plain("seq 7 9000 >second")
    assert far.plain("dd if=first iflag=nocache count=0 status=none; cksum <first").output == near.plain("seq 5000 | cksum").output


def test_followers_of_a_colleagues_log_read_no_zeros(lab):
    """Two programs on one client follow a log to which a colleague appends. The kernel pads the last page with zeros, and
    when it hears of a larger size it takes that before it drops the page."""
    near, far = lab.client("near"), lab.client("far")
    near.plain("touch log")
    followers = [far.start_plain(python(lab, f"""
        log, zeros = os.open("log", os.O_RDONLY), 0
        print()
        while not os.path.exists("{lab.scratch}/stop"): zeros += os.read(log, 65536).count(0)
        print(zeros)""")) for _ in range(2)]
    [follower.read_line() for follower in followers]
    with open(near.mount / "log", "ab", buffering=0) as log:
        for _ in range(4000):
            log.write(b"a line of the log\n")
            time.sleep(0.001)
    (lab.scratch / "stop").touch()
    assert [follower.finish().output for follower in followers] == ["0\n"] * 2


@pytest.mark.parametrize("way", ["plain", "run"])
def test_a_log_can_be_read_while_a_colleague_appends_to_it(lab, way):
    """A colleague appends 100 lines a second to a log of 10 MB. Before the bytes of one version are here, the change stream
    has put a later inode in the cache. The read must go by the version that came."""
    near, far = lab.client("near"), lab.client("far", rtt="60ms", mbit=100)
    near.plain("mkdir logs; head -c 10000000 /dev/urandom >logs/log")
    near.start_plain(python(lab, """
        log = os.open("logs/log", os.O_WRONLY | os.O_APPEND)
        print()
        for _ in range(9000):
            os.write(log, b"line")
            time.sleep(0.01)""")).read_line()
    script = "for _ in 1 2 3 4 5; do head -c 100 log | wc -c; sleep 0.2; done"
    assert getattr(far, way)(script, cwd="logs", timeout=45).output == "100\n" * 5


@pytest.mark.parametrize("look", ["os.stat('log')", "os.close(os.open('log', os.O_RDONLY))", "os.lseek(log, 0, os.SEEK_END)"])
@pytest.mark.parametrize("writer", ["near", "far"])
@also_with_older_fuse
def test_a_follower_reads_no_zeros_while_another_program_looks_at_the_log(lab, look, writer):
    clients = {name: lab.client(name) for name in ("near", "far")}
    clients["near"].plain("touch log")
    readers = [clients["far"].start_plain(python(lab, f"""
        log, zeros = os.open("log", os.O_RDONLY), 0
        print()
        while not os.path.exists("{lab.scratch}/stop"): {step}
        print(zeros)""")) for step in ("zeros += os.read(log, 65536).count(0)", look)]
    [reader.read_line() for reader in readers]
    with open(clients[writer].mount / "log", "ab", buffering=0) as log:
        for _ in range(1500):
            log.write(b"a line of the log\n")
            time.sleep(0.001)
    (lab.scratch / "stop").touch()
    assert [reader.finish().output for reader in readers] == ["0\n"] * 2


def test_one_read_gives_all_that_has_been_appended_before_a_look_up(lab):
    near, far = lab.client("near"), lab.client("far")
    near.plain("touch log")
    with open(far.mount / "log", "rb", buffering=0) as log:
        for number in range(20):
            near.plain(f"echo {number} >>log")
            os.close(os.open(far.mount / "log", os.O_PATH))  # the cache is now up to date, and the kernel has seen no read
            assert log.read(100) == b"%d\n" % number


def test_look_ups_cut_off_no_store_to_a_mapping_of_a_growing_file(lab):
    """A look-up of an open file may give an old size, but never less than the kernel has: it would drop the pages beyond."""
    program = python(lab, """
        file, stop = os.open("file", os.O_RDWR | os.O_CREAT), mmap.mmap(-1, 1)
        for look in lambda: os.fstat(file), lambda: os.stat("file"), lambda: os.close(os.open("file", os.O_RDONLY)):
            if os.fork() == 0:
                while not stop[0]: look()
                os._exit(0)
        try:
            for page in range(200):
                os.ftruncate(file, (page + 1) * 4096) if page % 2 else os.pwrite(file, bytes(4096), page * 4096)
                with mmap.mmap(file, 4096, offset=page * 4096) as mapping: mapping[4095] = 1
        finally: stop[0] = 1
        for _ in range(3): os.wait()
        os.close(file)""")
    lab.client("client").plain(program)
    assert lab.client("witness").plain("tr -d '\\0' <file | wc -c").output == "200\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a thread its priority back")
@pytest.mark.parametrize("grow", ["os.ftruncate(file, end)", "os.posix_fallocate(file, 0, end)"], ids=["truncate", "allocate"])
@pytest.mark.parametrize("old_size", [1, 9], ids=["longer", "shorter"])
def test_news_of_a_colleagues_resize_cuts_off_no_store_to_what_has_been_added_since(lab, old_size, grow):
    """The kernel takes a new size, goes through the mappings beyond it, and then drops the pages there. Here the mappings are
    many, and the thread that does this loses its processor. It may be the looker's or the daemon's."""
    near, far = lab.client("near"), lab.client("far")
    near.plain(python(lab, f"""
        import contextlib
        libc, core = ctypes.CDLL(None), {{min(os.sched_getaffinity(0))}}
        libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
        def page(number): return libc.mmap(None, 1, 3, mmap.MAP_SHARED, file, ctypes.c_long(number * mmap.PAGESIZE))
        def threads(): return set(map(int, os.listdir("/proc/{near.pid}/task")))
        def prepare(work):
            hear, tell = os.pipe()
            child = os.fork() or (os.sched_setaffinity(0, core), os.read(hear, 1), work(), os._exit(0))
            return child, lambda: os.write(tell, b".")
        def schedule(policy):
            for thread in threads() - earlier | {{looker}}:
                with contextlib.suppress(ProcessLookupError):
                    if os.sched_getaffinity(thread) == core: os.sched_setscheduler(thread, policy, os.sched_param(0))
        def spin():
            until = time.monotonic() + 1
            while time.monotonic() < until: pass
            schedule(os.SCHED_OTHER)
        for thread in (earlier := threads()):  # the one that starts its look-ups has descriptors of its own
            with contextlib.suppress(OSError):
                if len(os.listdir(f"/proc/{{thread}}/fd")) < 8: os.sched_setaffinity(thread, core)
        looker, look = prepare(lambda: (os.truncate("{far.mount}/file", 4), os.stat("file")))
        _, crowd_out = prepare(spin)
        file, end, status = os.open("file", os.O_RDWR | os.O_CREAT), 3 * mmap.PAGESIZE, (ctypes.c_uint64 * 32)()
        os.ftruncate(file, {old_size})
        last = page(2)
        for count in range(50000):
            page(1)
            # Some kernels give up the processor only where there are page tables.
            if count % 200 == 0: libc.mmap(None, 1, 3, mmap.MAP_PRIVATE | mmap.MAP_ANON, -1, None)[0] = b"."
        os.sched_setaffinity(0, os.sched_getaffinity(0) - core or core)
        look()
        while status[5] != 4: libc.statx(file, b"", 0x5000, 0x200, status)  # the size that the kernel has, without asking
        schedule(os.SCHED_IDLE), crowd_out()
        {grow}
        last[0] = b"x"
        os.wait(), os.wait(), os.fsync(file)"""))
    assert far.plain("tr -d '\\0' <file").output == "x"


@pytest.mark.lab(leases=False)
@pytest.mark.skipif(KERNEL < (6, 6), reason="a write keeps its pages locked there, and so cannot wait")
@pytest.mark.parametrize("grow", ["os.pwrite(file, bytes(4096), end - 4096)", "os.posix_fallocate(file, 0, end)"],
                         ids=["write", "allocate"])
def test_a_stat_that_waits_for_the_last_page_of_a_shortened_file_cuts_off_no_store_to_what_is_added(lab, grow):
    """The kernel takes the new size, locks the last page, and then drops those beyond. Here a reader has that page locked
    until the slow link has brought it."""
    near, far = lab.client("near"), lab.client("far")
    near.plain("truncate -s 900000000 file; head -c 1M /dev/urandom >>file")  # too far in to be fetched unasked
    program = far.start_plain(python(lab, f"""
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
        file, end, status = os.open("file", os.O_RDWR), 1 << 30, (ctypes.c_uint64 * 32)()
        last = libc.mmap(None, 1, 3, mmap.MAP_SHARED, file, ctypes.c_long(end - 4096))
        libc.madvise(last, 1, mmap.MADV_RANDOM), print(), input()
        os.truncate("{near.mount}/file", 900500001)
        (looker := threading.Thread(target=os.stat, args=["file"])).start()
        time.sleep(0.25), os.posix_fadvise(file, 900500000, 1, os.POSIX_FADV_WILLNEED)
        while status[5] != 900500001: libc.statx(file, b"", 0x5000, 0x200, status)  # the size that the kernel has
        {grow}
        last[0] = b"x"
        looker.join(), os.fsync(file)"""), stdin=subprocess.PIPE)
    program.read_line(), far.link("--rtt", "600ms"), program.tell(), program.finish()
    assert near.plain("tail -c 4096 file | tr -d '\\0'").output == "x"


def test_such_a_write_does_not_wait_for_a_looker_that_has_gone_on_to_a_mount_that_hangs(lab):
    near, far = lab.client("near"), lab.client("far")
    near.plain("truncate -s 1M file other")
    writer = far.start_plain(python(lab, f"""
        file, pages = os.open("file", os.O_RDWR), mmap.mmap(os.open("{near.mount}/other", 0), 0, prot=mmap.PROT_READ)
        os.truncate("{near.mount}/file", 77), print(), input()
        print(os.fork() or (os.stat("file"), pages[-1], os._exit(0))), input()
        print(os.pwrite(file, b"x", 5000))"""), stdin=subprocess.PIPE)
    writer.read_line(), near.daemon("pause"), writer.tell()
    looker = int(writer.read_line())
    eventually(lambda: re.search("folio|_page", proc_file(looker, "wchan"))), writer.tell()
    has_returned = select.select([writer.process.stdout], [], [], 30)[0]
    near.daemon("resume")
    assert has_returned and writer.finish().output == "1\n"


@pytest.mark.lab(leases=False)  # as for any file that colleagues keep changing
@pytest.mark.parametrize("hidden_by", ["own write", "old time"])
@also_with_older_fuse
def test_an_open_file_shows_a_colleagues_change_that_leaves_its_size_and_time(lab, hidden_by):
    """Two machines meet at a status file. Each fills in its own slot, and waits for the other's."""
    office, centre = lab.client("office", rtt="300ms"), lab.client("centre")
    centre.plain("printf waitwait >status; touch -d 2020-01-01 status")
    with open(office.mount / "status", "r+b", 0) as file:
        assert file.read(4) == b"wait"
        centre.plain("printf done 1<>status" + "; touch -d 2020-01-01 status" * (hidden_by == "old time"))
        if hidden_by == "own write":
            file.write(b"done")
        else:
            office.run("cat status")  # so that the kernel is never told of the time in between
        eventually(lambda: os.pread(file.fileno(), 4, 0) == b"done", 15)


@pytest.mark.parametrize("change", ["os.ftruncate(file, 2)", "os.posix_fallocate(file, 0, 9999)", "os.utime(file, (5, 5))",
                                    "assert os.lseek(file, 0, os.SEEK_DATA) == 0 and os.lseek(file, 0, os.SEEK_HOLE) == 4",
                                    "fcntl.flock(file, fcntl.LOCK_EX)", "fcntl.lockf(file, fcntl.LOCK_EX, 2, 1)"],
                         ids=["truncate", "allocate", "time", "seek", "lock", "lock of a range"])
def test_the_holder_of_a_kernel_lease_does_not_break_it_itself(lab, change):
    lab.client("office").plain(python(lab, f"""
        import fcntl
        file = os.open("file", os.O_WRONLY | os.O_CREAT)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        os.write(file, b"text"), os.fsync(file)
        {change}
        os.fstat(file)"""))


def test_the_holder_of_a_kernel_lease_still_finds_a_colleagues_change_under_a_lock(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("printf old >file")
    holder = office.start_plain(python(lab, """
        file = os.open("file", os.O_RDONLY)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
        def give_up(): signal.sigwait([signal.SIGIO]), fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        threading.Thread(target=give_up, daemon=True).start()
        pages = mmap.mmap(file, 0, prot=mmap.PROT_READ); pages[0]
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        print(); input()
        fcntl.flock(file, fcntl.LOCK_EX)
        print(pages[:].decode())"""), stdin=subprocess.PIPE)
    holder.read_line()
    centre.plain("printf new 1<>file")
    holder.tell()
    assert holder.finish().output == "new\n"


@pytest.mark.parametrize("made", [True, False], ids=["new", "old"])
def test_a_file_that_can_be_stored_to_gives_no_write_lease_and_keeps_a_time(lab, made):
    assert lab.client("office").plain(": >file; " * (not made) + python(lab, """
        file = os.open("file", os.O_RDWR | os.O_CREAT)
        try: fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        except BlockingIOError: print("refused")
        os.ftruncate(file, 1 << 20); pages = mmap.mmap(file, 0); pages[500000] = 1
        os.utime(file, (5, 5)); pages.flush()
        print(os.fstat(file).st_mtime)""")).output == "refused\n5.0\n"


@pytest.mark.parametrize("new", [b"done", b"done and more", b"no"], ids=["same size", "longer", "shorter"])
def test_a_reader_that_stays_open_and_only_uses_sendfile_sees_a_colleagues_change(lab, new):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("printf wait >status")
    with open(office.mount / "status", "rb", 0) as file, open(lab.scratch / "sent", "w+b", 0) as sent:
        def look():
            return os.pread(sent.fileno(), os.sendfile(sent.fileno(), file.fileno(), sent.seek(0), 99), 0)
        assert look() == b"wait"
        centre.plain(f"printf '{new.decode()}' 1<>status; truncate -s {len(new)} status")
        eventually(lambda: look() == new)


@pytest.mark.parametrize("loader", ["load()", "thread = threading.Thread(target=load); thread.start(); thread.join()",
                                    "load(); os.fork() and os._exit(0)"], ids=["itself", "a thread that ends", "a parent that ends"])
def test_the_code_of_a_library_in_use_is_not_changed_unasked(lab, loader):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("printf old | tee library data")
    user = office.start_plain(python(lab, f"""
        def load():
            global code, data
            code, data = (mmap.mmap(os.open(name, os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ | rights)
                          for name, rights in [("library", mmap.PROT_EXEC), ("data", 0)])
        {loader}
        print(code[:].decode(), data[:].decode())
        for new in b"one", b"two":
            while data[:] != new: time.sleep(0.01)
            print(code[:].decode())"""))
    assert user.read_line() == "old old\n"
    for new in "one", "two":
        centre.plain(f"printf {new} 1<>library; printf {new} 1<>data")
        assert user.read_line() == "old\n"
