"""A wrong guess undoes what depends on it, and nothing else, and nothing of it gets out."""
import contextlib
import os
import random
import select
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from harness import BIN, PROGRAMS, PYTHON, eventually, local
from harness.stale import NEW, OLD, PAUSE, Stale, await_rest, proc_file, processes


@pytest.mark.parametrize("way", """pipe fifo socket_pair event epoll closing shared_name temporary_name shared_file temporary_file
                                   offset exit_status signals mapping lock thread""".split())
def test_one_bit_is_undone_at_every_hop(lab, way):
    job = Stale(lab, f"exec {PYTHON} {PROGRAMS}/relay.py {way}").heal()
    assert job.output == "1\n"


@pytest.mark.parametrize("change, name, size", [("echo longer than it was >header", "header", 19), ("rm header", "header", -1),
                                                ("echo new >absent", "absent", 4)])
def test_a_look_up_beside_other_threads_is_checked(lab, change, name, size):
    job = Stale(lab, f"""exec {PYTHON} -c 'import os, threading
def look():
    os.stat("calm"), os.stat("calm"), os.stat("log")
    try: print(os.stat("{name}").st_size)
    except FileNotFoundError: print(-1)
print("ready", flush=True); input()
thread = threading.Thread(target=look); thread.start(); thread.join()'""", change=change).heal()
    assert job.output == f"{size}\n"


def test_a_thread_that_walks_to_a_folder_by_itself_is_checked(lab):
    lab.client("maker").plain("mkdir -p a/b/c other/c; echo one >a/b/c/f; echo longer >other/c/f")
    job = Stale(lab, f"""exec {PYTHON} -c 'import os, threading
def look(): os.stat("calm"), print(os.stat("a/b/c/f").st_size)
os.stat("a/b/c/f"); print("ready", flush=True); input()
thread = threading.Thread(target=look); thread.start(); thread.join()'""", change="mv a/b a/old; mv other a/b").heal()
    assert job.output == "7\n"


@pytest.mark.parametrize("mishap", ["kill -SEGV $BASHPID", "kill -KILL $BASHPID", "exit 3", "while :; do :; done",
                                    f"exec {PYTHON} -c 'import ctypes; ctypes.string_at(0)'"],
                         ids=["raises", "kills itself", "exits", "spins", "crashes"])
def test_a_process_that_a_stale_value_ruined_comes_back(lab, mishap):
    job = Stale(lab, f"cd {lab.scratch}; ulimit -c unlimited; {PAUSE}; (read v <$OLDPWD/header; [ $v = {NEW} ] || {mishap}; echo $v)",
                spinning=int("while" in mishap)).heal()
    assert (job.output, job.errors) == (f"{NEW}\n", "")
    assert not list(lab.scratch.glob("core*"))


def test_nothing_leaks(lab):
    tcp, udp = socket.create_server(("127.0.0.1", 0)), socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("127.0.0.1", 0))
    unix = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    unix.bind(str(lab.scratch / "socket"))
    master, terminal = os.openpty()
    os.mkfifo(lab.scratch / "fifo")
    fifo = os.open(lab.scratch / "fifo", os.O_RDWR)
    outside = lab.scratch / "outside"
    outside.mkdir()
    for name in "existing", "doomed", OLD + ".gone", NEW + ".gone":
        (outside / name).touch()
    victims = {value: subprocess.Popen(["sleep", "200"]) for value in (OLD, NEW)}
    unique = random.SystemRandom().randrange(10**8, 10**9)
    ways = {
        "tcp": "echo $v >&3", "udp": f"echo $v >/dev/udp/127.0.0.1/{udp.getsockname()[1]}",
        "terminal": "echo $v >&4", "fifo": "echo $v >&5", "stdout": "echo $v",
        "share": "echo $v >>log; echo $v >$v",
        "files": f"cd {outside}; echo $v >>existing; echo $v >$v; rm $v.gone; mkdir $v.folder",
        "rename": f"mv {outside}/doomed {outside}/$v.moved", "link": f"ln -s nowhere {outside}/$v.link",
        "shm": f"echo $v >/dev/shm/{unique}$v", "signal": f"[ $v = {OLD} ] && kill {victims[OLD].pid} || kill {victims[NEW].pid}",
        "ipc": f"perl -e 'msgget {unique * 2} + ($ARGV[0] eq \"{NEW}\"), 01600' $v",
        "passed": f"""{PYTHON} -c 'import socket, os; s = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); s.connect("{unix.getsockname()}")
socket.send_fds(s, [b"file"], [os.open("header", os.O_RDONLY)])'""",
        "sendfile": f"""{PYTHON} -c 'import os; os.sendfile(5, os.open("header", os.O_RDONLY), 0, 99)'""",
        "splice": f"""cat header | {PYTHON} -c 'import os; os.splice(0, 5, 99)'""",
    }
    stale = Stale(lab, f"""exec 3>/dev/tcp/127.0.0.1/{tcp.getsockname()[1]} 4>{os.ttyname(terminal)} 5>{lab.scratch}/fifo; {PAUSE}
                           {"".join(f"(read v <header; {way}) & " for way in ways.values())} wait""")
    peer = tcp.accept()[0]
    names, queues = sorted(os.listdir(outside)), Path("/proc/sysvipc/msg")

    def keys():
        return {int(line.split()[0]) - unique * 2 for line in queues.read_text().splitlines()[1:]} & {0, 1}

    try:
        assert select.select([peer, udp, unix, master, fifo, stale.job.process.stdout], [], [], 0)[0] == []
        assert names == sorted(["existing", "doomed", OLD + ".gone", NEW + ".gone"]) and not (outside / "existing").read_text()
        assert not list(Path("/dev/shm").glob(f"{unique}*")) and not keys()
        assert stale.centre.plain("ls; cat log").output == "calm\nheader\nlog\n"
        job = stale.heal()
        line = f"{NEW}\n".encode()
        assert (job.output.encode(), peer.recv(99), udp.recv(99), os.read(fifo, 99)) == (line, line, line, line * 3)
        assert os.read(master, 99).strip() == line.strip() == os.read(socket.recv_fds(unix, 9, 1)[1][0], 99).strip()
        assert set(os.listdir(outside)) == {"existing", OLD + ".gone", NEW, NEW + ".folder", NEW + ".moved", NEW + ".link"}
        assert (outside / "existing").read_bytes() == line
        assert keys() == {1} and victims[NEW].wait() and victims[OLD].poll() is None
        assert stale.office.plain(f"ls; cat log {NEW}").output == f"calm\n{NEW}\nheader\nlog\n{NEW}\n{NEW}\n"
    finally:
        local(f"set +e; ipcrm -Q {unique * 2}; ipcrm -Q {unique * 2 + 1}; rm /dev/shm/{unique}*-value", status=None)
        for victim in victims.values():
            victim.kill()


def test_a_wrong_guess_reaches_neither_the_mount_nor_another_job_nor_the_server(lab):
    stale = Stale(lab, f"{PAUSE}; rev header >>log")
    office = stale.office.mount
    plain = subprocess.Popen(["cat", office / "log"], stdout=subprocess.PIPE, text=True)
    other = subprocess.Popen(["sh", "-c", f"cd {office}; exec {BIN}/ahead run cat log"], stdout=subprocess.PIPE, text=True)
    stale.heal()
    assert {plain.communicate()[0], other.communicate()[0]} <= {"", NEW[::-1] + "\n"} and other.returncode == 0
    assert stale.centre.plain("cat log").output == NEW[::-1] + "\n"
    assert lab.on_server_disk(NEW[::-1]) and not lab.on_server_disk(OLD[::-1])


def test_bystanders_keep_running_and_keep_their_writes(lab):
    """$SRANDOM differs each time that a process runs, and only /proc shows it before it is confirmed."""
    stale = Stale(lab, f"""exec 3>>{lab.scratch}/log; {PAUSE}
        for name in calm header calm; do
          (read v <$name; echo $v >>log; echo $v >made$BASHPID; echo $v >&3; exec -a "$v $SRANDOM" /usr/bin/tail -f /dev/null) &
        done >/dev/null; read; kill $(jobs -p); wait""")

    def calm():
        return {(pid, line) for pid in processes(stale.job) if (line := proc_file(pid, "cmdline")).startswith("calm")}

    before = calm()
    stale.office.link("--heal")
    eventually(lambda: NEW in (lab.scratch / "log").read_text())
    await_rest(stale.job)
    assert before and calm() <= before and len({line for _, line in calm()}) == 2
    stale.go_on()
    assert stale.heal().stats["processes_rolled_back"] == 1
    for files in "log", "made*", lab.scratch / "log":
        assert stale.centre.plain(f"sort {files}").output == f"calm\ncalm\n{NEW}\n"


def test_an_effect_between_a_right_guess_and_a_wrong_one_stands(lab):
    job = Stale(lab, f"""{PAUSE}
        (read v <calm; n=$SRANDOM; echo $n; until [ -e seen ]; do :; done; read v <header; echo $n $v >mine) |
          (read n; echo $n >seen)
        cat seen mine""").heal()
    seen, mine, value = job.output.split()
    assert (seen, value) == (mine, NEW)
    assert job.stats["processes_rolled_back"] <= 3  # the reader, the shell that waited for it, and cat


def test_consumed_input_is_delivered_again_once(lab):
    stale = Stale(lab, f"""{PAUSE}; seq 3 | (read one; read v <header; read two; echo $one $v $two; cat)
                           read v <header; read typed; echo $v $typed; cat""")
    stale.go_on(text="first\nsecond\n")
    assert stale.heal().output == f"1 {NEW} 2\n3\n{NEW} first\nsecond\n"


def test_a_signal_is_delivered_again_once_its_handler_is_back(lab):
    stale = Stale(lab, f"""{PAUSE}; read v <header; trap 'echo $v; exit' USR1; while :; do sleep 100 >/dev/null & wait; done""")
    stale.job.process.send_signal(signal.SIGUSR1)
    await_rest(stale.job)
    assert stale.heal().output == f"{NEW}\n"
    for pid in processes(stale.job):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def test_a_timer_that_a_stale_value_set_does_not_ring(lab):
    script = f"""{PAUSE}; perl -e '$_ = <>; if (/stale/) {{ alarm 1; sleep }} print' header ||
                 exec -a "ended with $?" /usr/bin/head -1"""
    stale = Stale(lab, script)
    rang = f"ended with {128 + signal.SIGALRM}"
    eventually(lambda: any(proc_file(pid, "cmdline").startswith(rang) for pid in processes(stale.job)))
    assert stale.heal().output == f"{NEW}\n"


def test_only_the_readers_of_a_header_restart(lab):
    stale = Stale(lab, f"""{PAUSE}; exec perl -e '
        for $n (1 .. 500) {{ fork or open(F, $n % 10 ? "calm" : "header"), print(<F>), exit }} 1 while wait > 0'""")
    job = stale.heal()
    assert sorted(job.output.split()) == ["calm"] * 450 + [NEW] * 50
    assert job.stats["processes_rolled_back"] == 51  # with their parent


def test_readers_that_restart_over_a_link_too_slow_for_holds_take_no_round_trip_each(lab):
    stale = Stale(lab, f"""{PAUSE}; exec perl -e '
        for $n (1 .. 60) {{ fork or open(F, $n % 2 ? "calm" : "header"), print(<F>), exit }} 1 while wait > 0'""")
    stale.office.link("--rtt", "500ms")
    job = stale.heal()
    assert sorted(job.output.split()) == ["calm"] * 30 + [NEW] * 30
    assert job.stats["rechecks"] < 15, job.stats


def test_a_move_to_local_disk_never_loses_both_copies(lab):
    client = lab.client("client", rtt="20ms")
    client.plain("for n in $(seq 30); do echo $n >file$n; done")
    job = client.start(f"ls >/dev/null; mv file* {lab.scratch}")
    eventually(lambda: list(lab.scratch.glob("file*")))
    job.kill()
    job.finish(None)
    eventually(lambda: not processes(job))
    kept = client.plain(f"cat file* {lab.scratch}/file* || :").output.split()
    assert set(kept) == {str(n) for n in range(1, 31)}


def test_a_local_copy_that_cannot_be_written_keeps_the_original(lab):
    stale = Stale(lab, f"""mkdir {lab.scratch}/there; {PAUSE}; read v <calm; echo $v >{lab.scratch}/there/copy; rm calm""", change=":")
    (lab.scratch / "there").rmdir()
    stale.office.link("--heal")
    assert "copy: No such file or directory" in stale.job.finish(1).errors
    assert stale.centre.plain("cat calm").output == "calm\n"


def check_until_a_guess_is_wrong(client, script, expected):
    """A stalled disk can keep the colleague quiet for a whole job. That job must be right too, but proves too little."""
    for letter in "abcde":
        job = client.run(script, env={"ROUND": letter}, timeout=60)
        assert job.output == expected
        if job.stats["wrong_guesses"] > 0:
            return
    pytest.fail("no job ever met the colleague's changes")


COMPILE = "cc -c n.c -o $n.o"
RESTLESS = {
    "rewritten": ('echo "#define N $n" >n.h', COMPILE),
    "replaced": ('echo "#define N $n" >new; mv new n.h', COMPILE),
    "relinked": ('mkdir d$n; echo "#define N $n" >d$n/n.h; ln -s d$n/n.h new; mv new n.h', COMPILE),
    "mode": ("chmod 64$((n % 2 * 4)) n.h", "echo >n.h; : >$n.o"),
}


@pytest.mark.parametrize("way", RESTLESS)
def test_a_header_that_never_stops_changing_does_not_starve_a_build(lab, way):
    change, step = RESTLESS[way]
    office, centre = lab.client("office", rtt="100ms"), lab.client("centre")
    centre.plain("echo '#define N 0' >n.h; echo '#include \"n.h\"\nint n;' >n.c")
    centre.start_plain(f"for ((n = 0;; n++)); do {change}; sleep 0.05; done")
    check_until_a_guess_is_wrong(office, f"for n in 1 2 3 4; do {step}; done; ls *.o | wc -l; rm *.o", "4\n")


def test_a_log_that_a_sibling_and_a_colleague_keep_appending_to_can_be_read(lab):
    office, centre = lab.client("office", rtt="100ms"), lab.client("centre")
    centre.plain("echo first >log")
    centre.start_plain("while :; do echo colleague >>log; sleep 0.02; done")
    check_until_a_guess_is_wrong(office, """(while :; do echo sibling >>log; sleep 0.02; done) &
        for n in 1 2 3 4; do echo mine$ROUND$n >>log; cat log | grep -c mine$ROUND; done; kill $!""", "1\n2\n3\n4\n")


def test_a_process_killed_while_it_waits_for_a_wrong_guess_stays_dead(lab):
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("echo old > header")
    job = office.start("""exec /usr/bin/python3 -Iuc "
import ctypes, os
libc = ctypes.CDLL(None)
shared = libc.shmget(0, 1, 0o600)
libc.shmat(shared, None, 0), libc.shmctl(shared, 0, None)
print()
input()
os.stat('header')" """, stdin=subprocess.PIPE)
    job.read_line()
    office.link("--cut")
    centre.plain("echo newer > header")
    job.tell()
    eventually(lambda: "cannot be checkpointed" in local(f"{BIN}/ahead status {office.mount}", status=None).output)
    job.process.send_signal(signal.SIGUSR1)  # SIGTERM would end the job without a verdict: see test_interrupts.py
    eventually(lambda: "0 processes," in local(f"{BIN}/ahead status {office.mount}", status=None).output)
    office.link("--heal")
    assert job.finish(None, timeout=20).status in (-signal.SIGUSR1, 128 + signal.SIGUSR1)


def test_a_predicted_version_is_not_taken_for_the_servers(lab):
    """A reader learns from the server of version N, while its sibling's append is predicted to make another N."""
    office, centre = lab.client("office", "100ms"), lab.client("centre")
    office.run(": >log")
    colleague = centre.start_plain("for ((i = 0; ; i++)); do echo c$i >>log; sleep 0.1; done")
    job = office.run("""exec 3>>log; for i in {1..50}; do echo j$i >&3; sleep 0.11; done &
                        for i in {1..40}; do echo $(cat log); sleep 0.02; done; wait""")
    colleague.kill()
    log = " ".join(centre.plain("cat log").output.split())
    assert [line for line in job.output.splitlines() if not log.startswith(line)] == []


def test_memory_that_a_fork_should_wipe_survives_a_rollback(lab):
    (lab.scratch / "wipe.py").write_text("""import contextlib, mmap
page = mmap.mmap(-1, 1, mmap.MAP_PRIVATE)
page[0], MADV_WIPEONFORK = 7, 18
with contextlib.suppress(OSError):
    page.madvise(MADV_WIPEONFORK)
input("ready\\n")
print(open("header").read().strip(), page[0])""")
    assert Stale(lab, f"exec {PYTHON} {lab.scratch}/wipe.py").heal().output == f"{NEW} 7\n"


def test_folders_move_while_the_facts_about_them_keep_changing(lab):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    centre.plain("mkdir -p p/c/a q")
    colleague = centre.start_plain("until [ -e done ]; do chmod 775 p q; chmod 755 p q; done")
    job = office.run(f"""{PYTHON} -c 'import errno, os
def move(*paths):
    try: return os.rename(*paths) or "moved"
    except OSError as error: return errno.errorcode[error.errno]
print({{(move("p/c/a", "p/c"), move("p/c", "p/c/a/z"), move("p/c", "q/c"), move("q/c/a", "p/a"), move("q/c", "p/c"),
        move("p/a", "p/c/a")) for _ in range(4)}})'; : >done""")
    colleague.finish()
    assert job.output == f"{ {('ENOTEMPTY', 'EINVAL', 'moved', 'moved', 'moved', 'moved')} }\n"
