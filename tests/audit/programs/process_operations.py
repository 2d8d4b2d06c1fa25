"""What the random program may do with channels, signals and its own process."""
import _socket
import ctypes
import fcntl
import os
import resource
import select
import signal
import termios
import time

from file_operations import OPERATIONS, ROOTS, SLOTS, operation

QUEUES = {"pipe": 110, "stream": 112, "datagrams": 114, "eventfd": 116, "fifo": 118}  # read there, write at the next
SPARE, POLLER = range(120, 123), 123
SIGNALS = [signal.SIGUSR1, signal.SIGRTMIN + 2]  # always blocked; the second counts
CORES = list(map(int, os.environ.setdefault("ALL_CORES", " ".join(map(str, sorted(os.sched_getaffinity(0))))).split()))
LIBC, PR_SET_TIMERSLACK, PR_GET_TIMERSLACK = ctypes.CDLL(None), 29, 30


def _queue(name):
    def use(dice, token):
        source, message = QUEUES[name], (len(token) + dice.randrange(9)).to_bytes(8, "little")
        return dice.choice([lambda: os.write(source + 1, message if name == "eventfd" else token.encode()),
                            lambda: os.read(source, dice.choice([8, 70, 999])), lambda: os.read(source, 999),
                            lambda: select.select([source], [], [], 0)[0]])()
    OPERATIONS[name] = use


for kind in QUEUES:
    _queue(kind)


@operation
def epoll(dice, _):
    """A set of its own, or the one that the family shares."""
    with select.epoll() if dice.random() < 0.3 else select.epoll.fromfd(os.dup(POLLER)) as poller:
        source, events = dice.choice(list(QUEUES.values())), select.EPOLLIN | dice.choice([0, 0, select.EPOLLONESHOT])
        dice.choice([lambda: poller.register(source, events), lambda: poller.modify(source, events),
                     lambda: poller.unregister(source), lambda: None])()
        return sorted(poller.poll(0))


@operation
def signals(dice, _):
    """To itself, or to the first process."""
    if dice.random() < 0.5:
        return os.kill(dice.choice([os.getpid(), int(os.environ["FIRST"])]), dice.choice(SIGNALS))
    pending, taken = sorted(map(int, signal.sigpending() & set(SIGNALS))), signal.sigtimedwait(SIGNALS, 0)
    return pending, taken and taken.si_signo


@operation
def ends(dice, token):
    """A short life of a pipe or socket pair, to its end."""
    source, sink = os.pipe() if dice.random() < 0.5 else [end.detach() for end in _socket.socketpair()]
    os.write(sink, token.encode())
    seen = [os.read(source, 9), fcntl.ioctl(source, termios.FIONREAD, b"0000")]
    os.close(sink)
    poller = select.poll()
    poller.register(source)
    seen += [poller.poll(0)[0][1] & select.POLLIN, os.read(source, 99), poller.poll(0)[0][1], os.read(source, 99)]
    os.close(source)
    return seen


def _series(dice, calls):
    seen = []
    for call in dice.choices(calls, k=dice.randrange(12)):
        try:
            seen.append(call())
        except OSError as error:
            seen.append(-error.errno)
    return seen


@operation
def conversation(dice, token):
    """Whatever may be done to a new pair of stream sockets."""
    pair = _socket.socketpair(_socket.AF_UNIX, _socket.SOCK_STREAM | _socket.SOCK_NONBLOCK)

    def end():
        return dice.choice(pair)

    def ready(one):
        return [len(kind) for kind in select.select([one], [one], [], 0)] if one.fileno() >= 0 else None

    return _series(dice, [
        lambda: end().send(token[:5].encode()), lambda: os.write(end().fileno(), b"written"), lambda: end().sendmsg([b"a", b"b"]),
        lambda: end().recv(dice.choice([0, 3, 99]), dice.choice([0, _socket.MSG_PEEK, _socket.MSG_WAITALL])),
        lambda: os.read(end().fileno(), 4), lambda: end().recvmsg(9, 99), lambda: end().shutdown(dice.randrange(3)),
        lambda: end().close(), lambda: ready(end()), lambda: end().getsockopt(_socket.SOL_SOCKET, _socket.SO_TYPE),
        lambda: end().setsockopt(_socket.SOL_SOCKET, _socket.SO_SNDBUF, 99_999), lambda: os.fstat(end().fileno()).st_mode >> 12])


@operation
def counter(dice, _):
    event = os.eventfd(dice.randrange(3), os.EFD_NONBLOCK | dice.choice([0, os.EFD_SEMAPHORE]))
    try:
        return _series(dice, [lambda: os.eventfd_write(event, dice.choice([0, 1, 5, 2**64 - 3, 2**64 - 1])),
                              lambda: os.eventfd_read(event), lambda: os.read(event, dice.choice([4, 16])),
                              lambda: [len(kind) for kind in select.select([event], [event], [], 0)]])
    finally:
        os.close(event)


@operation
def passing(dice, _):
    """Sends an open file through the datagrams' socket, and takes whatever is first."""
    source, sink = (_socket.socket(fileno=os.dup(QUEUES["datagrams"] + end)) for end in (0, 1))
    sink.sendmsg([b"file"], [(_socket.SOL_SOCKET, _socket.SCM_RIGHTS, QUEUES["pipe"].to_bytes(4, "little"))])
    message, passed, *_ = source.recvmsg(99, 99)
    for *_, number in passed:
        os.close(int.from_bytes(number, "little"))
    return message, len(passed)


@operation
def settings(dice, _):
    """What the kernel keeps for a process, and mostly hands on to its children."""
    return dice.choice([
        lambda: os.umask(dice.randrange(64)), lambda: os.nice(dice.random() < 0.2),
        lambda: resource.setrlimit(resource.RLIMIT_MSGQUEUE, (dice.randrange(999), 999)),
        lambda: signal.pthread_sigmask(dice.choice([signal.SIG_BLOCK, signal.SIG_UNBLOCK]), [signal.SIGWINCH]) and None,
        lambda: LIBC.signal(signal.SIGHUP, dice.randrange(2)), lambda: LIBC.personality(dice.choice([0, 0x20000])),
        lambda: LIBC.prctl(PR_SET_TIMERSLACK, 50_000 + dice.randrange(9)),
        lambda: os.sched_setaffinity(0, dice.sample(CORES, min(2, len(CORES)))),
        lambda: os.sched_setscheduler(0, dice.choice([os.SCHED_OTHER, os.SCHED_BATCH]), os.sched_param(0)),
        lambda: os.dup2(dice.choice([*SLOTS, *QUEUES.values()]), dice.choice(SPARE), dice.random() < 0.7),
        lambda: os.close(dice.choice(SPARE)), lambda: os.chdir(dice.choice(["/", "/usr", ROOTS[0]])),
        lambda: signal.setitimer(signal.ITIMER_REAL, dice.choice([0, 9999]))[0] > 0])()


@operation
def state(*_):
    os.umask(umask := os.umask(0))
    LIBC.signal(signal.SIGHUP, ignored := LIBC.signal(signal.SIGHUP, 1))
    spare = [(os.get_inheritable(number), os.fstat(number).st_mode >> 12, fcntl.fcntl(number, fcntl.F_GETFL) & 3)
             if LIBC.fcntl(number, fcntl.F_GETFD) >= 0 else 0 for number in SPARE]
    return (umask, os.nice(0), resource.getrlimit(resource.RLIMIT_MSGQUEUE)[0], ignored, LIBC.personality(-1),
            int(signal.SIGWINCH in signal.pthread_sigmask(signal.SIG_BLOCK, [])), LIBC.prctl(PR_GET_TIMERSLACK),
            os.sched_getscheduler(0), sum(os.sched_getaffinity(0)), int(signal.getitimer(signal.ITIMER_REAL)[0] > 0),
            os.getcwd() in ("/", "/usr") and os.getcwd(), spare)


@operation
def standard_input(dice, _):
    return os.read(0, dice.choice([1, 30]))


@operation
def nap(dice, _):
    time.sleep(dice.choice([0.001, 0.006, 0.03]))
