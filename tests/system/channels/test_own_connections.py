"""A connection to the job's own listener is a channel from its connect to its close: see runtime/syscalls/own_connections.h."""
import errno
import os
import shlex
import socket
import subprocess

import pytest
from harness import PYTHON, eventually, local
from harness.stale import NEW, OLD, Stale, await_rest

START = """import os, random, select, socket, subprocess, threading
def attempt(call, *given):
    try: return call(*given)
    except OSError as error: return error.errno
listener = socket.create_server(("127.0.0.1", 0)); near = socket.create_connection(listener.getsockname())
"""
# Over loopback each of these has had its whole effect on the other end when it returns.
RANDOM_STEPS = """def events(end):
    (state := select.poll()).register(end, 0x23ff)
    return state.poll(0)
steps = [lambda end: end.send(b"bytes"), lambda end: end.recv(3), lambda end: end.recv(99), lambda end: events(end)[:1] and
         events(end)[0][1], lambda end: end.shutdown(socket.SHUT_WR), lambda end: end.shutdown(socket.SHUT_RDWR),
         lambda end: end.close(), lambda end: end.getpeername()[0], lambda end: os.utime(".")]
dice = random.Random({seed})
for trial in range(40):
    ends = [socket.create_connection(listener.getsockname()) if trial else near]
    for turn in range(10):
        if len(ends) == 1 and (turn == 3 or dice.random() < 0.6): ends.append(listener.accept()[0])
        end, which = dice.choice(ends), dice.choices(range(len(steps)), [3, 2, 4, 4, 2, 1, 2, 1, 1])[0]
        if end.fileno() < 0: continue
        end.setblocking(False), end.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
        print(trial, ends.index(end), which, attempt(steps[which], end))
    for end in ends: end.close()"""


def python(program):
    return f"exec {PYTHON} -c {shlex.quote(START + program)}"


@pytest.mark.parametrize("seed, chaos", [(1, "0"), (2, "0"), (3, "20")])
def test_random_steps_give_what_the_kernel_gives(lab, seed, chaos):
    script = python(RANDOM_STEPS.format(seed=seed))
    job = lab.client("client").run(script, "--relay-output", "--chaos", chaos, timeout=120)
    assert job.output.splitlines() == local(script, lab.scratch).output.splitlines()


def test_a_request_and_its_close_go_ahead_with_the_link_cut_and_are_undone(lab):
    stale = Stale(lab, python(f"""far = listener.accept()[0]; print("ready", flush=True), input()
near.send(open("header", "rb").read()), near.shutdown(socket.SHUT_WR)
far.send(far.makefile("rb").read()), far.close()
word = near.makefile().read().strip(); near.close(), os.mkdir(word)
while word == "{OLD}": pass
print(word)"""), spinning=1)
    job = stale.heal()
    assert job.output == f"{NEW}\n" and "a connection that the kernel must know" not in job.stats["waits"]


def test_an_event_loop_that_calls_itself_waits_for_no_accept_and_takes_no_turns(lab):
    job = lab.client("client", "10ms").run(python("""threading.Thread(target=threading.Event().wait, daemon=True).start()
for step in range(20):
    near.send(b"ping"); far = listener.accept()[0]; far.send(far.recv(9)), far.close()
    assert near.makefile().read() == "ping"
    near.close(), os.mkdir(str(step)); near = socket.create_connection(listener.getsockname())"""))
    assert job.stats["barriers"] < 10 and "an accept in the job" not in job.stats["waits"]


@pytest.mark.parametrize("then", ["listener.close()", "listener.shutdown(socket.SHUT_RD)",
                                  "subprocess.run(['setpriv', 'perl', '-e', 'accept(E, STDIN); sysread(E, $_, 9);"
                                  " syswrite(E, $_)'],"
                                  " stdin=listener)"], ids=["closed", "shut down", "handed over"])
def test_bytes_that_await_an_accept_go_where_their_listener_goes(lab, then):
    script = python(f"near.send(b'early'), os.utime('.'), {then}; print(attempt(near.recv, 9))")
    assert lab.client("client", "5ms").run(script, timeout=60).output == local(script, lab.scratch).output


def test_connects_and_accepts_go_ahead_with_the_link_cut_and_are_undone(lab):
    """P360. The server must never learn of the connections of the wrong guess."""
    stale = Stale(lab, python(f"""listener.accept(); print("ready", flush=True), input()
if os.fork() == 0:
    seen = []
    while seen[-1:] != ["end"]:
        with listener.accept()[0] as far:
            far.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1), seen.append(far.recv(99).decode()), far.send(b"!")
    print(len(seen), sorted(set(seen)), flush=True), os._exit(0)
word = open("header").read().strip()
for step, text in enumerate([word] * 20 + ["end"]):
    with socket.create_connection(listener.getsockname(), timeout=[None, 50][step % 2]) as end:
        end.send(text.encode()), end.recv(1), os.mkdir(f"{{word}}{{step}}")
while word == "{OLD}": pass
os.wait(), listener.setblocking(False), print(attempt(listener.accept))"""), spinning=1)
    assert stale.heal().output == f"21 ['end', '{NEW}']\n11\n"


@pytest.mark.parametrize("then", ["None", "listener.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes(8))"],
                         ids=["stays the job's", "turns real"])
def test_connections_that_a_wrong_guess_has_accepted_are_in_the_queue_again(lab, then):
    """P360. With the ports that they had, and without the option that the wrong guess has set."""
    stale = Stale(lab, python(f"""ends = [near, socket.create_connection(listener.getsockname())]
for number, end in enumerate(ends): end.send(b"%d" % number)
print("ready", flush=True), input()
if "{OLD}" in open("header").read():
    for far, _ in [listener.accept(), listener.accept()]:
        far.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1), far.recv(1), far.send(b"wrong"), far.close()
    while True: pass
{then}
for end, (far, address) in zip(ends, [listener.accept(), listener.accept()]):
    far.send(far.recv(9))
    print(end.recv(9), address == end.getsockname(), far.getsockopt(socket.SOL_TCP, socket.TCP_NODELAY))"""), spinning=1)
    assert stale.heal().output == "b'0' True 0\nb'1' True 0\n"


AWAIT_CLIENT = {"accept": "None", "select": "select.select([listener], [], [])",
                "edges": "listener.setblocking(False), waiting.register(listener, select.EPOLLIN | select.EPOLLET), "
                         "waiting.poll(), waiting.unregister(listener)"}


@pytest.mark.parametrize("way", AWAIT_CLIENT)
def test_outsiders_and_the_job_share_a_listener_in_the_order_of_their_connects(lab, way):
    job = lab.client("client", "5ms").start(python(f"""waiting = select.epoll()
def take(): return (({AWAIT_CLIENT[way]}), listener.accept()[0].recv(9))[1]
near.send(b"first"), print(listener.getsockname()[1], flush=True), input()
(third := socket.create_connection(listener.getsockname())).send(b"third")
print([listener.accept()[0].recv(9) for _ in range(3)], flush=True), print(take())"""), stdin=subprocess.PIPE)
    address = ("127.0.0.1", int(job.read_line()))
    with socket.create_connection(address) as second:
        second.send(b"second"), job.tell()
        assert job.read_line() == "[b'first', b'second', b'third']\n"
    await_rest(job)
    with socket.create_connection(address) as last:
        last.send(b"last")
        assert job.read_line() == "b'last'\n"
    job.finish()


@pytest.mark.parametrize("chaos", ["0", "20"])
def test_each_client_is_accepted_once_while_outsiders_connect_too(lab, chaos):
    job = lab.client("client", "5ms").start(python("""listener.accept(), print(listener.getsockname()[1], flush=True)
for worker in range(3):
    if os.fork() == 0:
        for step in range(40):
            with socket.create_connection(listener.getsockname()) as end:
                end.send(b"%d %d" % (worker, step)), end.recv(1), os.mkdir(f"{worker}-{step}")
        os._exit(0)
seen = []
for _ in range(160):
    with listener.accept()[0] as far: seen.append(far.recv(9)), far.send(b"!")
print(len(set(seen) - {b""}), [os.wait()[1] for _ in range(3)])"""), "--chaos", chaos)
    address = ("127.0.0.1", int(job.read_line()))
    for step in range(40):
        with socket.create_connection(address) as end:
            end.send(b"out %d" % step), end.recv(1)
    assert job.finish(timeout=120).output.endswith("160 [0, 0, 0]\n")


def test_an_outsider_who_hears_that_a_listener_is_closed_is_refused(lab):
    job = lab.client("client", "20ms").start(python("""port = listener.getsockname()[1]
os.mkdir("first"), listener.close(), print(port, flush=True), input()"""), stdin=subprocess.PIPE)
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(("127.0.0.1", int(job.read_line())))
    job.tell(), job.finish()


def test_the_port_of_a_killed_server_is_free_though_the_job_has_steps_unconfirmed(lab):
    client = lab.client("client")
    server = shlex.quote(START + "print(os.getpid(), listener.getsockname()[1]), threading.Event().wait()")
    job = client.start(f"{PYTHON} -uc {server} & read; mkdir change; wait", stdin=subprocess.PIPE)
    pid, port = map(int, job.read_line().split())
    await_rest(job), client.link("--cut"), job.tell(), await_rest(job), os.kill(pid, 9)
    eventually(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == errno.ECONNREFUSED)
    client.link("--heal"), job.finish()


def test_addresses_errors_and_a_full_queue_are_the_kernels(lab):
    script = python("""V4, V6 = socket.AF_INET, socket.AF_INET6
kinds = [(V4, "", 0), (V4, "127.0.0.2", 0)] + [(V6, "::", 0), (V6, "::", 1)] * socket.has_dualstack_ipv6()
for family, bound, only in kinds:
    one = socket.create_server((bound, 0), family=family, dualstack_ipv6=family == socket.AF_INET6 and not only)
    one.setblocking(False)
    for host in ["127.0.0.1", "127.0.0.2", "0.0.0.0", "::1", "::", "::ffff:127.0.0.1"]:
        end = attempt(socket.create_connection, (host, one.getsockname()[1])); far = attempt(one.accept); os.utime(".")
        print(host, (end, far) if type(end) is int else (far[1] == far[0].getpeername(), far[0].getsockname()[0], far[1][0]))
print(attempt(near.connect, listener.getsockname()), attempt(one.recv, 1), attempt(one.getpeername))
small = socket.create_server(("127.0.0.1", 0), backlog=1); ends = [socket.socket() for _ in range(3)]
for end in ends: end.setblocking(False), print(end.connect_ex(small.getsockname()), len(select.select([], [end], [], 0.2)[1]))""")
    assert lab.client("client", "5ms").run(script, timeout=60).output == local(script, lab.scratch).output


@pytest.mark.parametrize("program", [
    "print(listener.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 104)[24:32])",
    "listener.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1), listener.listen(5);"
    "print(listener.accept()[0].getsockopt(socket.SOL_TCP, socket.TCP_NODELAY))"], ids=["its length", "a later option"])
def test_a_queue_with_a_connection_answers_as_the_kernels(lab, program):
    assert lab.client("client", "5ms").run(python(program), timeout=60).output == local(python(program), lab.scratch).output


def with_an_outsider_behind(lab, rest):
    """Runs `rest` once the queue has two connections of the job's, and then an outsider's. Returns the output."""
    job = lab.client("client", "5ms").start(python(f"""(next := socket.create_connection(listener.getsockname())).send(b"second")
near.send(b"first"), print(listener.getsockname()[1], flush=True), input()
{rest}"""), stdin=subprocess.PIPE)
    with socket.create_connection(("127.0.0.1", int(job.read_line()))) as third:
        third.send(b"third"), job.tell()
        return job.finish(None).output


TURN_REAL = "listener.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes(8))"
ACCEPT_ALL = """ends = [select.select([listener], [], []) and listener.accept() for _ in range(3)]
print(*(end.recv(9).decode() for end, _ in ends), ends[0][1] == near.getsockname(), select.select([listener], [], [], 0)[0])
ends[0][0].send(b"reply"), ends.clear(), print(near.recv(9), near.recv(9))"""


@pytest.mark.parametrize("trigger", [TURN_REAL, TURN_REAL.replace("listener", "near"), TURN_REAL + "; next.close()"],
                         ids=["the listener's option", "a connection's option", "and a close"])
def test_a_listener_that_turns_real_keeps_the_jobs_connections_before_an_outsiders(lab, trigger):
    assert with_an_outsider_behind(lab, f"{trigger}\n{ACCEPT_ALL}") == "first second third True []\nb'reply' b''\n"


@pytest.mark.parametrize("ending", ["close()", "shutdown(socket.SHUT_RDWR)"])
def test_such_connections_are_reset_when_their_listener_ends(lab, ending):
    assert with_an_outsider_behind(lab, f"{TURN_REAL}, listener.{ending}, print(attempt(near.recv, 9))") == "104\n"


@pytest.mark.known_bug("listener2")
def test_a_listener_with_such_a_queue_can_be_passed_on(lab):
    passing = """one, other = socket.socketpair(); socket.send_fds(one, [b"!"], [listener.fileno()])
listener = socket.socket(fileno=socket.recv_fds(other, 1, 1)[1][0])"""
    assert with_an_outsider_behind(lab, f"{passing}\n{ACCEPT_ALL}").startswith("first second third")


OLD_EPOLL = """import ctypes; waiting = select.epoll.fromfd(ctypes.CDLL(None).epoll_create(9))
waiting.register(listener, select.EPOLLIN)
"""


def test_a_server_with_a_set_from_epoll_create_goes_ahead_with_the_link_cut(lab):
    stale = Stale(lab, python(OLD_EPOLL + f"""listener.accept(), print("ready", flush=True), input()
(end := socket.create_connection(listener.getsockname())).send(open("header", "rb").read())
waiting.poll(), waiting.register(far := listener.accept()[0]), waiting.poll()
while b"{OLD}" in far.recv(99, socket.MSG_PEEK): pass
print(far.recv(99).decode(), end="")"""), spinning=1)
    assert stale.heal().output == f"{NEW}\n"


@pytest.mark.parametrize("members", ["None", "waiting.unregister(listener)"], ids=["with a member", "empty"])
def test_a_program_that_inherits_such_a_set_finds_its_members(lab, members):
    script = python(OLD_EPOLL + f"""os.utime("."), {members}, os.set_inheritable(listener.fileno(), True)
subprocess.run(["{PYTHON.split()[0]}", "-c", f"import select; print(select.epoll.fromfd({{waiting.fileno()}}).poll(0))"],
               close_fds=False), print(waiting.poll(0))""")
    assert lab.client("client", "20ms").run(script, timeout=60).output == local(script, lab.scratch).output


@pytest.mark.parametrize("between", ["None", "end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes(8))"],
                         ids=["the job's", "turned real"])
def test_a_connect_that_did_not_block_succeeds_once_more(lab, between):
    script = python(f"""listener.accept()
for before in range(3):
    (end := socket.socket()).setblocking(False), os.utime(".")
    answers = [end.connect_ex(listener.getsockname()) for _ in range(1 + before)]; far = listener.accept()[0]
    {between}, print(answers, [end.connect_ex(listener.getsockname()) for _ in range(2)])""")
    assert lab.client("client", "20ms").run(script, timeout=60).output == local(script, lab.scratch).output


def test_a_server_with_a_timeout_serves_the_job_while_its_question_is_held_and_does_not_time_out(lab):
    stale = Stale(lab, python(f"""listener.accept(), print("ready", flush=True), input()
word = open("header").read().strip(); print("connect to me", flush=True)
if os.fork() == 0:
    socket.create_connection(listener.getsockname()).recv(1)
    while word == "{OLD}": pass
    os._exit(0)
select.select([listener], [], [], 50), listener.accept()[0].send(b"!")
select.select([listener], [], [], 0.001)
while word == "{OLD}": pass
print(word, os.wait()[1])"""), "--relay-output", spinning=1)
    assert stale.heal().output == f"connect to me\n{NEW} 0\n"
