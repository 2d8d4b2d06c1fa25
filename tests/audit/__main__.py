"""Records clients' histories while nodes fail, and holds them against the promises: docs/internals/audit.md."""
import argparse
import random
import sys
import tempfile
from collections import Counter
from pathlib import Path

from .checker import check_record
from .record import Record, tokens_on_disk
from .run import audit, audit_in_lab
from .sites import RemoteSite
from .differential import compare_in_lab


def parse():
    parser = argparse.ArgumentParser("./dev audit", description=__doc__)
    add = parser.add_argument
    add("action", nargs="?", default="run", choices=["run", "check", "scan", "differential"],
        help="run and check; check a record again; add the tokens on a server's disk to a record; "
             "or compare random programs under wrong guesses with the same on local disk")
    add("--record", type=Path, help="the record's folder (default: a new one)")
    add("--seconds", type=float, default=600)
    add("--servers", type=int, default=3, choices=[1, 3], help="a lone server also loses power")
    add("--groups", type=int, default=1, help="of three servers; with more than one, the work is in volumes that keep moving")
    add("--crowded", action="store_true", help="as with many clients, followers answer the fetches")
    add("--clients", type=int, default=6)
    add("--cases", type=int, default=3, help="how many groups of jobs race at once")
    add("--workloads", type=int, default=1, help="how many jobs work on large files, mappings and databases at once")
    add("--gap", type=float, default=2, help="seconds between faults, for each of clients, links and servers; "
                                                 "differential tests get a fifth as many")
    add("--only", nargs="*", metavar="FAULT", help="as named in tests/audit/faults.py; for differential tests, operations")
    add("--restarts", action="store_true", help="for differential tests: in place of the other faults, keep replacing each job's daemon")
    add("--seed", type=int, default=random.randrange(10**6), help="repeats the plans, though not their timing")
    add("--cluster", type=Path, help="use the empty share of real servers: the folder of `ahead cluster init`")
    add("--user", type=Path, help="with --cluster: the folder of `ahead user add`")
    add("--first-case", type=int, default=0, help="with --cluster: far apart for each machine that runs a load")
    add("--disk", type=Path, help="to scan: a server's data")
    return parser.parse_args()


def main():
    given = parse()
    record = Record(given.record or tempfile.mkdtemp(prefix="audit-"))
    if given.action == "scan":
        record.add("disk", *tokens_on_disk(given.disk) - set(record.all("disk")))
        return 0
    if given.action != "check":
        print(f"seed {given.seed}, recording in {record.folder}", flush=True)
    if given.action == "differential":
        gap = None if given.restarts else 5 * given.gap
        return report(*compare_in_lab(record, given.seed, given.cases, given.only, given.seconds, gap=gap, restarts=given.restarts))
    if given.action == "run":
        options = {name: getattr(given, name) for name in ("cases", "workloads", "gap", "only", "seed")}
        if given.cluster:
            with tempfile.TemporaryDirectory() as scratch:
                site = RemoteSite(record, Path(scratch), given.cluster, given.user, given.clients, given.first_case, given.groups)
                audit(site, given.seconds, **options)
        else:
            audit_in_lab(record, given.seconds, given.servers, given.clients, given.crowded, given.groups, **options)
    return report(*check_record(record))


def report(findings, counts):
    for name, count in sorted(counts.items()):
        print(f"{count:>12,}  {name.replace('_', ' ')}")
    shown = Counter()
    for kind, text in findings:
        shown[kind] += 1
        if shown[kind] <= 20:
            print(f"{kind.upper()}: {text.strip()}")
    print("findings:", ", ".join(f"{count} {kind}" for kind, count in shown.most_common()) or "none")
    return bool(findings)


if __name__ == "__main__":
    sys.exit(main())
