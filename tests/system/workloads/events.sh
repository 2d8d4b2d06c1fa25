# Event loops over the job's own pipes and counters, with a guess between any two steps.
/usr/bin/python3 -BI - <<'END'
import asyncio, os, select, socket, threading
from select import EPOLLET, EPOLLIN, EPOLLONESHOT, EPOLLOUT
watched, names = select.epoll(), {}
def show(timeout=0):
    open("log", "a").write(".")
    print(sorted((names[fd], events) for fd, events in watched.poll(timeout)), flush=True)
def add(name, fd, events):
    names[fd] = name
    watched.register(fd, events)
for kind in 0, EPOLLET, EPOLLONESHOT:
    (reader, writer), counter = os.pipe(), os.eventfd(0, os.EFD_NONBLOCK)
    add("pipe", reader, EPOLLIN | kind), add("counter", counter, EPOLLIN | kind), show()
    for n in 1, 2:
        os.write(writer, b"x"), os.eventfd_write(counter, n), show(), show()
    watched.modify(reader, EPOLLIN | kind), show()
    print(os.read(reader, 9), os.eventfd_read(counter)), show()
    os.close(writer), show(), os.close(reader), watched.unregister(counter), show()

# From another thread, while this one waits; then beside the kernel's own, and as the kernel's own.
(reader, writer), (near, far) = os.pipe(), socket.socketpair(type=socket.SOCK_SEQPACKET)
other = threading.Timer(0.05, add, ["late", writer, EPOLLOUT | EPOLLONESHOT])
other.start(), show(30), other.join()
add("pipe", reader, EPOLLIN), add("counter", counter, EPOLLIN), add("socket", near.fileno(), EPOLLIN)
far.send(b"x"), os.write(writer, b"x"), show(), near.recv(1)
for _ in range(9000):
    os.eventfd_write(counter, 2)
show(), print(os.eventfd_read(counter)), show()
print(len(select.select([watched], [], [], 0)[0])), show(), os.read(reader, 1), show()
os.stat("log"), far.close(), show()

# A set that a child shares, or that outlives execve.
def in_child(work):
    print(os.waitpid(os.fork() or os._exit(work() or 0), 0)[1] >> 8, flush=True)
for turn in range(4):
    shared, (full, filler) = select.epoll(), os.pipe()
    os.write(filler, b"x"), turn and shared.register(full, EPOLLIN), os.stat("log")
    if turn == 3:
        os.set_inheritable(shared.fileno(), True), os.set_inheritable(full, True)
    again = f"import os, select; os._exit(len(select.epoll.fromfd({shared.fileno()}).poll(0)))"
    in_child([lambda: shared.register(full, EPOLLIN), lambda: len(shared.poll(0)), lambda: shared.unregister(full),
              lambda: os.execl("/usr/bin/python3", "python3", "-ISc", again)][turn])
    print(len(shared.poll(0)), flush=True)

# A socket pair, which the kernel takes over with bytes on their way in both directions.
def tried(call, *arguments):
    os.stat("log")
    try:
        print(call(*arguments), flush=True)
    except OSError as error:
        print(error.errno, flush=True)
for ending in "close", "reset", "shutdown", "peek", "pass":
    near, far = socket.socketpair()
    add("near", near.fileno(), EPOLLIN | EPOLLOUT), show(), tried(near.recv, 9, socket.MSG_DONTWAIT)
    near.sendall(b"n" * 150_000), far.sendall(b"far"), show(), tried(near.recv, 1)
    if ending == "shutdown":
        near.shutdown(socket.SHUT_WR)
    if ending == "peek":
        tried(near.recv, 9, socket.MSG_PEEK)
    if ending == "pass":
        socket.send_fds(far, [b"+"], [reader])
    left = 150_000
    while left and ending != "reset":
        left -= len(far.recv(left))
    tried(far.recv, 1, socket.MSG_DONTWAIT), far.close(), show()
    tried(near.recv, 9), tried(near.recv, 9), tried(near.send, b"x"), near.close()

async def child(n):
    started = await asyncio.create_subprocess_shell(f"echo {n} >f{n}; cat f{n}", stdout=asyncio.subprocess.PIPE)
    return (await started.communicate())[0]
async def children():
    print(await asyncio.gather(*map(child, range(4))))
asyncio.run(children())
END
for n in 1 2 3; do timeout 100 cat f$n; done
timeout 0.2 sh -c 'while :; do cat f1 >/dev/null; sleep 0.02; done' || echo "status $?"
