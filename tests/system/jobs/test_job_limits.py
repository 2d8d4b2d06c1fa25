"""Jobs, and their daemon, at the limits on processes, signals, descriptors and memory."""
import itertools
import os
import re
import subprocess
import time

import pytest
from harness import BIN, PROGRAMS, PYTHON, Job, eventually, local
from harness.rigs.host import Login
from harness.rigs.outside_effects import OWN_MOUNTS
from harness.rigs.process import open_files
from harness.stale import NEW, OLD, PAUSE, Stale, await_rest, proc_file, processes, supervisor_of

RUN = f"{BIN}/ahead run --"


def python(lab, text):
    (lab.scratch / "program.py").write_text(text)
    return f"{PYTHON} {lab.scratch}/program.py"


NEEDS_A_SIGNAL = {
    "rollback": "read v <header; echo $v",
    "threads": f"""{PYTHON} -c 'import os, threading, time
threading.Thread(target=time.sleep, args=(3,)).start(), os.write(2, b"."), time.sleep(2), print(open("header").read(), end="")'""",
}


@pytest.mark.parametrize("case", NEEDS_A_SIGNAL)
def test_a_job_does_not_hang_when_no_more_signals_can_be_queued(lab, case):
    """The user has reached RLIMIT_SIGPENDING, as when any one of her programs leaves real-time signals pending. Programs that
    use no signals must still run, though the runtime uses some to wake and to freeze them."""
    script = f"ulimit -Si 0; {PAUSE}; {NEEDS_A_SIGNAL[case]}"
    assert local(f"echo {NEW} >header; {script} || :", lab.scratch, stdin=open("/etc/passwd")).output == f"ready\n{NEW}\n"
    stale = Stale(lab, script)
    stale.office.link("--heal")
    time.sleep(5)
    for pid in processes(stale.job):
        subprocess.run(["prlimit", f"--pid={pid}", "--sigpending=10000:"], capture_output=True)
    job = stale.job.finish(status=None, timeout=20)
    assert job.output == f"{NEW}\n" or job.status == 125


AT_THE_PROCESS_LIMIT = """
import fcntl, os, signal, sys
children = []
try:
    while True:
        children.append(os.fork() or signal.pause())
except BlockingIOError:
    pass
os.utime(".")
file = os.open(os.environ["TMPDIR"] + "/file", os.O_RDWR | os.O_CREAT)
os.write(file, b"x") if sys.argv[1] == "write" else fcntl.lockf(file, fcntl.LOCK_EX)
if sys.argv[1] == "more":
    fcntl.lockf(os.open(os.environ["TMPDIR"] + "/other", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    for _ in range(8):
        os.utime("."), os.write(2, b"." * 60000)
os.utime(".")
import time; time.sleep(1)
os.unlink(os.environ["TMPDIR"] + "/file")
for child in children:
    os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
print("done")
"""


@pytest.mark.parametrize("call", ["write", "lock", "more"])
def test_the_supervisor_does_not_abort_at_the_users_limit_on_processes(lab, call):
    """A program starts workers until fork gives EAGAIN, and then writes or locks temporary files, or writes more than its pipe
    takes. The supervisor would start a thread for each of those."""
    lab.client("centre", user="0:0").plain("chmod 1777 .; mkdir -m 777 work")
    # The limit counts all of a user's processes, so cases that run side by side must not share one.
    user = Login(lab.shared_host("farm", rtt="20ms"), 1_000_000 + os.getpid())
    local("mkdir -m 1777 tmp", lab.scratch)
    program = python(lab, AT_THE_PROCESS_LIMIT)
    for launcher in [], ["ahead", "run", "--"]:
        job = user.start(f"cd work; exec {program} {call}", f"TMPDIR={lab.scratch}/tmp", "prlimit", "--nproc=40", *launcher)
        assert job.finish(timeout=60).output == "done\n"


def test_a_process_that_cannot_be_brought_back_does_not_seem_to_have_failed(lab):
    """A program with two threads is rolled back just when its user is at RLIMIT_NPROC. Its shell must not take the branch for
    failure."""
    centre = lab.client("centre", user="0:0")
    centre.plain(f"chmod 1777 .; echo {OLD} >header")
    host = lab.shared_host("farm")
    user = Login(host, 4252)
    user.run("ls; cat header")
    program = python(lab, """
import os, threading
finished = threading.Event()
threading.Thread(target=finished.wait).start()
print("ready", flush=True), os.read(0, 1)
open("header").read(), finished.set()
""")
    job = user.start(f"if {program} 2>/dev/null; then echo passed; else echo failed; fi >&2", "ahead", "run", "--", stdin=subprocess.PIPE)
    eventually(lambda: "ready" in job.errors)
    host.link("--cut"), centre.plain(f"echo {NEW} >header"), job.tell(), await_rest(job)
    # As if the user's other programs had taken the room, for those processes that will need it.
    for pid in processes(job):
        if proc_file(pid, "comm") == "ahead-parked\n":
            subprocess.run([*user.become, "prlimit", f"--pid={pid}", "--nproc=1"], capture_output=True)
    host.link("--heal")
    assert job.finish(status=None, timeout=60).status == 125 or job.errors == "ready\npassed\n"


NO_DESCRIPTOR_LEFT = """
import os, resource, select, socket, struct, sys
file, (near, far) = os.open("file", os.O_RDONLY), socket.socketpair()
near.send(b"word")
resource.setrlimit(resource.RLIMIT_NOFILE, (int(sys.argv[2]), 4096))
try:
    while True:
        os.dup(2)
except OSError:
    pass
if sys.argv[1] == "file":
    print(os.read(file, 4))
else:
    far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 9, 0))
    print(select.select([far], [], []) and far.recv(4))
"""


@pytest.mark.parametrize("case", ["file 256", "socket 1024"])
def test_a_process_with_no_descriptor_left_can_use_those_that_it_has(lab, case):
    """A process that has opened files until EMFILE can still read, poll and receive, as on Linux."""
    client = lab.client("client")
    client.plain("echo word >file")
    for run in client.plain, client.run:
        assert run(f"{python(lab, NO_DESCRIPTOR_LEFT)} {case}").output == "b'word'\n"


AT_THE_FILE_LIMIT = """
import array, ctypes, mmap, os, resource, socket, subprocess, sys, time
limit, tmp = int(sys.argv[1]), os.environ["TMPDIR"]
file, (near, far), (reader, writer) = os.open("file", os.O_RDWR), socket.socketpair(), os.pipe()
near.send(b"word"), os.write(writer, b"piped")
os.utime("file"), os.mkdir(f"{tmp}/new"), os.close(os.open(f"{tmp}/new/old", os.O_CREAT))
resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
try:
    while True:
        last = os.dup(2)
except OSError:
    pass
os.close(last), print(os.open(f"{tmp}/new/old", os.O_RDONLY) == last)
print(os.stat(f"{tmp}/new/old").st_size, os.pread(file, 4, 0), resource.getrlimit(resource.RLIMIT_NOFILE))
print(ctypes.CDLL(None).statx(-100, f"{tmp}/new/old".encode(), 0, 0xfff, ctypes.create_string_buffer(256)))
share = os.getcwd()
os.chdir(f"{tmp}/new"), os.rename("old", "moved"), os.truncate("moved", 3), print(os.stat("moved").st_size), os.chdir(share)
near.sendmsg([b"!"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [reader, file]))])
print(far.recv(4), os.read(reader, 5), os.read(file, 2))
os.unlink(f"{tmp}/new/moved"), os.rmdir(f"{tmp}/new")
for attempt in lambda: os.dup(2), lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit + 1)):
    try:
        attempt()
    except (OSError, ValueError):
        print("refused")
"""


@pytest.mark.parametrize("limit", [64, 1024])
def test_a_process_at_its_hard_limit_on_open_files_gets_only_the_kernels_errors(lab, limit):
    """`ulimit -n` lowers the hard limit too. The last free number goes to the program, and calls that make no descriptor work."""
    client = lab.client("client", "40ms")
    client.plain("echo word >file")
    script = f"setpriv --bounding-set -sys_resource {python(lab, AT_THE_FILE_LIMIT)} {limit}"
    expected = client.plain(script, env={"TMPDIR": str(lab.scratch)}).output
    assert expected.endswith("refused\nrefused\n")
    assert client.run(script).output == expected


@pytest.mark.parametrize("most", [64, 8])
def test_terminals_that_a_job_has_closed_do_not_use_up_the_machines(lab, most):
    """A program that has one pseudo-terminal at a time never gets ENOSPC from openpty, however few are allowed."""
    client = lab.client("client")
    client.run("touch header; ls")
    program = python(lab, """
import os
for _ in range(300):
    os.utime("header")
    for end in os.openpty():
        os.close(end)
""")
    mount = f"mount -t devpts -o newinstance,max={most},ptmxmode=666 few /dev/pts; mount --bind /dev/pts/ptmx /dev/ptmx"
    for launcher, rtt in ("", "0ms"), (RUN, "100ms"):
        client.link("--rtt", rtt)
        lab.adopt(Job(f"{mount}; {launcher} {program}", client.mount, OWN_MOUNTS.split())).finish()


def test_a_job_keeps_few_closed_terminals_during_a_pause(lab):
    program = python(lab, """
import os
print("ready", flush=True), os.read(0, 1)
for _ in range(300):
    os.utime("header")
    for end in os.openpty():
        os.close(end)
""")
    assert len(open_files(supervisor_of(Stale(lab, program).job), "ptmx")) <= 32


def test_the_daemon_does_not_abort_when_it_cannot_start_a_thread(lab, monkeypatch):
    """Somebody locks a file on the mount while the daemon can start no thread, as at its user's RLIMIT_NPROC or its unit's
    TasksMax."""
    client, switch, library = lab.client("client"), lab.scratch / "switch", lab.scratch / "shortage.so"
    local(f"cc -shared -fPIC -o {library} {PROGRAMS}/shortage.c")
    client.daemon("stop")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library)), patch.setenv("NO_THREADS_WHILE", str(switch))
        client.daemon("start")
    client.plain("echo word >file; flock file true")
    switch.touch()
    locker = client.start_plain("flock file true")
    time.sleep(2), switch.unlink(), locker.finish(status=None)
    assert client.plain("cat file").output == "word\n"


def test_a_job_does_not_hang_when_a_message_to_the_daemon_cannot_be_sent(lab):
    """One send from the supervisor to the daemon fails with ENOBUFS, as when the kernel is short of memory."""
    client, switch, library = lab.client("client"), lab.scratch / "switch", lab.scratch / "shortage.so"
    local(f"cc -shared -fPIC -o {library} {PROGRAMS}/shortage.c")
    job = client.start(f"ls; {PAUSE}; printf %5000s . >file", stdin=subprocess.PIPE, env={"LD_PRELOAD": str(library), "NO_BUFFER_ONCE": str(switch)})
    assert job.read_line() == "ready\n"
    switch.touch(), job.tell()
    assert job.finish(status=None, timeout=30).status == 125 or (client.mount / "file").stat().st_size == 5000


def test_a_job_with_many_processes_and_open_files_does_not_fail_an_assertion(lab):
    """A process with 15,000 files of the share open forks up to 1,100 children. Each child gets a record for each description, in a
    heap of fixed size, so fork must give EAGAIN before that is full.

    They are not root's, or every other lab's daemon would search their millions of descriptors for inotify watches."""
    client = lab.client("client")
    client.plain("touch header")
    program = python(lab, """
import os, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (16000, 16000))
files, (gate, opener) = [os.open("header", os.O_RDONLY) for _ in range(15000)], os.pipe()
try:
    for children in range(1100):
        if os.fork() == 0:
            os.close(opener), os.read(gate, 1), os._exit(0)
except OSError:
    pass
print(children)
""")
    if os.geteuid() == 0:
        job = Login(lab.shared_host("farm"), 4299).start(program, "ahead", "run", "--")
    else:
        job = client.start(program)
    assert int(job.finish(None, timeout=110).output) > 1, job.errors


def test_a_socket_still_takes_a_write_when_others_hold_much_that_is_unread(lab):
    """While 600 MB lie unread in a job's other sockets, a process writes 60,000 bytes to a new socket pair before it reads them. Linux
    gives small pipes to a user who has very many, but never small sockets."""
    client = lab.client("client")
    program = python(lab, """
import resource, socket
resource.setrlimit(resource.RLIMIT_NOFILE, (16000, 16000))
pairs = [socket.socketpair() for _ in range(4000)]
for near, far in pairs:
    near.send(bytes(180000), socket.MSG_DONTWAIT)
near, far = socket.socketpair()
near.sendall(bytes(60000))
print(len(far.recv(60000, socket.MSG_WAITALL)))
""")
    for run in client.plain, client.run:
        assert run(program, timeout=50).output == "60000\n"


@pytest.mark.parametrize("guess, slow", [("None", "1s"), ('os.stat(".")', "300ms"), ('os.stat(".")', "1s")])
def test_locking_temporary_files_one_at_a_time_does_not_use_up_the_supervisors_descriptors(lab, guess, slow):
    """With the hard limit of 1,024 open files that the documents ask for, a program creates, locks and removes temporary files, one
    at a time, over a slow link. The supervisor keeps a descriptor for each until its close is released."""
    client = lab.client("client")
    program = python(lab, """
import fcntl, os
os.utime(".")
for n in range(3000):
    path = f"{os.environ['TMPDIR']}/{n}"
    file = os.open(path, os.O_RDWR | os.O_CREAT)
    %s, fcntl.flock(file, fcntl.LOCK_EX), fcntl.lockf(file, fcntl.LOCK_EX), os.unlink(path), os.close(file)
""" % guess)
    for launcher, rtt in ("", "0ms"), (RUN, slow):
        client.link("--rtt", rtt)
        client.plain(f"ulimit -n 1024; {launcher} {program}", env={"TMPDIR": str(lab.scratch)})


KEPT_BY_THE_SUPERVISOR = {
    "memory": "mmap.mmap(-1, 4096)",
    "FIFOs": "os.mkfifo(path) or os.open(path, os.O_RDWR)",
    "listeners": "socket.create_server(path, family=socket.AF_UNIX)",
    "files": "os.open(path, os.O_WRONLY | os.O_CREAT)",
}


@pytest.mark.parametrize("what", KEPT_BY_THE_SUPERVISOR)
def test_processes_together_may_keep_more_open_than_the_supervisor_can(lab, what):
    """Four processes keep 300 each, under a hard limit of 1,024, and then each writes a temporary file."""
    program = python(lab, f"""
import mmap, os, socket, sys
gate, opener = os.pipe()
for child in range(4):
    if os.fork() == 0:
        kept = []
        for n in range(300):
            path = f"{{sys.argv[1]}}/{{child}}-{{n}}"
            os.utime("."), kept.append({KEPT_BY_THE_SUPERVISOR[what]})
        os.close(opener), os.read(gate, 1)
        os._exit(os.write(os.open(f"{{os.environ['TMPDIR']}}/{{child}}", os.O_WRONLY | os.O_CREAT), b"123"))
os.close(opener)
print([os.wait()[1] >> 8 for _ in range(4)])
""")
    local("mkdir kept", lab.scratch)
    assert lab.client("client", "10ms").plain(f"ulimit -n 1024; {RUN} {program} {lab.scratch}/kept").output == "[3, 3, 3, 3]\n"


def test_the_page_tables_of_checkpoints_count_towards_the_cap(lab):
    """A process that has read a large, sparse mapping has 32 MiB of page tables and little resident memory. Each fork copies them."""
    program = python(lab, """
import mmap, os
sparse = mmap.mmap(-1, 16 << 30, mmap.MAP_PRIVATE | 0x4000)  # MAP_NORESERVE
sparse.madvise(mmap.MADV_NOHUGEPAGE)
sparse[0] = sum(sparse[::2 << 20])
print("ready", flush=True), os.read(0, 1)
while True:
    os.stat("header"), os.wait() if os.fork() else os._exit(0)
""")
    job = Stale(lab, f"exec {program}", "--max-undo", "32MiB").job
    tables = sum(int(size) for pid in processes(job) for size in re.findall(r"VmPTE:\s+(\d+)", proc_file(pid, "status"))) << 10
    assert tables < (32 + 32 + 2 * 32) << 20  # its own, a child's, and twice the cap


WITH_FEW_DESCRIPTORS = """
import errno, fcntl, mmap, os, resource, select, socket, sys
def program(*words):
    os.execv(words[0], words)
def spawned(*words):
    return os.waitpid(os.posix_spawn(words[0], words, os.environ), 0)[1]
CALLS = '''
os.open("file", os.O_RDONLY)
os.open("new", os.O_RDWR | os.O_CREAT)
os.open("sticky/file", os.O_RDWR | os.O_CREAT)
os.open(".", os.O_RDWR | os.O_TMPFILE)
os.stat("sticky/link").st_size
sorted(os.listdir("sticky"))
os.mkdir("new"), os.rename("new", "newer"), os.rmdir("newer")
os.link("file", "new"), os.symlink("new", "newer"), os.readlink("newer"), os.chmod("newer", 0o600)
os.truncate("file", 2), os.stat("file").st_size
os.mkfifo("new"), os.open("new", os.O_RDWR)
os.write(file, b"more"), os.fsync(file), os.pread(file, 9, 0)
os.setxattr("file", "user.a", b"b"), os.listxattr(file)
fcntl.flock(file, fcntl.LOCK_EX), fcntl.lockf(file, fcntl.LOCK_EX)
os.sendfile(writer, file, 0, 4), os.read(reader, 9)
os.copy_file_range(file, file, 2, 0, 9), os.pread(file, 99, 0)
mmap.mmap(file, 0)[:]
mmap.mmap(file, 0, mmap.MAP_PRIVATE)[:]
mmap.mmap(-1, 4096)[:2]
os.pipe()
os.openpty()
os.eventfd(0)
os.pidfd_open(os.getpid())
[end.detach() for end in socket.socketpair()]
select.epoll().register(reader)
(one := socket.socket(socket.AF_UNIX)).bind("new"), one.listen()
os.open(f"/proc/self/fd/{file}", os.O_RDONLY)
os.read(os.open("/proc/self/status", os.O_RDONLY), 5)
os.readlink(f"/proc/self/fd/{file}")[-5:], os.getcwd()[-1], os.statvfs(".").f_bsize > 0
''' if sys.argv[3] == "files" else '''
program("/bin/echo", "started")
program("./script")
spawned("/bin/echo", "spawned")
program(os.environ["PLAIN"], "plain")
'''
for place in ".", os.environ["TMPDIR"], os.environ["LOCAL"]:
    for number, call in enumerate(CALLS.strip().splitlines()):
        if os.fork():
            os.wait()
            continue
        os.utime("."), os.makedirs(f"{place}/{number}/sticky"), os.chdir(f"{place}/{number}"), os.chmod("sticky", 0o1777)
        for name in "file", "sticky/file", "script":
            os.write(made := os.open(name, os.O_WRONLY | os.O_CREAT), b"#!/bin/echo\\n"), os.close(made)
        os.symlink("file", "sticky/link"), os.lchown("sticky/link", 4242, -1), os.chown("sticky/file", 4242, -1)
        file, (reader, writer), taken = os.open("file", os.O_RDWR), os.pipe(), []
        resource.setrlimit(resource.RLIMIT_NOFILE, (int(sys.argv[1]),) * 2)
        try:
            while True:
                taken.append(os.dup(2))
        except OSError:
            for fd in taken[:int(sys.argv[2])]:
                os.close(fd)
        try:
            os.write(1, f"{call} ".encode()), os.write(1, f"{eval(call)}\\n".encode())
        except OSError as error:
            os.write(1, f"{errno.errorcode[error.errno]}\\n".encode())
        os._exit(0)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="another user's files need root")
@pytest.mark.parametrize("limit, free, calls", list(itertools.product([64, 1100], [0, 1, 2], ["files", "programs"])))
def test_calls_need_no_more_free_descriptors_than_on_linux(lab, limit, free, calls):
    """The limits lie below and above the numbers that the runtime hides."""
    client, program = lab.client("client", "2ms"), python(lab, WITH_FEW_DESCRIPTORS)
    local("cp /bin/echo plain; chmod u+s plain", lab.scratch)

    def outcome(name, run):
        local(f"mkdir -p {name}/tmp {name}/local", lab.scratch)
        env = {"TMPDIR": f"{lab.scratch}/{name}/tmp", "LOCAL": f"{lab.scratch}/{name}/local", "PLAIN": f"{lab.scratch}/plain"}
        return run(f"mkdir {name}; cd {name}; {program} {limit} {free} {calls} 2>&1", env=env).output.splitlines()
    assert outcome("job", client.run) == outcome("mount", client.plain)


ONE_CLOSES = """
import os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (1100, 1100))
try:
    while True:
        os.set_inheritable(last := os.dup(2), True)
except OSError:
    os.set_inheritable(last, False)
try:
    os.execv("./text", ["text"])
except OSError as error:
    print(error.strerror, flush=True)
os.execv(sys.argv[1], ["echo", "started"])
"""


@pytest.mark.parametrize("echo", ["./echo", "/bin/echo", "$TMPDIR/echo"])
def test_a_program_starts_with_the_one_descriptor_that_execve_frees(lab, echo):
    script = f"echo text >text; chmod +x text; cp /bin/echo .; cp echo $TMPDIR; {python(lab, ONE_CLOSES)} {echo}"
    assert lab.client("client", "20ms").run(script).output == "Exec format error\nstarted\n"


NONE_LEFT = """
import os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (1100, 1100))
try:
    while True:
        os.set_inheritable(os.dup(2), True)
except OSError:
    os.execv(sys.argv[1] if sys.argv[1:] else "./static", ["static"])
"""


@pytest.mark.parametrize("where", ["job", "mount"])
def test_a_static_program_starts_with_no_descriptor_left(lab, where):
    client = lab.client("client")
    client.plain("echo 'int main() {}' | cc -static -xc - -o static")
    (client.run if where == "job" else client.plain)(python(lab, NONE_LEFT))


@pytest.mark.parametrize("flags", [(), ("--chaos", "20")], ids=["calm", "chaos"])
def test_so_does_a_large_or_a_new_one_and_a_dynamic_one_gives_127(lab, flags):
    client, start = lab.client("client", "4ms"), python(lab, NONE_LEFT)
    client.plain("""echo 'char big[9 << 20] = {7}; int main() { return big[0]; }' | cc -static -xc - -o static; cp static $L""", env={"L": lab.scratch})
    script = f"cp static $TMPDIR; for program in ./static {lab.scratch}/static $TMPDIR/static /bin/true; do {start} $program || echo $?; done"
    assert client.run(script, *flags).output.split() == ["7", "7", "7", "127"]
