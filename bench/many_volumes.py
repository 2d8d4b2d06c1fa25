"""What idle volumes cost their servers, how long one takes to wake, and whether they slow a failover."""
import argparse
import contextlib
import os
import re
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from harness import Client, Lab, ahead, eventually, local  # noqa: E402


def threads_and_mib(lab: Lab, server: int) -> tuple[int, int]:
    status = Path(f"/proc/{lab.pid(f'server-{server}')}/status").read_text()
    threads, kib = (int(re.findall(rf"{name}:\s+(\d+)", status)[0]) for name in ("Threads", "VmRSS"))
    return threads, kib >> 10


def cores_used(lab: Lab, server: int, seconds: float = 5) -> float:
    def ticks() -> int:
        return sum(map(int, Path(f"/proc/{lab.pid(f'server-{server}')}/stat").read_text().rsplit(")")[1].split()[11:13]))
    before = ticks()
    time.sleep(seconds)
    return (ticks() - before) / os.sysconf("SC_CLK_TCK") / seconds


def await_sleep(lab: Lab, most_awake: int) -> None:
    folder = lab.folder / "server-1/data/volumes"
    eventually(lambda: sum(not (one / "asleep").exists() for one in folder.glob("volume-*")) <= most_awake, 600)


def await_spare(lab: Lab) -> float:
    began = time.monotonic()
    eventually(lambda: "1 more may fail" in ahead(f"cluster status {lab.folder}", status=None).output, 3600)
    return time.monotonic() - began


def failover(lab: Lab, client: Client) -> str:
    await_spare(lab)
    client.plain("echo >probe")
    leader = lab.leader()
    lab.server(leader, "kill")
    save = client.plain("echo >probe; sync probe").seconds
    began = time.monotonic()
    lab.server(leader, "start")
    await_spare(lab)
    return f"{save:.2f} s (a spare again after {time.monotonic() - began:.1f} s)"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--volumes", type=int, default=1000)
    parser.add_argument("--at-once", type=int, default=5, help="how many may be awake while they are made")
    parser.add_argument("--wipe", action="store_true", help="also time a server that starts with an empty disk")
    options = parser.parse_args()
    with Lab(servers=3, settings=["sleep_after = '1s'", "awake_volumes = 4"]) as lab:
        ann = lab.client("ann")
        print("failover with one volume:", *(failover(lab, ann) for _ in range(3)), sep="\n  ", flush=True)
        print("with one volume: %d threads, %d MiB" % threads_and_mib(lab, 1), f"{cores_used(lab, 1):.3f} cores", flush=True)
        with ThreadPoolExecutor(options.at_once) as pool:
            for first in range(0, options.volumes, options.at_once):
                names = [f"v{number}" for number in range(first, min(first + options.at_once, options.volumes))]
                list(pool.map(partial(lab.volume, "create"), names))
                await_sleep(lab, options.at_once // 2)
        await_sleep(lab, 1)  # one at a time wakes for the sweep that it put off
        for server in 1, 2, 3:
            print(f"server {server} with {options.volumes}: %d threads, %d MiB" % threads_and_mib(lab, server),
                  f"{cores_used(lab, server):.3f} cores",
                  local(f"du -sh {lab.folder}/server-{server}/data/volumes").output.split()[0], flush=True)
        wakes = [ann.plain(f"echo {number} >v{number}/file; sync v{number}/file").seconds
                 for number in range(0, options.volumes, max(options.volumes // 5, 1))]
        print(f"a first save in a sleeping volume: median {statistics.median(wakes):.2f} s, slowest {max(wakes):.2f} s")
        print("failover beside them:", *(failover(lab, ann) for _ in range(3)), sep="\n  ", flush=True)
        if options.wipe:
            lab.server(3, "wipe")
            began = time.monotonic()
            with contextlib.suppress(AssertionError):  # the lab waits only 100 s for its vote
                lab.server(3, "start")
            await_spare(lab)
            print(f"an empty server is a spare after {time.monotonic() - began:.0f} s")
        assert lab.client("bob").plain("cat v0/file").output == "0\n"


if __name__ == "__main__":
    main()
