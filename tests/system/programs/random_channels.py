"""Makes random calls on channels and signals, and prints each with its outcome.

    random_channels.py SEED STEPS GUESSED

No call blocks, no channel fills, and a child runs only while its parent waits. So Linux gives one transcript for each seed.
GUESSED is touched before most calls, so that in a job they are made under an open guess.
"""
import ctypes
import errno
import fcntl
import os
import random
import select
import signal
import socket
import stat
import struct
import sys
import tempfile
import termios

SEED, STEPS, GUESSED = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
SIGNALS = [signal.SIGUSR1, signal.SIGUSR2, 40, 63, 64]
SOCKET_TYPES = [socket.SOCK_STREAM, socket.SOCK_DGRAM, socket.SOCK_SEQPACKET]
EVENTS = select.POLLIN | select.POLLOUT | select.POLLRDHUP
FOLDER = tempfile.mkdtemp()
libc = ctypes.CDLL(None, use_errno=True)
chance = random.Random(SEED)
ends, notes, calls = [], [], []
in_child = False


def call(weight):
    def register(function):
        calls.extend([function] * weight)
        return function
    return register


def pick(*choices):
    notes.append(choice := chance.choice(choices))
    return choice


def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")
    return result


def end():
    return pick(*ends) if ends else 999


def keep(*made):
    ends.extend(made)
    while len(ends) > 8:
        os.close(ends.pop(0))
    return made


def text(least=1):
    return chance.randbytes(pick(least, 1, 8, 20))


def signal_set():
    return struct.pack("Q120x", sum(1 << number - 1 for number in {pick(*SIGNALS), pick(*SIGNALS)}))


@call(2)
def pipe():
    return keep(*os.pipe2(os.O_NONBLOCK))


@call(3)
def socketpair():
    return keep(*(one.detach() for one in socket.socketpair(type=pick(*map(int, SOCKET_TYPES)) | socket.SOCK_NONBLOCK)))


@call(1)
def connect():
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(f"{FOLDER}/listener")
        both = client, listener.accept()[0]
        return keep(*((one.setblocking(False), one.detach())[1] for one in both))


@call(2)
def open_fifo():
    return keep(os.open(f"{FOLDER}/fifo", pick(os.O_RDONLY, os.O_WRONLY, os.O_RDWR) | os.O_NONBLOCK))


@call(1)
def eventfd():
    return keep(os.eventfd(pick(0, 3), os.EFD_NONBLOCK))


@call(1)
def signalfd():
    return keep(checked(libc.signalfd(-1, signal_set(), os.O_NONBLOCK)))


@call(1)
def dup():
    return keep(os.dup(end()))


@call(3)
def close():
    fd = end()
    os.close(fd) if pick(True, False) or not ends else checked(libc.close_range(fd, fd, 0))
    ends.remove(fd)


@call(8)
def write():
    """Kernels differ on whether an unread message of no bytes resets a connection."""
    return os.write(fd := end(), text(int(stat.S_ISSOCK(os.fstat(fd).st_mode))))


@call(2)
def writev():
    return os.writev(end(), [text(0), text()])


@call(2)
def send():
    return checked(libc.send(end(), data := text(), len(data), pick(0, socket.MSG_NOSIGNAL.value)))


def shown(data):
    """A signalfd's record has a pid in it."""
    return data[:4] if len(data) % 128 == 0 else bytes(data)


@call(6)
def read():
    return shown(os.read(end(), pick(0, 1, 8, 30, 128)))


@call(2)
def readv():
    parts = [bytearray(pick(0, 3, 8)), bytearray(pick(5, 120))]
    size = os.readv(end(), parts)
    return shown(b"".join(parts)[:size])


@call(3)
def recv():
    room = ctypes.create_string_buffer(30)
    flags = pick(0, socket.MSG_PEEK.value, socket.MSG_TRUNC.value, socket.MSG_WAITALL.value)
    return checked(libc.recv(end(), room, pick(0, 4, 30), flags)), room.raw.rstrip(b"\0")


@call(1)
def shutdown():
    return checked(libc.shutdown(end(), pick(0, 1, 2)))


@call(2)
def splice():
    return os.splice(end(), end(), pick(1, 30), flags=os.SPLICE_F_NONBLOCK)


@call(1)
def tee():
    return checked(libc.tee(end(), end(), pick(1, 30), os.SPLICE_F_NONBLOCK))


@call(2)
def unread():
    return struct.unpack("i", fcntl.ioctl(end(), termios.FIONREAD, bytes(4)))


@call(1)
def describe():
    return oct(fcntl.fcntl(fd := end(), fcntl.F_GETFL)), stat.S_IFMT(os.fstat(fd).st_mode)


@call(5)
def poll():
    polled = select.poll()
    for fd in ends:
        polled.register(fd, EVENTS)
    return polled.poll(0)


@call(3)
def watch():
    """Edges are left out, since Linux itself may give one too many, and one-shots for a known deviation."""
    event = struct.pack("=IQ", pick(select.EPOLLIN, EVENTS), fd := end())
    return checked(libc.epoll_ctl(events.fileno(), pick(1, 1, 2, 3), fd, event))


@call(3)
def epoll():
    return sorted(events.poll(0))


@call(1)
def pass_descriptor():
    """Which gives the channel to the kernel. A signalfd that is sent is a known deviation."""
    fd = end()
    if "signalfd" in os.readlink(f"/proc/self/fd/{fd}"):
        return None
    one, other = socket.socketpair()
    with one, other:
        socket.send_fds(one, [b"x"], [fd])
        return keep(*socket.recv_fds(other, 1, 1)[1])


@call(3)
def kill():
    os.kill(os.getppid() if in_child and pick(True, False) else os.getpid(), int(pick(*SIGNALS)))


@call(2)
def take_signal():
    return sorted(map(int, signal.sigpending())), (got := signal.sigtimedwait([pick(*SIGNALS)], 0)) and (got.si_signo, got.si_code)


@call(2)
def fork():
    global in_child
    if in_child:
        return None
    seed = chance.random()
    sys.stdout.flush()
    if child := os.fork():
        return os.waitpid(child, 0)[1]
    in_child = True
    chance.seed(seed)
    for number in range(6):
        step(f"  child {number}")
    sys.stdout.flush()
    os._exit(pick(0, 1))


def step(name):
    if chance.random() < 0.8:
        os.utime(GUESSED)
    notes.clear()
    function = chance.choice(calls)
    try:
        outcome = function()
    except OSError as error:
        outcome = errno.errorcode[error.errno]
    print(name, function.__name__, *notes, "=", outcome)


signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS)
os.mkfifo(f"{FOLDER}/fifo")
listener, events = socket.create_server(f"{FOLDER}/listener", family=socket.AF_UNIX), select.epoll()
for count in range(STEPS):
    step(count)
