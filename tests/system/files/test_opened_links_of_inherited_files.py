"""A link in /proc/self/fd is opened, and read by that descriptor."""
import pytest
from harness.rigs.restart import after_a_restart


@pytest.mark.parametrize("ending", ["kill", "control"])
def test_an_opened_link_gives_an_inherited_files_path_after_a_restart(lab, ending):
    """P139, P186."""
    text = 'print(os.path.relpath(os.readlink("", dir_fd=os.open("/proc/self/fd/0", os.O_PATH | os.O_NOFOLLOW))))'
    assert after_a_restart(lab, ending, text) == "input\n"
