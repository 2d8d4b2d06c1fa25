"""A `link` that races with a colleague's removal of its source comes either before that, or fails."""
import contextlib
import itertools
import os
import shlex
import subprocess
import time

import pytest
from harness import PYTHON, Job

TAKER = """import itertools, os, time
for number in itertools.count():
    try: os.link("offer", f"taken/{number}")
    except FileNotFoundError: time.sleep(0.005)
    if os.path.exists("done"): break"""


@pytest.fixture
def files():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.mark.parametrize("where", ["local disk", "plain", "job"])
def test_a_file_that_has_lost_its_last_name_gets_no_other(lab, files, where):
    """P1, P38. An offer is withdrawn and found not to have been taken. On Linux nobody can take it after that."""
    near, far = lab.client("near"), lab.client("far", "20ms")
    top = lab.scratch if where == "local disk" else near.mount
    (top / "taken").mkdir()
    start = {"local disk": lambda script: lab.adopt(Job(script, top)), "plain": far.start_plain, "job": far.start}[where]
    taker = start(f"{PYTHON} -c {shlex.quote(TAKER)}")

    def taken():
        return {entry.inode() for entry in os.scandir(top / "taken")}

    withdrawn, deadline = set(), time.monotonic() + (3 if where == "local disk" else 30)
    for pause in itertools.cycle([0.005, 0.02, 0.05, 0.1]):
        # It stays open, so that local disk does not use its number again.
        offer = os.fstat(files.enter_context(open(top / "offer", "x")).fileno()).st_ino
        time.sleep(pause)
        (top / "offer").unlink()
        withdrawn |= {offer} - (now := taken())
        if withdrawn & now or time.monotonic() > deadline:
            break
    (top / "done").touch(), taker.finish()
    assert not withdrawn & taken()


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("where", ["plain", "job"])
def test_an_open_file_that_a_colleague_has_removed_cannot_be_linked(lab, where):
    """P1. The news of the removal is still on its way."""
    near, far = lab.client("near"), lab.client("far")
    (near.mount / "offer").touch()
    start = far.start if where == "job" else far.start_plain
    taker = start("exec 3<offer; echo; read; ln -L /proc/self/fd/3 taken", stdin=subprocess.PIPE)
    taker.read_line(), far.link("--rtt", "1s")
    (near.mount / "offer").unlink(), taker.tell()
    assert "No such file" in taker.finish(status=None).errors


REPLACER = """import os, time
while not os.path.exists("done"):
    open("next", "w").close(), os.rename("next", "offer"), time.sleep(0.002)"""
LINKER = """import os, sys
try: os.link("offer", "first")
except FileNotFoundError: assert sys.argv[1] == "later"
for number in range(20): os.link("offer", f"taken{number}")"""


@pytest.mark.parametrize("way", ["plain", "run"])
@pytest.mark.parametrize("which", [pytest.param("every", marks=pytest.mark.known_bug("link2", race=True)), "later"])
def test_a_name_that_keeps_getting_a_new_file_can_always_be_linked(lab, way, which):
    """P1. The file that a look-up has found has always gone by the time that the link arrives.

    A client's first such link can get ENOENT, from its look-up: the kernel sends no LINK."""
    near, far = lab.client("near"), lab.client("far", "20ms")
    (near.mount / "offer").touch()
    replacer = near.start_plain(f"{PYTHON} -c {shlex.quote(REPLACER)}")
    getattr(far, way)(f"{PYTHON} -c {shlex.quote(LINKER)} {which}")
    (near.mount / "done").touch(), replacer.finish()
    assert len(list(near.mount.glob("taken*"))) == 20


@pytest.mark.lab(leases=False)
def test_a_file_that_was_made_without_a_name_gets_one_but_not_again_once_it_has_lost_it(lab):
    near, far = lab.client("near"), lab.client("far")
    program = """import os
file, here = os.open(".", os.O_TMPFILE | os.O_WRONLY), os.open(".", os.O_PATH)
os.fchmod(file, 0o640)
for name in "first", "second": os.link(f"/proc/self/fd/{file}", name, dst_dir_fd=here), print(flush=True), input()"""
    maker = far.start_plain(f"{PYTHON} -c {shlex.quote(program)}", stdin=subprocess.PIPE)
    maker.read_line(), far.link("--rtt", "1s")
    (near.mount / "first").unlink(), maker.tell("\n\n")
    assert "FileNotFoundError" in maker.finish(1).errors and os.listdir(near.mount) == []
