"""A write of over 64 KiB is recorded in parts, of which only the first takes a set-user-id bit away."""
import json
import os
import shlex
import subprocess
import time

import pytest
from harness import PYTHON, eventually

pytestmark = pytest.mark.lab(leases=False)
CASES = pytest.mark.parametrize("mode, size", [(0o4755, 100_000), (0o4755, 100), (0o755, 100_000)],
                                ids=["long", "short", "ordinary"])
WRITER = """import os, sys, time
file = os.open("tool", os.O_WRONLY)
os.stat("tool"), os.access("tool", os.X_OK), print("open", flush=True), input()
os.write(file, b"x" * int(sys.argv[1])), time.sleep(float(sys.argv[2]))
print(time.time(), os.access("tool", os.R_OK))"""


def start_writer(lab, mode, size, pause):
    root, far = lab.client("root", user="0:0"), lab.client("far", user="4201:4300")
    (tool := root.mount / "tool").touch(), os.chown(tool, 4201, 4300), tool.chmod(mode)
    far.run("ls -l")
    job = far.start(f"exec {PYTHON} -c {shlex.quote(WRITER)} {size} {pause}", stdin=subprocess.PIPE)
    job.read_line(), far.link("--rtt", "3s"), job.tell()
    return job, tool


@CASES
def test_a_job_hears_of_a_chmod_that_follows_its_write(lab, mode, size):
    """P1, P38. The slow link makes the write's first try expire. It is saved after 4.5 s, and confirmed after 6 s."""
    job, tool = start_writer(lab, mode, size, 5.4)
    eventually(lambda: tool.stat().st_size == size), tool.chmod(0o200)
    closed_at = time.time()
    asked_at, answer = job.finish().output.split()
    assert float(asked_at) < closed_at or answer == "False"


@CASES
def test_a_job_that_is_alone_is_not_rolled_back(lab, mode, size):
    """P5."""
    job, _ = start_writer(lab, mode, size, 0)
    assert json.loads(job.finish().stats_file.read_text())["rollbacks"] == 0
