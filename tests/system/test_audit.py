"""A short audit. `./dev audit` is the long one, and docs/audit.md says what it checks."""
import pytest
from audit.judge import judge
from audit.model import steps_of
from audit.record import Record
from audit.run import audit_in_lab
from audit.search import objection


@pytest.mark.unsanitized
def test_the_promises_hold_under_random_faults(tmp_path):
    record = Record(tmp_path)
    audit_in_lab(record, seconds=20, clients=3, rooms=1)
    findings, counts = judge(record, processes=1)
    assert findings == []
    assert counts["operations"] and counts["faults"] and not counts["rooms too hard to order"]


def lane(*steps, unreported=()):
    """Each step is (operation, start, end, result)."""
    told = {"operations": [step[0].split(":") for step in steps] + [operation.split(":") for operation in unreported],
            "reports": [(index, *step[1:]) for index, step in enumerate(steps)]}
    return steps_of(told, "lane", True, 0, [])


def test_the_search_tells_possible_histories_from_impossible_ones():
    write = ("put:001:over0", 0, 1, "yes")
    assert not objection([lane(write), lane(("get:-:over0", 0.5, 2, "000"))], [])
    assert "over0" in objection([lane(write), lane(("get:-:over0", 1.5, 2, "000"))], [])

    # Each of two writes and then looks. Either file alone is fine, but one must see the other.
    def race(saw):
        return [lane(("create:-:file0", 0, 9, "yes"), ("get:-:over0", 0, 9, saw)),
                lane(("put:001:over0", 0, 9, "yes"), ("probe:-:file0", 0, 9, "no"))]
    assert not objection(race("001"), [])
    assert "together" in objection(race("000"), [])

    # A dead job's writes may have been saved, but only in their order.
    dead = lane(unreported=["put:001:over0", "put:002:over1"])
    assert not objection([dead, lane(("get:-:over0", 1, 2, "001"), ("get:-:over1", 3, 4, "000"))], [])
    assert objection([dead, lane(("get:-:over1", 1, 2, "002"), ("get:-:over0", 3, 4, "000"))], [])
