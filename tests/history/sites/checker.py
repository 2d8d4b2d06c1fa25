"""Checks a record of two sites. A note is *saved* once anybody has been shown its name, and *lost* if the next image lacks it."""
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime

from ..checker import Finding
from .load import LOCKED


class SiteCheck:
    def __init__(self, entries, counts):
        self.of, self.counts = defaultdict(list), counts
        for entry in entries:
            self.of[entry["what"]].append(entry)
        self.steps = [step | {"run": run, "client": run["client"]} for run in self.of["run"] for step in run["steps"]]
        self.steps += [entry | {"end": entry["at"], "client": None} for entry in self.of["snapshot"]]
        self.writes = {step["wrote"]: step for step in self.steps if "wrote" in step}
        self.saved = {}  # by name, when that was first known
        sightings = [(step["end"], step[key]) for step in self.steps for key in ("wrote", "read") if key in step]
        for image in self.of["image"]:
            image["places"] = {note[0]: (path, index) for path, notes in image["notes"].items() for index,
                               note in enumerate(notes) if note}
            sightings += [(image["at"], name) for name in image["places"]]
        for when, name in sorted(sightings, reverse=True):
            self.saved[name] = when
        self.saved.pop("-", None)

    def findings(self):
        self.counts["operations"] += len(self.steps)
        found = [*self.undone(), *self.outcomes(), *self.drills()]
        gone, before = set(), -math.inf
        for image, promotion in zip(self.of["image"], [*self.of["promotion"], None]):
            lost = {name for name, when in self.saved.items() if when < image["begin"] and name not in image["places"]} - gone
            found += [("P345", "a lost note has come back", name) for name in gone & image["places"].keys()]
            found += [*self.shape(image), *self.reads(image, before, promotion)]
            if promotion:
                found += [(promises, sort, f"site {promotion['site']} ({promotion['kind']}): {text}")
                          for check in (self.losses, self.sequels)
                          for promises, sort, text in check(promotion, lost, image)]
            else:
                found += [("P2", "a saved note is gone without a promotion", name) for name in lost]
            gone, before = gone | lost, image["begin"]
        return [Finding(*one) for one in found]

    def undone(self):
        executions = defaultdict(list)
        for name in self.saved:
            executions[name.rpartition(".")[0] or name].append(name)
        return [("P3 P4", "two executions of one step have been seen", str(names)) for names in executions.values()
                if len(names) > 1]

    def outcomes(self):
        for run in self.of["run"]:
            def overlaps(begin, end):
                return begin < run["ended"] and run["started"] < end
            is_job = run["mode"] != "plain" and run["steps"]
            meets_loss = any(overlaps(one["harmed"], one["at"]) for one in self.of["promotion"] if not is_whole(one))
            is_orphan = any(overlaps(one["begin"], one["at"]) for one in self.of["fault"]
                            if (one["kind"], one["client"]) == ("daemon", run["client"]))
            if run["status"] == 0 or (meets_loss or is_orphan and (run["locks"] or not is_job)) and (run["status"] == 125
                                                                                                     or not is_job):
                continue
            yield "P16 P342 P344", "a program has failed", f"{describe(run)}\n{run['errors']}"

    def shape(self, image):
        first, notes = set(image["first"]), [note for some in image["notes"].values() for note in some]
        self.counts["notes in images"] += len(notes)
        if garbled := [note for note in notes if len(note) != 3]:
            yield "P1 P340", "a note is garbled", str(garbled[:3])
            return
        for name, times in Counter(note[0] for note in notes).items():
            if times > 1:
                yield "P19 P342", "a note was written twice", name
        for name, *causes in notes:
            for cause in causes if name in first else ():
                if cause != "-" and cause not in image["places"]:
                    yield "P340 P344", "a note is there, and one that it follows from is not", f"{name} follows from {cause}"
        for earlier, later in zip(image["notes"][LOCKED], image["notes"][LOCKED][1:]):
            if later[2] != earlier[0]:
                yield "P42 P344", "two programs had one lock", f"{earlier} is followed by {later}"

    def drills(self) -> Iterator[tuple[str, str, str]]:
        """The standby had all that a drill shows, so the next image has it too."""
        if "drill" in self.saved:
            yield "P347", "a drill's write has reached the share", f"by {self.saved['drill']:.2f}"
        for drill in self.of["drill"]:
            self.counts["drills"] += 1
            names = {note[0] for notes in drill["notes"].values() for note in notes if note}
            for _, sort, text in self.shape(drill | {"first": names, "places": names}):
                yield "P347", f"in a drill, {sort}", text
            if not (image := next((one for one in self.of["image"] if one["begin"] > drill["at"]), None)):
                continue
            for path, notes in drill["notes"].items():
                if notes != image["notes"].get(path, [])[:len(notes)]:
                    yield "P347", "a drill shows what the share never had", path
            last_shown = max((step["begin"] for name, step in self.writes.items() if name in names), default=-math.inf)
            for name in [name for name in image["places"].keys() - names if self.saved[name] < last_shown][:1]:
                yield "P347", "a drill lacks a note, and shows a later one", name

    def may_be_at_old_site(self, step, promotion, image):
        """A site that was only paused serves until it hears of the new one, but no client that has reached that."""
        if not promotion or promotion["kind"] != "pause" or step["end"] < promotion.get("old_site_is_back", math.inf):
            return False
        return not any(other["client"] == step["client"] and promotion["end"] < other["begin"] and other["end"] < step["begin"]
                       and name in image["places"] for name, other in self.writes.items())

    def reads(self, image, before, promotion):
        for step in self.steps:
            if "read" not in step or not before <= step["end"] < image["begin"]:
                continue
            if step["read"] in image["places"] and image["places"][step["read"]] != (step["path"], step["count"] - 1):
                yield "P1", "a note was read in another place", f"{step['read']}, by {describe(step['run'])}"
            missed = [note[0] for note in image["notes"][step["path"]][step["count"]:] if note
                      and self.saved[note[0]] < step["begin"]]
            if missed and not self.may_be_at_old_site(step, promotion, image):
                yield "P1 P345", "a read has missed a saved note", f"{missed[0]}, by {describe(step['run'])}"

    def losses(self, promotion, lost, image):
        self.counts["notes lost in promotions"] += len(lost)
        if "change" in promotion["kind"] and not is_whole(promotion):
            yield "P342", "a change of sites has not handed everything over", promotion["said"]
        if is_whole(promotion):
            yield from (("P342", "a saved note is lost, though all was handed over", name) for name in lost)
            return
        kept = [step for name, step in self.writes.items() if name in image["places"] and step["end"] < promotion["begin"]]
        last_kept = max((step["begin"] for step in kept), default=-math.inf)
        bound = datetime.fromisoformat(re.search(r"saved before (\S+Z)",
                                                 promotion["lost"])[1]).timestamp() - promotion["time_of_day"] + promotion["at"]
        named = {line.split("\t")[0] for line in promotion["lost"].splitlines()}
        for name in lost:
            if self.saved[name] < last_kept:
                yield "P340", "a note is lost, and a later one is kept", name
            if self.saved[name] < bound:
                yield "P344", "a note from before the time that the command gives is lost", name
            step = self.writes.get(name)
            if not step or not step["client"]:
                continue
            if any(one["client"] == step["client"] and step["end"] < one["begin"] and one["at"] < promotion["at"]
                   for one in self.of["synced"]):
                yield "P343", "a note is lost though its client had synced", f"{name}, of {describe(step['run'])}"
            if f"/{step['path']}" not in named and "has lost more than" not in promotion["lost"]:
                yield "P344", "a lost note's path is not named", f"{step['path']}: {name}, of {describe(step['run'])}"

    def sequels(self, promotion, lost, image):
        """Nothing that begins after a promotion may meet a lost note, or go on from one."""
        tainted = {}
        for step in self.steps:
            if "run" in step and lost & {step.get("wrote"), step.get("read")}:
                tainted.setdefault(step["run"]["number"], step)
            first = "run" in step and tainted.get(step["run"]["number"])
            if first and step["begin"] > promotion["end"] and not self.may_be_at_old_site(step, promotion, image):
                yield "P344 P345", "a program has gone on with a lost note", describe(step["run"])


def is_whole(promotion):
    return "handed over all" in promotion["said"]


def describe(run):
    return "run {number} on {client}/{mode} [{started:.2f}, {ended:.2f}], status {status}".format(**run)


def check(entries, counts):
    site_check = SiteCheck(entries, counts)
    findings = [Finding(entry["promise"], "trouble", entry["text"]) for entry in site_check.of["trouble"]] + site_check.findings()
    if not (site_check.of["end"] and 0 < len(site_check.of["promotion"]) < len(site_check.of["image"])):
        findings.append(Finding("recorder", "the record is incomplete", "it lacks a promotion, its last image or its end"))
    return findings
