"""A job reads its TCP sockets ahead, and its processes talk over TCP without waiting."""
import contextlib
import hashlib
import os
import random
import shlex
import socket
import struct
import threading
import time
from collections import Counter

import pytest
from harness import PYTHON, local
from harness.stale import NEW, OLD, Stale

BYTES = random.Random(1).randbytes(3_000_000)
calm_or_chaos = pytest.mark.parametrize("flags", [(), ("--chaos", "30")], ids=["calm", "chaos"])


def python(program):
    imports = "import fcntl, hashlib, os, random, select, socket, struct, subprocess, termios, threading\n"
    return f"exec {PYTHON} -uc {shlex.quote(imports + program)}"


@contextlib.contextmanager
def outsider(serve):
    """Gives the text of a connect to a thread that calls serve() with its end."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        def run():
            with listener.accept()[0] as end:
                serve(end)

        (thread := threading.Thread(target=run, daemon=True)).start()
        yield f"peer = socket.create_connection({listener.getsockname()})"
        thread.join(60)


def send_unevenly(end):
    dice, rest = random.Random(2), memoryview(BYTES)
    while rest:
        rest = rest[end.send(rest[:dice.choice([1, 1500, 200_000])]):]
        time.sleep(dice.choice([0, 0, 0.01]))


@calm_or_chaos
@pytest.mark.parametrize("threads", [0, 1])
def test_every_way_to_read_takes_each_byte_once(lab, flags, threads):
    with outsider(send_unevenly) as connect:
        job = lab.client("client", "5ms").run(python(f"""{connect}
for _ in range({threads}): threading.Thread(target=threading.Event().wait, daemon=True).start()
fd, pipe, file, events = peer.fileno(), os.pipe(), open("copy", "wb", 0), select.epoll()
events.register(fd, select.EPOLLIN), random.seed(3)
def in_parts(size): parts = [bytearray(1), bytearray(size)]; count = os.readv(fd, parts); return b"".join(parts)[:count]
def counted(size):
    return peer.recv(struct.unpack("i", fcntl.ioctl(fd, termios.FIONREAD, bytes(4)))[0] or 1, socket.MSG_WAITALL)
def peeked(size): seen = peer.recv(size, socket.MSG_PEEK); assert seen == os.read(fd, len(seen)); return seen
ways = [peer.recv, in_parts, lambda size: os.read(fd, size), lambda size: peer.recvmsg(size, 64)[0],
        lambda size: peer.recvfrom(size)[0],
        lambda size: select.select([fd], [], []) and peer.recv(size, socket.MSG_DONTWAIT)] * 8
ways += [counted, peeked, lambda size: events.poll() and peer.recv(size, socket.MSG_DONTWAIT),
         lambda size: os.read(pipe[0], os.splice(fd, pipe[1], size)),
         lambda size: subprocess.check_output(["head", "-c1"], stdin=fd)]
while file.write(random.choice(ways)(random.choice([1, 5, 4096, 30_000]))): os.path.exists(str(file.tell()))
print(hashlib.md5(open("copy", "rb").read()).hexdigest())"""), *flags)
    assert job.output.strip() == hashlib.md5(BYTES).hexdigest()


@pytest.mark.parametrize("otherwise", ["print(peer.makefile().read(), end='')",
                                       "os.dup2(peer.fileno(), 0), os.execlp('setpriv', 'setpriv', 'cat')"],
                         ids=["reads again", "hands it over"])
def test_what_a_wrong_guess_has_read_is_still_there(lab, otherwise):
    with outsider(lambda end: end.sendall(b"one\ntwo\n")) as connect:
        stale = Stale(lab, python(f"""{connect}; select.select([peer], [], []), print("ready"), input()
if "{OLD}" in open("header").read():
    peer.recv(4)
    while True: pass  # which shows that the read has not waited
{otherwise}"""), spinning=1)
        assert stale.heal().output == "one\ntwo\n"


@calm_or_chaos
def test_processes_that_share_a_socket_take_each_byte_once_between_them(lab, flags):
    client = lab.client("client", "5ms")
    with outsider(send_unevenly) as connect:
        client.run(python(f"""{connect}
for number in range(3):
    if os.fork() == 0:
        with open(f"part{{number}}", "wb", 0) as file:
            while file.write(peer.recv(7000 + number)): os.path.exists(str(file.tell()))
        os._exit(0)
for _ in range(3): os.wait()"""), *flags)
    assert Counter(b"".join(part.read_bytes() for part in client.mount.glob("part*"))) == Counter(BYTES)


def test_a_child_reads_its_parents_socket_ahead_and_the_parent_goes_on_from_the_true_place(lab):
    with outsider(lambda end: end.sendall(b"one\ntwo\n")) as connect:
        stale = Stale(lab, python(f"""{connect}; select.select([peer], [], []), print("ready"), input()
if os.fork() == 0:
    peer.recv(6 if (is_stale := "{OLD}" in open("header").read()) else 4)
    while is_stale: pass
    os._exit(0)
os.wait(), print(peer.recv(9))"""), spinning=1)
        assert stale.heal().output == "b'two\\n'\n"


def test_a_peer_is_not_reset_by_a_close_that_follows_early_reads(lab):
    heard = []
    with outsider(lambda end: (end.sendall(b"word"), heard.append(end.recv(1)))) as connect:
        lab.client("client", "50ms").run(python(f"""{connect}
select.select([peer], [], []), os.mkdir("first"), peer.recv(4), peer.close()"""))
    assert heard == [b""]


def test_a_reset_is_reported_after_the_bytes_before_it(lab):
    def reset(end):
        end.recv(1), end.sendall(b"word"), end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    with outsider(reset) as connect:
        job = lab.client("client", "50ms").run(python(f"""{connect}; peer.send(b"?")
(ended := select.poll()).register(peer, 0), ended.poll()
os.mkdir("first"), print(peer.recv(2), peer.recv(9)), peer.recv(1)"""), status=1)
    assert job.output == "b'wo' b'rd'\n" and "ConnectionResetError" in job.errors


def test_a_read_is_short_only_if_nothing_is_left(lab):
    """An edge-triggered epoll would not report the rest. The first reads make the buffer grow."""
    with outsider(lambda end: end.sendall(BYTES)) as connect:
        job = lab.client("client", "300ms").run(python(f"""{connect}
def await_bytes(count):
    while struct.unpack("i", fcntl.ioctl(peer, termios.FIONREAD, bytes(4)))[0] < count: select.select([], [], [], 0.01)
for step in range(10): await_bytes(50_000), os.mkdir(str(step)), peer.recv(40_000), peer.recv(10_000)
await_bytes(1_500_000), os.mkdir("last"), print(len(peer.recv(1_500_000)))
peer.makefile("rb").read()"""), timeout=60)
    assert job.output == "1500000\n"


CONNECTED = """listener = socket.create_server(("127.0.0.1", 0))
near = socket.create_connection(listener.getsockname()); far = listener.accept()[0]"""


def test_two_processes_talk_and_write_with_the_link_cut_and_are_undone_together(lab):
    stale = Stale(lab, python(f"""{CONNECTED}
near.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1), print("ready"), input()
if os.fork() == 0:
    for step in range(50): os.mkdir(f"{{step}}-" + (word := far.recv(99)).decode().strip()), far.send(word)
    os._exit(0)
word = open("header", "rb").read()
for step in range(50): near.send(word), (word := near.recv(99))
while "{OLD}" in word.decode(): pass
os.wait(), print(sum(name.endswith("{NEW}") for name in os.listdir()), len(os.listdir()))"""), spinning=1)
    assert stale.heal().output == "50 53\n"


@calm_or_chaos
@pytest.mark.parametrize("server", ["process", "thread"])
def test_many_clients_each_get_their_own_answers(lab, flags, server):
    job = lab.client("client", "5ms").run(python(f"""listener = socket.create_server(("127.0.0.1", 0))
def start(work, *given):
    if "{server}" == "thread": return threading.Thread(target=work, args=given).start()
    if os.fork() == 0: work(*given), os._exit(0)
def serve(end):
    while text := end.recv(99_999): os.utime("."), end.sendall(text)
def ask(number):
    end = socket.create_connection(listener.getsockname(), timeout=[None, 100][number % 2])
    for size in [1, 70, 5000, 3, 30_000 * number, 9]:
        end.sendall(text := random.randbytes(size)), os.utime(".")
        assert end.makefile("rb").read(size) == text
    end.shutdown(socket.SHUT_WR), os.write(1, b"%r " % end.recv(1))
for number in range(6): start(ask, number)
for number in range(6): start(serve, listener.accept()[0])
for number in range(12 * ("{server}" == "process")): os.wait()"""), *flags, timeout=100)
    assert job.output == "b'' " * 6


@pytest.mark.parametrize("ending", ["near.close()", "near.shutdown(socket.SHUT_WR)", "far.send(b'unread'), near.close()",
                                    "near.sendall(bytes(300_000))", "subprocess.run(['setpriv', 'echo', 'plain'], stdout=near)"])
def test_a_connection_within_the_job_ends_and_fills_as_the_kernels_does(lab, ending):
    script = python(f"""{CONNECTED}
def attempt(call, *given):
    try: return call(*given)
    except OSError as error: return error.errno
def look(): (state := select.poll()).register(far, 0x23ff); print(state.poll()[0][1], attempt(far.recv, 3, socket.MSG_DONTWAIT))
print(far.getpeername() == near.getsockname()), os.utime("."), look(), near.send(b"one two"), look()
{ending}
for _ in range(4): look()""")
    assert lab.client("client", "5ms").run(script, timeout=60).output == local(script, lab.scratch).output


@pytest.mark.parametrize("ask", ["far.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)", "far.getpeername()",
                                 "open(f'/dev/fd/{far.fileno()}')"], ids=["error", "peer", "open"])
def test_a_connection_that_has_been_reset_answers_as_the_kernels_does(lab, ask):
    script = python(f"""{CONNECTED}
far.send(b"unread"), near.close()
try: print({ask})
except OSError as error: print(error.errno)""")
    assert lab.client("client", "5ms").run(script).output == local(script, lab.scratch).output


@pytest.mark.parametrize("wrong", ["near.send(b'bad'), near.close()", "far.recv(2), far.close(), listener.close()", "os._exit(0)",
                                   "near.sendall(bytes(200_000))", "near.shutdown(socket.SHUT_WR)", "queued.close()",
                                   "subprocess.run(['head', '-c1'], stdin=far, stdout=near)"])
def test_a_connection_outlasts_what_a_wrong_guess_did_to_it(lab, wrong):
    stale = Stale(lab, python(f"""{CONNECTED}
near.send(b"one"); queued = socket.create_connection(listener.getsockname()); print("ready"), input()
if "{OLD}" in open("header").read(): {wrong}, threading.Event().wait()
near.send(b"two"), near.close(), queued.send(b"three"), queued.close()
print(far.makefile().read(), listener.accept()[0].makefile().read())"""))
    assert stale.heal().output == "onetwo three\n"


# On loopback. A test that runs beside this one cannot take a port that has just become free there.
OWN_ADDRESS = ".".join(map(str, (127 << 24 | os.getpid()).to_bytes(4, "big")))


@pytest.mark.parametrize("between", ["far.recv(1)", "None"], ids=["heard", "unheard"])
def test_the_end_that_closes_first_is_the_one_that_keeps_its_port(lab, between):
    lab.client("client", "20ms").run(python(f"""for _ in range(10):
    (listener := socket.socket()).bind(("{OWN_ADDRESS}", 0)), listener.listen()
    near = socket.create_connection(address := listener.getsockname()); far = listener.accept()[0]
    near.send(b"?"), far.recv(1), os.utime("."), near.close(), {between}, far.close(), listener.close()
    subprocess.run(["setpriv", "true"]), socket.socket().bind(address)"""))


def test_an_end_that_is_closed_by_an_exit_comes_after_one_that_was_closed_before(lab):
    lab.client("client", "20ms").run(python(f"""for _ in range(10):
    (listener := socket.socket()).bind(("{OWN_ADDRESS}", 0)), listener.listen()
    address = listener.getsockname()
    if os.fork() == 0:
        near = socket.create_connection(address); far = listener.accept()[0]
        near.send(b"?"), far.recv(1), os.utime("."), near.close(), os._exit(0)
    os.wait(), listener.close(), subprocess.run(["setpriv", "true"]), socket.socket().bind(address)"""))
