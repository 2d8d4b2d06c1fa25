"""Blocked calls whose descriptor another thread closes, and signals that the runtime drops or makes up."""
import pytest
from harness import PYTHON
from harness.rigs.process import FAULTLESS, PROGRAMS, check_a_wrong_guess, check_against_local_disk

DISTURBED = f"exec {PYTHON} -u {PROGRAMS}/disturbed_cases.py"


def test_a_receive_of_all_goes_on_when_another_thread_closes_the_number(lab):
    """It has taken some of the bytes, so it cannot start over."""
    check_against_local_disk(lab, f"{DISTURBED} close_during_waitall")


def test_a_call_that_restarts_after_a_handler_finds_its_descriptor_closed(lab):
    check_against_local_disk(lab, f"{DISTURBED} close_and_signal")


def test_a_splice_keeps_its_source_when_another_thread_closes_the_number(lab):
    check_against_local_disk(lab, f"{DISTURBED} close_during_splice source")


@pytest.mark.parametrize("case", ["splice target", "epoll", "tee", "sendfile source", "sendfile target"])
def test_these_too_keep_a_description_when_another_thread_closes_the_number(lab, case):
    check_against_local_disk(lab, f"{DISTURBED} close_during_{case}")


def test_a_readable_signalfd_has_a_record_when_children_end_together(lab):
    """On a signalfd that blocks, the read would hang."""
    check_against_local_disk(lab, f"{DISTURBED} children_end_together")


def test_a_sigchld_that_a_program_sends_is_not_dropped(lab):
    """It merges with one that has nothing to tell, or it is pending by itself."""
    check_against_local_disk(lab, f"{DISTURBED} sigchld_from_the_program")


def test_a_signal_behind_a_dropped_sigchld_interrupts_the_call(lab):
    check_against_local_disk(lab, f"{DISTURBED} signal_behind_unheard_stop")


def test_a_sigchld_that_will_be_dropped_does_not_make_a_signalfd_readable(lab):
    check_against_local_disk(lab, f"{DISTURBED} signalfd_after_unheard_stop")


def test_a_stop_that_sends_no_sigchld_does_not_shorten_a_write(lab):
    check_against_local_disk(lab, f"{DISTURBED} write_during_unheard_stop")


def test_an_exit_under_a_wrong_guess_does_not_make_a_signalfd_readable(lab):
    check_a_wrong_guess(lab, "signalfd_after_exit")


def test_an_orphan_that_stops_after_its_parents_end_is_not_hung_up(lab):
    """That end has yet to be released when the orphan is told to stop."""
    check_against_local_disk(lab, f"{DISTURBED} stop_an_orphan")


def test_a_zombie_can_be_named_in_any_call(lab):
    check_against_local_disk(lab, f"{DISTURBED} calls_on_a_zombie")


def test_a_parent_hears_once_that_a_child_has_been_continued(lab):
    check_against_local_disk(lab, f"{DISTURBED} stop_and_continue")


@pytest.mark.parametrize("way", ["read", "readv", "getrandom"])
def test_another_threads_checkpoint_does_not_shorten_a_read_of_random_bytes(lab, way):
    check_against_local_disk(lab, f"{FAULTLESS} long_reads_beside_guesses {way}")
