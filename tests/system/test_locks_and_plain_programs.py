"""A job's lock on the share, and the plain programs that run under it."""
import subprocess

import pytest
from outsider_rig import python


@pytest.mark.parametrize("where", ["job", "mount"])
def test_a_lock_is_released_after_the_writes_of_a_plain_program_that_still_runs(lab, where):
    office, centre = lab.client("office", "200ms", mbit=40), lab.client("centre")
    centre.plain(": >data; : >lock")
    writer = python("""import os, time
data = os.open("data", os.O_WRONLY)
for _ in range(100): os.write(data, os.urandom(200_000))
print("written"), time.sleep(8)""")
    holder = (office.start if where == "job" else office.start_plain)(
        f"exec 9<lock; flock 9; echo ready; read -r _; exec 3< <(setpriv {writer}); read -r _ <&3; flock -u 9; wait $!",
        stdin=subprocess.PIPE)
    assert holder.read_line() == "ready\n", holder.errors
    successor = centre.start_plain("flock lock stat -c %s data")
    holder.tell()
    assert successor.finish().output == "20000000\n"


@pytest.mark.known_bug("tclient8", controls=["mount"])
@pytest.mark.parametrize("where", ["job", "mount"])
def test_a_flock_lasts_while_a_plain_programs_child_has_its_descriptor(lab, where):
    office, centre = lab.client("office"), lab.client("centre")
    end = lab.scratch / "end"
    script = f"exec 9>lock; flock 9; setpriv sh -c '(until [ -e {end} ]; do sleep 0.1; done) >/dev/null 2>&1 &'; echo started"
    holder = (office.start if where == "job" else office.start_plain)(script)
    assert holder.read_line() == "started\n", holder.errors
    found = centre.plain("flock -w 2 lock echo taken || echo busy").output
    end.touch()
    assert found == "busy\n"
