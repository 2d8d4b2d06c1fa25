"""`ahead run` itself: running ahead, one order, locks, and how a job ends."""
import os
import signal
import subprocess

import pytest
from harness import BIN, PYTHON, ROOT, eventually, local
from harness.stale import NEW, PAUSE, Stale, await_rest, proc_file, processes, supervisor_of
from harness.variants import also_with_a_group_down


@also_with_a_group_down
def test_a_serial_script_runs_to_its_end_with_no_server(lab):
    stale = Stale(lab, f"""{PAUSE}; echo 0 >n; for i in $(seq 40); do xargs expr 1 + <n >new; mv new n; done; cat header
                           exec -a "reached $(cat n)" /usr/bin/head -1""")
    eventually(lambda: any(proc_file(pid, "cmdline").startswith("reached 40") for pid in processes(stale.job)))
    assert stale.heal().output == f"{NEW}\n"
    assert stale.centre.plain("cat n").output == "40\n"


@pytest.mark.parametrize("healed", ["in turn", "at once"])
def test_of_two_who_write_and_then_look_one_sees_the_other(lab, healed):
    clients = {name: lab.client(name, rtt="10ms") for name in ("east", "west")}
    jobs = [clients[me].start(f"ls >/dev/null; {PAUSE}; : >{me}; if [ -e {other} ]; then echo saw; fi", stdin=subprocess.PIPE)
            for me, other in (("east", "west"), ("west", "east"))]
    for job, client in zip(jobs, clients.values()):
        job.read_line()
        client.link("--cut")
        job.tell()
        await_rest(job)
    if healed == "at once":  # Both rightly see the other if both writes come before both looks.
        lab.server("all", "pause"), [client.link("--heal") for client in clients.values()], lab.server("all", "resume")
        assert sorted(job.finish().output for job in jobs) in (["", "saw\n"], ["saw\n"] * 2)
    else:
        assert [client.link("--heal") or job.finish().output for job, client in zip(jobs, clients.values())] == ["", "saw\n"]


COUNTERS = {
    "mkdir": "for i in $(seq 8); do until mkdir lock 2>/dev/null; do sleep 0.01; done; n=$(($(cat count) + 1)); echo $n >count; rmdir lock; echo $n; done",
    "flock": "for i in $(seq 8); do flock lock sh -c 'n=$(($(cat count) + 1)); echo $n >count; echo $n'; done",
    "fcntl": f"""{PYTHON} -c 'import fcntl
for _ in range(8):
    with open("lock", "w") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        n = int(open("count").read()) + 1
        print(n, file=open("count", "w"), flush=True)
    print(n)'""",
    "mapping": f"""{PYTHON} -c 'import fcntl, mmap
file = open("count", "r+")
memory = mmap.mmap(file.fileno(), 0)
for _ in range(8):
    fcntl.lockf(file, fcntl.LOCK_EX)
    memory[0] = n = memory[0] + 1
    fcntl.lockf(file, fcntl.LOCK_UN)
    print(n - ord("0"))'""",
    "sqlite": "for i in $(seq 8); do echo 'update t set n = n + 1 returning n;'; done | sqlite3 -cmd '.timeout 100000' db",
}


@pytest.mark.parametrize("lock", COUNTERS)
@also_with_a_group_down
def test_a_lock_has_one_holder_across_clients(lab, lock):
    east, west = lab.client("east", rtt="6ms"), lab.client("west", rtt="6ms")
    east.run("echo 0 >count; sqlite3 db 'create table t(n); insert into t values(0)'")
    jobs = east.start(COUNTERS[lock]), west.start(COUNTERS[lock]), west.start(COUNTERS[lock], "--chaos", "10")
    assert sorted(int(n) for job in jobs for n in job.finish(timeout=60).output.split()) == list(range(1, 25))


@pytest.mark.parametrize("lock", COUNTERS)
def test_a_jobs_processes_take_turns_at_a_lock_without_the_server(lab, lock):
    client = lab.client("client", rtt="6ms")
    script = f"""echo 0 >count; rm -f db; sqlite3 db 'create table t(n); insert into t values(0)'
        for _ in 1 2 3; do ({COUNTERS[lock]}) & done | cat"""
    for chaos in "0", "20":
        job = client.run(script, "--chaos", chaos)
        assert sorted(map(int, job.output.split())) == list(range(1, 25))
        assert chaos != "0" or "a lock that is taken" not in job.stats["waits"]


def test_a_lock_test_sees_the_locks_of_others_only(lab):
    script = f"""{PYTHON} -c 'import fcntl, os, struct
file = open("file", "w")
fcntl.lockf(file, fcntl.LOCK_EX, 5, 10)
def test():
    kind, _, start, length = struct.unpack("hhqq8x", fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqq8x", fcntl.F_WRLCK, 0, 0, 0)))
    print(kind, start, length, flush=True)
test()
os.wait() if os.fork() else test()'"""
    assert lab.client("client").run(script).output == local(script, lab.scratch).output


def test_a_lock_test_needs_no_server_for_a_lock_that_a_sibling_takes_during_it(lab):
    job = lab.client("client").run(f"""{PYTHON} -c 'import fcntl, os, struct
file, (cue, give), places = open("file", "w"), os.pipe(), range(0, 200, 2)
if not os.fork():
    for at in places: os.read(cue, 1), fcntl.lockf(file, fcntl.LOCK_EX, 1, at)
    os.read(cue, 1), os._exit(0)
for at in places:
    os.write(give, b".")
    while fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqq8x", fcntl.F_WRLCK, 0, at, 1))[0] == fcntl.F_UNLCK: pass
os.write(give, b"."), os.wait()'""")
    assert "testing a lock" not in job.stats["waits"]


def test_a_temporary_file_that_dies_young_is_not_sent(lab):
    """A cut may fall within the life of some, so it is enough that a few of the hundred are not."""
    client = lab.client("client", rtt="60ms")
    local("for n in {1..100}; do head -c 50000 /dev/urandom >$n; done", lab.scratch)
    before = client.wire_bytes()[0]
    client.run(f"""for noise in {lab.scratch}/{{1..100}}; do
        perl -e 'undef $/; $bytes = <>; open F, ">temporary"; print F $bytes; close F; unlink "temporary"' $noise
    done""")
    assert client.wire_bytes()[0] - before < 95 * 50000


def test_a_batch_waits_for_a_temporary_file_to_die(lab):
    """It waits only for a second, which a busy machine may overrun, so one try of many is enough."""
    client = lab.client("client", rtt="60ms")

    def bytes_sent():
        before = client.wire_bytes()[0]
        client.run("""perl -e 'read STDIN, $noise, 1 << 20; open F, ">", @ARGV; print F $noise; close F or die;
                               select undef, undef, undef, 0.1; unlink @ARGV' $(mktemp -p .) </dev/urandom; :""")
        return client.wire_bytes()[0] - before
    assert any(bytes_sent() < 100_000 for _ in range(30))


def test_a_removed_file_keeps_its_bytes_for_whoever_has_it_open(lab):
    """The opener lives on; then only its child does; then the file has a second name."""
    script = """for n in {1..5}; do
        (echo own >f); exec 3<f; rm f; sleep 0.2; cat <&3
        (echo inherited >f; exec 3<f; rm f; (sleep 0.2; cat <&3) &) | cat
        (echo linked >f; ln f g; rm f); sleep 0.1; cat g; rm g
    done"""
    assert lab.client("client", rtt="20ms").run(script).output == "own\ninherited\nlinked\n" * 5


@pytest.mark.lab(settings=['lock_lease = "1s"'])
def test_a_holder_that_was_cut_off_is_fenced(lab):
    office, centre = lab.client("office"), lab.client("centre")
    holder = office.start(f"exec 3>>data; flock 3; {PAUSE}; echo late >&3; echo saved", stdin=subprocess.PIPE)
    holder.read_line()
    office.link("--cut")
    holder.tell()
    centre.run("flock data sh -c 'echo next >>data'")
    office.link("--heal")
    assert holder.finish(125).output == "" and "lock" in holder.errors
    assert centre.plain("cat data").output == "next\n"


@pytest.mark.parametrize("victim", ["supervisor", "daemon", "ahead run"])
def test_a_job_ends_with_its_supervisor_or_daemon_and_drops_held_output(lab, victim):
    stale = Stale(lab, f"{PAUSE}; cat header | tee {lab.scratch}/copy log; sleep 1000 & sleep 1000")
    job = stale.job
    if victim == "daemon":
        stale.office.daemon("kill"), stale.office.remove_socket()
    else:
        os.kill(supervisor_of(job) if victim == "supervisor" else job.process.pid, signal.SIGKILL)
    assert job.finish(None, timeout=60).status != 0 and job.output == ""
    assert "may not be saved" in job.errors or victim == "ahead run"
    eventually(lambda: not processes(job))
    assert not (lab.scratch / "copy").exists()


@pytest.mark.lab(leases=False)  # under a lease the last job needs no server
def test_bad_input_gets_a_message_and_a_status(lab):
    client = lab.client("client")

    def fails(words, status, message, cwd=client.mount):
        job = local(f"{BIN}/ahead run {words}", cwd, status=None)
        assert job.status == status if status else job.status != 0, words
        assert message in job.errors and job.output == "", words

    client.plain("touch data")
    fails("--no-such-option -- true", None, "--no-such-option")
    fails("--max-undo plenty -- true", None, "plenty")
    fails("--patience 0s -- true", None, "--patience")
    fails("-- no-such-program", 127, "no-such-program: command not found")
    fails("-- ./data", 126, "permission denied")
    lab.client("second"), fails("-- true", None, "mount", cwd=lab.scratch)
    job = client.start(f"{PAUSE}; cat data; echo unconfirmed", "--patience", "1s", stdin=subprocess.PIPE)
    job.read_line()
    lab.server("all", "kill")
    job.tell()
    assert job.finish(125).output == "" and "server" in job.errors


def test_status_and_streams_are_the_commands_own(lab):
    client = lab.client("client", rtt="5ms")
    run = f"{BIN}/ahead run --chaos 30 --"
    assert client.run("ls; exit 7", status=7) and client.run("ls; kill -TERM $$", status=-signal.SIGTERM)
    tell = f"{PYTHON} -c 'import os; print(os.lseek(1, 0, os.SEEK_CUR))'"
    for log in "log", lab.scratch / "log":
        client.plain(f"""seq 3 >input; {{ echo before; {run} bash -c "cat input; echo error >&2; {tell}; cat"; echo after; }} <input >{log} 2>&1""")
        assert client.plain(f"cat {log}").output.split() == "before 1 2 3 error 19 1 2 3 after".split()


def test_a_background_process_outlives_the_command(lab):
    client = lab.client("client")
    job = client.run(f"(until [ -e {lab.scratch}/go ]; do sleep 0.02; done; echo late >$TMPDIR/x; mv $TMPDIR/x result) &>/dev/null & echo $TMPDIR")
    (lab.scratch / "go").touch()
    eventually(lambda: not processes(job))
    assert client.plain("cat result").output == "late\n" and not os.path.exists(job.output.strip())


def test_another_processes_pipe_can_be_written_through_proc(lab):
    script = "(me=$BASHPID; echo first; sh -c \"echo second >/proc/$me/fd/1\" >/dev/null; echo third) | cat"
    assert lab.client("office", rtt="20ms").run(script).output == "first\nsecond\nthird\n"


def test_the_table_of_system_calls_is_current():
    document = (ROOT / "docs/internals/system-calls.md").read_text()
    assert local(f"{BIN}/ahead-runtime --list-calls").output in document
