"""The read leases of a daemon that has died undo no process that guessed right."""
import subprocess
import time

import pytest
from harness import PYTHON
from harness.rigs.file import script_file

EDITOR = """import os, select, sys
file = os.open("notes", os.O_WRONLY | os.O_APPEND)
for _ in range(50):
    os.stat("other"), select.select([], [], [], 0.02)
print("ready", flush=True)
while not select.select([0], [], [], 0.02)[0]:
    os.stat("other")
os.write(file, b"y")
print(os.stat("notes").st_mtime_ns)"""


@pytest.mark.known_bug("final1", race=True, controls=["no leases", "the same daemon"])
@pytest.mark.parametrize("actions", [
    pytest.param(["kill", "start"], marks=pytest.mark.lab(leases=True), id="a new daemon"),
    pytest.param(["kill", "start"], marks=pytest.mark.lab(leases=False), id="no leases"),
    pytest.param(["pause", "resume"], marks=pytest.mark.lab(leases=True), id="the same daemon")])
def test_a_dead_daemons_leases_do_not_make_an_edit_late(lab, actions):
    """P5. Nobody else uses the share, and no read of the file is on its way. The edit must be made within the last term."""
    office = lab.client("office", "20ms")
    office.plain("echo x >notes; echo x >other")
    job = office.start(f"{PYTHON} {script_file(lab, EDITOR)}", stdin=subprocess.PIPE)
    job.read_line()
    office.daemon("pause"), job.tell()
    time.sleep(1)
    for action in actions:
        office.daemon(action)
    assert job.finish().stats["processes_rolled_back"] == 0
