"""A socket's close is held only if a checkpoint or another process has had the socket, and little else waits for it."""
import shlex
import socket
from collections.abc import Iterator

import pytest
from harness import PYTHON, Lab
from harness.stale import NEW, OLD, Stale


@pytest.fixture(params=[socket.AF_UNIX, socket.AF_INET], ids=["Unix", "TCP"])
def listener(lab: Lab, request: pytest.FixtureRequest) -> Iterator[socket.socket]:
    with socket.socket(request.param) as made:
        made.bind(str(lab.scratch / "server") if request.param == socket.AF_UNIX else ("127.0.0.1", 0))
        made.listen(), made.settimeout(60)
        yield made


def client_of(listener: socket.socket, program: str) -> str:
    return f"exec {PYTHON} -uc " + shlex.quote(f"""import os, socket
def connect(): (end := socket.socket({int(listener.family)})).connect({listener.getsockname()!r}); return end
{program}""")


def test_a_client_connects_again_while_its_sibling_has_an_open_guess(lab: Lab, listener: socket.socket) -> None:
    stale = Stale(lab, client_of(listener, """connected, tell = os.pipe()
if os.fork() == 0:
    end = connect(); os.write(tell, b"!"), end.recv(1), end.close(), connect().close(), connect().send(b"third"), os._exit(0)
os.read(connected, 1), print("ready"), input(), print(open("header").read(), end=""), os.wait()"""))
    with listener.accept()[0] as first:
        first.send(b"!")
        assert first.recv(1) == b""
    with listener.accept()[0] as second, listener.accept()[0] as third:
        assert (second.recv(9), third.recv(9)) == (b"", b"third")
    assert stale.heal().output == f"{NEW}\n"


@pytest.mark.parametrize("closer", ["end.close()", "os.dup2(0, end.fileno())"])
def test_a_close_after_a_wrong_guess_is_taken_back(lab: Lab, listener: socket.socket, closer: str) -> None:
    stale = Stale(lab, client_of(listener, f"""end = connect(); print("ready"), input()
{closer} if "{OLD}" in open("header").read() else end.send(b"still open")"""))
    stale.heal()
    with listener.accept()[0] as end:
        assert end.recv(99) == b"still open"


@pytest.mark.parametrize("between", ["None", "os.utime('.'), end.send(b'')", "os.waitpid(os.fork() or os._exit(0), 0)"],
                         ids=["alone", "after a checkpoint", "after a child"])
def test_the_peer_sees_the_end_before_a_colleague_sees_the_next_change(lab: Lab, listener: socket.socket, between: str) -> None:
    other = lab.client("other")
    job = lab.client("client").start(client_of(listener, f"""for turn in range(30):
    end = connect(); {between}, end.close(), os.mkdir(str(turn))"""), "--chaos", "10")
    for turn in range(30):
        with listener.accept()[0] as end:
            other.plain(f"until [ -e {turn} ]; do :; done", timeout=60)
            assert end.recv(1, socket.MSG_DONTWAIT) == b""
    job.finish()


def run_to_spin(lab: Lab, listener: socket.socket, steps: str) -> None:
    """With the link cut, the program must get through `steps` to a loop that only the verdict on its guess ends."""
    stale = Stale(lab, client_of(listener, f"""import select, subprocess
end = connect(); events, (reader, writer) = select.epoll(), os.pipe()
events.register(reader), print("ready"), input(); word = open("header").read()
{steps}
while "{OLD}" in word: pass
print(word, end="")"""), spinning=1)
    assert stale.heal().output == f"{NEW}\n"


def test_an_event_loop_on_the_jobs_own_pipes_does_not_wait_for_a_held_close(lab: Lab, listener: socket.socket) -> None:
    run_to_spin(lab, listener, 'end.close(), os.write(writer, b"!"); assert events.poll() == [(reader, select.EPOLLIN)]')


def test_what_a_vfork_child_closes_is_not_held(lab: Lab, listener: socket.socket) -> None:
    run_to_spin(lab, listener, 'subprocess.run(["/bin/true"]); assert select.select([], [end], [])[1]')


def test_an_event_loop_sees_a_held_close_of_a_member_that_the_kernel_keeps(lab: Lab) -> None:
    job = lab.client("client", "20ms").run(f"exec {PYTHON} -uc " + shlex.quote(f"""import os, select, socket
events, listener = select.epoll(), socket.create_server("{lab.scratch}/own", family=socket.AF_UNIX)
for _ in range(9):
    (near := socket.socket(socket.AF_UNIX)).connect(listener.getsockname())
    events.register(far := listener.accept()[0], select.EPOLLRDHUP)
    os.mkdir(f"{{_}}"), near.close(), print(len(events.poll(0)), end=""), far.close()"""))
    assert job.output == "1" * 9
