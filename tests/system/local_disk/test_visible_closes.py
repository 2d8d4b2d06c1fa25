"""Outsiders must not notice a close before the writes that came before it are saved, even if they took no checkpoint."""
import os
import signal
import socket
import subprocess
import time

import pytest
from harness import BIN
from harness.rigs.outsider import python

GETTING = {
    "own": "fd = os.open(LOCK, os.O_RDWR)",
    "inherited": "fd = 9",
    "shared_with_a_plain_program": 'fd = os.open(LOCK, os.O_RDWR); subprocess.run(["setpriv", "true"], pass_fds=[fd])',
}
HEAD = 'import fcntl, os, subprocess, sys, time; LOCK = os.environ["LOCK"]'


@pytest.mark.parametrize("end", ["close", "exit", "dup2", "raise"])
@pytest.mark.parametrize("way", GETTING)
def test_a_lock_that_ends_with_its_descriptor_ends_after_the_writes_under_it(lab, way, end):
    office, centre = lab.client("office", "200ms"), lab.client("centre")
    lock = {"LOCK": lab.scratch / "lock"}
    centre.plain(": >data; : >$LOCK", env=lock)
    ending = {"close": "os.close(fd); time.sleep(2)", "exit": "os._exit(0)", "dup2": "os.dup2(0, fd); time.sleep(2)",
              "raise": "os.kill(os.getpid(), 15)"}[end]
    holder = python(f"""{HEAD}; {GETTING[way]}
fcntl.lockf(fd, fcntl.LOCK_EX); data = os.open("data", os.O_WRONLY); print("ready"); sys.stdin.readline()
[os.write(data, b"%d" % n) for n in range(5)]; os.close(data); {ending}""")
    job = office.start_plain(f'{BIN}/ahead run -- bash -c "$HOLDER; sleep 1" {"9<>$LOCK" * (way == "inherited")}',
                             env=lock | {"HOLDER": holder}, stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    waiter = centre.start_plain(python(f"""{HEAD}
lock = open(LOCK, "r+"); print("waiting"); fcntl.lockf(lock, fcntl.LOCK_EX); print(open("data").read())"""), env=lock)
    waiter.read_line()
    job.tell()
    job.finish()
    assert waiter.finish().output == "01234\n"


@pytest.mark.parametrize("ending", ["peer.close()", "os._exit(0)", 'os.execlp("sleep", "sleep", "1")', "os.closerange(3, 99)"])
def test_a_peer_sees_the_end_after_the_writes_of_a_process_that_cannot_be_checkpointed(lab, ending):
    office, centre = lab.client("office", "300ms"), lab.client("centre")
    centre.plain(": >data")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        job = office.start(python(f"""import ctypes, os, socket, time
assert ctypes.CDLL(None).mlock(locked := bytes(2**21), 2**21) == 0
peer, data = socket.create_connection({listener.getsockname()}), os.open("data", os.O_WRONLY)
peer.recv(1), [os.write(data, b"%d" % n) for n in range(5)], os.fsync(data), {ending}, time.sleep(1)""".replace("'", '"')))
        with listener.accept()[0] as peer:
            peer.send(b"x"), peer.recv(1)
    assert (centre.mount / "data").read_text() == "01234"
    job.finish()


CHANGES = {
    "writes": '[os.write(data, b"%d" % n) for n in range(5)], os.close(data)',
    "a write": 'os.write(data, b"01234")',
    "a truncation": 'os.open("data", os.O_WRONLY | os.O_TRUNC)',
    "a rename": 'os.rename("new", "data")',
    "a creation": 'os.open("flag", os.O_WRONLY | os.O_CREAT)',
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("way", GETTING)
def test_nothing_is_saved_for_a_killed_process_once_its_lock_has_passed_on(lab, way, change):
    """Its link is cut while it makes the change and is killed. The next holder's work must stand."""
    office, centre = lab.client("office"), lab.client("centre")
    lock = {"LOCK": lab.scratch / "lock"}
    centre.plain("echo old >data; echo new >new; : >$LOCK", env=lock)
    holder = python(f"""{HEAD}; {GETTING[way]}
fcntl.lockf(fd, fcntl.LOCK_EX); data = os.open("data", os.O_WRONLY); os.listdir("."); os.write(data, b"o"); os.fsync(data)
print(os.getpid()); sys.stdin.readline(); {CHANGES[change]}; time.sleep(100)""")
    job = office.start_plain(f'{BIN}/ahead run -- bash -c "$HOLDER; true" {"9<>$LOCK" * (way == "inherited")}',
                             env=lock | {"HOLDER": holder}, stdin=subprocess.PIPE)
    pid = int(job.read_line())
    waiter = centre.start_plain(python(f"""{HEAD}
lock = open(LOCK, "r+"); print("waiting"); fcntl.lockf(lock, fcntl.LOCK_EX); open("data", "w").write("theirs")
print(sorted(os.listdir(".")))"""), env=lock)
    waiter.read_line()
    office.link("--cut"), job.tell(), time.sleep(0.3)
    os.kill(pid, signal.SIGKILL), time.sleep(0.5)
    office.link("--heal"), job.finish(), waiter.finish()
    assert (centre.mount / "data").read_text() == "theirs" and waiter.output == f"{sorted(os.listdir(centre.mount))}\n"


def test_a_process_whose_lock_is_the_kernels_can_write_a_file_that_it_has_made_read_only(lab):
    office = lab.client("office")
    holder = python("""import fcntl, os
fcntl.lockf(9, fcntl.LOCK_EX); data = os.open("data", os.O_RDWR | os.O_CREAT, 0o444); os.write(data, b"one ")
os.fchmod(data, 0), os.unlink("data"), os.write(data, b"two"), print(os.pread(data, 9, 0), os.fstat(data).st_size)""")
    job = office.plain(f'{BIN}/ahead run -- bash -c "$HOLDER" 9<>{lab.scratch}/lock', env={"HOLDER": holder})
    assert job.output == "b'one two' 7\n"
