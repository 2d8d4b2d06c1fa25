"""A parent hands pipe after pipe to the kernel while its child is busy with it."""
import fcntl
import os
import select
import termios


def keep_busy(reader):
    """Until a byte comes."""
    while True:
        fcntl.ioctl(reader, termios.FIONREAD, b"1234")
        os.close(os.dup(reader))
        with select.epoll() as events:
            events.register(reader)
            events.poll(0)
        if select.select([reader], [], [], 0)[0]:
            return os.read(reader, 1)


def turn_real(writer):
    """Only the kernel can splice."""
    with open("/dev/zero", "rb") as zeros:
        os.splice(zeros.fileno(), writer, 1)


def in_child(work):
    if (child := os.fork()) == 0:
        os._exit(0 if work() else 1)
    return child


for _ in range(200):
    reader, writer = os.pipe()
    child = in_child(lambda: keep_busy(reader) == b"\0")
    turn_real(writer)
    assert os.waitpid(child, 0)[1] == 0
    os.close(reader), os.close(writer)

# One that learns of it late must leave the flags as they have become.
(reader, writer), (told, tell) = os.pipe(), os.pipe()
child = in_child(lambda: os.read(told, 1) and not os.get_blocking(reader))
select.select([], [], [], 0.2)
turn_real(writer)
os.set_blocking(reader, False)
os.write(tell, b"!")
assert os.waitpid(child, 0)[1] == 0
print("done")
