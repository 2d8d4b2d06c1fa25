"""A job's processes keep their ids through rollbacks: in system calls, in /proc, and for outsiders."""
from pathlib import Path

from harness import local

PROGRAMS = Path(__file__).parent / "programs"


def test_calls_that_name_a_process_take_the_id_that_it_knows(lab):
    local(f"cc -o {lab.scratch}/own_ids {PROGRAMS}/own_ids.c")
    job = lab.client("client", rtt="5ms").run(f"{lab.scratch}/own_ids", "--chaos", "80")
    assert job.output == local("./own_ids", lab.scratch).output
    assert job.stats["processes_rolled_back"] > 0
