"""What an operation costs three servers at the firm's peak, and what the loss of their sequencer then costs its clients.

    python3 bench/peak_failover.py build/bin kill
"""
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PROCESSES, CLIENTS, RATE = 3, 2400, 200_000
SETTLING, MEASURED, AFTER = 4, 4, 5  # seconds


def processor_seconds(pid: int) -> float:
    """Of a server and its etcd member."""
    children = "".join(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")).split()
    fields = [Path(f"/proc/{one}/stat").read_text().rsplit(")", 1)[1].split() for one in (str(pid), *children)]
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def measure(program: Path, lab: Path, fault: str) -> str:
    command = [str(program), "load", str(lab), f"--clients={CLIENTS // PROCESSES}", f"--rate={RATE // PROCESSES}",
               "--files=20000", "--offices=3", "--every=250ms", f"--time={SETTLING + MEASURED + AFTER}s"]
    loads = [subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0) for _ in range(PROCESSES)]
    servers = [int((lab / f"server-{number}/pid").read_text().split()[0]) for number in (1, 2, 3)]
    for load in loads:
        assert load.stdout and load.stdout.readline(), "the load did not start"
    time.sleep(SETTLING)
    before = sum(map(processor_seconds, servers))
    time.sleep(MEASURED)
    cost = (sum(map(processor_seconds, servers)) - before) / MEASURED / RATE * 1e6
    subprocess.run([program, "server", lab, "leader", fault], check=True)
    runs = [[json.loads(line) for line in load.communicate()[0].splitlines()] for load in loads]
    assert not any(load.returncode for load in loads), "an answer was wrong, or did not come"
    stall = max(run[-1]["stall_s"] for run in runs)
    slowest = max(run[-1]["longest_wait_by_volume_s"][0] for run in runs)
    # What is merely on its way is about a tenth of a second's work.
    behind = max(sum(period["backlog"] > RATE / PROCESSES / 5 for period in run[:-1]) for run in runs) / 4
    return f"{cost:.1f} us an operation; {fault}: stall {stall} s, slowest batch {slowest} s, backlog for {behind} s"


def main() -> None:
    program = Path(sys.argv[1]) / "ahead-lab"
    with tempfile.TemporaryDirectory() as folder:
        lab = Path(folder) / "lab"
        subprocess.run([program, "up", lab, f"--owner={os.getpid()}"], check=True, stdout=subprocess.DEVNULL)
        try:
            print(measure(program, lab, sys.argv[2]))
        finally:
            subprocess.run([program, "down", lab], check=True)


if __name__ == "__main__":
    main()
