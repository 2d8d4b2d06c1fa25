"""The main job as an engineer meets it: make prints its commands on a terminal, and a colleague edits during one build."""
import argparse
import contextlib
import json
import random
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from builds import workspace
from measure import PATIENCE, RTT, Times, Twin, benchmark, milliseconds
from terminal import on_a_terminal

from harness import BIN, Client, Lab
from harness.workspace import DIGEST, LIBRARIES, edit, shared_header

# Multiples of local disk's time. Under `ahead run` each line stays in step with the share, which takes round trips.
BARS = {"shell": {"empty cache": 1.15, "full": 1.05, "incremental": 1.05, "no-op": 0.9, "colleague editing": 1.3},
        "run": {"empty cache": 1.7, "full": 1.6, "incremental": 1.4, "no-op": 0.9, "colleague editing": 2.0}}

# Four new headers a second on the search path, and each second a copy in place of the commonest. The result stays the same.
COLLEAGUE = f"""
common={shared_header(0)}
for ((turn = 0; turn < 20000; turn++)); do
  [[ ! -e $STOP ]] || break
  echo "// draft $turn" >"$(printf 'lib/lib%02d/draft%d.h' $((turn % {LIBRARIES})) $((turn % 7)))"
  ((turn % 4)) || {{ cp -p $common $common.saving; mv $common.saving $common; }}
  sleep 0.25
done
"""


def time_printing(command: list[str], folder: Path) -> tuple[float, Counter[int]]:
    """Its seconds, and how often it printed each byte, since parallel commands print in any order."""
    seconds, printed = on_a_terminal(command, folder, PATIENCE)
    return seconds, Counter(re.sub(rb"ahead: .*\n", b"", printed))


@contextlib.contextmanager
def colleague_editing(twin: Twin, stop: Path) -> Iterator[None]:
    stop.unlink(missing_ok=True)
    colleague = twin.centre.start_plain(COLLEAGUE, cwd=twin.name, env={"STOP": stop})
    try:
        yield
    finally:
        stop.touch()
    colleague.finish()


def time_build(row: Times, twin: Twin, office: Client, launcher: str, jobs: int, with_colleague: bool) -> None:
    make, before = ["make", f"-j{jobs}"], office.wire_bytes()
    stats = office.lab.scratch / "stats.json"
    ahead = [str(BIN / "ahead"), launcher, "--stats", str(stats), "--"]
    with colleague_editing(twin, office.lab.scratch / "stop") if with_colleague else contextlib.nullcontext():
        seconds, printed = time_printing(ahead + make, office.mount / twin.name)
    row.note_share(office, before, seconds, json.loads(stats.read_text()))
    local_seconds, expected = time_printing(make, twin.folder)
    assert printed == expected, f"{row.name}: the build printed something else"
    twin.both(DIGEST)
    row.local.append(local_seconds)


@benchmark
def main_job(lab: Lab, options: argparse.Namespace) -> Iterator[Times]:
    """A make that prints on a terminal, in `ahead shell` and under `ahead run`, also while a colleague edits"""
    twin = workspace(lab, options.size)
    for launcher, bars in BARS.items():
        rows = {kind: Times(f"ahead {launcher}: {kind}", bar) for kind, bar in bars.items()}
        for turn in range(options.runs):
            office = lab.client(f"{launcher}{turn}", milliseconds(RTT), settings=options.set)
            for kind, row in rows.items():
                if kind == "incremental":
                    twin.both(edit(shared_header(40), random.getrandbits(30)))
                elif kind != "no-op":  # With new results each time, or the servers would already have them all.
                    twin.both(f"rm -rf out; {edit(shared_header(0), random.getrandbits(30))}")
                time_build(row, twin, office, launcher, options.jobs, with_colleague=kind == "colleague editing")
            office.daemon("stop")
        yield from rows.values()
