"""A connection to the job's own listener is a channel from its connect to its close: see runtime/syscalls/own_connections.h."""
import shlex

import pytest
from harness import PYTHON, local
from harness.stale import NEW, OLD, Stale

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
