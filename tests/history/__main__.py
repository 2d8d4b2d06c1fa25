"""Records what clients send and get back while nodes fail under load, and checks the record against docs/promises.md.

Run it as root. It exits with 1 if a promise was broken, and ends with a line that sums up.
Some of its clients take read leases, unless AHEAD_LEASES is off.
"""
import argparse
import shutil
import signal
import sys
import tempfile

from . import checker, faults, recorder, selftest
from .lanes import TRIALS
from .rig import Record
from .sites import checker as site_checker, recorder as site_recorder

SCHEDULES = faults.ServerFaults, faults.VolumeFaults, faults.ClientFaults
FAULTS = sorted({name for schedule in SCHEDULES for name in schedule.PACK + schedule.HARSH})
HARSH = sorted({name for names in (*recorder.HARSH_LANES, [recorder.ALONE], *(schedule.HARSH for schedule in SCHEDULES)) for name in names})


def parse_arguments():
    trials = "".join(f"  {name:10} {kind.__doc__}\n" for name, kind in TRIALS.items())
    parser = argparse.ArgumentParser(prog="./dev history", description=__doc__, epilog=f"trials:\n{trials}\nfaults:\n  {' '.join(FAULTS)}",
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--minutes", type=float, help="how long to run the load (default 5, or 0.7 for --self-test)")
    parser.add_argument("--seed", type=int, default=1, help="of the plans and faults, though timing still differs; if it is even, followers answer fetches")
    parser.add_argument("--record", metavar="DIR", help="where to keep the record and the logs; by default they are kept only after a finding")
    parser.add_argument("--check", metavar="DIR", help="check this record again, and run nothing")
    parser.add_argument("--self-test", action="store_true", help="spoil a record (a short new one, or that of --check); each way must be caught")
    parser.add_argument("--harsh", action="store_true", help=f"add these trials and faults, as naming one of them does: {' '.join(HARSH)}")
    parser.add_argument("--upgrade-from", metavar="DIR", help="begin with the servers in this folder of programs, and upgrade one of each group "
                        "before each fault of servers; two clients keep that release")
    parser.add_argument("--trials", nargs="+", choices=TRIALS, metavar="NAME", help="only these")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, metavar="NAME", help="only these of servers, volumes and clients")
    parser.add_argument("--sites", nargs="*", choices=site_recorder.PROMOTIONS, metavar="KIND", help="instead of the trials, harm two sites and "
                        f"promote each in turn, in these ways or in all: {' '.join(site_recorder.PROMOTIONS)}; the seed also chooses the servers")
    parser.add_argument("--show", type=int, default=3, metavar="N", help="how many findings of each sort to print (default 3)")
    return parser.parse_args()


def main():
    options = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the lab is taken down
    folder = options.check or options.record or tempfile.mkdtemp(prefix="history-record-")
    if options.sites is not None and not options.check:
        site_recorder.record(folder, options.minutes or 5, options.seed, options.sites)
    elif not options.check:
        minutes = options.minutes or (0.7 if options.self_test else 5)
        harsh = options.harsh or any(name in HARSH for name in (options.trials or []) + (options.faults or []))
        recorder.record(folder, minutes, options.seed, options.trials, [] if options.self_test else options.faults, harsh, options.upgrade_from)
    entries = Record.read(folder)
    if entries and entries[0]["what"] == "sites":
        passed = checker.report(entries, options.show, folder, site_checker.check)
    else:
        passed = selftest.run(entries) if options.self_test else checker.report(entries, options.show, folder)
    if passed and not (options.check or options.record):
        shutil.rmtree(folder)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
