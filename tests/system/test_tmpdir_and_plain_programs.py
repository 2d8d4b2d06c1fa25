"""A plain program that does not go to the job's $TMPDIR leaves it guarded: see wire/local/temp_folder.h."""
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from harness import BIN, eventually
from harness.stale import await_rest, supervisor_of

TRACER, SUDO = "strace -o /dev/null", "$PRIVILEGED"
TURNS = "for n in $(seq 20); do echo $n >$TMPDIR/n; cat $TMPDIR/n >n; done; rm $TMPDIR/n"
IS_GUARDED = "[ -p $TMPDIR/../../door ]"


@pytest.fixture
def env(lab):
    """$PRIVILEGED is a set-user-id env, whose libc takes $TMPDIR out of the environment as sudo's does."""
    (lab.scratch / "tmp").mkdir()
    os.chmod(shutil.copy("/usr/bin/env", lab.scratch), 0o4755)
    return {"TMPDIR": str(lab.scratch / "tmp"), "PRIVILEGED": str(lab.scratch / "env")}


def require_access_times(lab):
    if os.statvfs(lab.scratch).f_flag & os.ST_NOATIME:
        pytest.skip("needs a disk that keeps access times")


def start_ajar(lab, client, env, then):
    """The job is in a privileged program, which ends when it is given a line."""
    require_access_times(lab)
    job = client.start(f": >guess; echo early >$TMPDIR/early; echo $TMPDIR; {SUDO} sh -c 'echo; read x'; echo; read; {then}",
                       stdin=subprocess.PIPE, env=env)
    return job, Path(job.read_line().strip() + job.read_line().strip())


@pytest.mark.parametrize("chaos", ["0", "30"])
@pytest.mark.parametrize("program", [TRACER, SUDO], ids=["tracer", "privileged"])
def test_the_folder_is_guarded_after_a_plain_program(lab, env, program, chaos):
    require_access_times(lab)
    job = lab.client("client", "10ms").run(f""": >guess; echo kept >$TMPDIR/kept
        for _ in 1 2 3; do ({TURNS}) & {program} true & {program} true; wait; done
        until [[ $(ls -l ${{TMPDIR%/job/tmp}}/way 2>&1) != *hidden ]]; do :; done
        {IS_GUARDED}; cat $TMPDIR/kept n; rm $TMPDIR/kept""", "--chaos", chaos, env=env)
    assert job.output == "kept\n20\n"
    # The empty folder stays, since the program may have passed its path on. Nothing of the guard does.
    [place] = Path(env["TMPDIR"]).glob("ahead-??????")
    eventually(lambda: os.listdir(place) == ["job"] and os.listdir(place.parent) == [place.name])
    assert os.listdir(place / "job/tmp") == []


@pytest.mark.parametrize("program", [TRACER, SUDO], ids=["tracer", "privileged"])
def test_scratch_files_take_no_turns_after_a_plain_program(lab, env, program):
    require_access_times(lab)
    job = lab.client("client", "20ms").start(f"{program} true; echo $TMPDIR; read; mkdir -p $TMPDIR/d; {TURNS}; {IS_GUARDED}",
                                             stdin=subprocess.PIPE, env=env)
    way = Path(job.read_line().strip()).parent.with_name("way")
    eventually(lambda: not way.is_symlink() or os.readlink(way) != "hidden"), await_rest(job), job.tell()
    assert job.finish().stats["barriers"] == 0


@pytest.mark.parametrize("visit", ["T=$TMPDIR {} sh -c 'cat $T/file'", "{} cat $TMPDIR/file", "cd $TMPDIR; {} cat file",
                                   "{} cat <$TMPDIR/file"], ids=["by itself", "argument", "working folder", "descriptor"])
@pytest.mark.parametrize("program", [TRACER, SUDO], ids=["tracer", "privileged"])
def test_a_plain_program_that_goes_there_finds_the_files_and_opens_the_folder(lab, env, program, visit):
    job = lab.client("client", "100ms").run(
        f": >guess; echo text >$TMPDIR/file; {visit.format(program)}; while {IS_GUARDED}; do :; done", env=env)
    assert job.output == "text\n"


def test_one_who_came_while_the_folder_was_ajar_sees_no_flag_before_its_file(lab, env):
    client, other = lab.client("client"), lab.client("other")
    client.run(": >old; ls -l")
    job, temp = start_ajar(lab, client, env, "read _ <old || :; echo result >$TMPDIR/data; : >done; read")
    folder = os.open(temp, os.O_PATH)
    job.tell(), job.read_line(), await_rest(job)
    client.link("--cut-down"), job.tell(), await_rest(job)
    assert "done" not in os.listdir(other.mount) or os.stat("data", dir_fd=folder)
    os.close(folder), client.link("--heal"), eventually(lambda: not temp.parent.is_symlink()), job.tell(), job.finish()


def test_a_visitor_gets_no_error_while_the_folder_goes_from_ajar_to_open(lab, env):
    job, temp = start_ajar(lab, lab.client("client"), env, ":")
    while temp.parent.is_symlink():
        assert all(os.stat(f"{temp}/early").st_size for _ in range(1000))
    job.tell(), job.tell(), job.finish()


def test_a_job_that_is_killed_while_the_folder_is_ajar_leaves_an_ordinary_one(lab, env):
    job, temp = start_ajar(lab, lab.client("client"), env, ":")
    os.kill(supervisor_of(job), signal.SIGKILL), job.finish(None)
    place = temp.parent.parent
    eventually(lambda: not temp.parent.is_symlink() and os.access(place, os.R_OK) and os.listdir(place) == ["job"])
    assert (temp / "early").read_text() == "early\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")
def test_a_disk_without_access_times_has_the_folder_opened(lab, env):
    (lab.scratch / "script").write_text(f"{IS_GUARDED}; {SUDO} true; {IS_GUARDED} || echo open")
    job = lab.client("client").plain(f"""unshare -m bash -ec 'mount -t tmpfs -o noatime own $TMPDIR
        {BIN}/ahead run -- bash -e {lab.scratch}/script'""", env=env)
    assert job.output == "open\n"
