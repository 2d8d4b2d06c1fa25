"""Outsiders reach a process by every pid that it has had, whatever its rollbacks."""
import contextlib
import os
import resource
import signal
import subprocess

import pytest
from harness import eventually, local
from harness.rigs.guess import GUESSES, after_a_guess, guessing_python
from harness.stale import OLD, Stale, await_rest, proc_file, processes, stat_of

pytestmark = pytest.mark.lab(leases=False)


def present_pid(job):
    """A checkpoint has its process's name for a moment after it is forked."""
    def only_one():
        shown = [pid for pid in processes(job) if proc_file(pid, "comm").startswith("python")]
        return len(shown) == 1 and shown[0]
    return eventually(only_one)


def rolled_back_twice(lab, then, guess="pass"):
    """Returns the job and the three pids that its process has had. It goes on with `then` at its next line of input."""
    stale = Stale(lab, guessing_python(lab, f"""heard = []
signal.signal(signal.SIGUSR1, lambda *_: heard.append(1)), print("ready", flush=True)
for fresh in "fresh-value", "later-value":
    sys.stdin.readline()
    if open("header").read().strip() != fresh: {guess}
    print(os.getpid(), flush=True)
sys.stdin.readline()
{then}"""))
    stale.office.link("--heal")
    pids = [int(stale.job.read_line()), present_pid(stale.job)]
    stale.office.link("--cut"), stale.centre.plain("echo later-value >header"), stale.go_on(), stale.office.link("--heal")
    stale.job.read_line()
    pids.append(present_pid(stale.job))
    assert len(set(pids)) == 3
    return stale.job, pids


@pytest.mark.parametrize("guess", ["pass", "os._exit(1)"], ids=["runs on", "exits"])
def test_a_signal_to_a_later_pid_acts_before_the_input_that_follows_it(lab, guess):
    """P26."""
    job, pids = rolled_back_twice(lab, "print(heard)", guess)
    os.kill(pids[1], signal.SIGUSR1), job.tell()
    assert job.finish().output == "[1]\n"
    eventually(lambda: not set(pids) & set(processes(job)))


def test_a_later_pid_stops_continues_and_kills_its_process(lab):
    job, (_, later, present) = rolled_back_twice(lab, "pass")
    for _ in range(20):
        os.kill(later, signal.SIGSTOP), eventually(lambda: stat_of(present, present)[0] == "T")
        os.kill(later, signal.SIGCONT), eventually(lambda: stat_of(present, present)[0] != "T")
    os.kill(later, signal.SIGKILL)
    assert job.finish(None).status in (-signal.SIGKILL, 128 + signal.SIGKILL)


SETTINGS = """print(os.nice(0), len(os.sched_getaffinity(0)), *(resource.getrlimit(which)
      for which in (resource.RLIMIT_CPU, resource.RLIMIT_NOFILE, resource.RLIMIT_CORE)))"""
AS_SET = "19 1 (998, 999) (500, 2000) (4096, 8192)\n"


def change_settings(pid):
    local(f"""renice -n 19 -p {pid} && taskset -pc {min(os.sched_getaffinity(0))} {pid} &&
        prlimit --pid {pid} --cpu=998:999 --nofile=500:2000 --core=4096:8192""")


@pytest.mark.parametrize("which", [0, 1], ids=["first", "later"])
def test_what_an_outsider_sets_by_an_old_pid_holds_before_the_input_that_follows_it(lab, which):
    """P26."""
    job, pids = rolled_back_twice(lab, SETTINGS)
    change_settings(pids[which]), job.tell()
    assert job.finish().output == AS_SET


def test_it_also_reaches_a_process_that_takes_no_input(lab):
    job, (first, later, present) = rolled_back_twice(lab, "pass")
    change_settings(first)
    for pid in present, later:
        eventually(lambda: resource.prlimit(pid, resource.RLIMIT_NOFILE) == (500, 2000))
    assert os.getpriority(os.PRIO_PROCESS, present) == 19


@pytest.mark.parametrize("guess, then", [("control", "pass"), ("wrong", "pass"), ("wrong", "os._exit(1)")])
def test_an_outsiders_limits_on_files_and_cores_outlast_a_rollback(lab, guess, then):
    job = after_a_guess(lab, guessing_python(lab, f"""open("{lab.scratch}/pid", "w").write(str(os.getpid()))
pause()
if not is_fresh(): {then}
sys.stdin.read()
{SETTINGS}"""), guess, meanwhile=lambda _: change_settings(int((lab.scratch / "pid").read_text())))
    assert job.output == AS_SET


@pytest.mark.parametrize("guesser", [0, 1], ids=["first guesses", "second guesses"])
@pytest.mark.parametrize("reniced", [0, 1, 2], ids=["first", "second", "third"])
def test_what_an_outsider_has_set_for_one_thread_stays_that_threads(lab, guesser, reniced):
    def change(_):
        tid = (lab.scratch / "tids").read_text().split()[reniced]
        local(f"renice -n 19 -p {tid} && taskset -pc {min(os.sched_getaffinity(0))} {tid}")

    job = after_a_guess(lab, guessing_python(lab, f"""all_there, seen = threading.Barrier(3), {{}}
def work(number):
    all_there.wait()
    if number == {guesser}:
        open("{lab.scratch}/tids", "w").write(" ".join(str(one.native_id) for one in threading.enumerate()))
        pause(), is_fresh(), sys.stdin.read()
    all_there.wait()
    seen[number] = os.nice(0), len(os.sched_getaffinity(0))
    all_there.wait()
for number in 1, 2: threading.Thread(target=work, args=[number]).start()
work(0), print([seen[number] for number in range(3)])"""), "wrong", meanwhile=change)
    before = os.nice(0), len(os.sched_getaffinity(0))
    assert job.output == f"{[(19, 1) if number == reniced else before for number in range(3)]}\n"


def test_what_an_outsider_sets_by_the_pid_that_the_job_knows_reaches_a_plain_program(lab):
    job = lab.client("client").start("setpriv sh -c 'echo $$; sleep 999' & echo $!; wait")
    pids = int(job.read_line()), int(job.read_line())
    known = next(pid for pid in pids if proc_file(pid, "comm") != "sh\n")
    change_settings(known)
    eventually(lambda: all(os.getpriority(os.PRIO_PROCESS, pid) == 19 for pid in pids))


@GUESSES
def test_the_limits_on_files_and_cores_that_a_wrong_guess_has_set_are_taken_back(lab, guess):
    job = after_a_guess(lab, guessing_python(lab, """both = resource.RLIMIT_NOFILE, resource.RLIMIT_CORE
before = [*map(resource.getrlimit, both)]
pause()
if not is_fresh(): [resource.setrlimit(which, (100, 100)) for which in both]
sys.stdin.read(), print(before == [*map(resource.getrlimit, both)])"""), guess)
    assert job.output == "True\n"


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("leader", ["is_fresh(), os.setsid(), os.execlp('sh', *SHELL)",
                                    "os.setsid(), os.execlp('setpriv', 'setpriv', *SHELL)"], ids=["rolled back", "plain"])
def test_a_group_keeps_its_number_for_as_long_as_it_has_workers(lab, leader, number):
    """P26, P27."""
    stale = Stale(lab, guessing_python(lab, f"""SHELL = "sh", "-c", "sleep 999 &"
ended, alive = os.pipe()
os.set_inheritable(alive, True), pause()
wait(group := fork(lambda: ({leader}))), os.close(alive)
print(group, flush=True), os.read(ended, 1), print("ended", flush=True), sys.stdin.read()"""))
    stale.office.link("--heal")
    group = int(stale.job.read_line())
    eventually(lambda: not proc_file(group, "stat"))
    os.killpg(group, number)
    assert stale.job.read_line() == "ended\n"
    eventually(lambda: local(f"kill -0 -- -{group}", status=None).status != 0)
    stale.job.finish()


@GUESSES
def test_a_group_in_the_jobs_own_session_is_stopped_only_once(lab, guess):
    """P15. Had the leader's relay stayed in the group, it would pass its copy of the stop on after the SIGCONT."""
    job = after_a_guess(lab, guessing_python(lab, """def command():
    os.setpgid(0, 0), pause(), is_fresh(), os.kill(0, signal.SIGTTIN), sys.stdin.read()
def shell():
    os.setsid()
    child = fork(command)
    while os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1]): os.killpg(child, signal.SIGCONT), print("stopped")
wait(fork(shell))"""), guess)
    assert job.output == "stopped\n"


@contextlib.contextmanager
def stuck_in_a_wrong_guess(lab, start=""):
    """The mount is another client's, whose daemon is paused. Yields the job, its first pid, and what lets the mount answer."""
    daemon = (third := lab.client("third")).pid
    os.kill(daemon, signal.SIGSTOP)
    try:
        stale = Stale(lab, guessing_python(lab, f"""{start}
signal.signal(signal.SIGUSR1, lambda *_: os.write(1, b"heard\\n")), pause()
if "{OLD}" in open("header").read(): os.path.exists("{third.mount}/absent"), os.mkdir("wrong")
print(os.getpid(), flush=True), sys.stdin.read(), print(os.path.exists("wrong"))"""))
        stale.office.link("--heal")
        yield stale.job, int(stale.job.read_line()), lambda: os.kill(daemon, signal.SIGCONT)
    finally:
        os.kill(daemon, signal.SIGCONT)


THREADS = pytest.mark.parametrize("start", ["", "threading.Thread(target=time.sleep, args=[999], daemon=True).start()"],
                                  ids=["alone", "threads"])


@THREADS
def test_a_process_that_was_stuck_on_a_mount_gets_each_signal_once_and_becomes_a_relay(lab, start):
    with stuck_in_a_wrong_guess(lab, start) as (job, pid, let_go):
        os.kill(pid, signal.SIGUSR1)
        assert job.read_line() == "heard\n"
        let_go(), eventually(lambda: proc_file(pid, "comm") == "ahead-relay\n"), await_rest(job)
        os.kill(pid, signal.SIGUSR1)
        assert job.read_line() == "heard\n"
        assert job.finish().output == "False\n"


@THREADS
@pytest.mark.parametrize("number", [0, signal.SIGTERM, signal.SIGKILL])
def test_it_ends_with_its_successor_though_the_mount_never_answers(lab, start, number):
    with stuck_in_a_wrong_guess(lab, start) as (job, pid, _):
        os.kill(pid, number)
        if number:
            job.process.wait(timeout=30)
        assert job.finish(None).status in ((-number, 128 + number) if number else (0,))
        eventually(lambda: pid not in processes(job))


def test_every_pid_of_a_process_under_chaos_still_reaches_it(lab):
    client = lab.client("client", "2ms")
    client.plain("echo >header")
    job = client.start(guessing_python(lab, """signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
for turn in range(60):
    open("header").read(), os.mkdir(str(turn)), print(os.getpid(), flush=True)
    print(signal.sigwaitinfo([signal.SIGUSR1]).si_pid, flush=True)"""), "--chaos", "40", stdin=subprocess.PIPE)
    pids = []
    for turn in range(60):
        pids.append(int(job.read_line()))
        pids += [pid for pid in processes(job) if proc_file(pid, "comm").startswith("python") and stat_of(pid, pid)[:1] == ["S"]]
        os.kill(pids[turn], signal.SIGUSR1)
        assert job.read_line() == f"{os.getpid()}\n"
    assert job.finish().stats["processes_rolled_back"] > 1


@pytest.mark.skipif(os.geteuid() != 0, reason="an ordinary user could not fork under that limit")
def test_a_process_that_has_used_up_the_jobs_relays_waits_and_goes_on(lab):
    """Root is not held to the limit, from which the job takes a cap of 16 checkpoints. Relays may have half."""
    client = lab.client("client", "2ms")
    client.plain("echo >header")
    script = "for turn in {1..200}; do read <header; : >$turn; echo; done; (read <header; echo done); read"
    job = client.start(script, "--chaos", "50", stdin=subprocess.PIPE, wrapper=["prlimit", "--nproc=16:"])
    while job.read_line() != "done\n":
        pass
    eventually(lambda: [proc_file(pid, "comm") for pid in processes(job)].count("ahead-relay\n") in range(9, 12))
    job.tell()
    assert job.finish().stats["waits"]["a process that cannot be checkpointed"]


def test_an_undumpable_process_is_not_rolled_back(lab):
    """Only root could trace it."""
    stale = Stale(lab, guessing_python(lab, "libc.prctl(4, 0), pause(), print(is_fresh(), os.getpid(), flush=True), input()"))
    stale.office.link("--heal")
    assert stale.job.read_line() == f"True {present_pid(stale.job)}\n"
