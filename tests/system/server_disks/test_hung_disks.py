"""One server's disk hangs and stays so, while that server goes on answering."""
import subprocess
import time

import pytest
from harness import BIN, PROGRAMS, local
from harness.faulty_disks import FaultyDisks
from harness.rigs.cluster import roles


@pytest.mark.lab(servers=3, settings=["spread_above = 0"])
def test_a_follower_whose_disk_hangs_holds_no_reader_up(lab):
    """It goes on sending changes, so it is not silent."""
    ann = lab.client("ann")
    ann.plain("mkdir -p a/b/c/d; head -c 8M /dev/urandom > a/b/c/d/netlist; touch heartbeat")
    shim = lab.scratch / "hung_reads.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, PROGRAMS / "hung_reads.c"], check=True)
    for server in 1, 2, 3:
        (lab.folder / f"server-{server}/environment").write_text(f"LD_PRELOAD={shim}\nHUNG={lab.scratch}/hung-{server}\n")
    lab.server("all", "stop")
    lab.server("all", "start")
    readers = [lab.client(f"reader{number}") for number in range(8)]  # each picks one of the two followers
    ann.start_plain("while touch heartbeat; do sleep 0.05; done")
    time.sleep(2)

    (lab.scratch / f"hung-{roles(lab)[1]}").touch()
    for job in [reader.start_plain("md5sum a/b/c/d/netlist") for reader in readers]:
        job.finish(timeout=30)


@pytest.mark.lab(servers=3, settings=['lock_lease = "35s"'], seconds=150)
def test_a_dead_clients_lock_lapses_while_the_volumes_usual_sequencer_has_a_hung_disk(lab):
    lab.volume("create", "chip")
    disks = FaultyDisks(lab)
    ann, bob = lab.client("ann"), lab.client("bob")
    holder = ann.start_plain("exec 3> chip/lock; flock 3; echo ready; read", stdin=subprocess.PIPE)
    assert holder.read_line() == "ready\n"
    usual = lab.leader("chip")
    disks.hang(usual)
    ann.link("--cut")
    bob.plain("flock chip/lock true", timeout=90)


@pytest.mark.lab(servers=6, groups=2)
def test_a_volume_moves_while_one_server_of_its_new_group_has_a_hung_disk(lab):
    lab.volume("create", "chip", group=1)
    disks = FaultyDisks(lab)
    lab.client("ann").plain("echo one > chip/file")
    disks.hang(5)
    local(f"{BIN}/ahead volume move {lab.folder} chip --group 2", timeout=45)
