"""Some tests of the mount's pages again, with the FUSE protocol of RHEL 8.

Before Linux 5.16 each close takes the kernel's lock on the file, the daemon's own too.
The caller that it serves may hold that."""
import pytest
from harness import ROOT, local
from test_mount_pages import test_a_store_outlasts_the_write_to_the_same_bytes_before_it  # noqa: F401
from test_mount_reading import (  # noqa: F401
    test_a_follower_reads_no_zeros_while_another_program_looks_at_the_log,
    test_an_open_file_shows_a_colleagues_change_that_leaves_its_size_and_time)

pytestmark = pytest.mark.unsanitized


@pytest.fixture(autouse=True)
def older_fuse(lab):
    local(f"cc -shared -fPIC -o shim.so {ROOT}/tests/system/programs/older_fuse.c", lab.scratch)
    lab.launcher = ["env", f"LD_PRELOAD={lab.scratch}/shim.so"]
