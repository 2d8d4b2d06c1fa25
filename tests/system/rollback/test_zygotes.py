"""Programs that start alike share one parked clone, and each must come back as it was."""
import os
import signal
from contextlib import suppress

from harness import PYTHON, local
from harness.stale import NEW, PAUSE, Stale, await_rest, proc_file, processes


REPORT = """read value <"$1"
exec grep -h -e '^Umask' -e '^SigIgn' -e ^Cpus_allowed: -e 'open files' -e '^[0-9]*$' \\
    /proc/self/status /proc/self/limits /proc/self/oom_score_adj /proc/self/personality >"$2.proc" &
{ echo "$value [$3] [$TAG] $(nice) $(pwd -P)"; for fd in 5 200; do (: <&$fd) 2>/dev/null && echo $fd; done; } >"$2"
wait
"""

INHERIT_EVENTFD = f"""{PYTHON} -c 'import os, sys
os.dup2(os.eventfd(0, 0), 200); os.close(3); os.execvp("bash", sys.argv[1:])'"""

STARTS = ["exec", "exec", "TAG=tag exec", "umask 077; exec", "ulimit -Sn 1500; exec", "trap '' USR1; exec", "cd /usr; exec",
          "cd /var; exec", "exec nice", "exec taskset -c $FIRST", "exec setarch -R", "exec choom -n 7 --",
          "exec 5</dev/null", "exec 5</etc/passwd", f"exec {INHERIT_EVENTFD}"]


def test_each_program_comes_back_with_what_the_kernel_kept_for_it(lab):
    (lab.scratch / "report").write_text(REPORT)
    starts = "".join(f"({start} bash {lab.scratch}/report $TOP/header $TOP/out{i} '{' ' * i}') & " for i, start in enumerate(STARTS))
    script = f"TOP=$PWD FIRST={min(os.sched_getaffinity(0))}; cd /; {PAUSE}; {starts} wait; cat $TOP/out*"
    job = Stale(lab, script).heal()
    (lab.scratch / "header").write_text(f"{NEW}\n")
    assert "ready\n" + job.output == local(f"cd {lab.scratch}; {{ {script}; }} <<<''").output


def test_programs_that_start_alike_leave_one_clone(lab):
    """A shell's child would guess before its execve, and then need no checkpoint of its start."""
    stale = Stale(lab, f"""exec {PYTHON} -uc 'import subprocess
print("ready"), input()
for child in [subprocess.Popen(["cat", "header"], stdin=subprocess.DEVNULL) for _ in range(40)]: child.wait()'""")
    parked = [pid for pid in processes(stale.job) if proc_file(pid, "cmdline").startswith("cat")]
    assert len(parked) < 20
    assert stale.heal().output == f"{NEW}\n" * 40
    assert stale.job.stats["checkpoints"] - stale.job.stats["checkpoint_forks"] > 20


def test_one_that_has_ended_comes_back_to_a_signal_that_was_sent_to_its_group(lab):
    stale = Stale(lab, f"""exec {PYTHON} -uc 'import signal, subprocess
signal.signal(signal.SIGUSR1, lambda *_: None)
print("ready"); input()
print([child.wait() for child in [subprocess.Popen(["grep", "-q", "stale", "header"]) for _ in "ab"]])'""")
    group = next(os.getpgid(pid) for pid in processes(stale.job) if proc_file(pid, "cmdline").startswith("\0"))  # a zygote
    for pid in processes(stale.job):
        with suppress(ProcessLookupError):
            if os.getpgid(pid) == group and "ahead\0run" not in proc_file(pid, "cmdline"):
                os.kill(pid, signal.SIGUSR1)
    await_rest(stale.job)
    assert stale.heal().output == f"[{-signal.SIGUSR1}, {-signal.SIGUSR1}]\n"


def test_signals_that_reach_a_zygote_too_come_once_each(lab):
    queued = signal.SIGRTMIN + 2
    child = f"""import signal; value = open("header").read().strip()
taken = [signal.sigwaitinfo([{queued}]) for _ in "ab"]
print(value, *(info.si_pid for info in taken), *signal.sigpending())"""
    (lab.scratch / "child.py").write_text(child)
    stale = Stale(lab, f"""set -m; ({PYTHON} -uc 'import signal, subprocess, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [{queued}])
print("ready"); input()
subprocess.run([sys.executable, "{lab.scratch}/child.py"])'); exit""")
    group = next(os.getpgid(pid) for pid in processes(stale.job) if proc_file(pid, "cmdline").endswith("child.py\0"))
    for _ in "ab":
        os.killpg(group, queued)
    await_rest(stale.job)
    assert stale.heal().output == f"{NEW} {os.getpid()} {os.getpid()}\n"


def test_programs_come_back_right_with_more_descriptors_than_a_zygote_records(lab):
    """The two differ only in their last descriptor."""
    start = """(for fd in {10..400}; do eval "exec $fd</dev/null"; done; exec 401</dev/%s; exec bash -c 'read v <header; echo $v
        exec readlink /proc/self/fd/401')"""
    stale = Stale(lab, f"{PAUSE}; {start % 'null'} >a & {start % 'zero'} >b; wait; cat a b")
    assert stale.heal().output.split() == [NEW, "/dev/null", NEW, "/dev/zero"]
