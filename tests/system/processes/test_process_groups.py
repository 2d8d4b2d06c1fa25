"""Process groups and ids in a job, through rollbacks."""
import os
import signal
import subprocess

import pytest
from harness import BIN, local
from harness.rigs.outsider import python
from harness.rigs.process import CASES, FAULTLESS, TRUTH, check_a_wrong_guess, check_against_local_disk, compiled, wrong_twice
from harness.stale import Stale

OWN_PIDS = "unshare --user --map-root-user --pid --fork --mount-proc"
PIPELINES = """script -qec "dash -mc 'for i in \\$(seq 100); do echo hello | tr a-z A-Z | cat; done'" /dev/null | sort | uniq -c"""


@pytest.mark.parametrize("script", [f"{FAULTLESS} zombie_group", f"{FAULTLESS} reaped_group", PIPELINES], ids=["zombie", "reaped", "dash"])
def test_a_process_group_lasts_exactly_until_its_last_member_is_waited_for(lab, script):
    """The supervisor reaps a real process at once, and a checkpoint may outlast it. Neither may show in getpgid, getsid, killpg
    or setpgid. With job control, dash would lose pipelines whose first command has ended."""
    check_against_local_disk(lab, script)


@pytest.mark.parametrize("case", ["group_after_leader_went_back", "group_signal_after_left", "group_after_left"])
def test_a_rollback_leaves_process_groups_as_the_truth_has_them(lab, case):
    """A leader that goes back and makes its group again must find those who had joined it. And a process that leaves its group
    under a wrong guess must neither miss a signal to it, nor be seen to have left."""
    check_a_wrong_guess(lab, case)


def test_the_groups_of_300_processes_that_went_back_can_all_be_found(lab):
    """Each of these groups has another number in the kernel, and the job must remember them all."""
    assert Stale(lab, f"{CASES} many_groups").heal().output == "under another number: 0\nnot found: 0\n"


def test_a_call_on_another_process_reaches_it_though_it_goes_back_meanwhile(lab):
    """sigqueue waits for the server, and a rollback meanwhile gives its target another real pid."""
    stale = wrong_twice(lab, "queued_to_replaced", TRUTH)
    stale.go_on()
    assert sorted(stale.heal().output.splitlines(True)) == [f"child got: {signal.SIGUSR1.value}\n", TRUTH, "sigqueue: 0\n"]


@pytest.mark.parametrize("what", ["priority", "affinity", "limit", "memory"])
def test_a_change_to_another_process_outlasts_that_ones_rollback(lab, what):
    """renice, taskset, prlimit and process_vm_writev change the target's real process, and not its checkpoint."""
    check_a_wrong_guess(lab, f"change_of_other {what}")


def test_relays_and_checkpoints_do_not_use_up_a_programs_pids(lab):
    """A script that never has more than ten processes must not fail with "Cannot fork" where 600 pids are allowed, though each command
    that has ended stays as a relay until its guesses are confirmed. RLIMIT_NPROC and a cgroup's pids.max give the same error."""
    if subprocess.run(f"{OWN_PIDS} sh -c 'echo 600 >/proc/sys/kernel/pid_max'", shell=True).returncode != 0:
        pytest.skip("a pid namespace has a limit of its own only from Linux 6.14")
    (lab.scratch / "loops").write_text("for j in 1 2 3 4; do (for i in $(seq 500); do cat header >/dev/null; done; echo done) & done; wait")

    def limited(launcher):
        return f"""echo word >header; {OWN_PIDS} sh -c 'echo 600 >/proc/sys/kernel/pid_max; {launcher} dash {lab.scratch}/loops' 2>&1"""
    assert local(limited(""), lab.scratch).output == "done\n" * 4
    client = lab.client("client", "20ms")
    client.run("echo word >header; ls")
    client.link("--rtt", "1s")
    assert client.plain(limited(f"{BIN}/ahead run --"), status=None).output == "done\n" * 4


def test_a_program_that_does_use_up_its_pids_is_told_so(lab):
    """Beside another that keeps taking checkpoints."""
    if subprocess.run(f"{OWN_PIDS} sh -c 'echo 400 >/proc/sys/kernel/pid_max'", shell=True).returncode != 0:
        pytest.skip("a pid namespace has a limit of its own only from Linux 6.14")
    script = f"{OWN_PIDS} sh -c 'echo 400 >/proc/sys/kernel/pid_max; {BIN}/ahead run -- sh -c \"{FAULTLESS} use_up_pids\"'"
    assert lab.client("client", "20ms").plain(script, timeout=60).output == "EAGAIN\n"


def test_a_program_that_finds_pidfds_can_start_a_child(lab):
    """waitid knows P_PIDFD, from which Qt concludes that clone takes CLONE_PIDFD."""
    check_against_local_disk(lab, f"{FAULTLESS} clone_with_pidfd")


def test_no_two_threads_have_one_id_after_pids_wrap(lab):
    """A thread keeps its id through a rollback, and the kernel is free to give that number to a new thread. That one must not
    pass for the owner of the old one's recursive mutex."""
    program, client = compiled(lab, "thread_ids"), lab.client("client", "2ms")
    assert local(f"{OWN_PIDS} {program}", lab.scratch).output == "0 other threads got the mutex\n"
    assert client.plain(f"{OWN_PIDS} {BIN}/ahead run --chaos 60 -- {program}").output == "0 other threads got the mutex\n"


def test_signals_to_a_group_are_not_doubled_by_a_rollback(lab):
    """A checkpoint has its own copy of each signal to its group, and must drop one for each that the old process hands over,
    however many those are."""
    stale = Stale(lab, f"echo $$ >{lab.scratch}/pid; {CASES} count_group_signals")
    for _ in range(200):
        os.killpg(int((lab.scratch / "pid").read_text()), signal.SIGRTMIN)
    assert stale.heal().output == "200\n"


@pytest.mark.parametrize("chaos", ["0", "25"])
def test_a_parent_need_not_wait_to_put_a_child_in_the_group_that_it_is_in(lab, chaos):
    client = lab.client("client", "20ms")
    client.plain("echo word >header")
    job = client.run(python("""import os
for n in range(10):
    reader, writer = os.pipe()
    if (child := os.fork()) == 0:
        open("header").read(), os.setpgid(0, 0), os.write(writer, b"x"), os.read(os.pipe()[0], 1)
    os.read(reader, 1), open(f"log{n}", "w").close(), os.setpgid(child, child), os.killpg(child, 15)
    print(os.wait()[1])"""), "--chaos", chaos)
    assert job.output == "15\n" * 10
    assert chaos != "0" or "changing the process group" not in job.stats["waits"]
