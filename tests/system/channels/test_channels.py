"""Pipes, FIFOs and sockets: between a job's own processes, and where they meet the outside."""
import errno
import os
import socket
import subprocess
import time

import pytest
from harness import PROGRAMS, PYTHON, eventually, local
from harness.rigs.outsider import outsiders_answer
from harness.stale import NEW, OLD, PAUSE, Stale, await_rest

CHANNELS = f"{PYTHON} -u {PROGRAMS}/channels.py"


@pytest.mark.parametrize("mode, chaos", [("ahead", "0"), ("own", "0"), ("own", "20"), ("real", "0"), ("real", "20")])
def test_they_act_as_the_kernels_do(lab, mode, chaos):
    (lab.scratch / "tmp").mkdir()
    expected = local(f"TMPDIR=$PWD/tmp {CHANNELS} {mode}", lab.scratch, timeout=50).output
    never_waits = mode == "ahead"
    job = lab.client("client", "100ms" if never_waits else "2ms").run(f"{CHANNELS} {mode}", "--chaos", chaos, timeout=50)
    assert job.output == expected
    if never_waits:
        assert not {"a pipe that the kernel must know", "opening a FIFO or device", "splice"} & set(job.stats["waits"])


# Each gives `send` and `receive`, for two processes.
TALK = """
def send(data): near.connect(listener.getsockname()); near.send(data); near.shutdown(socket.SHUT_WR)
def receive(): return listener.accept()[0].makefile("rb").read()"""
KINDS = {
    "fifo": """os.mkfifo(path := os.environ["TMPDIR"] + "/fifo")
def send(data): os.write(os.open(path, os.O_WRONLY), data)
def receive(): return open(path, "rb").read()""",
    "unix": """listener = socket.socket(socket.AF_UNIX); listener.bind(os.environ["TMPDIR"] + "/socket"); listener.listen()"""
            + TALK.replace("near.connect", "near = socket.socket(socket.AF_UNIX); near.connect"),
    "tcp": """listener = socket.create_server(("127.0.0.1", 0))""" + TALK.replace("near.connect", "near = socket.socket(); near.connect"),
    "messages": """near, far = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
send, receive = near.send, lambda: far.recv(99)""",
    "terminal": """master, slave = os.openpty()
def send(data): os.write(slave, data)
def receive(): return os.read(master, 99).replace(b"\\r", b"")""",
    "splice": """out, into = os.pipe(); second = os.pipe()
def send(data): os.splice(os.open("header", 0), into, 99)
def receive(): return os.read(second[0], os.splice(out, second[1], 99))""",
}


@pytest.mark.parametrize("kind", KINDS)
def test_a_wrong_guess_goes_no_further_through_a_channel(lab, kind):
    """The receiver has guessed nothing, and passes on what it hears to a witness on local disk."""
    witness = lab.scratch / "witness"
    witness.touch()
    stale = Stale(lab, f"""{PYTHON} -uc 'import os, socket
{KINDS[kind]}
witness = os.open("{witness}", os.O_WRONLY | os.O_APPEND); print("ready"); input()
if os.fork() == 0: send(open("header", "rb").read()); os._exit(0)
os.write(witness, receive()); open("heard", "w").close(); os.wait()'""")
    assert witness.read_text() == ""
    assert not {"a pipe that the kernel must know", "opening a FIFO or device", "splice"} & set(stale.heal().stats["waits"])
    assert witness.read_text() == f"{NEW}\n"
    # A Unix connection is the kernel's, so the sender waits, and the receiver has nothing to take back.
    rolled_back = stale.job.stats["processes_rolled_back"]
    assert rolled_back == 1 if kind == "unix" else rolled_back >= 2


def test_a_connection_that_came_of_a_wrong_guess_is_never_accepted(lab):
    stale = Stale(lab, f"""{PYTHON} -uc 'import os, socket
listener = socket.create_server(("127.0.0.1", 0)); print("ready"); input()
if os.fork() == 0:
    for word in [b"wrong"] * ("{OLD}" in open("header").read()) + [b"right"]:
        socket.create_connection(listener.getsockname()).send(word)
    os._exit(0)
print(listener.accept()[0].recv(9)); os.wait(); listener.setblocking(False)
try: listener.accept()
except BlockingIOError: print("no more")'""")
    assert stale.heal().output == "b'right'\nno more\n"


def test_the_leader_of_a_session_goes_back_and_keeps_its_terminal(lab):
    stale = Stale(lab, f"""{PAUSE}; script -qec 'v=$(<header); echo $v >/dev/tty; touch $v; exit 3' /dev/null </dev/null || echo $?""",
                  env={"SHELL": "/bin/bash"})
    assert stale.heal().output.split() == [NEW, "3"] and not (stale.centre.mount / OLD).exists()
    assert "a process that cannot be checkpointed" not in stale.job.stats["waits"]


def test_a_session_that_a_wrong_guess_started_leaves_its_terminal_to_the_next(lab):
    stale = Stale(lab, f"""{PYTHON} -uc 'import os, time
master, slave = os.openpty(); print("ready"); input(); value = open("header").read()
if os.fork() == 0: os.login_tty(slave); open("/dev/tty", "w").write(value); time.sleep(600 * ("{OLD}" in value)); os._exit(0)
print(os.read(master, 99).decode().strip(), os.wait()[1])'""")
    assert stale.heal().output == f"{NEW} 0\n"


def test_the_foreground_group_goes_back_with_a_wrong_guess(lab):
    stale = Stale(lab, f"""{PYTHON} -uc 'import os, signal, time
print("ready"); input(); leader, master = os.forkpty()
if leader: print(os.read(master, 99).decode().strip()); os.wait(); os._exit(0)
signal.signal(signal.SIGTTOU, signal.SIG_IGN)
if "{OLD}" in open("header").read():
    if os.fork() == 0: os.setpgid(0, 0); os.tcsetpgrp(0, os.getpid())
    time.sleep(600)
os.write(1, b"%r" % (os.tcgetpgrp(0) == os.getpid()))'""")
    job = stale.heal()
    assert job.output == "True\n" and "changing the process group" not in job.stats["waits"]


def test_an_outsider_cannot_tell_that_a_wrong_guess_opened_a_fifo(lab):
    stale = Stale(lab, f"""mkfifo $TMPDIR/fifo; echo $TMPDIR/fifo >{lab.scratch}/path; {PAUSE}
        if [ $(<header) = {OLD} ]; then exec 3<>$TMPDIR/fifo; echo wrong >&3; fi; read || :""")
    with pytest.raises(OSError) as refusal:
        outsiders_answer(stale.office, lambda: os.open((lab.scratch / "path").read_text().strip(), os.O_WRONLY | os.O_NONBLOCK))
    assert refusal.value.errno == errno.ENXIO
    stale.heal()


MEETINGS = {
    "the job reads": ("cat $fifo", "echo word >$fifo"),
    "the job writes": ("echo word >$fifo", "cat $fifo"),
    "the job reads both ends": ("read line <&3; echo $line", "echo word >$fifo"),
    "the job has written to both ends": ("read", "head -n 1 $fifo"),
}


@pytest.mark.parametrize("folder", ["$TMPDIR", "$PWD"])
@pytest.mark.parametrize("meeting", MEETINGS)
def test_an_outsider_reaches_a_fifo_of_the_jobs(lab, meeting, folder):
    inside, outside = MEETINGS[meeting]
    before = ("exec 3<>$fifo;" if "both" in meeting else "") + ("echo word >&3;" if "written" in meeting else "")
    job = lab.client("client", "40ms").start(f"fifo={folder}/fifo; mkfifo $fifo; {before} echo $fifo; {inside}",
                                             stdin=subprocess.PIPE)
    outsider = local(outside, env={"fifo": job.read_line().strip()}, timeout=30)
    job.tell() if inside == "read" else None
    assert job.finish(timeout=30).output + outsider.output == "word\n"


def test_outsiders_and_the_jobs_own_processes_share_a_listener(lab):
    job = lab.client("client", "40ms").start(f"""{PYTHON} -uc 'import os, socket
listener = socket.create_server(("127.0.0.1", 0)); address = listener.getsockname()
for turn in range(3):
    open("guess", "w").close()
    if turn == 1: print(address[1])
    else: socket.create_connection(address).send(b"own")
    print(listener.accept()[0].recv(9))'""")
    assert job.read_line() == "b'own'\n"
    with socket.create_connection(("127.0.0.1", int(job.read_line()))) as outsider:
        outsider.send(b"outsider")
    assert job.finish().output == "b'outsider'\nb'own'\n"


@pytest.mark.parametrize("ending", ["peer.close()", "os._exit(0)"])
def test_a_peer_sees_the_end_of_a_stream_before_a_later_flag_is_saved(lab, ending):
    office = lab.client("office", "300ms")
    office.run("ls")
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"{lab.scratch}/socket"), listener.listen()
        job = office.start(f"""{PYTHON} -c 'import os, socket
if os.fork() == 0:
    peer = socket.socket(socket.AF_UNIX); peer.connect("{lab.scratch}/socket")
    os.path.exists("guess"); {ending}; os._exit(0)
os.wait(); open("later-flag", "w").close()'""")
        with listener.accept()[0] as peer:
            eventually(lambda: lab.on_server_disk("later-flag"))
            assert peer.recv(1, socket.MSG_DONTWAIT) == b""
    job.finish()


def test_children_that_start_programs_leave_an_epoll_set_to_their_parent(lab):
    """As in `go build`, they have the set too, and close or replace its members. A forked child that keeps the set waits for that."""
    (lab.scratch / "spawner.py").write_text("""import os, select
watcher, (out, into) = select.epoll(), os.pipe()
watcher.register(out); open("guess", "w").close(); os.mkfifo(gate := os.environ["TMPDIR"] + "/gate")
actions = [(os.POSIX_SPAWN_DUP2, 0, out), (os.POSIX_SPAWN_OPEN, 0, gate, os.O_RDONLY, 0)]
if os.fork() == 0: watcher.close(); os.close(out); os.open(gate, os.O_WRONLY); os._exit(0)
os.posix_spawn("/bin/true", ["true"], {}, file_actions=actions); os.wait(); os.wait()
open("guess", "w").close(); os.write(into, b"x"); print(len(watcher.poll(60)))""")
    job = lab.client("client", "100ms").run(f"{PYTHON} {lab.scratch}/spawner.py")
    assert job.output == "1\n" and not {"epoll", "a pipe that the kernel must know"} & set(job.stats["waits"])


def test_a_reader_gets_no_end_of_file_from_a_writer_that_was_rolled_back(lab):
    """The child's open of the FIFO follows a creation on local disk that an outsider wins, so it is undone after the
    supervisor has opened the real FIFO in its stead. The parent must go on waiting for the child's second open."""
    client, lock = lab.client("client"), lab.scratch / "lock"
    client.run(": >old; ls -l")
    job = client.start(f"""{PYTHON} -uc 'import os, time
os.mkfifo(fifo := os.environ["TMPDIR"] + "/fifo")
if os.fork(): print(repr(open(fifo).read())), os.wait(), os._exit(0)
time.sleep(0.2), print("ready"), input(), os.stat("old")
try: os.mkdir("{lock}")
except FileExistsError: time.sleep(0.5)
writer = os.open(fifo, os.O_WRONLY)
input(), os.write(writer, b"word")'""", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    client.link("--cut"), job.tell(), await_rest(job)
    lock.mkdir()
    client.link("--heal"), time.sleep(1), job.tell()
    assert job.finish(timeout=20).output == "'word'\n"
