"""An open folder of the share that a job gives to a plain program."""
import pytest
from harness.rigs.outsider import python


@pytest.mark.parametrize("where", ["job", "mount"])
def test_a_plain_program_finds_the_parent_of_a_folder_that_it_has_inherited(lab, where):
    client = lab.client("client")
    client.plain("mkdir -p top/folder; echo beside >top/file")
    reader = python('import os; print(os.read(os.open("../file", os.O_RDONLY, dir_fd=3), 99).decode(), end="")')
    assert (client.run if where == "job" else client.plain)(f"setpriv {reader} 3<top/folder").output == "beside\n"
