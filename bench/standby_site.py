"""How far a standby is behind, what it costs the main site, and how long a promotion takes."""
import time
import tomllib
from argparse import Namespace
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from measure import Figure, benchmark
from scale import Load

from harness import Lab
from harness.rigs.standby import metrics_of, standby, sync
from harness.workspace import FULL_SIZE

BETWEEN_SITES, SECONDS, MOST_LAG = "30ms", 15, 5
Outcome = TypeVar("Outcome")


def with_worst_lag(lab: Lab, work: Callable[[], Outcome]) -> tuple[Outcome, float]:
    """The lag is the age of the newest complete cut, and so the most that a loss at that moment would take."""
    address = tomllib.loads((lab.folder / "standby/server-1/server.toml").read_text())["metrics"]
    with ThreadPoolExecutor() as pool:
        outcome, worst = pool.submit(work), 0.0
        while not outcome.done():
            worst = max(worst, metrics_of(address)["ahead_standby_lag_seconds"])
            time.sleep(0.1)
        return outcome.result(), worst


@benchmark
def standby_load(unused: Lab, options: Namespace) -> Iterator[Figure]:
    """The firm's load with no standby, with one that follows and with one that is down; then a promotion"""
    unused.down()
    for mode in ["no standby", "standby up", "standby down"] * options.runs:
        with Lab(options.servers, standby_rtt=None if mode == "no standby" else BETWEEN_SITES) as lab:
            if mode == "standby down":
                lab.site("standby", "kill")
            load = Load(lab, options, SECONDS)
            if mode != "standby up":
                yield from load.rows(mode)
                continue
            rows, lag = with_worst_lag(lab, lambda: list(load.rows(mode)))
            yield from rows
            yield Figure(f"{mode}: worst lag", lag, "s", str(MOST_LAG), lag <= MOST_LAG)
            lab.site("main", "kill")
            began = time.monotonic()
            standby(lab, "promote --old-site-is-off")
            seconds = time.monotonic() - began
            yield Figure(f"{mode}: promotion", seconds, "s", "60", seconds <= 60)


@benchmark
def standby_writer(unused: Lab, options: Namespace) -> Iterator[Figure]:
    """The standby's lag beside one large writer, at 90% of the link between the sites and as fast as it can"""
    unused.down()
    for name, mbit, full in [("900 of 1,000 Mbit/s", 1000, 1500), ("no limit", 0, 4000)] * options.runs:
        megabytes = full * options.size // FULL_SIZE
        with Lab(options.servers, standby_rtt=BETWEEN_SITES, standby_mbit=mbit) as lab:
            office = lab.client("office", mbit=mbit * 9 // 10)
            script = (f"openssl enc -aes-128-ctr -K 0 -iv 0 </dev/zero 2>/dev/null | head -c {megabytes}M "
                      "| dd of=big bs=1M iflag=fullblock conv=fsync status=none")
            (written, _), lag = with_worst_lag(lab, lambda: (office.plain(f"set +o pipefail; {script}"), sync(office)))
            yield Figure(f"Writer, {name}", megabytes / written.seconds, "MiB/s", "", True)
            yield Figure(f"Writer, {name}: worst lag", lag, "s", str(MOST_LAG), lag <= MOST_LAG)
