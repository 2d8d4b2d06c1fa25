"""What one user of a shared host can make its daemon do through the socket."""
import os
import re
import resource
import subprocess
from pathlib import Path

import pytest
from harness import eventually, local
from harness.rigs import job_socket as job_socket_rig
from harness.rigs.host import ALICE, EVE, TEAM, Login
from harness.rigs.job_socket import eves_folder, odd_job, start_odd_job

host = job_socket_rig.host
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")


@needs_root
@pytest.mark.parametrize("group", [pytest.param(TEAM, id="former_group"), pytest.param(EVE, id="control")])
def test_a_redo_log_changes_no_file_that_is_closed_to_its_user(host, group):
    """Eve is not in the team, but owns a local folder of its group, as whoever has left a group does."""
    team = host.lab.scratch / "team"
    team.mkdir(0o770), (team / "plans").write_text("plans\n")
    for path, mode in ((team, 0o770), (team / "plans", 0o660)):
        os.chown(path, ALICE, TEAM), path.chmod(mode)
    assert "Permission denied" in Login(host, EVE).plain(f"echo eve | tee -a {team}/plans", status=1).errors
    odd_job(host, f"append_through_log {eves_folder(host, group)} {team}/plans")
    assert (team / "plans").read_text() == "plans\n"


def most_megabytes(host):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{host.pid}/status").read_text())[1]) // 1024


@needs_root
@pytest.mark.parametrize("megabytes", [pytest.param(64, id="sparse"), pytest.param(1, id="control")])
def test_a_redo_log_does_not_fill_the_daemons_memory(host, megabytes):
    """Decoded, 17 zero bytes of a sparse log become a change of some 200."""
    Login(host, EVE).plain("ls")
    before = most_megabytes(host)
    odd_job(host, f"leave_sparse_log {eves_folder(host)} {megabytes}")
    assert most_megabytes(host) - before < 512


@needs_root
@pytest.mark.parametrize("mode", [pytest.param(0o000, id="closed_place"), pytest.param(0o700, id="control")])
def test_jobs_that_have_ended_do_not_use_up_the_daemons_descriptors(host, mode):
    """A job that ran in a mount namespace has two descriptors of the daemon's until its $TMPDIR is recovered."""
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (12000, 12000))  # far more than her 4,096 jobs need
    Login(host, ALICE).run("echo text >file")
    place = eves_folder(host)
    place.chmod(mode)
    print(odd_job(host, f"leave_dead_jobs {place}/below 6100", "unshare", "--user", "--map-current-user", "--mount").output)
    print(len(os.listdir(f"/proc/{host.pid}/fd")), "descriptors")
    assert Login(host, ALICE).start("cat file", "timeout", "-sKILL", "20", "ahead", "run", "--").finish().output == "text\n"
    assert len(os.listdir(f"/proc/{host.pid}/fd")) < 4096


@needs_root
def test_a_job_that_has_ended_with_a_batch_unjudged_keeps_no_descriptor_of_its_namespace(host):
    ino = Login(host, EVE).plain("touch file; stat -c %i file").output.strip()
    job = start_odd_job(host, f"leave_unjudged_batch {eves_folder(host)}/below {ino}", "unshare", "--user",
                        "--map-current-user", "--mount", stdin=subprocess.PIPE)
    job.read_line()
    namespace = os.readlink(f"/proc/{job.process.pid}/ns/mnt")
    host.link("--cut"), job.tell(), job.finish()
    eventually(lambda: namespace not in local(f"readlink /proc/{host.pid}/fd/*", status=None).output)


@needs_root
def test_jobs_that_claim_an_earlier_daemon_cannot_leave_folders_to_recover_without_end(host):
    place = eves_folder(host)
    place.chmod(0)
    assert odd_job(host, f"leave_dead_jobs {place}/below 6100 1").output.startswith("refused after 51")


@needs_root
@pytest.mark.parametrize("flags", [pytest.param(1 << 20, id="unfinished"), pytest.param(0, id="control")])
def test_parts_of_long_writes_do_not_fill_the_daemons_memory(host, flags):
    """One write stays unfinished, while refused batches name ever more files."""
    ino = Login(host, EVE).plain("touch file; stat -c %i file").output.strip()
    before = most_megabytes(host)
    odd_job(host, f"write_parts {ino} {flags}")
    assert most_megabytes(host) - before < 512


@needs_root
@pytest.mark.parametrize("first", ["saved", pytest.param("none", id="control")])
def test_a_repeated_batch_does_not_fill_the_daemons_memory(host, first):
    """The servers pass any steps under the id of a saved batch, and each write of one byte here stands for a block of 64 KiB."""
    ino = Login(host, EVE).plain("touch file; stat -c %i file").output.strip()
    before = most_megabytes(host)
    odd_job(host, f"repeat_batch {eves_folder(host)} {ino} {first}")
    assert most_megabytes(host) - before < 512
