"""The FUSE mount with no job: what a warm call costs, and whether a large tree or cache has a cliff."""
import hashlib
import os
import statistics
import subprocess
import time
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from costs import processor_seconds
from measure import PATIENCE, RTT, Figure, benchmark, milliseconds

from harness import PYTHON, Lab, local
from harness.lab import Client

# Prints the microseconds that each of its calls takes, for a second. A page holds its own number.
CALLS = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec * 1e-9; }
int main(int, char **words) {
  const char *path = "a/b/c/file";
  int file = !strcmp(words[1], "read") ? open(path, O_RDONLY) : -1;
  long calls = 0, page[512];
  struct stat status;
  for (double start = now(); ; calls++) {
    if (calls % 64 == 0 && now() > start + 1) return printf("%f\n", (now() - start) * 1e6 / calls), 0;
    if (file >= 0) {
      if (pread(file, page, 4096, calls % 256 * 4096) != 4096 || page[0] != calls % 256) return 1;
    } else if (!strcmp(words[1], "stat")) {
      if (stat(path, &status) != 0 || status.st_size != 256 * 4096) return 1;
    } else {
      int opened = open(path, O_RDONLY);
      if (read(opened, page, 4096) != 4096 || page[0] != 0 || close(opened) != 0) return 1;
    }
  }
}"""
PAGES = f"""mkdir -p a/b/c; {PYTHON} -c 'open("a/b/c/file", "wb").writelines(n.to_bytes(4096, "little") for n in range(256))'"""
MAKE_FILES = f"""{PYTHON} -c 'import os, sys
for number in range(int(sys.argv[2])):
    folder = sys.argv[1].format(number // 20000, number // 100)
    if number % 100 == 0: os.makedirs(folder, exist_ok=True)
    with open(f"{{folder}}/f{{number}}", "w") as file: file.write("x" * (number % 7))'"""
# A walk that takes longer than this has met a cliff, and counts as taking just so long.
LONGEST = 30


@contextmanager
def passthrough(lab: Lab, cache: str) -> Iterator[Path]:
    """libfuse's example, over the lab's local directory."""
    program, mount = lab.scratch / "passthrough", lab.scratch / f"passthrough-{cache}"
    examples = "/usr/share/doc/libfuse3-dev/examples"
    local(f"cc -O2 {examples}/passthrough_ll.c $(pkg-config --cflags --libs fuse3) -o {program}; mkdir {mount}", lab.scratch)
    subprocess.run([program, "-o", f"source={lab.scratch},cache={cache}", mount], check=True)
    try:
        yield mount
    finally:
        subprocess.run(["fusermount3", "-u", mount], check=True)


def seconds_for(client: Client, script: str, lines: int) -> float:
    start = time.monotonic()
    printed = client.plain(f"timeout {LONGEST} {script} | wc -l", status=None).output
    seconds = time.monotonic() - start
    assert int(printed) == lines or seconds >= LONGEST, f"{script} gave {printed} lines"
    return seconds


@benchmark
def mount_calls(lab: Lab, options: Namespace) -> Iterator[Figure]:
    """Warm reads, stats and opens on the mount, beside libfuse's passthrough example"""
    office = lab.client("office", milliseconds(RTT))
    subprocess.run(["cc", "-O2", "-xc", "-", "-o", lab.scratch / "calls"], input=CALLS, text=True, check=True)
    office.run(PAGES)
    local(PAGES, lab.scratch)

    def cost(call: str, folder: Path) -> float:
        return float(local(f"{lab.scratch}/calls {call}", folder).output)

    with passthrough(lab, "always") as caching, passthrough(lab, "never") as asking:
        for call, peer, bar in ("read", caching, 2), ("stat", asking, 0.7), ("open", asking, None):
            cost(call, office.mount)
            turns = [(cost(call, office.mount), cost(call, peer)) for _ in range(options.runs)]
            ours, theirs = (statistics.median(costs) for costs in zip(*turns))
            yield Figure(f"A warm {call}", ours, "µs", "", True)
            ratio = ours / theirs
            yield Figure(f"A warm {call}, over {peer.name}", ratio, "times", str(bar or ""), ratio <= (bar or ratio))


@benchmark
def mount_trees(lab: Lab, options: Namespace) -> Iterator[Figure]:
    """Walks of a tree that outgrows the table of leases, of a wide directory, of hard links and of new files"""
    centre, office = lab.client("centre"), lab.client("office", milliseconds(RTT))
    parts, wide = max(2, options.size // 5), 600 * options.size
    centre.run(f"{MAKE_FILES} tree/{{}}/{{}} {20000 * parts}; {MAKE_FILES} wide {wide}", timeout=PATIENCE)
    centre.run(f"{MAKE_FILES} packages/{{1}} 5000; cp -al packages environment")
    office.run("find . -size +1M", timeout=PATIENCE)
    for turn in "first", "second":
        times = []
        for part in range(parts):
            times.append(seconds_for(office, f"find tree/{part} -type f -size -2", 20000))
            if times[-1] >= LONGEST:
                break
        yield Figure(f"find over {20000 * parts} files, {turn} time: the slowest 20,000", max(times), "s", "", True)
        yield Figure("The same, over the quickest", max(times) / min(times), "times", "2", max(times) <= 2 * min(times))
    yield Figure(f"find in one directory of {wide} files", seconds_for(office, "find wide -type f -size -2", wide), "s", "", True)
    yield Figure("find of 5,000 hard links", seconds_for(office, "find environment -type f -links 2", 5000), "s", "", True)
    job = centre.start(f"{MAKE_FILES} new 3000; echo made; read -r _", stdin=subprocess.PIPE)
    job.read_line()
    time.sleep(2)  # the servers lease nothing that has just changed
    yield Figure("ls -l of 3,000 files that a running job has made", seconds_for(office, "ls -l new", 3001), "s", "", True)


@benchmark
def mount_writes(lab: Lab, options: Namespace) -> Iterator[Figure]:
    """Small new files and one large one, beside the servers"""
    writer, reader = lab.client("writer", mbit=0), lab.client("reader", mbit=0)
    files, megabytes = 500, 5 * options.size
    creates, costs = [], []
    for run in range(options.runs):
        create = f"mkdir {run}; cd {run}; for n in {{1..{files}}}; do echo $n >$n; done"
        creates.append(writer.plain(create).seconds * 1000 / files)
        assert reader.run(f"cd {run}; cat {{1..{files}}}").output.split() == [str(n + 1) for n in range(files)]
        wanted = local(f"head -c {megabytes}MB /dev/urandom | tee large | cksum", lab.scratch).output
        before = processor_seconds(writer.pid)
        writer.plain(f"dd if={lab.scratch}/large of={run}/large bs=1M conv=fsync status=none", timeout=PATIENCE)
        costs.append((processor_seconds(writer.pid) - before) * 1000 / megabytes)
        assert reader.run(f"cksum <{run}/large", timeout=PATIENCE).output == wanted
    yield Figure("A small new file", statistics.median(creates), "ms", "", True)
    cost = statistics.median(costs)
    yield Figure("The daemon's processor time for a GB written", cost, "s", "3", cost <= 3)


@benchmark
def cache_start(lab: Lab, options: Namespace) -> Iterator[Figure]:
    """The start of a daemon with a large cache, beside one hashing of that"""
    mebibytes = 100 * options.size
    office = lab.client("office", mbit=0, settings=['cache_size = "40GiB"'])
    office.run(f"head -c {mebibytes}M /dev/urandom | tee file | cksum >sum", timeout=PATIENCE)
    check = 'test "$(cksum <file)" = "$(cat sum)"'
    office.run(check, timeout=PATIENCE)
    block, start = os.urandom(1 << 20), time.monotonic()
    for _ in range(256):
        hashlib.sha256(block).digest()
    hashing = (time.monotonic() - start) * mebibytes / 256
    starts = []
    for _ in range(options.runs):
        office.daemon("stop")
        start = time.monotonic()
        office.daemon("start")
        starts.append(time.monotonic() - start)
    office.run(check, timeout=PATIENCE)
    ratio = statistics.median(starts) / hashing
    yield Figure(f"A start with {mebibytes} MiB cached", statistics.median(starts), "s", "", True)
    yield Figure("The same, over one hashing of it", ratio, "times", "0.1", ratio <= 0.1)
