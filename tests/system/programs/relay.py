"""relay.py WAY: one process reads `header` and passes one bit of it on, and another prints that bit."""
import fcntl
import mmap
import os
import select
import signal
import socket
import sys
import threading
import time


def pause():
    print("ready", flush=True)
    os.read(0, 1)


def bit():
    return int(b"fresh" in os.read(os.open("header", os.O_RDONLY), 99))


def relay(send, receive):
    """Sender and receiver are siblings, so the receiver depends on the guess by that way alone."""
    pause()
    if (receiver := os.fork()) == 0:
        print(receive(), flush=True)
        os._exit(0)
    if os.fork() == 0:
        send(bit(), receiver)
        os._exit(0)
    os.wait(), os.wait()


def through(reader, writer):
    relay(lambda value, _: os.write(writer, b"%d" % value), lambda: int(os.read(reader, 1)))


def polling(look):
    """`look` gives 0 until the bit has been sent, and then 1 or 2."""
    def receive():
        while not (found := look()):
            time.sleep(0.01)
        return found - 1
    return receive


def pipe():
    through(*os.pipe())


def fifo():
    os.mkfifo(path := os.environ["TMPDIR"] + "/fifo")
    both = os.open(path, os.O_RDWR)
    os.unlink(path)
    through(both, both)


def socket_pair():
    through(*(end.detach() for end in socket.socketpair()))


def event():
    counter = os.eventfd(0)
    relay(lambda value, _: os.eventfd_write(counter, value + 1), lambda: os.eventfd_read(counter) - 1)


def epoll():
    reader, writer = os.pipe()

    def receive():
        watched = select.epoll()
        watched.register(reader, select.EPOLLIN | select.EPOLLET)
        watched.poll()
        return len(os.read(reader, 9)) - 1
    relay(lambda value, _: os.write(writer, b"x" * (value + 1)), receive)


def closing():
    pause()
    pipes, (done, tell) = (os.pipe(), os.pipe()), os.pipe()
    if os.fork() == 0:
        os.close(pipes[bit()][1])
        os.read(done, 1)
        os._exit(0)
    for _, writer in pipes:
        os.close(writer)
    readers = [reader for reader, _ in pipes]
    print(readers.index(select.select(readers, [], [])[0][0]))
    os.write(tell, b"x")
    os.wait()


def by_name(folder):
    names = [f"{folder}/bit{value}" for value in (0, 1)]
    look = polling(lambda: os.path.exists(names[0]) + 2 * os.path.exists(names[1]))
    relay(lambda value, _: open(names[value], "w"), look)
    os.unlink(names[1])


def shared_name():
    by_name(".")


def temporary_name():
    by_name(os.environ["TMPDIR"])


def by_size(file):
    relay(lambda value, _: os.write(file, b"x" * (value + 1)), polling(lambda: len(os.pread(file, 9, 0))))


def shared_file():
    by_size(os.open("log", os.O_RDWR))


def temporary_file():
    by_size(os.open(os.environ["TMPDIR"], os.O_TMPFILE | os.O_RDWR))


def offset():
    file = os.open("calm", os.O_RDONLY)
    relay(lambda value, _: os.read(file, value + 1), polling(lambda: os.lseek(file, 0, os.SEEK_CUR)))


def exit_status():
    pause()
    if os.fork() == 0:
        os._exit(bit())
    print(os.WEXITSTATUS(os.wait()[1]))


def signals():
    both = [signal.SIGUSR1, signal.SIGUSR2]
    signal.pthread_sigmask(signal.SIG_BLOCK, both)
    relay(lambda value, receiver: os.kill(receiver, both[value]), lambda: both.index(signal.sigwait(both)))


def mapping():
    memory = mmap.mmap(-1, 1)
    relay(lambda value, _: memory.write_byte(value + 1), polling(lambda: memory[0]))


def lock():
    files = [os.open(name, os.O_RDONLY) for name in ("calm", "log")]
    for file in files:
        fcntl.flock(file, fcntl.LOCK_EX)

    def first_free():
        for value, name in enumerate(("calm", "log")):
            try:
                with open(name) as file:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return value + 1
            except BlockingIOError:
                pass

    relay(lambda value, _: fcntl.flock(files[value], fcntl.LOCK_UN), polling(first_free))


def thread():
    pause()
    found, known = [], threading.Event()
    printer = threading.Thread(target=lambda: known.wait() and print(found[0], flush=True))
    printer.start()
    found.append(bit())
    known.set()
    printer.join()


globals()[sys.argv[1]]()
