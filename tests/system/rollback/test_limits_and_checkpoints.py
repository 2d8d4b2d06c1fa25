"""A process runs ahead with limits, semaphores, locked pages and owned sockets: see journal/beyond-checkpoints.md."""
import signal

import pytest
from harness.rigs.guess import after_a_guess, guessing_python
from harness.stale import NEW, OLD, PAUSE, Stale

WAITED = "a process that cannot be checkpointed"


def test_a_process_under_a_limit_on_processor_time_runs_ahead(lab):
    job = Stale(lab, f"ulimit -t 86400; {PAUSE}; cat header; ulimit -t").heal()
    assert job.output == f"{NEW}\n86400\n" and WAITED not in job.stats["waits"]


@pytest.mark.parametrize("soft, hard, ending", [(2, 2, signal.SIGKILL), (2, 99, signal.SIGXCPU)], ids=["hard", "soft"])
def test_the_time_before_a_rollback_counts_towards_the_limit(lab, soft, hard, ending):
    """P1. The kernel starts the resumed checkpoint at zero, and would give it two seconds more. Its limit goes by ticks,
    which on a busy machine run well ahead of time.process_time()."""
    job = Stale(lab, guessing_python(lab, f"""import resource, time
resource.setrlimit(resource.RLIMIT_CPU, ({soft}, {hard})), resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
def used(): return time.clock_gettime(-8)
while used() < 1.6: pass
pause()
if "{OLD}" in open("header").read(): time.sleep(999)
start = used()
while used() < start + 1.8: pass
print("outlived")""")).heal(status=None)
    assert (job.status, job.output) == (-ending, "")


@pytest.mark.parametrize("is_held", [False, True], ids=["given back", "held"])
def test_a_wrong_guess_does_not_take_back_a_step_with_sem_undo(lab, is_held):
    """P4. A rollback that ended the real process would have the kernel take the step back."""
    job = Stale(lab, guessing_python(lab, f"""import ctypes, struct
libc = ctypes.CDLL(None); number = libc.semget(0, 1, 0o600)
for step in [1, -1, 1][:{2 + is_held}]: assert libc.semop(number, struct.pack("Hhh", 0, step, 0x1000), 1) == 0
pause()
word = open("header").read().strip()
print(word, libc.semctl(number, 0, 12)), libc.semctl(number, 0, 0)""")).heal()
    assert job.output == f"{NEW} {int(is_held)}\n" and WAITED in job.stats["waits"]


# Each fills `buffer`, with less after the colleague's change than before.
FILLS = {
    "read": "libc.read(file, buffer, 200)",
    "readv": "libc.readv(pipe[0], struct.pack('PNPN', at, 4, at + 4, 196), 2)",
    "readlink": "libc.readlink(b'link', buffer, 200)",
    "stat": "libc.stat(b'gone', buffer)",
    "statx": "libc.statx(-100, b'gone', 0, 0x7ff, buffer)",
    "pipe": "libc.read(pipe[0], buffer, 200)",
    "socket": "libc.recv(far.fileno(), buffer, 200, 0)",
    "message": "libc.msgrcv(queue, buffer, 200, ctypes.c_long(0), 0), ctypes.memmove(at, at + 8, 200)",
}
SENDS = {"pipe": "os.write(pipe[1], text)", "readv": "os.write(pipe[1], text)", "socket": "near.send(text)",
         "message": "libc.msgsnd(queue, struct.pack('l', 1) + text, len(text), 0)"}


@pytest.mark.parametrize("call", FILLS)
def test_a_call_that_starts_over_leaves_nothing_of_its_wrong_guess_in_the_buffer(lab, call):
    """P4. The reader has no checkpoints, and the rest of its buffer must stay as it was."""
    job = after_a_guess(lab, guessing_python(lab, f"""queue = libc.msgget(0, 0o600)
pipe, (near, far) = os.pipe(), socket.socketpair()
def reader():
    file = os.open("name", 0)
    number = libc.semget(0, 1, 0o600); libc.semop(number, struct.pack("Hhh", 0, 1, 0x1000), 1), libc.semctl(number, 0, 0)
    at = ctypes.addressof(buffer := ctypes.create_string_buffer(b"." * 300, 300))
    {"pause()" if call not in SENDS else "print('ready', flush=True)"}
    {FILLS[call]}, print(buffer.raw.rstrip(b"."))
child = fork(reader)
if {call in SENDS}: input(); text = open("name", "rb").read(); {SENDS.get(call, "pass")}
wait(child), libc.msgctl(queue, 0, 0)"""), "wrong", setup="printf long-and-wrong >name; ln -s long-and-wrong link; : >gone",
                        change="printf ok >name; ln -sfn ok link; rm gone")
    assert job.output == ("b''\n" if "stat" in call else "b'ok'\n") and job.stats["wrong_guesses"] > 0


@pytest.mark.parametrize("ending", ["os._exit(0)", "os.execv('/bin/true', ['true'])", "os.kill(os.getpid(), 9)"],
                         ids=["exit", "exec", "kill"])
def test_a_parent_finds_the_adjustment_that_semctl_has_left_a_child(lab, ending):
    """P1. The child's steps add up to zero, but SETVAL has cleared the first, so the kernel adds one when the child ends.
    The child's memory makes that end slow."""
    job = Stale(lab, guessing_python(lab, f"""number = libc.semget(0, 1, 0o600)
def step(by): assert libc.semop(number, struct.pack("Hhh", 0, by, 0x1000), 1) == 0
def child():
    step(1), libc.semctl(number, 0, 16, 5), step(-1)
    ballast = b"x" * (64 << 20)
    pause()
    print(is_fresh(), flush=True)
    {ending}
wait(fork(child))
print(libc.semctl(number, 0, 12)), libc.semctl(number, 0, 0)""")).heal()
    assert job.output == "True\n5\n"


def test_locked_pages_are_still_locked_after_a_rollback(lab):
    job = Stale(lab, guessing_python(lab, """import mmap
memory = mmap.mmap(-1, 5 * 4096, mmap.MAP_PRIVATE); start = ctypes.addressof(ctypes.c_char.from_buffer(memory))
assert call(149, start, 4 * 4096) == call(150, start + 4096, 4096) == 0
pause()
print(is_fresh(), [int(call(26, start + page * 4096, 4096, 3) != 0) for page in range(5)])""")).heal()
    assert job.output == "True [1, 0, 1, 1, 0]\n" and WAITED not in job.stats["waits"]


def test_the_owner_of_a_socket_still_gets_its_signals_after_a_rollback(lab):
    job = Stale(lab, guessing_python(lab, """import fcntl
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
(owned := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", 0))
fcntl.fcntl(owned, fcntl.F_SETOWN, os.getpid()), fcntl.fcntl(owned, fcntl.F_SETFL, os.O_ASYNC)
pause()
print(is_fresh()), socket.socket(type=socket.SOCK_DGRAM).sendto(b"news", owned.getsockname())
print(signal.SIGIO in signal.sigpending(), fcntl.fcntl(owned, fcntl.F_GETOWN) == os.getpid())""")).heal()
    assert job.output == "True\nTrue True\n" and WAITED not in job.stats["waits"]


@pytest.mark.parametrize("pages", [40, 400], ids=["small", "over a megabyte"])
def test_locked_pages_that_mremap_has_moved_or_added_are_still_locked_after_a_rollback(lab, pages):
    job = Stale(lab, guessing_python(lab, f"""import mmap
def start(): return ctypes.addressof(ctypes.c_char.from_buffer(memory))
memory = mmap.mmap(-1, 2 * 4096, mmap.MAP_PRIVATE)
assert call(149, start(), 2 * 4096) == 0
memory.resize({pages} * 4096)
pause()
print(is_fresh(), sum(call(26, start() + page * 4096, 4096, 3) != 0 for page in range({pages})))""")).heal()
    assert job.output == f"True {pages}\n"


def test_a_socket_that_has_got_the_number_of_an_owned_one_gets_no_owner_from_a_rollback(lab):
    """P1. The SIGIO for its unread datagram would kill the process."""
    job = Stale(lab, guessing_python(lab, """import fcntl
with socket.socket(type=socket.SOCK_DGRAM) as owned: fcntl.fcntl(owned, fcntl.F_SETOWN, os.getpid())
(other := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", 0))
fcntl.fcntl(other, fcntl.F_SETFL, os.O_ASYNC), other.sendto(b"news", other.getsockname())
pause()
print(is_fresh(), fcntl.fcntl(other, fcntl.F_GETOWN))""")).heal()
    assert job.output == "True 0\n"
