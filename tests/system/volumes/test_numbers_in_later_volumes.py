"""Numbers for inodes and streams come from the root volume, and are used in all."""
import subprocess
import time

import pytest
from harness import BIN, eventually
from harness.rigs.ended_jobs import has_no_batches
from harness.stale import PAUSE


@pytest.mark.lab(servers=2, groups=2, seconds=600)
@pytest.mark.parametrize("is_down", [True, False], ids=["group_1_down", "control"])
def test_any_number_of_jobs_start_in_a_healthy_volume_while_group_1_is_down(lab, is_down):
    """P75: each job takes 16,384 of the 2**24 numbers of a lease for good, so about the 1,023rd waits for group 1."""
    lab.volume("create", "work", group=2)
    loop = lab.client("ann").start_plain(f"""echo; read
        for job in $(seq 1100); do timeout -s KILL 30 {BIN}/ahead run -- true || break; done
        echo $job""", cwd="work", stdin=subprocess.PIPE)
    loop.read_line()
    if is_down:
        lab.server(1, "kill")
    loop.tell()
    assert loop.finish(timeout=500).output == "1100\n"


@pytest.mark.lab(leases=False)  # so that the daemon has no other reason to send that volume a batch
@pytest.mark.parametrize("place", ["volume", "folder"], ids=["later_volume", "control"])
def test_a_restart_of_the_daemon_rolls_back_no_job_that_makes_its_first_file_in_a_volume(lab, place):
    """P5: the next daemon lacks the signature of the old lease, so the job must bring it to a volume that has not seen it."""
    lab.volume("create", "volume")
    ann = lab.client("ann", "20ms")
    ann.plain("mkdir folder; ls -lR"), ann.daemon("stop"), ann.daemon("start")
    job = ann.start(f"{PAUSE}; : >{place}/new", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    eventually(lambda: has_no_batches(ann))
    ann.link("--cut"), job.tell(), eventually(lambda: not has_no_batches(ann)), time.sleep(0.5)
    ann.daemon("kill"), lab.server(1, "kill")  # or the lab's link would still deliver the batch
    ann.link("--heal"), lab.server(1, "start"), ann.daemon("start")
    assert job.finish().stats["processes_rolled_back"] == 0
