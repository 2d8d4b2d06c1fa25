"""channels.py ahead|own|real: FIFOs, sockets, splice and pidfds between a job's own processes, in the current folder.

It prints the same in a job as outside one. With `ahead` it uses no channel that has an address but a FIFO in $TMPDIR, and none should wait.
With `real`, each channel is made the kernel's in the middle of its use."""
import array
import ctypes
import errno
import fcntl
import os
import select
import signal
import socket
import stat
import sys
import termios
import time
from os import O_NONBLOCK, O_RDONLY, O_RDWR, O_WRONLY
from socket import (AF_INET, AF_INET6, AF_UNIX, MSG_DONTWAIT, MSG_PEEK, MSG_WAITALL, SHUT_RD, SHUT_RDWR,
                    SHUT_WR, SOCK_DGRAM, SOCK_SEQPACKET, SOCK_STREAM, SOL_SOCKET)

TURNS_REAL = sys.argv[1] == "real"
HAS_ADDRESSES = sys.argv[1] != "ahead"
LIBC = ctypes.CDLL(None, use_errno=True)
names = (f"{number}" for number in range(10 ** 6))


def guess():
    """Gives the process an open guess, whatever leases its client has."""
    os.close(os.open(f"file{os.getpid()}", os.O_CREAT | os.O_TRUNC | O_WRONLY))


def attempt(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def events(end):
    watcher = select.poll()
    watcher.register(end, select.POLLIN | select.POLLOUT | select.POLLRDHUP)
    return sum(found for _, found in watcher.poll(0))


def perhaps_turn_real(end):
    """Only the kernel keeps a descriptor's owner."""
    if TURNS_REAL:
        fcntl.fcntl(end, fcntl.F_SETOWN, 0)
    guess()


def in_child(work):
    if not (child := os.fork()):
        work(), os._exit(0)
    return child


def new_fifos():
    for folder in [os.environ["TMPDIR"]] + ["."] * HAS_ADDRESSES:
        os.mkfifo(path := f"{folder}/fifo{next(names)}")
        yield path
        os.unlink(path)


def a_fifo_has_the_kernels_rules():
    for path in new_fifos():
        reader = os.open(path, O_RDONLY | O_NONBLOCK)
        print(events(reader), os.read(reader, 9), oct(fcntl.fcntl(reader, fcntl.F_GETFL)))
        writers = [os.open(path, O_WRONLY), os.open(path, O_WRONLY | O_NONBLOCK)]
        print(attempt(os.read, reader, 9), os.write(writers[0], b"one"), os.write(writers[1], b"two"))
        print(os.readlink(f"/proc/self/fd/{reader}") == os.path.realpath(path)), perhaps_turn_real(reader)
        status = os.fstat(reader)
        print(stat.S_ISFIFO(status.st_mode), status.st_ino == os.stat(path).st_ino, attempt(os.lseek, reader, 0, 0),
              attempt(os.fsync, reader), attempt(os.write, reader, b"x"), fcntl.fcntl(reader, fcntl.F_GETPIPE_SZ),
              fcntl.ioctl(reader, termios.FIONREAD, bytes(4)))
        for writer in writers:
            print(events(writer), events(reader), os.read(reader, 2)), os.close(writer)
        print(events(reader), os.read(reader, 9), os.read(reader, 9), events(reader))
        writer = os.open(path, O_WRONLY)
        os.write(writer, b"lost"), os.close(reader)
        print(events(writer), attempt(os.write, writer, b"x")), os.close(writer)
        both = os.open(path, O_RDWR | O_NONBLOCK)
        print(attempt(os.read, both, 9)), os.close(both)


def the_opens_of_a_fifo_wait_for_each_other():
    for path in new_fifos():
        child = in_child(lambda: os.write(os.open(path, O_WRONLY), bytes(300000)))
        with open(path, "rb", 0) as reader:
            print(len(reader.read(1))), perhaps_turn_real(reader), print(len(reader.readall()))
        os.waitpid(child, 0)
    for path in new_fifos():
        child = in_child(lambda: print(open(path).read()))
        time.sleep(0.005), os.close(os.open(path, O_WRONLY)), os.waitpid(child, 0)


def listen(family, kind, address):
    listener = socket.socket(family, kind)
    listener.setsockopt(SOL_SOCKET, socket.SO_REUSEADDR, 1), listener.bind(address), listener.listen()
    return listener


LISTENERS = [listen(AF_UNIX, SOCK_STREAM, os.environ["TMPDIR"] + "/socket"), listen(AF_UNIX, SOCK_SEQPACKET, "socket"),
             listen(AF_UNIX, SOCK_STREAM, f"\0{os.getpid()}"), listen(AF_INET, SOCK_STREAM, ("127.0.0.1", 0))]
if attempt(lambda: socket.socket(AF_INET6).bind(("::1", 0))) is None:
    LISTENERS.append(listen(AF_INET6, SOCK_STREAM, ("::", 0)))
LISTENERS *= HAS_ADDRESSES


def connect(listener, family=None):
    client = socket.socket(family or listener.family, listener.type)
    address = listener.getsockname()
    client.connect(address if client.family == AF_UNIX else ("127.0.0.1" if client.family == AF_INET else "::1", address[1]))
    return client


def connections(kinds=(SOCK_STREAM, SOCK_SEQPACKET)):
    for kind in kinds:
        yield socket.socketpair(AF_UNIX, kind)
    for listener in LISTENERS:
        if listener.type in kinds:
            yield connect(listener), listener.accept()[0]


def both_ends_have_names():
    for listener, family in [(each, None) for each in LISTENERS] + [(last, AF_INET) for last in LISTENERS[-1:]]:
        print(events(listener))
        client = connect(listener, family)
        client.send(b"early"), print(events(listener)), perhaps_turn_real(client)
        server, address = listener.accept()
        print(address == server.getpeername(), server.recvfrom(9), TURNS_REAL and attempt(client.connect, client.getpeername()))
        if client.family == AF_UNIX:
            print(server.getsockname() == client.getpeername() == listener.getsockname(), repr(address),
                  array.array("i", server.getsockopt(SOL_SOCKET, socket.SO_PEERCRED, 12))[0] == os.getpid())
        else:
            print(address[0], server.getsockname()[0], client.getpeername()[0], address[1] == client.getsockname()[1],
                  server.getsockname()[1] == client.getpeername()[1] == listener.getsockname()[1])


def options_and_nonblocking_calls():
    if not HAS_ADDRESSES:
        return
    listener = LISTENERS[3]
    listener.setblocking(False), print(attempt(listener.accept))
    client = socket.socket()
    client.setblocking(False), client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 7)
    client.setsockopt(SOL_SOCKET, socket.SO_RCVBUF, 50000)
    print(events(client), attempt(client.getpeername), attempt(client.setsockopt, socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 0))
    watcher = select.epoll()
    watcher.register(listener, select.EPOLLIN | select.EPOLLET)
    print([errno.errorcode.get(client.connect_ex(listener.getsockname())) for _ in range(3)], len(watcher.poll(60)))
    server = listener.accept()[0]
    perhaps_turn_real(server)
    print(events(client), attempt(client.recv, 1), client.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY),
          [client.getsockopt(SOL_SOCKET, name) for name in (socket.SO_RCVBUF, socket.SO_ERROR, socket.SO_TYPE)],
          server.getsockopt(SOL_SOCKET, socket.SO_REUSEADDR))
    listener.setblocking(True)


def shutting_down():
    for how in SHUT_RD, SHUT_WR, SHUT_RDWR:
        for near, far in connections():
            near.send(b"to far"), far.send(b"to near"), near.shutdown(how), perhaps_turn_real(near)
            print(events(near), events(far), [attempt(end.recv, 9, MSG_DONTWAIT) for end in (near, near, far, far)])
            if how == SHUT_WR or near.family == AF_UNIX:
                print(attempt(near.send, b"x"), attempt(far.send, b"y"), attempt(far.shutdown, SHUT_WR), events(near),
                      attempt(near.shutdown, SHUT_WR))


def closing():
    for near, far in connections():
        near.send(b"last"), perhaps_turn_real(near), near.close()
        far.recv(1, MSG_PEEK), select.select([], [], [], 0.05 * TURNS_REAL)
        print(far.recv(9), far.recv(9), events(far), far.family == AF_UNIX and attempt(far.send, b"x"))


def streams_and_messages():
    for near, far in connections((SOCK_STREAM, SOCK_SEQPACKET, SOCK_DGRAM)):
        print(near.sendmsg([b"ab", b"", b"cde"]), near.send(b""), os.write(near.fileno(), b"fgh"), near.send(b"ijk"))
        perhaps_turn_real(far)
        parts = bytearray(1), bytearray(2)
        print(far.recv(2, MSG_PEEK), far.recvmsg_into(parts), parts, far.recv(1), os.read(far.fileno(), 2))
        print(far.recv(1), attempt(far.recv, 9, MSG_DONTWAIT), attempt(far.recv, 9, MSG_DONTWAIT))
    for near, far in connections((SOCK_STREAM,)):
        child = in_child(lambda: near.sendall(bytes(range(250)) * 4000))
        print(far.recv(10 ** 6, MSG_WAITALL) == bytes(range(250)) * 4000), os.waitpid(child, 0)


def splicing():
    with open("source", "wb") as file:
        file.write(bytes(range(256)) * 1024)
    source, target = os.open("source", O_RDONLY), os.open("target", os.O_CREAT | O_RDWR)
    (out, into), (second_out, second_into), (near, far) = os.pipe(), os.pipe(), socket.socketpair()
    print(attempt(lambda: os.splice(out, target, 9, flags=os.SPLICE_F_NONBLOCK)), attempt(os.splice, out, into, 9),
          attempt(os.splice, into, target, 9), attempt(os.splice, out, target, 9, 0))
    print(os.splice(source, into, 10 ** 6), os.lseek(source, 0, 1), os.splice(out, target, 60000, None, 5))
    perhaps_turn_real(out)
    print(LIBC.tee(out, second_into, 3, 0), os.splice(out, second_into, 2), os.read(second_out, 9),
          os.splice(out, near.fileno(), 4), os.splice(far.fileno(), second_into, 3), os.read(second_out, 9), far.recv(9))
    print(os.pread(target, 9, 2), os.fstat(target).st_size, os.lseek(target, 0, 1), len(os.read(out, 10 ** 6)))
    print(fcntl.fcntl(into, fcntl.F_SETPIPE_SZ, 200000), fcntl.fcntl(out, fcntl.F_GETPIPE_SZ), os.write(into, bytes(2 ** 18)))
    print(os.sendfile(near.fileno(), source, 7, 3), far.recv(9))


def a_pidfd_follows_its_process():
    child = in_child(lambda: time.sleep(600))
    pidfd, watcher = os.pidfd_open(child), select.epoll()
    watcher.register(pidfd, select.EPOLLIN), perhaps_turn_real(pidfd)
    print(watcher.poll(0), signal.pidfd_send_signal(pidfd, signal.SIGKILL), len(watcher.poll(60)))
    print(os.waitid(os.P_PIDFD, pidfd, os.WEXITED).si_status, attempt(signal.pidfd_send_signal, pidfd, 0))


def drain(end):
    """The kernel passes a terminal's bytes on in the background, but a poll waits for that."""
    got = []
    while events(end) & select.POLLIN:
        got.append(attempt(os.read, end, 5))
    return got


def change_modes(end, field, off=0, on=0, when=termios.TCSANOW):
    modes = termios.tcgetattr(end)
    modes[field] = modes[field] & ~off | on
    termios.tcsetattr(end, when, modes)


def a_terminal_has_a_line_discipline():
    for changes in [], [(3, termios.ECHO, termios.ECHONL)], [(3, termios.ICANON)], [(0, termios.ICRNL), (1, termios.OPOST)]:
        master, slave = os.openpty()
        for change in changes:
            change_modes(slave, *change)
        os.write(slave, b"out\n"), os.write(master, b"a\tb\x01\x85\rlong line\npush\x04\x04\npart")
        perhaps_turn_real(master)
        print(termios.tcgetattr(master), events(slave), fcntl.ioctl(slave, termios.FIONREAD, bytes(4)))
        print(drain(slave), b"".join(drain(master)), events(master))
        change_modes(slave, 3, when=termios.TCSAFLUSH), os.write(master, b"\n"), print(drain(slave), drain(master))
        second = os.open(os.ttyname(slave), O_RDONLY | O_NONBLOCK | os.O_NOCTTY)
        print(attempt(os.read, second, 9), oct(fcntl.fcntl(second, fcntl.F_GETFL)), oct(fcntl.fcntl(slave, fcntl.F_GETFL)))
        os.close(slave), print(events(master)), os.close(second), print(events(master), attempt(os.read, master, 9))
        os.close(master)


def read_to_end(master):
    return b"".join(iter(lambda: attempt(os.read, master, 9999), "EIO"))


def a_session_has_its_terminal():
    child, master = os.forkpty()
    if child == 0:
        guess(), fcntl.ioctl(0, termios.TIOCSWINSZ, bytes(range(8)))
        with open("/dev/tty", "wb", 0) as terminal:
            terminal.write(b"%r\n" % [os.tcgetpgrp(0) == os.getpid() == os.getsid(0), input(), os.get_terminal_size()])
        guess(), os.write(1, b"line\n" * 9000), os._exit(3)
    os.write(master, b"typed\n"), perhaps_turn_real(master)
    shown = read_to_end(master)
    print(shown[:99], len(shown), os.waitpid(child, 0)[1]), os.close(master)


def a_terminal_sends_signals():
    for act in lambda: os.write(master, b"\x03"), lambda: os.close(master):
        child, master = os.forkpty()
        if child == 0:
            signal.signal(signal.SIGINT, signal.SIG_DFL), guess(), os.write(1, b"ready"), time.sleep(600)
        os.read(master, 9), act(), print(os.waitpid(child, 0)[1])
    ended, held = os.pipe()
    child, master = os.forkpty()
    if child == 0:
        in_child(lambda: time.sleep(600)), guess(), os._exit(0)
    os.close(held), print(os.read(ended, 1), os.waitpid(child, 0)[1])


def only_the_kernel_knows():
    """A reset, a write over TCP to a peer that has gone, and a connection that is never accepted."""
    for near, far in connections():
        far.send(b"unread"), near.send(b"said"), near.close()
        print(events(far), [attempt(far.recv, 9) for _ in range(3)])
    for near, far in connections((SOCK_STREAM, SOCK_DGRAM)):
        near.close(), print([attempt(far.send, b"x") for _ in range(2)])
    near, far = socket.socketpair(AF_UNIX, SOCK_DGRAM | socket.SOCK_NONBLOCK)
    print(len(list(iter(lambda: attempt(os.write, near.fileno(), b"x"), "EAGAIN"))))
    os.mkfifo(path := os.environ["TMPDIR"] + "/unread"), print(attempt(os.open, path, O_WRONLY | O_NONBLOCK))
    while LISTENERS:
        with LISTENERS.pop() as listener:
            client = connect(listener)
            if len(LISTENERS) % 2:
                client.send(b"queued"), perhaps_turn_real(listener), print(listener.accept()[0].recv(9))
        print(attempt(client.recv, 9))


CASES = [a_fifo_has_the_kernels_rules, the_opens_of_a_fifo_wait_for_each_other, both_ends_have_names,
         options_and_nonblocking_calls, shutting_down, closing, streams_and_messages, splicing, a_pidfd_follows_its_process,
         a_terminal_has_a_line_discipline, a_session_has_its_terminal]
for case in CASES + [a_terminal_sends_signals, only_the_kernel_knows] * TURNS_REAL:
    print(case.__name__), guess(), case()
