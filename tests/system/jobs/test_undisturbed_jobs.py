"""What a job may count on when nobody disturbs it."""
import os
import subprocess

import pytest
from harness import eventually, local
from harness.controls import trigger
from harness.rigs.ended_jobs import has_no_batches
from harness.rigs.operator import ends_within
from harness.stale import await_rest


@pytest.mark.lab(leases=True)
@trigger("listed")
def test_looks_after_a_files_creation_do_not_roll_back_its_upload_over_a_narrow_link(lab, case):
    """P5: a wrong guess undoes nothing else.

    A job copies 7 MB from local disk over 4 Mbit/s, and a colleague keeps listing that folder. `cp` has seen the time of its new
    file, which is restamped if the colleague looks before the creation arrives. So the creation must not wait for the content."""
    colleague, me = lab.client("colleague"), lab.client("me", rtt="80ms", mbit=4)
    local("head -c 7000000 /dev/urandom >result", lab.scratch)
    job = me.start(f"cp {lab.scratch}/result uploaded-result", "--explain")
    eventually(lambda: me.wire_bytes()[0] > 100_000), me.link("--cut-up")  # far short of a batch of content
    eventually(lambda: lab.on_server_disk("uploaded-result"), 30)  # which is no look
    me.link("--heal")
    while not ends_within(job, 0.3):
        if case == "listed":
            assert os.listdir(colleague.mount) == ["uploaded-result"]
    assert job.finish().stats["rollbacks"] == 0, job.errors


@pytest.mark.known_bug("upload2", controls=["control"])
@trigger("listed")
def test_a_look_does_not_roll_back_the_copy_of_a_second_file_over_a_narrow_link(lab, case):
    """P5. The second file's creation waits for seconds behind the first one's content, and `cp` has seen its time."""
    colleague, me = lab.client("colleague"), lab.client("me", rtt="80ms", mbit=4)
    local("head -c 2000000 /dev/urandom >first; echo >second", lab.scratch)
    job = me.start(f"cp {lab.scratch}/first {lab.scratch}/second .", "--explain")
    eventually(lambda: me.wire_bytes()[0] > 500_000)
    if case == "listed":
        os.listdir(colleague.mount)
    assert job.finish().stats["rollbacks"] == 0, job.errors


@pytest.mark.lab(leases=True)
def test_an_upload_over_a_narrow_link_gets_through_while_a_colleague_keeps_looking(lab):
    """P5. It goes back once, and then guesses neither times nor dates until its backlog has gone."""
    colleague, me = lab.client("colleague"), lab.client("me", rtt="80ms", mbit=4)
    local("head -c 4000000 /dev/urandom >result", lab.scratch)
    job = me.start(f"cp {lab.scratch}/result result")
    while not ends_within(job, 0.3):
        colleague.plain("ls -l")
    assert job.finish().stats["rollbacks"] <= 1
    assert (colleague.mount / "result").read_bytes() == (lab.scratch / "result").read_bytes()


@pytest.mark.known_bug("known22", controls=["control"])
@pytest.mark.lab(servers=2, groups=2)
@trigger("a move", "a restart")
def test_a_job_that_is_alone_on_the_share_is_not_rolled_back_by_a_new_sequencer(lab, case):
    """P5. Nobody else reads or writes anything. A new sequencer takes everything to have been read, unless it is private to the
    job (was_read_by_predecessor_since() in server/sequencer/timestamps.cc). So a new file in a folder that was there before is
    restamped, with all that follows it, and whoever has seen its time goes back. `--explain` says that the job's own log "was
    changed"."""
    lab.volume("create", "chip", group=1)
    office = lab.client("office")
    office.run("mkdir chip/build; ls -lR")
    job = office.start("ls; echo ready; read; echo x >log; stat -c %y log", cwd="chip/build", stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), job.tell()
    eventually(lambda: not has_no_batches(office)), await_rest(job)
    if case == "a move":
        lab.volume("move", "chip", group=2)
    elif case == "a restart":
        lab.server(1, "stop"), lab.server(1, "start")
    office.link("--heal")
    assert job.finish().stats["processes_rolled_back"] == 0


@trigger("killed")
def test_tmpdir_stays_if_a_farm_job_may_have_inherited_it(lab, case):
    """P145. The job has written the folder's path to the share, and is then killed with its process group."""
    office = lab.client("office")
    for _ in range(1 if case == "control" else 12):  # a kill does not always cost the folder
        job = office.start("echo $TMPDIR >environment; echo ready; read", stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
        job.read_line()
        job.tell() if case == "control" else job.kill()
        job.finish(None)
        folder = office.plain("cat environment").output.strip()
        eventually(lambda: not os.path.exists(f"{folder.removesuffix('/job/tmp')}/redo"))  # it has been cleaned up
        office.plain("TMPDIR=$(cat environment) mktemp")
