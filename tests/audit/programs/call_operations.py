"""Calls over TCP and System V queues, within the job and with outsiders, with guesses between their steps."""
import _socket
import os
import zlib
from collections.abc import Callable
from random import Random

from file_operations import operation
from system_v import Queue, Semaphore

Guess = Callable[[], str]
LISTENERS: list[_socket.socket] = []  # One lasts for many turns, so that a connection which a wrong guess has left is met.


def read_to_the_end(line: _socket.socket) -> bytes:
    return b"".join(iter(lambda: line.recv(99_999), b""))


def be_called_back(port: int) -> int:
    """Returns the port from which the outsider has called."""
    line = _socket.socket(_socket.AF_UNIX)
    line.connect(os.environ["OUTSIDER"])
    line.sendall(b"%d\n" % port)
    return int(read_to_the_end(line))


def over_tcp(dice: Random, token: str, guess: Guess) -> object:
    def perhaps_guess() -> None:
        if dice.random() < 0.4:
            guess()

    if not LISTENERS or dice.random() < 0.2:
        LISTENERS[:] = [_socket.socket()]
        LISTENERS[0].bind(("127.0.0.1", 0))
        LISTENERS[0].listen(9)
    listener, callers, ports, seen = LISTENERS[0], [], [], []
    for _ in range(dice.randint(1, 3)):
        if dice.random() < 0.1:
            ports.append(be_called_back(listener.getsockname()[1]))
            continue
        caller = _socket.socket()
        caller.settimeout(dice.choice([None, None, 999]))
        perhaps_guess()
        caller.connect(listener.getsockname())
        ports.append(caller.getsockname()[1])
        perhaps_guess()
        caller.sendall(token.encode() * dice.choice([1, 1, 99]))
        if dice.random() < 0.2:
            caller.close()
        else:
            caller.shutdown(_socket.SHUT_WR)
            callers.append(caller)
    for port in ports:
        perhaps_guess()
        descriptor, (_, from_port) = listener._accept()
        answerer = _socket.socket(fileno=descriptor)
        perhaps_guess()
        seen.append((from_port == port, zlib.crc32(read_to_the_end(answerer))))
        if any(caller.getsockname()[1] == from_port for caller in callers):
            answerer.sendall(guess().encode())
        answerer.close()
    return seen, [read_to_the_end(caller) for caller in callers]


def over_a_queue(dice: Random, token: str, guess: Guess) -> object:
    """Clients take turns, by a semaphore, to ask a server that keeps a sum of all that it has heard."""
    queue, lock, question, answer = Queue(), Semaphore(), 1, 2
    guesses_under_the_lock = dice.random() < 0.2

    def serve() -> int:
        total = 0
        while text := queue.receive(question):
            total += zlib.crc32(text)
            queue.send(answer, text)
        return total % 100

    def ask(member: int) -> int:
        for step in range(4):
            text = f"{token} {member} {step} {guess()}".encode()
            lock.add(-1)
            queue.send(question, text)
            if guesses_under_the_lock:
                guess()
            is_right = queue.receive(answer) == text
            lock.add(1)
            if not is_right:
                return 1
        return 0

    server = os.fork() or os._exit(serve())
    clients = [os.fork() or os._exit(ask(member)) for member in range(dice.randint(1, 2))]
    statuses = [os.waitpid(client, 0)[1] for client in clients]
    queue.send(question, b"")
    return statuses, os.waitpid(server, 0)[1], queue.remove(), lock.remove()


@operation
def letter(dice: Random, token: str) -> None:
    """The outsider keeps each connection and each message, and those are compared at the end."""
    port, queue = map(int, os.environ["MAILBOX"].split())
    if dice.random() < 0.5:
        return Queue(queue).send(1, token.encode())
    line = _socket.socket()
    line.connect(("127.0.0.1", port))
    line.sendall(token.encode())
