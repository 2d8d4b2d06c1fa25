"""Programs that meet a wrong guess, an outsider or a limit. The first argument names one."""
import ctypes
import errno
import fcntl
import mmap
import os
import resource
import select
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

sys.path.insert(0, os.path.dirname(__file__))  # which `python3 -I` leaves out
from process_helpers import WORD, attempt, guess, is_stale, libc, receive_timeout, say, step  # noqa: E402

# ---- With a wrong guess. The parent never reads the share, and hears nothing from its child.

class Guesser:
    """A child that reads `header` when told to, and calls `wrongly` only if it is stale. It then says so, and stays."""

    def __init__(self, wrongly=lambda: None, first=lambda: None):
        self.told, self.tell = os.pipe()
        self.pid = os.fork()
        if self.pid == 0:
            first()
            os.read(self.told, 1)
            if is_stale():
                wrongly()
            say("child has the truth")
            os.read(self.told, 1)
            os._exit(0)

    def go(self):
        """Returns at the test's second line, while the child's guess is still open."""
        say("ready")
        step()
        os.write(self.tell, b"x")
        step()

    def end(self):
        os.write(self.tell, b"x")
        return attempt(lambda: os.waitpid(self.pid, 0)[1])


def channel(kind):
    if kind == "eventfd":
        return (os.eventfd(0),) * 2
    if kind == "socket":
        return [end.detach() for end in socket.socketpair()]
    return os.openpty() if kind == "terminal" else os.pipe()


def poll_after_taken(kind):
    reader, writer = channel(kind)
    os.write(writer, struct.pack("Q", 1))
    child = Guesser(lambda: os.read(reader, 8))
    child.go()
    say("readable:", bool(select.select([reader], [], [], 0)[0]))
    step()
    child.end()


def write_after_filled():
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    child = Guesser(lambda: os.write(writer, bytes(65536)))
    child.go()
    say("wrote:", attempt(os.write, writer, b"x"))
    step()
    child.end()


def read_after_unblocked():
    reader, writer = os.pipe()
    child = Guesser(lambda: os.set_blocking(reader, False))
    child.go()
    thread = threading.Thread(target=lambda: say("read:", attempt(os.read, reader, 9)))
    thread.start()
    step()
    os.write(writer, b"word")
    thread.join()
    child.end()


def group_after_left():
    child = Guesser(lambda: os.setpgid(0, 0))
    child.go()
    say("in our group:", os.getpgid(child.pid) == os.getpgrp())
    step()
    child.end()


def group_signal_after_left():
    """The child is in a group that the job has made. The sender's own guess is right."""
    leader = subprocess.Popen(["sleep", "600"], process_group=0)
    signal.signal(signal.SIGUSR1, lambda *_: say("child got the signal"))
    child = Guesser(lambda: os.setpgid(0, 0), first=lambda: os.setpgid(0, leader.pid))
    while os.getpgid(child.pid) != leader.pid:
        time.sleep(0.01)
    child.go()
    os.path.exists("calm")
    os.killpg(leader.pid, signal.SIGUSR1)
    step()
    child.end()


def group_after_leader_went_back():
    """As a shell makes a pipeline. The leader's checkpoint is older than its group."""
    def lead():
        os.read(go, 1)
        os.path.exists("calm")
        os.setpgid(0, 0)
        is_stale()
        say("child has the truth")
        time.sleep(600)
    go, tell = os.pipe()
    leader = os.fork() or lead()
    say("ready")
    step()
    os.write(tell, b"x")
    step()
    member = os.fork() or time.sleep(600)
    os.setpgid(member, leader)
    step()
    os.killpg(leader, signal.SIGTERM)
    for name, child in ("leader", leader), ("member", member):
        say(name, "has ended:", bool(select.select([os.pidfd_open(child)], [], [], 5)[0]))
        os.kill(child, signal.SIGKILL)


def status_in_sigchld(how):
    if how == "blocked":
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    else:
        @ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.POINTER(ctypes.c_int), ctypes.c_void_p)
        def handler(_, info, __):
            say("SIGCHLD with status", info[6])
        action = struct.pack("P128xi4xP", ctypes.cast(handler, ctypes.c_void_p).value, 4 | 0x10000000, 0)  # SA_SIGINFO, SA_RESTART
        libc.sigaction(signal.SIGCHLD, action, None)
    child = Guesser(lambda: os._exit(77))
    child.go()
    step()
    if how == "blocked":
        info = signal.sigtimedwait([signal.SIGCHLD], 0)
        say("pending:", info and info.si_status)
    child.end()


def child_while_ignored():
    """Here the parent guesses. Its child hears nothing from it, and ends at the test's second line."""
    say("ready")
    step()
    if not (child := os.fork()):
        step()
        os._exit(3)
    if is_stale():
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        time.sleep(600)
    say("status:", attempt(lambda: os.waitpid(child, 0)[1] >> 8))
    say("child has the truth")


def change_of_other(what):
    def through_memory(call, pid, word):
        parts = [struct.pack("PN", ctypes.addressof(buffer), 8) for buffer in (word, WORD)]
        assert call(pid, parts[0], 1, parts[1], 1, 0) == 8
        return word.value
    change, look = {
        "priority": (lambda pid: os.setpriority(os.PRIO_PROCESS, pid, 19), lambda pid: os.getpriority(os.PRIO_PROCESS, pid)),
        "affinity": (lambda pid: os.sched_setaffinity(pid, [min(os.sched_getaffinity(0))]), lambda pid: len(os.sched_getaffinity(pid))),
        "limit": (lambda pid: resource.prlimit(pid, resource.RLIMIT_CPU, (900, 900)), lambda pid: resource.prlimit(pid, resource.RLIMIT_CPU)),
        "memory": (lambda pid: through_memory(libc.process_vm_writev, pid, ctypes.create_string_buffer(b"new", 8)),
                   lambda pid: through_memory(libc.process_vm_readv, pid, ctypes.create_string_buffer(8)))}[what]
    child = Guesser()
    child.go()
    change(child.pid)
    step()
    say(what, look(child.pid))
    child.end()


def semaphore(identifier):
    """Goes back once, takes the semaphore with SEM_UNDO, and goes back again."""
    say("ready")
    step()
    is_stale()
    assert libc.semop(int(identifier), struct.pack("Hhh", 0, -1, 0x1000), 1) == 0
    say("asked")
    step()
    say("stale:", is_stale())
    step()


def refused_connection():
    closed, client = socket.socket(), socket.socket()
    closed.bind(("127.0.0.1", 0))
    client.setblocking(False)
    client.connect_ex(closed.getsockname())
    select.select([], [client], [])
    say("ready")
    step()
    is_stale()
    say(errno.errorcode.get(client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR), "connected"))


def received_folder():
    near, far = socket.socketpair()
    socket.send_fds(near, [b"x"], [os.open("/etc", os.O_RDONLY)])
    folder = socket.recv_fds(far, 1, 1)[1][0]
    say("ready")
    step()
    is_stale()
    say("has names:", libc.syscall(217, folder, ctypes.create_string_buffer(1 << 20), 1 << 20) > 0)  # getdents64


def kept_by_kernel(what):
    """Goes back once, asks something of the kernel, goes back again, and looks whether it still holds."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
    near, far = socket.socketpair()
    say("ready")
    step()
    is_stale()
    if what == "SIGIO":
        fcntl.fcntl(near, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(near, fcntl.F_SETFL, os.O_ASYNC)
    elif what == "mq_notify":
        queue = libc.mq_open(name := b"/queue-%d" % time.time_ns(), os.O_CREAT | os.O_RDWR, 0o600, None)
        libc.mq_unlink(name)
        assert libc.mq_notify(queue, struct.pack("Pii48x", 0, signal.SIGIO, 0)) == 0
    elif what == "mlock":
        assert libc.mlock(WORD, 1) == 0
    else:
        assert libc.capset(struct.pack("Ii", 0x20080522, 0), bytes(24)) == 0  # as for an ordinary user
    say("asked")
    step()
    is_stale()
    if what == "mlock":
        with open("/proc/self/status") as status:
            say("VmLck:\t       0 kB" not in status.read())
    elif what == "credentials":
        own = struct.pack("iii", os.getpid(), os.getuid(), os.getgid())
        say(attempt(near.sendmsg, [b"x"], [(socket.SOL_SOCKET, socket.SCM_CREDENTIALS, own)]) == 1)
    else:
        far.send(b"x") if what == "SIGIO" else libc.mq_send(queue, b"x", 1, 0)
        say(signal.sigtimedwait([signal.SIGIO], 5) is not None)


def input_with_ticks():
    """As a program with a tick of 10 ms does under `script`, `setsid` or tmux."""
    os.setsid()
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    say("ready")
    step()
    say("stale:", is_stale())
    step()
    say("got the line")
    signal.setitimer(signal.ITIMER_REAL, 0)


def alarm_across_rollback():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
    say("ready")
    step()
    signal.alarm(3)
    start = time.monotonic()
    is_stale()
    say("it is overdue:", time.monotonic() - start > 4, "it has rung:", signal.SIGALRM in signal.sigpending())


def queued_to_replaced():
    """The child goes back twice. The second time, its parent is waiting in sigqueue for a guess of its own."""
    told, tell = os.pipe()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    if not (child := os.fork()):
        for _ in range(2):
            os.read(told, 1)
            is_stale()
            say("child has the truth")
        say("child got:", getattr(signal.sigtimedwait([signal.SIGUSR1], 5), "si_signo", None))
        os._exit(0)
    say("ready")
    step()
    os.write(tell, b"x")
    step()
    os.write(tell, b"x")
    step()
    os.path.exists("calm")
    say("sigqueue:", errno.errorcode[ctypes.get_errno()] if libc.sigqueue(child, signal.SIGUSR1, 0) else 0)
    os.wait()


def count_group_signals():
    os.setpgid(0, 0)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGRTMIN])
    say("ready")
    step()
    is_stale()
    step()
    say(sum(1 for _ in iter(lambda: signal.sigtimedwait([signal.SIGRTMIN], 2), None)))


def many_groups():
    """Each child makes its group after a rollback, as `timeout` does."""
    made, tell = os.pipe()
    say("ready")
    step()
    children = []
    for _ in range(300):
        if not (child := os.fork()):
            is_stale() and time.sleep(600)
            os.setpgid(0, 0)
            os.write(tell, b"x")
            time.sleep(600)
        children.append(child)
    for _ in children:
        os.read(made, 1)
    say("under another number:", sum(os.getpgid(child) != child for child in children))
    say("not found:", sum(attempt(os.killpg, child, signal.SIGKILL) == "ESRCH" for child in children))
    for child in children:
        os.kill(child, signal.SIGKILL)


# ---- With outsiders, and limits.

def serial_port():
    """As a simulator does for its UART."""
    master, slave = os.openpty()
    say(os.ttyname(slave))
    step()
    os.write(master, b"booted\n")
    say("written")
    step()


def edge_on_output():
    """Writes to its standard output as Go and tokio do: until EAGAIN, and then it waits for an edge."""
    watcher = select.epoll()
    watcher.register(1, select.EPOLLOUT | select.EPOLLET)
    os.set_blocking(1, False)
    os.write(2, b"ready\n")
    step()
    guess()
    os.write(1, b"first")
    step()
    while attempt(os.write, 1, b"second") == "EAGAIN":
        watcher.poll()


def many_real_sockets():
    """Twelve processes, with a hundred descriptors each."""
    (done, tell), (release, hold) = os.pipe(), os.pipe()
    for _ in range(12):
        if not os.fork():
            os.close(hold)
            pairs = [socket.socketpair() for _ in range(50)]
            for one, _ in pairs:
                receive_timeout(one, 60)
            os.write(tell, b"x")
            os.read(release, 1)
            os._exit(0)
    os.close(tell)
    say(sum(len(os.read(done, 1)) for _ in range(12)))


def churn(what, count):
    """While a child's guess is open, it makes and drops things that it never keeps."""
    def memory():
        with mmap.mmap(-1, 16 << 20) as mapping:
            mapping.write(bytes(16 << 20))
    once = {"pairs": lambda: [end.close() for end in socket.socketpair()], "memory": memory,
            "datagram": lambda: socket.socket(socket.AF_INET, socket.SOCK_DGRAM).close()}[what]
    child = Guesser()
    child.go()
    for _ in range(int(count)):
        once()
    step()
    child.end()


def signalfd_after_exit():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    signals = libc.signalfd(-1, struct.pack("Q120x", 1 << signal.SIGCHLD - 1), os.O_NONBLOCK)
    (child := Guesser(lambda: os._exit(1))).go()
    say("readable:", bool(select.select([signals], [], [], 0)[0]))
    step()
    child.end()


globals()[sys.argv[1]](*sys.argv[2:])
