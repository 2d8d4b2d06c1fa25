"""Nothing that one user sends to the socket of a shared host's daemon ends it, or fills its memory."""
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import PROGRAMS, PYTHON, eventually
from harness.rigs import job_socket as job_socket_rig
from harness.rigs.host import ALICE, EVE, Login
from harness.rigs.job_socket import local_protocol_version

host = job_socket_rig.host
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")


def random_job(host, arguments):
    program = shutil.copy(PROGRAMS / "random_job.py", host.lab.scratch)
    return Login(host, EVE).start(f"ulimit -n 2048; {PYTHON} {program} {host.folder}/state "
                                  f"{local_protocol_version()} {arguments}", stdin=subprocess.PIPE)


@pytest.mark.parametrize("seed", range(int(os.environ.get("AHEAD_SEEDS", 3))))
def test_random_messages_leave_the_daemon_serving(host, seed):
    Login(host, ALICE).plain("mkdir -m 700 home; echo text >home/file")
    inodes = Login(host, EVE).plain("mkdir own own/1; seq 99999 >own/2; cat own/2 >/dev/null; stat -c %i . home own own/*").output
    random_job(host, f"{seed} {' '.join(inodes.split())}").finish()
    assert Login(host, ALICE).run("cat home/file").output == "text\n"
    assert Login(host, EVE).run("echo more >more; cat more").output == "more\n"


def most_megabytes(host):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{host.pid}/status").read_text())[1]) // 1024


def test_a_job_that_probes_a_volume_which_cannot_exist_is_refused(host):
    """Each would get a link of its own, which dials the servers for ever."""
    assert random_job(host, "volume").finish().output == "True False\n"


def test_asking_for_thousands_of_volumes_that_do_not_exist_takes_few_of_the_daemons_descriptors(host):
    def descriptors():
        return len(os.listdir(f"/proc/{host.pid}/fd"))

    eve = random_job(host, "volumes")
    assert eve.read_line() == "sent\n", eve.errors
    eventually(lambda: descriptors() > 200)
    assert Login(host, ALICE).run("echo text >file; cat file").output == "text\n"
    assert descriptors() < 600
    eve.tell(), eve.finish()


@pytest.mark.parametrize("flood", ["halves", "statuses", "wants", "batches", "wishes", "outdated"])
def test_many_sockets_of_one_user_share_one_budget(host, flood):
    Login(host, EVE).plain("ls")
    before, eve = most_megabytes(host), random_job(host, flood)
    assert eve.read_line() == "connected\n", eve.errors
    host.link("--cut")
    eve.tell()
    assert eve.read_line() == "sent\n", eve.errors
    assert most_megabytes(host) - before < 512
    host.link("--heal")
    assert Login(host, ALICE).run("echo text >file; cat file").output == "text\n"
    eve.finish()
    assert Login(host, EVE).run("cat file").output == "text\n"


def test_only_a_job_of_this_release_is_given_the_daemons_memory(host):
    """One of another release would read the cache and the leases by another layout."""
    program = shutil.copy(PROGRAMS / "bad_job.py", host.lab.scratch)
    given = [Login(host, EVE).plain(f"{PYTHON} {program} {host.folder}/state hello {version} </dev/null", status=status).output
             for version, status in ((local_protocol_version(), 0), (101 * 7 + 3, 1))]
    assert ["descriptor" in output for output in given] == [True, False]


def test_a_users_subordinate_uids_cannot_start_clients_without_end(host):
    """Those who have a client keep it, and an account of the machine's still gets one."""
    Login(host, ALICE).plain("ls")
    answers = subprocess.run(f"for uid in $(seq 200000 200079); do setpriv --reuid=$uid --regid=$uid --clear-groups ls {host.mount}; done",
                             shell=True, capture_output=True, text=True)
    assert len(os.listdir(host.folder / "state/users")) == 1 + 64, answers.stderr
    Login(host, ALICE).plain("ls"), Login(host, 65534).plain("ls")


@pytest.mark.lab(leases=True, seconds=900)
def test_a_long_job_shares_its_number_as_a_reader_with_no_later_one(lab):
    """A job's changes are ordered behind every read under a lease but its own, which it knows by a number of 16 bits."""
    client = lab.client("client")
    script = f"{PYTHON} {PROGRAMS}/random_job.py {client.folder}/state {local_protocol_version()} readers"
    first, second, again = map(int, client.plain(script, timeout=800).output.split())
    assert second == first + 1
    assert again == second
