"""A job's looks at local disk keep their order with its changes: see src/run/state/looks.h."""
import os
import signal
import subprocess
import time

import pytest
from harness import PYTHON, eventually
from harness.stale import PAUSE, await_rest, proc_file, processes, supervisor_of

# Each is what the job opens beforehand, its look, and what an outsider does to make that look print "seen".
LOOKS = {
    "a miss in the PATH": ("", "if type -P tool >/dev/null; then echo seen; fi", "echo : >$L/bin/tool; chmod +x $L/bin/tool"),
    "a folder's times": ("", "if [ $L/bin -nt $L/file ]; then echo seen; fi", ": >$L/bin/x; rm $L/bin/x"),
    "a listing": ("", "ls $L/bin", ": >$L/bin/seen"),
    "a mode": ("", "if [ -x $L/file ]; then echo seen; fi", "chmod +x $L/file"),
    "a link": ("", "readlink $L/link | grep seen || :", "rm $L/link; ln -s seen $L/link"),
    "an open file": ("exec 8<$L/file;", "cat <&8 | grep seen || :", "echo seen 1<>$L/file"),
    "fstat": ("exec 8<$L/file;", "if [ $(stat -c %s - <&8) != 5 ]; then echo seen; fi", "echo >>$L/file"),
    "a mapping": ("exec 8<$L/file;", f"{PYTHON} -c 'import mmap; print(mmap.mmap(8, 4, mmap.MAP_PRIVATE)[:].decode())' | grep seen || :",
                  "echo seen 1<>$L/file"),
}


class Scene:
    """A job that has gone as far as it can behind a cut link, and a colleague who shares its local disk."""

    def __init__(self, lab, preparation, script):
        self.local = lab.scratch / "local"
        self.client, self.other = lab.client("client"), lab.client("other")
        self.env = {"L": str(self.local), "PATH": f"{self.local}/bin:/usr/bin:/bin"}
        self.other.plain("""mkdir -p $L/bin out; echo none >$L/file; ln -s none $L/link; : >old; : >busy
            touch -d 2001-01-01 $L/bin; sleep 0.02""", env=self.env)
        self.job = self.client.start(f"ls -lR >/dev/null; cat old; {preparation} {PAUSE}; {script}", stdin=subprocess.PIPE, env=self.env)
        assert self.job.read_line() == "ready\n", self.job.errors
        self.client.link("--cut")
        self.job.tell()
        await_rest(self.job)

    def colleague(self, script):
        return self.other.plain(script, env=self.env).output

    def heal(self):
        self.client.link("--heal")
        return self.job.finish()


@pytest.mark.parametrize("flag", ["flag", "$L/flag"], ids=["share", "local"])
@pytest.mark.parametrize("look", LOOKS)
def test_of_a_job_and_an_outsider_who_each_change_and_then_look_one_sees_the_other(lab, look, flag):
    preparation, script, change = LOOKS[look]
    scene = Scene(lab, preparation, f"read x <old || :; : >{flag}; {script}")
    assert scene.colleague(f"{change}; [ -e {flag} ] || echo first") == "first\n"
    assert scene.heal().output == "seen\n"


@pytest.mark.parametrize("change, is_unchanged", [("echo up >&7", "[ ! -s old ]"), ("chmod +x old", "[ ! -x old ]"), ("flock 7", "flock -n old true")],
                         ids=["write", "mode", "lock"])
def test_an_open_local_file_is_read_after_any_change_to_the_share(lab, change, is_unchanged):
    scene = Scene(lab, "exec 7>>old 8<$L/file;", f"{change}; read v <&8; echo $v")
    assert scene.colleague(f"echo seen 1<>$L/file; if {is_unchanged}; then echo first; fi") == "first\n"
    assert scene.heal().output == "seen\n"


def test_a_guess_must_have_held_when_local_disk_was_read(lab):
    """The job never changes the share, and the marker has gone again by the time that its guess is checked."""
    scene = Scene(lab, "rm busy; [ ! -e busy ];", "read; [ -e busy ] || cat $L/file")
    scene.colleague(": >busy; echo half 1<>$L/file; sleep 0.02")
    scene.job.tell()
    await_rest(scene.job)
    scene.colleague("echo whole >$L/file; rm busy")
    assert scene.heal().output == "whole\n"


def test_a_colleague_who_lists_the_output_folder_rolls_nothing_back(lab):
    scene = Scene(lab, "", "for i in 1 2 3; do /bin/mkdir out/$i; done; /bin/echo done")
    assert scene.colleague("ls out") == ""
    job = scene.heal()
    assert job.output == "done\n" and job.stats["late_batches"] > 0 and job.stats["processes_rolled_back"] == 0


def test_copying_from_local_disk_does_not_wait(lab):
    """With the link cut, any wait would be for ever. So the job's last step shows that there was none."""
    (lab.scratch / "tree").mkdir()
    for number in range(100):
        (lab.scratch / "tree" / str(number)).write_text(str(number))
    scene = Scene(lab, "", f"cp -r {lab.scratch}/tree out; exec -a got-there head -n1")
    eventually(lambda: any(proc_file(pid, "cmdline").startswith("got-there") for pid in processes(scene.job)), seconds=20)
    scene.job.tell()
    stats = scene.heal().stats
    assert stats["checkpoints"] < 50 and stats["processes_rolled_back"] == 0
    scene.colleague(f"diff -r {lab.scratch}/tree out/tree")


def test_a_job_gets_through_while_its_folder_is_listed_without_a_pause(lab):
    client, other = lab.client("client", "30ms"), lab.client("other")
    other.plain("mkdir out")
    watcher = other.start_plain(f"{PYTHON} -c 'import os\nwhile \"done\" not in os.listdir(\"out\"): pass'")
    job = client.start(f"ls out; {PAUSE}; for i in 1 2 3 4 5 done; do /bin/cp /etc/passwd out/$i; done; ls out | wc -l",
                       stdin=subprocess.PIPE)
    job.read_line(), client.link("--cut"), job.tell(), await_rest(job)
    other.plain("ls out")  # So the first batch is late even if the watcher is waiting for a core.
    client.link("--heal")
    assert job.finish().output == "6\n" and job.stats["late_batches"] > 0
    watcher.finish()


@pytest.mark.parametrize("look, change", [("[ -e theirs ]", ": >theirs"), ("[ -s old ]", "echo up >>old"), ("[ ! -e busy ]", "rm busy")],
                         ids=["create", "write", "remove"])
def test_a_guess_must_still_hold_when_the_local_effect_before_it_is_made(lab, look, change):
    """The verdict waits for a stopped supervisor, so the outsider comes between the guess's check and the job's flag."""
    scene = Scene(lab, f"{look} || :;", f"{look} || :; : >$L/mine; if {look}; then echo seen; fi")
    supervisor = supervisor_of(scene.job)
    os.kill(supervisor, signal.SIGSTOP)
    before = scene.client.wire_bytes()[1]
    scene.client.link("--heal")
    eventually(lambda: scene.client.wire_bytes()[1] > before)
    time.sleep(0.1)
    theirs = scene.colleague(f"{change}; [ -e $L/mine ] || echo first")
    os.kill(supervisor, signal.SIGCONT)
    assert (theirs, scene.job.finish().output) == ("first\n", "seen\n")


def test_the_servers_hold_such_a_guess_true_while_the_verdict_is_on_its_way(lab):
    """The outsider starts as soon as it can see that the job's batch has passed, which is 100 ms before the job can."""
    client, other = lab.client("client", "200ms"), lab.client("other")
    client.run("ls; [ ! -e theirs ]; [ ! -e passed ]")
    outsider = other.start_plain(f"until [ -e passed ]; do :; done; : >theirs; [ -e {lab.scratch}/mine ] || echo first")
    job = client.run(f": >passed & [ -e theirs ] || :; : >{lab.scratch}/mine; if [ -e theirs ]; then echo seen; fi")
    assert job.output == "seen\n" or outsider.finish().output == ""


def test_local_effects_and_guesses_by_turns_take_no_round_trip_each(lab):
    client = lab.client("client", "200ms")
    client.run("echo x >header; cat header")
    stats = client.run(f"for i in $(seq 30); do read x <header; : >{lab.scratch}/$i; done").stats
    assert stats["rechecks"] < 15 and stats["processes_rolled_back"] == 0
