"""Runs each GoogleTest case as a test of its own. tests/unit/PART builds into PART_test."""
import subprocess
from pathlib import Path

import pytest
from harness import BIN


def cases():
    for part in sorted({source.parent.name for source in Path(__file__).parent.glob("*/*_test.cc")}):
        program = BIN.parent / "tests" / f"{part}_test"
        suite = None
        for line in subprocess.check_output([program, "--gtest_list_tests"], text=True).splitlines():
            name = line.split("#")[0].strip()
            if line.startswith(" "):
                yield pytest.param(program, suite + name, id=f"{part}:{suite}{name}")
            else:
                suite = name


@pytest.mark.parametrize("program, case", cases())
def test_unit(program, case):
    done = subprocess.run([program, f"--gtest_filter={case}"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                          errors="replace", timeout=300)
    if done.returncode != 0:
        pytest.fail(done.stdout[-8000:], pytrace=False)
    if "[  PASSED  ] 1 test." not in done.stdout:
        pytest.skip("skipped or disabled in GoogleTest")
