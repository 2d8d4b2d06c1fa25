"""A job's processes keep their ids through rollbacks: in system calls, in /proc, and for outsiders."""
from pathlib import Path

import pytest
from harness import local
from harness.stale import NEW, PAUSE, Stale

PROGRAMS = Path(__file__).parent / "programs"


def test_calls_that_name_a_process_take_the_id_that_it_knows(lab):
    local(f"cc -o {lab.scratch}/own_ids {PROGRAMS}/own_ids.c")
    job = lab.client("client", rtt="5ms").run(f"{lab.scratch}/own_ids", "--chaos", "80")
    assert job.output == local("./own_ids", lab.scratch).output
    assert job.stats["processes_rolled_back"] > 0


@pytest.mark.parametrize("chaos", ["0", "60"])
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
