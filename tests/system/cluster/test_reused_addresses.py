"""The commands tell groups apart when a machine has moved from one to another."""
import re

import pytest
from harness import eventually
from harness.rigs.cluster import ahead, server


@pytest.mark.lab(servers=6, groups=2, seconds=100)
@pytest.mark.parametrize("host", [51, 50], ids=["control", "reused"])
def test_a_machine_that_left_one_group_can_join_another(lab, host):
    """The folder of a removed server still names its address, at which another group now answers."""
    network = (lab.folder / "addresses/1").read_text().rsplit(".", 1)[0]
    ahead("cluster", "add", lab.folder, f"{network}.50:17440", "--group", 1)
    ahead("cluster", "remove", lab.folder, 7)
    for number, last in (8, 60), (9, 61):  # the newest membership wins
        ahead("cluster", "add", lab.folder, f"{network}.{last}:17440", "--group", 2)
        ahead("cluster", "remove", lab.folder, number)
    ahead("cluster", "add", lab.folder, f"{network}.{host}:17440", "--group", 2)
    with server(lab.folder, 10):
        eventually(lambda: re.search(r"^10 .* follower$", ahead("cluster", "status", lab.folder, status=None), re.M))
        ahead("cluster", "remove", lab.folder, 10)
    ahead("cluster", "add", lab.folder, f"{network}.70:17440", "--group", 2)
