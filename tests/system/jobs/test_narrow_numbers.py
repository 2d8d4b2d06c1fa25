"""A vendor's 32-bit tool, built without large-file support, needs inode numbers that fit."""
import os
import subprocess
from pathlib import Path

import pytest
from harness import PROGRAMS, ahead


@pytest.fixture
def tool(lab):
    subprocess.run(["gcc", "-m32", "-o", lab.scratch / "tool", PROGRAMS / "narrow_find.c"], check=True)
    lab.volume("create", "project")
    return lab.scratch / "tool"


@pytest.mark.parametrize("way", ["plain", "run"])
def test_each_file_has_a_number_of_its_own_in_every_volume_and_snapshot(lab, tool, way):
    client = lab.client("client")
    client.plain("touch top; cd project; mkdir cells; touch cells/{1..300}; ln cells/1 link")
    ahead(f"snapshot create {lab.folder} project monday")
    lines = getattr(client, way)(f"{tool} .; {tool} project/.snapshot/monday").output.splitlines()
    numbers = dict(line.split()[::-1] for line in lines)
    assert len(numbers) == 2 + 2 * 302 and len(set(numbers.values())) == 2 + 2 * 301
    assert numbers["./project/link"] == numbers["./project/cells/1"]


def test_the_kernel_keeps_the_true_number_by_which_the_holders_of_locks_are_found(lab, tool):
    client = lab.client("client")
    with open(client.mount / "project/file", "w") as file:
        number = os.fstat(file.fileno()).st_ino
        assert int(client.plain(f"{tool} project").output.split()[0]) < 1 << 32 < number
        assert f"ino:\t{number}\n" in Path(f"/proc/self/fdinfo/{file.fileno()}").read_text()


@pytest.fixture
def examiner(lab):
    """A client whose kernel has the pages of project/file, and a program that calls fstat."""
    subprocess.run(["gcc", "-m32", "-o", lab.scratch / "examine", PROGRAMS / "narrow_fstat.c"], check=True)
    lab.volume("create", "project")
    client = lab.client("client")
    client.plain("echo text >project/file; cat project/file project/file")
    return client, lab.scratch / "examine"


def test_the_number_fits_straight_after_a_read(examiner):
    client, examine = examiner
    client.plain(f"{examine} project/file")


def test_the_number_fits_for_an_inherited_file_that_has_just_been_read(examiner):
    client, examine = examiner
    client.plain(f"{{ read -r _; {examine}; }} <project/file")
