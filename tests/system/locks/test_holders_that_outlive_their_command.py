"""A background process that has a lock ends just after its job's command."""
import pytest


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("step", ["flock 9", "cat lock"], ids=["locks", "control"])
def test_a_job_ends_and_frees_its_lock_if_the_holder_ends_before_the_commands_end_is_confirmed(lab, step):
    """The link is so slow that all of the script runs ahead of the first verdict."""
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("touch lock"), office.run("cat lock")
    office.link("--rtt=4s")
    job = office.run(f"(exec 9<lock; {step}; sleep 2; echo done) & sleep 1", timeout=40)
    assert job.output == "done\n"
    centre.plain("flock --timeout 30 lock true")
