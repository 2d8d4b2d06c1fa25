"""A job's processes keep their ids through rollbacks: in system calls, in /proc, and for outsiders."""
import os
import signal

import pytest
from harness import PROGRAMS, PYTHON, eventually, local
from harness.rigs.process import preloaded
from harness.stale import NEW, PAUSE, Stale, processes


@pytest.mark.lab(leases=False)  # --chaos fails only guesses
def test_calls_that_name_a_process_take_the_id_that_it_knows(lab):
    local(f"cc -o {lab.scratch}/own_ids {PROGRAMS}/own_ids.c")
    job = lab.client("client", rtt="5ms").run(f"{lab.scratch}/own_ids", "--chaos", "80")
    assert job.output == local("./own_ids", lab.scratch).output
    assert job.stats["processes_rolled_back"] > 0


@pytest.mark.parametrize("chaos", ["0", "60"])
@pytest.mark.lab(leases=False)  # --chaos fails only guesses
def test_ps_and_proc_show_the_jobs_own_processes(lab, chaos):
    script = f"exec bash {PROGRAMS}/process_tree.sh tree{lab.pid('server-1')}"
    job = lab.client("client", rtt="5ms").run(script, "--chaos", chaos)
    assert job.output.split("\n") == local(script, lab.scratch, env={"TMPDIR": str(lab.scratch)}).output.split("\n"), job.errors
    assert (job.stats["processes_rolled_back"] > 0) == (chaos != "0")


def test_a_job_does_not_list_a_process_that_a_wrong_guess_started(lab):
    stale = Stale(lab, f"""{PAUSE}; (read v <header; [ $v = {NEW} ] || perl -e sleep) & read
        pgrep -cs 0 -x perl >{lab.scratch}/count || wait""")
    stale.go_on()
    stale.heal()
    assert (lab.scratch / "count").read_text() == "0\n"


def test_outsiders_do_not_take_a_checkpoint_for_the_program(lab):
    stale = Stale(lab, f"{PAUSE}; read v <header; read")
    assert local(f"pgrep -cs {stale.job.process.pid} -x bash").output == "1\n"


# Each writes its pid before its first guess, and prints what it gets once it has the fresh value.
DAEMON = """import os, signal, sys, threading
open(sys.argv[1], "w").write(str(os.getpid())); signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGHUP])
{start}; print("ready"); input(); value = open("header").read().strip()
if value == "stale-value": {stale}
print(value)
while info := signal.sigwaitinfo([signal.SIGUSR1, signal.SIGHUP]): print(info.si_signo, info.si_pid, info.si_code)"""
THREAD = "threading.Thread(target=signal.pause, daemon=True).start()"
DAEMONS = {"running": ("pass", "pass"), "exited": ("pass", "os._exit(1)"), "with threads": (THREAD, "pass"),
           "exited with threads": (THREAD, "os._exit(1)"), "in another program": ("pass", "os.execl(\"/bin/sleep\", \"-\", \"100\")"),
           "leading a session": ("os.setsid()", "pass"), "killed by itself": ("pass", "os.kill(os.getpid(), 15)")}


def rolled_back_daemon(lab, kind, **options):
    start, stale = DAEMONS[kind]
    program = DAEMON.format(start=start, stale=stale)
    stale = Stale(lab, f"{PYTHON} -uc '{program}' {lab.scratch}/pid || echo ended with $?", **options)
    stale.office.link("--heal")
    assert stale.job.read_line() == f"{NEW}\n"
    return stale.job, int((lab.scratch / "pid").read_text())


@pytest.mark.parametrize("kind", DAEMONS)
def test_outsiders_reach_a_process_by_its_first_pid_after_a_rollback(lab, kind):
    job, pid = rolled_back_daemon(lab, kind)
    for number in signal.SIGUSR1, signal.SIGHUP, signal.SIGUSR1:
        (os.killpg if kind == "leading a session" and number == signal.SIGHUP else os.kill)(pid, number)
        assert job.read_line() == f"{number} {os.getpid()} 0\n"
    os.kill(pid, signal.SIGTERM)
    assert job.finish().output == "ended with 143\n" and job.stats["processes_rolled_back"] > 0
    eventually(lambda: not os.path.exists(f"/proc/{pid}"))


@pytest.mark.parametrize("loop", ["exec /bin/sh $0", "while :; do :; done"], ids=["in execve", "spinning"])
def test_outsiders_reach_a_process_that_was_rolled_back_as_it_started_a_program(lab, loop):
    (lab.scratch / "loop").write_text(loop)
    program = DAEMON.format(start="pass", stale=f'os.execl("/bin/sh", "sh", "{lab.scratch}/loop")')
    stale = Stale(lab, f"{PYTHON} -uc '{program}' {lab.scratch}/pid || echo ended with $?", spinning=1)
    stale.office.link("--heal")
    assert stale.job.read_line() == f"{NEW}\n"
    os.kill(int((lab.scratch / "pid").read_text()), signal.SIGTERM)
    assert stale.job.finish(timeout=20).output == "ended with 143\n"


# As on a busy machine, a relay has been killed by the time that the supervisor acts on the news that it was continued.
LATE_REAPER = """#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int waitid(idtype_t kind, id_t id, siginfo_t* info, int options) {
  const int result = syscall(SYS_waitid, kind, id, info, options, 0);
  if (result == 0 && info->si_code == CLD_CONTINUED) sleep(1);
  return result;
}"""


@pytest.mark.parametrize("reaper", ["prompt", "late"])
def test_signals_that_cannot_be_caught_reach_it_too(lab, reaper):
    job, pid = rolled_back_daemon(lab, "running", env=preloaded(lab, LATE_REAPER) if reaper == "late" else {})
    os.kill(pid, signal.SIGSTOP)
    eventually(lambda: [state for other, state in processes(job).items() if other != pid].count("T") == 1)
    os.kill(pid, signal.SIGCONT)
    os.kill(pid, signal.SIGUSR1)
    assert job.read_line().startswith(f"{signal.SIGUSR1} ")
    os.kill(pid, signal.SIGKILL)
    assert job.finish().output == "ended with 137\n"


def test_a_signal_to_a_process_that_has_exited_under_a_wrong_guess_is_kept(lab):
    program = DAEMON.format(start="pass", stale="os._exit(1)").replace("while info :=", "if info :=")
    stale = Stale(lab, f"{PYTHON} -uc '{program}' {lab.scratch}/pid; exit")
    os.kill(int((lab.scratch / "pid").read_text()), signal.SIGUSR1)
    assert stale.heal().output.startswith(f"{NEW}\n{signal.SIGUSR1} ")


def test_a_robust_mutex_tells_of_a_sigkill_after_a_rollback(lab):
    local(f"cc -pthread -o mutexes {PROGRAMS}/mutexes.c", lab.scratch)
    Stale(lab, f"{lab.scratch}/mutexes killed {lab.scratch}/mapped || :").heal()
    owner_died = (0x40000000).to_bytes(4, "little")
    eventually(lambda: (lab.scratch / "mapped").read_bytes()[:4] == owner_died, seconds=10)


def test_a_child_is_told_when_the_thread_that_forked_it_ends(lab):
    job = lab.client("client", rtt="5ms").run(f"""{PYTHON} -c 'import ctypes, os, signal, threading
ready, PR_SET_PDEATHSIG = os.pipe(), 1
def fork():
    if os.fork() == 0: ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGTERM); os.write(ready[1], b"x"); signal.alarm(20); signal.pause()
    os.read(ready[0], 1); os.access("absent", os.F_OK)
threading.Thread(target=fork).start()
while True:
    try: print(os.wait()[1]); break
    except ChildProcessError: pass'""", "--chaos", "30")
    assert job.output == f"{signal.SIGTERM}\n"


def test_a_signal_to_the_first_pid_is_not_overtaken_by_later_input(lab):
    program = DAEMON.format(start="pass", stale="pass").rpartition("\n")[0] + """
while os.read(0, 1): print(bool(signal.sigtimedwait([signal.SIGUSR1], 0)))"""
    stale = Stale(lab, f"{PYTHON} -uc '{program}' {lab.scratch}/pid; exit")
    stale.office.link("--heal")
    assert stale.job.read_line() == f"{NEW}\n"
    pid = int((lab.scratch / "pid").read_text())
    for _ in range(200):
        os.kill(pid, signal.SIGUSR1)
        stale.job.tell()
        assert stale.job.read_line() == "True\n"
