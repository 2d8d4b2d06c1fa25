"""A short audit. `./dev audit` is the long one, and docs/audit.md says what it checks."""
import pytest
from audit.judge import judge
from audit.record import Record
from audit.run import audit_in_lab


@pytest.mark.unsanitized
def test_the_promises_hold_under_random_faults(tmp_path):
    record = Record(tmp_path)
    audit_in_lab(record, seconds=20, clients=3, rooms=1)
    findings, counts = judge(record, processes=1)
    assert findings == []
    assert counts["operations"] and counts["faults"] and not counts["rooms too hard to order"]
