"""Every disk of a share with two groups has been lost, and its servers are started blank from the same folder."""
import json
import re
import shutil

import pytest
from harness import ahead, eventually
from harness.rigs.cluster import data, fresh_client, log, server, spare_host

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


def test_a_volume_is_restored_on_its_own_emptied_group(lab):
    lab.volume("create", "chip", group=2)
    fresh_client(lab).plain("echo saved >chip/file")
    ahead(f"backup {lab.folder} file", lab.scratch)
    lose_every_disk(lab)
    ahead(f"restore {lab.folder} file", lab.scratch)
    assert lab.volumes()["/chip"]["group"] == 2
    assert fresh_client(lab).plain("cat chip/file").output == "saved\n"


def copy_of_folder(lab):
    copy = lab.scratch / "copy"
    shutil.copytree(lab.folder, copy, ignore=lambda _, names: {name for name in names if name == "data" or name.endswith("sock")})
    return copy


def test_a_new_group_does_not_get_the_number_of_a_blank_one(lab):
    lose_every_disk(lab)
    assert re.search(r"are group (\d+)", ahead(f"group add {copy_of_folder(lab)} {spare_host(lab, 0)}").output)[1] == "3"


def test_a_blank_group_stops_when_a_folder_from_before_it_gives_its_number_to_another(lab):
    """Both would serve its volumes."""
    lose_every_disk(lab)
    copy = copy_of_folder(lab)
    shutil.rmtree(copy / "server-2"), (copy / "addresses/2").unlink()
    assert "are group 2" in ahead(f"group add {copy} {spare_host(lab, 0)}").output
    with server(copy, 2):
        ahead(f"volume create {copy} chip --group 2")
        eventually(lambda: "this one is out of the cluster" in log(lab, 2))
        with server(lab.folder, 2) as blank:
            assert blank.wait(timeout=60) == 1
        assert not list(data(lab, 2).glob("volumes/volume-*"))
        fresh_client(lab, settings=["discover_servers = true"]).plain("echo saved >chip/f", timeout=60)
        assert fresh_client(lab, settings=["discover_servers = true"]).plain("cat chip/f", timeout=60).output == "saved\n"
