"""copier_and_remover.py CHANNEL ORIGINAL COPY LATENESS LOCAL_FOLDER

A child copies a file, and then tells its parent by the channel. The parent begins to listen so many seconds late, and removes
the original once it has heard. A child that cannot copy says "failed", and never tells. COPY may be "-", for standard output.

Each channel gives what the child does first, how it tells, and how the parent hears."""
import errno
import fcntl
import mmap
import os
import select
import signal
import socket
import sys
import time

channel, original, copy, lateness, local = sys.argv[1:]
FOLDERS = {"share": ".", "local": f"{local}/public", "private": f"{local}/private", "tmpdir": os.environ["TMPDIR"]}
MORE_THAN_FITS = 1 << 20


def nothing():
    pass


def until(condition):
    while not condition():
        time.sleep(0.02)


def write_all(file, data):
    while data:
        data = data[os.write(file, data):]


def ends(kind):
    if kind == "fifo":
        os.mkfifo(path := f"{FOLDERS['tmpdir']}/fifo")
        return os.open(path, os.O_RDWR), os.open(path, os.O_WRONLY)
    if kind == "tcp":
        listener = socket.create_server(("127.0.0.1", 0))
        writer = socket.create_connection(listener.getsockname())
        return listener.accept()[0].detach(), writer.detach()
    return {"pipe": os.pipe, "terminal": os.openpty, "kernel": lambda: os.pipe2(os.O_DIRECT),
            "eventfd": lambda: [os.eventfd(0)] * 2, "pair": lambda: [end.detach() for end in socket.socketpair()]}[kind]()


def by_bytes(kind):
    reader, writer = ends(kind)
    return nothing, lambda: os.write(writer, (1).to_bytes(8, "little")), lambda: os.read(reader, 8)


def by_room(kind):
    reader, writer = ends(kind)

    def drain():
        left = MORE_THAN_FITS
        while left:
            left -= len(os.read(reader, left))

    return nothing, drain, lambda: write_all(writer, b"x" * MORE_THAN_FITS)


def by_close(kind):
    reader, writer = ends(kind)
    return nothing, lambda: os.close(writer), lambda: (os.close(writer), os.read(reader, 1))


def by_exit(way):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    return nothing, nothing, {"wait": os.wait, "pidfd": lambda: select.select([os.pidfd_open(child)], [], []),
                              "signal": lambda: signal.sigwait([signal.SIGCHLD])}[way]


def by_signal():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    return nothing, lambda: os.kill(os.getppid(), signal.SIGUSR1), lambda: signal.sigwait([signal.SIGUSR1])


def by_memory():
    memory = mmap.mmap(-1, 1)
    return nothing, lambda: memory.write(b"x"), lambda: until(lambda: memory[0])


def by_offset():
    file = os.open("lock", os.O_RDONLY)
    return nothing, lambda: os.lseek(file, 1, os.SEEK_SET), lambda: until(lambda: os.lseek(file, 0, os.SEEK_CUR))


def by_proc():
    return nothing, lambda: os.chdir("/"), lambda: until(lambda: os.readlink(f"/proc/{child}/cwd") == "/")


def by_flag(place):
    path = f"{FOLDERS[place]}/done"
    return nothing, lambda: os.mkdir(path), lambda: until(lambda: os.access(path, os.F_OK))


def by_lock(place, call):
    file, lock = open(f"{FOLDERS[place]}/lock", "a"), getattr(fcntl, call)
    return (lambda: lock(file, fcntl.LOCK_EX), lambda: lock(file, fcntl.LOCK_UN),
            lambda: lock(os.open(file.name, os.O_RDWR), fcntl.LOCK_EX))


def make_copy():
    os.stat("permit")
    with open(original, "rb") as source:
        target = 1 if copy == "-" else os.open(os.path.expandvars(copy), os.O_WRONLY | os.O_CREAT)
        write_all(target, source.read())
    os.close(target)


way, *details = channel.split("-")
prepare, tell, hear = globals()[f"by_{way}"](*details)
(is_prepared, prepared), (may_go, go) = os.pipe(), os.pipe()
if not (child := os.fork()):
    os.close(go), prepare(), os.write(prepared, b"x"), os.read(may_go, 1)
    try:
        make_copy()
    except OSError:
        os.write(2, b"failed\n"), signal.pause()
    try:
        tell()
    except OSError as error:  # only output may overdraw a quota, which then refuses a flag on the share
        assert error.errno == errno.EDQUOT and copy == "-", error
        os.write(2, b"failed\n"), signal.pause()
    if way != "exit":
        os.read(may_go, 1)
    os._exit(0)
os.read(is_prepared, 1), os.write(2, b"ready\n"), os.read(0, 1), os.write(go, b"x")
time.sleep(float(lateness)), hear(), os.remove(original)
