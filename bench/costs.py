"""Bandwidth, and what a client costs whatever it does."""
import re
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from builds import workspace
from measure import PATIENCE, RTT, Figure, benchmark, milliseconds, slowest_percent

from harness import BIN, Client, local
from harness.workspace import FULL_SIZE


def with_probe(client, work, samples):
    """Times a look-up on the mount, again and again, for as long as the work takes."""
    with ThreadPoolExecutor() as pool:
        job = pool.submit(work)
        while not job.done():
            start = time.monotonic()
            (client.mount / "absent").exists()
            samples.append((time.monotonic() - start) * 1000)
    return job.result()


def write_and_read(lab, options, way, where):
    size, source = 2 * 10**9 * options.size // FULL_SIZE, lab.scratch / "big"
    writer, seconds = lab.client("writer", milliseconds(RTT)), {"Writing": [], "Reading": []}
    probes = {verb: [] for verb in seconds}
    for turn in range(options.runs):
        checksum = local(f"head -c {size} /dev/urandom | tee {source} | cksum").output
        seconds["Writing"].append(with_probe(writer, lambda: way(writer, f"cp {source} big", timeout=PATIENCE), probes["Writing"]).seconds)
        reader = lab.client(f"reader{turn}", milliseconds(RTT))
        read = with_probe(reader, lambda: way(reader, "cksum <big", timeout=PATIENCE), probes["Reading"])
        assert read.output == checksum, "the file came back changed"
        seconds["Reading"].append(read.seconds)
        reader.daemon("stop")
        local(f"rm -rf {reader.folder}/state")
    for verb, samples in seconds.items():
        share = 100 * size * 8 / 1e9 / statistics.median(samples)
        yield Figure(f"{verb} a {size / 1e9:g} GB file {where}", share, "% of the link", "85", share >= 85)
        for name, value in ("median", statistics.median(probes[verb])), ("slowest 1%", slowest_percent(probes[verb])):
            yield Figure(f"A look-up meanwhile, {name}", value, "ms", "a round trip and 50", value < RTT * 1000 + 50)


@benchmark
def big_file(lab, options):
    """Writing 2 GB that do not compress, and reading them into an empty cache"""
    return write_and_read(lab, options, Client.run, "under `ahead run`")


@benchmark
def big_on_mount(lab, options):
    """The same on the plain mount"""
    return write_and_read(lab, options, Client.plain, "on the mount")


def milliseconds_for(client, command):
    """From a shell that is on the share already, since entering it takes a round trip."""
    script = f"for _ in {{1..50}}; do a=$EPOCHREALTIME; {command}; echo $((${{EPOCHREALTIME/./}} - ${{a/./}})); done"
    return statistics.median(map(int, client.plain(script).output.split())) / 1000


def processor_seconds(pid):
    return sum(int(task.read_text().split()[0]) for task in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


@benchmark
def fixed_costs(lab, options):
    """Starting a job; a client's memory, and its processor time when idle"""
    twin, office = workspace(lab, options.size), lab.client("office", milliseconds(RTT))
    added = milliseconds_for(office, f"{BIN}/ahead run true") - milliseconds_for(office, "/bin/true")
    yield Figure("What `ahead run true` adds", added, "ms", "20", added < 20)

    everything = "find . -type f | LC_ALL=C sort | xargs cat | cksum"
    assert office.run(everything, cwd=twin.name, timeout=PATIENCE).output == local(everything, twin.folder).output
    time.sleep(12)  # it saves its index once, ten seconds after the last change
    memory = int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{office.pid}/status").read_text())[1]) * 1024 / 1e6
    yield Figure("Resident memory of a client that holds the workspace", memory, "MB", "200", memory < 200)
    before = processor_seconds(office.pid)
    time.sleep(10)
    idle = (processor_seconds(office.pid) - before) / 10 * 100
    yield Figure("Its processor time when idle", idle, "% of a core", "0.1", idle < 0.1)
