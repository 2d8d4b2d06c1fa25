"""The read leases of a daemon that has died undo no process that guessed right."""
import shlex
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
# It prints when it has read the old bytes. That comes out at once only if the read was leased.
READER = """import select, time
while began := time.time_ns():
    assert open("notes").read() == "x"
    print(began, flush=True)
    select.select([], [], [], 0.02)"""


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


@pytest.mark.lab(leases=True)
def test_a_read_under_a_dead_daemons_lease_makes_an_edit_late(lab):
    """Another job reads the old bytes after the edit, and only the dead daemon's tables know. `make` must not miss the edit."""
    office = lab.client("office", "20ms")
    office.plain("printf x >notes; echo x >other")
    editor, reader = (office.start(f"{PYTHON} -c {shlex.quote(text)}", stdin=subprocess.PIPE) for text in (EDITOR, READER))
    editor.read_line(), reader.read_line()
    office.daemon("pause"), editor.tell()
    time.sleep(1)
    reader.kill(), office.daemon("kill")
    last_read = int(reader.finish(None).output.split()[-1])
    office.daemon("start")
    assert last_read < int(editor.finish().output) == (office.mount / "notes").stat().st_mtime_ns
