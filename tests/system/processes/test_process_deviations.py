"""The known deviations of docs/use/differences.md that concern channels, processes and signals."""
import os
import signal
import time
from pathlib import Path

import pytest
from harness import PYTHON, Job, local
from harness.rigs.outsider import python, sigqueue
from harness.rigs.process import PROGRAMS
from harness.stale import OLD, PAUSE, Stale, await_rest, proc_file, processes


@pytest.mark.parametrize("case", [
    "program_of_another", "low_limit_on_files", "own_limits_in_proc", "last_signal_through_execve",
    "files_of_a_zombie", "core_limit_of_another", "addresses_of_a_passed_connection", "credentials_of_a_passed_connection",
    "outsider_at_a_fifo", "passed_pidfd", "outsider_first_in_the_queue", "edge_for_a_writer",
    "last_signal_to_a_thread", "many_of_the_last_signal"])
def test_a_job_gives_what_linux_gives(lab, case):
    program = f"exec {PYTHON} -u {PROGRAMS}/deviations.py {lab.scratch}/outsider"
    assert lab.adopt(Job(f"{program} serve", lab.scratch)).read_line() == "ready\n"
    expected = local(f"{program} {case}", lab.scratch, env={"TMPDIR": str(lab.scratch)}).output
    assert lab.client("client", "20ms").run(f"{program} {case}", timeout=60).output == expected


@pytest.mark.parametrize("case", ["writer_through_proc", "reader_through_proc"])
def test_an_outsider_who_opens_a_pipe_through_proc_is_refused(lab, case):
    program = f"exec {PYTHON} -u {PROGRAMS}/deviations.py {lab.scratch}/outsider"
    assert lab.adopt(Job(f"{program} serve", lab.scratch)).read_line() == "ready\n"
    assert lab.client("client", "20ms").run(f"{program} {case}", timeout=60).output == "'ENXIO'\n"


def test_an_outsider_at_a_fifo_in_a_private_folder_counts_at_once(lab):
    program, folder = f"exec {PYTHON} -u {PROGRAMS}/deviations.py {lab.scratch}/outsider", lab.scratch / "private"
    folder.mkdir()
    assert lab.adopt(Job(f"{program} serve", lab.scratch)).read_line() == "ready\n"
    job = lab.client("client", "20ms").run(f"TMPDIR={folder} {program} outsider_at_a_fifo", "--private", str(folder), timeout=60)
    assert job.output == "{'EAGAIN'}\n"


@pytest.mark.parametrize("case, answer", [("high_descriptor", "EBADF"), ("sigsys", "('EINVAL', [])")])
def test_what_the_runtime_keeps_for_itself_is_refused(lab, case, answer):
    assert lab.client("client").run(f"exec {PYTHON} -u {PROGRAMS}/deviations.py none {case}").output == answer + "\n"


@pytest.mark.parametrize("flags", [(), ("--chaos", "20")], ids=["calm", "chaos"])
@pytest.mark.parametrize("place", ["share", "local disk"])
def test_a_scripts_children_can_name_read_and_run_its_shell(lab, place, flags):
    client = lab.client("client", "5ms")
    shell = (client.mount if place == "share" else lab.scratch) / "shell"
    client.plain(f"cp /bin/dash {shell}; ln -s shell {shell}.link")
    script = f"""{shell}.link -c 'readlink /proc/$$/exe; realpath /proc/$$/exe
        cmp /proc/$$/exe /bin/dash; stat -c %F /proc/$$/exe
        /proc/$$/exe -c "echo ran"; rm {shell}; /bin/test -e /proc/$$/exe; echo $?; cp /bin/dash {shell}
        exec bash -c "readlink /proc/$$/exe; :"'"""
    expected = client.plain(script).output
    assert client.run(script, *flags, timeout=60).output == expected


@pytest.mark.parametrize("blocks", [0, 1])
@pytest.mark.parametrize("name", ["limits", "status"])
def test_proc_can_be_read_under_a_small_limit_on_file_size(lab, name, blocks):
    script = f"(ulimit -f {blocks}; cat /proc/self/{name} | wc -l) || echo status $?"
    assert lab.client("client", "5ms").run(script).output == local(script, lab.scratch).output


def test_a_pid_that_ps_has_shown_outlasts_a_second_rollback(lab):
    stale = Stale(lab, "exec " + python("""print("ready")
for _ in range(2): input(), print(open("header").read().strip())
input()"""))
    stale.office.link("--heal")
    assert stale.job.read_line() == "fresh-value\n"
    shown, = (pid for pid in processes(stale.job) if proc_file(pid, "comm").startswith("python"))
    stale.office.link("--cut")
    stale.centre.plain("echo later-value >header")
    stale.go_on()
    stale.office.link("--heal")
    assert stale.job.read_line() == "later-value\n"
    assert shown in processes(stale.job) and proc_file(shown, "cmdline")


WITHOUT_PTRACE = [*PYTHON.split(), "-c", """import ctypes, os, struct, sys
load_number, if_equal, give, ptrace, refuse, allow = 0x20, 0x15, 0x06, 101, 0x5_0001, 0x7fff_0000
steps = [(load_number, 0, 0, 0), (if_equal, 0, 1, ptrace), (give, 0, 0, refuse), (give, 0, 0, allow)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0  # PR_SET_SECCOMP
os.execv(sys.argv[1], sys.argv[1:])"""]


@pytest.mark.parametrize("wrapper", [[], WITHOUT_PTRACE], ids=["allowed", "forbidden"])
def test_pending_signals_are_counted_through_a_rollback_whether_or_not_ptrace_is_allowed(lab, wrapper):
    stale = Stale(lab, python("""import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [40])
open(os.environ["PID"], "w").write(str(os.getpid())), print("ready"), input(), open("header").read()
input(), print(sum(bool(signal.sigtimedwait([40], 0.2)) for _ in range(4)))"""),
                  env={"PID": str(lab.scratch / "pid")}, wrapper=wrapper)
    for _ in range(3):
        os.kill(int((lab.scratch / "pid").read_text()), 40)
    stale.job.tell()
    stale.office.link("--heal")
    job = stale.job.finish(timeout=60)
    assert job.output == "3\n"
    assert "forbids ptrace of a child, so this job does not run ahead" in job.errors if wrapper else job.stats["wrong_guesses"]


@pytest.mark.parametrize("wrapper", [[], ["setpriv", "--bounding-set", "-sys_nice"]], ids=["privileged", "ordinary"])
def test_a_thread_keeps_a_higher_priority_than_the_one_that_guessed_wrong(lab, wrapper):
    stale = Stale(lab, python("""import os, threading
(other := threading.Thread(target=threading.Event().wait, daemon=True)).start()
before = os.getpriority(os.PRIO_PROCESS, other.native_id)
os.nice(1), print("ready"), input(), open("header").read()
print(os.getpriority(os.PRIO_PROCESS, other.native_id) - before)"""), wrapper=wrapper)
    assert stale.heal().output == "0\n"


def thread_deviations(lab, case):
    local(f"cc -pthread -o program {PROGRAMS}/thread_deviations.c", lab.scratch)
    return f"exec {lab.scratch}/program {case}"


def run(lab, how, script):
    client = lab.client("client", "20ms")
    return (client.run if how == "job" else client.plain)(script, timeout=60).output


in_a_job_and_on_the_mount = pytest.mark.parametrize("how", ["job", "mount"])


@in_a_job_and_on_the_mount
def test_a_handler_for_the_last_signal_is_not_entered_again_while_it_runs(lab, how):
    assert run(lab, how, thread_deviations(lab, "nesting")) == "1\n"


@pytest.mark.parametrize("number", [62, 64])
def test_a_backtrace_leads_out_of_a_handler(lab, number):
    (lab.scratch / "trace.c").write_text(f"""void trace(int unused) {{ void* frames[32];
        printf("%d", backtrace(frames, 32) > 4); }}
int main() {{ signal({number}, trace), raise({number}); }}""")
    local("cc -w trace.c", lab.scratch)
    assert run(lab, "job", f"{lab.scratch}/a.out") == "1"


@in_a_job_and_on_the_mount
def test_the_holder_of_a_mutex_inherits_the_priority_of_its_waiter(lab, how):
    if local("chrt -f 1 true", status=None).status != 0:
        pytest.skip("real-time priorities are not allowed")
    assert run(lab, how, thread_deviations(lab, "inheritance")) == "1\n"


def test_a_mutex_inherits_no_priority_after_a_rollback(lab):
    """See journal/what-a-new-process-lacks.md."""
    if local("chrt -f 1 true", status=None).status != 0:
        pytest.skip("real-time priorities are not allowed")
    stale = Stale(lab, f"{PAUSE}; read v <header; [ $v != {OLD} ] || read; {thread_deviations(lab, 'inheritance')}")
    assert stale.heal().output == "0\n"


@pytest.mark.skipif(Path("/proc/sys/kernel/core_pattern").read_text() != "core\n", reason="core files go elsewhere")
@in_a_job_and_on_the_mount
def test_a_fault_whose_signal_is_blocked_leaves_a_core_file(lab, how):
    crash = python("import ctypes, signal; signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGSEGV]); ctypes.string_at(0)")
    assert "core" in run(lab, how, f"cd {lab.scratch}; ulimit -c unlimited; {crash} || ls")


@pytest.mark.skipif(Path("/proc/sys/kernel/core_pattern").read_text() != "core\n", reason="core files go elsewhere")
@in_a_job_and_on_the_mount
def test_a_blocked_fault_of_another_kind_leaves_a_core_file(lab, how):
    (lab.scratch / "trap.c").write_text("#include <signal.h>\nint main() { sigblock(-1); __builtin_trap(); }")
    assert "core" in run(lab, how, f"cd {lab.scratch}; cc -w trap.c; ulimit -c unlimited; ./a.out || ls")


@pytest.mark.skipif(Path("/proc/sys/kernel/core_pattern").read_text() != "core\n", reason="core files go elsewhere")
@in_a_job_and_on_the_mount
def test_a_fault_in_the_handler_of_a_fault_leaves_a_core_file(lab, how):
    (lab.scratch / "trap.c").write_text("""#include <signal.h>
void trap(int unused) { __builtin_trap(); }
int main() { sigaction(SIGILL, &(struct sigaction){.sa_handler = trap}, 0), trap(0); }""")
    assert "core" in run(lab, how, f"cd {lab.scratch}; cc trap.c; ulimit -c unlimited; ./a.out || ls")


@pytest.mark.parametrize("name", ["SIGSEGV", "SIGBUS", "SIGFPE"])
def test_allowing_core_files_does_not_change_what_a_blocked_fault_signal_does(lab, name):
    local(f"cc -pthread -DFAULT={name} -o program {PROGRAMS}/blocked_faults.c", lab.scratch)
    script = f"ulimit -c 1000; exec {lab.scratch}/program"
    assert run(lab, "job", script) == local(script, lab.scratch).output


@pytest.mark.parametrize("state", ["asleep", "stuck"])
def test_a_pid_outlasts_a_rollback_that_finds_its_process_stuck_on_a_mount(lab, state):
    """The mount is another client's, whose daemon is paused."""
    third = lab.client("third")
    daemon, call = third.pid, f'os.stat("{third.mount}/absent")' if state == "stuck" else "0"
    os.kill(daemon, signal.SIGSTOP)
    try:
        stale = Stale(lab, "exec " + python(f"""import os, time
print("ready"), input()
if "{OLD}" in open("header").read(): {call}, time.sleep(600)
print(os.getpid()), input()"""))
        stale.office.link("--heal")
        pid = int(stale.job.read_line())
    finally:
        os.kill(daemon, signal.SIGCONT)
    assert pid in processes(stale.job)


@pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["job", "waiting"])
def test_a_signal_that_only_a_wrong_guess_would_have_caught_ends_a_run_that_waits_too(lab, flags):
    stale = Stale(lab, f"""{PAUSE}; read v <header; if [ $v = {OLD} ]; then trap : USR1
                           while :; do sleep 100 & wait || :; done; fi""", *flags)
    stale.job.process.send_signal(signal.SIGUSR1)
    await_rest(stale.job), stale.office.link("--heal")
    assert stale.job.finish(status=None, timeout=60).status in (-signal.SIGUSR1, 128 + signal.SIGUSR1)


def test_no_signal_is_lost_though_a_crowd_of_threads_has_them_in_hand_at_a_rollback(lab):
    job = lab.client("client", "10ms").start(thread_deviations(lab, "crowd"), "--chaos", "20")
    pid = int(job.read_line())
    for _ in range(20):
        for _ in range(100):
            sigqueue(pid, 62)
        time.sleep(0.1)
    sigqueue(pid, 61)
    assert job.finish(timeout=30).output == "2000\n"


HANDLERS_MASKS = """#include <signal.h>
#include <stdio.h>
#include <ucontext.h>
int blocks(int number) { sigset_t now; sigprocmask(0, 0, &now); return sigismember(&now, number); }
void last(int unused) { printf("last "); }
void first(int unused, siginfo_t* info, void* context) {
  sigset_t* after = &((ucontext_t*)context)->uc_sigmask;
  raise(64), printf("%d%d%d ", blocks(64), blocks(SIGSEGV), sigismember(after, 63));
  sigdelset(after, 63), sigaddset(after, SIGBUS), sigaddset(after, SIGSYS);
}
int main() {
  struct sigaction action = {.sa_sigaction = first, .sa_flags = SA_SIGINFO};
  sigfillset(&action.sa_mask), sigaction(SIGUSR1, &action, 0), signal(64, last), sighold(63), raise(SIGUSR1);
  printf("%d%d%d%d", blocks(63), blocks(64), blocks(SIGSEGV), blocks(SIGBUS));
}"""


@pytest.mark.parametrize("core_blocks", [0, 1000])
def test_a_handlers_mask_and_the_one_that_it_returns_to_are_as_on_linux(lab, core_blocks):
    (lab.scratch / "masks.c").write_text(HANDLERS_MASKS)
    local("cc -w masks.c", lab.scratch)
    script = f"ulimit -c {core_blocks}; {lab.scratch}/a.out"
    assert run(lab, "job", script) == local(script, lab.scratch).output == "111 last 0001"


@pytest.mark.skipif(Path("/proc/sys/kernel/core_pattern").read_text() != "core\n", reason="core files go elsewhere")
@pytest.mark.parametrize("steps", [
    "allow(), sighold(SIGILL), signal(SIGUSR1, allow), raise(SIGUSR1)",
    "sighold(SIGILL), allow()",
    'if (count == 1) allow(), sighold(SIGILL), execl("a.out", "a.out", "again", NULL)',
    "sighold(SIGILL); pthread_t other; pthread_create(&other, 0, allow, 0), pthread_join(other, 0)",
], ids=["handler", "limit", "execve", "thread"])
def test_a_fault_that_was_blocked_earlier_leaves_a_core_file(lab, steps):
    (lab.scratch / "trap.c").write_text(f"""#include <signal.h>
#include <sys/resource.h>
#include <unistd.h>
void allow() {{ setrlimit(RLIMIT_CORE, &(struct rlimit){{-1, -1}}); }}
int main(int count) {{ {steps}; __builtin_trap(); }}""")
    local("cc -w -pthread trap.c", lab.scratch)
    assert "core" in run(lab, "job", f"cd {lab.scratch}; ulimit -Sc 0; ./a.out || ls")


@pytest.mark.parametrize("chaos", ["0", "20"])
def test_signals_during_libcs_generic_call_leave_the_mask_and_the_results_alone(lab, chaos):
    (lab.scratch / "generic.c").write_text("""#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>
volatile int rings;
void ring(int unused) { rings++; }
int main() {
  long wrong = 0, before, now, user = getuid(), status[32];
  signal(SIGALRM, ring), sighold(SIGUSR1), syscall(SYS_rt_sigprocmask, 0, 0, &before, 8), ualarm(200, 200);
  while (rings < 2000) {
    wrong += syscall(SYS_gettid) != syscall(SYS_getpid);
    for (int i = 0; i < 100; i++) wrong += syscall(SYS_getuid) != user;
    wrong += syscall(SYS_rt_sigprocmask, 0, 0, &now, 8) || now != before || syscall(SYS_statx, -100, ".", 0, 0, status);
  }
  printf("%ld", wrong);
}""")
    local("cc -w generic.c", lab.scratch)
    assert lab.client("client", "5ms").run(f"{lab.scratch}/a.out", "--chaos", chaos, timeout=60).output == "0"


@pytest.mark.parametrize("chaos", ["0", "25"])
@pytest.mark.parametrize("call", ["pipe", "pipe-with-handler", "read", "pread", "write", "open"])
def test_a_cancelled_thread_runs_its_destructors(lab, call, chaos):
    local(f"cc -O1 -pthread -fexceptions -o cancelled {PROGRAMS}/process_cancelled.c", lab.scratch)
    assert lab.client("client", "4ms").run(f"{lab.scratch}/cancelled {call}", "--chaos", chaos).output == f"{call} 0\n"


@pytest.mark.parametrize("where", ["mount", "job"])
def test_the_group_of_a_child_that_has_started_a_program_cannot_be_set(lab, where):
    client = lab.client("client")
    assert (client.run if where == "job" else client.plain)(python("""import os, subprocess
with subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, process_group=0) as child:
    child.stdin.write(b"x"), child.stdout.read(1)
    try:
        os.setpgid(child.pid, child.pid)
    except PermissionError:
        print("refused")""")).output == "refused\n"


@pytest.mark.parametrize("chaos", ["0", "25"])
def test_setpgid_is_refused_just_if_the_child_has_started_a_program(lab, chaos):
    script = python("""import itertools, os
for starts, moves_itself, ends in itertools.product([0, 1], repeat=3):
    (heard, said), (stays, goes) = os.pipe(), os.pipe()
    if not (child := os.fork()):
        os.close(goes), os.dup2(stays, 0), os.path.exists("absent"), moves_itself and os.setpgid(0, 0)
        starts and os.execlp("cat", "cat")
        os.close(said), os.read(0, 1), os._exit(0)
    os.close(said), os.read(heard, 1)
    if ends: os.close(goes), os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
    try: os.setpgid(child, child), print("set")
    except PermissionError: print("refused")
    ends or os.close(goes), os.wait()""")
    assert local(script, lab.scratch).output == "set\n" * 4 + "refused\n" * 4
    assert lab.client("client", "4ms").run(script, "--chaos", chaos).output == "set\n" * 4 + "refused\n" * 4
