"""For jobs that run ahead behind a cut link."""
import subprocess
import time

from harness import PYTHON
from harness.stale import await_rest

MAKEFILE = r"printf 'S ?= source\nO ?= object\n$(O): $(S)\n\tcp $(S) $(O)\n' >Makefile"

PROJECT = f"{MAKEFILE}; echo old >source; echo older >object; touch -d '1 hour ago' object; touch lock"


def python_program(lab, text, *arguments):
    (lab.scratch / "program.py").write_text(text)
    return " ".join([PYTHON, str(lab.scratch / "program.py"), *map(str, arguments)])


def behind_a_cut_link(office, script, *flags, **options):
    """Returns the job once it has done all that it can without the server."""
    job = office.start(f"echo ready; read; {script}", *flags, stdin=subprocess.PIPE, **options)
    job.expects_outage = True
    job.read_line(), office.link("--cut"), job.tell()
    time.sleep(0.8), await_rest(job)
    return job
