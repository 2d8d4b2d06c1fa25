"""Guesses only about files that nobody else changes, and notices if it is rolled back all the same.

A process that is brought back from a checkpoint is a clone, whose processor clock starts at zero.
"""
import os
import sys
import time

TICKS = 30

if __name__ == "__main__":
    os.write(1, b"bystander started\n")
    used, undone = time.process_time(), False
    for tick in range(TICKS):
        with open("calm") as calm, open(sys.argv[1], "a") as notes:
            calm.read()
            notes.write(f"{tick}\n")
        time.sleep(0.03)
        undone |= time.process_time() < used
        used = time.process_time()
    os.write(1, b"bystander undone\n" if undone else b"bystander calm\n")
