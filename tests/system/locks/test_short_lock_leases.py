"""`lock_lease` may be as short as a second."""
import subprocess
import time

import pytest


def check_that_an_idle_holder_keeps_its_lock(lab):
    ann, bob = lab.client("ann"), lab.client("bob")
    holder = ann.start_plain("exec 3> lock; flock 3; echo ready; read; echo mine > result", stdin=subprocess.PIPE)
    assert holder.read_line() == "ready\n"
    time.sleep(8)
    bob.plain("flock -n lock true", status=1)
    holder.tell()
    holder.finish()


@pytest.mark.lab(settings=['lock_lease = "20s"'])
def test_an_idle_holder_that_is_connected_keeps_its_lock(lab):
    check_that_an_idle_holder_keeps_its_lock(lab)


@pytest.mark.lab(settings=['lock_lease = "1s"'])
def test_an_idle_holder_keeps_its_lock_under_the_shortest_lease(lab):
    check_that_an_idle_holder_keeps_its_lock(lab)
