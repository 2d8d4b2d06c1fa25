"""While group 1 is down, work on the mount in a volume of group 2 goes on, also by its whole path (P75)."""
import subprocess

import pytest
from harness import PYTHON, eventually
from harness.outage import is_in_trouble

pytestmark = pytest.mark.lab(servers=2, groups=2)

# Each line of input is a statement.
WORKER = f"""cd /; exec {PYTHON} -c 'import os, sys
for line in sys.stdin: exec(line), print("done", flush=True)'"""


def worker_on(client):
    worker = client.start_plain(WORKER, stdin=subprocess.PIPE)

    def begin(statement):
        worker.tell(f"far = '{client.mount}/far'; {statement}\n")
        return worker
    return begin


def test_a_change_that_waited_out_a_failover_of_its_own_group_does_not_stop_the_next(lab):
    lab.volume("create", "far", group=2)
    client = lab.client("client")
    begin = worker_on(client)
    assert begin("os.mkdir(far + '/w'); os.mkdir(far + '/w/first')").read_line() == "done\n"
    lab.server("all", "kill")
    worker = begin("os.mkdir(far + '/w/second')")
    eventually(lambda: is_in_trouble(client))
    (lab.folder / "server-2/data/vouch").touch()
    lab.server(2, "start")
    assert worker.read_line() == "done\n"
    begin("os.mkdir(far + '/w/third')").finish(timeout=30)


def test_a_look_at_a_volumes_root_that_a_colleague_has_changed_goes_on(lab):
    lab.volume("create", "far", group=2)
    client, colleague = lab.client("client"), worker_on(lab.client("colleague"))
    begin = worker_on(client)
    for one in colleague, begin:
        assert one("os.listdir(far); os.stat(far)").read_line() == "done\n"
    lab.server(1, "kill")
    client.link("--cut-down")  # so that the change stream brings no news
    assert colleague("os.mkdir(far + '/new')").read_line() == "done\n"
    worker = begin("assert os.stat(far).st_nlink == 3")
    eventually(lambda: is_in_trouble(client))
    client.link("--heal")
    worker.finish(timeout=30)
