"""More calls wait on the mount than its daemon has threads for."""
import contextlib
import os
import subprocess
from pathlib import Path

import pytest
from harness import PYTHON, eventually
from harness.rigs.callers import python
from harness.rigs.host import ALICE, EVE, Login

CALLERS, THREADS_OF_USER, OTHER_THREADS = 900, 512, 150

CROWD = f"""
    threading.stack_size(1 << 16)
    def crowd(call):
        threads = [threading.Thread(target=call, args=[number]) for number in range({CALLERS})]
        for thread in threads: thread.start()
        return threads
"""


def threads_of(pid):
    return list(Path(f"/proc/{pid}/task").iterdir())


def waiting_for_the_mount(job, function="request"):
    count = 0
    for thread in threads_of(job.process.pid):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # it has ended
            count += function in (thread / "wchan").read_text()
    return count


def await_crowd(job):
    """Until all of its callers are waiting for the mount."""
    job.read_line()
    eventually(lambda: waiting_for_the_mount(job) >= CALLERS)


def test_calls_that_wait_for_the_servers_share_a_bounded_number_of_threads(lab):
    client = lab.client("client")
    crowd = client.start_plain(python(lab, CROWD + """
    print(); input()
    found = []
    threads = crowd(lambda number: found.append(os.path.exists(f"name{number}")))
    print(), [thread.join() for thread in threads], print(found.count(False))"""), stdin=subprocess.PIPE)
    crowd.read_line(), client.link("--cut"), crowd.tell(), await_crowd(crowd)
    assert len(threads_of(client.pid)) < THREADS_OF_USER + OTHER_THREADS
    client.link("--heal")
    assert crowd.finish().output == f"{CALLERS}\n"


def test_a_caller_that_waits_for_a_thread_can_be_killed(lab):
    client = lab.client("client")
    client.plain("mkdir crowded")  # mkdir would wait in the kernel for look-ups in its own folder
    crowd = client.start_plain(python(lab, CROWD + """
    print(); input()
    crowd(lambda number: os.path.exists(f"name{number}")), print()"""), cwd="crowded", stdin=subprocess.PIPE)
    late = client.start_plain(python(lab, "print(); input(); os.mkdir('late')"), stdin=subprocess.PIPE)
    crowd.read_line(), late.read_line(), client.link("--cut"), crowd.tell(), await_crowd(crowd)
    late.tell()
    eventually(lambda: Path(f"/proc/{late.process.pid}/syscall").read_text().startswith("83 "))  # mkdir
    late.kill(), late.finish(-9, timeout=30)
    client.link("--heal"), crowd.finish()
    assert client.plain("ls").output == "crowded\n"


LOCKERS = CROWD + f"""
    files = [os.open("wanted", os.O_RDONLY) for _ in range({CALLERS})]
    threads = crowd(lambda number: (fcntl.flock(files[number], fcntl.LOCK_SH), os.close(files[number])))
    print(), [thread.join() for thread in threads]
"""
HOLDER = """
    fcntl.flock(os.open("wanted", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    print(); input()
    fcntl.flock(os.open("free", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)"""


def test_waiters_for_a_lock_do_not_keep_its_holder_from_taking_another_and_ending(lab):
    client = lab.client("client")
    holder = client.start_plain(python(lab, HOLDER), stdin=subprocess.PIPE)
    holder.read_line()
    crowd = client.start_plain(python(lab, LOCKERS))
    await_crowd(crowd)
    assert len(threads_of(client.pid)) < THREADS_OF_USER + OTHER_THREADS
    holder.tell(), holder.finish(), crowd.finish()


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")
@pytest.mark.lab(servers=2, groups=2)
def test_a_crowd_that_waits_for_one_group_stops_no_other_user_and_no_other_volume(lab):
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    lab.volume("create", "tools", group=2)
    host = lab.shared_host("farm")
    lab.scratch.chmod(0o755)
    crowd = Login(host, EVE).start("cd tools; " + python(lab, CROWD + """
    print(); input()
    crowd(lambda number: os.path.exists(f"name{number}")), print()"""), stdin=subprocess.PIPE)
    crowd.read_line(), lab.server(2, "pause"), crowd.tell(), await_crowd(crowd)
    for user in ALICE, EVE:
        assert Login(host, user).start(f"echo text >{user}; cat {user}").finish(timeout=60).output == "text\n"
    assert len(threads_of(host.pid)) < THREADS_OF_USER + OTHER_THREADS
    lab.server(2, "resume"), crowd.finish()


# A write to a page that has just been read makes the daemon ask the kernel what it has cached.
REWRITER = """
    file = os.open("data", os.O_RDWR | os.O_CREAT)
    os.write(file, bytes(1 << 16)), os.fsync(file)
    reader = os.open("data", os.O_RDONLY)
    def rewrite(times):
        for _ in range(times):
            os.posix_fadvise(reader, 0, 0, os.POSIX_FADV_DONTNEED)
            os.pread(reader, 4096, 0), os.pwrite(file, b"new", 100)
"""


def test_the_kernels_answer_to_the_daemon_is_not_taken_for_a_request_of_the_same_number(lab):
    """Each side numbers its own questions from 1, and a waiter for a lock keeps a low number in use."""
    client = lab.client("client")
    holder = client.start_plain(python(lab, HOLDER), stdin=subprocess.PIPE)
    holder.read_line()
    waiter = client.start_plain("exec flock wanted true")
    eventually(lambda: Path(f"/proc/{waiter.process.pid}/syscall").read_text().startswith("73 "))  # flock
    client.plain(python(lab, REWRITER + "    rewrite(1000)"))
    holder.tell(), holder.finish(), waiter.finish()


def test_reads_that_wait_for_a_thread_do_not_keep_the_kernel_from_writing_pages(lab):
    """It has only 256 reads and writes of pages on the way at once, and a new time must wait for the stores before it."""
    client = lab.client("client")
    lab.client("colleague").plain(f"{PYTHON} -c 'for n in range(300): open(f\"cold{{n}}\", \"w\").truncate(1 << 20)'")
    crowd = client.start_plain(python(lab, f"""
        import resource
        resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096)), threading.stack_size(1 << 16)
        def made(name): return os.open(name, os.O_RDWR | os.O_CREAT)
        plain, mapped = ([made(f"{{kind}}{{n}}") for n in range({THREADS_OF_USER})] for kind in ("plain", "mapped"))
        cold, views = [os.open(f"cold{{n}}", os.O_RDONLY) for n in range(300)], []
        for file in mapped: os.ftruncate(file, 1), views.append(mmap.mmap(file, 1)), views[-1].write(b"x")
        def fetch(file): os.posix_fadvise(file, 0, 4096, os.POSIX_FADV_WILLNEED)
        threads = []
        for call, files in (lambda file: os.fchmod(file, 0o600), plain), (os.utime, mapped), (fetch, cold):
            print(); input()
            for file in files: threads.append(threading.Thread(target=call, args=[file])), threads[-1].start()
        print(), [thread.join() for thread in threads]"""), stdin=subprocess.PIPE)
    crowd.read_line(), client.link("--cut")
    for waiting in THREADS_OF_USER, 2 * THREADS_OF_USER:
        crowd.tell(), crowd.read_line()
        eventually(lambda: waiting_for_the_mount(crowd) >= waiting)
    crowd.tell(), crowd.read_line()
    # Until the kernel has sent all of those reads, or will send no more.
    eventually(lambda: len(threads_of(crowd.process.pid)) == 2 * THREADS_OF_USER + 1
               or waiting_for_the_mount(crowd, "fuse_get_req"))
    client.link("--heal")
    crowd.finish()
