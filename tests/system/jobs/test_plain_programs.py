"""Programs that cannot run under the seccomp filter leave their job, and run on the plain mount."""
import os
import shutil
import signal
import subprocess

import pytest
from harness import BIN, PYTHON, eventually, local
from harness.stale import PAUSE, await_rest
from harness.terminal import CONTROL_C, Terminal

PLAIN = f"{BIN}/ahead run --wait --"
FILTERS = "grep Seccomp_filters /proc/self/status"
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a program privileges")
with_and_without_rollbacks = pytest.mark.parametrize("flags", [[], ["--chaos", "50"]], ids=["calm", "chaos"])


def require_namespaces(options):
    if local(f"unshare {options} true", status=None).status != 0:
        pytest.skip("such namespaces are not allowed here")


@with_and_without_rollbacks
@pytest.mark.parametrize("command, expected", [
    ("gdb -nx -batch -ex run --args cat file", "exited normally"),
    ("strace -e trace=openat cat file", 'openat(AT_FDCWD, "file"'),
    ("valgrind --error-exitcode=9 cat file", "0 errors"),
    ("bwrap --dev-bind / / --unshare-user --uid 77 sh -c 'cat file; id -u'", "\n77\n"),
    ("unshare --map-root-user sh -c 'cat file; id -u'", "\n0\n")], ids=lambda value: value.split()[0])
def test_tracers_and_sandboxes_see_what_the_job_has_just_written(lab, command, expected, flags):
    if "unshare" in command:
        require_namespaces("--map-root-user --mount")
    output = lab.client("client", "5ms").run(f"mkdir d; cd d; echo fresh >file; {command} 2>&1 | cat", *flags).output
    assert "fresh\n" in output and expected in output


def test_a_tracer_that_is_not_listed_says_what_to_do(lab):
    tracer = shutil.copy(shutil.which("strace"), lab.scratch / "site-tracer")
    assert "plain_programs" in lab.client("unaware").run(f"{tracer} true", status=None).errors
    lab.client("told", settings=['plain_programs = ["site-*"]']).run(f"{tracer} true")


@needs_root
@pytest.mark.parametrize("grant, check, expected", [
    ("chown 1234 {0}; chmod u+s {0}", "Uid", "0\t1234"),
    ("chgrp 1234 {0}; chmod g+s {0}", "Gid", "0\t1234"),
    ("setcap cap_net_raw+p {0}", "NoNewPrivs", "0")], ids=["setuid", "setgid", "capabilities"])
def test_a_program_gets_the_privileges_of_its_file(lab, grant, check, expected):
    program = shutil.copy("/usr/bin/grep", lab.scratch)
    local(grant.format(program))
    command = f"{program} {check} /proc/self/status"
    if expected not in local(command).output:
        pytest.skip("this machine does not honour such privileges")
    assert lab.client("client").run(command).output == local(command).output


@needs_root
def test_leaving_the_job_brings_back_no_privilege_that_was_given_up(lab):
    script = f"""{PYTHON} -c 'import ctypes, os, sys
PR_CAPBSET_DROP, PR_SET_NO_NEW_PRIVS, CAP_NET_RAW = 24, 38, 13
for option, value in (PR_CAPBSET_DROP, CAP_NET_RAW), (PR_SET_NO_NEW_PRIVS, 1):
    ctypes.CDLL(None).prctl(option, *map(ctypes.c_long, (value, 0, 0, 0)))
os.setgroups([7, 8])
os.setgid(9)
os.execvp("strace", sys.argv)' -o /dev/null grep -E '^(Gid|Groups|Cap|NoNew)' /proc/self/status"""
    assert lab.client("client").run(script).output == local(script).output


def test_a_32_bit_program_runs(lab):
    source = "_start: mov $4, %eax; mov $1, %ebx; mov $text, %ecx; mov $3, %edx; int $0x80\n" \
             "mov $1, %eax; mov $32, %ebx; int $0x80\ntext: .ascii \"old\"\n.globl _start\n"
    (lab.scratch / "old.s").write_text(source)
    build = f"as --32 {lab.scratch}/old.s -o old.o; ld -m elf_i386 old.o -o old; ./old"
    if local(build, lab.scratch, status=None).status != 32:
        pytest.skip("this kernel runs no 32-bit programs")
    assert lab.client("client", "5ms").run(build, status=32).output == "old"


def test_binfmt_misc_runs_what_it_has_a_rule_for(lab):
    # Since Linux 6.7 a user namespace has rules of its own.
    namespace = "--map-root-user --mount"
    mount = "mount -t binfmt_misc none /proc/sys/fs/binfmt_misc"
    require_namespaces(f"{namespace} sh -c '{mount}'")
    client = lab.client("client", "5ms")
    (client.mount / "setup").write_text(rf"""{mount}
        printf %s ':by_magic:M:1:Ag:\xdf\xff:/bin/cat:' >/proc/sys/fs/binfmt_misc/register
        printf %s ':by_name:E::tac::/bin/tac:' >/proc/sys/fs/binfmt_misc/register
        exec {BIN}/ahead run -- sh -ec '
            echo magic >one; seq 2 >two.tac; echo echo script >three; chmod +x *; ./one; ./two.tac; ./three'""")
    assert client.plain(f"unshare {namespace} sh -e setup").output == "magic\n2\n1\nscript\n"


def test_a_plain_program_inherits_what_execve_keeps(lab):
    report = "umask; ulimit -a; pwd -P; nice; echo $KEPT \"$@\"; ls /proc/$$/fd; " \
             f"grep -E \"^(SigIgn|SigBlk|Cpus_allowed):\" /proc/self/status; {FILTERS}; cut -d\" \" -f5,6 /proc/$$/stat"
    script = f"""mkdir -p d; cd d; umask 027; ulimit -S -n 2000 -v 30000000 -c 7 -s 4000; trap '' USR1; exec 7</dev/null 0<&-
        test "$(cut -d' ' -f5,6 /proc/$$/stat)" = "$({PLAIN} cut -d' ' -f5,6 /proc/self/stat)"
        KEPT=yes nice -n 3 taskset -c {min(os.sched_getaffinity(0))} %s bash -c '{report}' name one '' 'two words' | sed '$d'"""
    client = lab.client("client", "5ms")
    assert client.run(script % PLAIN).output == client.plain(script % "").output


@with_and_without_rollbacks
def test_the_job_sees_what_a_plain_program_has_written(lab, flags):
    job = lab.client("client", "20ms").run(f"""for place in . $TMPDIR {lab.scratch}; do
        echo one >$place/file; test ! -e $place/made
        {PLAIN} sh -c "echo two >>$place/file; mkdir $place/made"
        test -d $place/made; seq 3 | {PLAIN} tac | cat $place/file - | xargs; rm -r $place/file $place/made
    done""", *flags)
    assert job.output == "one two 3 2 1\n" * 3


def test_a_wrong_guess_never_reaches_a_plain_program(lab):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    centre.plain("echo old >name")
    job = office.start(f"cat name >/dev/null; {PAUSE}; {PLAIN} touch {lab.scratch}/seen-$(cat name)", stdin=subprocess.PIPE)
    job.read_line()
    office.link("--cut")
    centre.plain("echo new >name")
    job.tell()
    await_rest(job)
    assert not list(lab.scratch.glob("seen-*"))
    office.link("--heal")
    assert job.finish().stats["wrong_guesses"] > 0
    assert [path.name for path in lab.scratch.glob("seen-*")] == ["seen-new"]


def test_the_job_signals_and_waits_for_a_plain_program(lab):
    job = lab.client("client", "5ms").run(f"""mkfifo $TMPDIR/ready
        for signal in TERM KILL USR1; do
            {PLAIN} sh -c "trap 'exit 7' USR1; echo >$TMPDIR/ready; while :; do sleep 0.05; done" &
            read <$TMPDIR/ready; kill -$signal $!; wait $! || echo $?
        done
        {PLAIN} ./absent || echo $?; rm $TMPDIR/ready""")
    assert job.output.split() == ["143", "137", "7", "127"]


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_an_outsider_reaches_it_by_the_pid_that_the_job_knows(lab, number):
    job = lab.client("client").start(f"sh -c 'echo $$; exec {PLAIN} sh -c \"echo ready; exec sleep 100\"' || echo $?")
    pid = int(job.read_line())
    assert job.read_line() == "ready\n"
    os.kill(pid, number)
    assert job.finish(timeout=50).output == f"{128 + number}\n"
    eventually(lambda: not os.path.exists(f"/proc/{pid}"))


def test_a_terminal_controls_a_plain_program(lab):
    client = lab.client("client", "5ms")
    client.plain("""echo "set prompt='ready> '" >.tcshrc""")
    terminal = Terminal([str(BIN / "ahead"), "shell", "tcsh"], client.mount, {"SHELL": "/bin/sh", "HOME": str(client.mount)})
    terminal.expect("ready> ")
    begin = "echo nugeb | rev; exec"  # tcsh and script may take or flush what is typed before the program runs
    terminal.type(f"""strace -o /dev/null sh -c '{begin} sed -u "s/.*/<&>/" /dev/tty'\n""", "begun")
    terminal.type("one\n", "<one>")
    terminal.suspend("ready> ")
    terminal.resume()
    terminal.type("two\n", "<two>")
    terminal.type(CONTROL_C, "ready> ")

    terminal.type("gdb -nx -q --args sh -c 'echo gninnur | rev; exec sleep 100'\n", "(gdb) ")
    terminal.type("run\n", "running")
    terminal.type(CONTROL_C, "received signal SIGINT")
    terminal.expect("(gdb) ")
    terminal.type("kill\n", "(y or n)")
    terminal.type("y\n", "(gdb) ")
    terminal.type("quit\n", "ready> ")

    # In a session of the job's own making, as its leader and as a member.
    terminal.type(f"""script -qc 'exec strace -o /dev/null sh -c "{begin} rev /dev/tty"' /dev/null\n""", "begun")
    terminal.type("redael\n", "leader")
    terminal.type(CONTROL_C, "ready> ")
    terminal.type(f"""script -qc 'strace -o /dev/null sh -c "{begin} rev"; true' /dev/null\n""", "begun")
    terminal.type("rebmem\n", "member")
    terminal.type(CONTROL_C, "ready> ")
    terminal.type("exit\n")
    os.waitpid(terminal.pid, 0)


@with_and_without_rollbacks
@pytest.mark.parametrize("place", [".", "$TMPDIR", "$SCRATCH"])
def test_a_plain_program_shares_its_offsets_with_the_job(lab, place, flags):
    job = lab.client("client", "10ms").run(f"""cd {place}
        {{ echo one; {PLAIN} sh -c 'echo two; echo three >&2'; echo four; /bin/echo five; }} >out 2>&1
        xargs <out
        {{ read first; {PLAIN} sh -c 'read second; echo $second'; xargs; }} <out
        {{ echo six; {PLAIN} echo seven; echo eight; }} >>out
        tail -n 4 out | xargs; rm out""", *flags, env={"SCRATCH": str(lab.scratch)})
    assert job.output.splitlines() == ["one two three four five", "two", "three four five", "five six seven eight"]


@with_and_without_rollbacks
@pytest.mark.parametrize("place", [".", "$SCRATCH"])
def test_no_line_is_lost_from_a_log_that_plain_programs_write_beside_the_job(lab, place, flags):
    job = lab.client("client", "5ms").run(f"""cd {place}
        lines='for i in $(seq 60); do test -e absent$i || echo $0$i; sleep 0.002; done'
        for round in 1 2 3; do
            {{ for name in a b c; do sh -c "$lines" $name & done; sleep 0.05
               for name in x y; do {PLAIN} sh -c 'for i in $(seq 60); do echo $0$i; done' $name & done; wait; }} >log
            sort log
        done""", *flags, env={"SCRATCH": str(lab.scratch)})
    assert job.output.split() == sorted(f"{name}{i + 1}" for name in "abcxy" for i in range(60)) * 3


def test_a_lock_stays_held_while_a_plain_program_has_its_file(lab):
    client, other = lab.client("client", "5ms"), lab.client("other")
    taken = f"flock -n {other.mount}/lock echo free || echo taken"
    job = client.run(f"exec 9>lock; flock 9; {PLAIN} sh -c '{taken}'; {PLAIN} sh -c '{taken}'; flock -u 9; {PLAIN} sh -c '{taken}'")
    assert job.output.split() == ["taken", "taken", "free"]


def test_a_program_that_may_not_be_read_runs(lab):
    program = shutil.copy("/bin/echo", lab.scratch)
    os.chmod(program, 0o111)
    unprivileged = "setpriv --bounding-set=-dac_override,-dac_read_search" if os.geteuid() == 0 else ""
    job = lab.client("client").plain(f"{unprivileged} {BIN}/ahead run -- sh -c 'cat {program} || {program} ran'")
    assert job.output == "ran\n"


def test_a_job_can_share_any_number_of_files_with_plain_programs(lab):
    job = lab.client("client").run(f"""for i in $(seq 150); do
        {{ {PLAIN} echo one; echo two; xargs <out$i >&3; }} 3>&1 >out$i
    done""")
    assert job.output == "one two\n" * 150


def test_a_plain_program_is_started_from_the_open_folder_that_names_it(lab):
    """P1. It was looked for in the working folder, which has another program of that name."""
    os.chmod(shutil.copy("/bin/echo", lab.scratch / "tool"), 0o4755)
    script = f"cp /bin/false tool; exec 3<{lab.scratch}; /proc/self/fd/3/tool right; /dev/fd/3/tool again"
    assert lab.client("client").run(script).output == "right\nagain\n"
