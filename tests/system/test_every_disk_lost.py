"""Every disk of a share with two groups has been lost, and its servers are started blank from the same folder."""
import json
import re
import shutil

import pytest
from cluster_rig import data, fresh_client, server, spare_host
from harness import ahead

pytestmark = pytest.mark.lab(servers=2, groups=2)


def lose_every_disk(lab):
    lab.server("all", "stop"), lab.server("all", "wipe")
    for number in 1, 2:
        (data(lab, number) / "found").touch()
    lab.server("all", "start")


def test_a_group_can_be_added_after_the_restore(lab):
    lab.volume("create", "chip", group=2)
    fresh_client(lab).plain("echo saved >chip/file")
    ahead(f"backup {lab.folder} file", lab.scratch)
    lose_every_disk(lab)
    ahead(f"restore {lab.folder} file", lab.scratch)
    assert json.loads(ahead(f"group list {lab.folder} --json").output)[0]["servers"] == [lab.server_config(1)["listen"]]
    ahead(f"group add {lab.folder} {spare_host(lab, 0)}")
    with server(lab.folder, 3):
        lab.volume("move", "chip", group=3)
        assert fresh_client(lab, settings=["discover_servers = true"]).plain("cat chip/file", timeout=60).output == "saved\n"


@pytest.mark.known_bug("uops10", controls=["current"])
@pytest.mark.parametrize("folder", ["current", "from before group 2"])
def test_a_new_group_does_not_get_the_number_of_a_blank_one(lab, folder):
    """Both would serve its volumes."""
    lose_every_disk(lab)
    copy = lab.scratch / "copy"
    shutil.copytree(lab.folder, copy, ignore=lambda _, names: {name for name in names if name == "data" or name.endswith("sock")})
    if folder != "current":
        shutil.rmtree(copy / "server-2"), (copy / "addresses/2").unlink()
    said = ahead(f"group add {copy} {spare_host(lab, 0)}").output
    assert re.search(r"are group (\d+)", said)[1] != "2"
