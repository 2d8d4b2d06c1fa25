"""What a job keeps when it rejoins a new daemon."""
import os
import subprocess
import time

import pytest
from harness import BIN, eventually
from harness.controls import trigger
from harness.rigs import rights as rights_rig
from harness.rigs.cut_link import PROJECT, python_program
from harness.rigs.ended_jobs import has_no_batches
from harness.rigs.file import script_file
from harness.rigs.restart import pausing_python, restart_daemon, start_ready
from harness.rigs.rights import UNLISTED_OR_NOT
from harness.rigs.shell import start_shell
from harness.stale import await_rest

root = rights_rig.root
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="gives files away")


@pytest.mark.parametrize("ending", ["stop", "kill", "control"])
def test_one_write_stays_in_one_piece_across_a_restart(lab, ending):
    """P33, P186."""
    size = 24 << 20
    office, centre = lab.client("office", "20ms", mbit=40), lab.client("centre")
    centre.plain(": >log")
    job = start_ready(
        office,
        pausing_python(
            lab,
            f"""log, record = os.open("log", os.O_WRONLY | os.O_APPEND), os.urandom({size // 2}).hex().encode()
pause(), print(os.write(log, record)), os.fsync(log)""",
        ),
    )
    job.tell()
    eventually(lambda: (centre.mount / "log").stat().st_size > 0)
    colleague = centre.start_plain("printf Z >>log")
    time.sleep(0.3)
    assert colleague.process.poll() is None, "it should wait for the rest of the write"
    restart_daemon(office, ending), colleague.finish(), job.finish(None)
    assert job.status != 0 or int(job.output) == (centre.mount / "log").read_bytes().index(b"Z")


@pytest.mark.parametrize(
    "case, ending",
    [("folder", "kill"), ("removed file", "kill"), ("folder", "control"), ("removed file", "control")],
    ids=["folder", "removed file", "control", "control of a removed file"],
)
def test_a_job_keeps_its_working_folder_and_open_files_when_its_daemon_is_killed(lab, case, ending):
    """P52, P186: the servers want a handle below a folder of mode 0711, and for a file that a colleague has removed."""
    centre = lab.client("centre", user="0:0")
    centre.plain("mkdir -p home/me; chmod 711 home; echo one >home/me/file; chown -R 1000 home/me; seq 100000 >library")
    office = lab.client("office", user="1000:1000")
    if case == "folder":
        job = start_ready(office, "cd home/me; : >object; echo ready; read; echo 100000 >>file; tail -1 file")
    else:
        job = start_ready(office, "exec 3<library; read _ <&3; echo ready; read; tail -1 <&3")
        centre.plain("rm library")
    restart_daemon(office, ending), job.tell()
    assert job.finish().output == "100000\n"


@pytest.mark.parametrize("case", ["waits", "was refused", "has unlocked", "control"])
def test_a_job_that_holds_no_lock_outlasts_a_restart(lab, case):
    """P186: it may be waiting for one, have been refused one, or have given its own up."""
    office, centre = lab.client("office"), lab.client("centre")
    holder = centre.start_plain("exec 3>>lock; flock 3; echo held; read", stdin=subprocess.PIPE)
    holder.read_line()
    job = start_ready(
        office,
        {
            "waits": "echo ready; flock lock echo done",
            "was refused": "exec 3>>lock; flock -n 3 || echo ready; read; echo done",
            "has unlocked": "flock -n lock true || :; exec 3>>other; flock 3; flock -u 3; echo ready; read; echo done",
            "control": "exec 3>>other; flock 3; flock -u 3; echo ready; read; echo done",
        }[case],
    )
    time.sleep(1), restart_daemon(office, "stop")
    holder.tell(), holder.finish()
    if job.process.poll() is None:
        job.tell()
    assert job.finish().output == "done\n"


@pytest.mark.lab(leases=False, settings=['lock_lease = "2s"'])
@pytest.mark.parametrize("guess", ["wrong", "control"])
def test_a_holder_that_a_rollback_has_brought_back_does_not_outlast_its_lock(lab, guess):
    """P12, P42, P186: two workers share a `flock`. One ends on a wrong guess, and then the other ends."""
    office, centre, go = lab.client("office"), lab.client("centre"), lab.scratch / "go"
    centre.plain(f"echo {'idle' if guess == 'wrong' else 'work'} >todo; echo 0 >counter; : >lock")
    office.run("cat todo counter lock")
    job = start_ready(
        office,
        f"""exec 8<&0; flock lock bash -c '
        (read _ <&8; read what <todo; [[ $what == work ]] || exit
         read n <counter; echo holding; read _ <&8; echo $((n + 1)) >counter) &
        (until [[ -e {go} ]]; do sleep 0.05; done) &'
        echo ready; sleep 10""",
    )
    office.link("--cut"), centre.plain("echo work >todo")
    job.tell(), time.sleep(0.3), go.touch(), time.sleep(0.4), office.link("--heal")
    assert job.read_line() == "holding\n"
    eventually(lambda: has_no_batches(office))
    centre.plain("flock -n lock true", status=1)
    restart_daemon(office, "stop")
    centre.plain("flock lock bash -c 'read n <counter; echo $((n + 100)) >counter'")
    if job.process.poll() is None:
        job.tell()
    job.finish(None)
    assert (job.status, centre.plain("cat counter").output) == (125, "100\n")


@pytest.mark.lab(leases=False, settings=['lock_lease = "1s"'])
@pytest.mark.parametrize("fault", ["restart", "cut", "control"])
def test_a_job_that_is_ended_for_a_lost_lock_leaves_no_child_to_write_without_it(lab, fault):
    """P43, P130, P189: a script takes a lock and runs a plain program, whose child does the work."""
    office, centre, go, done = lab.client("office"), lab.client("centre"), lab.scratch / "go", lab.scratch / "done"
    centre.plain("echo 0 >counter; : >lock")
    work = script_file(
        lab,
        f"""(read n <counter; echo ready; exec &>/dev/null
        for _ in $(seq 400); do [[ -e {go} ]] || sleep 0.05; done; echo $((n + 1)) >{office.mount}/counter; : >{done}); :""",
        "work.sh",
    )
    job = start_ready(office, "exec 8<&0; (read <&8; : >other) & " + pausing_python(lab, f"""lock = open("lock", "w")
fcntl.flock(lock, fcntl.LOCK_EX), subprocess.run(["setpriv", "bash", "{work}"])"""))
    restart_daemon(office, "stop") if fault == "restart" else office.link("--cut")
    centre.plain("flock lock bash -c 'read n <counter; echo $((n + 100)) >counter'")
    office.link("--heal")
    if fault == "cut":
        job.tell()  # with its next batch it hears that the lock is lost
    if fault != "control":
        assert "locks" in job.finish(125).errors
    go.touch()
    deadline = time.monotonic() + 5
    eventually(lambda: done.exists() or time.monotonic() > deadline)
    assert centre.plain("cat counter").output == "100\n"


@pytest.mark.parametrize("ending", ["stop", "control"])
def test_a_job_uses_a_socket_in_tmpdir_while_its_daemon_is_down(lab, ending):
    """P186, P146. `bind` gives ELOOP. The job's other calls there need no daemon.

    The runtime leaves the address of `bind` and `connect` to the kernel as it is, so that goes through the daemon's gate."""
    office = lab.client("office")
    job = start_ready(
        office,
        pausing_python(
            lab,
            """path, server = os.environ["TMPDIR"] + "/socket", socket.socket(socket.AF_UNIX)
pause(), server.bind(path), server.listen(), socket.socket(socket.AF_UNIX).connect(path), print("connected")""",
        ),
    )
    if ending != "control":
        office.daemon(ending)
    job.tell(), time.sleep(1)
    if ending != "control":
        office.daemon("start")
    assert job.finish().output == "connected\n"


@pytest.mark.parametrize("case", ["a restart", "control"])
def test_an_edit_stays_newer_than_its_restamped_object_through_a_restart(lab, case):
    """P1, P10, P32: the server is restarted between the object's batch and the edit's."""
    office, centre = lab.client("office", "20ms", mbit=8), lab.client("centre")
    centre.plain(f"{PROJECT}; rm source"), office.run("ls -l; cat * >/dev/null")
    upload = python_program(lab, "import os; os.write(os.open('large', os.O_WRONLY), os.urandom(3_000_000))")
    job = office.start(f"""echo old >source; : >large; echo ready; read
        read text <source; echo $text >object; sleep 0.1; {upload}; sleep 0.1; echo new >source""", stdin=subprocess.PIPE)
    job.expects_outage = True
    job.read_line(), office.link("--cut"), job.tell(), time.sleep(1), await_rest(job)
    centre.plain("ls -l object"), office.link("--heal")
    eventually(lambda: (centre.mount / "object").read_text() == "old\n")
    if case != "control":
        lab.server("all", "kill"), lab.server("all", "start")
    job.finish()
    assert centre.plain("make -s; cat object").output == "new\n"


@needs_root
@UNLISTED_OR_NOT
def test_a_job_below_a_folder_of_mode_711_outlasts_a_killed_daemon(lab, root, mode):
    """P186, P89, P16. Homes lie in a folder of mode 0711. The daemon is killed and started again while a job works in its
    user's own home. Its open files and its working folder then give ESTALE.

    Below such a folder the servers want signed handles. The only ones are in the daemon's index, which is saved after 10 s of
    idleness or every 10 minutes. The job still maps the old index, with every handle, but rejoin() passes none on and looks no
    name up again."""
    root.plain(f"mkdir -m {mode} home; mkdir home/ann; chown 1001:1001 home/ann")
    ann = lab.client("ann", user="1001:1001", rtt="10ms")
    job = ann.start("""cd home/ann; mkdir work; cd work; exec 3>log; echo one >&3; echo ready; read
                       echo two >&3; echo three >new; cat log new""", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    eventually(lambda: has_no_batches(ann))
    ann.daemon("kill"), ann.daemon("start"), job.tell()
    assert job.finish(timeout=60).output == "one\ntwo\nthree\n"


def kill_and_restart(client):
    client.daemon("kill"), client.daemon("start")


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("earlier", ["flock 9; flock -u 9", "true"], ids=["released", "control"])
def test_a_shell_kills_only_the_holders_of_a_lost_lock(lab, earlier):
    """P16, P89, P186: homes lie in such a folder."""
    office = lab.client("office")
    terminal = start_shell(office)
    terminal.type(f"sh -c 'exec 9>>other; {earlier}; echo has $((6 * 9)); exec sleep 600' & idle=$!\n", "has 54")
    terminal.type("flock file sh -c 'echo has $((6 * 7)); sleep 600' &\n", "has 42")
    office.plain("flock -n other true")
    kill_and_restart(office)
    terminal.type("wait $!; echo status $?\n", "status 137")
    terminal.type("sleep 1; kill $idle; wait $idle; echo ended by $(($? - 128)), $((6 * 8))\n", ", 48\r\n")
    assert "ended by 15" in terminal.transcript, terminal.transcript[-500:]


@pytest.mark.parametrize("launcher", ["setpriv", "env"], ids=["plain", "control"])
def test_a_plain_program_that_never_used_the_share_does_not_fail_its_job(lab, launcher):
    """P13, P186: `ahead run` returns the command's status once its writes are saved, and a job outlasts a restart of its
    daemon."""
    office = lab.client("office")
    job = office.start(
        f"echo saved >file; cd /; {launcher} sh -c 'echo ready; read line'; cat $OLDPWD/file", stdin=subprocess.PIPE
    )
    assert job.read_line() == "ready\n"
    kill_and_restart(office), job.tell()
    assert job.finish().output == "saved\n"


@pytest.mark.parametrize("opening, status", [("3<file", 0), ("3>>file", 125)])
def test_only_a_plain_program_that_may_write_to_the_dead_mount_fails_its_job(lab, opening, status):
    office = lab.client("office")
    job = start_ready(office, f"touch file; setpriv sh -c '(exec {opening}; echo ready; read line; true); true'")
    kill_and_restart(office), job.tell(), job.finish(status)


@trigger("stop", "kill")
def test_a_job_whose_output_is_a_file_of_the_share_outlasts_its_daemon(lab, case):
    """P186: "A job outlasts a stop, kill or restart of its daemon, unless it holds a lock". A farm's scheduler opens the job's
    log before it starts the job, as `ahead run -- make >log` does."""
    office, centre = lab.client("office"), lab.client("centre")
    job = office.start_plain(f"exec {BIN}/ahead run -- bash -ec 'echo one; echo ready >&2; read; echo two; touch built' >log",
                             stdin=subprocess.PIPE)
    eventually(lambda: "ready" in job.errors and has_no_batches(office))
    if case != "control":
        office.daemon(case), office.daemon("start")
    job.tell(), job.finish(None, 60)
    assert (job.status, centre.plain("cat log; ls").output) == (0, "one\ntwo\nbuilt\nlog\n"), job.errors
