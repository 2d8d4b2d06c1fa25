"""Signals, kills and locks between a job and processes outside it."""
import contextlib
import os
import signal
import subprocess
import time

import pytest
from harness import PROGRAMS, PYTHON, Job, eventually, local
from harness.rigs.outsider import python, sigqueue
from harness.rigs.process import FAULTLESS, check_against_local_disk
from harness.stale import OLD, PAUSE, Stale, await_rest


def test_killing_one_process_from_outside_leaves_the_rest_of_the_job_alive(lab):
    """A shell starts `dd`, and somebody outside the job kills that `dd`, as the OOM killer or `kill -9` would. The shell sees
    status 137 and goes on, even if the victim held the job's lock."""
    client = lab.client("client")
    job = client.start("""while read -r _; do dd if=/dev/zero of=file bs=512 count=1000000 conv=notrunc status=none &
        echo $!; wait $! 2>/dev/null || echo $?; done""", stdin=subprocess.PIPE)
    for attempt in range(60):
        job.tell()
        pid = int(job.read_line())
        time.sleep(0.05)
        os.kill(pid, signal.SIGKILL)
        assert job.read_line() == "137\n", f"kill number {attempt + 1}: {job.errors}"
    job.finish()


@pytest.mark.parametrize("how", ["protect", "truncate"])
def test_a_buffer_that_goes_during_a_write_gives_efault(lab, how):
    """A program writes to the share from memory that becomes unreadable meanwhile: another thread protects it, or it is a
    mapping of a local file that an outsider truncates. It gets EFAULT or a short count, as on Linux."""
    local(f"gcc -O1 -pthread {PROGRAMS}/vanishing_buffer.c -o program; truncate -s 256K source", lab.scratch)
    if how == "truncate":
        lab.adopt(Job(python("""import os, time
file, end = os.open("source", os.O_RDWR), time.time() + 100
while time.time() < end: os.ftruncate(file, 0), os.ftruncate(file, 1 << 18), time.sleep(0.0002)"""), lab.scratch))
    script = f"{lab.scratch}/program {how} {lab.scratch}/source || echo status $?; echo the shell goes on"
    assert local(script, lab.scratch).output == "ok\nthe shell goes on\n"
    job = lab.client("client").run(script, status=None, timeout=90)
    assert job.output == "ok\nthe shell goes on\n", job.errors


@pytest.mark.parametrize("call", ["writev", "write_local", "write_pipe", "read", "readv", "read_hole", "read_pipe",
                                  "stat", "path", "getcwd", "poll", "getdents", "parts"])
def test_a_buffer_that_goes_during_any_transfer_gives_efault(lab, call):
    """The same for the other ways in which bytes are moved."""
    local(f"gcc -O1 -pthread {PROGRAMS}/vanishing_buffer.c -o program; truncate -s 256K source", lab.scratch)
    assert lab.client("client").run(f"{lab.scratch}/program protect {lab.scratch}/source {call}", timeout=200).output == "ok\n"


SOCKETS = "[end.detach() for end in socket.socketpair()]"


@pytest.mark.parametrize("ends, call", [
    ("os.pipe()", "poll(place, 1, -1)"), ("os.pipe()", "select(64, place, None, None, None)"),
    ("os.pipe()", "epoll_wait(epoll.fileno(), place, 1, -1)"), ("[os.eventfd(0)] * 2", "read(reader, place, 8)"),
    ("os.openpty()", "read(reader, place, 8)"),
    (SOCKETS, "recvmsg(reader, place, 0)"),
    pytest.param(SOCKETS, "sendmmsg(reader, place, 1, 0)", marks=pytest.mark.known_bug("lead2")),
], ids=["poll", "select", "epoll", "eventfd", "terminal", "recvmsg", "sendmmsg"])
def test_memory_that_goes_while_a_call_sleeps_gives_efault(lab, ends, call):
    script = python(f"""import ctypes, mmap, os, select, socket, struct, threading
libc, page, (reader, writer) = ctypes.CDLL(None, use_errno=True), mmap.mmap(-1, 4096, mmap.MAP_PRIVATE), {ends}
place, name = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(page))), "{call}".split("(")[0]
if name == "poll": page.write(struct.pack("ih", reader, select.POLLIN))
if name == "select": page.write(struct.pack("Q", 1 << reader))
if name == "epoll_wait": (epoll := select.epoll()).register(reader, select.EPOLLIN)
steady = ctypes.c_uint64()
if "msg" in name: page.write(struct.pack("10Q", 0, 0, place.value + 64, 1, 0, 0, 0, 0, ctypes.addressof(steady), 8))
while name == "sendmmsg" and libc.send(reader, place, 4096, socket.MSG_DONTWAIT) > 0: pass
(thread := threading.Thread(target=lambda: print(libc.{call}, ctypes.get_errno()))).start()
print("ready", flush=True), input(), libc.mprotect(place, 4096, 0), os.write(writer, bytes([10] * 8))
name == "sendmmsg" and os.read(writer, 1 << 22), thread.join()""")
    job = lab.client("client").start("exec " + script, stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    await_rest(job), job.tell()
    assert job.finish().output.endswith("-1 14\n")


@pytest.mark.parametrize("sender", ["os.kill(os.getpid(), signal.SIGUSR1)",
                                    "os.fork() or (os.kill(os.getppid(), signal.SIGUSR1), os._exit(0)), os.wait()"])
def test_an_outsiders_signal_survives_the_rollback_of_one_with_its_number(lab, sender):
    """A process blocks SIGUSR1. It or its child sends it that under a wrong guess, and an outsider then sends it too. The
    kernel would merge the two, and the rollback must not take back both."""
    stale = Stale(lab, python(f"""import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
open(os.environ["PID"], "w").write(str(os.getpid())), print("ready"), input()
if "{OLD}" in open("header").read(): {sender}
input(), print(signal.SIGUSR1 in signal.sigpending())"""), env={"PID": str(lab.scratch / "pid")})
    os.kill(int((lab.scratch / "pid").read_text()), signal.SIGUSR1)
    stale.job.tell()
    assert stale.heal().output == "True\n"


def test_a_deadlock_of_local_locks_with_an_outsider_is_reported(lab):
    """Two programs take two fcntl locks on a local file in opposite order. Linux gives one of them EDEADLK."""
    client = lab.client("client")
    text = """import errno, fcntl
file = open("%s", "a")
fcntl.lockf(file, fcntl.LOCK_EX, 1, %d), print("held"), input()
try: fcntl.lockf(file, fcntl.LOCK_EX, 1, %d), print("both")
except OSError as error: print(errno.errorcode[error.errno])"""
    for start in client.start_plain, client.start:
        pair = [lab.adopt(Job(python(text % (lab.scratch / "file", 0, 1)), "/", stdin=subprocess.PIPE)),
                start(python(text % (lab.scratch / "file", 1, 0)), stdin=subprocess.PIPE)]
        assert [one.read_line() for one in pair] == ["held\n"] * 2
        for one in pair:
            one.tell(), time.sleep(0.3)
        assert sorted(one.finish(timeout=20).output for one in pair) == ["EDEADLOCK\n", "both\n"]


RING = """import errno, fcntl, os, sys, time
own, wanted = (open(name, "a") for name in sys.argv[1:])
fcntl.lockf(own, fcntl.LOCK_EX), os.write(1, b"held\\n")  # print would write twice, and several share the pipe
while not os.access(sys.argv[1][:-1] + "go", 0): time.sleep(0.05)
try: fcntl.lockf(wanted, fcntl.LOCK_EX), print(end="both\\n")
except OSError as error: print(errno.errorcode[error.errno])"""


def start_ring(lab, jobs, outsiders):
    """In "ab", a process holds the file a and asks for the file b."""
    def script(pairs):
        return "".join(f"{python(RING)} {lab.scratch}/{own} {lab.scratch}/{wanted} | cat & " for own, wanted in pairs.split()) + "wait"

    client = lab.client("client")
    started = [client.start(script(pairs)) for pairs in jobs] + [lab.adopt(Job(script(pairs), "/")) for pairs in outsiders]
    for one, pairs in zip(started, jobs + outsiders):
        assert [one.read_line() for _ in pairs.split()] == ["held\n"] * len(pairs.split())
    (lab.scratch / "go").touch()
    return started


@pytest.mark.parametrize("jobs, outsiders", [(["ab"], ["ba"]), (["ab", "ba"], []), (["ab", "bc", "cd", "de", "ea"], []),
                                             (["ab bc"], ["ca"]), (["ab bc cd"], ["de ea"]), (["ab bc", "cd da"], [])],
                         ids=["with an outsider", "between two jobs", "among five jobs", "through two processes of a job",
                              "through three", "through two of each of two jobs"])
def test_a_deadlock_over_several_local_files_is_reported(lab, jobs, outsiders):
    assert "".join(one.finish(timeout=20).output for one in start_ring(lab, jobs, outsiders)).count("EDEADLOCK") == 1


@pytest.mark.known_bug("k16")
def test_so_is_one_that_leads_through_a_job_twice(lab):
    assert "".join(one.finish(timeout=10).output for one in start_ring(lab, ["ab cd"], ["bc", "da"])).count("EDEADLOCK") == 1


def test_ending_one_process_of_such_a_deadlock_frees_the_others(lab):
    *others, last = start_ring(lab, ["ab cd"], ["bc", "da"])
    with contextlib.suppress(subprocess.TimeoutExpired):
        last.process.wait(3)
    last.kill()
    assert "".join(one.finish(timeout=20).output for one in others).split() == ["both"] * 3


@pytest.mark.parametrize("how", ["hold", pytest.param("hold-in-thread", marks=pytest.mark.known_bug("k17"))])
def test_an_outsider_gets_a_priority_inheriting_mutex_that_a_job_has_freed(lab, how):
    """A process that has been rolled back takes a shared priority-inheriting mutex, an outsider waits for it, and the process
    frees it. The mutex names the holder's first id, which is now its relay's, or for a later thread nobody's."""
    local(f"gcc -pthread {PROGRAMS}/inheriting_mutex.c -o program; truncate -s 4096 mutex", lab.scratch)
    stale = Stale(lab, f"exec {lab.scratch}/program {how} {lab.scratch}/mutex")
    stale.office.link("--heal")
    assert stale.job.read_line() == "held\n"
    outsider = lab.adopt(Job("./program take mutex", lab.scratch))
    eventually(lambda: (lab.scratch / "mutex").read_bytes()[3] & 0x80)  # FUTEX_WAITERS
    stale.job.tell()
    assert stale.job.read_line() == "freed\n"
    assert outsider.finish(timeout=20).output == "taken\n"


@pytest.mark.parametrize("number", [63, 64])
def test_a_handler_for_the_last_two_signals_runs_or_is_refused(lab, number):
    """A program sets a handler for SIGRTMAX or SIGRTMAX-1, which the runtime uses too, and an outsider sends it."""
    job = lab.client("client").start(python(f"""import os, signal, time
try: signal.signal({number}, lambda *_: (print("handled"), os._exit(0)))
except OSError: print(0), print("handled"), os._exit(0)
print(os.getpid()), time.sleep(3), print("lost")"""))
    if pid := int(job.read_line()):
        os.kill(pid, number)
    assert job.finish().output == "handled\n"


@pytest.mark.parametrize("number", [63, 64])
@pytest.mark.parametrize("way", ["unblock", "suspend", "wait", "waiting_thread", "handling_thread", "raise", "timer", "ignore", "default",
                                 "order", "signalfd", "signalfd_reads", "signalfd_epoll", "signalfd_thread",
                                 "discard", "poll", "blocked_in_poll", "write", "sleep"])
def test_a_program_can_use_the_last_two_signals_in_every_way(lab, number, way):
    check_against_local_disk(lab, f"exec {PYTHON} -u {PROGRAMS}/last_signals.py {way} {number}")


@pytest.mark.parametrize("number", [63, 64])
def test_one_of_the_last_two_signals_comes_once_through_a_rollback(lab, number):
    stale = Stale(lab, python(f"""import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [{number}])
open(os.environ["PID"], "w").write(str(os.getpid())), print("ready"), input()
open("header").read()
input(), print([bool(signal.sigtimedwait([{number}], wait)) for wait in (20, 0.5)])"""), env={"PID": str(lab.scratch / "pid")})
    os.kill(int((lab.scratch / "pid").read_text()), number)
    stale.job.tell()
    assert stale.heal().output == "[True, False]\n"


@pytest.mark.parametrize("sender", ["itself", "outsider"])
def test_one_of_the_last_two_signals_stays_pending_through_execve_and_a_rollback(lab, sender):
    """A child that is spawned meanwhile does not get it."""
    (lab.scratch / "next.py").write_text("""import signal, subprocess, sys
open("header").read(), input()
subprocess.run([sys.executable, "-c", "import signal; print(signal.sigpending())"])
print([bool(signal.sigtimedwait([64], wait)) for wait in (5, 0.5)])""")
    job = lab.client("client", "5ms")
    job.plain("echo >header")
    job = job.start("exec " + python(f"""import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [64])
if "{sender}" == "itself": os.kill(os.getpid(), 64)
print(os.getpid())
while not signal.sigpending(): pass
os.path.exists("absent"), os.execl(sys.executable, "python3", "{lab.scratch}/next.py")"""), "--chaos", "50", stdin=subprocess.PIPE)
    pid = int(job.read_line())
    if sender == "outsider":
        sigqueue(pid, 64)
    job.tell()
    assert job.finish(timeout=100).output == "set()\n[True, False]\n"


@pytest.mark.parametrize("then", ["read", "exec sleep 600"])
def test_an_outsiders_signal_is_not_lost_while_a_wrong_guess_ignores_it(lab, then):
    stale = Stale(lab, f"""trap 'echo handled; exit' USR1; echo $$ >{lab.scratch}/pid; {PAUSE}; read v <header
        if [ $v = {OLD} ]; then trap '' USR1; {then}; fi; for turn in {{1..100}}; do sleep 0.1; done; echo lost""")
    os.kill(int((lab.scratch / "pid").read_text()), signal.SIGUSR1)
    time.sleep(0.2)
    assert stale.heal().output == "handled\n"


@pytest.mark.parametrize("name", ["SIGUSR1", "SIGALRM", "SIGRTMIN", "SIGRTMAX", "SIGPIPE", "SIGCHLD"])
def test_an_outsiders_rarer_signal_outlasts_a_wrong_guess_that_ignores_it(lab, name):
    stale = Stale(lab, "exec " + python(f"""import os, signal, time
heard = []
signal.signal(signal.{name}, lambda *_: heard.append(1))
open(os.environ["PID"], "w").write(str(os.getpid())), print("ready"), input()
if "{OLD}" in open("header").read(): signal.signal(signal.{name}, signal.SIG_IGN), time.sleep(600)
for _ in range(50): heard or time.sleep(0.1)
print(bool(heard))"""), env={"PID": str(lab.scratch / "pid")})
    os.kill(int((lab.scratch / "pid").read_text()), getattr(signal, name))
    await_rest(stale.job)
    assert stale.heal().output == "True\n"


@pytest.mark.parametrize("name", ["INT", "QUIT", "PIPE", "TTOU"])
def test_an_outsiders_signal_outlasts_a_wrong_guess_that_ignores_it_through_execve(lab, name):
    stale = Stale(lab, f"""trap 'echo handled; exit' {name}; echo $$ >{lab.scratch}/pid; {PAUSE}; read v <header
        if [ $v = {OLD} ]; then trap '' {name}; exec sleep 600; fi; for turn in {{1..100}}; do sleep 0.1; done; echo lost""")
    os.kill(int((lab.scratch / "pid").read_text()), getattr(signal, "SIG" + name))
    await_rest(stale.job)
    assert stale.heal().output == "handled\n"


@pytest.mark.parametrize("how", ["handled", "blocked", "relayed"])
def test_an_outsiders_sigchld_comes_once_in_spite_of_a_rollback(lab, how):
    stale = Stale(lab, "exec " + python(f"""import os, signal, time
heard = []
signal.signal(signal.SIGCHLD, lambda *_: heard.append(1))
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD] * {how == "blocked"})
open(os.environ["PID"], "w").write(str(os.getpid())), print("ready"), input()
if "{OLD}" in open("header").read(): time.sleep(600)
print("back"), input(), signal.pthread_sigmask(signal.SIG_SETMASK, [])
for _ in range(50): heard or time.sleep(0.1)
print(len(heard))"""), env={"PID": str(lab.scratch / "pid")})
    pid = int((lab.scratch / "pid").read_text())
    if how != "relayed":
        os.kill(pid, signal.SIGCHLD), await_rest(stale.job)
    stale.office.link("--heal")
    assert stale.job.read_line() == "back\n"
    if how == "relayed":
        os.kill(pid, signal.SIGCHLD)
    stale.job.tell()
    assert stale.job.finish().output == "1\n"


@pytest.mark.parametrize("number", [32, 33])
def test_libcs_own_signals_outlast_a_wrong_guess_that_ignores_them(lab, number):
    stale = Stale(lab, "exec " + python(f"""import ctypes, os, time
def set_action(handler): ctypes.CDLL(None).syscall(13, {number}, (ctypes.c_long * 4)(handler), None, 8)
set_action(0), open(os.environ["PID"], "w").write(str(os.getpid())), print("ready"), input()
if "{OLD}" in open("header").read(): set_action(1), time.sleep(600)
time.sleep(10)"""), env={"PID": str(lab.scratch / "pid")})
    os.kill(int((lab.scratch / "pid").read_text()), number)
    await_rest(stale.job)
    assert stale.heal(status=None).status in (-number, 128 + number)


def test_real_time_signals_keep_their_count_through_a_wrong_guess_that_ignores_them(lab):
    stale = Stale(lab, "exec " + python(f"""import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [41])
open(os.environ["PID"], "w").write(str(os.getpid())), print("ready"), input()
if "{OLD}" in open("header").read(): signal.pthread_sigmask(signal.SIG_UNBLOCK, [41]), signal.signal(41, signal.SIG_IGN)
print(sum(bool(signal.sigtimedwait([41], 0.2)) for _ in range(101)))"""), env={"PID": str(lab.scratch / "pid")})
    for _ in range(100):
        os.kill(int((lab.scratch / "pid").read_text()), 41)
    assert stale.heal().output == "100\n"


def test_an_alarm_that_is_ignored_by_the_next_call_does_not_ring_while_the_servers_are_away(lab):
    stale = Stale(lab, "exec " + python("""import signal, time
print("ready"), input(), open("header").read()
signal.alarm(2), signal.signal(signal.SIGALRM, signal.SIG_IGN)
print("alive")"""), change=":")
    time.sleep(2.5)
    stale.office.link("--heal")
    assert stale.job.finish().output == "alive\n"


def test_a_signal_that_a_right_guess_ignores_disturbs_nothing(lab):
    """One is pending as it comes to be ignored, and one comes during a sleep."""
    check_against_local_disk(lab, python("""import ctypes, os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]), os.kill(os.getpid(), signal.SIGTERM)
os.path.exists(str(time.time())), signal.signal(signal.SIGTERM, signal.SIG_IGN), print(signal.sigpending())
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
os.fork() or (time.sleep(0.2), os.kill(os.getppid(), signal.SIGTERM), os._exit(0))
print(ctypes.CDLL(None).sleep(2), os.wait()[1])
os.execlp("sh", "sh", "-c", "kill $$; echo still ignored")"""))


@pytest.mark.parametrize("then", ["wait", "exec"])
def test_a_blocked_signal_stays_pending_when_the_guess_that_ignores_it_is_confirmed(lab, then):
    check_against_local_disk(lab, f"{FAULTLESS} ignored_and_awaited {then}")


def test_the_last_signal_is_not_lost_while_threads_wait_for_one_that_is_stalled(lab):
    """Those threads must take signal 64, since it may be the one that freezes them."""
    local(f"cc -pthread -o program {PROGRAMS}/counting_threads.c", lab.scratch)
    stale = Stale(lab, f"exec {lab.scratch}/program {lab.scratch}/pid")
    for _ in range(12):
        os.kill(int((lab.scratch / "pid").read_text()), 64)
        time.sleep(0.05)
    stale.office.link("--heal")
    assert stale.job.finish(timeout=60).output == "12\n"


@pytest.mark.parametrize("chaos", ["0", "25"])
def test_a_burst_of_the_last_signal_reaches_busy_threads_whole(lab, chaos):
    local(f"cc -pthread -o program {PROGRAMS}/signal_burst.c", lab.scratch)
    assert lab.client("client", "10ms").run(f"exec {lab.scratch}/program", "--chaos", chaos, timeout=150).output == "400\n"


@pytest.mark.parametrize("way", ["64 child unblocked", "63 itself unblocked", "64 itself awaited", "63 child awaited"])
def test_each_signal_of_a_blocked_burst_reaches_busy_threads_once(lab, way):
    local(f"cc -pthread -o program {PROGRAMS}/numbered_signals.c", lab.scratch)
    assert lab.client("client", "6ms").run(f"exec {lab.scratch}/program {way}", "--chaos", "25", timeout=200).output == "300\n"


@pytest.mark.parametrize("signal, when", [(63, "after-execve"), (64, "after-execve"), (64, "after-failed-execve")])
def test_so_does_each_that_is_pending_when_they_call_execve(lab, signal, when):
    test_each_signal_of_a_blocked_burst_reaches_busy_threads_once(lab, f"{signal} child unblocked {when}")


def test_threads_that_go_back_again_and_again_get_each_signal_once(lab):
    local(f"cc -pthread -o program {PROGRAMS}/counting_under_chaos.c", lab.scratch)
    job = lab.client("client", "10ms").start(f"exec {lab.scratch}/program {lab.scratch}/stop 400", "--chaos", "20")
    pid = int(job.read_line())
    for _ in range(400):
        sigqueue(pid, 62)
        time.sleep(0.02)
    (lab.scratch / "stop").touch()
    assert job.finish(timeout=60).output == "400\n"


@pytest.mark.parametrize("gap", [0.002, 0.0003])
def test_threads_that_go_back_get_each_signal_of_a_burst_once(lab, gap):
    """While one thread waits with a signal in hand, the others take many more."""
    local(f"cc -pthread -o program {PROGRAMS}/counting_under_chaos.c", lab.scratch)
    job = lab.client("client", "4ms").start(f"exec {lab.scratch}/program {lab.scratch}/stop 1500", "--chaos", "20")
    pid = int(job.read_line())
    for _ in range(1500):
        sigqueue(pid, 62)
        time.sleep(gap)
    (lab.scratch / "stop").touch()
    assert job.finish(timeout=60).output == "1500\n"


def test_a_handled_signal_outlasts_any_number_that_a_wrong_guess_ignores(lab):
    stale = Stale(lab, python(f"""import os, signal, time
heard = set()
for number in signal.SIGUSR1, signal.SIGUSR2: signal.signal(number, lambda number, _: heard.add(number))
open(os.environ["PID"], "w").write(str(os.getpid())), print("ready"), input()
if "{OLD}" in open("header").read(): signal.signal(signal.SIGUSR2, signal.SIG_IGN), time.sleep(600)
for _ in range(100): len(heard) < 2 and time.sleep(0.1)
print(len(heard))"""), env={"PID": str(lab.scratch / "pid")})
    for number in [signal.SIGUSR1] + [signal.SIGUSR2] * 80:
        os.kill(int((lab.scratch / "pid").read_text()), number)
        time.sleep(0.01)
    assert stale.heal().output == "2\n"


@pytest.mark.parametrize("sent", [32, 70])
def test_a_handled_signal_outlasts_a_rollback_beside_all_the_blocked_ones_that_can_be_held(lab, sent):
    stale = Stale(lab, "exec " + python("""import os, signal, time
heard = []
signal.pthread_sigmask(signal.SIG_BLOCK, [64]), signal.signal(signal.SIGTERM, lambda *_: heard.append(1))
open(os.environ["PID"], "w").write(str(os.getpid())), print("ready"), input()
if "%s" in open("header").read(): time.sleep(600)
for _ in range(100): heard or time.sleep(0.1)
print(len(heard), sum(bool(signal.sigtimedwait([64], 5)) for _ in range(32)))""" % OLD), env={"PID": str(lab.scratch / "pid")})
    pid = int((lab.scratch / "pid").read_text())
    for number in [64] * sent + [signal.SIGTERM]:
        os.kill(pid, number), await_rest(stale.job)
    assert stale.heal().output == "1 32\n"


BY_A_CHILD = pytest.mark.parametrize("send", ["os.kill(os.getppid(), 64)", "ctypes.CDLL(None).sigqueue(os.getppid(), 64, None)"],
                                     ids=["kill", "sigqueue"])


@BY_A_CHILD
def test_more_held_signals_than_the_log_has_room_for_come_once_if_a_wrong_guess_unblocks_them(lab, send):
    stale = Stale(lab, "exec " + python(f"""import ctypes, os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [64]), signal.signal(64, lambda *_: 0)
os.fork() or ([{send} for _ in range(100)], os._exit(0))
os.wait(), print("ready"), input()
if "{OLD}" in open("header").read(): signal.pthread_sigmask(signal.SIG_UNBLOCK, [64]), time.sleep(600)
print(sum(1 for _ in iter(lambda: signal.sigtimedwait([64], 0.5), None)))"""))
    assert stale.heal().output == "100\n"


@pytest.mark.parametrize("number", [41, 63])
@pytest.mark.parametrize("then", ["signal.sigwait([41])", "time.sleep(600)"])
@BY_A_CHILD
def test_signals_that_find_the_log_full_outlast_a_rollback(lab, number, then, send):
    stale = Stale(lab, "exec " + python(f"""import ctypes, os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [41, 63, 64])
os.fork() or ([{send} for _ in range(100)], os._exit(0))
os.wait(), open(os.environ["PID"], "w").write(str(os.getpid())), print("ready"), input()
if "{OLD}" in open("header").read():
    while True: {then}
print(sum(1 for _ in iter(lambda: signal.sigtimedwait([{number}], 0.5), None)))"""), env={"PID": str(lab.scratch / "pid")})
    for _ in range(3):
        os.kill(int((lab.scratch / "pid").read_text()), number), await_rest(stale.job)
    assert stale.heal().output == "3\n"


def test_a_signal_is_not_lost_with_a_thread_that_blocks_it_and_ends(lab):
    local(f"cc -pthread -o program {PROGRAMS}/counting_short_threads.c", lab.scratch)
    job = lab.client("client").start(f"exec {lab.scratch}/program 20000")
    pid = int(job.read_line())
    for _ in range(20000):
        os.kill(pid, 62)
        time.sleep(0.00005)
    assert job.finish(timeout=60).output == "20000\n"
