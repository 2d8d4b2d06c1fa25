"""Runs the cases of a GoogleTest program as tests of their own."""
import subprocess

import pytest

from .lab import BIN


def cases_of(part):
    """The parameters `program` and `case` for each case of the program PART_test."""
    program = BIN.parent / "tests" / f"{part}_test"
    suite = None
    for line in subprocess.check_output([program, "--gtest_list_tests"], text=True).splitlines():
        name = line.split("#")[0].strip()
        if line.startswith(" "):
            yield pytest.param(program, suite + name, id=f"{part}:{suite}{name}")
        else:
            suite = name


def run_case(program, case):
    done = subprocess.run([program, f"--gtest_filter={case}"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          errors="replace", timeout=300)
    if done.returncode != 0:
        pytest.fail(done.stdout[-8000:], pytrace=False)
    if "[  PASSED  ] 1 test." not in done.stdout:
        pytest.skip("skipped or disabled in GoogleTest")
