"""A batch whose guesses have passed goes to the servers' disks, and a crash can cut its commit short."""
import os
import signal
import subprocess
from pathlib import Path

import pytest
from cluster_rig import ahead, await_spare, data, fresh_client, members
from harness import PYTHON, eventually, local
from harness.stale import await_rest
from replica_rig import within

# What it saves follows from what it has just read. It is too large to travel inside etcd.
# A read that travelled alone could be confirmed without etcd, so it comes after a small write.
SAVES = f"""exec {PYTHON} -uc 'import os, sys
result = os.open("result", os.O_WRONLY)
print()
for line in sys.stdin:
    os.pwrite(result, b"-", 0)
    os.pwrite(result, (open("source").read() + line).encode() * 20000, 0), os.fsync(result), print()'"""


def files_with(lab, token):
    return local(f"grep -rlF {token} " + " ".join(str(data(lab, number)) for number in (1, 2, 3)), status=None).output.split()


def has_stopped(pid):
    """Its other threads run on until one of them has taken the signal, and could finish the commit."""
    return all("State:\tT" in status.read_text() for status in Path(f"/proc/{pid}/task").glob("*/status"))


def crash_in_a_commit(lab, writer, office):
    """Returns a token that has reached a disk, while etcd has not heard of it."""
    etcds = [pid for number in (1, 2, 3) for pid in members(lab, number)]
    for turn in range(8):
        await_spare(lab.folder, 1)
        writer.tell("rehearsal\n"), writer.read_line()
        # With the link cut, a job cannot have its read confirmed before it writes.
        office.link("--cut"), writer.tell(f"-token{turn}\n"), await_rest(writer)
        for pid in etcds:
            os.kill(pid, signal.SIGSTOP)
        eventually(lambda: all(map(has_stopped, etcds)))
        office.link("--heal")
        if within(3, lambda: files_with(lab, f"monday-token{turn}")):
            office.link("--cut"), lab.server("all", "kill")
            return f"monday-token{turn}"
        for pid in etcds:  # the sequencer had noticed first
            os.kill(pid, signal.SIGCONT)
        writer.read_line()
    pytest.fail("no commit was cut short")


@pytest.mark.lab(servers=3, seconds=115, settings=["threads = 2"])
@pytest.mark.parametrize("way", ["waits", "runs ahead"])
def test_the_bytes_of_a_commit_that_was_cut_short_cannot_be_read_and_are_collected(lab, way):
    """A client that waits for every answer leaves the same bytes as a job that is then rolled back."""
    office = lab.client("office")
    office.plain("printf monday >source; : >result; chmod 666 source")
    writer = (office.start_plain if way == "waits" else office.start)(SAVES, stdin=subprocess.PIPE)
    writer.read_line()
    token = crash_in_a_commit(lab, writer, office)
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
