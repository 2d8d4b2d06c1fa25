"""Guesses only about files that nobody else changes, and notices if it is rolled back all the same.

A process that is brought back from a checkpoint is a clone, and the kernel counts a clone's page faults from zero. The
runtime hides its new pid but not that. Should it ever, test_audit.py's test of this program fails.
"""
import mmap
import os
import resource
import sys
import time

TICKS = 30
FAULTS_AT_START = 3000  # far more than a clone takes between two looks


def faults():
    return resource.getrusage(resource.RUSAGE_THREAD).ru_minflt


if __name__ == "__main__":
    while faults() < FAULTS_AT_START:
        with mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE) as pages:
            pages[::4096] = bytes(256)
    os.write(1, b"bystander started\n")
    counts = [faults()]
    for tick in range(TICKS):
        with open("calm") as calm, open(sys.argv[1], "a") as notes:
            calm.read()
            notes.write(f"{tick}\n")
        time.sleep(0.03)
        counts.append(faults())
    os.write(1, b"bystander calm\n" if counts == sorted(counts) else b"bystander undone\n")
