"""A process that has gone changes nothing afterwards."""
import os
import signal
import subprocess
import time

import pytest
from harness import PROGRAMS, PYTHON, eventually, local
from harness.controls import trigger
from harness.rigs.ended_jobs import check_that_a_later_save_stands, exit_keeper, has_no_batches, is_gone, prepare
from harness.rigs.file import script_file
from harness.rigs.operator import ends_within


@trigger("SIGKILL", "SIGTERM", "SIGINT", "a child")
def test_a_killed_process_of_a_running_job_changes_nothing_once_it_has_gone(lab, case):
    """P1, P12: a user kills a command that hangs in an outage, sees it gone, and runs it again elsewhere."""
    office, centre = lab.client("office", rtt="60ms"), lab.client("centre")
    centre.plain("echo start >result")
    os.mkfifo(go := lab.scratch / "go")
    program = script_file(lab, f"""import os, signal, time
signal.signal(signal.SIGINT, signal.SIG_DFL)
file = os.open("result", os.O_WRONLY); os.fstat(file); print(os.getpid(), flush=True)
open("{go}").readline(); os.write(file, b"old  \\n"); os.fsync(file); time.sleep(600)""")
    script = f"{PYTHON} {program} & read" if case == "a child" else f"{PYTHON} {program} || :; read"
    job = (office.start_plain if case == "control" else office.start)(script, stdin=subprocess.PIPE)
    pid = int(job.read_line())
    with open(go, "w", buffering=1) as line:
        eventually(lambda: has_no_batches(office))
        office.link("--cut"), line.write("\n")
        eventually(lambda: not has_no_batches(office))
    os.kill(pid, getattr(signal, case, signal.SIGKILL))
    eventually(lambda: is_gone(pid), 30)
    time.sleep(8)  # longer than any batch lives
    assert centre.plain("cat result; echo new >result; sync result").output == "start\n"
    office.link("--heal"), job.tell(), job.finish(None)
    eventually(lambda: has_no_batches(office))
    assert centre.plain("cat result").output == "new\n"


@trigger("in a job")
def test_nor_does_it_on_a_good_link(lab, case):
    """P1, P12: a script kills a writer, waits until it has gone, and has a machine near the servers save the file."""
    office, centre = lab.client("office", rtt="60ms"), lab.client("centre")
    centre.plain("echo start >result")
    program = script_file(lab, """import os, time
file = os.open("result", os.O_WRONLY); print(os.getpid(), flush=True)
while True: os.pwrite(file, b"old\\n", 0), time.sleep(0.005)""")
    for _ in range(5):
        job = (office.start_plain if case == "control" else office.start)(f"{PYTHON} {program} || :; read", stdin=subprocess.PIPE)
        pid = int(job.read_line())
        time.sleep(0.5), os.kill(pid, signal.SIGKILL), eventually(lambda: is_gone(pid))
        (centre.mount / "result").write_text("new\n")
        job.tell(), job.finish()
        assert (centre.mount / "result").read_text() == "new\n"


@pytest.mark.parametrize("case", ["is read all the time", "is written all the time", "has a very large writer"])
def test_nor_does_it_where_changes_go_without_a_date(lab, case):
    office, centre = lab.client("office", rtt="60ms"), lab.client("centre")
    centre.plain("echo start >result")
    program = script_file(lab, f"""import os, time
ballast = b"x" * {200 << 20 if "large" in case else 1}
file = os.open("result", os.O_WRONLY); print(os.getpid(), flush=True)
for n in range(10 ** 6): os.pwrite(file, b"%6d" % n, 0), time.sleep(0.005)""")
    job = office.start(f"{PYTHON} {program} || :; read", stdin=subprocess.PIPE)
    pid = int(job.read_line())
    busy = {"is read all the time": "cat result >/dev/null", "is written all the time": "echo >>result"}.get(case, "sleep 0.1")
    colleague = centre.start_plain(f"until [[ -e {lab.scratch}/stop ]]; do {busy}; done")
    eventually(lambda: (count := centre.plain("head -c 6 result").output.strip()).isdigit() and int(count) > 200)
    os.kill(pid, signal.SIGKILL), eventually(lambda: is_gone(pid))
    with open(centre.mount / "result", "r+") as file:
        file.write("newest")
    job.tell(), job.finish(), (lab.scratch / "stop").touch(), colleague.finish()
    assert centre.plain("head -c 6 result").output == "newest"


@trigger("with its exit keeper")
def test_a_call_that_failed_as_the_whole_client_was_killed_has_no_later_effect(lab, case):
    """P10, P185: a control group's end takes the exit keeper with the daemon, so the caller gets its error at once."""
    office, centre = lab.client("office", rtt="3s"), lab.client("centre")
    centre.plain("echo start >result")
    program = script_file(
        lab, 'import os\nfile = os.open("result", os.O_WRONLY)\nprint(flush=True), input(), os.ftruncate(file, 1)'
    )
    caller = office.start_plain(f"exec {PYTHON} {program}", stdin=subprocess.PIPE)
    caller.read_line()
    eventually(lambda: has_no_batches(office))
    victims, sent = [office.pid, *[exit_keeper(office)] * (case != "control")], office.wire_bytes()[0]
    caller.tell()
    eventually(lambda: not has_no_batches(office) and office.wire_bytes()[0] > sent)
    for victim in victims:
        os.kill(victim, signal.SIGKILL)
    caller.finish(1)
    centre.plain("echo new >result; sync result")
    time.sleep(4)
    assert centre.plain("cat result").output == "new\n"


BUSY = """import os, select
file = os.open("result", os.O_WRONLY | os.O_SYNC)
os.pwrite(file, b"busy", 0), print(flush=True)
while not select.select([0], [], [], 0)[0]: os.pwrite(file, b"busy", 0)
os.pwrite(file, b"newest", 0)"""


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("change", ["os.ftruncate(file, 1)", "os.pwrite(file, b'stale', 0)"])
def test_a_change_of_a_busy_file_is_made_and_a_killed_clients_lands_on_no_later_save(lab, change):
    """The client is killed just after it has sent a change for the third time, the first two having been overtaken."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("printf starts >result")
    program = script_file(lab, f"""import os
file = os.open("result", os.O_WRONLY | os.O_SYNC)
for _ in range(2): {change}, print(flush=True), input()
while True: {change}""")
    caller = office.start_plain(f"exec {PYTHON} {program}", stdin=subprocess.PIPE)
    caller.read_line(), office.link("--rtt=1s")
    colleague = centre.start_plain(f"exec {PYTHON} -c '{BUSY}'", stdin=subprocess.PIPE)
    colleague.read_line(), caller.tell()
    assert caller.read_line() == "\n", caller.errors
    victims = [office.pid, exit_keeper(office)]
    caller.tell(), time.sleep(2.2)  # at any other moment, it only shows less
    for victim in victims:
        os.kill(victim, signal.SIGKILL)
    caller.finish(None), colleague.finish(), time.sleep(1)
    assert centre.plain("cat result").output == "newest"


@pytest.mark.unsanitized
@trigger("its clock stands still")
def test_an_ended_job_changes_nothing_after_its_server_was_paused(lab, case):
    """P113, P130: a paused virtual machine's clock stands still, so by that clock the batch has not expired."""
    pause = lab.scratch / "pause"
    local(f"cc -shared -fPIC -o clock.so {PROGRAMS}/paused_clock.c", lab.scratch)
    (lab.folder / "server-1/environment").write_text(f"LD_PRELOAD={lab.scratch}/clock.so\nSTOOD_STILL={pause}\n")
    lab.server(1, "stop"), lab.server(1, "start")
    office, centre = lab.client("office", rtt="60ms"), lab.client("centre")
    job = prepare(office, "echo old >result")
    office.link("--cut"), job.tell()
    eventually(lambda: not has_no_batches(office))
    lab.server(1, "pause")
    stopped = time.monotonic_ns()
    job.process.kill(), job.finish(None)
    if case != "control":
        pause.symlink_to(str(time.monotonic_ns() - stopped))
    lab.server(1, "resume")
    check_that_a_later_save_stands(office, centre)


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("flags", [[], ["--wait"]], ids=["running_ahead", "control"])
def test_a_script_that_sigint_has_killed_in_an_outage_does_not_carry_on(lab, flags):
    """P1, P25: bash ignores a SIGINT that its child has outlived, so a child that had ended on a guess must get it too."""
    ann = lab.client("ann", "20ms")
    ann.plain("echo ready >file; touch precious")
    job = ann.start("cat file; read; cat file; perl -e 'sleep 5; unlink q(precious)'", *flags, stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    ann.link("--cut")
    job.tell()
    time.sleep(3)
    os.killpg(job.process.pid, signal.SIGINT)
    ends_within(job, 4)
    ann.link("--heal")
    job.finish(None, timeout=60)
    assert (job.status, ann.plain("ls").output.split()) == (-signal.SIGINT, ["file", "precious"])


SPANNING_JOB = """exec 3>>../logs/log; echo begun >&3; cat header draft result object >/dev/null; echo ready; read
read value <header
if [ $value = old ]; then echo text >object; echo text >&3; sleep 100; fi
echo rolled back; read
exec perl -e 'rename "draft", "result"'"""


@pytest.mark.lab(servers=2, groups=2, leases=False, seconds=60)
@pytest.mark.parametrize("is_verdict_late", [True, False], ids=["late_verdict", "control"])
def test_a_killed_job_that_spans_volumes_does_not_overwrite_a_later_save(lab, is_verdict_late):
    """P12, P130: also if one volume's verdict comes when the job has gone back, and has sent a new change to another."""
    lab.volume("create", "logs", group=2)
    ann, bob = lab.client("ann", "10ms"), lab.client("bob")
    ann.plain("mkdir work; cd work; echo old >header; echo draft >draft; echo first >result; touch object ../logs/log")
    job = ann.start(SPANNING_JOB, cwd="work", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    ann.link("--cut")  # so that its cache stays stale
    bob.plain("echo new >work/header")
    lab.server(2, "pause")
    job.tell()
    time.sleep(0.3)
    ann.link("--heal")
    assert job.read_line() == "rolled back\n"
    if not is_verdict_late:
        lab.server(2, "resume")
        time.sleep(0.3)
    ann.link("--cut-up")
    job.tell()
    time.sleep(0.3)
    if is_verdict_late:
        lab.server(2, "resume")
    time.sleep(0.3)
    job.kill()
    job.finish(None)
    assert bob.plain("cat work/result; echo later >work/result").output == "first\n"
    ann.link("--heal")
    time.sleep(1)
    assert bob.plain("cat work/result").output == "later\n"


@pytest.mark.lab(leases=False)
def test_a_killed_clients_change_of_a_busy_file_lands_on_no_later_save_however_late_it_expires(lab):
    """At this distance a change is good for over 15 s. The client is killed just after its third sending."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("printf starts >result")
    program = script_file(lab, """import os
file = os.open("result", os.O_WRONLY)
print(flush=True), input(), os.statvfs(file), os.statvfs(file)  # while the client measures its link
print(flush=True), os.ftruncate(file, 1)""")
    colleague = centre.start_plain(f"exec {PYTHON} -c '{BUSY}'", stdin=subprocess.PIPE)
    colleague.read_line()
    victims = [office.pid, exit_keeper(office)]
    caller = office.start_plain(f"exec {PYTHON} {program}", stdin=subprocess.PIPE)
    caller.read_line(), office.link("--rtt=5800ms"), caller.tell()
    caller.read_line(), time.sleep(12.2)  # at any other moment, it only shows less
    for victim in victims:
        os.kill(victim, signal.SIGKILL)
    caller.finish(None), colleague.finish(), time.sleep(3)
    assert centre.plain("cat result").output == "newest"
