"""A tool that is installed on the share reads a few files of each of many directories, one after another."""
import random

import pytest
from harness.rigs.cache import misses

PACKAGES = 60
# As Python has them: each directory has a source that is never read, and the small module that is.
TOOL = """#!/bin/bash
for package in $(seq {packages} | shuf --random-source="$0"); do
    read -r line <"${{0%/*}}/../lib/$package/cache/m$package.obj"; echo $line; done | sort -n"""


@pytest.fixture
def installed(lab):
    top, noise = lab.client("centre", mbit=0).mount / "opt/tool", random.Random(1)
    for package in range(1, PACKAGES + 1):
        (top / f"lib/{package}/cache").mkdir(parents=True)
        (top / f"lib/{package}/cache/m{package}.obj").write_text(f"{package}\n")
        for name in "ab":
            (top / f"lib/{package}/{name}.src").write_bytes(noise.randbytes(200_000))
    (top / "bin").mkdir()
    (top / "bin/tool").write_text(TOOL.format(packages=PACKAGES) + "\n" + "#" * 100_000)
    (top / "bin/tool").chmod(0o755)
    return "".join(f"{package}\n" for package in range(1, PACKAGES + 1))


def test_few_of_its_directories_cost_a_round_trip(lab, installed):
    office = lab.client("office", "60ms")
    assert office.run("opt/tool/bin/tool").output == installed
    assert misses(office) < PACKAGES / 4


@pytest.mark.parametrize("way", ["plain", "run"])
def test_a_program_that_is_read_all_over_has_its_own_bytes_everywhere(lab, way):
    centre, content = lab.client("centre", mbit=0), random.Random(2).randbytes(12 << 20)
    (centre.mount / "program").write_bytes(content)
    (centre.mount / "program").chmod(0o755)
    (lab.scratch / "program").write_bytes(content)
    getattr(lab.client("office", "20ms"), way)(f"""for block in 0 $(shuf -i 1-190 -n 40 --random-source={lab.scratch}/program); do
        cmp -i $((block * 65530)) -n 9000 program {lab.scratch}/program; done; cmp program {lab.scratch}/program""")
