"""The deterministic simulators: see docs/internals/simulator.md."""
import os
import subprocess

import pytest
from harness import BIN

pytestmark = pytest.mark.unsanitized


def simulate(name, *arguments, leases="off", **settings):
    done = subprocess.run([BIN.parent / "tests" / f"simulate-{name}", *map(str, arguments)],
                          env={**os.environ, "AHEAD_LEASES": leases, **settings},
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace")
    assert done.returncode == 0, f"replay with: AHEAD_LEASES={leases} build/tests/simulate-{name} SEED\n{done.stdout[-6000:]}"
    return done.stdout


def totals(output):
    lines = [line for line in output.splitlines() if " info: " not in line and " warning: " not in line]
    return {name: int(amount) for amount, name in (line.split(maxsplit=1) for line in lines)}


@pytest.mark.parametrize("name, seeds, exercised", [
    ("servers", 400, ["batches failed", "batches recognised as repeats", "batches from zombies", "streams fenced",
                      "messages to a deposed sequencer", "appends lost to an election", "server crashes",
                      "content jobs", "batches that waited for a reserved file"]),
    ("volumes", 300, ["batches that follow another volume's", "batches of a later attempt", "recalls of read locks",
                      "writers that waited for a read lock", "checks that made way for a writer", "streams fenced",
                      "batches sent back for a silent volume", "outages of a whole group", "presentations of handles"]),
    ("snapshots", 200, ["snapshots deleted", "guesses about snapshots passed", "guesses about snapshots failed",
                        "copies from snapshots", "changes over a quota", "server crashes"]),
    ("dates", 200, ["late batches", "dates that were too early", "looks that had changed", "holds relied on", "holds that ran out",
                    "server crashes", "looks under a lease", "dates by another volume's clock", "faults between sequencers"]),
    ("warnings", 200, ["foretold times that came true", "foretold times that did not", "compiles paused", "warnings unanswered",
                       "changes that were spared a warning", "runs in which every change was announced", "server crashes",
                       "checks for other volumes"]),
    ("claims", 300, ["rollbacks", "pages dropped", "batches that awaited a seal", "stores after their batch was closed",
                     "claims refused", "opens that awaited a recall", "recalls that awaited a verdict", "changes through the mount"]),
    ("stamps", 40, ["guesses passed by a stamp", "wrong guesses in stamped batches", "late batches", "changes restamped",
                    "files with too many links", "elections"]),
    ("packs", 40, ["losses of power", "kills", "crashes in a sweep", "migrations", "calls that met a fault", "chunks mended",
                   "commits cut short", "stores copied", "stretches in the log's packs", "starts of a single server",
                   "writers that shared a pack", "stores on another file system than the log"]),
    ("job", 600, ["rollbacks", "contended facts asked of the server", "changes left to the servers", "clones refused",
                  "writes merged", "signals taken", "writes to a broken pipe",
                  "writes that local disk had no room for", "writes that the servers refused",
                  "writes seen on local disk", "folders renamed", "requests for warnings", "marks",
                  "foretellings that came true", "foretellings that did not", "holds", "narrow holds asked for"]),
])
def test_hundreds_of_seeds(name, seeds, exercised):
    counts = totals(simulate(name, 1, seeds))
    assert [what for what in exercised if not counts.get(what)] == []


@pytest.mark.parametrize("name", ["servers", "volumes", "snapshots", "dates", "warnings", "job"])
def test_a_seed_replays(name):
    assert simulate(name, 1, 20) == simulate(name, 1, 20, 3)
    assert simulate(name, 7) == simulate(name, 7) != simulate(name, 8)


@pytest.mark.parametrize("bug, finding", [("no-predecessor", "it is in no log"), ("early-release", "a guess was wrong")])
def test_a_planted_ordering_bug_is_caught(bug, finding):
    done = subprocess.run([BIN.parent / "tests/simulate-volumes", "1", "30"], env={**os.environ, "SIMULATE": bug},
                          capture_output=True, text=True)
    assert done.returncode == 1 and finding in done.stdout


@pytest.mark.parametrize("rule", ["dates", "dates-are-early", "repeats", "holds", "checks", "reported-reads", "barriers", "live-looks",
                                  "live-looks-wait"])
def test_a_job_that_breaks_a_rule_of_dates_and_holds_is_caught(rule):
    done = subprocess.run([BIN.parent / "tests/simulate-dates", "1", "300"], env={**os.environ, "SIMULATE": rule},
                          capture_output=True, text=True)
    assert done.returncode == 1 and "no order explains" in done.stdout


@pytest.mark.parametrize("bug, finding", [("trusted-times", "its folder never had"), ("unrepeated-looks", "no order explains")])
def test_a_job_that_breaks_a_rule_of_foretold_times_is_caught(bug, finding):
    done = subprocess.run([BIN.parent / "tests/simulate-warnings", "1", "100"], env={**os.environ, "SIMULATE": bug},
                          capture_output=True, text=True)
    assert done.returncode == 1 and finding in done.stdout


@pytest.mark.parametrize("rule, finding", [
    ("drops", "which is a guess"), ("guesses", "was saved, and is lost"), ("seals", "was saved, and is lost"),
    ("sealed-reads", "a read has missed"), ("recalls", "of its own machine"), ("saved-recalls", "a program on the mount has missed")])
def test_a_job_that_breaks_a_rule_of_claimed_files_is_caught(rule, finding):
    done = subprocess.run([BIN.parent / "tests/simulate-claims", "1", "50"], env={**os.environ, "SIMULATE": rule},
                          capture_output=True, text=True)
    assert done.returncode == 1 and finding in done.stdout


def test_no_stamp_passes_a_wrong_guess_while_servers_fail():
    assert totals(simulate("servers", 1, 150, SIMULATE="stamps"))["guesses passed by a stamp"] > 0


@pytest.mark.parametrize("name, bug, finding", [("stamps", "stale-sums", "a stamp has changed a verdict"),
                                                ("stamps", "unnoted-reads", "a stamp has changed a verdict"),
                                                ("servers", "stale-sums", "a wrong batch was applied")])
def test_a_planted_fault_of_stamps_is_caught(name, bug, finding):
    done = subprocess.run([BIN.parent / f"tests/simulate-{name}", "1", "20" if name == "stamps" else "100"],
                          env={**os.environ, "SIMULATE": bug}, capture_output=True, text=True)
    assert done.returncode == 1 and finding in done.stdout


def test_no_seed_lets_a_client_read_stale_under_a_lease():
    counts = totals(simulate("servers", 1, 200, leases="on"))
    exercised = ["inodes leased", "leases recalled", "recalls unanswered", "elections", "batches given up"]
    assert [what for what in exercised if not counts.get(what)] == []


@pytest.mark.parametrize("seed", [305948, 311692, 314204])
def test_the_job_simulator_rolls_back_no_bystander_on_a_rare_seed(seed):
    """Any change to the runtime may change what a seed does. About one seed in 2,000 failed so."""
    simulate("job", seed)


@pytest.mark.parametrize("seed", [305518, 312236, 316063, 317616, 331921])
def test_the_search_finds_an_order_of_appends_to_a_file_that_does_not_survive(seed):
    simulate("job", seed)
