"""The queue of a job's own listener, when a timeout makes one of its clients, or the listener itself, the kernel's."""
import pytest
from harness import local
from harness.rigs.outsider import python
from harness.rigs.process import check_against_local_disk

PRELUDE = """import os, socket, struct
def set_timeout(which, one):
    if which == "%s": one.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("2l", 30, 0))
"""
either_turns_real = pytest.mark.parametrize("real", ["client", "listener"])


@either_turns_real
def test_a_queue_may_be_longer_than_the_limit_on_descriptors(lab, real):
    script = python(PRELUDE % real + """listener = socket.socket(socket.AF_UNIX)
listener.bind("\\0queue%d" % os.getpid()), listener.listen(4096)
address, (ready, says) = listener.getsockname(), os.pipe()
for number in range(3):
    if not os.fork():
        clients = [socket.socket(socket.AF_UNIX) for _ in range(500)]
        for client in clients: client.connect(address), client.send(b"x")
        if number == 2: set_timeout("client", client)
        os.write(says, b"."), os._exit(not all(client.recv(1) == b"x" for client in clients))
    os.read(ready, 1)
set_timeout("listener", listener)
for _ in range(1500):
    with listener.accept()[0] as one: one.send(one.recv(1))
print([os.wait()[1] for _ in range(3)])""")
    wrapper = ["prlimit", "--nofile=1024"]
    assert local(script, lab.scratch, wrapper=wrapper).output == "[0, 0, 0]\n"
    assert lab.client("client", "2ms").run(script, wrapper=wrapper, timeout=100).output == "[0, 0, 0]\n"


@pytest.mark.parametrize("clients", ["closed", "open"])
def test_a_queue_that_is_longer_than_the_limit_on_descriptors_keeps_its_order(lab, clients):
    script = python(PRELUDE % "listener" + f"""listener = socket.socket(socket.AF_UNIX)
listener.bind("\\0queue%d" % os.getpid()), listener.listen(4096)
address, (ready, says), (life, giver) = listener.getsockname(), os.pipe(), os.pipe()
for first in 0, 400, 800:
    if not os.fork():
        clients = [socket.socket(socket.AF_UNIX) for _ in range(400)]
        for number, client in enumerate(clients, first):
            client.connect(address), client.send(b"%d" % number), "{clients}" == "closed" and client.close()
        os.close(giver), os.write(says, b"."), os.read(life, 1), os._exit(0)
    os.read(ready, 1)
set_timeout("listener", listener)
print([int(listener.accept()[0].recv(9)) for _ in range(1200)] == list(range(1200)))""")
    assert lab.client("client", "2ms").run(script, wrapper=["prlimit", "--nofile=1024"], timeout=100).output == "True\n"


@either_turns_real
def test_workers_that_accept_at_once_get_each_clients_own_credentials(lab, real):
    check_against_local_disk(lab, python(PRELUDE % real + """wrong = 0
for turn in range(20):
    listener = socket.socket(socket.AF_UNIX)
    listener.bind("\\0queue%d.%d" % (os.getpid(), turn)), listener.listen(64)
    address, (ready, says), (gate, opens) = listener.getsockname(), os.pipe(), os.pipe()
    for number in range(16):
        if not os.fork():
            listener.close(), os.close(opens)
            client = socket.socket(socket.AF_UNIX)
            client.connect(address), client.send(b"%d" % os.getpid())
            if number == 15: set_timeout("client", client)
            os.write(says, b"."), client.recv(1), os._exit(0)
        os.read(ready, 1)
    set_timeout("listener", listener)
    for worker in range(4):
        if not os.fork():
            os.close(opens), os.read(gate, 1)
            accepted = [listener.accept()[0] for _ in range(4)]
            os._exit(sum(int(one.recv(20)) != one.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED) for one in accepted))
    os.close(opens), listener.close()
    wrong += sum(os.wait()[1] >> 8 for _ in range(20))
print(wrong, "connections had the credentials of another client")"""))


@either_turns_real
def test_connections_keep_their_order_when_the_backlog_is_lowered(lab, real):
    check_against_local_disk(lab, python(PRELUDE % real + """listener = socket.create_server(("127.0.0.1", 0), backlog=16)
clients = [socket.create_connection(listener.getsockname()) for _ in range(3)]
for number, client in enumerate(clients): client.send(b"%d" % number)
listener.listen(0), set_timeout("client", clients[2]), set_timeout("listener", listener)
print([listener.accept()[0].recv(1) for _ in clients])"""))


@pytest.mark.parametrize("who", ["itself", "child"])
def test_a_unix_listener_keeps_its_order_and_its_lowered_backlog(lab, who):
    check_against_local_disk(lab, python(PRELUDE % "listener" + f"""listener = socket.socket(socket.AF_UNIX)
listener.bind("\\0queue%d" % os.getpid()), listener.listen(16)
clients = [socket.socket(socket.AF_UNIX) for _ in range(7)]
for number, client in enumerate(clients[:4]): client.connect(listener.getsockname()), client.send(b"%d" % number)
listener.listen(1)
if "{who}" == "itself": set_timeout("listener", listener)
else: os.wait() if os.fork() else (set_timeout("listener", listener), os._exit(0))
print([listener.accept()[0].recv(1) for _ in range(4)])
print([client.setblocking(False) or client.connect_ex(listener.getsockname()) for client in clients[4:]])"""))


@pytest.mark.parametrize("real", ["nothing", "listener"])
def test_a_queued_unix_client_that_has_no_name_is_given_none(lab, real):
    check_against_local_disk(lab, python(PRELUDE % real + """
listener, client = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
listener.bind("\\0queue" + str(os.getpid())), listener.listen(8)
client.connect(listener.getsockname()), client.send(b"xy")
set_timeout("listener", listener)
server = listener.accept()[0]
print(server.recvfrom(1), server.recvmsg(1))"""))
