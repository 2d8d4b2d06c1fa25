"""A `link` that races with a colleague's removal of its source comes either before that, or fails."""
import contextlib
import itertools
import os
import shlex
import subprocess
import time

import pytest
from harness import PYTHON, Job
from harness.own_disks import needs_root
from harness.rigs.host import ALICE, Login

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
os.umask(0)
while not os.path.exists("done"):
    open("next", "w").close(), os.rename("next", "offer"), time.sleep(0.002)"""
LINKER = """import os, time
end = time.monotonic() + 2
for number in range(10000):
    os.link("offer", f"taken{number}")
    if number >= 19 and time.monotonic() > end: break
print(number + 1)"""
COUNTER = """import os, time
end = time.monotonic() + 2
while time.monotonic() < end: assert os.stat("offer").st_nlink == 1"""
ways = pytest.mark.parametrize("way", ["plain", "run", pytest.param("shared host", marks=needs_root)])
round_trips = pytest.mark.parametrize("rtt", ["0ms", "20ms"])


def beside_a_replacer(lab, way, rtt, program):
    near = lab.client("near")
    near.plain("chmod 777 .; umask 0; touch offer")
    far = Login(lab.shared_host("far", rtt), ALICE) if way == "shared host" else lab.client("far", rtt)
    replacer = near.start_plain(f"{PYTHON} -c {shlex.quote(REPLACER)}")
    output = (far.run if way == "run" else far.plain)(f"{PYTHON} -c {shlex.quote(program)}").output
    (near.mount / "done").touch(), replacer.finish()
    return near, output


@ways
@round_trips
def test_a_name_that_keeps_getting_a_new_file_can_always_be_linked(lab, way, rtt):
    """P1. The file that a look-up has found has often gone by the time that the link arrives."""
    near, count = beside_a_replacer(lab, way, rtt, LINKER)
    assert len(list(near.mount.glob("taken*"))) == int(count)


@ways
@round_trips
def test_a_name_that_keeps_getting_a_new_file_always_shows_a_link(lab, way, rtt):
    beside_a_replacer(lab, way, rtt, COUNTER)


@pytest.mark.parametrize("way", ["plain", "run"])
def test_an_open_file_shows_no_links_once_it_has_lost_its_name(lab, way):
    program = """import os
file = os.open("offer", os.O_CREAT)
os.stat("offer"), os.unlink("offer")
print(os.fstat(file).st_nlink, os.stat(f"/proc/self/fd/{file}").st_nlink)"""
    assert getattr(lab.client("near"), way)(f"{PYTHON} -c {shlex.quote(program)}").output == "0 0\n"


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
