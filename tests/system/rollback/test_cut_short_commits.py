"""A batch whose guesses have passed goes to the servers' disks, and a crash can cut its commit short."""
import subprocess

import pytest
from harness import PYTHON, eventually, local
from harness.faulty_disks import FaultyDisks
from harness.rigs.cluster import ahead, await_spare, data, fresh_client

# What it saves follows from what it has just read. It is too large to travel inside etcd.
# A job's read that travelled alone could be confirmed without etcd, so it comes after another such write.
# On the plain mount the read would wait for that.
SAVES = f"""exec {PYTHON} -uc 'import os, sys
result = os.open("result", os.O_WRONLY)
print()
for line in sys.stdin:
    if sys.argv[1] == "runs ahead": os.pwrite(result, os.urandom(300000), 0)
    os.pwrite(result, (open("source").read() + line).encode() * 25000, 0), os.fsync(result), print()'"""


def files_with(lab, token):
    return local(f"grep -rlF {token} " + " ".join(str(data(lab, number)) for number in (1, 2, 3)), status=None).output.split()


def crash_in_a_commit(lab, disks, writer, office):
    """Returns a token that is in a server's file, while etcd has not heard of it: it does so only once a majority has synced."""
    writer.tell("rehearsal\n"), writer.read_line()
    for number in 1, 2, 3:
        disks.hang(number, "/parcels/")
    writer.tell("-token\n")
    eventually(lambda: files_with(lab, "monday-token"))
    office.link("--cut"), lab.server("all", "kill")
    for number in 1, 2, 3:
        disks.heal(number)
    return "monday-token"


@pytest.mark.unsanitized
@pytest.mark.lab(servers=3, seconds=115, settings=["threads = 2"])
@pytest.mark.parametrize("way", ["waits", "runs ahead"])
def test_the_bytes_of_a_commit_that_was_cut_short_cannot_be_read_and_are_collected(lab, way):
    """A client that waits for every answer leaves the same bytes as a job that is then rolled back."""
    disks = FaultyDisks(lab)
    await_spare(lab.folder, 1)
    office = lab.client("office")
    office.plain("printf monday >source; : >result; chmod 666 source")
    writer = (office.start_plain if way == "waits" else office.start)(f"{SAVES} '{way}'", stdin=subprocess.PIPE)
    writer.read_line()
    token = crash_in_a_commit(lab, disks, writer, office)
    if way == "waits":
        office.daemon("kill")
    lab.server("all", "start")
    root = fresh_client(lab, user="0:0")
    root.plain("printf friday >source")
    if way == "runs ahead":
        office.link("--heal"), writer.read_line()
        assert root.plain("head -n 1 result").output == token.replace("monday", "friday") + "\n"
    # A store that shared the pack with the log lets go of it by itself, with no sweep.
    eventually(lambda: all("/cluster/parcels/" in path for path in files_with(lab, token)))

    root.plain(f"grep -rF {token} .", status=1)
    ahead("backup", lab.folder, lab.scratch / "backup"), ahead("fsck", lab.folder)
    local(f"grep -qF {token} backup", lab.scratch, status=1)

    def is_collected():
        root.plain("head -c 10M /dev/urandom >other-work")
        return not files_with(lab, token)

    eventually(is_collected)
