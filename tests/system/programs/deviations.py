"""deviations.py SOCKET CASE: something that a job does otherwise than Linux. The case `serve` is the outsider of the others."""
import ctypes
import errno
import os
import resource
import select
import signal
import socket
import sys

libc, kept = ctypes.CDLL(None, use_errno=True), []


def attempt(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def serve():
    listener = socket.create_server(sys.argv[1], family=socket.AF_UNIX)
    print("ready")
    while True:
        with listener.accept()[0] as asker:
            text, fds, _, _ = socket.recv_fds(asker, 999, 1)
            asker.send(repr(attempt(eval, text, globals() | {"fd": fds and fds[0]})).encode())


def outsider(expression, *fds):
    with socket.socket(socket.AF_UNIX) as line:
        line.connect(sys.argv[1]), socket.send_fds(line, [expression.encode()], fds)
        return line.recv(999).decode()


def sleeping_child(first=lambda: None):
    """It has done `first`, and ends with its parent."""
    (done, says), (life, giver) = os.pipe(), os.pipe()
    if not (child := os.fork()):
        first(), os.close(giver), os.write(says, b"."), os.read(life, 1), os._exit(0)
    os.read(done, 1)
    return child


def connection():
    listener = socket.create_server(("127.0.0.1", 0))
    return socket.create_connection(listener.getsockname()), listener.accept()[0]


# ---- Outsiders at the job's own channels.

def writer_through_proc():
    reader, writer = os.pipe2(os.O_NONBLOCK)
    return outsider(f"kept.append(os.open('/proc/{os.getpid()}/fd/{writer}', os.O_WRONLY))")


def reader_through_proc():
    reader, writer = os.pipe()
    os.write(writer, b"bytes")
    return outsider(f"os.read(os.open('/proc/{os.getpid()}/fd/{reader}', os.O_NONBLOCK), 9)")


def addresses_of_a_passed_connection():
    client, server = connection()
    return outsider("socket.socket(fileno=fd).getpeername()", server.fileno()) == repr(client.getsockname())


def credentials_of_a_passed_connection():
    near, far = socket.socketpair()
    return outsider("socket.socket(fileno=fd).getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)", far.fileno()) == repr(os.getpid())


def passed_pidfd():
    return outsider("signal.pidfd_send_signal(fd, 0)", os.pidfd_open(sleeping_child()))


def outsider_first_in_the_queue():
    listener = socket.create_server(("127.0.0.1", 0))
    outsider(f"kept.append(socket.create_connection({listener.getsockname()}))")
    own = socket.create_connection(listener.getsockname())
    return listener.accept()[1] == own.getsockname()


def outsider_at_a_fifo():
    ends = set()
    for number in range(10):
        os.mkfifo(name := f"{os.environ['TMPDIR']}/{os.getpid()}.{number}")
        reader, writer = os.open(name, os.O_NONBLOCK), os.open(name, os.O_WRONLY)
        outsider(f"kept.append(os.open('{name}', os.O_WRONLY))"), os.close(writer)
        ends.add(attempt(os.read, reader, 9))
    return ends


# ---- What the runtime keeps for itself.

def high_descriptor():
    return attempt(os.dup2, 1, 1015)


def sigsys():
    signal.signal(signal.SIGSYS, lambda *_: kept.append("handled"))
    return attempt(os.kill, os.getpid(), signal.SIGSYS), kept


def last_signal_to_a_thread():
    child = sleeping_child(lambda: signal.signal(64, lambda *_: None))
    return libc.tgkill(child, child, 64)


def many_of_the_last_signal():
    signal.pthread_sigmask(signal.SIG_BLOCK, [64])
    for _ in range(40):
        os.kill(os.getpid(), 64)
    return sum(bool(signal.sigtimedwait([64], 0)) for _ in range(40))


def last_signal_through_execve():
    signal.pthread_sigmask(signal.SIG_BLOCK, [64]), os.kill(os.getpid(), 64)
    os.execl(sys.executable, "python3", "-c", "import signal; print(signal.sigpending())")


def edge_for_a_writer():
    events, (_, writer) = select.epoll(), os.pipe()
    events.register(writer, select.EPOLLOUT | select.EPOLLET), events.poll(0), os.write(writer, b".")
    return len(events.poll(0))


# ---- /proc, and limits.

def program_of_another():
    return os.readlink(f"/proc/{sleeping_child()}/exe")


def files_of_a_zombie():
    os.waitid(os.P_PID, child := os.fork() or os._exit(0), os.WEXITED | os.WNOWAIT)
    return os.path.exists(f"/proc/{child}/limits")


def low_limit_on_files():
    resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
    return [line for line in open("/proc/self/limits") if "open files" in line]


def own_limits_in_proc():
    resource.setrlimit(resource.RLIMIT_CORE, (0, resource.getrlimit(resource.RLIMIT_CORE)[1]))
    paths = "self", "thread-self", os.getpid(), f"self/task/{os.getpid()}"
    return [[line for line in open(f"/proc/{path}/limits") if "core" in line or "Limit" in line] for path in paths]


def core_limit_of_another():
    return attempt(resource.prlimit, sleeping_child(lambda: resource.setrlimit(resource.RLIMIT_CORE, (0, 0))), resource.RLIMIT_CORE)


print(globals()[sys.argv[2]]())
