"""Checks a record. Each finding names the promises of docs/promises.md that it breaks."""
import errno
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .order import APPENDED, WRITES, Graph, History, key_of
from .rig import LOCK_LEASE

COPIES = {"snapshot": "P78", "clone": "P81", "live clone": "P81", "backup": "P83"}
AIMS = {"killed": "P100", "synchronous": "P99", "mapped": "P28", "wal": "P44", "leased": "P39", "temporary": "P124 P125",
        "copied": "P150 P152 P153",
        "overtaken": "P124 P125", "spool": "P127", "handover": "P129", "ended": "P130",
        "restarted": "P186", "kept": "P197", "outlived": "P245", "renamed": "P232", "watched": "P195 P196",
        "gateway": "P223", "bulk": "P207", "claimed": "P28 P138", "stamped": "P39", "blackout": "P127", "piped": "P351", "full": "P66",
        "broken": "P412", "asleep": "P411"}  # of the trials that have one
SILENCES = ("cut", "cut_up", "cut_down", "pause_daemon", "long_cut", "long_pause", "stopped_clock")


@dataclass(frozen=True)
class Finding:
    promises: str
    sort: str
    text: str


class TrialCheck:
    def __init__(self, trial, faults, on_disks, counts):
        self.trial, self.faults, self.on_disks, self.counts = trial, faults, on_disks, counts
        self.things, self.history = trial["things"], History(trial)
        self.runs = trial["runs"] + [copy["run"] for copy in trial["copies"]]
        self.gate = self.things.get("gate")

    def findings(self):
        self.counts["operations"] += sum(len(actor["reports"]) for run in self.runs for actor in run["actors"])
        for check in (self.outcomes, self.output, self.values, self.logs, self.losses, self.order, self.locks, self.offsets, self.disks,
                      self.bystander, self.times, self.walls, self.room, self.full, self.quota, self.spool, self.overflows):
            for promises, sort, text in check():
                if self.trial["kind"] in AIMS:
                    promises = " ".join(dict.fromkeys([*promises.split(), *AIMS[self.trial["kind"]].split()]))
                    sort += f", in the trial {self.trial['kind']}"
                yield Finding(promises, sort, f"trial {self.trial['number']} ({self.trial['kind']}): {text}")

    def faults_during(self, begin, end, *targets):
        return [fault for fault in self.faults if fault["target"] in targets and fault["begin"] < end and begin < fault["end"]]

    def context(self, run):
        faults = self.faults_during(run["started"], run["ended"], "servers", "volumes", run["client"])
        return (f"{run['client']}/{run['mode']} [{run['started']:.1f}, {run['ended']:.1f}], status {run['status']}, "
                f"during {[fault['kind'] for fault in faults]}\n{run['errors'][-1200:]}")

    def actors(self, role):
        return [(run, actor) for run in self.trial["runs"] for actor in run["actors"] if actor["role"] == role]

    def locks_on_the_share(self, run):
        locked = {self.things[name].get("lock", name) for actor in run["actors"] for verb, name, _ in actor["steps"]
                  if verb == "bump" or self.things[name]["kind"] == "table"}
        return any(self.things[name]["place"] != "local" for name in locked)

    def may_be_fenced(self, run):
        """It locks files of the share, and its client was silent for about as long as a lock lasts."""
        silences = [fault for fault in self.faults_during(run["started"], run["ended"], run["client"]) if fault["kind"] in SILENCES]
        return (self.locks_on_the_share(run)
                and sum(fault["end"] - fault["begin"] for fault in silences) > LOCK_LEASE - 2)  # An idle client pings every 2 s.

    def lost_its_mapping(self, run):
        """It stores to mappings of the share, and has said that this is why it, or that process, was ended."""
        stored = {name for actor in run["actors"] for verb, name, _ in actor["steps"] if verb in WRITES}
        return (any("mapped" in self.things[name] and self.things[name]["place"] != "local" for name in stored)
                and "stores to a mapped file may have gone" in run["errors"])

    def died_with_its_daemon(self, run):
        """A job outlasts that (P186), unless it had yet to begin, holds locks or a writable mapping, or is of an earlier release."""
        return (any(fault["fatal"] for fault in self.faults_during(run["started"], run["ended"], run["client"]))
                and (run["mode"] == "plain" or not run.get("prepared") or run.get("outdated") or self.locks_on_the_share(run)
                     or self.lost_its_mapping(run)))

    def is_excused(self, run):
        """It was killed, it lost a lock or its mount, or its user was revoked."""
        if "killed" in run or self.may_be_fenced(run) or self.died_with_its_daemon(run):
            return True
        return run["client"].startswith("guest") and any(step.verb == "shut" and step.begin < run["ended"] for step in self.history.steps.values())

    def was_turned_away(self, name, report):
        """P44 lets a second machine fail with a message."""
        return self.things[name].get("one_machine") and report["error"].endswith(("SQLITE_BUSY", "SQLITE_BUSY_RECOVERY", "SQLITE_PROTOCOL"))

    def met_a_dead_guard(self, name, report):
        """P126 lets a call on a job's $TMPDIR fail while that job's daemon is down."""
        faults = self.faults_during(report["begin"], report["end"], *(run["client"] for run in self.runs))
        return (self.things[name].get("is_temporary") and any(fault["fatal"] for fault in faults)
                and any(f"[Errno {number}]" in report["error"] for number in (errno.ENOTCONN, errno.ECONNABORTED, errno.ELOOP)))

    def was_never_made(self, name, report):
        """The job that was to make this file in its $TMPDIR died at its start, for which it answers itself."""
        return (self.things[name].get("is_temporary") and report["error"].startswith("FileNotFoundError")
                and any(not run.get("prepared") for run, _ in self.actors("racer") if run["mode"] != "plain"))

    def outcomes(self):
        for run in self.runs:
            self.counts["wrong guesses"] += run.get("stats", {}).get("wrong_guesses", 0)
            errors = [(actor["steps"][report["step"]], report) for actor in run["actors"] for report in actor["reports"] if "error" in report]
            exits = [actor.get("exit") in ((0, -9) if "killed" in actor else (0,)) for actor in run["actors"]]
            if "hung" in run:
                yield "P15", "hang", f"{self.context(run)}\n{run['hung']}"
            elif "internal error" in run["errors"]:
                yield "P36", "failed assertion", self.context(run)
            elif garbled := [error for error in errors if error[1]["error"].startswith("Garbled")]:
                yield "P1 P33", "garbled content", f"{garbled[0]}, {self.things[garbled[0][0][1]]}, {self.context(run)}"
            elif run["status"] == 0 and all(exits) and not errors:
                continue
            elif self.is_excused(run):
                self.counts["runs that died with a reason"] += 1
            elif errors and all(self.was_turned_away(name, report) for (_, name, _), report in errors):
                self.counts["machines turned away from a mapped database"] += 1
            elif errors and all(self.met_a_dead_guard(name, report) for (_, name, _), report in errors):
                self.counts["outsiders of a $TMPDIR whose daemon was down"] += 1
            elif errors and all(self.was_never_made(name, report) for (_, name, _), report in errors):
                self.counts["outsiders of a job that never began"] += 1
            elif errors:
                (verb, name, _), report = errors[0]
                thing = self.things[name]
                if not (thing.get("pinned") and report["end"] - report["begin"] > 14):  # as docs/operate/volumes.md allows
                    what = " ".join(report["error"].split(": '")[0].split())
                    yield "P1 P10 P16", f"{verb} of a {thing['kind']} failed with {what}", f"{report}, {thing}, {self.context(run)}"
            elif any("killed" in actor for actor in run["actors"]):
                yield "P1 P10", "the kill of one process ended its job (B1)", self.context(run)
            else:
                yield "P10 P16", "a run failed", f"exits {[actor.get('exit') for actor in run['actors']]}, {self.context(run)}"

    def output(self):
        for run in self.runs:
            for actor in run["actors"]:
                steps = [report["step"] for report in actor["reports"]]
                if steps != list(range(len(actor["steps"]) if actor.get("exit") == 0 else len(steps))):
                    yield "P3 P13 P14", "lines lost or repeated", f"actor {actor['number']} reported {steps}, {self.context(run)}"
            if run["strays"]:
                yield "P3 P14", "stray output", f"{run['strays'][:3]}, {self.context(run)}"

    def undone(self, values):
        """Those of some execution other than the one that counted, or of no write at all."""
        first = {}
        for value in sorted(values):
            step = self.history.steps.get(key_of(value))
            if not step or step.verb not in WRITES:
                yield value
            elif len(value) > 5 and value != step.report.get("wrote", first.setdefault(step, value)):
                yield value

    def kept_reads(self):
        return [(step, step.thing, step.report["saw_kept"]) for step in self.history.steps.values() if "saw_kept" in step.report]

    def overflows(self):
        """Only a job's watch gets IN_Q_OVERFLOW, and at most once for each restart of its daemon."""
        for run in self.runs:
            heard = max((report.get("overflows", 0) for actor in run["actors"] for report in actor["reports"]), default=0)
            self.counts["overflows of watches"] += heard
            if heard and (run["mode"] == "plain" or
                          heard > sum(fault["fatal"] for fault in self.faults_during(run["started"], run["ended"], run["client"]))):
                yield "P195", "a watch overflowed without a restart", f"{heard} times, {self.context(run)}"

    def values(self):
        reads = self.history.reads + self.kept_reads()
        undone = set(self.undone({value for *_, values in reads for value in values}))
        for step, thing, values in reads:
            if wrong := [value for value in values if value in undone or self.history.steps[key_of(value)].thing != thing]:
                yield "P3 P4 P6 P18", "a value of an undone execution was seen", f"{wrong} by {step}"
                return

    def logs(self):
        for name, longest in self.history.longest.items():
            if self.things[name]["kind"] not in APPENDED:
                continue
            if twice := [key for key, count in Counter(map(key_of, longest)).items() if count > 1]:
                yield "P19", "applied twice", f"{twice} in {self.things[name]}"
            for step, thing, values in self.history.reads:
                if thing == name and values != longest[:len(values)]:
                    promises = "P1 P21" if self.things[name]["place"] == "local" else "P1 P2 P41"
                    yield promises, "two readers disagree about a log", f"{step} saw {values}, and another {longest}; {self.things[name]}"
                    break

    def losses(self):
        """The last readers must find every write that had been confirmed, or for a cell a later one."""
        for _, actor in self.actors("final"):
            for read in self.history.by_actor[actor["number"]]:
                for name, values in read.lists.items():
                    found, keeps_all = set(map(key_of, values)), self.things[name]["kind"] in (*APPENDED, "names")
                    lost = [write for write in self.history.writes_to(name) if write.end < read.begin and (write.actor, write.index) not in found
                            and (keeps_all or all(index < write.index for _, index in found))]
                    if lost:
                        yield "P2 P12", "a saved write was lost", f"{lost[0]}, and {len(lost) - 1} more; {read}; {self.things[name]}, {self.context(lost[0].run)}"
                        return

    def order(self):
        if not (cycle := Graph(self.history).shortest_cycle()):
            return
        things = {step.thing: self.things[step.thing] for step, _ in cycle if step.thing in self.things}
        places = {thing["place"] for thing in things.values()}
        if copies := [step.verb for step, _ in cycle if step.verb in COPIES]:
            promises, sort = COPIES[copies[0]], f"a {copies[0]} is of no one moment"
        elif any(not step.report and (step.actor, step.index) not in set(map(key_of, self.history.seen)) for step, _ in cycle):
            promises, sort = "P1 P17", "a dead run left a gap"
        elif "local" in places:
            misses_sibling = any(why == "did not see" and step.run is following.run and self.things[step.thing]["place"] != "local"
                                 for (step, why), (following, _) in zip(cycle, cycle[1:] + cycle))
            promises, sort = "P1 P20 P21", "no order, with local disk" + " (B4)" * misses_sibling
        elif len(places) > 1:
            promises, sort = "P1 P73", "no order, across volumes"
        else:
            promises, sort = "P1 P38 P39", "no order, within a volume"
        times = [time for step, _ in cycle for time in (step.begin, step.end) if math.isfinite(time)] or [0]
        faults = self.faults_during(min(times), max(times), "servers", "volumes", *(step.run["client"] for step, _ in cycle))
        if any(fault["kind"] == "stopped_clock" for step, why in cycle if why == "did not see"
               for fault in self.faults_during(step.begin, step.end, step.run["client"])):
            sort += ", while a client's clock stood still (B7)"
        yield promises, sort, "\n".join([f"during {[(fault['kind'], fault['target']) for fault in faults][:8]}",
                                         *(f"{step}  -- {why}" for step, why in cycle), *map(str, things.values())])

    def locks(self):
        for step in self.history.steps.values():
            log = self.history.longest.get(step.thing, [])
            if step.verb == "bump" and step.is_confirmed and step.report["wrote"] in log and log.index(step.report["wrote"]) != step.report["counted"]:
                thing = self.things[step.thing]
                if thing["place"] == "local" and any(map(self.may_be_fenced, self.runs)):
                    continue  # No fence reaches local disk.
                yield "P1 P42 P43", "a lock had two holders", (f"{step} counted {step.report['counted']}, and wrote number {log.index(step.report['wrote'])}; "
                                                           f"{thing}, {self.things[thing['lock']]}, {self.context(step.run)}")

    def offsets(self):
        """On the plain mount an append's offset may leave out colleagues' appends, as close-to-open allows."""
        for step in self.history.steps.values():
            log = self.history.longest.get(step.thing, [])
            if "place" in step.report and step.report["wrote"] in log and (step.run["mode"] != "plain" or self.things[step.thing]["place"] == "local"):
                if log.index(step.report["wrote"]) != step.report["place"]:
                    yield "P1 P26", "an append's offset was wrong", (f"{step} was told {step.report['place']}, and is number {log.index(step.report['wrote'])}; "
                                                                     f"{self.things[step.thing]}, {self.context(step.run)}")
                    return

    def disks(self):
        found = self.on_disks.get(self.trial["number"], set())
        self.counts["values found on servers' disks"] += len(found)
        for value in sorted(set(self.undone(found | self.history.seen)) & found)[:1]:
            step = self.history.steps.get(key_of(value))
            run = step.run if step else self.runs[0]
            cut_short = self.faults_during(run["started"], run["ended"], "servers", "volumes")
            sort = "a value of an undone execution is on a server's disk" + (", after a fault (B12)" if cut_short else "")
            yield "P3", sort, f"{value}, of {step}, {step and self.things[step.thing]}, {self.context(run)}"

    def bystander(self):
        for run, actor in self.actors("bystander"):
            if "first_process" not in actor or self.is_excused(run):
                continue
            undone = actor["first_process"] != "python3"
            if run["mode"] == "chaos":
                self.counts["bystanders that chaos was seen to undo"] += undone
            elif undone:
                verbs = sorted({verb for verb, *_ in actor["steps"]})
                places = sorted({self.things[name]["place"] for _, name, _ in actor["steps"]})
                why = " since held output could not be copied" * ("copy of held output" in run["errors"])
                yield "P5", f"a bystander was rolled back{why}", f"it did {verbs} in {places}, beside {len(run['actors']) - 1}; {self.context(run)}"
            else:
                self.counts["bystanders spared by a rollback"] += run.get("stats", {}).get("rollbacks", 0) > 0

    def spells(self, owner):
        """When the gate was surely open, and surely shut."""
        is_open, since = self.trial["facts"]["starts_open"] or None, -math.inf
        for step in owner:
            if step.verb in ("shut", "reopen"):
                yield is_open, since, step.begin
                is_open, since = step.verb == "reopen", step.end
        yield is_open, since, math.inf

    def walls(self):
        for _, actor in self.actors("owner"):
            owner = self.history.by_actor[actor["number"]]
            promises = {"revocation": "P92", "membership": "P89 P91", "list": "P120 P121"}.get(self.gate["by"], "P89 P90")
            promises += " P76" * self.gate.get("pinned", False)
            visits = [step for _, visitor in self.actors("visitor") for step in self.history.by_actor[visitor["number"]] if step.report]
            secrets, spells = {(step.actor, step.index) for step in owner if step.verb == "put_secret"}, list(self.spells(owner))
            for step in visits:
                more = " P80" * (self.things[step.thing]["kind"] == "frozen") + " P95" * (step.run["client"] == "farm")
                text = f"{step} {step.report}, {self.gate}, {self.context(step.run)}"
                self.counts["visits refused"] += "refused" in step.report
                states = {is_open for is_open, since, until in spells if since < step.begin and step.report["end"] < until}
                if secrets & set(map(key_of, step.report.get("saw", step.report.get("saw_kept", [])))):
                    yield promises + more, "a secret was read", text
                elif step.verb != "get_kept" and step.is_confirmed and False in states:
                    yield promises + more, "a shut folder was used", text
                elif step.report.get("refused", "").startswith("FileNotFoundError"):
                    if not self.is_excused(step.run):
                        yield "P1", "a file behind a wall was said to be missing", text
                elif step.verb != "get_kept" and "refused" in step.report and True in states:
                    yield "P1 " + promises + more, "an open folder was refused", text
            counted = [step for step in owner if step.verb == "get"]
            for first, second in zip(counted[::2], counted[1::2]):
                if first.lists and second.lists and first.lists != second.lists:
                    yield promises, "a shut folder was written to", f"{first}, {second}, {self.gate}"
            if refused := [step for step in owner if "refused" in step.report]:
                yield "P1 P89", "an owner was refused", f"{refused[0]} {refused[0].report}"

    def room(self) -> Iterator[tuple[str, str, str]]:
        """A server whose disk is nearly full shows that disk's figures, and not the quota's."""
        facts = self.trial["facts"]
        for _, filler in self.actors("filler"):
            spells = list(self.spells(self.history.by_actor[filler["number"]]))
            for step in self.history.steps.values():
                if "free" not in step.report:
                    continue
                faults = self.faults_during(step.begin - 60, step.end, "servers")  # It keeps that figure for a minute.
                if step.report["total"] != facts["total"] // 4096 * 4096:
                    if not any(fault["kind"] in ("nearly_full_disk", "full_disk") for fault in faults):
                        yield "P1 P107", "statfs showed another limit", f"{step} {step.report}, {facts}, {self.context(step.run)}"
                    continue
                states = {is_open for is_open, since, until in spells if since < step.begin and step.end < until}
                if step.actor == filler["number"]:
                    states = {step.index % 6 in (0, 5)}  # It looks before and after each of its changes.
                self.counts["figures of free space"] += len(states)
                if states - {step.report["free"] == facts["edge"]}:
                    yield "P1 P107", "statfs showed a stale figure", f"{step} {step.report}, {facts}, {self.context(step.run)}"

    def full(self) -> Iterator[tuple[str, str, str]]:
        for step in self.history.steps.values():
            if "full_at" in self.trial["facts"] and "refused" in step.report:
                self.counts["writes to full disks"] += 1
                if step.verb != "put" or step.report["end"] < self.trial["facts"]["full_at"]:
                    yield "P16", "a call that had room was refused", f"{step} {step.report}, {self.context(step.run)}"
                elif step.happened:
                    yield "P23 P40", "a refused write was made", f"{step} {step.report}, {self.context(step.run)}"

    def times(self):
        """Whoever has seen one state of a folder has seen the same time."""
        first = {}
        for step in self.history.steps.values():
            if "saw_time" in step.report:
                other = first.setdefault((step.thing, step.report["saw_count"]), step)
                if other.report["saw_time"] != step.report["saw_time"]:
                    yield "P1 P171", "one state of a folder had two times", f"{other} {other.report}, {step} {step.report}"

    def quota(self):
        facts, used, refused = self.trial["facts"], Counter(), set()
        if "limit" not in facts:
            return
        for name, thing in self.things.items():
            if name in self.history.longest:
                used[str(thing["uid"])] += max(512, 4096 * len(self.history.longest[name]))
        for step in self.history.steps.values():
            if "refused" in step.report and "quota" not in step.report["refused"] and not self.is_excused(step.run):
                yield "P16 P82", "a write was refused, and not for its quota", f"{step} {step.report}"
            elif "refused" in step.report:
                self.counts["writes over quota"] += 1
                refused.add(str(self.things[step.thing]["uid"]))
                if step.happened:
                    yield "P23 P40 P82", "a refused write was made", f"{step} {step.report}"
        if any(size > facts["limit"] for size in used.values()):
            yield "P82", "a quota was passed", f"{dict(used)}"
        if all(run["status"] == 0 and not self.is_excused(run) for run in self.runs):
            if any(used[uid] + 4096 <= facts["limit"] for uid in refused):
                yield "P82", "a write that fitted was refused", f"{dict(used)}"
            if facts["usage"] != used or facts["usage_after_removal"]:
                yield "P82", "usage is miscounted", f"{facts}, not {dict(used)}"

    def spool(self):
        """A write that had returned is in the file, or in what the next daemon has set aside."""
        facts, missing = self.trial["facts"], []
        for step in self.history.steps.values():
            if "unsaved" not in step.report or step.thing not in self.history.longest:
                continue
            if step.report["wrote"] in self.history.longest[step.thing]:
                self.counts["unwaited writes that were saved"] += 1
            elif step.report["wrote"] in facts["set_aside"]:
                self.counts["unwaited writes set aside" + " with no colleague" * (not facts["has_colleague"])] += 1
            elif step.report["end"] < facts.get("synced_at", math.inf):  # A power cut spares only what came before the `sync`.
                missing.append(step)
        if missing:
            yield "P127", "a write that had returned is nowhere", f"{missing[0]}, and {len(missing) - 1} more; {self.context(missing[0].run)}"


def check(entries, counts=None):
    """Returns the findings, and adds to `counts` how much was checked."""
    counts, kinds = Counter() if counts is None else counts, defaultdict(list)
    for entry in entries:
        kinds[entry["what"]].append(entry)
    closing, on_disks = {entry["number"]: entry["run"] for entry in kinds["closing"]}, defaultdict(set)
    for value in itertools.chain.from_iterable(entry["values"] for entry in kinds["disks"]):
        on_disks[int(value[:4], 16)].add(value[4:])
    findings = [Finding(entry["promise"], "trouble", entry["text"]) for entry in kinds["trouble"]]
    for trial in kinds["trial"]:
        runs = trial["runs"] + ([closing[trial["number"]]] if trial["number"] in closing else [])
        findings += TrialCheck(trial | {"runs": runs}, kinds["fault"], on_disks, counts).findings()
    findings += [Finding("P83", "a restore differs", str(entry["differences"][:3])) for entry in kinds["restored"] if entry["differences"]]
    if not (kinds["end"] and kinds["trial"] and kinds["restored"]):
        findings.append(Finding("recorder", "the record is incomplete", "it lacks trials, the last restore or its end"))
    return findings


def listed(counts):
    return ", ".join(f"{name} {count}" for name, count in sorted(counts.items())) or "none"


def report(entries, show, folder, check=check):
    """Prints the findings and the figures. Returns whether every promise held."""
    counts, sorts = Counter(), defaultdict(list)
    findings = check(entries, counts)
    for finding in findings:
        sorts[finding.promises, finding.sort].append(finding.text)
    for (promises, sort), texts in sorted(sorts.items()):
        print(f"{promises}: {sort}, {len(texts)} times")
        for text in texts[:show]:
            print("  - " + text.strip().replace("\n", "\n    "))
    faults, trials = (Counter(entry["kind"] for entry in entries if entry["what"] in kinds) for kinds in (["fault"], ["trial", "promotion"]))
    minutes = sum(entry["minutes"] for entry in entries if entry["what"] == "end")
    broken = Counter(promise for finding in findings for promise in finding.promises.split())
    counts += Counter({"calls that met a faulty disk": sum(entry.get("hits", 0) for entry in entries),
                       "unsynced bytes dropped": sum(entry.get("dropped", 0) for entry in entries)})
    print(f"Trials: {listed(trials)}.\nFaults: {listed(faults)}.\nChecked: {listed(counts)}.")
    print(f"{'BROKEN' if findings else 'HELD'}: {minutes:.1f} minutes, {counts['operations']} operations, {faults.total()} faults, "
          f"{len(findings)} findings" + (f" ({listed(broken)}); the record is in {folder}" if findings else ""))
    return not findings
