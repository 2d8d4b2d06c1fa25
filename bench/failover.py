"""What losing a server costs a client that writes all the time, and what a long run costs the servers."""
import statistics
import time

from measure import RTT, Figure, benchmark, milliseconds

from harness import Job, Lab, local
from harness.faulty_disks import FaultyDisks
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


def failovers(lab):
    return sum(log.count("ready: the sequencer") for log in lab.logs().values())


@benchmark
def hung_disk(lab, options):
    """The longest silence of a client that writes large files when the sequencer's disk hangs, or is only slow"""
    disks = FaultyDisks(lab)
    for name, only in ("whole disk", "/"), ("store", "/store/"):
        stalls = []
        for _ in range(options.runs):
            writer = Writer(lab.client(f"office{failovers(lab)}", milliseconds(RTT)), ahead=True, large=3_000_000)
            writer.goes_on()
            leader, before, began = lab.leader(), failovers(lab), time.monotonic()
            disks.hang(leader, only)
            while failovers(lab) == before:
                writer.goes_on()
            writer.goes_on(50)
            stalls.append(writer.longest_stall(began))
            disks.heal(leader)
            writer.finish()
            time.sleep(3)
        yield Figure(f"Stall when the sequencer's {name} hangs, worst of {len(stalls)}", max(stalls), "s", "2", max(stalls) < 2)

    writer = Writer(lab.client("office", milliseconds(RTT)), ahead=True, large=300_000)
    for name, servers in ("the sequencer", [lab.leader()]), ("every server", range(1, lab.servers + 1)):
        before = failovers(lab)
        for server in servers:
            disks.slow(server, 800)
        time.sleep(5 * options.runs)
        for server in servers:
            disks.heal(server)
        needless = failovers(lab) - before
        yield Figure(f"Failovers while each sync takes 0.8 s on {name}", needless, "", "0", needless == 0)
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
    changes = failovers(lab) - 1
    yield Figure(f"False failovers in {20 * options.runs} s of saturation", changes, "", "0", changes == 0)


@benchmark
def long_run(_, options):
    """Whether the servers' disk and memory stay flat while files are overwritten without end"""
    with Lab(options.servers, settings=["sweep_every = '10s'", "cache_size = '64MiB'"]) as lab:
        client = lab.client("writer", mbit=0)
        loop = "while :; do dd if=/dev/urandom of=f$n bs=$size count=1 conv=fsync,notrunc status=none; done"
        client.start_plain(f"for size in 1K 30K 50K 1M; do n=$((n + 1)); {loop} & done; wait")
        pids = ",".join(str(lab.pid(f"server-{n + 1}")) for n in range(lab.servers))
        gauges = {"Disk": f"du -sk {lab.folder}/server-*/data 2>/dev/null || true",
                  "Memory, with etcd's": f"ps -o rss= -p {pids} --ppid {pids}"}
        samples = {name: [] for name in gauges}
        for _ in range(60 * options.runs):
            time.sleep(2)
            for name, script in gauges.items():
                kilobytes = sum(int(line.split()[0]) for line in local(script).output.splitlines())
                samples[name].append(kilobytes / 1e6 / lab.servers)
        written = client.wire_bytes()[0] / 1e9
        for name, values in samples.items():
            third = len(values) // 3
            middle, last = max(values[third:2 * third]), max(values[2 * third:])
            yield Figure(f"{name}: a server's peak in the last third of writing {written:.1f} GB", last, "GB",
                         f"{1.25 * middle:.2f}, a quarter over the middle third's", last <= 1.25 * middle)
