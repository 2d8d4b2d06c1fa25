"""The checker behind `./dev history --sites` can fail. The record's main site is lost at 10 s, and is replaced at 12 s."""
from collections import Counter

import pytest
from history.sites.checker import check
from history.sites.load import LOCKED


def sound_record():
    def step(begin, path="a/log", **fields):
        return {"begin": begin, "end": begin + 0.5, "path": path, **fields}

    def run(number, client, status, *steps):
        return {"what": "run", "number": number, "client": client, "mode": "ahead", "status": status, "errors": "",
                "locks": False,
                "started": steps[0]["begin"], "ended": 13 if status else steps[-1]["end"], "steps": list(steps)}

    def image(begin, names):
        notes = {"a/log": [["1.0.x", "-", "-"], *([name, "-", "-"] for name in names)], "b/log": [["1.1.x", "1.0.x", "-"]],
                 LOCKED: []}
        return {"what": "image", "begin": begin, "at": begin + 1, "first": ["1.0.x", "1.1.x", *names], "notes": notes}

    said = "It has all that was saved before 1970-01-01T00:00:07Z."
    return {"job": run(1, "pune", 125, step(1, wrote="1.0.x"), step(3, "b/log", wrote="1.1.x"), step(8, wrote="1.2.x")),
            "reader": run(2, "haifa", 0, step(5, read="1.0.x", count=1)),
            "synced": {"what": "synced", "client": "pune", "begin": 4, "at": 6},
            "drill": {"what": "drill", "begin": 6, "at": 7,
                      "notes": {"a/log": [["1.0.x", "-", "-"]], "b/log": [["1.1.x", "1.0.x", "-"]], LOCKED: []}},
            "promotion": {"what": "promotion", "kind": "kill", "site": 1, "harmed": 10, "begin": 11, "end": 12, "at": 15,
                          "time_of_day": 15,
                          "said": said, "lost": f"{said}\n/a/log\tuid 0\n"},
            "later": run(3, "pune", 0, step(13, wrote="3.0.x")),
            "image": image(16, ["3.0.x"]), "last": image(20, ["3.0.x"]), "end": {"what": "end"}}


def add_note(record, path, note, images=("image", "last")):
    for image in images:
        record[image]["notes"][path].append(note), record[image]["first"].append(note[0])


def keep_a_later_note(record):
    record["reader"]["steps"].append({"begin": 9, "end": 9.5, "path": "b/log", "wrote": "2.1.x"})
    add_note(record, "b/log", ["2.1.x", "-", "-"])


SPOILERS = {
    "P340 a later note is kept": keep_a_later_note,
    "P340 a note lacks its cause": lambda record: add_note(record, "b/log", ["4.0.x", "1.2.x", "-"]),
    "P342 a loss though all was handed over": lambda record: record["promotion"].update(said="handed over all"),
    "P342 a change that gives up": lambda record: record["promotion"].update(kind="change"),
    "P19 a note is there twice": lambda record: add_note(record, "b/log", ["1.1.x", "1.0.x", "-"]),
    "P343 a synced note is lost": lambda record: record["synced"].update(begin=9, at=9.5),
    "P344 a path is not named": lambda record: record["promotion"].update(lost=record["promotion"]["said"]),
    "P344 the time is too late": lambda record: record["promotion"].update(time_of_day=12),
    "P344 a job goes on": lambda record: record["job"]["steps"].append({"begin": 12.2, "end": 12.4, "path": "b/log",
                                                                        "read": "1.1.x", "count": 1}),
    "P344 a job ends with another status": lambda record: record["job"].update(status=1),
    "P345 the old site is read": lambda record: record["later"]["steps"].append({"begin": 14, "end": 14.5, "path": "a/log",
                                                                                 "read": "1.2.x", "count": 2}),
    "P345 a lost note is back": lambda record: add_note(record, "a/log", ["1.2.x", "1.1.x", "-"], ["last"]),
    "P347 a drill is of no one moment": lambda record: record["drill"]["notes"]["a/log"].pop(),
    "P347 a drill shows a lost note": lambda record: record["drill"]["notes"]["a/log"].append(["1.2.x", "1.1.x", "-"]),
    "P347 a drill's write gets out": lambda record: add_note(record, "b/log", ["drill", "-", "-"]),
    "P1 a read is stale": lambda record: record["reader"]["steps"][0].update(read="-", count=0),
    "P2 a note goes without a promotion": lambda record: record["last"]["notes"]["a/log"].pop(),
    "P3 an undone note is there": lambda record: add_note(record, "b/log", ["1.1.y", "1.0.x", "-"]),
    "P42 a lock is shared": lambda record: [add_note(record, LOCKED, [name, "-", "-"]) for name in ("5.0.x", "6.0.x")],
    "P16 a bystander fails": lambda record: record["reader"].update(status=125),
}


def broken(record):
    return {promise for finding in check(list(record.values()), Counter()) for promise in finding.promises.split()}


def test_a_sound_record_breaks_no_promise():
    assert broken(sound_record()) == set()


@pytest.mark.parametrize("name", SPOILERS)
def test_a_spoilt_record_is_caught_under_the_right_promise(name):
    SPOILERS[name](record := sound_record())
    assert name.split()[0] in broken(record)
