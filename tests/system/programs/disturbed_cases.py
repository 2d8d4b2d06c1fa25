"""Calls that another thread's close() disturbs, and SIGCHLDs that have nothing new to tell. The first argument names a case."""
import ctypes
import fcntl
import os
import resource
import select
import signal
import socket
import struct
import sys
import termios
import threading
import time

sys.path.insert(0, os.path.dirname(__file__))  # which `python3 -I` leaves out
from process_helpers import attempt, libc, receive_timeout, say  # noqa: E402

SA_NOCLDSTOP = 1
TIME_TO_BLOCK = 3


def in_thread(call):
    """Returns as the thread is about to make the call, whose result it prints."""
    ready = threading.Event()
    thread = threading.Thread(target=lambda: (ready.set(), say(attempt(call))), daemon=True)
    thread.start()
    ready.wait()
    return thread


def in_child(body):
    if not (child := os.fork()):
        body()
        os._exit(0)
    return child


def close_and_use_again(number):
    os.dup2(os.open("/dev/zero", os.O_RDWR), number)


def close_during_waitall():
    near, far = socket.socketpair()
    far.send(b"abc")
    thread = in_thread(lambda: near.recv(6, socket.MSG_WAITALL))
    while fcntl.ioctl(near, termios.FIONREAD, b"xxxx") != bytes(4):
        time.sleep(0.01)
    close_and_use_again(near.fileno())
    time.sleep(0.5)
    far.send(b"def")
    thread.join()


def close_and_signal():
    """A usual way to end a reader. The handler makes no system call."""
    signal.signal(signal.SIGUSR1, lambda *_: None)
    signal.siginterrupt(signal.SIGUSR1, False)
    reader, _ = os.pipe()
    thread = in_thread(lambda: os.read(reader, 1))
    time.sleep(0.5)
    os.close(reader)
    libc.syscall(234, os.getpid(), thread.native_id, signal.SIGUSR1)  # tgkill, which does not mind a thread that has ended
    thread.join(15)


def close_during_splice(which):
    (source, feed), (drain, target) = os.pipe(), os.pipe()
    os.dup(target)
    thread = in_thread(lambda: os.splice(source, target, 9))
    time.sleep(TIME_TO_BLOCK)
    close_and_use_again(source if which == "source" else target)
    time.sleep(0.5)
    attempt(os.write, feed, b"abc")
    thread.join()
    os.set_blocking(drain, False)
    say(attempt(os.read, drain, 9))


def close_during_epoll():
    (reader, writer), poller = os.pipe(), select.epoll()
    poller.register(reader, select.EPOLLIN)
    thread = in_thread(lambda: len(poller.poll()))
    time.sleep(TIME_TO_BLOCK)
    poller.close()
    os.write(writer, b"x")
    thread.join()


def open_signalfd():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    return libc.signalfd(-1, struct.pack("Q120x", 1 << signal.SIGCHLD - 1), os.O_NONBLOCK)


def children_end_together():
    signals = open_signalfd()
    for _ in range(80):
        reader, writer = os.pipe()
        left = {in_child(lambda: (os.close(writer), os.read(reader, 1))) for _ in range(12)}
        os.close(reader), os.close(writer)
        while select.select([signals], [], [], None if left else 0)[0]:
            if attempt(os.read, signals, 128) == "EAGAIN":
                return say("readable, but empty")
            while left and (ended := os.waitpid(-1, os.WNOHANG)[0]):
                left.remove(ended)
    say("a record each time")


def start_unheard_child():
    """One whose stops send no SIGCHLD."""
    libc.sigaction(signal.SIGCHLD, struct.pack("P128xi4xP", ctypes.cast(libc.abs, ctypes.c_void_p).value, SA_NOCLDSTOP, 0), None)
    return in_child(lambda: time.sleep(60))


def stop(child):
    os.kill(child, signal.SIGSTOP)
    os.waitpid(child, os.WUNTRACED)


def sigchld_from_the_program():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    stop(child := start_unheard_child())
    time.sleep(0.5)
    for _ in range(2):
        os.kill(os.getpid(), signal.SIGCHLD)
        say("pending:", signal.SIGCHLD in signal.sigpending(), "code:", (info := signal.sigtimedwait([signal.SIGCHLD], 0)) and info.si_code)
    os.kill(child, signal.SIGKILL)


def signalfd_after_unheard_stop():
    signals = open_signalfd()
    stop(child := start_unheard_child())
    say("readable:", bool(select.select([signals], [], [], 5)[0]))
    os.kill(child, signal.SIGKILL)


def signal_behind_unheard_stop():
    """The parent is stopped while both come, and takes SIGCHLD first, since it has the lower number."""
    reader, writer = os.pipe()

    def parent():
        signal.signal(signal.SIGWINCH, lambda *_: None)
        os.write(writer, b"%d" % start_unheard_child())
        libc.pause()
        os.write(writer, b"x")
    sleeper = in_child(parent)
    child = int(os.read(reader, 9))
    time.sleep(TIME_TO_BLOCK)
    stop(sleeper)
    os.kill(child, signal.SIGSTOP)
    time.sleep(0.5)
    os.kill(sleeper, signal.SIGWINCH)
    os.kill(sleeper, signal.SIGCONT)
    say("pause ended:", bool(select.select([reader], [], [], 15)[0]))
    for one in (child, sleeper):
        attempt(os.kill, one, signal.SIGKILL)


def stop_an_orphan():
    def keep_writing():
        """So that whatever ends is released only a round trip later."""
        while True:
            with open("note", "a") as note:
                note.write("x")
            time.sleep(0.005)

    def parent():
        os.setpgid(orphan := in_child(lambda: time.sleep(60)), 0)
        os.write(writer, b"%d" % orphan)
    writing = in_child(keep_writing)
    for _ in range(5):
        reader, writer = os.pipe()
        os.waitpid(in_child(parent), 0)
        os.close(writer)
        os.kill(orphan := int(os.read(reader, 9)), signal.SIGSTOP)
        say("ended" if select.select([reader], [], [], 1)[0] else "alive")
        attempt(os.kill, orphan, signal.SIGKILL)
    os.kill(writing, signal.SIGKILL)


def calls_on_a_zombie():
    os.waitid(os.P_PID, zombie := in_child(lambda: None), os.WEXITED | os.WNOWAIT)
    say(libc.sigqueue(zombie, 0, None), attempt(resource.prlimit, zombie, resource.RLIMIT_CPU))
    processor = min(os.sched_getaffinity(0))

    def change_settings_and_end(by_signal):
        resource.setrlimit(resource.RLIMIT_CPU, (77, 88)), os.sched_setaffinity(0, [processor])
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0)), os.nice(19)
        by_signal and signal.setitimer(signal.ITIMER_REAL, 0.01) and time.sleep(60)
    for by_signal in False, True:
        os.waitid(os.P_PID, zombie := in_child(lambda: change_settings_and_end(by_signal)), os.WEXITED | os.WNOWAIT)
        for _ in "zombie", "gone":
            say(libc.sigqueue(zombie, signal.SIGTERM, None), libc.syscall(234, zombie, zombie, signal.SIGTERM),  # tgkill
                attempt(resource.prlimit, zombie, resource.RLIMIT_CPU), attempt(os.sched_getaffinity, zombie) == {processor},
                attempt(os.sched_getscheduler, zombie), attempt(os.sched_getparam, zombie),
                attempt(os.getpriority, os.PRIO_PROCESS, zombie), attempt(os.setpriority, os.PRIO_PROCESS, zombie, 19))
            attempt(os.waitpid, zombie, 0)


def close_during_tee():
    (source, feed), (drain, target) = os.pipe(), os.pipe()
    os.dup(target)
    thread = in_thread(lambda: libc.tee(source, target, 9, 0))
    time.sleep(TIME_TO_BLOCK)
    close_and_use_again(target)
    os.write(feed, b"abc")
    thread.join()
    os.set_blocking(drain, False)
    say(attempt(os.read, drain, 9))


def close_during_sendfile(which):
    """The pipe is full."""
    (drain, target), source = os.pipe(), os.memfd_create("source")
    os.pwrite(source, b"abc", 0), os.write(target, bytes(65536)), os.dup(target)
    same_source = os.dup(source)
    thread = in_thread(lambda: os.sendfile(target, source, None, 9))
    time.sleep(TIME_TO_BLOCK)
    close_and_use_again(source if which == "source" else target)
    os.read(drain, 65536)
    thread.join()
    os.set_blocking(drain, False)
    say(attempt(os.read, drain, 9), os.lseek(same_source, 0, os.SEEK_CUR))


def write_during_unheard_stop():
    child = start_unheard_child()
    near, far = socket.socketpair()
    receive_timeout(near, 60)  # which makes it the kernel's

    def stop_and_read():
        near.close()
        time.sleep(TIME_TO_BLOCK)
        os.kill(child, signal.SIGSTOP)
        time.sleep(0.5)
        while far.recv(1 << 20):
            pass
    in_child(stop_and_read)
    say(libc.write(near.fileno(), bytes(1 << 22), 1 << 22))
    os.kill(child, signal.SIGKILL)


def stop_and_continue():
    """The stop is waited for, or only looked at. Either way the news of the continue is there at once, and once."""
    child, heard = in_child(lambda: time.sleep(60)), set()
    for turn in range(60):
        os.kill(child, signal.SIGSTOP)
        os.waitid(os.P_PID, child, os.WSTOPPED | turn % 2 * os.WNOWAIT)
        os.kill(child, signal.SIGCONT)
        first = os.waitid(os.P_PID, child, os.WCONTINUED | os.WNOHANG)
        time.sleep(0.02)
        heard.add((bool(first), bool(os.waitid(os.P_PID, child, os.WCONTINUED | os.WNOHANG))))
    say(sorted(heard))
    os.kill(child, signal.SIGKILL)


globals()[sys.argv[1]](*sys.argv[2:])
