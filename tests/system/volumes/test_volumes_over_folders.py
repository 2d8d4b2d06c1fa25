"""A new volume takes the place of an empty folder."""
import pytest
from harness import ahead


@pytest.mark.parametrize("closing", ["chmod 750", "setfacl -m u:7:-"])
def test_a_volume_does_not_open_a_closed_folder_unasked(lab, closing):
    client = lab.client("centre")
    client.plain(f"mkdir team; {closing} team")
    assert "give --mode" in ahead(f"volume create {lab.folder} /team", status=1).errors
    ahead(f"volume create {lab.folder} /team --mode 700")
    assert client.plain("stat -c %a team").output == "700\n"
