"""What a fault of the sequencer costs the clients of three busy servers.

    python3 bench/peak_failover.py build/bin kill                      the small load, at the firm's peak
    python3 bench/peak_failover.py build/bin none --rate 1000000       the limit, of which the bars take 70%
    python3 bench/peak_failover.py build/bin pause --builds 70 --trace
    python3 bench/peak_failover.py OLD/bin cut --load build/bin/ahead-lab       an earlier release's servers

All other options go to `ahead-lab load`, which checks every answer.
"""
import argparse
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from datetime import datetime
from pathlib import Path

PERIOD = 0.05  # seconds between the load's reports
SLOW_SYNC_MS = 300
FAULTS = ["none", "kill", "pause", "cut", "slow-disk", "slow-disk-with-etcd"]


class Lab:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder

    def command(self, verb: str, *words: object) -> str:
        return subprocess.check_output([self.program, verb, self.folder, *map(str, words)], text=True)

    def server(self, number: int) -> Path:
        return self.folder / f"server-{number}"

    def processes(self, number: int) -> list[int]:
        """The server, and then its etcd member."""
        pid = (self.server(number) / "pid").read_text().split()[0]
        children = "".join(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children"))
        return [int(one) for one in (pid, *children.split())]

    def prepare_slow_disks(self) -> None:
        shim, source = self.folder / "faulty_disk.so", Path(__file__).parent.parent / "tests/harness/faulty_disk.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source], check=True)
        for number in (1, 2, 3):
            (self.server(number) / "environment").write_text(f"LD_PRELOAD={shim}\nSYNC_FAULT={self.server(number)}/sync-fault\n")
        self.command("server", "all", "kill")
        self.command("server", "all", "start")

    def give_cores(self, each: int) -> None:
        """Otherwise the survivors would get the processors of the server that has failed. The load keeps the rest."""
        cores = sorted(os.sched_getaffinity(0))
        for number in (1, 2, 3):
            own = ",".join(map(str, cores[(number - 1) * each:number * each]))
            for pid in self.processes(number):
                subprocess.check_output(["taskset", "--all-tasks", "--pid", "--cpu-list", own, str(pid)])
        os.sched_setaffinity(0, cores[3 * each:])

    def strike(self, fault: str, victim: int, over: threading.Event) -> None:
        processes = self.processes(victim)
        if fault in ("kill", "pause"):
            for pid in processes:
                os.kill(pid, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        elif fault == "cut":
            self.command("partition", victim)
        elif fault.startswith("slow-disk"):
            (self.server(victim) / "sync-fault").write_text(f"{SLOW_SYNC_MS} /")
        # etcd's syncs cannot be intercepted, but its one loop of Raft does nothing else during them.
        while fault == "slow-disk-with-etcd" and not over.wait(0.005):
            os.kill(processes[1], signal.SIGSTOP)
            time.sleep(SLOW_SYNC_MS / 1000)
            os.kill(processes[1], signal.SIGCONT)

    def events(self, since: float) -> list[tuple[float, str]]:
        found = []
        for number in (1, 2, 3):
            for line in (self.server(number) / "log").read_text(errors="replace").splitlines():
                stamp, _, text = line.partition("Z ")
                if not stamp[:4].isdigit() or text.startswith("audit"):
                    continue
                if (at := datetime.fromisoformat(stamp + "+00:00").timestamp() - since) > 0:
                    found.append((at, f"server {number}: {text[:120]}"))
        return found


def measure(lab: Lab, options: argparse.Namespace, flags: list[str]) -> None:
    shape = [f"--builds={options.builds}"] if options.builds else ["--files=20000", "--offices=3"]
    complaints = lab.folder / "load.log"
    with complaints.open("w") as log:
        load = subprocess.Popen([options.load or lab.program, "load", lab.folder, *shape, f"--every={PERIOD * 1000:.0f}ms",
                                 f"--time={options.before + options.after}s", *flags],
                                stdout=subprocess.PIPE, stderr=log, text=True)
    assert load.stdout
    first = load.stdout.readline()
    assert first, complaints.read_text()[-500:]
    began = time.time() - json.loads(first)["at_s"]
    victim, over = int(lab.command("server", "leader", "number")), threading.Event()
    striker = threading.Timer(began + options.before - time.time(), lab.strike, [options.fault, victim, over])
    striker.start()
    *periods, whole = [json.loads(line) for line in load.stdout]
    over.set()
    striker.join()
    assert load.wait() == 0, complaints.read_text()[-500:]

    for period in periods:
        period["at_s"] -= options.before
        period.setdefault("slowest_ms", period["all_p99_ms"])  # The load of version 12 gives no more.
    calm = [period for period in periods if -options.before / 2 < period["at_s"] <= 0]
    after = [period for period in periods if period["at_s"] > 0]
    rate = sum(period["confirmed_per_s"] for period in calm) / len(calm)
    usual = max(period["backlog"] for period in calm)
    behind = [period["at_s"] for period in after if period["backlog"] > usual + rate / 10]
    # A few repeated verdicts end a stall, but not the wait of new writes.
    starved = "".join("x" if period["confirmed_per_s"] < rate / 4 else " " for period in after)
    print(f"{options.fault}: {rate:.0f} a second before, slowest batch {max(p['slowest_ms'] for p in calm) / 1000:.2f} s; "
          f"stall {max(p['stall_s'] for p in after):.2f} s, under a quarter of the rate for {starved.count('x') * PERIOD:.2f} s, "
          f"slowest batch {max(p['slowest_ms'] for p in after) / 1000:.2f} s, backlog gone after {max(behind, default=0):.2f} s"
          + (f" at least, and {whole['drain_s']} s after the load's end" if behind and behind[-1] == after[-1]["at_s"] else ""))
    if options.trace:
        rows = [(period["at_s"], f"{period['confirmed_per_s'] / rate:5.2f} of the rate, backlog {period['backlog'] / rate:.2f} s")
                for index, period in enumerate(after) if period["at_s"] < 1.5 or index % 10 == 0]
        for at, text in sorted(rows + lab.events(began + options.before)):
            print(f"{at:7.3f}  {text}")


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__, allow_abbrev=False)
    parser.add_argument("bin", type=Path, help="the directory with the servers' programs")
    parser.add_argument("fault", choices=FAULTS, help="what happens to the sequencer; a cut parts it from the other servers only")
    parser.add_argument("--load", type=Path, help="another ahead-lab, to make the load")
    parser.add_argument("--builds", type=int, default=0, help="so many builds, in place of the small load")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)) // 4, help="of each server and its etcd")
    parser.add_argument("--before", type=int, default=6, help="seconds of load before the fault")
    parser.add_argument("--after", type=int, default=8, help="and after it")
    parser.add_argument("--trace", action="store_true", help="print the servers' logs and the load's rate, from the fault on")
    options, flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        lab = Lab(options.bin / "ahead-lab", Path(folder) / "lab")
        lab.command("up", f"--owner={os.getpid()}", f"--set=threads = {min(8, 2 * options.cores)}",
                    *(["--peer-rtt=1ms"] if options.fault == "cut" else []))
        try:
            if options.fault.startswith("slow-disk"):
                lab.prepare_slow_disks()
            lab.give_cores(options.cores)
            measure(lab, options, flags)
        finally:
            lab.command("down")


if __name__ == "__main__":
    main()
