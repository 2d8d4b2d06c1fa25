"""Promises in docs/ for which the audit found no other test."""
import subprocess

import pytest
from harness import BIN, PYTHON, local
from harness.stale import PAUSE, await_rest


@pytest.mark.lab(leases=True)
def test_the_mount_is_never_stale_for_a_caller_that_it_cannot_inspect(lab):
    office, centre = lab.client("office", "100ms"), lab.client("centre")
    centre.plain("mkdir -p d/e; : >d/e/f")
    job = office.start_plain(f"""{PYTHON} -uc 'import ctypes, os
PR_SET_DUMPABLE = 4
ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0)
while True: print(os.path.exists("d/e/f")); input()'""", stdin=subprocess.PIPE)
    for exists in (True, False, True, False):
        assert job.read_line() == f"{exists}\n"
        centre.plain("mv d gone" if exists else "mv gone d")
        job.tell()


@pytest.mark.parametrize("how", ["start", "start_plain"])
def test_large_appends_stay_in_one_piece(lab, how):
    clients = [lab.client(name, "10ms") for name in "ab"]
    jobs = [getattr(client, how)(f"""{PYTHON} -c 'import os
log = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
for _ in range(10): os.write(log, b"{client.name}" * 999_998 + b"\\n")
os.close(log)'""") for client in clients]
    for job in jobs:
        job.finish()
    lines = clients[0].plain("cat log").output.split()
    assert sorted((line[0], line.count(line[0])) for line in lines) == [("a", 999_998)] * 10 + [("b", 999_998)] * 10


def test_a_chmod_fails_the_guesses_that_relied_on_the_old_mode(lab):
    owner, other = lab.client("owner"), lab.client("other", user="1005:1005")
    owner.plain("echo secret >f; chmod 644 f")
    job = other.start(f"cat f >/dev/null; {PAUSE}; cat f", stdin=subprocess.PIPE)
    job.read_line()
    other.link("--cut")
    owner.plain("chmod 600 f")
    job.tell()
    await_rest(job)
    other.link("--heal")
    assert job.finish(1).output == "" and "Permission denied" in job.errors
    assert job.stats["wrong_guesses"] > 0


def test_a_folder_that_the_job_has_just_closed_bars_the_way(lab):
    lab.client("owner").plain("chmod 777 .")
    user = lab.client("user", "100ms", user="1005:1005")
    user.run("mkdir -p a/b; touch a/b/f")
    job = user.run(f"""{PYTHON} -c 'import os, threading
def look(): print(os.path.exists("a"), os.path.exists("a/b/f"))
for mode in 0o700, 0o600, 0o700:
    os.chmod("a", mode), look()
    thread = threading.Thread(target=look); thread.start(); thread.join()'""")
    assert job.output.split()[1::2] == ["True"] * 2 + ["False"] * 2 + ["True"] * 2
    assert job.stats["wrong_guesses"] == 0


def test_a_client_refuses_servers_that_come_back_with_another_share(lab):
    client = lab.client("client")
    client.plain("echo old >f")
    lab.server(1, "wipe")
    (lab.folder / "server-1/data/found").touch()
    lab.server(1, "start")
    lab.client("newcomer").plain("echo new >f")
    with pytest.raises(OSError):
        (client.mount / "f").write_text("mixed up")
    assert "another share" in local(f"{BIN}/ahead status {client.mount}", status=1).output
    client.daemon("kill")
    client.daemon("start")
    assert client.run("cat f").output == "new\n"
