"""Runs the cases of a GoogleTest program as tests of their own."""
import subprocess

import pytest

from .job import Defect
from .lab import BIN

LIMIT = 900 if BIN.parent.name in ("build-asan", "build-tsan") else 300  # seconds


def cases_of(part, known_bugs=(), unsanitized=()):
    """The parameters `program` and `case` for each case of the program PART_test.

    `known_bugs` gives the ids of the open bugs that cases show, by the cases' names. Cases whose names end in one of
    `unsanitized` get that mark."""
    program = BIN.parent / "tests" / f"{part}_test"
    suite = None
    for line in subprocess.check_output([program, "--gtest_list_tests"], text=True).splitlines():
        name = line.split("#")[0].strip()
        if line.startswith(" "):
            case = suite + name
            marks = [pytest.mark.known_bug(known_bugs[case])] if case in known_bugs else []
            marks += [pytest.mark.unsanitized] if case.endswith(unsanitized) else []
            yield pytest.param(program, case, id=f"{part}:{case}", marks=marks)
        else:
            suite = name


def run_case(program, case):
    done = subprocess.run([program, f"--gtest_filter={case}"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          errors="replace", timeout=LIMIT)
    if done.returncode != 0 and "[  FAILED  ]" not in done.stdout:
        raise Defect(done.stdout[-8000:])
    if done.returncode != 0:
        pytest.fail(done.stdout[-8000:], pytrace=False)
    if "[  PASSED  ] 1 test." not in done.stdout:
        pytest.skip("skipped or disabled in GoogleTest")
