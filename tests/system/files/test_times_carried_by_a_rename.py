"""A job's late rename leaves alone the files that it does not publish."""
import subprocess
import time

import pytest
from harness import PYTHON, eventually
from harness.rigs.file import script_file
from harness.stale import await_rest

BUILD = """import os, sys
def write(name, text):
    file = os.open(name, os.O_CREAT | os.O_WRONLY, 0o644)
    os.write(file, text), os.close(file)
log = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY | os.O_APPEND)
os.write(log, b"begun"), os.listdir("."), open("source").read(), print("ready", flush=True), input()
write("draft", b"text")
write("object", open("source", "rb").read())
os.write(log, os.urandom(int(sys.argv[2])))
os.rename("draft", "report") if sys.argv[3] == "rename" else write("report", b"text")"""


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("words", ["log 3000000 rename", "logs/log 1 rename", "logs/log 1 write"],
                         ids=["slow_link", "paused_group", "control"])
def test_a_saved_object_stays_older_than_a_colleagues_edit_when_another_file_is_renamed(lab, words):
    """P1, P32: renaming `draft` carries a time for each file written since, so `object` is touched if Bob has looked at it.

    The write to the log only keeps the rename back until the object is saved, and Bob has edited its source."""
    lab.volume("create", "logs", group=2)
    ann, bob = lab.client("ann", "20ms", mbit=4), lab.client("bob")
    bob.plain(r"echo old >source; printf 'object: source\n\tcat source >object\n' >Makefile")
    job = ann.start(f"exec {PYTHON} {script_file(lab, BUILD)} {words}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    if "logs" in words:
        lab.server(2, "pause")
    ann.link("--cut"), job.tell(), time.sleep(0.5), await_rest(job), ann.link("--heal")
    eventually(lambda: bob.plain("cat object || :").output == "old\n")
    seen = bob.plain("date -r object +%s.%N; echo new >source").output
    lab.server(2, "resume"), job.finish()
    assert bob.plain("date -r object +%s.%N; make -s; cat object").output == seen + "new\n"
