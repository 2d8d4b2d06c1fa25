"""A short audit. `./dev audit` is the long one, and docs/internals/audit.md says what it checks."""
from functools import cache
from itertools import count
from math import inf
from random import Random

import pytest
from audit.checker import check_record
from audit.model import START, Step, apply, steps_of
from audit.plan import plan_case
from audit.record import Record
from audit.recorder import PROGRAMS, PYTHON
from audit.run import audit_in_lab
from audit.search import objection
from audit.differential import compare_in_lab


@pytest.mark.unsanitized
def test_the_promises_hold_under_random_faults(tmp_path):
    record = Record(tmp_path)
    audit_in_lab(record, seconds=20, clients=3, cases=1)
    findings, counts = check_record(record, processes=1)
    assert findings == []
    assert counts["operations"] and counts["faults"] and not counts["cases too hard to order"]


@pytest.mark.unsanitized
def test_random_programs_under_wrong_guesses_match_a_run_on_local_disk(tmp_path):
    findings, counts = compare_in_lab(Record(tmp_path), seed=201, cases=2, most=12, turns=16)
    assert findings == []
    assert counts["comparisons"] == 12 and counts["processes_rolled_back"]


@pytest.mark.unsanitized
def test_open_files_that_are_shared_with_outsiders_match_those_on_local_disk(tmp_path):
    findings, counts = compare_in_lab(Record(tmp_path), seed=1, cases=2, only="plain slots locks ranges".split(), most=8, turns=10)
    assert findings == [] and counts["comparisons"] == 8


@pytest.mark.unsanitized
@pytest.mark.parametrize("only, restarts", [("view view view fork", False), ("connection messages letter", False),
                                            ("slots slots vectors below", True)])
def test_lasting_mappings_calls_and_restarts_change_no_result(tmp_path, only, restarts):
    findings, counts = compare_in_lab(Record(tmp_path), seed=1, cases=2, only=only.split(), most=4, turns=8, restarts=restarts)
    assert findings == [] and counts["comparisons"] == 4


@pytest.mark.parametrize("flags, verdict", [([], "calm"), (["--chaos", "50"], "undone")])
def test_the_bystander_notices_a_rollback_and_nothing_else(lab, flags, verdict):
    """Otherwise the audit's check of promise 4 would pass whatever happened. Chaos gets some thirty chances."""
    client = lab.client("a")
    client.plain("touch calm")
    job = client.run(f"exec {PYTHON} {PROGRAMS}/bystander.py notes", *flags)
    assert job.output == f"bystander started\nbystander {verdict}\n"


def test_no_worker_writes_in_place_on_a_mount_that_another_uses():
    """The other could see it unsaved, which close-to-open allows and the search does not. A job under --wait is on the mount too."""
    for seed in range(200):
        jobs = [job for job in plan_case(Random(seed), ["a"]) if job["mode"] in ("plain", "wait")]
        workers = [one for job in jobs for one in job["workers"]]
        kinds = {operation[0] for one in workers for operation in one["operations"]}
        assert len(workers) <= 1 or not kinds & {"put", "clobber", "append"}, seed


def worker(*steps, unreported=()):
    """Each step is (operation, start, end, result)."""
    told = {"operations": [step[0].split(":") for step in steps] + [operation.split(":") for operation in unreported],
            "reports": [(index, *step[1:]) for index, step in enumerate(steps)]}
    return steps_of(told, "worker", True, 0, [])


def test_the_search_tells_possible_histories_from_impossible_ones():
    write = ("put:001:over0", 0, 1, "yes")
    assert not objection([worker(write), worker(("get:-:over0", 0.5, 2, "000"))], [])
    assert "over0" in objection([worker(write), worker(("get:-:over0", 1.5, 2, "000"))], [])

    # Each of two writes and then looks. Either file alone is fine, but one must see the other.
    def race(saw):
        return [worker(("create:-:file0", 0, 9, "yes"), ("get:-:over0", 0, 9, saw)),
                worker(("put:001:over0", 0, 9, "yes"), ("probe:-:file0", 0, 9, "no"))]
    assert not objection(race("001"), [])
    assert "together" in objection(race("000"), [])

    # A dead job's writes may have been saved, but only in their order.
    dead = worker(unreported=["put:001:over0", "put:002:over1"])
    assert not objection([dead, worker(("get:-:over0", 1, 2, "001"), ("get:-:over1", 3, 4, "000"))], [])
    assert objection([dead, worker(("get:-:over1", 1, 2, "002"), ("get:-:over0", 3, 4, "000"))], [])


def random_history(random):
    """A true one, in which some workers died, and then perhaps with two steps' results or times mixed up."""
    workers, held, numbers = [[] for _ in range(4)], dict(START), count(1)
    for time in range(12):
        number, name, steps = f"{next(numbers):03}", random.choice(["file0", "file1"]), random.choice(workers)
        thing, action, argument = random.choice([
            (random.choice(["over0", "over1"]), *random.choice([("read", None), ("write", number), ("write", "255")])),
            (random.choice(["over0", "over1"]), "read", None), ("tally", "increment", None),
            ("names", random.choice(["probe", "create", "remove"]), name), ("log", *random.choice([("read", None), ("append", number)]))])
        held[thing], result = apply(Step(thing, action, argument, None, 0, 0, ""), held[thing])
        steps.append([thing, action, argument, result, time - random.choice([0, 3, 99]), time + random.choice([0, 3, 99])])
    for steps in workers:
        for early, late in zip(steps, steps[1:]):
            late[4:] = max(early[4], late[4]), max(early[5], late[5])
        if len(steps) > 1 and random.random() < 0.5:
            one, other = random.sample(steps, 2)
            one[:4], other[:4] = other[:4], one[:4]
        for step in steps[random.choice([0, 1, 99, 99]):]:
            step[3], step[5] = None, inf
    workers.append([[thing, "read", None, held[thing], 200, 200] for thing in ("over0", "names", "log")])
    return [[Step(*step, "") for step in steps] for steps in workers], held["log"]


def has_an_order(workers, final_log):
    """By trying all."""
    @cache
    def can_finish(places, held):
        heads = {worker: steps[place] for worker, (steps, place) in enumerate(zip(workers, places)) if place < len(steps)}
        horizon = min((step.end for step in heads.values()), default=inf)
        for worker, step in heads.items():
            after, result = apply(step, dict(held)[step.thing])
            moved = tuple(place + (other == worker) for other, place in enumerate(places))
            outcomes = [after] + [dict(held)[step.thing]] * (step.action == "increment" and step.result is None)
            if step.start <= horizon and step.result in (None, result) and (step.thing != "log" or after == final_log[:len(after)]):
                if any(can_finish(moved, tuple({**dict(held), step.thing: outcome}.items())) for outcome in outcomes):
                    return True
        return horizon == inf
    return can_finish((0,) * len(workers), tuple(START.items()))


def test_the_search_agrees_with_trying_every_order():
    random, verdicts = Random(1), []
    for _ in range(1500):
        workers, final_log = random_history(random)
        verdicts.append(has_an_order(workers, final_log))
        assert (objection(workers, final_log) is None) == verdicts[-1], workers
    assert 200 < sum(verdicts) < 1300
