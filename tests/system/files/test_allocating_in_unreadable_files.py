"""`fallocate` needs only the right to write."""
import pytest
from harness import PYTHON


@pytest.mark.parametrize("mode", [pytest.param("622", id="write_only"), pytest.param("666", id="control")])
def test_a_writer_can_allocate_in_a_colleagues_sparse_file(lab, mode):
    """P53."""
    lab.client("root", user="0:0").plain(f"chmod 755 .; truncate -s 9M log; echo end >>log; chmod {mode} log")
    ann = lab.client("ann", user="1001:1001")
    ann.plain(f"""{PYTHON} -c 'import os; os.posix_fallocate(os.open("log", os.O_WRONLY), 0, 10 << 20)'""")
