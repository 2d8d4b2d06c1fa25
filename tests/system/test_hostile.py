"""Runs the cases in tests/hostile, each of which attacks a lab of its own with a user's credentials."""
import pytest
from harness.googletest import cases_of, run_case

KNOWN_BUGS = {}
# A sanitizer keeps freed memory, so the server's size says nothing. And the last case makes millions of requests.
UNSANITIZED = ("TakeNoGreatMemory", "TheRowCacheKeepsToItsSize", "OneUserCannotUseUpTheSharesNumbers")


@pytest.mark.parametrize("program, case", cases_of("hostile", KNOWN_BUGS, UNSANITIZED))
def test_hostile(program, case):
    run_case(program, case)
