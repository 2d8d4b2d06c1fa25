"""Folders that are opened or closed while a job works in them or below."""
import subprocess

import pytest
from harness import PYTHON


@pytest.mark.parametrize("mode, script, output", [("000", "cat closed/file", "text\n"), ("300", "ls closed", "file\nsub\n"),
                                                  ("000", "touch closed/new", ""), ("000", "cat closed/sub/file", "text\n")],
                         ids=["read", "list", "create", "below"])
def test_a_job_may_use_the_folder_that_it_has_just_opened(lab, mode, script, output):
    lab.client("root").plain("chmod 777 .")
    lab.client("desk", user="1001:1001").plain(f"mkdir -p closed/sub; echo text | tee closed/file >closed/sub/file; chmod {mode} closed")
    office = lab.client("office", rtt="200ms", user="1001:1001")  # its cache is cold
    assert office.run(f"chmod 700 closed; {script}").output == output


@pytest.mark.parametrize("script", [
    "cd top/sub; chmod 600 ..; /bin/pwd -P", "cd top/sub; chmod 0 ..; /bin/pwd -P", "cd link; chmod 600 .; /bin/pwd -P",
    "cd top/sub; mkdir a b; chmod 600 ..; mv a b/; ls b", "exec 3<top/sub; mkdir a; chmod 600 top; mv a /proc/self/fd/3/; ls /proc/self/fd/3/"],
    ids=["getcwd below", "getcwd below an unlisted one", "getcwd by a link", "rename below", "rename into"])
def test_a_job_finds_its_way_up_through_a_closed_folder_of_its_own(lab, script):
    lab.client("root").plain("chmod 777 .")
    office = lab.client("office", rtt="10ms", user="1001:1001")
    office.plain("mkdir -p top/sub; ln -s top/sub link")
    assert office.run(script, timeout=60).output == (f"{office.mount}/top/sub\n" if "pwd" in script else "a\n")


def test_a_job_knows_its_working_folder_once_a_colleague_has_closed_that(lab):
    owner, office = lab.client("owner"), lab.client("office", rtt="10ms", user="1001:1001")
    owner.plain("mkdir -p top/sub; ln -s top/sub link")
    job = office.start("cd link; echo entered; read; /bin/pwd -P", stdin=subprocess.PIPE)
    assert job.read_line() == "entered\n"
    owner.plain("chmod 700 top/sub")
    job.tell()
    assert job.finish(timeout=60).output == f"{office.mount}/top/sub\n"


LOOKER = r'''
import errno, os, time
seen, end = set(), time.monotonic() + 10
calls = {"stat": lambda: os.stat("top/sub/file"), "open": lambda: os.close(os.open("top/sub/file", os.O_RDONLY)),
         "opendir": lambda: os.close(os.open("top/sub", os.O_DIRECTORY)), "mkdir": lambda: os.mkdir("top/sub/new"), "rmdir": lambda: os.rmdir("top/sub/new")}
while time.monotonic() < end:
    for name, call in calls.items():
        try:
            call()
        except OSError as error:
            if error.errno not in (errno.EACCES, errno.EEXIST) and (name, error.errno) != ("rmdir", errno.ENOENT):
                seen.add(f"{name}:{errno.errorcode[error.errno]}")
        time.sleep(0.005)
print(*sorted(seen))
'''


@pytest.mark.parametrize("how", ["run", "plain"])
@pytest.mark.lab(leases=True)
def test_a_folder_that_is_being_closed_gives_eacces_or_the_file(lab, how):
    owner, office = lab.client("owner"), lab.client("office", rtt="20ms", user="1001:1001")
    owner.plain("mkdir -p top/sub; chmod 777 top/sub; touch top/sub/file")
    (lab.scratch / "looker.py").write_text(LOOKER)
    owner.start_plain("while :; do chmod 700 top; sleep 0.04; chmod 755 top; sleep 0.06; done")
    assert getattr(office, how)(f"{PYTHON} {lab.scratch}/looker.py").output.split() == []
