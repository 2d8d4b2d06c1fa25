"""One audit: load and faults at once, then a last look at everything."""
import threading
import traceback
from random import Random

from harness import Lab

from .large_files import LargeFileWorkloads
from .faults import LOCK_LEASE
from .sites import LabSite
from .recorder import Recorder

# So that fencing, the collection of dead content and the copying of stores all happen within a run.
HURRIED = [f'lock_lease = "{LOCK_LEASE}s"', 'orphan_grace = "20s"', 'sweep_every = "2s"']
SHORT_LOG = 'cluster.retained_log = "1MiB"'
CROWDED = "spread_above = 0"  # followers answer every fetch, and send the changes


def audit(site, seconds, cases=3, workloads=0, gap=2.0, only=None, seed=0):
    """Works in that many cases and large-file workloads at once. Each kind of target gets `gap` seconds between its faults."""
    calm, over, quiet = (threading.Event() for _ in range(3))

    def begin(call, *arguments, is_vital=True):
        def guarded():
            try:
                call(*arguments)
            except Exception:
                site.record.add("troubles", traceback.format_exc())
                if is_vital:
                    calm.set()
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    try:
        recorder = Recorder(site, site.record, seed)
        load = [begin(recorder.work, over) for _ in range(cases)]
        # A probe that fails is a finding, but the cases go on, since they can say which promise was broken.
        load += [begin(task, over, is_vital=False) for task in site.side_loads()]
        if workloads:
            holder = LargeFileWorkloads(site, recorder)
            load += [begin(holder.ring, over)] + [begin(holder.work, over) for _ in range(workloads)]
        watch = [begin(site.watch_servers, quiet)]
        harm = [begin(kind(site, recorder, Random(f"{seed} {kind.__name__}")).inflict, calm, gap, only)
                for kind in site.faults]
        calm.wait(seconds)
        for event, threads in ((calm, harm), (over, load), (quiet, watch)):
            event.set()
            for thread in threads:
                thread.join()
        begin(recorder.read_finals).join()
        site.inspect()
    finally:
        site.close()


def audit_in_lab(record, seconds, servers=3, clients=6, crowded=False, groups=1, **options):
    settings = HURRIED + [SHORT_LOG] * (servers > 1) + [CROWDED] * crowded
    with Lab(servers * groups, "1ms" if servers > 1 else None, settings, groups) as lab:
        audit(LabSite(record, lab, clients), seconds, **options)
