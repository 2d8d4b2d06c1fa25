"""What snapshots, clones and backups cost."""
import re
import statistics
import time
import urllib.request

from builds import workspace
from measure import PATIENCE, RTT, Figure, benchmark, milliseconds

from harness import BIN, ahead
from harness.workspace import FULL_SIZE

FILL = """python3 -c '
import os
for folder in range({folders}):
    os.mkdir(f"{{folder}}")
    for name in range(1000):
        with open(f"{{folder}}/{{name}}", "w") as file: file.write(f"{{folder}} {{name}}")'"""
# Prints the longest time for which one saved write took, until it is told to stop.
WRITER = """python3 -c '
import os, time
file, longest = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 0
while not os.path.exists("{stop}"):
    start = time.monotonic()
    os.write(file, b"line"), os.fsync(file)
    longest = max(longest, time.monotonic() - start)
print(longest * 1000)'"""


def logged_bytes(lab):
    metrics = urllib.request.urlopen(f"http://{lab.server_config(1)['metrics']}/metrics").read().decode()
    return int(re.search(r"^ahead_applied_bytes_total (\d+)", metrics, re.M)[1])


def longest_write_during(lab, client, action):
    stop = lab.scratch / "stop"
    stop.unlink(missing_ok=True)
    writer = client.start_plain(WRITER.format(stop=stop))
    time.sleep(1)
    result = action()
    time.sleep(1)
    stop.touch()
    return float(writer.finish().output), result


@benchmark
def snapshots(lab, options):
    """Taking a snapshot of a million files while somebody writes, and changing and reading them afterwards"""
    client, folders = lab.client("client"), 1000 * options.size // FULL_SIZE
    client.run(FILL.format(folders=folders), timeout=PATIENCE)
    idle, stalls, seconds = [], [], []
    for turn in range(options.runs):
        idle.append(longest_write_during(lab, client, lambda: None)[0])
        stall, done = longest_write_during(lab, client, lambda: ahead(f"snapshot create {lab.folder} / s{turn}"))
        stalls.append(stall), seconds.append(done.seconds)
    yield Figure(f"`ahead snapshot create` of {folders * 1000:,} files, slowest", max(seconds) * 1000, "ms", "", True)
    yield Figure("The longest write meanwhile", max(stalls), "ms", "1000", max(stalls) < 1000)
    yield Figure("The longest write with no snapshot being taken", max(idle), "ms", "", True)

    some = " ".join(map(str, range(max(folders // 10, 1))))
    client.run(f"find {some} -type f -size +1", timeout=PATIENCE)
    for when in "first", "second":
        logged = logged_bytes(lab)
        took = client.run(f"find {some} -type f -exec chmod g+w {{}} +", timeout=PATIENCE).seconds
        yield Figure(f"Logged for a file's {when} change", (logged_bytes(lab) - logged) / (len(some.split()) * 1000), "bytes", "", True)
        yield Figure(f"Changing a tenth of the files, the {when} time since a snapshot", took, "s", "", True)
    for where in ".", ".snapshot/s0":
        cold = lab.client(f"cold{len(where)}")
        took = cold.run(f"find {some} -type f -size +1", cwd=where, timeout=PATIENCE).seconds
        yield Figure(f"Looking at those in `{where}` from an empty cache", took, "s", "", True)
    stall, _ = longest_write_during(lab, client, lambda: ahead(f"snapshot delete {lab.folder} / s0"))
    yield Figure("The longest write while one is deleted", stall, "ms", "1000", stall < 1000)

    # A snapshot that copied its rows would have to do what a clone does.
    logged, copier = logged_bytes(lab), lab.client("copier")
    stall, done = longest_write_during(lab, client, lambda: copier.plain(f"{BIN}/ahead clone . all", timeout=PATIENCE))
    yield Figure("Copying every row instead, by a clone", done.seconds, "s", "", True)
    yield Figure("What that adds to the log and the store", (logged_bytes(lab) - logged) / 1e6, "MB", "", True)
    yield Figure("The longest write meanwhile", stall, "ms", "", True)


@benchmark
def clones(lab, options):
    """Backing the built workspace up, and cloning it into an empty cache"""
    twin, near = workspace(lab, options.size), lab.client("bystander")
    near.run(options.make, cwd=twin.name, timeout=PATIENCE)
    for name, since in ("full", ""), ("incremental", "--since full"):
        took = ahead(f"backup {lab.folder} {name} {since}", lab.scratch).seconds
        yield Figure(f"Backing up, {name}: {(lab.scratch / name).stat().st_size / 1e6:.0f} MB", took, "s", "", True)
    ahead(f"snapshot create {lab.folder} / built")
    for label, source in ("the workspace", twin.name), ("a snapshot of it", f".snapshot/built/{twin.name}"):
        seconds, stalls, megabytes = [], [], []
        for turn in range(options.runs):
            name = f"clone{len(source)}-{turn}"
            office = lab.client(name, milliseconds(RTT))
            stall, done = longest_write_during(lab, near, lambda: office.plain(f"{BIN}/ahead clone {source} {name}"))
            seconds.append(done.seconds), stalls.append(stall), megabytes.append(sum(office.wire_bytes()) / 1e6)
            made = office.run(f"touch ../{name}.began; {options.make} >/dev/null; find . -newer ../{name}.began", cwd=name, timeout=PATIENCE)
            assert not made.output, f"make found something to do: {made.output[:200]}"
            office.daemon("stop")
        entries = done.output.removeprefix("Cloned ").strip(".\n")
        for kind, value in ("median", statistics.median(seconds)), ("slowest", max(seconds)):
            yield Figure(f"Cloning {label} ({entries}), {kind}", value, "s", "2", value < 2)
        yield Figure("Bytes on its link", max(megabytes), "MB", "", True)
        yield Figure("A bystander's longest write meanwhile", max(stalls), "ms", "", True)
