"""Work that an earlier release has begun, and that goes on under this one."""
import subprocess

import pytest
from harness import BIN, local
from harness.rigs.releases import EARLIER, needs_earlier_release, release

pytestmark = [needs_earlier_release,
              pytest.mark.parametrize("first", [pytest.param(EARLIER, id="earlier"), pytest.param(BIN, id="control")])]

COUNTER = r"""
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char** words) {
  long* counter = mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED, open(words[1], O_RDWR), 0);
  for (int i = 0; i < 1000; i++) {
    __sync_fetch_and_add(counter, 1);
    if (i == 0) puts("mapped"), fflush(stdout);
    usleep(1500);
  }
  return msync(counter, 8, MS_SYNC);
}"""


def test_a_job_from_before_the_upgrade_shares_a_file_that_it_maps_afterwards(lab, first):
    """Each file is one try at a race, which most tries lose."""
    (lab.scratch / "counter.c").write_text(COUNTER)
    local("gcc counter.c -o counter", lab.scratch)
    with release(first):
        branch = lab.client("branch", rtt="80ms")
        shell = branch.start(f"echo; while read file; do {lab.scratch}/counter $file; echo done; done", stdin=subprocess.PIPE)
    shell.read_line()
    branch.daemon("stop"), branch.daemon("start")
    for file in "abcdefgh":
        branch.plain(f"head -c 8 /dev/zero >{file}")
        shell.tell(file + "\n"), shell.read_line()
        branch.plain(f"{lab.scratch}/counter {file}")
        assert shell.read_line() == "done\n", shell.errors
        assert int(branch.plain(f"od -An -td8 {file}").output) == 2000
