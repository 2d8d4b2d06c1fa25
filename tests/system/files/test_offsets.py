"""File offsets, which the runtime keeps in place of the kernel."""
import fcntl
import json
import os
import signal
import subprocess

import pytest
from harness import BIN, PYTHON, Job, eventually, local
from harness.stale import await_rest


# Each record is found again where the offset says that it ended.
APPENDER = """import os, sys, time
log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
ends = {}
for i in range(30):
    record = b"%d %d\\n" % (os.getpid(), i)
    os.path.exists("guess%d" % i)
    os.write(log, record)
    time.sleep(i % 4 * 0.01)
    ends[record] = os.lseek(log, 0, os.SEEK_CUR)
text = open(sys.argv[1], "rb").read()
print(sum(text[:end].endswith(record) for record, end in ends.items()))
"""


@pytest.mark.parametrize("place", ["share", "local"])
def test_the_offset_after_an_append_is_where_it_ended(lab, place):
    clients = [lab.client(name, "10ms") for name in "ab"]
    (lab.scratch / "appender.py").write_text(APPENDER)
    jobs = []
    for client in clients:
        log = "log" if place == "share" else lab.scratch / f"{client.name}.log"
        appender = f"{PYTHON} {lab.scratch}/appender.py {log}"
        jobs.append(client.start(f"{appender} & {appender}; wait"))
    assert [job.finish().output.split() for job in jobs] == [["30", "30"]] * 2


@pytest.mark.parametrize("opener", ["the job", "its starter"])
def test_the_offset_after_a_held_append_counts_what_outsiders_append_first(lab, opener):
    client, log = lab.client("a"), lab.scratch / "log"
    client.run("ls")
    log.write_text("start ")
    (lab.scratch / "append.py").write_text(f"""import os, sys
log = int(sys.argv[1]) or os.open("{log}", os.O_WRONLY | os.O_APPEND)
print("ready", flush=True), os.read(0, 1), os.path.exists("guess"), os.write(log, b"ours ")
print(os.lseek(log, 0, os.SEEK_CUR))""")
    job = Job(f"{BIN}/ahead run {PYTHON} {lab.scratch}/append.py " + ("0" if opener == "the job" else f"3 3>>{log}"),
              client.mount, stdin=subprocess.PIPE)
    job.read_line(), client.link("--cut"), job.tell(), await_rest(job)
    local(f"printf 'theirs ' >>{log}")
    client.link("--heal")
    assert job.finish().output == f"{len(log.read_text())}\n" and log.read_text() == "start theirs ours "


def test_a_local_files_size_counts_held_appends_and_those_of_outsiders(lab):
    client, log = lab.client("a"), lab.scratch / "log"
    client.run("ls")
    log.write_text("start ")
    job = client.start(f"""{PYTHON} -c 'import os, signal
log = os.open("{log}", os.O_WRONLY | os.O_APPEND)
signal.signal(signal.SIGUSR1, lambda *_: None), signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print(os.getpid(), flush=True), os.read(0, 1), os.path.exists("guess"), os.write(log, b"ours ")
signal.sigwait([signal.SIGUSR1]), print(os.fstat(log).st_size)'""", stdin=subprocess.PIPE)
    pid = int(job.read_line())
    client.link("--cut"), job.tell(), await_rest(job)
    local(f"printf 'theirs ' >>{log}"), os.kill(pid, signal.SIGUSR1), await_rest(job)
    client.link("--heal")
    assert job.finish().output == f"{len(log.read_text())}\n"


def test_a_program_finds_its_held_output_in_the_size_of_an_inherited_file(lab):
    program = 'import os; os.path.exists("guess"), os.write(1, b"text "), print(os.fstat(1).st_size)'
    lab.client("a", "20ms").plain(f"{BIN}/ahead run {PYTHON} -c '{program}' >{lab.scratch}/log")
    assert (lab.scratch / "log").read_text() == "text 5\n"


def test_a_read_gets_through_while_another_process_seeks_without_pause(lab):
    """The seeker stamps whichever block it has seen to be unread. Only its last stamp may come too late."""
    (lab.scratch / "race.py").write_text("""import os
SIZE, BLOCKS = 1 << 20, 20
file = os.open("/tmp", os.O_RDWR | os.O_TMPFILE)
os.pwrite(file, b"0" * BLOCKS * SIZE, 0)
if os.fork() == 0:
    stamps = {}
    while (offset := os.lseek(file, 0, os.SEEK_CUR)) < BLOCKS * SIZE:
        stamps[offset] = stamps.get(offset, 0) + 1
        os.pwrite(file, b"%08d" % stamps[offset], offset)
    os._exit(0)
seen = [int(os.read(file, SIZE)[:8]) for _ in range(BLOCKS)]
os.wait()
print(sum(int(os.pread(file, 8, i * SIZE)) <= stamp + 1 for i, stamp in enumerate(seen)))
""")
    assert lab.client("a", "10ms").run(f"{PYTHON} {lab.scratch}/race.py").output == "20\n"


def test_a_held_append_does_not_move_the_offset_of_an_earlier_one(lab):
    client = lab.client("a", "10ms")
    assert client.run(f"""{PYTHON} -c 'import os, sys
log, other = (os.open("{lab.scratch}/log", os.O_RDWR | os.O_APPEND | os.O_CREAT) for _ in "ab")
print(file=sys.stderr, flush=True); os.read(0, 1)
os.write(log, b"one")
os.path.exists("guess")
os.pwrite(log, b"two", 0), os.write(other, b"three")
os.read(0, 1)
print(os.lseek(log, 0, os.SEEK_CUR), os.lseek(other, 0, os.SEEK_CUR))'""", stdin=subprocess.PIPE).output == "3 11\n"


def test_a_shared_offset_is_never_past_bytes_that_are_still_being_written(lab):
    (lab.scratch / "writers.py").write_text(f"""import os
log = os.open("{lab.scratch}/log", os.O_WRONLY | os.O_CREAT)
os.fsync(log), os.fork(), os.fork()
early = 0
for _ in range(2000):
    os.write(log, b"x" * 1000)
    early += os.lseek(log, 0, os.SEEK_CUR) > os.fstat(log).st_size
os.write(1, b"%d " % early)""")
    assert lab.client("a").run(f"{PYTHON} {lab.scratch}/writers.py | cat").output == "0 0 0 0 "


def test_duplicates_share_an_offset_through_fork_and_exec(lab):
    script = """printf '%s\\n' 1 2 3 4 5 6 7 >f; exec 3<f 4<&3 5<f 6<&5; read a <&3; read b <&4; read c <&6; exec 3<&-
(read d <&4); read e <&4; echo $a $b $c $e; exec bash -c 'read a <&5; read b <&6; read c <&4; echo $a $b $c'"""
    assert lab.client("a").run(script).output == local(f"cd {lab.scratch}; {script}").output


@pytest.mark.parametrize("chaos", ["0", "20"])
def test_jobs_and_others_side_by_side_share_the_offset_of_an_inherited_log(lab, chaos):
    (lab.scratch / "lines").write_text(f"""for n in {{1..20}}; do
        [ -e guess$n ]; echo $1 $n; echo $1 $n again >&2; sleep 0.00$((n % 5))
        [ $n != 9 ] || {PYTHON} -c 'import os; os.lseek(1, 0, os.SEEK_CUR), os.lseek(1, 0, os.SEEK_END)'
    done""")
    lines = f"bash {lab.scratch}/lines"
    job = f"{BIN}/ahead run --chaos {chaos} {lines}"
    log = lab.client("a", "4ms").plain(f"""(echo first; {job} a & {job} b & {lines} plain; {job} c; wait
        echo last; {PYTHON} -c 'import fcntl, os; print(fcntl.fcntl(1, fcntl.F_GETFL) & os.O_APPEND)') >log 2>&1; cat log""").output.splitlines()
    assert log[:1] + log[-2:] == ["first", "last", "0"]
    for name in "a", "b", "c", "plain":
        assert [line for line in log if line.startswith(f"{name} ")] == [f"{name} {n}{again}" for n in range(1, 21) for again in ("", " again")]


@pytest.mark.parametrize("calls", [
    "print(lseek(1, 0, SEEK_CUR), fcntl.fcntl(1, fcntl.F_GETFL) & O_APPEND, flush=True)", "lseek(1, 2, SEEK_SET)", "lseek(1, 9, SEEK_END)",
    "ftruncate(1, 99)", "posix_fallocate(1, 0, 99)", "pwrite(1, b'far', 99)", "pwrite(1, b'near', 1)", "open('/dev/stdout', O_WRONLY | O_TRUNC)"])
def test_a_job_that_does_more_than_write_an_inherited_file_finds_it_as_on_local_disk(lab, calls):
    (lab.scratch / "calls.py").write_text(f"from os import *; import fcntl; write(1, b'one '); {calls}; write(1, b'two ')")
    script = f"(printf 'start '; $run {PYTHON} {lab.scratch}/calls.py; printf end) >file; cat -v file"
    assert lab.client("a", "4ms").plain(script, env={"run": f"{BIN}/ahead run"}).output == local(script, lab.scratch).output


def test_a_process_left_in_the_background_goes_on_sharing_an_inherited_log(lab):
    client = lab.client("a", "4ms")
    client.plain(f"""cd {lab.scratch}; mkfifo go gone; cd - >/dev/null
        ({BIN}/ahead run sh -c '(read x <{lab.scratch}/go; echo two; echo >{lab.scratch}/gone) &'
        echo one >&1; /bin/true; echo >{lab.scratch}/go; read <{lab.scratch}/gone; echo three) >log""")
    assert client.plain("cat log").output.split() == ["one", "two", "three"]


@pytest.mark.parametrize("end", ["in the background", "killed", "supervisor killed"])
def test_a_starter_can_seek_in_its_log_again_however_the_job_ends(lab, end):
    client = lab.client("a")
    with open(client.mount / "log", "wb", 0) as log:
        script = "echo one; exec 3<&0; read x <&3 &" if end == "in the background" else "echo one; echo >&2; read x"
        with subprocess.Popen([BIN / "ahead", "run", "sh", "-c", script], cwd=client.mount, stdout=log,
                              stdin=subprocess.PIPE, stderr=subprocess.PIPE) as front:
            if end == "in the background":
                front.wait()
            else:
                front.stderr.readline()
                supervisor = int(open(f"/proc/{front.pid}/task/{front.pid}/children").read())
                os.kill(front.pid if end == "killed" else supervisor, signal.SIGKILL)
                front.wait()
        eventually(lambda: not fcntl.fcntl(log, fcntl.F_GETFL) & os.O_APPEND)
        log.write(b"two\n"), os.pwrite(log.fileno(), b"O", 0)
    assert (client.mount / "log").read_text() == "One\ntwo\n"


def test_two_jobs_share_the_offset_of_any_inherited_descriptor(lab):
    job = f"{BIN}/ahead run sh -c 'sleep 0.3; [ -e guess ]; echo $0 >&3'"
    script = f"{{ {job} aaa & {job} bbb & wait; echo ccc >&3; }} 3<>report; sort report"
    assert lab.client("a", "20ms").plain(script).output.split() == ["aaa", "bbb", "ccc"]


def test_a_lock_on_an_inherited_descriptor_is_its_starters_too(lab):
    office, centre = lab.client("a", "20ms"), lab.client("b")
    attempt = f"flock -n {centre.mount}/lock echo free || echo held"
    script = f"exec 9>lock; {BIN}/ahead run flock 9; {attempt}; {BIN}/ahead run flock -u 9; {attempt}"
    assert office.plain(script).output.split() == ["held", "free"]


def test_a_starter_can_seek_in_a_log_while_the_job_writes_it(lab):
    client = lab.client("a", "10ms")
    with open(client.mount / "log", "wb", 0) as log:
        with subprocess.Popen([BIN / "ahead", "run", "sh", "-c", "echo one; echo >&2; read x; echo TWO"],
                              cwd=client.mount, stdout=log, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as front:
            front.stderr.readline()
            log.write(b"two\nthree\n"), os.pwrite(log.fileno(), b"O", 0), log.seek(4)
            front.communicate(b"\n")
        assert log.tell() == 8
    assert (client.mount / "log").read_text() == "One\nTWO\nthree\n"


@pytest.mark.parametrize("chaos", ["0", "20"])
def test_a_job_finds_its_output_when_it_opens_the_log_by_name(lab, chaos):
    (lab.scratch / "script").write_text("""for n in 1 2 3; do
        [ -e guess$n ]; echo $n; stat -c %s log >&2; cat log >&2; echo by name >>log
    done; mv log old; echo last; cat old >&2""")
    script = f"$run bash {lab.scratch}/script 2>&1 >>log"
    seen = lab.client("a", "10ms").plain(script, env={"run": f"{BIN}/ahead run --chaos {chaos}"})
    assert seen.output == local(script, lab.scratch).output


@pytest.mark.parametrize("writer, redirection", [
    ("echo result >&3", "3>data"), ("/bin/echo result", ">data"), ("(echo result)", ">data"),
    ("(echo result; exec true)", ">data"), ("echo result; exec >/dev/null", ">data"),
    ("/bin/echo result", ">>data"), ("sh -c \"echo result; kill -9 \\$\\$\"", ">data")])
def test_what_a_job_wrote_to_an_inherited_file_is_saved_before_a_later_flag(lab, writer, redirection):
    office, centre = lab.client("a", "40ms"), lab.client("b")
    office.run("touch data; ls; /bin/echo")
    watcher = Job("until [ -e done ]; do sleep 0.002; done; cat data", centre.mount)
    office.plain(f"{BIN}/ahead run sh -c '{writer}; touch done; sleep 1' {redirection}")
    assert watcher.finish().output == "result\n"


def test_a_log_on_the_share_costs_no_waits_and_keeps_its_place_among_its_starters_lines(lab):
    """make sets O_APPEND on its output. The starter takes it off again, and so needs the true offset."""
    client = lab.client("a", "10ms")
    client.run(r"printf 'all: 1 2 3 4 5 6 7 8 9\n%%:\n\t@echo $@; touch $@\n' >Makefile; ls")
    with open(client.mount / "log", "wb", 0) as log:
        log.write(b"first\n")
        subprocess.run([BIN / "ahead", "run", "--stats", lab.scratch / "stats", "--chaos", "20", "make"],
                       cwd=client.mount, env={"PATH": "/usr/bin"}, stdout=log, check=True)
        fcntl.fcntl(log, fcntl.F_SETFL, 0)
        log.write(b"last\n")
    assert lab.client("b").plain("cat log").output.split() == ["first", *"123456789", "all", "last"]
    assert "local effects before a change" not in json.loads((lab.scratch / "stats").read_text())["waits"]


def test_held_output_to_a_fifo_on_the_share_is_not_taken_for_a_files(lab):
    script = f"mkfifo fifo; cat fifo & {BIN}/ahead run sh -c 'test -e guess; echo text' >fifo; wait $!"
    assert lab.client("a", "20ms").plain(script).output == "text\n"


# Whoever's line is first has the task. O_APPEND decides the race, as on a local disk.
CLAIM = r'''
import os, sys
log = os.open("claims", os.O_RDWR | os.O_APPEND)
if sys.argv[2] == "looks-first":
    assert os.read(log, 100) == b""
print("ready", flush=True)
sys.stdin.readline()
os.write(log, sys.argv[1].encode() + b"\n")
os.lseek(log, 0, os.SEEK_SET)
print(os.read(log, 100).decode(), end="")
'''


@pytest.mark.parametrize("flags, habit", [((), "looks-first"), ((), "blind"), (("--wait",), "looks-first")], ids=["ahead", "blind", "wait"])
@pytest.mark.lab(leases=False)
def test_a_job_reads_its_append_where_it_landed(lab, flags, habit):
    office, centre = lab.client("office", rtt="400ms"), lab.client("centre")
    centre.plain(": >claims")
    (lab.scratch / "claim.py").write_text(CLAIM)
    job = office.start(f"{PYTHON} {lab.scratch}/claim.py ann {habit}", *flags, stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    centre.plain("echo bob >>claims")  # saved before Ann's append begins
    job.tell()
    seen = job.finish().output
    assert centre.plain("cat claims").output == "bob\nann\n"
    assert seen == "bob\nann\n"
