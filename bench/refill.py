"""What it costs three servers to fill one of them after its disk has been wiped.

    python3 bench/refill.py build/bin [--mib 3072] [--file-kib 16]
"""
import argparse
import hashlib
import os
import subprocess
import tempfile
import time
from pathlib import Path

from peak_failover import Lab

MIB = 1 << 20


def processor_seconds(lab: Lab, number: int) -> float:
    """Of a server and its etcd member."""
    fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in lab.processes(number)]
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def seconds_to_hash(mib: int) -> float:
    block, began = os.urandom(MIB), time.process_time()
    for _ in range(512):
        hashlib.sha256(block).digest()
    return (time.process_time() - began) * mib / 512


def measure(lab: Lab, options: argparse.Namespace) -> None:
    def ahead(*words: object) -> str:
        return subprocess.run([options.bin / "ahead", *map(str, words)], capture_output=True, text=True).stdout

    lab.command("client", "writer", "--rtt=0ms", "--mbit=0")
    script = f"head -c {options.mib}M /dev/urandom | split -a 5 -b {options.file_kib}K"
    subprocess.run([options.bin / "ahead", "run", "--", "sh", "-c", script], cwd=lab.folder / "writer/mnt", check=True)
    lab.command("daemon", "writer", "stop")
    while any(lab.folder.glob("server-*/data/cluster/parcels/*.pack")):  # until the log has been trimmed
        time.sleep(0.5)
    victim = int(lab.command("server", "leader", "number")) % 3 + 1
    others = [number for number in (1, 2, 3) if number != victim]
    lab.command("server", victim, "wipe")
    before, began = [processor_seconds(lab, number) for number in others], time.monotonic()
    subprocess.run([lab.program, "server", lab.folder, str(victim), "start"], capture_output=True)  # It may give up waiting.
    while "1 more may fail" not in ahead("cluster", "status", lab.folder):
        time.sleep(0.2)
    taken = time.monotonic() - began
    own, *peers = processor_seconds(lab, victim), *(processor_seconds(lab, number) - old for number, old in zip(others, before))
    hashings = (own + sum(peers)) / seconds_to_hash(options.mib)
    print(f"{options.mib / taken:.0f} MiB/s, in {taken:.1f} s; processor seconds: {own:.2f} its own, "
          f"{peers[0]:.2f} and {peers[1]:.2f} its peers'; {hashings:.2f} times one hashing")
    while int(leader := lab.command("server", "leader", "number")) != victim:
        lab.command("server", leader.strip(), "kill")
        lab.command("server", "leader", "number")
        lab.command("server", leader.strip(), "start")
    subprocess.run([options.bin / "ahead", "fsck", lab.folder], check=True, stdout=subprocess.DEVNULL)
    assert "mended chunk" not in (lab.server(victim) / "log").read_text(), "the copy was not whole"


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("bin", type=lambda text: Path(text).resolve(), help="the directory with the programs")
    parser.add_argument("--mib", type=int, default=3072, help="of content that cannot be compressed")
    parser.add_argument("--file-kib", type=int, default=262144, help="the size of each file")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        lab = Lab(options.bin / "ahead-lab", Path(folder) / "lab")
        lab.command("up", f"--owner={os.getpid()}")
        try:
            measure(lab, options)
        finally:
            lab.command("down")


if __name__ == "__main__":
    main()
