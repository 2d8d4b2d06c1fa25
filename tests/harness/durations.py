"""A pytest plug-in that starts the longest tests first, and records each test's time and outcome.

The record is build/test-times/NAME.tsv, where NAME is $AHEAD_STAGE or "test".
"""
import collections
import os

import pytest

from .lab import ROOT

LONGEST = ROOT / "tests/longest.txt"
seconds, outcomes = collections.Counter(), {}


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """A long test that starts last keeps one worker busy after all the others have finished."""
    places = {name: place for place, name in enumerate(LONGEST.read_text().splitlines())}
    items.sort(key=lambda item: places.get(item.nodeid, len(places)))


def pytest_runtest_logreport(report):
    seconds[report.nodeid] += report.duration
    if outcomes.get(report.nodeid, "passed") == "passed" or report.failed:
        outcomes[report.nodeid] = f"known-bug-{report.outcome}" if hasattr(report, "wasxfail") else report.outcome


def pytest_sessionfinish(session):
    if seconds and not hasattr(session.config, "workerinput"):
        record = ROOT / "build/test-times" / f"{os.environ.get('AHEAD_STAGE', 'test')}.tsv"
        record.parent.mkdir(parents=True, exist_ok=True)
        record.write_text("".join(f"{took:.1f}\t{outcomes[name]}\t{name}\n" for name, took in seconds.most_common()))
