"""own_signals.py: signals between a job's own processes. It prints the same in a job as outside one."""
import ctypes
import errno
import os
import select
import signal
import subprocess
import sys
import threading
import time
from signal import SIG_BLOCK, SIGCONT, SIGKILL, SIGRTMIN, SIGTERM, SIGUSR1

LIBC = ctypes.CDLL(None)


def guess():
    """Gives the process an open guess, whatever leases its client has."""
    os.close(os.open(f"file{os.getpid()}", os.O_CREAT))


def attempt(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def start(work, prepare=lambda: None):
    """Returns once the child has prepared, and the parent has guessed something that the child does not depend on."""
    ready, tell = os.pipe()
    if not (child := os.fork()):
        prepare(), os.close(tell), work(), os._exit(0)
    os.close(tell), os.read(ready, 1), os.close(ready), guess()
    return child


def status_of(child):
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def spin():
    while True:
        pass


def sleep_in_two_threads():
    threading.Thread(target=time.sleep, args=(600,)).start(), threading.Event().wait()


def ends_whatever_it_is_doing():
    for work in (spin, signal.pause, sleep_in_two_threads, lambda: time.sleep(600), lambda: os.read(os.pipe()[0], 1),
                 lambda: select.select([], [], []), lambda: os.execl("/bin/sleep", "sleep", "600")):
        for number in SIGKILL, SIGTERM:
            os.kill(child := start(work), number)
            print(status_of(child), attempt(os.kill, child, number))


def runs_a_handler():
    for work in spin, lambda: os.read(os.pipe()[0], 1), lambda: time.sleep(600):
        os.kill(child := start(work, lambda: LIBC.signal(SIGTERM, LIBC._exit)), SIGTERM)
        print(status_of(child))


def names_its_sender_and_queues():
    go, tell = os.pipe()

    def work():
        os.read(go, 1)
        while info := signal.sigtimedwait([SIGUSR1, SIGRTMIN], 0):
            print(info.si_signo, info.si_code, info.si_pid == os.getppid(), info.si_uid == os.getuid())
    child = start(work, lambda: signal.pthread_sigmask(SIG_BLOCK, [SIGUSR1, SIGRTMIN]))
    for number in SIGUSR1, SIGUSR1, SIGRTMIN, SIGRTMIN:
        os.kill(child, number)
    os.write(tell, b"x"), status_of(child)


def interrupts_nothing_if_it_is_ignored():
    go, tell = os.pipe()
    child = start(lambda: os._exit(len(os.read(go, 9))), lambda: signal.signal(SIGTERM, signal.SIG_IGN))
    os.kill(child, SIGTERM), os.kill(child, SIGCONT), os.write(tell, b"abc")
    print(status_of(child))


def reaches_a_whole_group():
    ended, held = os.pipe()
    child = start(signal.pause, lambda: (os.setpgid(0, 0), os.fork()))
    os.close(held), os.killpg(child, SIGTERM)
    print(os.read(ended, 1), status_of(child))


def comes_from_timeout():
    """Only the signal to the group ends the first sleep. That starts before the timer does, since even the kernel's signal misses
    the child of a shell that has blocked it for vfork, and a signal to a process in the middle of its birth has to wait."""
    script = 'sleep 600 & exec timeout 0.01 sh -c ": >file; exec sleep 600"'
    print(subprocess.run(["sh", "-c", script], process_group=0, stdout=subprocess.PIPE).returncode)


for case in (ends_whatever_it_is_doing, runs_a_handler, names_its_sender_and_queues, interrupts_nothing_if_it_is_ignored,
             reaches_a_whole_group, comes_from_timeout):
    if case.__name__ in sys.argv or len(sys.argv) == 1:
        print(case.__name__), guess(), case()
