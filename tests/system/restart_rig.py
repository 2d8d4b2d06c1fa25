"""For jobs that outlive their daemon."""
import subprocess

from file_rig import script_file
from harness import BIN, PYTHON, eventually
from test_ended_jobs import has_no_batches

LOST_STORES, LOST_SOCKET, IN_DOUBT = "stores to a mapped file", "a socket that was bound on the share", "it is not known whether"

PAUSING_PRELUDE = """import fcntl, mmap, os, socket, sqlite3, struct, subprocess, sys, time
def pause(): print("ready", flush=True), input()
"""


def pausing_python(lab, text):
    return f"exec {PYTHON} {script_file(lab, PAUSING_PRELUDE + text)}"


def start_ready(client, script, *flags):
    """Returns once the job has said "ready", and all that it has done is saved."""
    job = client.start(script, *flags, stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    eventually(lambda: has_no_batches(client))
    return job


def restart_daemon(client, ending):
    """Does nothing for "control"."""
    if ending != "control":
        client.daemon(ending), client.daemon("start")


def start_inheriting(lab, client, program, redirections):
    """The program must pause. The shell that opens its files is outside the job."""
    script = pausing_python(lab, program)
    job = client.start_plain(f"exec {BIN}/ahead run -- sh -c '{script}' {redirections}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    eventually(lambda: has_no_batches(client))
    return job


def assert_ended_for(job, reason):
    assert job.status == 125 and reason in job.errors, (job.status, job.errors)
