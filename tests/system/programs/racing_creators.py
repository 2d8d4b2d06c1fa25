"""A process that has just guessed and one that has not create the same local files at the same moments."""
import os
import sys
import time

ROUNDS, PACE = 3000, 0.0005
START = time.monotonic() + 0.1


def create_all(guesses):
    for turn in range(ROUNDS):
        if guesses:
            os.access(f"absent{turn}", os.F_OK)
        while time.monotonic() < START + turn * PACE + guesses * (turn % 40 - 20) * 1e-6:
            pass
        made = os.open(f"{sys.argv[1]}/{turn}", os.O_WRONLY | os.O_CREAT)
        yield str(os.fstat(made).st_ino)
        os.close(made)


reader, writer = os.pipe()
if os.fork() == 0:
    with open(writer, "w") as pipe:
        pipe.write(" ".join(create_all(guesses=True)))
    os._exit(0)
os.close(writer)
ours, theirs = list(create_all(guesses=False)), open(reader).read().split()
print(sum(one == other for one, other in zip(ours, theirs)), "alike")
