"""Runs each GoogleTest case as a test of its own. tests/unit/PART builds into PART_test."""
from pathlib import Path

import pytest
from harness.googletest import cases_of, run_case

PARTS = sorted({source.parent.name for source in Path(__file__).parent.glob("*/*_test.cc")})
KNOWN_BUGS = {"ReadTimes.AColleaguesReadsOfMillionsOfOtherFilesDoNotCount": "o10"}


@pytest.mark.parametrize("program, case", [case for part in PARTS for case in cases_of(part, KNOWN_BUGS)])
def test_unit(program, case):
    run_case(program, case)
