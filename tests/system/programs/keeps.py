"""keeps.py WHAT: has something that a clone would not, is rolled back, and prints what it has then."""
import ctypes
import os
import resource
import select
import signal
import sys
import threading
import time

QUEUED = signal.SIGRTMIN + 2
BOTH = [signal.SIGUSR1, QUEUED]


def pause():
    print("ready", flush=True)
    os.read(0, 1)


def guess():
    return os.read(os.open("header", os.O_RDONLY), 99).decode().strip()


def pending():
    return [(info.si_signo, info.si_pid == os.getpid()) for info in iter(lambda: signal.sigtimedwait(BOTH, 0), None)]


def own_signals():
    signal.pthread_sigmask(signal.SIG_BLOCK, BOTH)
    go = threading.Event()
    other = threading.Thread(target=lambda: go.wait() and print(pending()))
    other.start()
    for number in *BOTH, QUEUED:
        os.kill(os.getpid(), number)
    signal.pthread_kill(other.ident, signal.SIGUSR1)
    pause()
    print(guess(), pending())
    go.set()
    other.join()


def blocked_signals():
    """The test sends them while the guess is open."""
    signal.pthread_sigmask(signal.SIG_BLOCK, BOTH)
    pause()
    value = guess()
    os.read(0, 1)
    print(value, *(f"{info.si_signo}:{info.si_pid}" for info in iter(lambda: signal.sigtimedwait(BOTH, 0), None)))


def blocked_signals_after_threads():
    """The thread that is rolled back first becomes the process's first, and then ends."""
    signal.pthread_sigmask(signal.SIG_BLOCK, BOTH)
    os.kill(os.getpid(), QUEUED), signal.sigwait([QUEUED])
    for _ in range(30):
        other = threading.Thread(target=lambda: print(guess(), flush=True))
        other.start(), other.join()
        os.waitpid(os.fork() or os._exit(os.kill(os.getppid(), QUEUED) or 0), 0)
        guess(), time.sleep(0.03)
        assert pending() == [(QUEUED, False)]


def taken_signals():
    signal.pthread_sigmask(signal.SIG_BLOCK, BOTH)
    pause()
    value, taken = guess(), [signal.sigwaitinfo(BOTH) for _ in range(3)]
    print(value, *(f"{info.si_signo}:{info.si_pid}" for info in sorted(taken)), *pending())


def handled_signal():
    signal.set_wakeup_fd((wakeups := os.pipe2(os.O_NONBLOCK))[1])
    signal.signal(signal.SIGUSR1, lambda *_: None)
    pause()
    value = guess()
    select.select([wakeups[0]], [], [], 30)
    print(value, *os.read(wakeups[0], 9))
    os.read(0, 1)


def awaited_signal():
    signal.pthread_sigmask(signal.SIG_BLOCK, BOTH)
    pause()
    print(guess(), signal.sigtimedwait(BOTH, 30).si_signo, *pending())
    os.read(0, 1)


def processor_time():
    def clocks():
        return (time.process_time(), time.thread_time(), sum(os.times()[:2]), sum(resource.getrusage(resource.RUSAGE_SELF)[:2]),
                time.clock_gettime(time.pthread_getcpuclockid(threading.get_ident())))
    while time.process_time() < 0.2:
        pass
    before = clocks()
    pause()
    print(guess(), all(now >= then for now, then in zip(clocks(), before)))


def thread_timer():
    """A timer that signals one thread, as libc makes for SIGEV_THREAD."""
    libc, timer, rang, SIGEV_THREAD_ID = ctypes.CDLL(None), ctypes.c_void_p(), [], 4
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    other = threading.Thread(target=lambda: rang.append(signal.sigtimedwait([signal.SIGUSR1], 60)))
    other.start()
    event = (ctypes.c_int * 16)(0, 0, signal.SIGUSR1, SIGEV_THREAD_ID, other.native_id)
    libc.timer_create(time.CLOCK_MONOTONIC, event, ctypes.byref(timer))
    pause()
    value = guess()
    libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 0, 10**7), None)
    other.join()
    print(value, rang[0] is not None)


def timers():
    libc, made = ctypes.CDLL(None), [ctypes.c_void_p() for _ in range(2)]
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
    for timer in made:
        libc.timer_create(time.CLOCK_MONOTONIC, None, ctypes.byref(timer))
    libc.timer_delete(made[0])
    libc.timer_settime(made[1], 0, (ctypes.c_long * 4)(0, 10**7, 0, 10**7), None)
    pause()
    print(guess(), all(signal.sigtimedwait([signal.SIGALRM], 30) for _ in range(3)), libc.timer_delete(made[0]), libc.timer_delete(made[1]))


def thread_settings():
    def worker():
        os.sched_setaffinity(0, one := {max(os.sched_getaffinity(0))})
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        nice = os.nice(1)
        meet.wait(), meet.wait()
        print(value, (os.sched_getaffinity(0), os.sched_getscheduler(0), os.nice(0)) == (one, os.SCHED_BATCH, nice))
    meet = threading.Barrier(2)
    threading.Thread(target=worker).start()
    meet.wait(), pause()
    value = guess()
    meet.wait()


def thread_name():
    go, libc = threading.Event(), ctypes.CDLL(None)
    other = threading.Thread(target=go.wait)
    other.start()
    pause()
    print(guess(), libc.pthread_setname_np(ctypes.c_ulong(other.ident), b"worker"))
    go.set()


globals()[sys.argv[1]]()
