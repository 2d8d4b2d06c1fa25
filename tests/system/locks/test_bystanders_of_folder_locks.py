"""What a flock on a folder of the plain mount does to those who should not meet it. Each control locks a file."""
import contextlib
import subprocess
import time

import pytest
from harness import eventually

folder_or_file = pytest.mark.parametrize("make", ["mkdir", "touch"], ids=["folder", "control"])


@folder_or_file
def test_a_waiter_for_a_colleagues_lock_holds_up_no_other_program(lab, make):
    """P53."""
    office, centre = lab.client("office"), lab.client("centre")
    office.plain(f"{make} lock")
    waiter = office.start_plain("exec 9<lock; echo; read; flock 9; echo; echo text >out", stdin=subprocess.PIPE)
    waiter.read_line()
    holder = centre.start_plain("flock lock -c 'ls; read x'", stdin=subprocess.PIPE)
    holder.read_line(), waiter.tell()
    time.sleep(2)
    bystander = office.start_plain("touch unrelated; ls")
    try:
        eventually(lambda: bystander.process.poll() is not None, 10)
    finally:
        holder.tell(), waiter.finish()


@pytest.mark.known_bug("cover7", controls=("control",))
@folder_or_file
def test_a_lock_is_free_for_a_colleague_once_its_holder_has_ended(lab, make):
    """P1, P42. The holder ends while its daemon is paused. That of a file's lock cannot, since its close waits.

    See journal/cannot-fix/cover7.md."""
    office, centre = lab.client("office", rtt="400ms"), lab.client("centre")
    centre.plain(f"{make} lock")
    turn = f"flock {office.mount}/lock -c 'touch {office.mount}/file; echo; read x'; flock -n lock true || echo busy"
    script = centre.start_plain(turn, stdin=subprocess.PIPE)
    script.read_line(), office.daemon("pause"), script.tell()
    with contextlib.suppress(subprocess.TimeoutExpired):
        script.process.wait(60 if make == "mkdir" else 1)
    office.daemon("resume")
    assert script.finish().output.strip() == ""
