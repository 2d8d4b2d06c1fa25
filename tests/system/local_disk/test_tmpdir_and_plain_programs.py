"""A plain program that does not go to the job's $TMPDIR leaves it guarded: see wire/local/temp_folder.h."""
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import eventually
from harness.stale import await_rest

TRACER, SUDO = "strace -o /dev/null", "$PRIVILEGED"
TURNS = "for n in $(seq 20); do echo $n >$TMPDIR/n; cat $TMPDIR/n >n; done; rm $TMPDIR/n"
IS_GUARDED = "[ -p $TMPDIR/../../door ]"


@pytest.fixture
def env(lab):
    """$PRIVILEGED is a set-user-id env, whose libc takes $TMPDIR out of the environment as sudo's does."""
    (lab.scratch / "tmp").mkdir()
    os.chmod(shutil.copy("/usr/bin/env", lab.scratch), 0o4755)
    return {"TMPDIR": str(lab.scratch / "tmp"), "PRIVILEGED": str(lab.scratch / "env")}


@pytest.mark.parametrize("chaos", ["0", "30"])
@pytest.mark.parametrize("program", [TRACER, SUDO], ids=["tracer", "privileged"])
def test_the_folder_is_guarded_after_a_plain_program(lab, env, program, chaos):
    job = lab.client("client", "10ms").run(f""": >guess; echo kept >$TMPDIR/kept
        for _ in 1 2 3; do ({TURNS}) & {program} true & {program} true; wait; done
        {IS_GUARDED}; cat $TMPDIR/kept n; rm $TMPDIR/kept""", "--chaos", chaos, env=env)
    assert job.output == "kept\n20\n"
    # The empty folder stays, since the program may have passed its path on. Nothing of the guard does.
    [place] = Path(env["TMPDIR"]).glob("ahead-??????")
    eventually(lambda: os.listdir(place) == ["job"] and os.listdir(place.parent) == [place.name])
    assert os.listdir(place / "job/tmp") == []


@pytest.mark.parametrize("program", [TRACER, SUDO], ids=["tracer", "privileged"])
def test_scratch_files_take_no_turns_after_a_plain_program(lab, env, program):
    job = lab.client("client", "20ms").start(f"{program} true; echo $TMPDIR; read; mkdir -p $TMPDIR/d; {TURNS}; {IS_GUARDED}",
                                             stdin=subprocess.PIPE, env=env)
    job.read_line(), await_rest(job), job.tell()
    assert job.finish().stats["barriers"] == 0


@pytest.mark.parametrize("visit", ["T=$TMPDIR {} sh -c 'cat $T/file'", "{} cat $TMPDIR/file", "cd $TMPDIR; {} cat file",
                                   "{} cat <$TMPDIR/file"], ids=["by itself", "argument", "working folder", "descriptor"])
@pytest.mark.parametrize("program", [TRACER, SUDO], ids=["tracer", "privileged"])
def test_a_plain_program_that_goes_there_finds_the_files_and_opens_the_folder(lab, env, program, visit):
    job = lab.client("client", "100ms").run(
        f": >guess; echo text >$TMPDIR/file; {visit.format(program)}; while {IS_GUARDED}; do :; done", env=env)
    assert job.output == "text\n"


def test_a_privileged_program_is_never_shown_the_hidden_path(lab, env):
    output = lab.client("client", "20ms").run(
        f""": >guess; echo $TMPDIR; T=$TMPDIR {SUDO} sh -c 'realpath $T; cd $T; pwd -P'""", env=env).output
    assert len(output.splitlines()) == 3 and len(set(output.splitlines())) == 1


def test_the_job_and_outsiders_agree_on_change_times_once_the_folder_is_open(lab, env):
    output = lab.client("client", "200ms").run(""": >guess; cd $TMPDIR; echo text >file; stat file >/dev/null
        setpriv stat -c %z file; stat -c %z file""", env=env).output
    assert len(output.splitlines()) == 2 and len(set(output.splitlines())) == 1
