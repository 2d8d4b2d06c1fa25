"""Runs a Python program through a wrong guess, or a right one."""
import subprocess
import time

import pytest
from harness import PYTHON
from harness.rigs.file import script_file
from harness.stale import NEW, OLD, await_rest

PRELUDE = f"""import ctypes, os, resource, select, signal, socket, struct, subprocess, sys, threading, time
libc = ctypes.CDLL(None, use_errno=True)
def call(*words): return libc.syscall(*[ctypes.c_long(word) if isinstance(word, int) else word for word in words])
def pause(): print("ready", flush=True), sys.stdin.readline()
def is_fresh(): return open("header").read().strip() == "{NEW}"
def fork(work):
    if pid := os.fork(): return pid
    work(), sys.stdout.flush(), os._exit(0)
def wait(pid): return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
"""

GUESSES = pytest.mark.parametrize("guess", ["wrong", "control"])


def guessing_python(lab, text):
    return f"exec {PYTHON} {script_file(lab, PRELUDE + text)}"


def after_a_guess(lab, script, guess, *flags, setup=":", change=f"echo {NEW} >header", seconds=0, meanwhile=None):
    """The job goes on from its pause on a cut link, which heals once the job has been at rest, or after `seconds`.

    A colleague makes `change` during the cut, or for "control" before the job starts, so that its guesses are right."""
    office, centre = lab.client("office"), lab.client("centre")
    office.plain(f"echo {OLD} >header; {setup}")
    if guess == "control":
        centre.plain(change)
    office.run("ls -lR; find -type f -exec cat {} + >/dev/null")
    job = office.start(script, *flags, stdin=subprocess.PIPE)
    job.office, job.centre, job.expects_outage = office, centre, True
    assert job.read_line() == "ready\n", job.errors
    office.link("--cut")
    if guess != "control":
        centre.plain(change)
    job.tell()
    time.sleep(seconds) if seconds else await_rest(job)
    if meanwhile:
        meanwhile(job)
    office.link("--heal")
    return job.finish(None, timeout=40)
