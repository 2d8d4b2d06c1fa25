"""What losing a server costs a client that writes all the time."""
import statistics
import time

from measure import RTT, Figure, benchmark, milliseconds

from harness import Job, Lab
from harness.writer import Writer


@benchmark
def failover(_, options):
    """The longest silence of a writing job when the sequencer is killed, paused or cut off"""
    with Lab(max(3, options.servers), peer_rtt="0ms") as lab:
        faults = {"killed": (lambda n: lab.server(n, "kill"), lambda n: lab.server(n, "start")),
                  "paused": (lambda n: lab.server(n, "pause"), lambda n: lab.server(n, "resume")),
                  "cut off": (lab.partition, lambda n: lab.partition("all"))}
        writer = Writer(lab.client("office", milliseconds(RTT)), ahead=True)
        for name, (cause, cure) in faults.items():
            stalls = []
            for _ in range(4 * options.runs):
                time.sleep(2)
                leader, began = lab.leader(), time.monotonic()
                cause(leader)
                time.sleep(2)
                writer.goes_on()
                cure(leader)
                stalls.append(writer.longest_stall(began))
            for which, stall in (("median", statistics.median(stalls)), ("worst", max(stalls))):
                yield Figure(f"Stall when the sequencer is {name}, {which} of {len(stalls)}", stall, "s", "2", stall < 2)
        writer.finish()
        writer.check(lab.client("reader"))


@benchmark
def saturation(lab, options):
    """Whether the sequencer stays in office while 16 processes a core spin and write to its disk"""
    writer = Writer(lab.client("office", milliseconds(RTT)), ahead=True)
    writer.goes_on()
    churn = "while :; do head -c 20M /dev/urandom | gzip -1 >hog$i; done"
    hogs = lab.adopt(Job(f"for i in $(seq {16 * options.jobs}); do {churn} & done; wait", lab.scratch))
    time.sleep(20 * options.runs)
    hogs.kill()
    writer.finish()
    writer.check(lab.client("reader"))
    changes = sum(log.count("ready: the sequencer") for log in lab.logs().values()) - 1
    yield Figure(f"False failovers in {20 * options.runs} s of saturation", changes, "", "0", changes == 0)
