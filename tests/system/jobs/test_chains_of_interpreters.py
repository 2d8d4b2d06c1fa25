"""Scripts whose interpreters are scripts."""
import errno
import os

import pytest


@pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["job", "control"])
def test_a_chain_of_five_scripts_starts(lab, flags):
    """P103, P104. Linux allows five, and gives ELOOP for six."""
    office = lab.client("office")
    office.plain(r"printf '#!/bin/sh\necho ran\n' >1; for i in 1 2 3 4 5; do printf '#!./%s\n' $i >$((i + 1)); done; chmod +x ?")
    job = office.run("./4; ./5; ./6", *flags, status=None)
    assert job.output == "ran\nran\n", job.errors
    assert os.strerror(errno.ELOOP) in job.errors
