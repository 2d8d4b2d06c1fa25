"""O_APPEND belongs to an open file, and not to one of its descriptors."""
import pytest
from harness import BIN
from harness.rigs.outsider import python

CLEAR = "import fcntl, os; fcntl.fcntl(3, fcntl.F_SETFL, 0)"
WRITE = 'import os; os.lseek({0}, 0, os.SEEK_SET); os.write({0}, b"NEW")'
CASES = {
    "same_descriptor": python(f"{CLEAR}; {WRITE.format(3)}"),
    "duplicate": python(f"import os; copy = os.dup(3); {CLEAR}; {WRITE.format('copy')}"),
    "sibling": f"{python(CLEAR)}; {python(WRITE.format(3))}",
}


@pytest.mark.parametrize("case", CASES)
def test_a_write_to_an_inherited_file_goes_to_its_offset_once_appending_is_turned_off(lab, case):
    client = lab.client("client")
    for run in f"{BIN}/ahead run --wait --", f"{BIN}/ahead run --":
        done = client.plain(f'echo old text >file; {run} bash -ec "$SCRIPT" 3>>file; cat file', env={"SCRIPT": CASES[case]})
        assert done.output == "NEW text\n", run


SET = "import fcntl, os; fcntl.fcntl(3, fcntl.F_SETFL, fcntl.fcntl(3, fcntl.F_GETFL) | os.O_APPEND)"
MKDIR = 'os.mkdir("a")'
SHOW = "import fcntl, os; print(bool(fcntl.fcntl({0}, fcntl.F_GETFL) & os.O_APPEND))"


@pytest.mark.parametrize("script, expected", [
    (python(f"import os; copy = os.dup(3); {MKDIR}; {SET}; {SHOW.format('copy')}"), True),
    (f"mkdir a; {python(SET)}; {python(SHOW.format(3))}", True),
    (python(f"import os; {MKDIR}; {SET}; {CLEAR}; {SHOW.format(3)}"), False),
    (f"mkdir a; {python(SET)}; {python(CLEAR)}; {python(SHOW.format(3))}", False),
], ids=["duplicate", "sibling", "cleared", "cleared_by_a_sibling"])
def test_appending_that_was_turned_on_ahead_of_the_server_is_seen_and_can_be_turned_off(lab, script, expected):
    done = lab.client("client", rtt="200ms").plain(
        f'exec 3>"$LOG"; {BIN}/ahead run -- bash -ec "$SCRIPT"; {python(SHOW.format(3))}',
        env={"SCRIPT": script, "LOG": str(lab.scratch / "log")})
    assert done.output == f"{expected}\n" * 2
