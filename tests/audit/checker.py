"""Holds a record against the promises."""
import multiprocessing
import re
from collections import Counter, defaultdict

from . import plan
from .model import steps_of
from .programs.bystander import TICKS
from .record import TOKEN
from .search import TooHard, objection

SLACK = 2  # seconds by which a fault's effects may outlast it


def _overlapping(faults, start, end):
    return [fault for fault in faults if fault["start"] - SLACK <= end and start <= fault["end"] + SLACK]


def _operation_of(token):
    return token.split("-")[3]


def _died_with_its_daemon(job, locks, faults):
    """A job outlasts that (P186), unless it is on the mount, takes locks, or had yet to begin."""
    has_begun = "ready" in job.get("other_lines", ()) or job.get("chores")
    return (any(fault["kind"].startswith("kill") and fault["target"] == job["client"] for fault in faults)
            and (job["mode"] in plan.ON_THE_MOUNT or locks or not has_begun))


def _failure(job, name, locks, faults, counts):
    if job["hung"]:
        yield "hang", f"{name} ({job['mode']}) never ended: {job['errors']}"
    elif job["status"] == 0:
        return
    elif job["killed"] or _died_with_its_daemon(job, locks, faults):
        counts["jobs killed, or with their daemon"] += 1
    elif locks and any(fault.get("silences") in (job["client"], "all") for fault in faults):
        counts["jobs fenced"] += 1
    else:
        kind = "order" if "No such file" in job["errors"] else "error"  # that is an answer, and a wrong one
        yield kind, f"{name} ({job['mode']}) exited with {job['status']}: {job['errors']}"


def _work_of(job):
    return {key: job["stats"].get(key, 0) for key in ("guesses", "wrong_guesses", "processes_rolled_back")}


class Case:
    """Each check yields (kind of finding, text)."""

    def __init__(self, case, final, faults, on_disk, at_peer):
        self.case, self.jobs, self.final, self.on_disk, self.at_peer = case, case["jobs"], final, on_disk, at_peer
        self.faults = _overlapping(faults, self.jobs[0]["started"], max(job["ended"] for job in self.jobs))
        self.workers = [(f"{name}{'abcd'[number]}", job, worker)
                      for name, job in enumerate(self.jobs) for number, worker in enumerate(job["workers"])]
        self.counts = Counter({"cases": 1, "jobs": len(self.jobs), "cases that span volumes": case.get("spans", 0)})

    def findings(self):
        if self.final is None:
            return [("lost", "the case is gone")]
        self.log = list(filter(None, self.final["survey"][-2].split(",")))
        checks = (self._output, self._once, self._order, self._leaks, self._bystanders, self._errors)
        return [finding for check in checks for finding in check()]

    def _output(self):
        for name, job, worker in self.workers:
            indexes = [report[0] for report in worker["reports"]]
            self.counts.update(f"increments, {operation[0]}" for operation, report in zip(worker["operations"], worker["reports"])
                               if operation[0] in (*plan.COUNTERS, plan.SLATE) and report[3] != "no")
            self.counts.update({"operations": len(indexes), f"operations, {job['mode']}": len(indexes)})
            if indexes != list(range(len(worker["operations"]) if job["status"] == 0 else len(indexes))):
                yield "output", f"worker {name} reported {indexes}, and its job exited with {job['status']}"
                worker["reports"] = [report for place, report in enumerate(worker["reports"]) if report[0] == place]
        for name, job in enumerate(self.jobs):
            if any(count > 1 or not line.startswith(("ready", "bystander"))
                   for line, count in Counter(job["other_lines"]).items()):
                yield "output", f"job {name} printed {job['other_lines']}"

    def _once(self):
        saved = Counter(entry.partition("=")[0] for entry in self.log)
        yield from (("twice", f"append {number} is there {count} times") for number, count in saved.items() if count > 1)
        for name, _, worker in self.workers:
            for (kind, number, *_), _ in zip(worker["operations"], worker["reports"]):
                if kind in ("append", "place", "derive", "haul") and number not in saved:
                    yield "lost", f"append {number} of worker {name} was reported saved"
            for kind, number, *_ in worker["operations"]:
                copies = (self.case["cargo"].get(f"cargo{number}"), self.final["cargo"].get(f"cargo{number}"))
                if kind == "haul" and number in saved and number + "\n" not in copies:
                    yield "lost", f"moving cargo{number} from the share to local disk left {copies}"
        if self.final["large"] not in (1, plan.LARGE_LINES):
            yield "lost", f"the large file has {self.final['large']} lines"

    def _order(self):
        at = self.final["at"]
        last = {"operations": plan.survey(),
                "reports": [[index, at, at, result] for index, result in enumerate(self.final["survey"])]}
        workers = [steps_of(worker, name, job["mode"] != "plain", job["started"], self.log) for name, job, worker in self.workers]
        try:
            if text := objection(workers + [steps_of(last, "final", False, at, self.log)], self.log):
                yield "order", text
        except TooHard:
            self.counts["cases too hard to order"] += 1

    def _leaks(self):
        """Of an operation's executions, only the one that was kept may have left its token anywhere."""
        kept, reported, spans = {_operation_of(token): token for token in self.final["made"]}, [], {}
        for _, job, worker in self.workers:
            spans.update({operation[1]: (job["started"], job["ended"]) for operation in worker["operations"]})
            for (kind, number, *_), (_, start, end, result) in zip(worker["operations"], worker["reports"]):
                if kind == "derive":
                    kept[number], spans[number] = result.split()[-1], (start, end)
                    reported.append(kept[number])
        self.counts.update({"tokens kept": len(reported), "tokens kept, seen on disk": len(self.on_disk & set(reported))})
        for token in reported:
            if self.final["made"].get(token) != token + "\n":
                yield "lost", f"made/{token} was reported saved"
            if self.case["ledger"].count(token) != 1 or token not in self.case["left"]:
                yield "lost", f"{token} is not in the local files exactly once"
        places = {"the share": self.final["made"], "a peer": self.at_peer, "a server's disk": self.on_disk,
                  "a local file": {*self.case["glimpsed"], *self.case["ledger"], *self.case["left"]}}
        for place, tokens in places.items():
            for token in tokens:
                number = _operation_of(token)
                if token == kept.get(number):
                    continue
                if place == "a server's disk" and self._cut_short(*spans[number]):
                    self.counts["tokens of commits that a failover cut short"] += 1
                elif number in kept or place == "a server's disk":
                    yield "leak", f"{token} reached {place}, but {kept.get(number)} was kept"
                else:
                    yield "leak", f"{token} reached {place}, but the write before it was never saved"

    def _cut_short(self, start, end):
        """What passed its checks just before the sequencer fell is garbage, not a leak."""
        return any(fault["target"] == "servers" for fault in _overlapping(self.faults, start, end))

    def _bystanders(self):
        for name, job in enumerate(self.jobs):
            self.counts.update(_work_of(job))
            if not job["bystander"] or job["status"] != 0:
                continue
            undone = "bystander undone" in job["other_lines"]
            if (notes := self.final["notes"].get(str(name), "").split()) != list(map(str, range(TICKS))):
                yield "twice" if len(set(notes)) < len(notes) else "bystander", f"the notes of job {name} are {notes}"
            if job["mode"] == "chaos":
                self.counts["bystanders that noticed chaos"] += undone
            elif undone:
                yield "bystander", f"job {name} rolled back a process that depended on no wrong guess: {job.get('rollbacks')}"
            else:
                self.counts["bystanders spared by a rollback"] += job["stats"].get("processes_rolled_back", 0) > 0

    def _errors(self):
        for name, job in enumerate(self.jobs):
            faults = _overlapping(self.faults, job["started"], job["ended"])
            locks = any(operation[0] in plan.LOCKED for worker in job["workers"] for operation in worker["operations"])
            unplaced = [report for worker in job["workers"] for operation, report in zip(worker["operations"], worker["reports"])
                        if operation[0] == "place" and report[3] == "yes"]
            self.counts["offsets lost with a connection"] += len(unplaced)
            if unplaced and not any(fault["target"] in (job["client"], "servers") for fault in faults):
                yield "error", f"job {name} could not learn where an append ended"
            yield from _failure(job, f"job {name}", locks, faults, self.counts)


def _check_case(case):
    return [(kind, f"case {case.case['case']}: {text}") for kind, text in case.findings()], case.counts


def check_record(record, processes=4):
    """Returns the findings, and counts of what was checked."""
    def by_case(kind):
        tokens = defaultdict(set)
        for token in record.all(kind):
            tokens[int(re.fullmatch(TOKEN, token)[2])].add(token)
        return tokens

    finals, faults = {final["case"]: final for final in record.all("finals")}, record.all("faults")
    on_disk, at_peer, outages = by_case("disk"), by_case("peer"), record.all("outages")
    cases = [Case(case, finals.get(case["case"]), faults + outages, on_disk[case["case"]], at_peer[case["case"]])
             for case in record.all("cases")]
    findings = [("trouble", text) for text in record.all("troubles")] + [("stale", text) for text in record.all("stale")]
    counts = Counter(f"faults, {fault['kind']}" for fault in faults) + Counter(faults=len(faults))
    counts["looks just after a change"] += sum(record.all("looks"))
    counts["races for a quota"] += len(record.all("quotas"))
    counts["snapshots cloned and compared"] += len(record.all("snapshots"))
    for job in record.all("workloads"):
        counts.update(_work_of(job), jobs=1, chores=job["chores"])
        findings += map(tuple, job["findings"])
        findings += _failure(job, job["workload"], True, _overlapping(faults, job["started"], job["ended"]), counts)
    with multiprocessing.get_context("spawn").Pool(processes) as pool:
        for found, counted in pool.imap(_check_case, cases, 4):
            findings += found
            counts += counted
    return findings, counts
