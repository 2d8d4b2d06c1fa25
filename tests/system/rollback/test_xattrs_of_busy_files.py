"""A job reads the extended attributes of a file that a colleague keeps changing."""
import time

import pytest
from harness import PYTHON
from harness.rigs.restart import pausing_python, start_ready


@pytest.mark.lab(leases=False)  # The file counts as busy only after some wrong guesses.
@pytest.mark.parametrize("call", ["listxattr", "stat"], ids=["listxattr", "control"])
def test_a_look_at_a_busy_files_xattrs_outlasts_an_outage(lab, call):
    """P187."""
    office, centre = lab.client("office", "60ms", settings=["patience = '2s'"]), lab.client("centre")
    centre.plain("touch busy")
    centre.start_plain(f"""exec {PYTHON} -c 'import os, time
while True: os.setxattr("busy", "user.mark", os.urandom(4)), time.sleep(0.005)'""")
    job = start_ready(office, pausing_python(lab, f"""for turn in range(60):
    os.{call}("busy"), time.sleep(0.05)
    if turn == 30: print("ready", flush=True)"""))
    office.link("--cut"), time.sleep(6), office.link("--heal")
    job.finish(timeout=100)
