"""A job's write takes a file's set-user-id bit away, and the job predicts the version of the rights from that."""
import os
import shlex
import subprocess

import pytest
from harness import BIN, PYTHON

WRITER = """import os, sys
file = os.open("tool", os.O_WRONLY) if sys.argv[1] == "opened" else 2
os.stat("tool"), print("open", flush=True), input()
os.write(file, b"x")
print(os.access("tool", os.X_OK), os.access("tool", os.R_OK), oct(os.stat("tool").st_mode & 0o7777) if input() else "")"""


def start_writer(lab, mode, file):
    root = lab.client("root", user="0:0")
    near, far = lab.client("near", user="4201:4300"), lab.client("far", user="4201:4300")
    (tool := root.mount / "tool").touch(), os.chown(tool, 4201, 4300), tool.chmod(mode)
    far.run("ls -l")
    job = far.start_plain(f"{BIN}/ahead run -- {PYTHON} -c {shlex.quote(WRITER)} {file} {'2>>tool' * (file == 'inherited')}",
                          stdin=subprocess.PIPE)
    job.read_line()
    return job, near, far


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("file", ["opened", "inherited"])
@pytest.mark.parametrize("mode", [0o755, 0o4755], ids=["ordinary", "set-user-id"])
def test_a_job_hears_of_a_chmod_that_was_saved_before_its_write(lab, mode, file):
    """P1, P38. The news of the `chmod` is still on its way."""
    job, near, far = start_writer(lab, mode, file)
    far.link("--rtt", "3s")
    (near.mount / "tool").chmod(0o200)
    job.tell("\n\n")
    assert job.finish().output == "False False \n"


@pytest.mark.parametrize("file", ["opened", "inherited"])
def test_a_jobs_write_takes_the_set_user_id_bit_away(lab, file):
    job, near, _ = start_writer(lab, 0o4755, file)
    job.tell("\nmode\n")
    assert job.finish().output == "True True 0o755\n"
    assert near.plain("stat -c %a tool; cat tool").output == "755\nx"
