"""For jobs that outlive their daemon."""
import contextlib
import os
import subprocess
import time

from harness import BIN, PYTHON, eventually
from harness.rigs.ended_jobs import has_no_batches
from harness.rigs.file import script_file
from harness.rigs.guess import guessing_python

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


def after_a_restart(lab, ending, text):
    office = lab.client("office")
    office.plain("echo text >input")
    program = guessing_python(lab, 'import mmap; print("ready", flush=True), os.read(3, 1)\n' + text).removeprefix("exec ")
    job = office.start_plain(f"exec {BIN}/ahead run -- {program} 3<&0 <input", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    restart_daemon(office, ending), job.tell()
    return job.finish().output


def go_on(job, timeout=60):
    with contextlib.suppress(BrokenPipeError):
        os.write(job.process.stdin.fileno(), b"\n")
    return job.finish(None, timeout)


def finish_through_restart(lab, prelude, call, ending, status=0):
    """The call is waiting for the servers when the daemon ends. For "control" it does not end."""
    office = lab.client("office")
    job = start_ready(office, pausing_python(lab, f"{prelude}\npause()\n{call}"))
    office.link("--cut"), job.tell(), time.sleep(2)
    if ending != "control":
        office.daemon(ending)
    office.link("--heal")
    if ending != "control":
        office.daemon("start")
    return job.finish(status)
