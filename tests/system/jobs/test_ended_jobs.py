"""A job that has been ended must not change the share after others have gone on."""
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import BIN, PYTHON, ahead, eventually
from harness.rigs.ended_jobs import check_that_a_later_save_stands, exit_keeper, has_no_batches, is_gone, prepare
from harness.rigs.file import script_file
from harness.stale import NEW, OLD, Stale, await_rest, proc_file, processes, supervisor_of


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL], ids=["SIGTERM", "SIGKILL"])
@pytest.mark.parametrize("change", ["echo old >result", ": >result"], ids=["write", "truncation"])
def test_a_job_that_was_ended_in_a_cut_does_not_overwrite_a_colleagues_later_save(lab, ending, change):
    office, centre = lab.client("office", rtt="60ms"), lab.client("centre")
    job = prepare(office, change)
    office.link("--cut"), job.tell()
    eventually(lambda: not has_no_batches(office))
    job.process.send_signal(ending), job.finish(None)
    check_that_a_later_save_stands(office, centre)


def test_nor_does_one_whose_last_batch_was_late_and_was_being_sent_again(lab):
    office, centre = lab.client("office"), lab.client("centre")
    job = prepare(office, "echo old >result")
    office.link("--rtt", "1500ms"), job.tell()
    eventually(lambda: not has_no_batches(office))
    centre.plain("cat result")
    time.sleep(1)  # The refusal is then on its way back.
    office.link("--cut-up")
    time.sleep(1.5)
    job.process.kill(), job.finish(None)
    check_that_a_later_save_stands(office, centre)


CHANGES = {"append": 'os.write(file, b"old")', "rename": 'os.rename("other", "result")', "removal": 'os.remove("result")',
           "mode": "os.fchmod(file, 0)"}


@pytest.mark.parametrize("change", CHANGES)
def test_nor_does_one_that_only_appends_or_changes_names_or_attributes(lab, change):
    office, centre = lab.client("office", rtt="60ms"), lab.client("centre")
    office.run("echo other >other; echo start >result; chmod 644 result")
    program = script_file(lab, f"""import os
file = os.open("result", os.O_WRONLY | os.O_APPEND)
os.stat("other"), print(flush=True), input(), {CHANGES[change]}, os._exit(0)""")
    job = office.start(f"exec {PYTHON} {program}", stdin=subprocess.PIPE)
    job.read_line()
    eventually(lambda: has_no_batches(office))
    office.link("--cut"), job.tell()
    eventually(lambda: not has_no_batches(office))
    job.process.kill(), job.finish(None)
    check_that_a_later_save_stands(office, centre)
    assert centre.plain("cat other; stat -c %a result").output == "other\n644\n"


def test_a_job_that_lives_sends_an_expired_batch_again_and_it_applies_once(lab):
    office, centre = lab.client("office", rtt="60ms"), lab.client("centre")
    job = prepare(office, "echo more >>result; mkdir folder; echo done")
    office.link("--cut"), job.tell()
    eventually(lambda: "no answer" in ahead(f"status {office.mount}", status=None).output)
    office.link("--heal")
    assert job.finish().output == "done\n"
    assert centre.plain("cat result; ls").output == "start\nmore\nfolder\nresult\n"


def test_opening_the_descriptors_of_ahead_run_does_not_end_its_job(lab):
    office = lab.client("office")
    job = prepare(office, "echo new >result")
    script = f"for link in /proc/{job.process.pid}/fd/*; do [[ $(readlink $link) != */ahead-exit ]] || wc -c <$link; done"
    assert office.plain(script).output == "0\n"
    job.tell(), job.finish()
    assert office.plain("cat result").output == "new\n"


def test_a_job_that_was_sending_much_does_not_wait_for_all_of_it_to_expire(lab):
    office = lab.client("office", rtt="60ms")
    job = prepare(office, "head -c 30M /dev/urandom >result")
    office.link("--cut"), job.tell()
    eventually(lambda: "no answer" in ahead(f"status {office.mount}", status=None).output)
    job.process.terminate()
    job.finish(-signal.SIGTERM, timeout=15)


@pytest.mark.known_bug("upload1", race=True)
def test_a_clients_first_upload_over_a_slow_link_is_not_sent_twice(lab):
    office, size = lab.client("office", rtt="60ms", mbit=6), 14 << 20
    office.run(f"head -c {size} /dev/urandom >result")
    assert office.wire_bytes()[0] < 1.5 * size


def test_a_job_whose_daemon_is_killed_has_no_effect_once_it_has_ended(lab):
    office, centre = lab.client("office", rtt="3s"), lab.client("centre")
    centre.plain("echo start >result")
    job = office.start("exec 3>>result; echo ready; read; echo old >&3", stdin=subprocess.PIPE)
    job.read_line()
    eventually(lambda: has_no_batches(office))
    sent = office.wire_bytes()[0]
    job.tell()
    eventually(lambda: not has_no_batches(office) and office.wire_bytes()[0] > sent)
    os.kill(office.pid, signal.SIGKILL), job.process.kill(), job.finish(None)
    at_its_end = centre.plain("cat result").output
    time.sleep(4)
    assert centre.plain("cat result").output == at_its_end


def test_a_job_can_be_killed_while_its_daemon_is_stopped(lab):
    office = lab.client("office")
    job = prepare(office, ":")
    office.daemon("pause"), job.process.kill()
    try:
        eventually(job.process.poll, seconds=5)
    finally:
        office.daemon("resume")


def test_a_job_that_is_killed_while_its_daemon_is_stopped_still_outlasts_its_changes(lab):
    office, centre = lab.client("office", rtt="60ms"), lab.client("centre")
    job = prepare(office, "echo old >>result")
    office.link("--cut"), job.tell()
    eventually(lambda: not has_no_batches(office))
    office.daemon("pause"), job.process.kill(), job.finish(None), office.daemon("resume")
    check_that_a_later_save_stands(office, centre)


def test_a_process_that_outlives_ahead_run_and_dies_with_its_job_outlasts_its_changes(lab):
    """As when a batch system kills what a job has left behind. The long round trip gives the batch six seconds to live."""
    office, centre = lab.client("office", rtt="1s"), lab.client("centre")
    centre.plain("echo start >result")
    os.mkfifo(lab.scratch / "go")
    script = f"exec 3>>result; (read <{lab.scratch}/go; echo old >&3; exec sleep 1000) &>/dev/null & echo $!"
    process = Path("/proc", office.run(script).output.strip())
    supervisor = int((process / "stat").read_text().rpartition(")")[2].split()[1])
    with open(lab.scratch / "go", "w") as go:
        eventually(lambda: has_no_batches(office))
        office.link("--cut"), go.write("\n")
    eventually(lambda: not has_no_batches(office))
    os.kill(supervisor, signal.SIGKILL)
    eventually(lambda: not process.exists())
    check_that_a_later_save_stands(office, centre)


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL], ids=["SIGTERM", "SIGKILL"])
def test_a_call_on_the_mount_that_fails_as_its_daemon_ends_has_no_later_effect(lab, ending):
    office, centre = lab.client("office", rtt="1s"), lab.client("centre")
    centre.plain("echo start >result")
    program = script_file(lab, 'import os\nfile = os.open("result", os.O_WRONLY)\n'
                               'print(flush=True), input(), os.ftruncate(file, 1)')
    caller = office.start_plain(f"exec {PYTHON} {program}", stdin=subprocess.PIPE)
    caller.read_line()
    eventually(lambda: has_no_batches(office))
    office.link("--cut"), caller.tell()
    eventually(lambda: not has_no_batches(office))
    os.kill(office.pid, ending), caller.finish(1)
    centre.plain("echo new >result")
    office.link("--heal"), time.sleep(2)  # for it to arrive
    assert centre.plain("cat result").output == "new\n"


def test_a_daemon_stops_if_nobody_can_hold_up_its_jobs(lab):
    office = lab.client("office")
    os.kill(exit_keeper(office), signal.SIGKILL)
    eventually(lambda: "ahead-exits has died" in lab.logs()["office"])
    office.daemon("stop"), office.daemon("start")
    assert office.run("echo ran").output == "ran\n"


@pytest.mark.parametrize("mishap", ["error=EIO", "signal=SIGKILL"])
def test_a_job_that_ends_as_it_starts_leaves_no_supervisor_to_hold_its_output(lab, mishap):
    """As when the daemon dies, or `ahead run` is killed, between the fork of the supervisor and the word to begin."""
    office, calls = lab.client("office"), lab.scratch / "calls"
    traced = f"strace -o {calls} -e trace=openat"
    office.plain(f"{traced} {BIN}/ahead run -- true")
    number = calls.read_text().rpartition('"/proc/self/fd/')[0].count("openat(")
    script = f"{traced} -e inject=openat:{mishap}:when={number} {BIN}/ahead run -- echo ran | cat"
    assert office.plain(script, None, timeout=30).output == ""


def test_a_process_that_outlives_ahead_run_and_is_killed_alone_outlasts_its_changes(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("echo start >result")
    os.mkfifo(lab.scratch / "go")
    script = f"exec 3>>result; (exec <{lab.scratch}/go; while read; do echo old >&3; done) &>/dev/null & echo $!"
    pid = int(office.run(script).output)
    with open(lab.scratch / "go", "w", buffering=1) as go:
        go.write("\n")
        eventually(lambda: centre.plain("cat result").output == "start\nold\n" and has_no_batches(office))
        office.link("--cut"), go.write("\n")
        eventually(lambda: not has_no_batches(office))
        os.kill(pid, signal.SIGKILL)
    eventually(lambda: not Path(f"/proc/{pid}").exists())
    check_that_a_later_save_stands(office, centre)


class LeftBehind:
    """A script in a process group of its own that outlives its `ahead run`, and waits for a line. A bystander in the same job
    waits for another."""

    def __init__(self, lab, script, options=""):
        self.office, self.centre = lab.client("office"), lab.client("centre")
        self.centre.plain("echo start >result; echo old >old")
        self.office.run("cat result old; ls -l")
        self.lines = {}
        for name in "script", "bystander":
            os.mkfifo(lab.scratch / name)
            self.lines[name] = open(lab.scratch / name, "r+b", buffering=0)
        self.job = self.office.run(f"""set -m
            (read; echo lived >bystander) <{lab.scratch}/bystander &>/dev/null &
            (exec 3>>result; : >ready; read; {script}) <{lab.scratch}/script &>/dev/null & echo $!""", *options.split())
        self.pid = int(self.job.output)
        eventually(lambda: (self.centre.mount / "ready").exists() and has_no_batches(self.office))
        self.supervisor = int(proc_file(self.pid, "stat").rpartition(")")[2].split()[1])

    def go(self, name="script"):
        self.lines[name].write(b"\n")

    def go_in_a_cut(self):
        self.office.link("--cut"), self.go()
        eventually(lambda: not has_no_batches(self.office))

    def check_that_the_bystander_lives(self):
        """Its change is saved behind all that the job had left to send."""
        self.go("bystander")
        eventually(lambda: self.centre.plain("cat bystander", None).output == "lived\n")

    def check_that_a_later_save_stands(self):
        self.centre.plain("echo new >result; sync result")
        self.office.link("--heal")
        self.check_that_the_bystander_lives()
        assert self.centre.plain("cat result").output == "new\n"


# bash blocks SIGTERM while it forks, so on any system its child can miss that.
# Given a whole path, it makes no guess before the fork.
KILLINGS = {"asleep": ("echo old >&3; read", os.kill, signal.SIGTERM, ""),
            "after rollbacks": ("echo old >&3; read", os.kill, signal.SIGKILL, "--chaos 50"),
            "ended on a guess": ("echo old >&3", os.kill, signal.SIGKILL, ""),
            "its group": ("/bin/cp old result; read", os.killpg, signal.SIGTERM, ""),
            "its group, with a child at work": ("(echo old >&3; read); read", os.killpg, signal.SIGTERM, ""),
            "its group, with a busy child": ("(while :; do echo old >&3; done); read", os.killpg, signal.SIGTERM, ""),
            "its group, with a child unreaped": ("echo old >&3 & exec sleep 600", os.killpg, signal.SIGTERM, ""),
            "its group by SIGKILL": ("cp old result; read", os.killpg, signal.SIGKILL, "")}


@pytest.mark.parametrize("killing, moment", [(killing, moment) for killing in KILLINGS for moment in ("at once", "at rest")
                                             if moment == "at once" or "busy" not in killing])
def test_a_process_that_is_killed_in_a_cut_changes_nothing_once_it_has_gone_and_its_job_goes_on(lab, killing, moment):
    script, kill, ending, options = KILLINGS[killing]
    left = LeftBehind(lab, script, options)
    left.go_in_a_cut()
    if moment == "at rest":
        await_rest(left.job)
    kill(left.pid, ending)
    eventually(lambda: is_gone(left.pid))
    left.check_that_a_later_save_stands()


def test_a_child_that_is_killed_with_its_script_in_the_middle_of_a_call_begins_no_change(lab):
    """The script may have gone by then. The stopped keeper holds the child inside that call, with its signals blocked."""
    office, go = lab.client("office"), lab.scratch / "go"
    office.run("echo start >result; ls -l"), os.mkfifo(go)
    program = script_file(lab, 'import os\nprint(os.getpid(), flush=True), os.close(1), os.read(0, 1), os.truncate("result", 0)')
    with open(go, "r+b", buffering=0) as line:
        child = int(office.run(f"set -m; echo $( ({PYTHON} {program} <{go} & exec >&-; wait) & )").output)
        os.kill(exit_keeper(office), signal.SIGSTOP)
        try:
            eventually(lambda: "State:\tT" in proc_file(exit_keeper(office), "status")), line.write(b"\n")
            eventually(lambda: proc_file(child, "wchan") == "request_wait_answer")
            os.killpg(os.getpgid(child), signal.SIGTERM)
        finally:
            os.kill(exit_keeper(office), signal.SIGCONT)
    eventually(lambda: is_gone(child))
    assert office.plain("cat result").output == "start\n"


def test_nor_does_one_that_is_killed_while_its_daemon_is_down(lab):
    left = LeftBehind(lab, "echo old >&3; read")
    left.go_in_a_cut(), left.office.daemon("stop"), os.kill(left.pid, signal.SIGKILL)
    eventually(lambda: is_gone(left.pid))
    left.centre.plain("echo new >result; sync result")
    left.office.link("--heal"), left.office.daemon("start")
    left.check_that_the_bystander_lives()
    assert left.centre.plain("cat result").output == "new\n"


@pytest.mark.parametrize("script", ["echo old >&3", f"""exec {PYTHON} -c 'import mmap, os
shared = mmap.mmap(-1, 1); os.write(3, b"old\\n"); os._exit(0)'"""], ids=["by its relay", "by waiting"])
def test_a_process_that_ends_in_good_order_in_a_cut_stays_until_its_changes_are_saved(lab, script):
    left = LeftBehind(lab, script)
    left.go_in_a_cut()
    eventually(lambda: "no answer" in ahead(f"status {left.office.mount}", status=None).output)
    assert not is_gone(left.pid)
    left.office.link("--heal")
    eventually(lambda: is_gone(left.pid))
    assert left.centre.plain("cat result").output == "start\nold\n"


@pytest.mark.parametrize("options", ["", "--chaos 30"], ids=["", "chaos"])
def test_processes_that_outlive_ahead_run_go_on_starting_and_killing_others(lab, options):
    left = LeftBehind(lab, "for i in $(seq 20); do sleep 100 & echo $i | cat >&3; kill -9 $!; done", options)
    left.go()
    eventually(lambda: is_gone(left.pid))
    assert left.centre.plain("cat result").output.split() == ["start", *map(str, range(1, 21))]


def test_a_rollback_does_not_bring_back_a_process_whose_end_is_being_held_up(lab):
    left = LeftBehind(lab, f"""exec {PYTHON} -c 'import ctypes, os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
os.write(3, open("old", "rb").read()), ctypes.CDLL(None).prctl(15, b"written")
while not signal.sigpending(): time.sleep(0.01)
signal.pthread_sigmask(signal.SIG_SETMASK, []), time.sleep(600)'""")
    left.office.link("--cut"), left.centre.plain("echo new >old"), left.go()
    eventually(lambda: proc_file(left.pid, "comm") == "written\n")
    os.kill(left.pid, signal.SIGTERM)
    eventually(lambda: not proc_file(left.pid, "cmdline"))
    left.office.link("--heal")
    left.check_that_the_bystander_lives()
    eventually(lambda: not proc_file(left.supervisor, "cmdline"))


def test_a_rollback_can_kill_the_first_process_that_holds_up_its_end(lab):
    """The stopped supervisor hears of that hold and of the wrong guess together."""
    stale = Stale(lab, f"""exec {PYTHON} -uc 'import ctypes, os, signal
def halt(name): ctypes.CDLL(None).prctl(15, name), signal.sigwait([signal.SIGUSR1])
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]), print("ready"), input()
if os.fork(): halt(b"command"), os._exit(0)
if "{OLD}" in (value := open("header").read()) and not os.fork(): halt(b"doomed"), os.mkdir("wrong"), halt(b"holder")
print(end=value)'""")

    def named(name):
        return eventually(lambda: [pid for pid in processes(stale.job) if proc_file(pid, "comm") == name + "\n"])[0]
    supervisor, command, doomed = supervisor_of(stale.job), named("command"), named("doomed")
    eventually(lambda: not has_no_batches(stale.office)), stop_in_poll(supervisor)
    try:
        os.kill(command, signal.SIGUSR1), eventually(lambda: command not in processes(stale.job))
        os.kill(doomed, signal.SIGUSR1), named("holder")
        stale.office.link("--heal"), eventually(lambda: has_no_batches(stale.office))
    finally:
        os.kill(supervisor, signal.SIGCONT)
    assert stale.job.finish(timeout=60).output == f"{NEW}\n"


def stop_in_poll(supervisor):
    """Anywhere else it may have the job's lock."""
    def try_to_stop():
        os.kill(supervisor, signal.SIGSTOP), eventually(lambda: "State:\tT" in proc_file(supervisor, "status"))
        return proc_file(supervisor, "syscall").split()[0] == "271" or os.kill(supervisor, signal.SIGCONT)  # ppoll
    eventually(try_to_stop)


def test_a_process_that_is_killed_through_its_relay_writes_nothing_once_that_has_gone(lab):
    left = LeftBehind(lab, "read line <old; while :; do echo $line >&3; read -t 0.01 || :; done")
    left.office.link("--cut"), left.centre.plain("echo new >old"), left.go_in_a_cut()
    left.office.link("--rtt", "200ms"), left.office.link("--heal")
    eventually(lambda: left.centre.plain("cat result").output.count("new") > 20)
    os.kill(left.pid, signal.SIGKILL)
    eventually(lambda: is_gone(left.pid))
    at_its_end = (left.centre.mount / "result").read_text()
    left.check_that_the_bystander_lives()
    assert left.centre.plain("cat result").output == at_its_end


def test_a_job_outlasts_a_large_process_that_is_killed_in_a_cut(lab):
    """It takes no checkpoint for its writes, so they cannot be dropped."""
    left = LeftBehind(lab, f"""exec {PYTHON} -c 'import os, time
memory = b"x" * (400 << 20)
while True: os.write(3, b"line\\n"), time.sleep(0.02)'""")
    left.go()
    eventually(lambda: left.centre.plain("cat result").output.count("line") > 50)
    left.go_in_a_cut(), os.kill(left.pid, signal.SIGKILL)
    time.sleep(3)  # By then a smaller one is let go.
    left.office.link("--heal")
    eventually(lambda: is_gone(left.pid))
    left.check_that_a_later_save_stands()
