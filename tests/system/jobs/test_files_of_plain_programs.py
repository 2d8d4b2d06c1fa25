"""Files that a job shares with a program that it has started on the plain mount, which `setpriv` is."""
import subprocess
import time

import pytest
from harness import PYTHON
from harness.rigs.file import script_file


def test_fstat_shows_the_jobs_own_changes_to_a_file_that_a_plain_program_has_had(lab):
    script = "exec 8<>db; setpriv true; seq 9999 >db; chmod 600 db; stat -c '%s %a' - <&8; rm db; stat -c %h - <&8"
    assert lab.client("office", "10ms").run(script).output == "48888 600\n0\n"


LOCKS = {"unlocked again": "{ flock 1; flock -u 1; both; } >log",
         "by another descriptor": """flock log bash -c 'exec >log; both'""",
         "held": "{ flock 1; both; } >log"}


@pytest.mark.parametrize("lock", LOCKS)
def test_the_job_does_not_overwrite_what_a_plain_program_wrote_to_a_file_with_a_lock(lab, lock):
    office = lab.client("office", "10ms")
    office.run(f"both() {{ setpriv echo one; echo two; }}; export -f both; {LOCKS[lock]}")
    assert office.plain("cat log").output == "one\ntwo\n"


def test_locks_keep_others_out_after_a_plain_program_has_had_their_file(lab):
    assert lab.client("office", "10ms").run("""try() { flock -n "$@" && echo free || echo busy; }
        exec 8>lock 9>lock; flock 8; flock -u 8; flock 9; setpriv true; try 8; try lock true
        exec 9>&-; try 8; try lock true; exec 8>&-; flock -w 60 lock echo free""").output.split() == ["busy", "busy", "free", "busy", "free"]


def free_locks(lab, script, names):
    """Which of the files a colleague can lock while the job, which has locked them all, is still running."""
    job = lab.client("office", "150ms").start(f"{script}; /bin/true; sleep 1; echo; read", stdin=subprocess.PIPE)
    assert job.read_line() == "\n"
    free = lab.client("centre").plain(f"for name in {names}; do flock -n $name echo $name || :; done").output.split()
    job.tell(), job.finish()
    return free


@pytest.mark.parametrize("before", [":", "flock $fd; flock -u $fd"], ids=["never locked", "unlocked again"])
def test_a_flock_that_is_taken_while_a_plain_program_starts_is_kept(lab, before):
    delays = " ".join(f"{n / 20:.2f}" for n in range(4, 14))
    script = f"for delay in {delays}; do exec {{fd}}>$delay; {before}; setpriv true & sleep $delay; flock $fd; wait; done"
    assert free_locks(lab, script, delays) == []


def test_a_flock_that_was_being_waited_for_during_a_siblings_unlock_is_kept(lab):
    script = "exec 8>lock 9>lock; flock 8; flock 9 8>&- & sleep 2; flock -u 9; flock -u 8; wait; setpriv true"
    assert free_locks(lab, script, "lock") == []


LOCKER = """import fcntl, os, time
for n in range(12):
    inherited, own = os.open(str(n), os.O_RDWR | os.O_CREAT), os.open(str(n), os.O_RDWR)
    os.set_inheritable(inherited, True)
    os.fork() or os.execvp("setpriv", ["setpriv", "true"])
    time.sleep(n / 20), fcntl.lockf(own, fcntl.LOCK_EX), os.wait(), os.set_inheritable(inherited, False)
time.sleep(1), print(flush=True), input()
"""
COLLEAGUE = """import contextlib, fcntl, os
for n in range(12):
    with contextlib.suppress(BlockingIOError):
        fcntl.lockf(os.open(str(n), os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB), print(n)
"""


def test_an_fcntl_lock_is_kept_though_another_descriptor_of_its_file_is_going_to_a_plain_program(lab):
    job = lab.client("office", "150ms").start(f"{PYTHON} {script_file(lab, LOCKER)}", stdin=subprocess.PIPE)
    job.read_line()
    free = lab.client("centre").plain(f"{PYTHON} {script_file(lab, COLLEAGUE, 'colleague.py')}").output
    job.tell(), job.finish()
    assert free == ""


def test_a_flock_ends_with_its_subshell_though_a_plain_program_has_had_the_file(lab):
    script = "for i in $(seq 300); do ( flock -n 9 || echo busy; flock -u 9; setpriv true; flock 9; echo $i >>x ) 9>lock; done"
    assert lab.client("office").run(script).output == ""


MAPPER = """import mmap
file = open("table", "r+b")
table = mmap.mmap(file.fileno(), 0)
table[0] = ord("A")
print(flush=True), input()
table[1] = ord("B")
"""


@pytest.mark.parametrize("opened", ["later", "earlier"])
def test_a_job_agrees_with_a_plain_program_that_has_mapped_a_file(lab, opened):
    open_it = {opened: "exec 8<>table"}
    job = lab.client("office", "10ms").run(f"""printf ...... >table; {open_it.get("earlier", ":")}
        coproc setpriv {PYTHON} {script_file(lab, MAPPER)} 8<&-; read -u ${{COPROC[0]}}; {open_it.get("later", ":")}
        head -c 4 <&8; printf XX >&8; echo >&${{COPROC[1]}}; wait""")
    assert (job.output, lab.client("centre").plain("cat table").output) == ("A...", "AB..XX")


@pytest.mark.parametrize("how", ["plain", "run"])
def test_a_job_agrees_with_an_outsider_that_has_mapped_a_file(lab, how):
    office = lab.client("office", "10ms")
    office.plain("printf ...... >table")
    mapper = office.start_plain(f"{PYTHON} {script_file(lab, MAPPER)}", stdin=subprocess.PIPE)
    mapper.read_line()
    seen = getattr(office, how)("exec 8<>table; head -c 4 <&8; printf XX >&8").output
    mapper.tell(), mapper.finish()
    assert (seen, lab.client("centre").plain("cat table").output) == ("A...", "AB..XX")


@pytest.mark.parametrize("runner", ["mount", "plain program"])
def test_a_job_cannot_write_to_a_program_that_runs_on_the_mount(lab, runner):
    office = lab.client("office", "10ms")
    office.plain("cp /bin/bash sim; ln sim other")
    start = office.start_plain if runner == "mount" else office.start
    running = start("setpriv ./sim -c 'echo; read; help >/dev/null; printf %q done'", stdin=subprocess.PIPE)
    running.read_line()
    assert office.run("{ : >>other; } 2>&1 || cp -f /bin/true sim; ./sim").output.endswith("Text file busy\n")
    running.tell()
    assert running.finish().output == "done"
    office.run(": >>other")


@pytest.mark.parametrize("flags", [(), ("--chaos", "0.3")], ids=["calm", "chaos"])
def test_a_new_temporary_file_keeps_one_offset_and_its_lock_through_a_plain_program(lab, flags):
    assert lab.client("office", "50ms").run(""": >guess; cd $TMPDIR; exec 8>free 9>locked; flock 9
        for fd in 8 9; do echo a >&$fd; setpriv echo b >&$fd; echo c >&$fd; done
        cat free locked; flock -n locked true || echo busy""", *flags).output.split() == [*"abcabc", "busy"]


@pytest.mark.parametrize("program", ["true", "setpriv true", "flock 8; setpriv true"])
def test_a_write_only_temporary_file_stays_so(lab, program):
    assert lab.client("office", "100ms").run(f": >guess; exec 8>$TMPDIR/new; {program}; cat <&8 || echo refused").output == "refused\n"


def test_a_plain_program_is_refused_in_a_removed_folder_and_has_no_effect(lab):
    job = lab.client("office", "10ms").run("mkdir build; cd build; rmdir ../build; setpriv echo ran 2>&1 || echo $?")
    assert job.output.endswith("its working folder cannot be reached by name\n126\n") and "ran\n" not in job.output


def test_a_plain_program_in_a_removed_folder_finds_the_right_file_above_it_or_is_told_why_not(lab):
    job = lab.client("office", "10ms").run("""mkdir -p x/y/z; echo wrong >note; echo right >x/note; cd x/y/z; rmdir ../z
        setpriv cat ../../note 2>&1 || true""")
    assert job.output == "right\n" or job.output.endswith("its working folder cannot be reached by name\n")


LONG_WRITER = """import os, subprocess, sys
log = os.open("log", os.O_WRONLY | os.O_APPEND)
plain = subprocess.Popen(["setpriv", "sh", "-c", "exec 8<>log; echo; read line"], stdin=-1, stdout=-1)
plain.stdout.readline(), print(flush=True)
sibling = subprocess.Popen(["sh", "-c", sys.argv[1]])
assert os.write(log, os.urandom(10 << 20).hex().replace("c", "j").encode()) == 20 << 20
sibling.wait(), plain.communicate(b"\\n")
"""


@pytest.mark.parametrize("sibling", [":", "sleep 1; : <log"], ids=["alone", "opened meanwhile"])
def test_a_long_write_stays_whole_though_a_plain_program_has_its_file_open(lab, sibling):
    office, centre = lab.client("office", "40ms", mbit=40), lab.client("centre")
    office.run("echo >log; cat log")
    job = office.start(f"{PYTHON} {script_file(lab, LONG_WRITER)} '{sibling}'")
    job.read_line()
    while job.process.poll() is None:
        centre.plain("printf c >>log"), time.sleep(0.05)
    job.finish()
    assert (centre.mount / "log").read_bytes().strip(b"\nc").count(b"c") == 0


@pytest.mark.parametrize("steps", ["flock 9; setpriv true", "setpriv true; flock 9", "setpriv flock 9"], ids=["before", "afterwards", "by the program"])
def test_a_lock_on_a_temporary_file_that_a_plain_program_has_had_keeps_the_job_out(lab, steps):
    assert lab.client("office", "20ms").run(f"cd $TMPDIR; exec 9>lock; {steps}; flock -n lock echo free || echo busy").output == "busy\n"


GATHERER = """import os, subprocess
plain = subprocess.Popen(["setpriv", "sh", "-c", "exec 8<>log; echo; read line"], stdin=-1, stdout=-1)
plain.stdout.readline()
log = os.open("log", os.O_WRONLY | os.O_APPEND)
for _ in range(4):
    assert os.writev(log, [b"<", b"j" * (5 << 20), b">"]) == (5 << 20) + 2
plain.communicate(b"\\n")
"""


def test_a_long_append_in_several_parts_stays_whole_on_its_way_through_the_mount(lab):
    office, centre = lab.client("office", "40ms"), lab.client("centre")
    office.run("echo >log; cat log")
    job = office.start(f"{PYTHON} {script_file(lab, GATHERER)}")
    while job.process.poll() is None:
        centre.plain("printf c >>log"), time.sleep(0.01)
    job.finish()
    records = [part.partition(b">")[0] for part in (centre.mount / "log").read_bytes().split(b"<")[1:]]
    assert [len(record) for record in records] == [5 << 20] * 4


def test_a_writer_that_is_stopped_on_its_way_through_the_mount_keeps_nobody_from_its_descriptor(lab):
    lab.client("office", "40ms").run("""exec 8<>out; coproc setpriv cat; echo >&${COPROC[1]}; read -u ${COPROC[0]}
        { while :; do echo line; sleep 0.001; done &
          for i in 1 2 3; do sleep 0.3; kill -STOP $!; echo paused; kill -CONT $!; done; kill $!; } >out""", timeout=20)


TEMPORARY_LOCKER = """import fcntl, os, sys, time
lock, pauses = getattr(fcntl, sys.argv[1]), map(float, sys.argv[2:])
def is_free(name):
    if not os.fork():
        try: lock(os.open(name, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError: os._exit(1)
        os._exit(0)
    return os.wait()[1] == 0
for n, pause in enumerate(pauses):
    open("guess", "w").write("x")
    file = os.open(name := f"{os.environ['TMPDIR']}/{n}", os.O_WRONLY | os.O_CREAT)
    os.set_inheritable(file, True)
    os.fork() or os.execvp("setpriv", ["setpriv", "true"])
    time.sleep(pause), lock(file, fcntl.LOCK_EX), os.wait()
    if is_free(name): print("dropped after", pause)
    os.close(file)
"""


@pytest.mark.parametrize("call, rtt", [("flock", "100ms"), ("lockf", "2ms")])
def test_a_lock_on_a_temporary_file_that_is_taken_while_a_plain_program_starts_is_kept(lab, call, rtt):
    pauses = "0.04 " * 6 if call == "flock" else " ".join(str(n / 4000) for n in range(60))
    assert lab.client("office", rtt).run(f"{PYTHON} {script_file(lab, TEMPORARY_LOCKER)} {call} {pauses}").output == ""


WAITER = """import fcntl, os, threading
for turn in range(10):
    open("guess", "w").write("x")
    file = os.open(name := f"{os.environ['TMPDIR']}/{turn}", os.O_RDWR | os.O_CREAT)
    os.set_inheritable(file, True)
    holder = os.open(name, os.O_RDWR)
    fcntl.flock(holder, fcntl.LOCK_EX)
    (timer := threading.Timer(.1, fcntl.flock, (holder, fcntl.LOCK_UN))).start()
    os.fork() or os.execvp("setpriv", ["setpriv", "true"])
    fcntl.flock(file, fcntl.LOCK_EX)
    os.wait(), timer.join(), os.close(file), os.close(holder)
"""


def test_a_thread_that_waits_for_a_flock_outlives_a_hand_over(lab):
    lab.client("office", "4ms").run(f"{PYTHON} {script_file(lab, WAITER)}", timeout=60)


STOPPER = """import fcntl, os, random, select, signal, time
end, turn = time.time() + 15, 0
while time.time() < end:
    open("guess", "w").write("x")
    file = os.open(f"{os.environ['TMPDIR']}/{(turn := turn + 1)}", os.O_RDWR | os.O_CREAT)
    os.set_inheritable(file, True)
    (go, tell), (done, finish) = os.pipe(), os.pipe()
    if not (child := os.fork()):
        os.read(go, 1), os.execvp("setpriv", ["setpriv", "true"])
    if not (rescuer := os.fork()):
        is_done = select.select([done], [], [], 5)[0]
        os.kill(child, signal.SIGCONT), os._exit(not is_done)
    os.write(tell, b"x"), time.sleep(random.random() * 0.015), os.kill(child, signal.SIGSTOP)
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB), os.write(finish, b"x")
    assert os.waitpid(rescuer, 0)[1] == 0, "the lock waited for the stopped child"
    os.waitpid(child, 0)
    for fd in file, go, tell, done, finish: os.close(fd)
"""


def test_a_lock_does_not_wait_for_a_child_that_was_stopped_in_a_hand_over(lab):
    lab.client("office", "4ms").run(f"{PYTHON} {script_file(lab, STOPPER)}", timeout=60)
