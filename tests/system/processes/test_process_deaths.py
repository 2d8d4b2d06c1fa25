"""The death of one process of a job is that process's alone."""
import pytest
from harness.rigs.process import FAULTLESS, check_a_wrong_guess, check_against_local_disk, compiled


@pytest.mark.parametrize("ending", ["SIGPIPE", "SIGALRM"])
def test_a_program_with_threads_that_dies_of_a_signal_does_not_end_the_job(lab, ending):
    """One thread gets SIGPIPE, as in `program | head`, or SIGALRM, while another may hold the job's lock."""
    check_against_local_disk(lab, f"{compiled(lab, 'threads')} {ending}")


@pytest.mark.parametrize("case", ["status_in_sigchld handler", "status_in_sigchld blocked", "child_while_ignored"])
def test_a_childs_end_under_a_wrong_guess_leaves_no_trace_in_its_parent(lab, case):
    """A child exits with 77 under a wrong guess, and is alive again after the rollback: its parent must get no SIGCHLD. And a
    parent that ignores SIGCHLD under a wrong guess must not lose a child's status."""
    check_a_wrong_guess(lab, case)


def test_a_process_that_is_killed_in_fork_leaves_no_child_that_never_was(lab):
    """A child is in the job's tables, with all its parent's descriptors, before the kernel has made it. If SIGKILL stops the
    parent there, the child's pipes must still end."""
    check_against_local_disk(lab, f"{FAULTLESS} kill_while_forking")


def test_a_vfork_child_outlives_its_parent(lab):
    """A parent is killed while its vfork child, which guesses in its name, has yet to call execve, as when that waits for its
    program to be fetched."""
    check_against_local_disk(lab, f"{FAULTLESS} kill_while_spawning")
