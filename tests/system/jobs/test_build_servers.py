"""Gradle and Bazel leave a server behind, which does the work of later commands, in other jobs too."""
import os
import signal

import pytest
from harness import PYTHON, eventually
from harness.stale import Stale, proc_file, processes

SERVER = """
import os, socket, sys
workspace, address = os.getcwd(), sys.argv[1]
def ask():
    with socket.socket(socket.AF_UNIX) as peer:
        peer.connect(address)
        peer.send(sys.argv[2].encode())
        return peer.recv(99).decode()
if not os.path.exists(address):
    started, starting = os.pipe()
    if os.fork() == 0:
        os.setsid()
        for fd in range(3):
            os.dup2(os.open("/dev/null", os.O_RDWR), fd)
        os.chdir("/tmp"), os.chdir(workspace)  # as a JVM does for its counters
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(address), listener.listen(), os.close(starting)
        while True:
            with listener.accept()[0] as peer:
                name = peer.recv(99).decode()
                os.makedirs(name), os.chdir(name)
                with open("built", "w") as result:
                    result.write(open(workspace + "/source").read())
                peer.send(str(os.getpid()).encode())
    os.close(starting), os.read(started, 1)
pid = ask()
print(pid, os.path.relpath(os.readlink(f"/proc/{pid}/cwd")))
"""


@pytest.mark.parametrize("chaos", ["0", "30"])
def test_a_server_outlives_its_command_and_its_writes_are_saved_before_its_answer(lab, chaos):
    office, centre = lab.client("office", "10ms"), lab.client("centre")
    (lab.scratch / "build.py").write_text(SERVER)
    pids = set()
    try:
        for name, path in ("a", "a"), ("b", "a/b"):
            centre.plain(f"echo {name} >source")
            pid, folder = office.run(f"{PYTHON} {lab.scratch}/build.py {lab.scratch}/socket {name}", "--chaos", chaos,
                                     timeout=60).output.split()
            pids.add(int(pid))
            assert (centre.mount / path / "built").read_text() == f"{name}\n"
            assert folder == path
        assert len(pids) == 1
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
    eventually(lambda: not proc_file(pid, "cmdline"))


@pytest.mark.parametrize("is_local", [False, True], ids=["on the share", "on local disk"])
def test_a_server_that_was_rolled_back_as_it_started_shows_its_folder_at_its_pid(lab, is_local):
    """Bazel's client would restart it otherwise."""
    stale = Stale(lab, f"""{PYTHON} -uc 'import os, socket
os.setsid(), os.chdir("{lab.scratch if is_local else "."}"), print("ready"), input(), open(os.environ["PWD"] + "/header").read()
listener = socket.create_server(("127.0.0.1", 0)); print(os.getpid(), os.getcwd()), input()
os.mkdir("next"), os.chdir("next"), print(os.getpid(), os.getcwd()), input()'; true""")
    stale.office.link("--heal")
    for _ in range(2):
        pid, folder = stale.job.read_line().split()
        assert os.readlink(f"/proc/{pid}/cwd") == folder
        stale.job.tell()
    stale.heal()


def test_a_wrapper_that_adopts_orphans_does_not_wait_to_hear_that_there_are_none(lab):
    """Bazel runs each action under one."""
    stale = Stale(lab, f"""{PYTHON} -uc "import ctypes, os
ctypes.CDLL(None).prctl(36, 1), print('ready'), input(), open('calm').read()
os.fork() or os._exit(0)
try: os.wait(), os.wait()
except ChildProcessError: os.execvp('sleep', ['reached-the-end', '100'])" """)
    eventually(lambda: any("reached-the-end\0" in proc_file(pid, "cmdline") for pid in processes(stale.job)), seconds=20)
