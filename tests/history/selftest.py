"""Shows that the checker can fail: it spoils a sound trial in each of these ways, and must name the promise.

A spoiler changes a copy of the record of one trial, and returns whether it could.
"""
import copy

from .checker import check
from .order import APPENDED, History, key_of

OTHER_DICE = "ffffff"


def steps_of(entries, *verbs):
    return [step for step in History(entries[0]).steps.values() if step.verb in verbs and step.is_confirmed]


def reads_of(entries, kinds, least=1):
    return [step for step in steps_of(entries, "get") if entries[0]["things"][step.thing]["kind"] in kinds and len(step.report.get("saw", ())) >= least]


def runs_of(entries, role):
    return [(run, actor) for run in entries[0]["runs"] for actor in run["actors"] if actor["role"] == role]


def lose_a_saved_append(entries):
    for last in reads_of(entries, APPENDED)[-1:]:
        value = last.report["saw"][-1]
        if last.run is entries[0]["runs"][-1] and History(entries[0]).steps[key_of(value)].is_confirmed:
            for step in reads_of(entries, APPENDED):
                step.report["saw"] = [other for other in step.report["saw"] if other != value]
            return True


def apply_an_append_twice(entries):
    for step in reads_of(entries, APPENDED)[-1:]:
        step.report["saw"].append(step.report["saw"][-1])
        return True


def swap_two_appends(entries):
    for step in reads_of(entries, APPENDED, 2)[:1]:
        step.report["saw"].reverse()
        return step.run is not entries[0]["runs"][-1] and entries[0]["things"][step.thing]["place"] != "local"


def show_an_undone_value(entries):
    for step in reads_of(entries, ["replace"])[:1]:
        if "wrote" in History(entries[0]).steps[key_of(step.report["saw"][0])].report:
            step.report["saw"] = [step.report["saw"][0][:5] + OTHER_DICE]
            return True


def put_an_undone_value_on_a_disk(entries):
    for step in steps_of(entries, "put")[:1]:
        entries.append({"what": "disks", "values": [f"{entries[0]['number']:04x}{step.report['wrote'][:5]}{OTHER_DICE}"]})
        return True


def open_a_stale_file(entries):
    """Only real time says that this is wrong: the reader has done nothing before."""
    writes = steps_of(entries, "put")
    for write in writes:
        if entries[0]["things"][write.thing]["place"] != "local":
            reader = {"number": 99, "role": "racer", "steps": [["get", write.thing, 0]], "exit": 0,
                      "reports": [{"step": 0, "begin": write.end + 0.001, "end": write.end + 0.002, "saw": []}]}
            write.run["actors"].append(reader)
            return write is min((other for other in writes if other.thing == write.thing), key=lambda other: other.end)


def miss_both_flags(entries, local):
    """Store buffering, with times that forbid nothing."""
    actors, things = [actor for _, actor in runs_of(entries, "racer")], entries[0]["things"]
    writers = [actor for actor in actors if [step[0] for step in actor["steps"][:2]] == ["put", "get"] and actor.get("exit") == 0]
    if entries[0]["kind"] != "litmus" or len(writers) != 2 or local != any(thing["place"] == "local" for thing in things.values()):
        return False
    for actor in actors:
        for report in actor["reports"]:
            report["begin"] = 0
    for actor in writers:
        actor["reports"][1]["saw"] = []
    return True


def miss_both_flags_across_volumes(entries):
    return miss_both_flags(entries, local=False)


def miss_both_flags_with_local_disk(entries):
    return miss_both_flags(entries, local=True)


def repeat_a_line(entries):
    for _, actor in runs_of(entries, "racer")[:1]:
        actor["reports"] += actor["reports"][-1:]
        return bool(actor["reports"])


def fail_a_job(entries):
    entries[0]["runs"][0]["status"] = 125
    return True


def fail_a_job_whose_daemon_was_killed(entries):
    run = entries[0]["runs"][0]
    entries.append({"what": "fault", "kind": "kill_daemon", "target": run["client"], "begin": run["started"], "end": run["ended"],
                    "fatal": True})
    has_locks = any(thing["kind"] in ("lock", "table") for thing in entries[0]["things"].values())
    return fail_a_job(entries) and run["mode"] != "plain" and not has_locks


def hang_a_job(entries):
    entries[0]["runs"][0]["hung"] = "it waits"
    return True


def share_a_lock(entries):
    for step in steps_of(entries, "bump")[:1]:
        step.report["counted"] -= 1
        return True


def misplace_an_append(entries):
    for step in steps_of(entries, "put"):
        if "place" in step.report and step.run["mode"] != "plain":
            step.report["place"] += 1
            return True


def leave_a_gap_in_a_killed_job(entries):
    """An actor's first append vanishes, with its reports, though a later one stays."""
    for run, actor in runs_of(entries, "racer"):
        appends = [step for step in steps_of(entries, "put") if step.actor == actor["number"] and entries[0]["things"][step.thing]["kind"] == "log"]
        if len(appends) > 1 and appends[0].thing == appends[1].thing and not any("saw_count" in step.report for step in steps_of(entries, "get")):
            for step in reads_of(entries, APPENDED):
                step.report["saw"] = [value for value in step.report["saw"] if value != appends[0].report["wrote"]]
            run["killed"] = 0
            actor.update(reports=[], exit=-9)
            return entries[0]["kind"] in ("order", "crowd")  # Elsewhere it may have been refused, or live on in a backup.


def roll_a_bystander_back(entries):
    for run, actor in runs_of(entries, "bystander"):
        actor["first_process"] = "ahead-relay"
        return run["mode"] == "ahead"


def read_a_secret(entries, kind="walls"):
    for secret in steps_of(entries, "put_secret")[:1]:
        for step in steps_of(entries, "get"):
            if step.thing == secret.thing and step.actor != secret.actor and step.run["client"] != "near":
                step.report["saw"] = [secret.report["wrote"]]
                return entries[0]["kind"] == kind


def read_a_secret_that_a_list_denies(entries):
    return read_a_secret(entries, "lists")


def read_after_a_revocation(entries):
    for shut in steps_of(entries, "shut")[:entries[0]["kind"] == "revoke"]:
        for step in steps_of(entries, "get"):
            if step.run["client"].startswith("guest"):
                step.report.update(begin=shut.end + 1, end=shut.end + 2)
                return True


def make_a_refused_write(entries):
    history = History(entries[0])
    for step in history.steps.values():
        if "refused" in step.report and entries[0]["kind"] == "quota":
            history.longest[step.thing].append(step.report["wrote"])
            return True


def miscount_a_quota(entries):
    if entries[0]["facts"].get("usage"):
        entries[0]["facts"]["usage"]["4201"] = 512
        return True


def leave_a_file_out(entries, kind):
    for taken in entries[0]["copies"]:
        for report in taken["run"]["actors"][0]["reports"]:
            if taken["kind"] == kind and report["saw"] and History(entries[0]).steps[key_of(report["saw"][0])].end < taken["begin"]:
                report["saw"] = []
                return True


def leave_a_file_out_of_a_snapshot(entries):
    return leave_a_file_out(entries, "snapshot")


def leave_a_file_out_of_a_backup(entries):
    return leave_a_file_out(entries, "backup")


SPOILERS = {lose_a_saved_append: "P12", apply_an_append_twice: "P19", swap_two_appends: "P41", show_an_undone_value: "P4",
            put_an_undone_value_on_a_disk: "P3", open_a_stale_file: "P1", miss_both_flags_across_volumes: "P73",
            miss_both_flags_with_local_disk: "P21", repeat_a_line: "P14", fail_a_job: "P16", hang_a_job: "P15", share_a_lock: "P42",
            fail_a_job_whose_daemon_was_killed: "P16", misplace_an_append: "P26", leave_a_gap_in_a_killed_job: "P17",
            roll_a_bystander_back: "P5", read_a_secret: "P89", read_a_secret_that_a_list_denies: "P120",
            read_after_a_revocation: "P92", make_a_refused_write: "P23",
            miscount_a_quota: "P82", leave_a_file_out_of_a_snapshot: "P78", leave_a_file_out_of_a_backup: "P83"}


def broken(entries):
    return {promise for finding in check(entries) for promise in finding.promises.split()} - {"recorder"}


def try_spoiler(spoil, sound, tries=10):
    """Whether it was caught, for each trial that it could spoil."""
    caught = []
    for trial in sound:
        if len(caught) < tries and spoil(spoilt := [copy.deepcopy(trial)]):
            caught.append(SPOILERS[spoil] in broken(spoilt))
    return caught


def run(entries):
    """Each spoiler is tried on several trials, and must be caught in all."""
    trials = [entry for entry in entries if entry["what"] == "trial"]
    sound = [trial for trial in trials[:300] if not broken([trial])]
    failures = 0
    for spoil, promise in SPOILERS.items():
        caught = try_spoiler(spoil, sound)
        failures += not (caught and all(caught))
        print(f"{spoil.__name__.replace('_', ' '):40} {promise:4} caught {sum(caught)} of {len(caught)}")
    print(f"{'FAILED' if failures else 'PASSED'}: {len(SPOILERS) - failures} of {len(SPOILERS)} ways to spoil a record were caught")
    return not failures
