"""For programs that speak to a daemon's socket as a job would."""
import os
import re
import shutil

import pytest
from harness import PROGRAMS, PYTHON, ROOT
from harness.rigs.host import EVE, Login


@pytest.fixture
def host(lab):
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    return lab.shared_host("farm")


def local_protocol_version():
    """As an expression for the shell."""
    newest = re.search(r"kNewestVersion = (\d+)", (ROOT / "src/wire/protocol/version.h").read_text())[1]
    version = re.search(r"kLocalProtocolVersion = (.*);", (ROOT / "src/wire/protocol/local.h").read_text())[1]
    return f"$(({version.replace('kNewestVersion', newest)}))"


def start_odd_job(host, arguments, *launcher, **options):
    program = shutil.copy(PROGRAMS / "odd_job.py", host.lab.scratch)
    script = f"cd /; {PYTHON} {program} {host.folder}/state {local_protocol_version()} {arguments}"
    return Login(host, EVE).start(script, *launcher, **options)


def odd_job(host, arguments, *launcher):
    return start_odd_job(host, arguments, *launcher).finish(timeout=100)


def eves_folder(host, group=EVE):
    place = host.lab.scratch / "place"
    place.mkdir()
    os.chown(place, EVE, group)
    return place
