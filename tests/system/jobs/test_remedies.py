"""Each remedy that `--explain` gives works: the job is run again with it, and that wait is gone."""
import re
import subprocess
import tempfile

import pytest
from harness import BIN, PYTHON
from harness.stale import HALT, run_ahead

# Each of these makes a change to the share first, which the call after it must wait for.
SCRATCH = "for n in 1 2 3; do : >result$n; mkdir {0}/scratch$n; rmdir {0}/scratch$n; done"


def explained(office, script, *flags):
    """The link is cut until the job can go no further, so whatever can wait does."""
    job = office.start(f"ls >/dev/null; {HALT}; {script}", "--explain", *flags, stdin=subprocess.PIPE)
    return run_ahead(office, job).finish()


def remedy(job, reason):
    found = re.search(rf"waited .* for {reason}\nahead: \((.*)\)\n", job.errors)
    assert found, job.errors
    return found[1]


@pytest.mark.parametrize("flags, folder", [(["--private-tmp"], "/tmp"), ([], "$TMPDIR")], ids=["--private-tmp", "$TMPDIR"])
def test_scratch_in_tmp(lab, flags, folder):
    office = lab.client("office")
    assert str(lab.scratch).startswith("/tmp/")
    said = remedy(explained(office, SCRATCH.format(lab.scratch)), "mkdir on local disk")
    assert f'"{lab.scratch}/scratch' in said and "pass --private-tmp, or keep it in $TMPDIR" in said
    assert "mkdir on local disk" not in explained(office, SCRATCH.format(folder), *flags).stats["waits"]


def test_a_local_file_elsewhere(lab):
    office = lab.client("office")
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        said = remedy(explained(office, f"cd {folder}; : >$OLDPWD/result; mkdir scratch"), "mkdir on local disk")
    assert f'"{folder}/scratch"; outsiders can see it: keep it on the share' in said
    assert "mkdir on local disk" not in explained(office, SCRATCH.format(".")).stats["waits"]


def test_a_sync_of_a_local_file(lab):
    office, script = lab.client("office"), ": >result$$; : >{0}/file; sync {0}/file"
    said = remedy(explained(office, script.format(lab.scratch / "cache"), "--private", str(lab.scratch / "cache")), "fsync")
    assert "keep the file on the share" in said and "--private-tmp" not in said
    assert "fsync" not in explained(office, script.format(".")).stats["waits"]


def test_output_between_changes(lab):
    office, script = lab.client("office"), "for n in $(seq 20); do echo $n; mkdir $$-$n; done"
    assert "--relay-output" in remedy(explained(office, script), "local effects before a change")
    assert "local effects before a change" not in explained(office, script, "--relay-output").stats["waits"]


def test_overwriting_between_lines_of_relayed_output(lab):
    office, script = lab.client("office"), "for n in $(seq 20); do echo $n; echo $n >result$n; done"
    office.run(script, "--relay-output")
    assert "remove old results first" in remedy(explained(office, script, "--relay-output"), "local effects before a change")
    assert "local effects before a change" not in explained(office, f"rm result*; {script}", "--relay-output").stats["waits"]


def test_waits_far_below_a_round_trip_are_left_out(lab):
    job = lab.client("office", "200ms").run("echo text >file; cat file", "--explain")
    assert job.stats["waits"]
    for reason, seconds in job.stats["waits"].items():
        assert (f" for {reason}\n" in job.errors) == (seconds >= 0.01), job.errors


def test_turns_for_files_in_tmp(lab):
    office, script = lab.client("office", "60ms"), "for n in $(seq 20); do echo $n >{}/file; mkdir $$-$n; done"
    (lab.scratch / "file").touch()
    assert "in /tmp, pass --private-tmp" in office.run(script.format(lab.scratch), "--explain").errors
    assert office.run(script.format("/tmp") + "; rm /tmp/file", "--private-tmp").stats["barriers"] == 0


def test_a_cold_cache(lab):
    lab.client("centre").plain("mkdir one two; for name in one two; do head -c 5M /dev/urandom >$name/file; done")
    office = lab.client("office", "20ms")
    assert "`ahead warm FOLDER`" in remedy(office.run("cksum one/file", "--explain"), "fetching \\w+")
    office.plain(f"{BIN}/ahead warm two")
    assert not [reason for reason in office.run("cksum two/file").stats["waits"] if "fetching" in reason]


def test_a_process_that_is_too_large_for_the_cap(lab):
    office, reason = lab.client("office"), "a process that cannot be checkpointed"
    script = f"""{PYTHON} -c 'import os, socket; memory = b"x" * 40_000_000
socket.socket().bind(("127.0.0.1", 0))  # which ends the checkpoint that it had while it was small
os.mkdir(str(os.getpid()))'"""
    said = remedy(explained(office, script, "--max-undo", "64MiB"), reason)
    assert re.search(r"its 4\d\.\d MiB of memory are too much for the cap: raise that with --max-undo", said), said
    assert reason not in explained(office, script, "--max-undo", "256MiB").stats["waits"]


def test_the_cap(lab):
    office, script = lab.client("office"), "head -c 40M /dev/urandom >large"
    assert "--max-undo" in remedy(explained(office, script, "--max-undo", "32MiB"), "the cap on unconfirmed state")
    assert "the cap on unconfirmed state" not in explained(office, script, "--max-undo", "1GiB").stats["waits"]


@pytest.mark.parametrize("step, cause", [("libc.mlock(bytes(2**21), 2**21)", "it has locked more than a megabyte of memory"),
                                         ("libc.prctl(4, 0)", "it has made itself not dumpable")], ids=["mlock", "prctl"])
def test_a_process_without_checkpoints_is_told_why(lab, step, cause):
    script = f"""{PYTHON} -c 'import ctypes, os; libc = ctypes.CDLL(None); assert {step} == 0; os.mkdir("made")'"""
    assert cause in remedy(lab.client("office", "20ms").run(script, "--explain"), "a process that cannot be checkpointed")


def test_the_forks_of_checkpoints_are_accounted_for(lab):
    errors = explained(lab.client("office"), "mkdir made").errors
    assert re.search(r"together they spent [\d.]+ m?s on the forks for [1-9]\d* checkpoint", errors), errors


def test_a_wait_that_has_no_remedy_is_given_none(lab):
    script = f""": >result; {PYTHON} -c 'import socket; socket.socket().bind(("127.0.0.1", 0))'"""
    assert "; no option avoids this" in remedy(explained(lab.client("office"), script), "a socket")
