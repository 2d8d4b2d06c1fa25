"""After a power cut that kills one server, one command starts the other two (P353)."""
import pytest
from harness import ahead, eventually
from harness.rigs.cluster import state

pytestmark = pytest.mark.lab(servers=3)


def lose_power_and_the_third_server(lab):
    for number in 1, 2, 3:
        lab.server(number, "kill")
    lab.server(1, "start"), lab.server(2, "start")
    for number in 1, 2:
        eventually(lambda: "`ahead cluster vouch`" in state(lab.folder, number))


def test_one_command_says_what_it_risks_and_starts_the_two_that_are_left(lab):
    office = lab.client("office")
    office.run("echo saved >file")
    assert "nothing was changed" in ahead(f"cluster vouch {lab.folder} --disks-are-current", status=1).errors
    for _ in "the word is", "for one start":
        lose_power_and_the_third_server(lab)
        asked = ahead(f"cluster vouch {lab.folder}", status=1)
        assert "server 1 and 2 would start without server 3" in asked.output and "may be lost" in asked.output
        assert "--disks-are-current" in asked.errors and "`ahead cluster vouch`" in state(lab.folder, 1)
        assert "Group 1 is serving" in ahead(f"cluster vouch {lab.folder} --disks-are-current").output
        office.run("echo more >>file")
    assert lab.client("centre").plain("cat file").output == "saved\nmore\nmore\n"


def test_it_refuses_a_minority_a_user_and_a_group_that_is_not_there(lab):
    office = lab.client("office")
    for number in 1, 2, 3:
        lab.server(number, "kill")
    lab.server(1, "start")
    for words, reason in [(lab.folder, "nothing was changed"), (f"{lab.folder} --group 2", "such a group"),
                          (office.folder / "credentials", "such a group")]:
        assert reason in ahead(f"cluster vouch {words} --disks-are-current", status=1).errors
