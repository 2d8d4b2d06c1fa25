"""last_signals.py WAY NUMBER: uses a signal that the runtime uses too."""
import ctypes
import os
import select
import signal
import struct
import sys
import threading
import time

sys.path.insert(0, os.path.dirname(__file__))  # which `python3 -I` leaves out
from process_helpers import libc, say  # noqa: E402

WAY, NUMBER = sys.argv[1], int(sys.argv[2])
HEARD, TELL = os.pipe2(os.O_NONBLOCK)


def send_from_child(delay=0):
    if not (child := os.fork()):
        time.sleep(delay), os.kill(os.getppid(), NUMBER), os._exit(0)
    return child


def handled(wait=20):
    return len(os.read(HEARD, 99)) if select.select([HEARD], [], [], wait)[0] else 0


def block():
    signal.pthread_sigmask(signal.SIG_BLOCK, [NUMBER])


signal.signal(NUMBER, lambda *_: None)
signal.set_wakeup_fd(TELL)
match WAY:
    case "unblock":
        block(), os.waitpid(send_from_child(), 0), os.waitpid(send_from_child(), 0)
        say(handled(0.2), NUMBER in signal.sigpending(), NUMBER in signal.pthread_sigmask(signal.SIG_UNBLOCK, [NUMBER]), handled())
    case "suspend":
        block()
        for delay in 0, 0.5:
            child = send_from_child(delay)
            delay or os.waitpid(child, 0)
            say(libc.sigsuspend(bytes(128)), handled())
    case "wait":
        block(), os.waitpid(child := send_from_child(), 0)
        say(signal.sigwaitinfo([NUMBER]).si_pid == child, send_from_child(0.5) == signal.sigwaitinfo([NUMBER]).si_pid, handled(0))
    case "waiting_thread":
        block(), send_from_child(0.5)
        threading.Thread(target=lambda: say(signal.sigwait([NUMBER]) == NUMBER)).start()
    case "handling_thread":
        threading.Thread(target=time.sleep, args=[60], daemon=True).start()
        block(), send_from_child()
        say(handled())
    case "raise":
        signal.raise_signal(NUMBER), os.kill(os.getpid(), NUMBER)
        say(handled())
    case "timer":
        libc.timer_create(time.CLOCK_MONOTONIC, struct.pack("Pii48x", 0, NUMBER, 0), ctypes.byref(timer := ctypes.c_void_p()))
        libc.timer_settime(timer, 0, struct.pack("4l", 0, 0, 0, 10**7), None)
        say(handled())
    case "ignore":
        signal.signal(NUMBER, signal.SIG_IGN), os.waitpid(send_from_child(), 0)
        say(handled(0.2))
    case "discard":
        block(), os.kill(os.getpid(), NUMBER), signal.signal(NUMBER, signal.SIG_IGN)
        say(signal.sigpending())
    case "default":
        signal.signal(NUMBER, signal.SIG_DFL)
        os.kill(child := os.fork() or os._exit(time.sleep(20) or 0), NUMBER)
        say(os.waitpid(child, 0)[1])
    case "poll":
        block(), send_from_child(2)
        reader, writer = os.pipe()
        os.fork() or (time.sleep(4), os.write(writer, b"."), os._exit(0))
        say(libc.poll(ctypes.create_string_buffer(struct.pack("ihh", reader, select.POLLIN, 0)), 1, 2500))
    case "blocked_in_poll":
        child = send_from_child(0.2)
        while not os.waitpid(child, os.WNOHANG)[0]:
            libc.ppoll(None, 0, struct.pack("2l", 1, 0), struct.pack("Q120x", 1 << NUMBER - 1))
        say(handled(5))
    case "write":
        block()
        reader, writer = os.pipe()
        os.fork() or (os.read(reader, 1), time.sleep(0.3), os.kill(os.getppid(), NUMBER), time.sleep(0.3), os.close(writer),
                      open(reader, "rb").read(), os._exit(0))
        say(os.write(writer, bytes(3 << 20)), NUMBER in signal.sigpending())
    case "sleep":
        block()
        child = os.fork() or [(time.sleep(0.25), os.kill(os.getppid(), NUMBER)) for _ in range(30)] and os._exit(0)
        say(libc.usleep(600_000), select.epoll().poll(0.6), signal.sigtimedwait([62], 0.6), os.waitpid(child, os.WNOHANG))
        os.kill(child, signal.SIGKILL)
    case "signalfd":
        block()
        signals = libc.signalfd(-1, struct.pack("Q120x", 1 << NUMBER - 1), 0)
        os.waitpid(send_from_child(), 0)
        say(len(select.select([signals], [], [], 2)[0]))
    case "signalfd_reads":
        block()
        signals = libc.signalfd(-1, bytes(128), 0)
        libc.signalfd(os.dup(signals), struct.pack("Q120x", 1 << NUMBER - 1), 0)
        child = send_from_child(0.3)
        say(struct.unpack_from("I8xI", os.read(signals, 128)) == (NUMBER, child))
        child, parts = send_from_child(), [bytearray(4), bytearray(124)]
        say(os.readv(signals, parts), struct.unpack_from("I8xI", b"".join(parts)) == (NUMBER, child))
        say(select.select([signals], [], [], 0.2)[0], os.readv(signals, []))
    case "order":
        signal.pthread_sigmask(signal.SIG_BLOCK, [63, 64])
        os.kill(os.getpid(), NUMBER), os.kill(os.getpid(), 63 + 64 - NUMBER)
        say([int(signal.sigwait([63, 64])) for _ in range(2)])
    case "signalfd_epoll" | "signalfd_thread":
        block()
        signals, unrelated = (libc.signalfd(-1, struct.pack("Q120x", mask), 0) for mask in (1 << NUMBER - 1, 1 << 40))
        events = select.epoll()
        events.register(signals, select.EPOLLIN | select.EPOLLET), events.register(unrelated, select.EPOLLIN)

        def serve():
            for _ in range(2):
                send_from_child(0.3)
                say(events.poll(20) == [(signals, select.EPOLLIN)], len(os.read(signals, 1024)), events.poll(0.1))
        threading.Thread(target=serve).start() if WAY == "signalfd_thread" else serve()
