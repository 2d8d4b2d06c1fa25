"""What a rollback gives back to a process, and what a wrong guess leaves behind."""
import os
import signal
import time

import pytest
from harness import PROGRAMS, local
from harness.rigs.guess import GUESSES, after_a_guess, guessing_python
from harness.stale import NEW, PAUSE, Stale, await_rest, proc_file, processes


@GUESSES
def test_programs_that_share_a_zygote_come_back_with_their_own_open_files(lab, guess):
    """P26, P129. Three programs each have a local file as their input, each through an open of its own that a plain program has
    also been given. After a wrong guess each still has its own offset."""
    local("seq 100000 >input", lab.scratch)
    job = after_a_guess(lab, guessing_python(lab, f"""files = [os.open("{lab.scratch}/input", os.O_RDONLY) for _ in range(3)]
for file in files: subprocess.run(["setpriv", "true"], stdin=file)
pause()
for one in [subprocess.Popen(["sh", "-c", "read v <header; exec wc -l"], stdin=file) for file in files]: one.wait()"""), guess)
    assert job.output == "100000\n" * 3, job.errors


@pytest.mark.parametrize("way", ["job", "control"])
def test_opening_dev_stdout_gives_a_pipe_flags_of_its_own(lab, way):
    """P1, P27. Every Go program that opens `/dev/stdout`, `/dev/stdin` or `/dev/fd/N` sets O_NONBLOCK on what it has opened,
    which on Linux concerns nobody else."""
    office = lab.client("office")
    reopen = guessing_python(lab, 'os.set_blocking(os.open("/dev/stdout", os.O_WRONLY), False)')
    script = f"""{{ ({reopen}); echo; head -c 3000000 /dev/zero; }} | {{ read; sleep 2; wc -c; }}"""
    job = (office.run if way == "job" else office.plain)(script, status=None)
    assert (job.output, job.errors) == ("3000000\n", "")


@pytest.mark.parametrize("option", ["-t", "-St", "control"])
def test_the_processor_time_of_a_wrong_guess_does_not_kill_the_true_run(lab, option):
    """P3, P4. Under `ulimit -t`, a process that spins because of a stale value reaches its limit while the link is down. The
    rollback takes that SIGKILL or SIGXCPU back, and the true run needs a millisecond."""
    limit = "" if option == "control" else f"ulimit {option} 1"
    job = after_a_guess(lab, f"""{PAUSE}; ({limit}
                                 read v <header; until [ $v = {NEW} ]; do :; done; echo $v)""", "wrong", seconds=5)
    assert (job.status, job.output) == (0, f"{NEW}\n"), job.errors


@pytest.mark.parametrize("number, guess", [(15, "wrong"), (9, "wrong"), (15, "control")], ids=["SIGTERM", "SIGKILL", "control"])
def test_ending_one_program_by_its_command_line_ends_no_other(lab, number, guess):
    """P1, P25. An outsider ends one of three programs by its command line, as `pkill -f` does. If the other two then turn out
    to have guessed wrong, they die of that signal too.

    Their zygote still has the first one's command line, takes each signal for one to the whole group, and hands it to all its
    users (zygote.cc)."""
    def end_the_first(job):
        for pid in [pid for pid in processes(job) if proc_file(pid, "cmdline").endswith("\0first\0")]:
            os.kill(pid, number)
        await_rest(job)

    job = after_a_guess(
        lab,
        guessing_python(
            lab,
            """pause()
all = [(subprocess.Popen(["perl", "-e", "open F, 'header'; <F>; sleep 12", name]), time.sleep(0.1))[0]
       for name in ("first", "second", "third")]
print([one.wait() for one in all])""",
        ),
        guess,
        seconds=4,
        meanwhile=end_the_first,
    )
    assert job.output == f"[-{number}, 0, 0]\n", job.errors


@pytest.mark.parametrize(
    "change, look",
    [
        ("os.nice(5)", "os.getpriority(0, child)"),
        ("os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))", "os.sched_getscheduler(child)"),
        ("os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])", "os.sched_getaffinity(child)"),
        ("pass", "os.getpriority(0, child)"),
    ],
    ids=["priority", "policy", "processors", "control"],
)
def test_who_asks_for_another_process_s_settings_is_not_told_of_a_wrong_guess(lab, change, look):
    """P3, P4. A child changes its own scheduling only under a wrong guess. Its parent asks for that, prints it, and is never
    rolled back. A look at /proc does depend on the child's steps, but translate_pid() observes only its life."""
    job = after_a_guess(lab, guessing_python(lab, f"""gate, go = os.pipe()
def work():
    os.read(gate, 1)
    if not is_fresh(): {change}
    os.read(gate, 1)
child = fork(work)
before = {look}
pause(), os.write(go, b"x"), time.sleep(2), print({look} == before), os.write(go, b"x"), wait(child)"""), "wrong", seconds=5)
    assert job.output == "True\n"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("flags", [["--chaos", "50"], []], ids=["rollbacks", "control"])
def test_a_timer_that_is_set_once_rings_once(lab, flags):
    """P26, P27. A timer that rings while its process takes a checkpoint rings a second time after a rollback to that.

    clone_into() reads the timers first, and only then freezes the threads and saves the pending signals. One that rings in
    between is in both."""
    local(f"cc -O1 -pthread -o timer {PROGRAMS}/timer.c", lab.scratch)
    office = lab.client("office", "2ms")
    office.plain("echo >header")
    assert office.run(f"{lab.scratch}/timer", *flags).output == "0 of 1000 rang twice\n"


@pytest.mark.parametrize("step", ['is_fresh(), open("log", "w").close()', "pass"], ids=["guesses", "control"])
def test_a_timer_has_one_signal_pending_at_most(lab, step):
    """P27. POSIX queues one signal for each timer, and counts the rest as overruns. In a job each checkpoint adds one, with no
    fault or wrong guess.

    PendingSignals::save() takes the timer's signal from the kernel, which lets it queue another, and puts back an ordinary
    one."""
    office = lab.client("office", "10ms")
    office.plain("echo >header")
    job = office.run(guessing_python(lab, f"""number, timer = signal.SIGRTMIN + 2, ctypes.c_int()
signal.pthread_sigmask(signal.SIG_BLOCK, [number])
call(222, 1, ctypes.create_string_buffer(struct.pack("qii", 0, number, 0), 64), ctypes.byref(timer))
call(223, timer.value, 0, ctypes.create_string_buffer(struct.pack("qqqq", 0, 10**7, 0, 10**7)), 0)
for _ in range(20): time.sleep(0.11); {step}
call(223, timer.value, 0, ctypes.create_string_buffer(32), 0)
print(len(list(iter(lambda: signal.sigtimedwait([number], 0), None))))"""))
    assert int(job.output) <= 1


@GUESSES
def test_outsiders_reach_the_group_that_a_process_makes_after_a_rollback(lab, guess):
    """P26. A server reads its configuration, calls `setsid` and writes its pid. If that read was a wrong guess, the kernel's
    group has the number of the later real pid."""
    stale = Stale(lab, guessing_python(lab, f"""def serve():
    {"is_fresh()" if guess == "wrong" else "pass"}
    os.setsid(), print(os.getpgid(0), flush=True), time.sleep(10)
pause(), print(wait(fork(serve)))"""))
    stale.office.link("--heal")
    killed = local(f"kill -TERM -- -{int(stale.job.read_line())}", status=None)
    assert (killed.errors, stale.job.finish().output) == ("", "-15\n")


@pytest.mark.parametrize("program", ["setpriv", "env"], ids=["plain", "control"])
def test_a_signal_to_a_group_reaches_the_children_of_a_plain_program(lab, program):
    """P27, P30. A test runner starts each test in a session, and at its timeout kills the group. If the test runs under a plain
    program (`valgrind`, `strace`, `sudo`), that one has a session and a group of its own."""
    office = lab.client("office")
    office.run(
        guessing_python(
            lab,
            f"""test = subprocess.Popen(["{program}", "sh", "-c", "(sleep 4; echo >late) & echo; wait"],
                        start_new_session=True, stdout=subprocess.PIPE)
test.stdout.readline(), os.killpg(test.pid, signal.SIGKILL), test.wait(), time.sleep(9)""",
        )
    )
    assert office.plain("ls").output == ""


@GUESSES
def test_what_an_outsider_has_set_for_a_process_outlasts_a_rollback(lab, guess):
    """P26. `renice`, `prlimit` and `taskset` reach only the real process, and not its checkpoint."""
    def change(_):
        pid = int((lab.scratch / "pid").read_text())
        local(f"renice -n 19 -p {pid}; prlimit --pid {pid} --cpu=999; taskset -pc {min(os.sched_getaffinity(0))} {pid}")

    job = after_a_guess(lab, guessing_python(lab, f"""open("{lab.scratch}/pid", "w").write(str(os.getpid()))
pause(), is_fresh(), sys.stdin.read()
print(os.nice(0), resource.getrlimit(resource.RLIMIT_CPU)[0], len(os.sched_getaffinity(0)))"""), guess, meanwhile=change)
    assert job.output == "19 999 1\n"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("step", ["is_fresh()", "pass"], ids=["guesses", "control"])
def test_a_message_on_a_unix_socket_names_its_true_sender(lab, step):
    """P1, P27. With SO_PASSCRED the kernel tells who sent each message, which is how crash handlers and service managers know
    their clients."""
    job = after_a_guess(lab, guessing_python(lab, f"""ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
ours.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
pause()
def send(): {step}; theirs.send(b"x")
wait(child := fork(send))
print(struct.unpack("iii", ours.recvmsg(1, 100)[1][0][2])[0] == child)"""), "control")
    assert job.output == "True\n", job.errors


@pytest.mark.parametrize("way", ["job", "control"])
def test_epoll_takes_the_table_of_mounts(lab, way):
    """P1, P103. `epoll_ctl` gives EPERM in a job for every file of /proc and /sys, though Linux lets those be polled. So
    `findmnt --poll`'s library, and whatever watches a cgroup's events or memory pressure, fails. sys_epoll_ctl() refuses all
    that is_file()."""
    office = lab.client("office")
    script = guessing_python(lab, 'select.epoll().register(os.open("/proc/self/mountinfo", os.O_RDONLY), select.EPOLLPRI)')
    office.run(script) if way == "job" else office.plain(script)


@pytest.mark.parametrize(
    "seals, guess",
    [("0", "wrong"), ("fcntl.F_SEAL_GROW", "wrong"), ("fcntl.F_SEAL_GROW", "control")],
    ids=["unsealed", "sealed", "control"],
)
def test_a_rollback_leaves_a_memfd_its_size(lab, seals, guess):
    """P4, P27, P36. A memfd of 100 bytes is mapped, and stored to under a wrong guess. Wayland's clients seal theirs against
    growing."""
    job = after_a_guess(lab, guessing_python(lab, f"""import fcntl, mmap
file = os.memfd_create("buffer", os.MFD_ALLOW_SEALING)
os.ftruncate(file, 100), fcntl.fcntl(file, fcntl.F_ADD_SEALS, {seals})
memory = mmap.mmap(file, 100)
pause()
memory[0] = is_fresh()
print(memory[0], os.fstat(file).st_size)"""), guess)
    assert job.output == "1 100\n", job.errors


@GUESSES
def test_a_rollback_undoes_stores_on_both_sides_of_a_memfds_end(lab, guess):
    job = after_a_guess(lab, guessing_python(lab, """import mmap
file = os.memfd_create("buffer")
os.ftruncate(file, 4096)
memory = mmap.mmap(file, 4096)
os.ftruncate(file, 100)
pause()
if not is_fresh(): memory[99] = memory[100] = 7
print(memory[99], memory[100], os.fstat(file).st_size)"""), guess)
    assert job.output == "0 0 100\n", job.errors


@pytest.mark.parametrize("start", ["0", "control"])
def test_the_end_of_an_asynchronous_write_is_told_through_an_eventfd(lab, start):
    """P15, P27, P29. Linux AIO tells of completions through an eventfd (IOCB_FLAG_RESFD), as for QEMU's `aio=native` and
    nginx's `aio on`. In a job that eventfd never becomes readable, so the program hangs for good. It takes no fault and no
    wrong guess. One that starts at 1 is the kernel's.

    prepare() in async_io.cc hands over `aio_fildes`, but not `aio_resfd`. The kernel counts in the placeholder."""
    job = lab.client("office").run(
        guessing_python(
            lab,
            f"""context, event = ctypes.c_ulong(), os.eventfd({int(start == "control")})
if select.select([event], [], [], 0)[0]: os.eventfd_read(event)
call(206, 8, ctypes.byref(context))
data = ctypes.create_string_buffer(b"hello")
request = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 1, 0, os.open("file", os.O_WRONLY | os.O_CREAT),
                                                  ctypes.addressof(data), 5, 0, 0, 1, event))
print(call(209, context.value, 1, (ctypes.c_void_p * 1)(ctypes.addressof(request))),
      select.select([event], [], [], 10)[0] == [event])""",
        )
    )
    assert job.output == "1 True\n"


@pytest.mark.parametrize("number, guess", [(signal.SIGTSTP, "wrong"), (signal.SIGSTOP, "wrong"), (signal.SIGTSTP, "control")],
                         ids=["SIGTSTP", "SIGSTOP", "control"])
def test_a_process_that_has_been_continued_does_not_stop_again_at_a_rollback(lab, number, guess):
    """P15, P25. A process group is stopped, as by Ctrl-Z, and its process is then continued by its pid. The stop has reached
    its checkpoint too, and the SIGCONT has not."""
    def stop_and_continue(_):
        pid = int((lab.scratch / "pid").read_text())
        os.killpg(pid, number), time.sleep(0.3), os.kill(pid, signal.SIGCONT), time.sleep(0.3)

    job = after_a_guess(
        lab,
        guessing_python(
            lab,
            f"""gate, go = os.pipe()
def work():
    os.setpgid(0, 0), open("{lab.scratch}/pid", "w").write(str(os.getpid()))
    os.read(gate, 1), is_fresh(), time.sleep(6)
child = fork(work)
time.sleep(0.3), pause(), os.write(go, b"x"), signal.alarm(20), print(wait(child))""",
        ),
        guess,
        seconds=2,
        meanwhile=stop_and_continue,
    )
    assert job.output == "0\n"


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("target", ["group", "leader"])
def test_a_signal_to_a_group_made_after_a_rollback_reaches_its_workers_and_one_to_its_leader_does_not(lab, target, number):
    """P26."""
    stale = Stale(lab, guessing_python(lab, f"""gate, go = os.pipe()
def work():
    os.close(go), os.read(gate, 1) and print("lives", flush=True)
def serve():
    is_fresh(), os.setsid(), fork(work), print(os.getpgid(0), flush=True), signal.pause()
pause()
ended, alive = os.pipe()
print(wait(fork(serve)), flush=True), os.close(alive)
{'os.write(go, b"x"), ' * (target == "leader")}os.read(ended, 1)"""))
    stale.office.link("--heal")
    (os.killpg if target == "group" else os.kill)(int(stale.job.read_line()), number)
    assert stale.job.finish().output == f"-{int(number)}\n" + "lives\n" * (target == "leader")
