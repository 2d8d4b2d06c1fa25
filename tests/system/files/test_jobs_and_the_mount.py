"""Locks, removed files and races, between jobs and programs on the plain mount."""
import contextlib
import os
import subprocess
import time

import pytest
from harness.rigs.host import ALICE, EVE, Login
from harness.rigs.mount import hear_late_of_closes
from harness.rigs.outsider import python


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")
@pytest.mark.parametrize("kind", ["fifo", "socket"])
def test_another_user_of_a_shared_host_cannot_use_a_private_fifo_or_socket(lab, kind):
    """Alice listens at a FIFO or socket of mode 0600 on the share, and Eve, on the same shared host, tries to write to it."""
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    host = lab.shared_host("farm")
    alice, eve = Login(host, ALICE), Login(host, EVE)
    serve, intrude = {
        "fifo": ("mkfifo -m 600 home/door; exec 3<>home/door; echo ready; read -t 3 -r line <&3 || :; echo $line", "echo intruder >home/door"),
        "socket": (python("""import os, select, socket
door = socket.socket(socket.AF_UNIX); os.umask(0o177); door.bind("home/door"), door.listen(), print("ready")
print(door.accept()[0].recv(99).decode() if select.select([door], [], [], 3)[0] else "")"""),
                   python("""import socket
door = socket.socket(socket.AF_UNIX); door.connect("home/door"), door.send(b"intruder")"""))}[kind]
    server = alice.start(f"mkdir -m 755 home; {serve}")
    assert server.read_line() == "ready\n", server.errors
    assert eve.plain("stat -c '%a %u' home/door").output == f"600 {ALICE}\n"
    eve.plain(intrude, status=None)
    assert server.finish().output == "\n"


@pytest.mark.lab(settings=['orphan_grace = "2s"', 'sweep_every = "300ms"'])
def test_a_removed_file_lasts_while_a_job_has_it_open(lab):
    """A program keeps an unlinked scratch file on the share open for longer than `orphan_grace`, ten minutes by default."""
    client = lab.client("client")
    script = python("""import os, time
file = os.open(name := f"scratch-{os.getpid()}", os.O_RDWR | os.O_CREAT)
os.unlink(name), os.write(file, b"early "), os.fsync(file), print("begun"), time.sleep(8)
os.write(file, b"late"), os.fsync(file), print(os.pread(file, 99, 0).decode())""")
    assert client.plain(script).output == "begun\nearly late\n"
    job = client.run(script, status=None)
    assert job.output == "begun\nearly late\n", job.errors


def test_a_job_and_a_plain_program_cannot_both_lock_a_folder(lab):
    """The kernel keeps a folder's flock to itself, and never tells the daemon."""
    client = lab.client("client")
    holder = client.start_plain("mkdir folder; flock folder -c 'echo held; read _'", stdin=subprocess.PIPE)
    assert holder.read_line() == "held\n"
    attempt = "flock -n folder echo also held || echo busy"
    assert client.plain(attempt).output == "busy\n"
    assert client.run(attempt).output == "busy\n"
    waiter = client.start("echo; flock folder echo in")
    waiter.read_line(), holder.tell(), holder.finish()
    assert waiter.finish().output == "in\n"


@pytest.mark.parametrize("release", ["flock -u 9", "exec 9<&-"])
def test_a_jobs_lock_on_a_folder_keeps_out_plain_programs_and_other_jobs_until_it_is_released(lab, release):
    client, colleague = lab.client("client", rtt="20ms"), lab.client("colleague")
    job = client.start(f"mkdir folder; exec 9<folder; flock 9; echo; read _; {release}; echo; read _; flock -n folder echo again",
                       stdin=subprocess.PIPE)
    for expected in "busy\n", "free\n":
        job.read_line()
        for way in client.plain, client.run, colleague.run:
            assert way("flock -n folder echo free || echo busy").output == expected
        job.tell()
    assert job.finish().output == "again\n"


def test_a_job_that_a_colleague_keeps_from_a_folder_keeps_no_lock_on_it(lab):
    client, colleague = lab.client("client", rtt="20ms"), lab.client("colleague")
    holder = colleague.start("mkdir folder; flock folder -c 'echo; read _'", stdin=subprocess.PIPE)
    holder.read_line()
    job = client.start("exec 9<folder; flock -n 9 || echo busy; read _", stdin=subprocess.PIPE)
    assert job.read_line() == "busy\n"
    holder.tell(), holder.finish()
    client.plain("flock -n folder true")


def test_of_two_clients_that_claim_a_file_by_renaming_it_one_wins_though_the_daemon_cannot_inspect_them(lab):
    """Two clients rename one file to one new name, as workers claim a task. The daemon may not read its caller's
    /proc/PID/syscall, as under Ubuntu's default Yama setting, so nothing tells it that two look-ups belong to one rename."""
    if os.geteuid() == 0:
        lab.launcher = ["setpriv", "--bounding-set=-sys_ptrace"]
    far, near = lab.client("far", rtt="100ms"), lab.client("near")
    worker = far.start_plain(python("""import ctypes, os
PR_SET_DUMPABLE = 4
ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0), print("ready")
while True:
    turn = input()
    try: os.rename("task" + turn, "claimed" + turn), print(1)
    except FileNotFoundError: print(0)"""), stdin=subprocess.PIPE)
    assert worker.read_line() == "ready\n", worker.errors
    for turn in range(20):
        (near.mount / f"task{turn}").touch()
        time.sleep(0.15), worker.tell(f"{turn}\n"), time.sleep(0.03 * turn)
        winners = 0
        with contextlib.suppress(FileNotFoundError):
            os.rename(near.mount / f"task{turn}", near.mount / f"claimed{turn}")
            winners = 1
        winners += int(worker.read_line())
        assert winners == 1, f"{winners} winners in turn {turn}"


def test_a_flock_is_free_once_its_holder_has_ended(lab):
    """The kernel does not wait for the last close, which is where the daemon frees a flock."""
    far, near = lab.client("far", rtt="600ms"), lab.client("near")
    near.plain(": >lock")
    for way in far.run, far.plain:
        way("flock lock true")
        assert near.plain("flock -n lock echo free || echo busy").output == "free\n", way.__name__


@pytest.mark.unsanitized
def test_a_flock_is_free_on_its_own_mount_though_the_daemon_hears_late_of_the_last_close(lab):
    hear_late_of_closes(lab)
    lab.client("client").plain(python("""import fcntl
for _ in range(2):
    with open("lock", "w") as file: fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)"""))
    assert "held up" in lab.logs()["client"]


@pytest.mark.parametrize("lock", ["fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)",
                                  'fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqq", fcntl.F_WRLCK, 0, 0, 0, 0))'])
def test_a_lock_of_an_open_file_is_free_after_its_last_close_and_not_before(lab, lock):
    far, near = lab.client("far", rtt="300ms"), lab.client("near")
    take = f"""import fcntl, os, struct
file = os.open("lock", os.O_RDWR | os.O_CREAT); {lock}"""
    holder = far.start_plain(python(take + """
for one in os.dup(file), file: os.close(one), print(), input()"""), stdin=subprocess.PIPE)
    for status in 1, 0:
        holder.read_line()
        near.run(python(take), status=status)
        holder.tell()
    holder.finish()


def test_a_waiting_run_answers_for_a_lost_store_to_a_mapping_and_for_nobody_elses(lab):
    client = lab.client("client", settings=["patience = '2s'"])
    writer = client.start(python("""import mmap, os
file = os.open("file", os.O_RDWR | os.O_CREAT)
os.write(file, b"old"), os.fsync(file)
view = mmap.mmap(file, 0)
print(view[:]), input(), view.write(b"new"), os._exit(0)"""), "--wait", stdin=subprocess.PIPE)
    bystander = client.start("echo; read -r _", "--wait", stdin=subprocess.PIPE)
    writer.read_line(), bystander.read_line()
    lab.server(1, "kill")
    writer.tell()
    assert "was saved" in writer.finish(125).errors
    bystander.tell(), bystander.finish()


@pytest.mark.lab(settings=['orphan_grace = "3s"', 'sweep_every = "300ms"'])
def test_a_removed_file_lasts_while_a_stopped_child_maps_it_or_has_it_open_and_no_longer(lab):
    client, colleague = lab.client("client"), lab.client("colleague")
    colleague.plain("echo rotated >log; echo done >closed; head -c 4096 /dev/zero >mapped")
    numbers = {name: (colleague.mount / name).stat().st_ino for name in ("log", "closed", "mapped")}
    job = client.start(python("""import ctypes, os, signal
log, closed, mapped = (os.open(name, os.O_RDWR) for name in ("log", "closed", "mapped"))
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
view = libc.mmap(None, 4096, 3, 1, mapped, 0)
os.close(mapped)
if not (child := os.fork()):
    os.close(closed), os.kill(os.getpid(), signal.SIGSTOP)
    os.write(log, b"R"), os.fsync(log), print(os.pread(log, 7, 0).decode()), os._exit(0)
os.waitpid(child, os.WUNTRACED), os.close(log), os.close(closed), print(), input()
os.kill(child, signal.SIGCONT), os.wait()"""), stdin=subprocess.PIPE)
    job.read_line()
    colleague.plain("rm log closed mapped")
    time.sleep(10)
    assert [name for name, number in numbers.items() if os.path.exists(colleague.mount / f".ahead-inodes/{number}")] == ["log", "mapped"]
    job.tell()
    assert job.finish().output == "Rotated\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")
@pytest.mark.lab(settings=['orphan_grace = "2s"', 'sweep_every = "300ms"'])
@pytest.mark.parametrize("then", ["pass", "if os.fork(): os.close(file), os.wait(), os._exit(0)"])
def test_a_removed_file_lasts_while_an_undumpable_process_has_it_open(lab, then):
    """Unless the supervisor is root's, it cannot read the tables of such a process."""
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    assert Login(lab.shared_host("farm"), ALICE).run(python(f"""import ctypes, os, time
ctypes.CDLL(None).prctl(4, 0)  # PR_SET_DUMPABLE
file = os.open("scratch", os.O_RDWR | os.O_CREAT)
os.unlink("scratch"), os.write(file, b"early "), os.fsync(file)
{then}
time.sleep(8)
os.write(file, b"late"), os.fsync(file), print(os.pread(file, 99, 0).decode())""")).output == "early late\n"


@pytest.mark.parametrize("protection", ["mmap.PROT_READ", "mmap.PROT_READ | mmap.PROT_WRITE"])
@pytest.mark.parametrize("lock", ['subprocess.run(["flock", str(shared)], pass_fds=[shared])', "fcntl.flock(local, fcntl.LOCK_EX)",
                                  "fcntl.flock(shared, fcntl.LOCK_EX)"])
def test_any_lock_in_a_job_brings_its_mappings_up_to_date(lab, lock, protection):
    """The lock is on another file, and may be a child's or on local disk. The job's client has not heard of the colleague's write."""
    client, colleague = lab.client("client", rtt="300ms"), lab.client("colleague")
    colleague.plain("printf old >data; : >lock")
    job = client.start(python(f"""import fcntl, mmap, os, subprocess
shared, local = os.open("lock", 0), os.open("{lab.scratch}/lock", os.O_RDWR | os.O_CREAT)
view = mmap.mmap(os.open("data", os.O_RDWR), 0, prot={protection})
print(view[:].decode()), input()
{lock}
print(view[:].decode())"""), stdin=subprocess.PIPE)
    assert job.read_line() == "old\n"
    colleague.plain("printf new | dd of=data conv=notrunc status=none")
    job.tell()
    assert job.finish().output == "new\n"
