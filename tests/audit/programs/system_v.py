"""System V message queues and semaphores, which Python's library lacks."""
import ctypes
import os
import struct

LIBC = ctypes.CDLL(None, use_errno=True)
IPC_PRIVATE, IPC_RMID, IPC_NOWAIT, GETVAL, SETVAL, SEM_UNDO = 0, 0, 0o4000, 12, 16, 0x1000
LONGEST = 200


def checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


class Queue:
    def __init__(self, number: int | None = None):
        self.number = checked(LIBC.msgget(IPC_PRIVATE, 0o600)) if number is None else number

    def send(self, kind: int, text: bytes) -> None:
        checked(LIBC.msgsnd(self.number, struct.pack("l", kind) + text, ctypes.c_size_t(len(text)), IPC_NOWAIT))

    def receive(self, kind: int, flags: int = 0) -> bytes:
        message = ctypes.create_string_buffer(8 + LONGEST)
        length = checked(LIBC.msgrcv(self.number, message, ctypes.c_size_t(LONGEST), ctypes.c_long(kind), flags))
        return message.raw[8:8 + length]

    def remove(self) -> list[bytes]:
        """Returns what was left in it."""
        left = []
        try:
            while True:
                left.append(self.receive(0, IPC_NOWAIT))
        except OSError:
            checked(LIBC.msgctl(self.number, IPC_RMID, None))
        return left


class Semaphore:
    """A lock, as fakeroot has it."""

    def __init__(self) -> None:
        self.number = checked(LIBC.semget(IPC_PRIVATE, 1, 0o600))
        checked(LIBC.semctl(self.number, 0, SETVAL, 1))

    def add(self, amount: int) -> None:
        checked(LIBC.semop(self.number, struct.pack("Hhh", 0, amount, SEM_UNDO), ctypes.c_size_t(1)))

    def remove(self) -> int:
        """Returns its last value."""
        value = checked(LIBC.semctl(self.number, 0, GETVAL))
        checked(LIBC.semctl(self.number, 0, IPC_RMID))
        return value
