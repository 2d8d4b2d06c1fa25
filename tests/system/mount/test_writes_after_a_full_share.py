"""A write that a full share has refused to its face loses nothing, so its descriptor stays usable."""
import subprocess

import pytest
from harness import eventually
from harness.own_disks import MIB, OwnDisks, await_refusal, needs_root
from harness.rigs.program import ASK, ask

pytestmark = needs_root


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("size", [pytest.param(3 * MIB, id="large"), pytest.param(1, id="control")])
def test_a_refused_write_can_be_made_again_once_there_is_room(lab, size):
    disks = OwnDisks(lab, {1: 400})
    ann = lab.client("ann")
    program = ann.start_plain(ASK, stdin=subprocess.PIPE)
    file = ask(program, 'os.open("log", os.O_WRONLY | os.O_CREAT)')
    write = f'os.write({file}, b"x" * {size})'
    disks.fill(1, leaving=90 * MIB), await_refusal(ann)
    assert ask(program, write) == "ENOSPC"
    (disks.path(1) / "filler").unlink()
    eventually(lambda: ann.plain("mkdir probe", status=None).status == 0)
    assert [ask(program, write), ask(program, f"os.close({file})")] == [str(size), "None"]
