"""Corners in which a job could leak, or be given a wrong answer without a word."""
import contextlib
import os
import signal
from pathlib import Path

import pytest
from harness import PROGRAMS, PYTHON, eventually, local
from harness.stale import NEW, OLD, PAUSE, Stale, await_rest, proc_file, processes

KEEPS = f"exec {PYTHON} {PROGRAMS}/keeps.py"
QUEUED = signal.SIGRTMIN + 2
CORE_FILES = pytest.mark.skipif(Path("/proc/sys/kernel/core_pattern").read_text()[0] in "|/@", reason="cores go elsewhere")


def python(text):
    return f"{PYTHON} -u - <<'END'\n{text}\nEND"


@CORE_FILES
@pytest.mark.parametrize("crash", ["ulimit -s 256; f() { f; }; f", f"""exec {PYTHON} -c 'import ctypes, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGSEGV]); ctypes.string_at(0)'"""], ids=["overflow", "blocked"])
def test_a_crash_that_cannot_be_caught_leaves_no_core_under_a_wrong_guess(lab, crash):
    job = Stale(lab, f"cd {lab.scratch}; ulimit -c hard; {PAUSE}; (read v <$OLDPWD/header; [ $v = {NEW} ] || {{ {crash}; }}; echo $v)").heal()
    assert job.output == f"{NEW}\n" and not list(lab.scratch.glob("core*"))


@CORE_FILES
def test_a_confirmed_crash_leaves_a_core_if_the_limit_allows(lab):
    script = f"cd {lab.scratch}; for limit in 0 hard; do ulimit -Sc $limit; sh -c 'ulimit -c; kill -ABRT $$' || ls | grep -c core || :; done; rm -f core*"
    assert lab.client("client").run(script).output == local(script).output


@pytest.mark.parametrize("what, kept", [
    ("own_signals", f"[(10, True), ({QUEUED}, True), ({QUEUED}, True)]\n[(10, True)]"), ("processor_time", "True"), ("thread_name", "0"),
    ("timers", "True -1 0"), ("thread_timer", "True"), ("thread_settings", "True")], ids=lambda text: text.isidentifier() and text or "")
def test_a_rollback_keeps(lab, what, kept):
    job = Stale(lab, f"{KEEPS} {what}").heal()
    assert job.output == f"{NEW} {kept}\n" and "a process that cannot be checkpointed" not in job.stats["waits"]


@pytest.mark.parametrize("state", ["blocked", "taken"])
@pytest.mark.parametrize("to", ["process", "group"])
def test_signals_from_outside_come_once_each_and_name_their_sender(lab, state, to):
    stale = Stale(lab, f"trap '' USR1 {QUEUED}; set -m; ({KEEPS} {state}_signals); exit")
    pid = min(pid for pid in processes(stale.job) if "keeps.py\0" in proc_file(pid, "cmdline") and os.getpgid(pid) == pid)
    for number in signal.SIGUSR1, QUEUED, QUEUED:
        os.kill(pid if to == "process" else -pid, number)
    await_rest(stale.job)
    assert stale.heal().output.split() == [NEW] + [f"{number}:{os.getpid()}" for number in (10, QUEUED, QUEUED)]


@pytest.mark.parametrize("how", ["handled", "awaited"])
def test_a_signal_that_the_kernel_is_handing_over_survives_a_rollback(lab, how):
    """A stop right behind it holds the process at the first instruction that has the signal."""
    stale = Stale(lab, f"echo $$ >{lab.scratch}/pid; {KEEPS} {how}_signal")
    pid = int((lab.scratch / "pid").read_text())
    os.sched_setscheduler(pid, os.SCHED_BATCH, os.sched_param(0))  # so that it does not come between the two
    for number in signal.SIGUSR1, signal.SIGSTOP:
        os.kill(pid, number)
    eventually(lambda: processes(stale.job)[pid] == "T")
    stale.office.link("--heal")
    with contextlib.suppress(AssertionError):  # if it got further and has the job's lock, the rollback waits for it
        eventually(lambda: pid not in processes(stale.job), seconds=3)
    stale.job.tell()
    eventually(lambda: stale.job.process.poll() is not None or os.killpg(stale.job.process.pid, signal.SIGCONT))
    assert stale.heal().output == f"{NEW} {signal.SIGUSR1}\n"


@pytest.mark.parametrize("then", ["exit", "read", "exec sleep 100"], ids=["exits", "reads", "sleeps"])
def test_a_signal_whose_handler_never_comes_back_has_its_default_action(lab, then):
    stale = Stale(lab, f"""{PAUSE}; read v <header
        if [ $v = {OLD} ]; then trap : USR1; while :; do sleep 100 & wait || :; done; fi; {then}""")
    stale.job.process.send_signal(signal.SIGUSR1)
    await_rest(stale.job)
    stale.heal(status=None)
    assert stale.job.status in (-signal.SIGUSR1, 128 + signal.SIGUSR1)


def test_a_blocked_signal_is_kept_when_the_first_thread_has_ended(lab):
    lab.client("client", rtt="4ms").run(f"echo >header; {KEEPS} blocked_signals_after_threads", "--chaos", "40")


@pytest.mark.parametrize("chaos", ["0", "30"])
@pytest.mark.parametrize("where", ["share", "local disk"])
def test_a_read_only_shared_mapping_shows_the_jobs_later_writes(lab, where, chaos):
    job = lab.client("client", rtt="10ms").run(python(f"""import mmap, os
path = "{'.' if where == 'share' else lab.scratch}/file"
def write(data):
    os.path.exists("guess"), os.pwrite(os.open(path, os.O_WRONLY | os.O_CREAT), data, 0)
def mapped():
    return mmap.mmap(os.open(path, os.O_RDONLY), 0, access=mmap.ACCESS_READ)
for by_child in False, True:
    write(b"one")
    with mapped() as view:
        print(view[:])
        write(b"two") if not by_child else os.wait() if os.fork() else os._exit(write(b"six") or 0)
        print(view[:])
    os.unlink(path)"""), "--chaos", chaos)
    assert job.output.split() == ["b'one'", "b'two'", "b'one'", "b'six'"]


def test_a_mapping_grows_into_its_file(lab):
    client = lab.client("client")
    client.plain("seq 9999 >file; seq 5000 9999 >other")
    job = client.run(python("""import ctypes, mmap, os
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.mremap.restype = ctypes.c_long
for kind in mmap.MAP_SHARED, mmap.MAP_PRIVATE:
    file = os.open("file", os.O_RDONLY)
    if kind == mmap.MAP_PRIVATE:
        os.write(file := os.open("new", os.O_RDWR | os.O_CREAT), b"x" * 9000)
    grown = libc.mremap(ctypes.c_long(libc.mmap(0, 4096, mmap.PROT_READ, kind, file, 0)), 4096, 1 << 17, 1)
    print(grown != -1 and ctypes.string_at(grown, 9000) == os.pread(file, 9000, 0))"""))
    assert job.output == "True\nTrue\n"


def test_a_parents_end_is_told_and_its_orphans_are_adopted(lab):
    script = python("""import ctypes, os, signal
prctl, PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = ctypes.CDLL(None).prctl, 1, 36
prctl(PR_SET_CHILD_SUBREAPER, 1)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
me, (ready, tell) = os.getpid(), os.pipe()
if os.fork() == 0:
    if os.fork() == 0:
        prctl(PR_SET_PDEATHSIG, signal.SIGUSR1)
        os.write(tell, b".")
        os._exit(7 if signal.sigtimedwait([signal.SIGUSR1], 30) and os.getppid() == me else 8)
    os.read(ready, 1), os.path.exists("guess")
    os._exit(6)
print(sorted(os.WEXITSTATUS(os.wait()[1]) for _ in range(2)))""")
    assert lab.client("client", rtt="10ms").run(script, "--chaos", "30").output == "[6, 7]\n"


def test_a_local_file_loses_its_links_when_the_job_removes_them(lab):
    script = python(f"""import os
for path in "{lab.scratch}/one", "{lab.scratch}/two":
    file = os.open(path, os.O_CREAT)
    "two" in path and os.link(path, path + "+")
    os.path.exists("guess"), os.unlink(path)
    print(os.fstat(file).st_nlink)""")
    assert lab.client("client", rtt="100ms").run(script).output == "0\n1\n"


def test_a_local_folders_time_shows_a_held_name(lab):
    """Python lists a folder of modules again only if its time has changed."""
    assert lab.client("client", rtt="30ms").run(python(f"""import os, sys
for folder in "{lab.scratch}", os.environ["TMPDIR"]:
    sys.path.insert(0, folder)
    for name in [f"m{{len(sys.path)}}_{{n}}" for n in range(3)]:
        os.listdir(folder), os.utime(folder, (0, 0)), os.path.exists(name), os.close(os.open(f"{{folder}}/{{name}}.py", os.O_CREAT, 0o644))
        print(os.stat(folder).st_mtime > 0), __import__(name), os.unlink(f"{{folder}}/{{name}}.py")""")).output == "True\n" * 6


def test_polls_see_a_hang_up_behind_data_and_a_closed_descriptor_that_has_a_twin(lab):
    script = python("""import os, select
for kind in select.poll, select.epoll:
    (out, into), watcher = os.pipe(), kind()
    os.path.exists("guess"), watcher.register(out, select.POLLIN), os.write(into, b"x"), os.close(into)
    print([events for _, events in watcher.poll(0)])
os.dup(out), os.close(out)
print([events for _, events in watcher.poll(0)])""")
    assert lab.client("client", rtt="10ms").run(script).output == local(script).output


def test_a_dying_checkpoint_does_not_hide_a_hang_up_from_the_kernel(lab):
    script = python("""import os, select
(out, into), watcher, slow_to_free = os.pipe(), select.epoll(), b"x" * (100 << 20)
os.path.exists("guess"), os.close(into), watcher.register(out, select.POLLIN), os.dup(out), os.close(out)
print([events for _, events in watcher.poll(0)])""")
    assert lab.client("client", rtt="10ms").run(script).output == local(script).output


def test_a_rollback_makes_no_edge_for_epoll(lab):
    script = python("""import os, select, time
(out, into), watcher = os.pipe(), select.epoll()
watcher.register(out, select.EPOLLIN | select.EPOLLET)
for turn in range(300):
    os.path.exists(f"guess{turn}"), time.sleep(0.001), print(len(watcher.poll(0)))
    turn % 3 == 1 and os.write(into, b"xx"), turn % 6 == 3 and os.read(out, 4)""")
    assert lab.client("client", rtt="4ms").run(script, "--chaos", "25").output == local(script).output


def test_a_local_file_does_not_seem_to_change_while_it_is_read(lab):
    script = python(f"""import os
os.path.exists("guess"), os.write(os.open("{lab.scratch}/file", os.O_CREAT | os.O_WRONLY), b"x")
for path in "{lab.scratch}/file", "{lab.scratch}":
    before = os.fstat(file := os.open(path, os.O_RDONLY)).st_ctime_ns
    os.listdir("{lab.scratch}")
    print(os.fstat(file).st_ctime_ns == before)
    os.path.exists("guess"), os.open("{lab.scratch}/other", os.O_CREAT)""")
    assert lab.client("client", rtt="100ms").run(script).output == "True\nTrue\n"


@pytest.mark.parametrize("ways", ["start start", "start start_plain", "start_plain start_plain"])
@pytest.mark.parametrize("machines", [1, 2])
def test_a_database_with_a_shared_index_loses_no_row(lab, ways, machines):
    """SQLite's WAL mode. On two machines the second waits for the first, or says that it cannot."""
    clients = [lab.client(name, rtt="2ms") for name in "ab"[:machines]]
    clients[0].plain("sqlite3 db 'pragma journal_mode = wal; create table t(n)'")
    script = python("""import sqlite3, sys
for turn in range(3):
    db = sqlite3.connect("db", timeout=60, isolation_level=None)
    try:
        db.execute("pragma synchronous = off")
        for n in range(6):
            db.execute("insert into t values (randomblob(3000))"), print("saved")
    except sqlite3.OperationalError as error:
        assert "lock" in str(error), error
    db.close()""")
    jobs = [getattr(clients[n % machines], way)(script) for n, way in enumerate(ways.split())]
    saved = sum(job.finish().output.count("saved") for job in jobs)
    assert saved == 36 or (machines == 2 and saved >= 18)
    assert lab.client("fresh").plain("sqlite3 db 'pragma integrity_check; select count(*) from t'").output == f"ok\n{saved}\n"


def test_errors_are_those_of_local_disk_while_names_are_held(lab):
    script = python(f"""import os, tempfile
for place in ".", "{lab.scratch}":
    os.chdir(tempfile.mkdtemp(dir=place))
    os.symlink("file", "link"), os.symlink("file/", "slashed"), os.mkdir("d"), os.open("d/file", os.O_CREAT)
    for change in lambda: os.open("file", os.O_CREAT), lambda: os.unlink("file"):
        for call in (lambda: os.chdir("file"), lambda: os.stat("link/x"), lambda: os.open("slashed", os.O_CREAT)):
            os.path.exists(os.environ["PWD"] + "/guess"), os.path.exists("file") and os.unlink("file"), os.open("file", os.O_CREAT), change()
            try: call()
            except OSError as error: print(error.errno)""")
    assert lab.client("client", rtt="30ms").run(script).output == local(script, lab.scratch).output


def test_a_new_local_file_is_renamed_and_given_a_mode_and_times_without_waiting(lab):
    """Asking for its times or its folder's would wait, so the script avoids chmod, test, and working in that folder."""
    script = f"""cd {lab.scratch}; ln -s $OLDPWD/header header; mkdir place; echo old >place/kept; {PAUSE}
        read v <header; echo "echo $v" >place/new; perl -e 'chmod 0755, "place/new"'; touch -d @${{#v}} place/new
        {PYTHON} -c 'from os import *; chdir("place"), rename("new", "kept"); assert access("kept", X_OK) and not access("new", F_OK)'
        said=$(env place/kept); touch -ad @${{#v}} place/kept; [ $v = {NEW} ] || perl -e 'chmod 0700, "place/kept"'; (exec -a done cat)
        stat -c '%a %X %Y %h' place/kept; echo $said"""
    stale = Stale(lab, script)
    eventually(lambda: "done\0" in [proc_file(pid, "cmdline") for pid in processes(stale.job)])
    check_the_replaced_script(lab, stale)


def test_the_same_steps_follow_the_truth_when_they_do_wait(lab):
    check_the_replaced_script(lab, Stale(lab, f"""cd {lab.scratch}; ln -s $OLDPWD/header header; mkdir place; echo old >place/kept; {PAUSE}
        read v <header; cd place; echo "echo $v" >new; chmod +x new; touch -d @${{#v}} new
        perl -e 'rename "new", "kept"'; [ -x kept -a ! -e new ]; stat -c '%a %X %Y %h' kept; ./kept
        [ $v = {NEW} ] || chmod 700 kept"""))


def check_the_replaced_script(lab, stale):
    assert local(f"cd {lab.scratch}/place; stat -c '%n %A' *; cat *").output.split()[::2] == ["kept", "old"]
    assert stale.heal().output == local(f"cd {lab.scratch}/place; stat -c '%a 11 %Y %h' *; ./kept").output
    assert stale.job.output.split()[1:] == ["11", "11", "1", NEW] and os.listdir(lab.scratch / "place") == ["kept"]


@pytest.mark.parametrize("undo", ["rmdir $L/d", "mv $L/d $L/gone$n"], ids=["removed", "moved"])
def test_a_local_folder_may_go_while_a_sibling_makes_files_in_it(lab, undo):
    lab.client("client", rtt="20ms").run(f"""L={lab.scratch}
        until [ -e $L/done ]; do [ -e guess ] || {{ echo >$L/d/file && sleep 0.01 && rm $L/d/file; }} || :; sleep 0.01; done 2>/dev/null &
        for n in $(seq 25); do mkdir -p $L/d; [ -e guess ] || {undo} 2>/dev/null || :; done; : >$L/done; wait""")


def test_a_pipe_may_turn_real_while_another_process_uses_it(lab):
    program = PROGRAMS / "pipes_turning_real.py"
    assert lab.client("client").run(f"{PYTHON} {program}").output == "done\n"


def test_two_processes_that_create_one_local_name_get_one_file(lab):
    program = PROGRAMS / "racing_creators.py"
    assert lab.client("client").run(f"{PYTHON} {program} {lab.scratch}").output == "3000 alike\n"
