"""P410: their inodes are numbered otherwise, and each lease has fewer numbers for them."""
import pytest
from harness import BIN, ahead

NUMBERS = 255, 256, 511, 512, 16_639


def create(lab, number, status=0):
    return ahead(f"volume create {lab.folder} v{number} --number {number}", status=status)


@pytest.mark.lab(seconds=200)
def test_they_work_like_any_other_and_share_no_number(lab):
    for number in NUMBERS:
        create(lab, number)
    assert {path: one["volume"] for path, one in lab.volumes().items()} == {"/": 0} | {f"/v{n}": n for n in NUMBERS}
    ann = lab.client("ann")
    ann.plain("for v in v*; do echo $v >$v/plain; done")
    ann.run("for v in v*; do mkdir $v/folder; cat v*/plain >$v/folder/all; flock $v/plain true; done")
    ann.plain(f"{BIN}/ahead clone v512/folder v512/clone")
    ahead(f"snapshot create {lab.folder} / all --recursive")
    bob = lab.client("bob")
    counts = bob.run("cat v*/folder/all v512/clone/all v*/.snapshot/all/folder/all | sort | uniq -c")
    assert counts.output.split()[::2] == ["11"] * 5
    numbers = bob.plain("find . v*/.snapshot -printf '%i\\n'").output.split()
    assert len(set(numbers)) == len(numbers) > 40
    ahead(f"fsck {lab.folder}")
    assert "in its life" in lab.volume("create", "more", status=1).errors
    assert "used or given up" in create(lab, 300, status=1).errors
    assert len(lab.volumes()) == 1 + len(NUMBERS)


@pytest.mark.lab(seconds=200)
def test_a_client_that_has_used_more_of_its_lease_than_they_can_takes_another(lab):
    """Each job takes 16,384 numbers or more, and they can use only a lease's first 262,144."""
    ann = lab.client("ann")
    ann.plain(f"for job in $(seq 20); do {BIN}/ahead run -- true; done; : >early")
    ann.run(f": >first; {BIN}/ahead volume create {lab.folder} late --number 300; cd late; seq 500 | xargs touch")
    ann.plain("cd late; seq 501 700 | xargs touch")
    assert len(set(lab.client("bob").plain("stat -c %i late/*").output.split())) == 700


@pytest.mark.lab(servers=2, groups=2, seconds=200)
def test_one_is_moved_backed_up_and_restored(lab):
    create(lab, 1000)
    lab.client("ann").plain("echo saved >v1000/file")
    lab.volume("move", "v1000", group=1)
    ahead(f"backup {lab.folder} {lab.scratch}/backup")
    ahead(f"volume delete {lab.folder} v1000 --destroy")
    ahead(f"restore {lab.folder} {lab.scratch}/backup --volume v1000")
    assert lab.client("bob").plain("cat v1000/file").output == "saved\n"
