"""What moving a volume costs a client that writes in it all the time."""
import statistics
import time

from measure import RTT, Figure, benchmark, milliseconds

from harness import Job, Lab
from harness.writer import Writer

FLOOD = "while :; do head -c 32M /dev/urandom >flood; done"


@benchmark
def moves(_, options):
    """The longest silence of a writing job while its volume moves to another group"""
    with Lab(6, groups=2) as lab:
        lab.volume("create", "work", group=1)
        near = lab.client("near", mbit=400)
        near.plain(f"head -c {10 * options.size}M /dev/urandom >ballast", cwd="work", timeout=600)
        writer = Writer(lab.client("office", milliseconds(RTT)), ahead=True, cwd="work")
        for name in "alone", "beside 50 MB/s of writes":
            flood = Job(FLOOD if name != "alone" else "true", near.mount / "work")
            stalls, times = [], []
            for turn in range(2 * options.runs):
                time.sleep(2)
                began = time.monotonic()
                lab.volume("move", "work", group=2 - turn % 2)
                times.append(time.monotonic() - began)
                writer.goes_on()
                stalls.append(writer.longest_stall(began))
            flood.kill()
            for which, stall in (("median", statistics.median(stalls)), ("worst", max(stalls))):
                yield Figure(f"Stall in a move, {name}, {which} of {len(stalls)}", stall, "s", "2", stall < 2)
            yield Figure(f"Whole move of {10 * options.size} MiB, {name}, median", statistics.median(times), "s", "", True)
        writer.finish()
        writer.check(lab.client("reader"))
