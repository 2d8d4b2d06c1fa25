"""For Python programs on the plain mount, and their ends."""
import subprocess
import textwrap

from harness import PYTHON


def python(lab, source):
    """A command that becomes this program, so that a signal for the job's process reaches it."""
    path = lab.scratch / f"program{len(list(lab.scratch.glob('program*')))}.py"
    path.write_text("import ctypes, fcntl, mmap, os, signal, sys, threading, time\n" + textwrap.dedent(source))
    return f"exec {PYTHON} -u {path}"


def ends(job, seconds):
    try:
        job.process.wait(seconds)
        return True
    except subprocess.TimeoutExpired:
        return False
