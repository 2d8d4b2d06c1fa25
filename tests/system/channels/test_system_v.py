"""System V messages within a job, and the locks around them: see runtime/syscalls/messages.h and semaphores.h."""
import ctypes
import os
import shlex
import signal
import struct
import subprocess
import time

import pytest
from harness import PYTHON, eventually, local
from harness.stale import NEW, OLD, Stale, await_rest

UNDO, NOWAIT, GETVAL, SETVAL, GETNCNT = 0x1000, 0o4000, 12, 16, 14
# call() is one of fakeroot's: under the lock, a request and its reply. The daemon counts the requests.
START = f"""import atexit, ctypes, os, signal, struct, sys, time
libc = ctypes.CDLL(None, use_errno=True); first = os.getpid()
def checked(result): return -ctypes.get_errno() if result < 0 else result
requests, replies, lock = libc.msgget(0, 0o600), libc.msgget(0, 0o600), libc.semget(0, 1, 0o600)
libc.semctl(lock, 0, {SETVAL}, 1)
def remove(): os.getpid() == first and (libc.msgctl(requests, 0, 0), libc.msgctl(replies, 0, 0), libc.semctl(lock, 0, 0))
atexit.register(remove)
def send(queue, text, kind=1): return checked(libc.msgsnd(queue, struct.pack("l", kind) + text, len(text), 0))
def receive(queue, kind=0, flags=0, room=99):
    size = checked(libc.msgrcv(queue, buffer := ctypes.create_string_buffer(200), room, ctypes.c_long(kind), flags))
    return size if size < 0 else buffer.raw[8:8 + size]
def step(by): assert libc.semop(lock, struct.pack("Hhh", 0, by, {UNDO}), 1) == 0
def call(text): return step(-1), send(requests, text), (reply := receive(replies)), step(1), reply
def fork(work):
    if pid := os.fork(): return pid
    work(), sys.stdout.flush(), os._exit(0)
def serve(also=lambda text: None):
    count = 0
    while type(text := receive(requests)) is bytes: count += 1; also(text), send(replies, b"%d %s" % (count, text))
"""
libc = ctypes.CDLL(None)


def python(program):
    return f"exec {PYTHON} -uc {shlex.quote(START + program)}"


def step(lock, by, flags=0):
    return libc.semop(lock, struct.pack("Hhh", 0, by, flags), 1) == 0


def call(requests, replies, lock, text):
    step(lock, -1), libc.msgsnd(requests, struct.pack("l", 1) + text, len(text), 0)
    size = libc.msgrcv(replies, buffer := ctypes.create_string_buffer(200), 99, ctypes.c_long(0), 0)
    return step(lock, 1) and buffer.raw[8:8 + size]


def test_calls_to_a_daemon_go_ahead_with_the_link_cut_and_are_undone(lab):
    """P361. The daemon must not count the calls of the wrong guess, and an outsider must find nothing of them."""
    numbers = lab.scratch / "numbers"
    stale = Stale(lab, python(f"""fork(serve), open("{numbers}", "w").write(f"{{requests}} {{lock}}"), print("ready"), input()
word = open("header", "rb").read().strip()
for turn in range(30): os.mkdir(call(word)[-1])
if word == b"{OLD}":
    step(-1), send(requests, word)
    while True: pass
print(call(b"last")[-1], len(os.listdir()))"""), spinning=1)
    requests, lock = map(int, numbers.read_text().split())
    assert libc.semctl(lock, 0, GETVAL) == 1 and libc.msgrcv(requests, bytes(200), 99, ctypes.c_long(0), NOWAIT) == -1
    assert stale.heal().output == "b'31 last' 33\n"
    assert (stale.centre.mount / f"30 {NEW}").is_dir()


@pytest.mark.parametrize("chaos", ["0", "20"])
@pytest.mark.parametrize("daemon", ["None", "os.utime('.')"], ids=["only answers", "writes too"])
def test_each_caller_gets_its_own_reply(lab, chaos, daemon):
    job = lab.client("client", "5ms").run(python(f"""fork(lambda: serve(lambda text: {daemon}))
def ask(name):
    for turn in range(30):
        count, text = call(asked := b"%d-%d" % (name, turn))[-1].split()
        assert text == asked
        os.mkdir(count)
print([os.waitpid(pid, 0)[1] for pid in [fork(lambda: ask(name)) for name in range(3)]])
print(sorted(map(int, os.listdir())) == list(range(1, 91)), libc.semctl(lock, 0, {GETVAL}))"""), "--chaos", chaos, timeout=120)
    assert job.output == "[0, 0, 0]\nTrue 1\n"


def test_an_outsider_shares_the_daemon_and_the_lock(lab):
    job = lab.client("client", "5ms").start(python("""fork(serve), call(b"first"), print(requests, replies, lock)
print(all([os.utime("."), call(b"inside")[-1].endswith(b"inside")][1] for turn in range(100))), input()
print(call(b"last")[-1])"""), stdin=subprocess.PIPE)
    numbers = list(map(int, job.read_line().split()))
    assert all(call(*numbers, b"outside").endswith(b"outside") for _ in range(100))
    assert job.read_line() == "True\n"
    job.tell()
    assert job.finish().output.endswith("b'202 last'\n")


@pytest.mark.parametrize("who", ["step(-1), print('held'), input(), step(1)",
                                 "fork(lambda: serve(lambda text: (print('held'), input()))), call(b'ask')"],
                         ids=["its holder", "the daemon"])
def test_a_lock_under_which_anything_else_is_done_keeps_an_outsider_out(lab, who):
    """P361."""
    job = lab.client("client", "5ms").start(python(f"""print(lock), os.mkdir("first"), {who}
print("free"), time.sleep(99)"""), stdin=subprocess.PIPE)
    lock = int(job.read_line())
    assert job.read_line() == "held\n" and not step(lock, -1, NOWAIT)
    job.tell()
    assert job.read_line() == "free\n" and step(lock, -1, NOWAIT)
    os.kill(job.process.pid, 2), job.finish(None)


def test_a_job_waits_for_an_outsider_who_has_the_lock(lab):
    job = lab.client("client", "5ms").start(python("fork(serve), call(b'one'), print(lock), input(), print(call(b'two')[-1])"),
                                            stdin=subprocess.PIPE)
    lock = int(job.read_line())
    assert step(lock, -1)
    job.tell(), eventually(lambda: libc.semctl(lock, 0, GETNCNT) == 1), step(lock, 1)
    assert job.finish().output.endswith("b'2 two'\n")


def test_a_message_that_nobody_in_the_job_takes_reaches_an_outsider_only_if_it_is_true(lab):
    numbers = lab.scratch / "numbers"
    stale = Stale(lab, python(f"""open("{numbers}", "w").write(str(requests)), print("ready"), input()
send(requests, open("header", "rb").read().strip()), receive(replies, flags={NOWAIT}), atexit.unregister(remove)
libc.msgctl(replies, 0, 0), libc.semctl(lock, 0, 0)"""))
    queue, buffer = int(numbers.read_text()), ctypes.create_string_buffer(200)
    try:
        await_rest(stale.job), stale.heal()
        taken = [libc.msgrcv(queue, buffer, 99, ctypes.c_long(0), NOWAIT) for _ in range(2)]
        assert taken == [len(NEW), -1] and buffer.raw[8:8 + len(NEW)].decode() == NEW
    finally:
        libc.msgctl(queue, 0, 0)


@pytest.mark.parametrize("sends", ["send(requests, b'word')", "step(-1), send(requests, b'word'), step(1)"],
                         ids=["bare", "under the lock"])
def test_a_sender_does_not_go_back_with_a_receiver_that_has_guessed_wrong(lab, sends):
    """P5."""
    stale = Stale(lab, python(f"""taken, tells = os.pipe()
def receiver(): print("ready"), input(), print(open("header").read().strip(), receive(requests))
def sender(): os.read(taken, 1), {sends}
signal.signal(signal.SIGUSR1, lambda *_: os.write(tells, b"."))
children = [fork(receiver), fork(sender)]; open("{lab.scratch}/pid", "w").write(str(os.getpid()))
print([os.waitpid(child, 0)[1] for child in reversed(children)])"""))
    os.kill(int((lab.scratch / "pid").read_text()), signal.SIGUSR1), await_rest(stale.job)
    job = stale.heal()
    assert job.output == f"{NEW} b'word'\n[0, 0]\n" and job.stats["processes_rolled_back"] == 1


def test_a_request_that_a_wrong_guess_took_reaches_an_outsider_who_serves_it_instead(lab):
    stale = Stale(lab, python(f"""taken, tells = os.pipe()
def receiver(): print("ready"), input(), "{OLD}" in open("header").read() and receive(requests)
def caller(): os.read(taken, 1), print(call(b"word")[-1])
signal.signal(signal.SIGUSR1, lambda *_: os.write(tells, b"."))
children = [fork(receiver), fork(caller)]; open("{lab.scratch}/numbers", "w").write(f"{{os.getpid()}} {{requests}} {{replies}}")
print([os.waitpid(child, 0)[1] for child in children])"""))
    pid, requests, replies = map(int, (lab.scratch / "numbers").read_text().split())
    os.kill(pid, signal.SIGUSR1), await_rest(stale.job), stale.office.link("--heal")
    eventually(lambda: libc.msgrcv(requests, bytes(200), 99, ctypes.c_long(0), NOWAIT) == 4)
    libc.msgsnd(replies, struct.pack("l", 1) + b"served", 6, 0)
    assert stale.heal().output == "b'served'\n[0, 0]\n"


def test_a_signal_does_not_hold_up_such_a_request(lab):
    """It comes while the caller waits for its own guess, before it takes the real lock and sends the request again."""
    stale = Stale(lab, python(f"""taken, tells = os.pipe()
def receiver(): print("ready"), input(), "{OLD}" in open("header").read() and receive(requests)
def caller(): os.read(taken, 1), step(-1), send(requests, b"word"), os.mkdir("sent"), step(1)
signal.signal(signal.SIGUSR1, lambda *_: os.write(tells, b".")), signal.signal(signal.SIGUSR2, lambda *_: None)
children = [fork(receiver), fork(caller)]; open("{lab.scratch}/pids", "w").write(f"{{os.getpid()}} {{children[1]}}")
print([os.waitpid(child, 0)[1] for child in children], receive(requests))"""))
    parent, caller = map(int, (lab.scratch / "pids").read_text().split())
    os.kill(parent, signal.SIGUSR1), await_rest(stale.job), os.kill(caller, signal.SIGUSR2)
    assert stale.heal().output == "[0, 0] b'word'\n"


@pytest.mark.parametrize("use", ["step(-1), step(1)", f"libc.semctl(lock, 0, {GETVAL})"], ids=["takes it", "looks at it"])
def test_a_process_with_threads_uses_the_lock_while_its_holder_waits_for_the_link(lab, use):
    """It cannot elide the lock, and must not count as an outsider who has got in between."""
    stale = Stale(lab, python(f"""import threading
def sibling():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    threading.Thread(target=threading.Event().wait, daemon=True).start()
    open("{lab.scratch}/pid", "w").write(str(os.getpid())), print("ready"), signal.sigwait([signal.SIGUSR1]), {use}
fork(lambda: serve(lambda text: os.mkdir("served")))
child = fork(sibling); input(), open("header").read(), print(call(b"word")[-1], os.waitpid(child, 0)[1])"""), change=":")
    os.kill(int((lab.scratch / "pid").read_text()), signal.SIGUSR1)
    time.sleep(0.6)  # to outlast kPatienceWithSection
    stale.office.link("--heal")
    assert stale.job.finish().output == "b'1 word' 0\n"


@pytest.mark.known_bug("ipc1")
def test_an_outsider_sees_who_has_last_sent_a_message(lab):
    job = lab.client("client", "20ms").start(python("""fork(serve), call(b"word"), print(requests, os.getpid()), input()"""),
                                             stdin=subprocess.PIPE)
    requests, pid = map(int, job.read_line().split())
    libc.msgctl(requests, 2, status := ctypes.create_string_buffer(120))
    job.tell(), job.finish()
    assert struct.unpack_from("i", status, 96) == (pid,)


@pytest.mark.known_bug("ipc2")
def test_a_first_outsider_may_take_the_lock_while_a_daemon_is_about_to_write_under_it(lab):
    """The daemon has the request, and its write must wait for the real lock, which waits for the link."""
    stale = Stale(lab, python(f"""fork(lambda: serve(lambda text: os.mkdir("served")))
open("{lab.scratch}/lock", "w").write(str(lock)), print("ready"), input(), open("calm").read(), print(call(b"word")[-1])"""))
    lock = int((lab.scratch / "lock").read_text())
    try:
        step(lock, -1, NOWAIT) and step(lock, 1)
        stale.office.link("--heal")
        assert stale.job.finish(None).output == "b'1 word'\n"
    finally:
        libc.semctl(lock, 0, 0)


CASES = {
    "last users": """daemon = fork(serve); os.utime("."), call(b"word"); status = ctypes.create_string_buffer(120)
for queue, pids in [(requests, (first, daemon)), (replies, (daemon, first))]:
    libc.msgctl(queue, 2, status)
    print(struct.unpack_from("2i", status, 96) == pids, [time.time() - at < 30 for at in struct.unpack_from("2l", status, 48)])
os.waitpid(child := fork(lambda: call(b"word")), 0), libc.semctl(lock, 0, 2, status)
print(libc.semctl(lock, 0, 11) == child, time.time() - struct.unpack_from("l", status, 48)[0] < 30)
libc.semctl(lock, 0, 16, 1), print(libc.semctl(lock, 0, 11) == first)""",
    "types": """def take(): print([receive(requests, kind, flags) for kind, flags in [(2, 0), (-5, 0), (3, 0o20000), (0, 0)]])
child = fork(take)
for kind in [2, 9, 4, 7]: os.utime("."), send(requests, b"%d" % kind, kind)
os.waitpid(child, 0)""",
    "too long": """child = fork(lambda: print(receive(requests, room=2), receive(requests, flags=0o10000, room=2)))
os.utime("."), send(requests, b"long"), os.waitpid(child, 0), print(send(requests, b"", 0), send(requests, bytes(99999)))""",
    "to itself": """for turn in range(9): os.utime("."), send(requests, b"%d" % turn), print(receive(requests))
print(receive(requests, flags=0o4000))""",
    "signal": """signal.signal(signal.SIGALRM, lambda *_: None), signal.siginterrupt(signal.SIGALRM, False)
signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05), print(receive(requests)), signal.setitimer(signal.ITIMER_REAL, 0)""",
    "holder dies": """for end in [lambda: os._exit(0), lambda: os.kill(os.getpid(), 9)]:
    os.waitpid(fork(lambda: (os.utime("."), step(-1), end())), 0), step(-1), step(1), print(libc.semctl(lock, 0, 12))""",
    "holder computes": """told = []; signal.signal(signal.SIGUSR1, lambda *_: told.append(1))
def holder():
    step(-1), send(requests, b"word")
    while not told: pass
    step(1)
child = fork(holder); receive(requests), print(libc.semctl(lock, 0, 12)), os.kill(child, signal.SIGUSR1), print(os.wait()[1])""",
    "keys": """key = 0x41480000 + os.getpid(); os.utime(".")
print(checked(libc.msgget(key, 0)), (made := libc.msgget(key, 0o1600)) == libc.msgget(key, 0o1600) == libc.msgget(key, 0))
print(checked(libc.msgget(key, 0o3600)), libc.msgctl(made, 0, 0))""",
}


@pytest.mark.parametrize("case", CASES)
def test_the_answers_are_the_kernels(lab, case):
    script = python(CASES[case])
    assert lab.client("client", "20ms").run(script, timeout=60).output == local(script, lab.scratch).output


@pytest.mark.parametrize("kind", ["sysv", "tcp"])
@pytest.mark.parametrize("chaos", ["0", "10"])
def test_fakeroot_remembers_each_owner(lab, kind, chaos):
    script = "for i in $(seq 20); do echo $i >part; install -o $i part f$i; done; stat -c %u f? f?? | xargs"
    job = lab.client("client", "20ms").run(f"fakeroot-{kind} sh -ec {shlex.quote(script)}", "--chaos", chaos, timeout=120)
    assert job.output.split() == [str(number) for number in range(1, 21)]
