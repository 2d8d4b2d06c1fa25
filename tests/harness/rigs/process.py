"""What the tests of a job's processes share."""
import contextlib
import os
import subprocess
from pathlib import Path

from harness import PROGRAMS, PYTHON, Job, local
from harness.stale import NEW, Stale, await_rest

CASES = f"exec {PYTHON} -u {PROGRAMS}/process_cases.py"
FAULTLESS = f"exec {PYTHON} -u {PROGRAMS}/faultless_cases.py"
TRUTH = "child has the truth\n"


def rest_of(job):
    """Its lines from now on, sorted. Its input ends once its guesser has read the fresh value."""
    lines = []
    while TRUTH not in lines:
        lines.append(job.read_line())
        assert lines[-1], job.errors
    await_rest(job)
    return sorted(lines + job.finish(timeout=60).output.splitlines(True))


def check_a_wrong_guess(lab, case):
    """The program must print what it prints on local disk, where it reads the fresh value at once."""
    (lab.scratch / "header").write_text(NEW)
    control = lab.adopt(Job(f"{CASES} {case}", lab.scratch, stdin=subprocess.PIPE))
    assert control.read_line() == "ready\n", control.errors
    for _ in range(2):
        control.tell()
        await_rest(control)
    expected = rest_of(control)
    stale = Stale(lab, f"{CASES} {case}")
    stale.go_on()
    stale.office.link("--heal")
    assert rest_of(stale.job) == expected


def wrong_twice(lab, case, between):
    """The job has gone back once and printed `between`, and now rests on a second wrong guess."""
    stale = Stale(lab, f"{CASES} {case}")
    stale.office.link("--heal")
    assert stale.job.read_line() == between, stale.job.errors
    stale.office.link("--cut")
    stale.centre.plain("echo later-value >header")
    stale.go_on()
    return stale


def check_against_local_disk(lab, script):
    """With no fault and no wrong guess."""
    expected = local(script, lab.scratch, timeout=50, env={"TMPDIR": str(lab.scratch)}).output
    assert lab.client("client", "20ms").run(script, timeout=60).output == expected


def open_files(pid, name):
    """The status of each whose path has that in it. A supervisor opens and closes others all the time."""
    found = []
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if name in os.readlink(link):
                found.append(link.stat())
    return found


def compiled(lab, name):
    local(f"cc -O1 -pthread -o {name} {PROGRAMS}/process_{name}.c", lab.scratch)
    return lab.scratch / name


def preloaded(lab, source):
    """An environment in which programs have the functions of that C source in the place of libc's."""
    (lab.scratch / "preloaded.c").write_text(source)
    local("cc -shared -fPIC preloaded.c -o preloaded.so", lab.scratch)
    return {"LD_PRELOAD": str(lab.scratch / "preloaded.so")}
