"""P42: `flock FOLDER ahead run -- COMMAND` on the plain mount."""
import subprocess
import time

import pytest
from harness.own_disks import needs_root
from harness.rigs.folder_locks import hold
from harness.rigs.host import ALICE, Login
from harness.rigs.restart import pausing_python
from harness.rigs.stream import AHEAD

ADD_ONE = "read n <count; echo $((n + 1)) >count"


def race(centre, ours, seconds=5):
    """A colleague locks the folder between our `open` and our `flock`, and adds 1 once we have had time to."""
    assert ours.read_line() == "ready\n", ours.errors
    theirs = hold(centre.start_plain, "flock lock")
    before = int((centre.mount / "count").read_text())
    ours.tell()
    deadline = time.monotonic() + seconds
    while ours.process.poll() is None and time.monotonic() < deadline:
        time.sleep(0.1)
    (centre.mount / "count").write_text(f"{before + 1}\n")
    theirs.tell(), theirs.finish(), ours.finish()
    return int((centre.mount / "count").read_text())


@pytest.mark.parametrize("options", [[], ["--wait"]], ids=["job", "control"])
def test_no_update_is_lost_by_a_job_that_starts_under_the_lock(lab, options):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock; echo 0 >count")
    command = ["ahead", "run", *options, "--", "/bin/sh", "-c", ADD_ONE]
    program = "lock = os.open('lock', os.O_RDONLY)\npause(), fcntl.flock(lock, fcntl.LOCK_EX), os.set_inheritable(lock, True)\n"
    ours = office.start_plain(pausing_python(lab, f"{program}os.execv('{AHEAD}', {command})"), stdin=subprocess.PIPE)
    assert race(centre, ours) == 2


@needs_root
def test_a_job_on_a_shared_host_waits_for_a_lock_that_only_its_parent_has_open(lab):
    centre = lab.client("centre", user="0:0")
    centre.plain("mkdir lock; echo 0 >count; chmod 666 count")
    program = f"""import fcntl, os, subprocess
lock = os.open("lock", os.O_RDONLY)
print("ready", flush=True), input(), fcntl.flock(lock, fcntl.LOCK_EX)
subprocess.run(["ahead", "run", "--", "/bin/sh", "-c", "{ADD_ONE}"], check=True)"""
    ours = Login(lab.shared_host("farm"), ALICE).start(f"exec python3 -I -c '{program}'", stdin=subprocess.PIPE)
    assert race(centre, ours) == 2


def test_a_caller_that_waits_for_the_lock_holds_up_neither_jobs_nor_the_daemons_stop(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    program = "lock = os.open('lock', os.O_RDONLY)\npause(), fcntl.flock(lock, fcntl.LOCK_EX)\n"
    program += f"print(subprocess.run(['{AHEAD}', 'run', '--', '/bin/mkdir', 'entered']).returncode != 0)"
    ours = office.start_plain(pausing_python(lab, program), stdin=subprocess.PIPE)
    assert ours.read_line() == "ready\n", ours.errors
    hold(centre.start_plain, "flock lock")
    ours.tell()
    assert office.run("sleep 1; ls").output == "lock\n"
    office.daemon("stop")
    assert ours.finish().output == "True\n"
    assert "stuck" not in lab.logs()["office"] and centre.plain("ls").output == "lock\n"


@pytest.mark.parametrize("options", [[], ["--wait"]], ids=["job", "control"])
def test_no_update_is_lost_by_a_job_that_is_running_when_its_caller_takes_the_lock(lab, options):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock; echo 0 >count")
    program = f"""lock = os.open('lock', os.O_RDONLY)
command = {[str(AHEAD), "run", *options, "--", "/bin/sh", "-c", f"echo; read go; {ADD_ONE}"]}
job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
job.stdout.readline(), pause(), fcntl.flock(lock, fcntl.LOCK_EX), job.communicate(b'go\\n')
sys.exit(job.returncode)"""
    ours = office.start_plain(pausing_python(lab, program), stdin=subprocess.PIPE)
    assert race(centre, ours) == 2
