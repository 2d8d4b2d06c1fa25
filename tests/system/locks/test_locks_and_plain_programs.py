"""A job's lock on the share, and the plain programs that run under it."""
import subprocess

import pytest
from harness.rigs.outsider import python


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


@pytest.mark.parametrize("lock, flags", [("lock", ()), ("lock", ("--chaos", "0.3")), (".", ())], ids=["file", "chaos", "folder"])
def test_such_a_flock_outlasts_the_command_and_ends_with_its_last_close(lab, lock, flags):
    office, end = lab.client("office", "10ms"), lab.scratch / "end"
    daemon = f"(until [ -e {end} ]; do sleep 0.1; done; exec 9<&-; until [ ! -e {end} ]; do sleep 0.1; done) >/dev/null 2>&1 &"
    try:
        office.run(f": >lock; (exec 9<{lock}; flock 9; setpriv sh -c '{daemon}'); for n in 1 2 3; do ls; flock -n {lock} true && exit 1; done; :", *flags)
        office.plain(f"flock -n {lock} true", status=1)
    finally:
        end.touch()
    office.plain(f"flock -w 60 {lock} rm {end}")


def test_a_flock_is_free_as_soon_as_its_plain_program_has_ended(lab):
    lab.client("office", "10ms").run("for n in $(seq 20); do flock -n lock setpriv true; flock -nF lock setpriv true; done")


@pytest.mark.parametrize("where", ["job", "mount"])
def test_a_plain_program_can_release_the_flock_that_it_inherits(lab, where):
    office = lab.client("office")
    (office.run if where == "job" else office.plain)("exec 9>lock; flock 9; setpriv flock -u 9; flock -n lock true")
