"""What one user of a shared host can make its daemon do through the socket."""
import os
import re
import resource
import shutil
from pathlib import Path

import pytest
from harness import PYTHON
from test_job_socket import host, local_protocol_version  # noqa: F401
from test_shared_host import ALICE, EVE, TEAM, Login

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")


def odd_job(host, arguments, *launcher):  # noqa: F811
    program = shutil.copy(Path(__file__).parent / "programs/odd_job.py", host.lab.scratch)
    script = f"cd /; {PYTHON} {program} {host.folder}/state {local_protocol_version()} {arguments}"
    return Login(host, EVE).start(script, *launcher).finish(timeout=100)


def eves_folder(host, group=EVE):  # noqa: F811
    place = host.lab.scratch / "place"
    place.mkdir()
    os.chown(place, EVE, group)
    return place


@pytest.mark.known_bug("guards5", controls=["control"])
@needs_root
@pytest.mark.parametrize("group", [pytest.param(TEAM, id="former_group"), pytest.param(EVE, id="control")])
def test_a_redo_log_changes_no_file_that_is_closed_to_its_user(host, group):  # noqa: F811
    """security.md: another user of a shared host cannot get at anybody else's files. Eve is not in the team, but owns a local
    folder of its group, as whoever has left a group does. She names it as a job's guarded $TMPDIR, with a redo log of her own
    making. The daemon then appends to a file of the team's that is elsewhere and closed to her. Replay
    (wire/local/redo_replay.cc) takes names with slashes and "..", and FileRightsOf::join_group_of gives its thread the folder's
    group unchecked. That thread's effective uid is still 0."""
    team = host.lab.scratch / "team"
    team.mkdir(0o770), (team / "plans").write_text("plans\n")
    for path, mode in ((team, 0o770), (team / "plans", 0o660)):
        os.chown(path, ALICE, TEAM), path.chmod(mode)
    assert "Permission denied" in Login(host, EVE).plain(f"echo eve | tee -a {team}/plans", status=1).errors
    odd_job(host, f"append_through_log {eves_folder(host, group)} {team}/plans")
    assert (team / "plans").read_text() == "plans\n"


def most_megabytes(host):  # noqa: F811
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{host.pid}/status").read_text())[1]) // 1024


@pytest.mark.known_bug("guards6", controls=["control"])
@needs_root
@pytest.mark.parametrize("megabytes", [pytest.param(64, id="sparse"), pytest.param(1, id="control")])
def test_a_redo_log_does_not_fill_the_daemons_memory(host, megabytes):  # noqa: F811
    """security.md, and shared-hosts.md: a user's jobs have 128 MiB of the daemon's memory. Recovery::read_frames reads and
    decodes a whole log of up to 1 GiB, and 17 zero bytes become a RedoChange of some 200. So a sparse file of 64 MiB, which
    takes one block of disk, costs about a gigabyte, and the largest that is allowed sixteen times as much."""
    Login(host, EVE).plain("ls")
    before = most_megabytes(host)
    odd_job(host, f"leave_sparse_log {eves_folder(host)} {megabytes}")
    assert most_megabytes(host) - before < 512


@pytest.mark.known_bug("guards7", controls=["control"])
@needs_root
@pytest.mark.parametrize("mode", [pytest.param(0o000, id="closed_place"), pytest.param(0o700, id="control")])
def test_jobs_that_have_ended_do_not_use_up_the_daemons_descriptors(host, mode):  # noqa: F811
    """security.md: no user stalls others; shared-hosts.md: a user may have 4,096 jobs. JobServer::end_stream tries for ever to
    recover an ended job's $TMPDIR, and such jobs count against no limit. Each has two descriptors of the daemon's (SeenPlace)
    if it ran in a mount namespace. So one user takes them all, and nobody can start a job, though she has none and has logged
    out."""
    resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (12000, 12000))  # far more than her 4,096 jobs need
    Login(host, ALICE).run("echo text >file")
    place = eves_folder(host)
    place.chmod(mode)
    print(odd_job(host, f"leave_dead_jobs {place}/below 6100", "unshare", "--user", "--map-current-user", "--mount").output)
    print(len(os.listdir(f"/proc/{host.pid}/fd")), "descriptors")
    assert Login(host, ALICE).start("cat file", "timeout", "-sKILL", "20", "ahead", "run", "--").finish().output == "text\n"
    assert len(os.listdir(f"/proc/{host.pid}/fd")) < 4096


@pytest.mark.known_bug("guards8", controls=["control"])
@needs_root
@pytest.mark.parametrize("flags", [pytest.param(1 << 20, id="unfinished"), pytest.param(0, id="control")])
def test_parts_of_long_writes_do_not_fill_the_daemons_memory(host, flags):  # noqa: F811
    """As guards6. JobServer::submit notes each file that a batch names in a part of a long write in Job::long_writes, which is
    not charged, and is cleared only while the job has no unfinished write. So after one such write every refused batch adds to
    it."""
    ino = Login(host, EVE).plain("touch file; stat -c %i file").output.strip()
    before = most_megabytes(host)
    odd_job(host, f"write_parts {ino} {flags}")
    assert most_megabytes(host) - before < 512


@pytest.mark.known_bug("guards9", controls=["control"])
@needs_root
@pytest.mark.parametrize("first", ["saved", pytest.param("none", id="control")])
def test_a_repeated_batch_does_not_fill_the_daemons_memory(host, first):  # noqa: F811
    """As guards6. JobServer::repeat_verdict passes on any steps under the id of a saved batch of the job's former stream. The
    servers say "passed" without running them, so their limit of 256 MiB to hash does not apply, and CacheFiller::keep_written
    then builds every block in memory: 64 KiB for each write of one byte. Here 200 KB take 1.2 GiB, and one message can ask for
    25 times that."""
    ino = Login(host, EVE).plain("touch file; stat -c %i file").output.strip()
    before = most_megabytes(host)
    odd_job(host, f"repeat_batch {eves_folder(host)} {ino} {first}")
    assert most_megabytes(host) - before < 512
