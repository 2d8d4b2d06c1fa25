"""What jobs find of a file's extended attributes after one has left a change for the servers to merge."""
import os
import shlex

import pytest
from harness import PYTHON

EDITOR = """import os, sys, time
names = sorted(os.listdir())
for name in names:
    stop, stopper = os.pipe2(os.O_NONBLOCK)
    if not os.fork():
        os.close(stopper)
        while sys.argv[1] == "looks":
            os.access(name, os.W_OK), time.sleep(0.001)
            try: os.read(stop, 1); break
            except BlockingIOError: pass
        os._exit(0)
    os.setxattr(name, "user.new", b"hello")
    os.close(stopper), os.wait()"""
LISTER = """import os
for name in os.listdir(): print(sorted(key for key in os.listxattr(name) if not key.startswith("security.")))"""


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("sibling", ["idle", "looks"])
def test_a_later_job_lists_the_attributes_that_are_saved(lab, sibling):
    """P1, P49. A file that may only be written gets the same kind of change as a contended one, and needs no race."""
    near, far = lab.client("near", user="0:0"), lab.client("far", "20ms", user="4201:4300")
    (near.mount / "d").mkdir()
    files = [near.mount / f"d/{number}" for number in range(30)]
    for file in files:
        file.touch(), os.setxattr(file, "user.kept", b"precious"), file.chmod(0o622)
    far.run(f"{PYTHON} -c {shlex.quote(EDITOR)} {sibling}", cwd="d")
    saved = ["user.kept", "user.new"]
    assert all(sorted(os.listxattr(file)) == saved for file in files)
    assert far.run(f"{PYTHON} -c {shlex.quote(LISTER)}", cwd="d").output.splitlines() == [str(saved)] * len(files)
