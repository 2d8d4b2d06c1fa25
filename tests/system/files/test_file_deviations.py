"""The known deviations of docs/use/differences.md that concern files, each beside a run that waits."""
import os
import signal
import subprocess
import time

import pytest
from harness import PYTHON, eventually, local
from harness.rigs.file import RUN, script_file
from harness.rigs.outsider import Scene, python
from harness.stale import supervisor_of

LAUNCHERS = {"job": RUN, "mount": ""}
in_a_job_and_on_the_mount = pytest.mark.parametrize("where", LAUNCHERS)


@pytest.mark.parametrize("between", ["os.fstat(log)", "os.getppid()"])
@pytest.mark.parametrize("where, size", [("job", 0), ("job", 3_000_000), ("mount", 0), ("mount", 3_000_000)])
def test_a_reader_reaches_the_end_of_a_log_that_grows_faster_than_the_round_trip(lab, where, size, between):
    """Only a try in which it has waited counts. One that a busy machine has put off would miss the end on local disk too."""
    office, centre = lab.client("office", "100ms"), lab.client("centre")
    centre.plain(f"head -c {size} /dev/urandom >log")
    centre.start_plain(python("""import os, time
log = os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
while True: os.write(log, b"line\\n"), os.fsync(log), time.sleep(0.005)"""))
    eventually(lambda: (centre.mount / "log").stat().st_size > size)
    reader = script_file(lab, f"""import os, resource
room = bytearray({size} + (1 << 16))
def sleeps(): return resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
for _ in range(4):
    log, tries = os.open("log", os.O_RDONLY), 0
    while tries < 8:
        before = sleeps()
        if not os.readv(log, [room]) or not {between}: break
        tries += sleeps() != before
    print(tries < 8)""")
    assert office.plain(f"{LAUNCHERS[where]} {PYTHON} {reader}").output == "True\n" * 4


@pytest.mark.parametrize("look", ["stat -c %s source", "wc -c <source"], ids=["stat", "open"])
def test_a_local_edit_is_newer_than_a_stamp_at_whose_time_it_had_not_been_made(lab, look):
    scene = Scene(lab, "echo ready; read; : >guess; echo new >>$L/source", before="echo old >$L/source")
    assert scene.colleague(f"cd $L; touch stamp; sleep 0.05; {look}") == "4\n"
    scene.heal()
    assert scene.colleague("cd $L; find source -newer stamp") == "source\n"


@pytest.mark.parametrize("opens", [0, 1], ids=["alone", "with the job's"])
def test_an_outsiders_open_is_noticed_though_it_comes_right_after_the_jobs(lab, opens):
    """The supervisor is paused, so that it reads neither event before the other has come."""
    scene = Scene(lab, "exec " + python(f"""import os, signal
source = os.environ["L"] + "/source"
for cue in signal.SIGUSR1, signal.SIGUSR2: signal.signal(cue, lambda *_: None), signal.pthread_sigmask(signal.SIG_BLOCK, [cue])
print("ready", os.getpid()), input(), os.mkdir("guess"), os.write(os.open(source, os.O_WRONLY), b"new")
signal.sigwait([signal.SIGUSR1]), {opens} and os.open(source, os.O_RDONLY), signal.sigwait([signal.SIGUSR2])"""), before="echo old >$L/source")
    pid, supervisor = int(scene.ready.split()[1]), supervisor_of(scene.job)
    os.kill(supervisor, signal.SIGSTOP)
    try:
        os.kill(pid, signal.SIGUSR1), time.sleep(0.3)
        assert local("cp source object; cat object", scene.local).output == "old\n"
    finally:
        os.kill(supervisor, signal.SIGCONT)
    time.sleep(0.05), os.kill(pid, signal.SIGUSR2), scene.heal()
    assert local("find source -newer object", scene.local).output == "source\n"


@in_a_job_and_on_the_mount
def test_a_long_write_that_a_colleague_has_overtaken_in_an_outage_does_not_succeed(lab, where):
    office, centre, size = lab.client("office", "20ms", mbit=100), lab.client("centre"), 48 << 20
    centre.plain(": >log")
    program = script_file(lab, f"""import os
log = os.open("log", os.O_WRONLY | os.O_APPEND)
assert os.write(log, os.urandom({size})) == {size}
os.close(log)""")
    writer = office.start_plain(f"{LAUNCHERS[where]} {PYTHON} {program}")
    eventually(lambda: centre.plain("wc -c <log").output != "0\n")
    office.link("--cut")
    centre.plain("printf colleague >>log", timeout=60)
    office.link("--heal"), writer.finish(status=None)
    saved = (centre.mount / "log").read_bytes()
    assert saved.endswith(b"colleague") and (writer.status == 0) == (len(saved) == size + 9)


LOOKS = {"at once": "0", "after an open": "os.open('log', os.O_RDONLY)", "under a lock": "fcntl.flock(1, fcntl.LOCK_EX)"}


@in_a_job_and_on_the_mount
@pytest.mark.parametrize("first", LOOKS)
def test_the_size_of_standard_output_counts_what_a_colleague_had_added_by_the_last_open_or_lock(lab, where, first):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    office.plain("printf 1 >log; stat log"), centre.plain("printf 2 >>log")
    program = script_file(lab, f"""import fcntl, os
def tell(): os.write(3, b"%d\\n" % os.fstat(1).st_size)
tell(), input(), {LOOKS[first]}, tell()""")
    job = office.start_plain(f"{LAUNCHERS[where]} {PYTHON} {program} 3>&1 >>log", stdin=subprocess.PIPE)
    assert job.read_line() == "2\n"
    centre.plain("printf 3 >>log"), job.tell()
    assert job.finish().output in (["2\n", "3\n"] if first == "at once" else ["3\n"])


@in_a_job_and_on_the_mount
@pytest.mark.parametrize("holder", ["office", "centre"], ids=["same machine", "another machine"])
def test_f_getlk_names_only_a_holder_on_this_machine(lab, where, holder):
    clients = {name: lab.client(name) for name in {"office", holder}}
    pid = clients[holder].start_plain(python("""import fcntl, os, time
fcntl.lockf(file := open("file", "w"), fcntl.LOCK_EX), print(os.getpid()), time.sleep(100)""")).read_line()
    program = script_file(lab, """import fcntl, struct
print(max(0, struct.unpack("hhqqi4x", fcntl.fcntl(open("file"), fcntl.F_GETLK, bytes(32)))[4]))""")
    assert clients["office"].plain(f"{LAUNCHERS[where]} {PYTHON} {program}").output == (pid if holder == "office" else "0\n")


@in_a_job_and_on_the_mount
def test_a_deadlock_on_the_share_lasts_until_one_side_gives_up(lab, where):
    program = script_file(lab, """import fcntl, os, signal
(reader, writer), files = os.pipe(), [open(name, "w") for name in "ab"]
if os.fork():
    fcntl.lockf(files[0], fcntl.LOCK_EX), os.read(reader, 1)
    fcntl.lockf(files[1], fcntl.LOCK_EX), print(os.wait()[1])
else:
    fcntl.lockf(files[1], fcntl.LOCK_EX)
    while fcntl.fcntl(files[0], fcntl.F_GETLK, bytes(32))[0] == fcntl.F_UNLCK: pass
    os.write(writer, b"."), signal.alarm(2), fcntl.lockf(files[0], fcntl.LOCK_EX)""")
    assert lab.client("client", "4ms").plain(f"{LAUNCHERS[where]} {PYTHON} {program}", timeout=60).output == f"{signal.SIGALRM}\n"


@pytest.mark.parametrize("place", ["$PWD", "$TMPDIR"])
def test_what_is_built_from_a_held_local_edit_is_no_older_than_it(lab, place):
    """The kernel stamps the edit only once the link is back."""
    scene = Scene(lab, f"""echo ready; read; : >guess; echo new >>$L/source; echo built >{place}/object
        read; find $L/source -newer {place}/object; rm {place}/object""", before="echo old >$L/source")
    scene.job.tell()
    assert scene.heal().output == ""
