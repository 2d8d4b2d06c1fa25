"""Programs that need neither a fault nor a wrong guess to tell a job from the kernel. The first argument names one."""
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import termios
import threading
import time

sys.path.insert(0, os.path.dirname(__file__))  # which `python3 -I` leaves out
from process_helpers import WORD, attempt, guess, libc, receive_timeout, say  # noqa: E402


def kill_while_forking():
    """As subprocess.run() does when its time is up: it kills its child, and reads the output to the end."""
    for number in range(60):
        reader, writer = os.pipe()
        if not (child := os.fork()):
            ballast = b"x" * (64 << 20)  # so that each fork takes a while
            os.write(writer, ballast[:1])
            while os.fork():
                pass
            os._exit(0)
        os.close(writer)
        os.read(reader, 1)
        time.sleep(0.02)
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)
        if not select.select([reader], [], [], 15)[0]:
            say("the pipe never ended, in round", number)
            os._exit(0)
        os.close(reader)
    say("every pipe ended")


def kill_while_spawning():
    """The child of posix_spawn is held up before its execve, here by a FIFO, and its parent is killed meanwhile."""
    os.mkfifo(path := os.environ["TMPDIR"] + "/gate")
    reader, writer = os.pipe()
    if not (parent := os.fork()):
        actions = [(os.POSIX_SPAWN_OPEN, 0, path, os.O_RDONLY, 0), (os.POSIX_SPAWN_DUP2, writer, 1)]
        os.posix_spawn("/bin/cat", ["cat"], {}, file_actions=actions)
        os._exit(0)
    os.close(writer)
    time.sleep(1)
    os.kill(parent, signal.SIGKILL)
    os.wait()
    time.sleep(1)
    with open(path, "w") as gate:
        gate.write("word")
    say(os.read(reader, 9))


def zombie_group():
    def zombie(**options):
        child = subprocess.Popen(["true"], **options)
        os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
        time.sleep(0.5)
        return child
    child = zombie(start_new_session=True)
    say("getpgid:", attempt(lambda: os.getpgid(child.pid) - child.pid), "getsid:", attempt(lambda: os.getsid(child.pid) - child.pid))
    say("killpg:", attempt(os.killpg, child.pid, signal.SIGTERM))
    first = zombie(process_group=0)
    say("joining:", attempt(lambda: subprocess.Popen(["true"], process_group=first.pid).wait()))


def reaped_group():
    answers = set()
    for number in range(10):
        child = subprocess.Popen(["sh", "-c", f"test -e absent-{number}"], process_group=0)
        child.wait()
        answers.add(attempt(os.killpg, child.pid, 0))
    say(sorted(map(str, answers)))


def close_under_reader():
    """A thread is blocked on a pipe when the descriptor is closed and its number is used again."""
    with open("data", "w") as file:
        file.write("the file's own bytes")
    reader, writer = os.pipe()
    os.dup(reader)
    got = []
    thread = threading.Thread(target=lambda: got.append(attempt(os.read, reader, 99)))
    thread.start()
    time.sleep(0.5)
    os.close(reader)
    file = os.open("data", os.O_RDONLY)
    os.write(writer, b"from the pipe")
    thread.join()
    say("the thread:", got[0], "the file:", os.read(file, 99))


def close_under_terminal_reader():
    (master, slave), got = os.openpty(), []
    os.dup(slave)
    thread = threading.Thread(target=lambda: got.append(attempt(os.read, slave, 99)))
    thread.start()
    time.sleep(0.5)
    os.close(slave)
    os.pipe()
    os.write(master, b"line\n")
    thread.join()
    say(got[0])


def type_at_locked_terminal():
    master = os.open("/dev/ptmx", os.O_RDWR | os.O_NOCTTY)
    say(os.write(master, b"a"), os.write(master, b"\x7f"))


def close_under_acceptor():
    old, got = socket.create_server(("127.0.0.1", 0)), []
    os.dup(old.fileno())
    threading.Thread(target=lambda: got.append(libc.accept(old.fileno(), None, None)), daemon=True).start()
    time.sleep(0.5)
    old.close()
    new = socket.create_server(("127.0.0.1", 0))
    client = socket.create_connection(new.getsockname())  # noqa: F841, it must stay open
    time.sleep(2.5)
    say("the new listener has its client:", bool(select.select([new], [], [], 0)[0]))


def queued_then_real():
    listener = socket.create_server(("127.0.0.1", 0))
    client = socket.create_connection(listener.getsockname())
    receive_timeout(client, 60)
    client.send(b"request")
    watcher = select.epoll.fromfd(libc.epoll_create(1))
    watcher.register(listener, select.EPOLLIN)
    say(listener.accept()[0].recv(9) if watcher.poll(5) else "nobody has connected")


def backlog_then_real():
    listener, clients = socket.socket(socket.AF_UNIX), []
    listener.bind(f"\0backlog-{os.getpid()}-{time.time_ns()}")
    listener.listen(1)

    def connect(number):
        clients.append(client := socket.socket(socket.AF_UNIX))
        client.connect(listener.getsockname())
        client.send(b"%d" % number)
    for number in range(4):
        threading.Thread(target=connect, args=[number], daemon=True).start()
        time.sleep(0.3)
    receive_timeout(listener, 3)
    say(sorted(str(attempt(lambda: listener.accept()[0].recv(1))) for _ in range(4)))


def mixed_queue(family):
    """Of four queued connections, two have turned real before their listener does, and one of those has been closed."""
    listener, clients = socket.socket(socket.AF_INET if family == "tcp" else socket.AF_UNIX), []
    listener.bind(("127.0.0.1", 0) if family == "tcp" else f"\0mixed-{os.getpid()}-{time.time_ns()}")
    listener.listen(9)
    for number in range(4):
        clients.append(client := socket.socket(listener.family))
        client.connect(listener.getsockname()), client.send(b"%d" % number)
        number % 2 and receive_timeout(client, 60)
    names = [client.getsockname() for client in clients]
    clients[3].close()
    receive_timeout(listener, 5)
    seen = []
    while select.select([listener], [], [], 0 if len(seen) == 4 else 5)[0]:
        server, address = listener.accept()
        number, credentials = int(server.recv(1)), server.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)
        seen.append((number, address == names[number], credentials == os.getpid(), number < 3 and server.send(b"x") and clients[number].recv(1)))
    say(sorted(seen))


def seal():
    memory = os.memfd_create("sealed", os.MFD_ALLOW_SEALING)
    os.ftruncate(memory, 4096)
    with mmap.mmap(memory, 4096) as mapping:
        mapping[0] = 1
        guess()
    say(attempt(fcntl.fcntl, memory, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE))


def timeout_beside_worker():
    is_over, end = [], time.monotonic() + 20

    def work():
        while not is_over and time.monotonic() < end:
            with open("progress", "w") as file:
                file.write("x")
            guess()
            time.sleep(0.002)
    worker = threading.Thread(target=work)
    worker.start()
    libc.sigtimedwait(struct.pack("Q120x", 1 << signal.SIGUSR1 - 1), None, struct.pack("ll", 2, 0))
    is_over.append(True)
    say("timed out while the worker ran:", time.monotonic() < end)
    worker.join()


def clone_with_pidfd():
    """As Qt's QProcess does: it uses CLONE_PIDFD if waitid knows P_PIDFD."""
    if attempt(os.waitid, os.P_PIDFD, 2**31 - 1, os.WEXITED | os.WNOHANG) == "EBADF":
        handle = ctypes.c_int(-1)
        child = libc.syscall(56, 0x1000 | signal.SIGCHLD, None, ctypes.byref(handle), None, None)
    else:
        child = os.fork()
    if child == 0:
        os._exit(3)
    say(os.waitpid(child, 0)[1] >> 8 if child > 0 else errno.errorcode[ctypes.get_errno()])


def no_signal_for_stop():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    libc.sigaction(signal.SIGCHLD, struct.pack("P128xi4xP", ctypes.cast(libc.getpid, ctypes.c_void_p).value, 1, 0), None)  # SA_NOCLDSTOP
    child = subprocess.Popen(["sleep", "60"])
    child.send_signal(signal.SIGSTOP)
    os.waitpid(child.pid, os.WUNTRACED)
    say("SIGCHLD:", signal.sigtimedwait([signal.SIGCHLD], 1) is not None)
    child.kill()


def stopped_orphan():
    reader, writer = os.pipe()
    if not os.fork():
        os.setsid()
        if not (child := os.fork()):
            os.setpgid(0, 0)
            os.write(writer, b"%d" % os.getpid())
            os.kill(os.getpid(), signal.SIGSTOP)
            os._exit(0)
        os.waitpid(child, os.WUNTRACED)
        os._exit(0)
    os.close(writer)
    orphan = int(os.read(reader, 20))
    os.wait()
    has_ended = bool(select.select([reader], [], [], 5)[0])
    say("it was hung up:", has_ended)
    has_ended or os.kill(orphan, signal.SIGKILL)


def edge_on_fifo():
    os.mkfifo(path := os.environ["TMPDIR"] + "/edges")
    reader, watcher = os.open(path, os.O_RDONLY | os.O_NONBLOCK), select.epoll()
    watcher.register(reader, select.EPOLLIN | select.EPOLLET)
    os.close(os.open(path, os.O_WRONLY))
    say("the first writer has gone:", len(watcher.poll(2)))
    os.write(os.open(path, os.O_WRONLY), b"x")
    say("the second has written:", len(watcher.poll(2)))


def fifo_ends_twice():
    os.mkfifo(path := os.environ["TMPDIR"] + "/ends")
    reader, watcher = os.open(path, os.O_RDONLY | os.O_NONBLOCK), select.epoll()
    watcher.register(reader, select.EPOLLIN | select.EPOLLET)
    for _ in range(2):
        os.close(os.open(path, os.O_WRONLY))
        say(len(watcher.poll(2)), len(watcher.poll(0)))


def member_after_child():
    """A socket of the set has turned real. A child closes it, and then uses the set."""
    watcher, (near, far) = select.epoll(), socket.socketpair()
    watcher.register(near, select.EPOLLIN)
    receive_timeout(near, 60)
    if not os.fork():
        near.close()
        watcher.register(os.pipe()[0], select.EPOLLIN)
        os._exit(0)
    os.wait()
    far.send(b"x")
    say("events:", len(watcher.poll(3)))


def long_write(disturbance):
    """A blocking write, while its reader sets a timeout, or sends a signal that the writer ignores."""
    signal.signal(signal.SIGUSR1, signal.SIG_IGN)
    (near, far), writer = socket.socketpair(), os.getpid()
    if disturbance == "signal":
        receive_timeout(far, 60)
    if not os.fork():
        near.close()
        far.recv(1)
        guess()
        os.kill(writer, signal.SIGUSR1) if disturbance == "signal" else receive_timeout(far, 60)
        time.sleep(0.5)
        while far.recv(1 << 16):
            pass
        os._exit(0)
    say(os.write(near.fileno(), bytes(5 << 20)))


def signal_while_turning_real():
    """Python's handler only sets a flag, and counts on EINTR to end the read."""
    def handle(*_):
        raise KeyboardInterrupt
    signal.signal(signal.SIGUSR1, handle)
    for number in range(100):
        (near, far), (heard, tell) = socket.socketpair(), os.pipe()
        if not (child := os.fork()):
            with contextlib.suppress(KeyboardInterrupt):
                os.write(tell, b"x")
                os.read(near.fileno(), 1)
            os._exit(0)
        os.close(tell), os.read(heard, 1), time.sleep(0.1)
        receive_timeout(far, 60)
        os.kill(child, signal.SIGUSR1)
        if not select.select([heard], [], [], 15)[0]:
            os.kill(child, signal.SIGKILL)
            return say("the read went on, in round", number)
        os.wait(), os.close(heard)
    say("every read ended")


def wait_after_exec():
    libc.sigaction(signal.SIGCHLD, struct.pack("P128xi4xP", ctypes.cast(libc.getpid, ctypes.c_void_p).value, 2, 0), None)  # SA_NOCLDWAIT
    os.execv(sys.executable, [sys.executable, "-BIS", __file__, "wait_for_child"])


def wait_for_child():
    os.fork() or os._exit(3)
    say(attempt(lambda: os.wait()[1] >> 8))


def pipe_by_sendmmsg():
    (near, far), (reader, writer) = socket.socketpair(), os.pipe()
    os.write(writer, b"word")
    part = ctypes.create_string_buffer(struct.pack("PN", ctypes.addressof(WORD), 1))
    control = ctypes.create_string_buffer(struct.pack("Niii4x", 20, socket.SOL_SOCKET, socket.SCM_RIGHTS, reader))
    message = struct.pack("PI4xPNPNi4xI4x", 0, 0, ctypes.addressof(part), 1, ctypes.addressof(control), 24, 0, 0)
    assert libc.sendmmsg(near.fileno(), ctypes.create_string_buffer(message), 1, 0) == 1
    say("readable:", bool(select.select(socket.recv_fds(far, 1, 1)[1], [], [], 3)[0]))


def resize_then_erase():
    child, master = os.forkpty()
    if child == 0:
        heard = []
        signal.signal(signal.SIGWINCH, lambda *_: heard.append(os.write(1, b"w")))
        os.write(1, b"r")
        os.read(0, 9)
        time.sleep(0.5)
        os._exit(len(heard))
    os.read(master, 1)
    fcntl.ioctl(master, termios.TIOCSWINSZ, struct.pack("4H", 30, 90, 0, 0))
    os.read(master, 1)
    os.write(master, b"a\x7f\n")
    say("SIGWINCH came", os.wait()[1] >> 8, "times")


def use_up_pids():
    reader, writer = os.pipe()
    if not os.fork():
        os.close(writer)
        while not select.select([reader], [], [], 0.01)[0]:
            guess()
        os._exit(0)
    while (child := attempt(os.fork)) != "EAGAIN":
        if child == 0:
            os.close(writer), os.read(reader, 1), os._exit(0)
    say(child)


def spent_one_shot():
    """The socket turns real after its one event."""
    watcher, (near, far) = select.epoll(), socket.socketpair()
    watcher.register(near, select.EPOLLIN | select.EPOLLONESHOT)
    far.close()
    say(len(watcher.poll(2)))
    receive_timeout(near, 60)
    say(len(watcher.poll(0)), attempt(watcher.register, near))
    watcher.modify(near, select.EPOLLIN)
    say(len(watcher.poll(2)))


def member_closed_by_range():
    watcher, (reader, writer) = select.epoll(), os.pipe()
    watcher.register(reader, select.EPOLLIN)
    os.dup(reader)
    libc.close_range(reader, reader, 0)
    os.write(writer, b"x")
    say(len(watcher.poll(2)))


def packets_by_flag():
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETFL, os.O_DIRECT)
    os.write(writer, b"one"), os.write(writer, b"two")
    say(os.read(reader, 99), attempt(fcntl.fcntl, socket.socketpair()[0], fcntl.F_SETFL, os.O_DIRECT))


def unopened_port(then):
    """A simulator's serial port, which it has written to, and which nobody has opened yet."""
    master = os.open("/dev/ptmx", os.O_RDWR | os.O_NOCTTY)
    libc.unlockpt(master)
    name = "/dev/pts/%d" % struct.unpack("I", fcntl.ioctl(master, 0x80045430, bytes(4)))  # TIOCGPTN
    os.write(master, b"booted\n"), say(os.read(master, 99))
    say(select.select([master], [], [], 2)[0] == [])
    if then == "opened":
        slave = os.open(name, os.O_RDWR | os.O_NOCTTY)
        say(os.read(slave, 99), os.close(slave), attempt(os.read, master, 99))


def ignored_and_awaited(then):
    """A signal that is both ignored and blocked stays pending."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    guess(), signal.signal(signal.SIGTERM, signal.SIG_IGN), os.kill(os.getpid(), signal.SIGTERM)
    if then == "exec":
        os.execv(sys.executable, [sys.executable, "-c", "import signal; print(signal.sigpending(), signal.getsignal(15))"])
    say(bool(signal.sigtimedwait([signal.SIGTERM], 5)))


def real_in_the_queue(then):
    """The first of two connections turns real before it is accepted, and then the listener does."""
    listener = socket.create_server(("127.0.0.1", 0))
    clients = [socket.create_connection(listener.getsockname()) for _ in range(2)]
    if then != "close":
        clients[0].send(b"first"), clients[1].send(b"second")
    receive_timeout(clients[0], 20), receive_timeout(listener, 20)
    if then == "close":
        listener.close()
        return say(attempt(clients[0].recv, 9))
    if then == "pass":
        near, far = socket.socketpair()
        socket.send_fds(near, [b"."], [listener.fileno()])
        listener = socket.socket(fileno=socket.recv_fds(far, 1, 1)[1][0])
    heard = [listener.accept()[0].recv(9) for _ in clients]
    say(sorted(heard) if then == "pass" else heard)


def one_real_in_the_queue(family, when):
    """Each of three clients in turn gets a timeout, before or after it has connected."""
    for real in range(3):
        listener = socket.socket(socket.AF_INET if family == "tcp" else socket.AF_UNIX)
        listener.bind(("127.0.0.1", 0) if family == "tcp" else f"socket{real}"), listener.listen()
        clients = [socket.socket(listener.family) for _ in range(3)]
        when == "before" and receive_timeout(clients[real], 20)
        for number, client in enumerate(clients):
            client.connect(listener.getsockname()), client.send(b"%d" % number)
        receive_timeout(clients[real], 20), receive_timeout(listener, 20)
        accepted = [listener.accept() for _ in clients]
        say([(one.recv(9), peer == client.getsockname()) for (one, peer), client in zip(accepted, clients)])


def real_around_the_accept():
    """The server guesses before each accept and close, so either may be undone after its client has begun to turn real."""
    def ask(address, number):
        client = socket.create_connection(address)
        client.send(b"%d" % number), time.sleep(number / 500), receive_timeout(client, 60)
        return client.recv(9) == b"%d" % number

    statuses = []
    for _ in range(12):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = listener.getsockname()
            for number in range(3):
                os.fork() or (listener.close(), os._exit(not ask(address, number)))
            for _ in range(3):
                guess()
                with listener.accept()[0] as accepted:
                    accepted.send(accepted.recv(9))
        statuses += [os.wait()[1] for _ in range(3)]
    say(not any(statuses))


def long_reads_beside_guesses(way):
    """Each checkpoint stops the other thread with a signal."""
    size, device, counts = 4 << 20, os.open("/dev/urandom", os.O_RDONLY), set()
    read = {"read": lambda: len(os.read(device, size)), "getrandom": lambda: len(os.getrandom(size)),
            "readv": lambda: os.readv(device, [bytearray(9), bytearray(size - 9)])}[way]
    reader = threading.Thread(target=lambda: counts.update(read() for _ in range(60)))
    reader.start()
    while reader.is_alive():
        guess(), os.utime("."), time.sleep(0.01)
    say(counts == {size})


globals()[sys.argv[1]](*sys.argv[2:])
