"""Runs the cases in tests/hostile, each of which attacks a lab of its own with a user's credentials."""
import pytest
from harness.googletest import cases_of, run_case

KNOWN_BUGS = {}
UNSANITIZED = (
    "WatchesOnManyConnectionsTakeNoGreatMemory",  # A sanitizer keeps freed memory.
    "OneUserCannotUseUpTheSharesNumbers",  # It makes millions of requests, which take a sanitized server too long.
    "QuestionsAboutAKeptLockStallNobodyElse/trigger",  # Its bound is in seconds, and the server's budget in units of work.
    "CountingThemStallsNobodyElse/trigger",  # Its bound is in seconds too.
)


@pytest.mark.parametrize("program, case", cases_of("hostile", KNOWN_BUGS, UNSANITIZED))
def test_hostile(program, case):
    run_case(program, case)
