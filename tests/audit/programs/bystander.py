"""Guesses only about files that nobody else changes, and notices if it is rolled back all the same.

A process that is brought back from a checkpoint is a clone, which has another pid in the text of /proc.
"""
import os
import sys
import time

TICKS = 30


def real_pid():
    with open("/proc/self/stat") as status:
        return status.read().split()[0]


if __name__ == "__main__":
    os.write(1, b"bystander started\n")
    first = real_pid()
    for tick in range(TICKS):
        with open("calm") as calm, open(sys.argv[1], "a") as notes:
            calm.read()
            notes.write(f"{tick}\n")
        time.sleep(0.03)
    os.write(1, b"bystander calm\n" if real_pid() == first else b"bystander undone\n")
