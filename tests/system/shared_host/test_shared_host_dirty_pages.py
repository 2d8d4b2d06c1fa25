"""Each user of a shared host has their stores and unsaved writes looked after, and not only root."""
import subprocess

import pytest
from harness import PYTHON, eventually, local
from harness.rigs import host as host_rig
from harness.rigs.host import ALICE, Login, needs_root
from harness.rigs.spool import restart
from harness.rigs.syncfs import needs_sync_barriers, on_either_kernel, pretend_old_kernel

centre = host_rig.centre
pytestmark = needs_root


def start(lab, host, text):
    (lab.scratch / "program.py").write_text(f"import mmap, os\n{text}")
    local("chmod a+rx . program.py", lab.scratch)
    return Login(host, ALICE).start(f"exec {PYTHON} -u {lab.scratch}/program.py", stdin=subprocess.PIPE)


@on_either_kernel
def test_whoever_finds_the_new_name_finds_a_users_stores(lab, centre, old_kernel):
    if old_kernel:
        pretend_old_kernel(lab)
    start(lab, lab.shared_host("host", "20ms"), """
os.ftruncate(file := os.open("new", os.O_RDWR | os.O_CREAT), 1 << 20)
pages = mmap.mmap(file, 0); pages[:] = b"x" * len(pages)
os.rename("new", "out"), print(), input()""").read_line()
    assert (centre.mount / "out").read_bytes().count(b"x") == 1 << 20


def test_a_users_mapping_shows_a_colleagues_change_unasked(lab, centre):
    centre.plain("printf old >file")
    user = start(lab, lab.shared_host("host"), """
pages = mmap.mmap(os.open("file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
print(pages[:])
while pages[:] != b"new": os.sched_yield()""")
    user.read_line(), centre.plain("printf new 1<>file"), user.finish()


@needs_sync_barriers
@pytest.mark.parametrize("ending", ["kill", "stop"])
def test_a_users_unsaved_writes_are_sent_before_their_first_call_after_a_restart(lab, centre, ending):
    host = lab.shared_host("host")
    user = start(lab, host, """
file = os.open("file", os.O_WRONLY | os.O_CREAT)
print(), input(), os.write(file, b"text"), os.write(file, b"!"), print(), input()""")
    user.read_line(), host.link("--cut"), user.tell(), user.read_line()
    restart(host, ending)
    assert eventually(lambda: Login(host, ALICE).plain("cat file", None).output).startswith("text")
