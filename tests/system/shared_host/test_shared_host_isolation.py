"""What one user of a shared host cannot do to another, or to the daemon."""
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from harness import PROGRAMS, PYTHON
from harness.rigs.host import ALICE, EVE, Login, session
from harness.rigs.job_socket import local_protocol_version

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")


@pytest.fixture
def host(lab):
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    return lab.shared_host("farm")


def places(lab, host):
    """A folder on local disk that is open to all, as the control, and the share."""
    (lab.scratch / "local").mkdir()
    (lab.scratch / "local").chmod(0o1777)
    return [lab.scratch / "local", host.mount]


def python(code):
    return f"{PYTHON} -uc '{code}'"


def test_a_private_socket_is_closed_to_other_users_of_a_host(lab, host):
    """Alice listens on a socket of mode 0600, as ssh's ControlMaster and tmux do. The kernel asks the daemon nothing when Eve
    connects."""
    connected = []
    for place in places(lab, host):
        alice = Login(host, ALICE).start(f"cd {place}; umask 177; " + python(
            'import socket; s = socket.socket(socket.AF_UNIX); s.bind("control"); s.listen(); print(); input()'), stdin=subprocess.PIPE)
        alice.read_line()
        eve = Login(host, EVE).plain(f"cd {place}; stat -c %a control; " + python(
            'import socket; socket.socket(socket.AF_UNIX).connect("control")'), status=None)
        assert eve.output == "600\n"
        connected.append(eve.status == 0)
    assert connected == [False, False]


def test_a_private_fifo_is_closed_to_other_users_of_a_host(lab, host):
    """The kernel asks the daemon nothing when Eve opens Alice's FIFO of mode 0600."""
    stolen = []
    for place in places(lab, host):
        alice = Login(host, ALICE).start(f"cd {place}; mkfifo -m 600 pipe; exec 3<>pipe; echo password >&3; echo; read -r _", stdin=subprocess.PIPE)
        alice.read_line()
        stolen.append(Login(host, EVE).plain(f"timeout 5 head -1 {place}/pipe", status=None).output)
    assert stolen == ["", ""]


def test_inotify_tells_no_names_in_a_closed_folder(lab, host):
    """A watch needs the right to read the folder, which the kernel leaves to the mount."""
    heard = []
    for place in places(lab, host):
        Login(host, ALICE).plain(f"mkdir -m 700 {place}/home")
        eve = Login(host, EVE).start(f"cd {place}; " + python("""import ctypes, os
libc = ctypes.CDLL(None)
watcher = libc.inotify_init1(os.O_NONBLOCK)
libc.inotify_add_watch(watcher, b"home", 0xfff)
print(); input()
try: print(os.read(watcher, 65536))
except BlockingIOError: pass"""), stdin=subprocess.PIPE)
        eve.read_line()
        Login(host, ALICE).plain(f"echo text >{place}/home/takeover-of-acme")
        eve.tell()
        heard.append("takeover-of-acme" in eve.finish().output)
    assert heard == [False, False]


MAPPER = """import mmap, os
view = mmap.mmap(os.open("project/notes", os.O_RDWR), 0)
reader = os.open("project/notes", os.O_RDONLY)
print(view[:6].decode())
while line := input(): print(eval(line))"""


def shut_out_eve_who_has_a_mapping(lab, host):
    Login(host, ALICE).plain("mkdir -m 755 project; printf public >project/notes; chmod 666 project/notes")
    eve = Login(host, EVE).start(python(MAPPER), stdin=subprocess.PIPE)
    assert eve.read_line() == "public\n"
    Login(host, ALICE).plain("chmod 700 project")
    Login(host, EVE).plain("cat project/notes", status=1)
    return eve


def test_a_user_who_is_shut_out_reads_nothing_new_by_a_system_call(lab, host):
    """Her old mapping goes on showing the pages that others on the host have read, as on a local disk."""
    eve = shut_out_eve_who_has_a_mapping(lab, host)
    Login(host, ALICE).plain("printf secret | dd of=project/notes conv=notrunc status=none; cat project/notes")
    eve.tell("os.pread(reader, 6, 0)\n")
    assert "Stale file handle" in eve.finish(1).errors


def test_a_user_who_is_shut_out_saves_nothing_by_herself(lab, host):
    eve = shut_out_eve_who_has_a_mapping(lab, host)
    eve.tell("view.write(b'forged'), view.flush()\n")
    assert "OSError" in eve.finish(None).errors
    assert Login(host, ALICE).plain("cat project/notes").output == "public"


@pytest.mark.parametrize("shutting", ["chmod 700 project", "chmod 644 project/notes"])
def test_the_refused_stores_of_a_user_who_is_shut_out_do_not_stay_before_a_reader(host, shutting):
    """The kernel keeps a page that could not be saved, and nobody opens the file again, which would drop it."""
    Login(host, ALICE).plain("mkdir -m 755 project; printf public >project/notes; chmod 666 project/notes")
    alice, eve = session(host, ALICE), session(host, EVE)
    eve("(view := mmap.mmap(os.open('project/notes', os.O_RDWR), 0))[:]")
    assert alice("os.pread(file := os.open('project/notes', 0), 6, 0)") == "b'public'"
    Login(host, ALICE).plain(shutting)
    assert eve("view.write(b'forged'), view.flush()") in ("EACCES", "ESTALE")
    assert alice("os.pread(file, 6, 0)") == "b'public'"


@pytest.mark.parametrize("shutting", ["chmod 700 project", "chmod 644 project/notes"])
def test_a_user_who_is_shut_out_does_not_keep_anothers_stores_from_being_saved(lab, host, shutting):
    """The kernel writes an inode's dirty pages back through the file that mapped it last, which is Eve's."""
    Login(host, ALICE).plain("mkdir -m 755 project; printf public >project/notes; chmod 666 project/notes")
    alice = Login(host, ALICE).start(python(MAPPER), stdin=subprocess.PIPE)
    assert alice.read_line() == Login(host, EVE).start(python(MAPPER), stdin=subprocess.PIPE).read_line() == "public\n"
    Login(host, ALICE).plain(shutting)
    alice.tell("view.write(b'stored'), view.flush()\n")
    assert alice.read_line() == "(6, None)\n"
    assert lab.client("reader", user="0:0").plain("cat project/notes").output == "stored"


def misbehave(lab, host, what):
    program = shutil.copy(PROGRAMS / "bad_job.py", lab.scratch)
    eve = Login(host, EVE).start(f"{PYTHON} {program} {host.folder}/state {what} {local_protocol_version()}", stdin=subprocess.PIPE)
    assert eve.read_line() == "sent\n", eve.errors
    time.sleep(3)


def test_one_users_job_cannot_stop_the_daemon_of_a_host(lab, host):
    """A name of nearly 32 MiB in a Want would be passed on in a message that is too large to send."""
    Login(host, ALICE).plain("echo text >file")
    misbehave(lab, host, "long-name")
    assert Login(host, ALICE).plain("cat file", status=None).output == "text\n"


def test_one_users_job_cannot_fill_the_memory_of_a_hosts_daemon(lab, host):
    """Eve asks 5 KB of questions whose answers repeat her long command, and reads none of them."""
    def most_megabytes():
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{host.pid}/status").read_text())[1]) // 1024
    Login(host, EVE).plain("ls")
    before = most_megabytes()
    misbehave(lab, host, "unread")
    assert most_megabytes() - before < 256
