"""Drafts that are renamed late, and signals and hang-ups that a job's command should hear of or outlast."""
import os
import pty
import signal
import subprocess
import time

import pytest
from harness import PYTHON
from harness.rigs.cut_link import PROJECT, behind_a_cut_link
from harness.rigs.file import script_file
from harness.rigs.stream import AHEAD, ahead_or_waiting, started, with_original

CHECKS = {"cmp": "! cmp -s draft ../source", "chmod": "chmod +x draft", "grep": "grep -q new draft",
          "a later log": "echo >log", "many files": "for i in {1..250}; do echo >part$i; done", "control": "true"}
LOOKS = {"shell": "stat -c %y draft; {between}; mv draft ../source; stat -c %y ../source",
         "renamer": f"""{{between}}; {PYTHON} -c 'import os; print(os.stat("draft").st_mtime_ns)
os.rename("draft", "../source"), print(os.stat("../source").st_mtime_ns)'"""}


@pytest.mark.parametrize("check", CHECKS)
def test_a_draft_that_is_checked_and_renamed_late_is_newer_than_what_was_built_meanwhile(lab, check):
    """P32. Generators compare their draft with the old file before they rename it."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(f"{PROJECT}; mkdir stage"), office.run("ls -lR; cat source")
    job = behind_a_cut_link(office, f"cd stage; echo new >draft; sleep 0.3; {CHECKS[check]}; mv draft ../source")
    time.sleep(2)
    assert centre.run("make -s; cat object").output == "old\n"
    office.link("--heal"), job.finish()
    assert centre.run("make -s; cat source object").output == "new\nnew\n"


@pytest.mark.parametrize("between", ["true", "echo >log"])
@pytest.mark.parametrize("looker", LOOKS)
def test_a_draft_whose_time_was_seen_keeps_it_at_a_late_rename(lab, looker, between):
    """P1, P32. `rename` changes no time of modification, whatever was built meanwhile."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(f"{PROJECT}; mkdir stage"), office.run("ls -lR; cat source")
    job = behind_a_cut_link(office, "cd stage; echo new >draft; sleep 0.3; " + LOOKS[looker].format(between=between))
    time.sleep(2)
    assert centre.run("make -s; cat object").output == "old\n"
    office.link("--heal")
    before, after = job.finish().output.splitlines()
    assert before == after


@pytest.mark.parametrize("name", [AHEAD, "ahead"], ids=["by its path", "control"])
def test_a_signal_to_all_that_pidof_finds_reaches_the_command(lab, name):
    """P25, P31. Given a path, `pidof` and its like go by the executable."""
    with started(lab.client("office"), AHEAD, "run", "--", "sh", "-c", "echo ready; exec sleep 8") as job:
        job.stdout.readline()
        ours = subprocess.check_output(["ps", "-o", "pid=", "-s", str(job.pid)]).split()
        found = [int(pid) for pid in subprocess.check_output(["pidof", name]).split() if pid in ours]
        job.send_signal(signal.SIGSTOP)  # so that their order does not matter
        for pid in found:
            os.kill(pid, signal.SIGTERM)
        job.send_signal(signal.SIGCONT)
        assert job.wait() == -signal.SIGTERM


@pytest.mark.parametrize("place", ["another volume", "control"])
def test_a_draft_that_is_renamed_late_stays_older_than_a_later_edit_in_another_volume(lab, place):
    """P1, P32."""
    if place != "control":
        lab.volume("create", "src")
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(f"{PROJECT}; mkdir -p src; echo old >src/source"), office.run("ls -lR; cat src/source")
    job = behind_a_cut_link(office, "cp src/source draft; sleep 0.1; echo new >src/source; sleep 0.3; mv draft object")
    time.sleep(2), centre.plain("ls -l object"), office.link("--heal"), job.finish()
    assert centre.plain("make -s S=src/source; cat object").output == "new\n"


COMPUTE = r"""#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
volatile sig_atomic_t is_told;
void hear(int signal) { is_told = 1; }
int main() {
  char text[9];
  write(1, "ready\n", 6), read(0, text, 1), read(open("header", O_RDONLY), text, sizeof text);
  const time_t end = time(0) + 4;
  signal(SIGUSR1, hear);
  while (!is_told && time(0) < end) continue;
  puts(is_told ? "stopped" : "went on");
}"""


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("guess", ["wrong", "control"])
def test_a_program_that_sets_a_handler_and_computes_gets_its_signal_after_a_rollback(lab, guess):
    """P1, P25."""
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("echo old >header"), office.run("ls -l; cat header")
    subprocess.run(["gcc", "-w", "-xc", "-", "-o", lab.scratch / "compute"], input=COMPUTE, text=True, check=True)
    with started(office, AHEAD, "run", "--", lab.scratch / "compute") as job:
        job.stdout.readline(), office.link("--cut")
        if guess == "wrong":
            centre.plain("echo new >header")
        job.stdin.write(b"\n"), time.sleep(1.5), job.send_signal(signal.SIGUSR1), time.sleep(0.5), office.link("--heal")
        assert job.communicate(timeout=60)[0] == b"stopped\n"


@ahead_or_waiting
def test_a_script_that_ignores_failed_output_outlasts_a_terminal_that_stalls_and_is_closed(lab, flags):
    """P16, P23. As when ssh loses its connection, the terminal takes nothing for a while, and then goes."""
    office, _ = with_original(lab, "echo")
    master, slave = pty.openpty()
    os.write(slave, b"earlier output\n" * 800)
    script = "mkdir out; for i in {1..150}; do printf '%099d\\n' $i || break; done 2>/dev/null; sleep 1; echo done >original"
    with started(office, AHEAD, "run", *flags, "--", "bash", "-c", script, stdout=slave) as job:
        os.close(slave), time.sleep(5), os.close(master)
        errors = job.communicate(timeout=60)[1]
    assert (job.returncode, (office.mount / "original").read_text()) == (0, "done\n"), errors


@ahead_or_waiting
def test_a_childs_timeout_does_not_run_while_its_parents_question_is_held(lab, flags):
    """P1, P29. The question is answered as soon as it is shown."""
    office, _ = with_original(lab, "echo")
    script = "echo ready; read; mkdir change; echo Keep it; timeout 3 head -1 || rm original"
    with started(office, AHEAD, "run", *flags, "--", "bash", "-c", script) as job:
        job.stdout.readline(), office.link("--cut"), job.stdin.write(b"\n"), time.sleep(6), office.link("--heal")
        job.stdout.readline(), job.communicate(b"yes\n")
    assert (office.mount / "original").exists()


@pytest.mark.parametrize("name", ["URG", "USR2"], ids=["urgent", "control"])
def test_a_warning_that_is_ignored_by_default_reaches_its_handler(lab, name):
    """P25. A scheduler warns with a signal of the user's choice."""
    job = lab.client("office").start(f"trap 'exit 7' {name}; echo ready; for i in $(seq 40); do sleep 0.1; done")
    job.read_line(), job.process.send_signal(signal.Signals[f"SIG{name}"])
    assert job.finish(None).status == 7


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("send", [os.killpg, os.kill], ids=["to the group", "control"])
def test_real_time_signals_to_a_jobs_group_all_arrive_through_rollbacks(lab, send):
    """P25, P270."""
    office, centre = lab.client("office", "10ms"), lab.client("centre")
    centre.plain("touch header{0..99}"), office.run("cat header*")
    centre.start_plain("while :; do for file in header*; do echo $RANDOM >$file; done; done")
    program = script_file(lab, """import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [40, 41]), print("ready", flush=True)
count = 0
while signal.sigwait([40, 41]) == 40: count % 20 or open(f"header{count // 20}").read(); count += 1
print(count)""")
    with started(office, AHEAD, "run", "--", *PYTHON.split(), program) as job:
        job.stdout.readline()
        for _ in range(2000):
            send(job.pid, 40), time.sleep(0.002)
        time.sleep(3), send(job.pid, 41)
        assert job.communicate(timeout=100)[0] == b"2000\n"
