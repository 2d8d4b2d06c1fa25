"""What a job's own pipes, sockets and terminals answer, negative answers included."""
import os
import select
import signal
import subprocess
import termios
import time
import tty

import pytest
from harness import BIN, Job, eventually, local
from harness.rigs.process import CASES, FAULTLESS, check_a_wrong_guess, check_against_local_disk
from harness.stale import await_rest, supervisor_of


@pytest.mark.parametrize("case", ["poll_after_taken pipe", "poll_after_taken socket", "poll_after_taken eventfd", "write_after_filled",
                                  "read_after_unblocked"])
def test_who_finds_a_channel_empty_or_full_because_of_a_wrong_guess_goes_back(lab, case):
    """Under a wrong guess a child takes a pipe's only token, fills the pipe, or sets O_NONBLOCK. Its parent is told "not
    readable" or EAGAIN, and must not get to print that."""
    check_a_wrong_guess(lab, case)


@pytest.mark.parametrize("case", ["close_under_reader", "close_under_acceptor", "close_under_terminal_reader"])
def test_a_blocked_call_keeps_its_description_when_another_thread_closes_the_number(lab, case):
    """A thread is blocked on a pipe, a listener or a terminal, another closes the descriptor, and the number is used again.
    Linux goes on with the old description."""
    check_against_local_disk(lab, f"{FAULTLESS} {case}")


@pytest.mark.parametrize("case", ["queued_then_real", "backlog_then_real", "mixed_queue tcp", "mixed_queue unix"])
def test_a_listener_that_turns_real_keeps_its_queued_connections(lab, case):
    """Also one that has turned real already, as by SO_RCVTIMEO, and those for which the kernel's queue has no room. Each still shows its
    client's address and pid."""
    check_against_local_disk(lab, f"{FAULTLESS} {case}")


def test_a_writer_that_is_told_eagain_gets_an_edge(lab):
    """The supervisor has a backlog for a stream that has room. EAGAIN would be followed by no edge, so a writer that uses EPOLLET, as Go
    and tokio do, would hang. The supervisor is paused here only to make the race certain."""
    client = lab.client("client")
    client.run("ls")
    job = client.start(f"{CASES} edge_on_output", stdin=subprocess.PIPE)
    eventually(lambda: job.errors == "ready\n")
    client.link("--cut")
    job.tell()
    await_rest(job)
    output = job.process.stdout.fileno()
    other_writer = os.open(f"/proc/self/fd/{output}", os.O_WRONLY | os.O_NONBLOCK)
    assert os.write(other_writer, bytes(65536)) == 65536
    os.close(other_writer)
    client.link("--heal")
    time.sleep(2)
    job.tell()
    await_rest(job)
    os.kill(supervisor := supervisor_of(job), signal.SIGSTOP)
    assert len(os.read(output, 65536)) == 65536
    time.sleep(1)
    os.kill(supervisor, signal.SIGCONT)
    assert job.finish(timeout=20).output == "firstsecond"


@pytest.mark.parametrize("case", ["edge_on_fifo", "fifo_ends_twice", "member_after_child"])
def test_epoll_misses_no_event_of_the_jobs_own_channels(lab, case):
    """A FIFO gets a byte after its end, or ends a second time. And a child hands a set over after it has closed a member."""
    check_against_local_disk(lab, f"{FAULTLESS} {case}")


def test_an_outsider_who_opens_a_terminal_of_the_jobs_can_read_it(lab):
    """A simulator prints the name of its serial port, and the user reads that from outside, and writes nothing."""
    def shown(job):
        with open(os.open(job.read_line().strip(), os.O_RDONLY | os.O_NOCTTY), "rb", 0) as port:
            job.tell()
            assert job.read_line() == "written\n"
            got = port.read(99) if select.select([port], [], [], 10)[0] else b""
        job.finish()
        return got
    assert shown(lab.adopt(Job(f"{CASES} serial_port", lab.scratch, stdin=subprocess.PIPE))) == b"booted\n"
    assert shown(lab.client("client").start(f"{CASES} serial_port", stdin=subprocess.PIPE)) == b"booted\n"


def test_the_limit_on_open_files_is_each_processs_own(lab):
    """Twelve processes have a hundred sockets each, all of which turn real, under the hard limit of 1,024 that `ahead run` asks for."""
    assert local(f"ulimit -n 1024; {CASES} many_real_sockets", lab.scratch).output == "12\n"
    assert lab.client("client").plain(f"ulimit -n 1024; {BIN}/ahead run -- bash -c '{CASES} many_real_sockets'").output == "12\n"


def test_a_terminal_that_is_still_locked_can_turn_real(lab):
    """A program types at a terminal before it calls unlockpt, when nobody can open the slave."""
    check_against_local_disk(lab, f"{FAULTLESS} type_at_locked_terminal")


@pytest.mark.parametrize("case", ["spent_one_shot", "member_closed_by_range", "packets_by_flag"])
def test_rare_requests_get_the_kernels_answers(lab, case):
    check_against_local_disk(lab, f"{FAULTLESS} {case}")


def test_the_modes_that_an_outsider_gives_a_terminal_of_the_jobs_last(lab):
    """As minicom does."""
    job = lab.client("client").start(f"{CASES} serial_port", stdin=subprocess.PIPE)
    with open(os.open(job.read_line().strip(), os.O_RDONLY | os.O_NOCTTY), "rb", 0) as port:
        tty.setraw(port)
        modes = termios.tcgetattr(port)
        job.tell()
        assert job.read_line() == "written\n"
        assert select.select([port], [], [], 20)[0] and port.read(99) == b"booted\n"
        eventually(lambda: termios.tcgetattr(port) == modes)
    job.finish()


@pytest.mark.parametrize("then", ["left", "opened"])
def test_a_terminal_that_nobody_has_opened_is_not_hung_up_as_it_turns_real(lab, then):
    check_against_local_disk(lab, f"{FAULTLESS} unopened_port {then}")


@pytest.mark.parametrize("then", ["accept", "pass", "close"])
def test_a_queued_connection_that_has_turned_real_is_like_any_other(lab, then):
    check_against_local_disk(lab, f"{FAULTLESS} real_in_the_queue {then}")


@pytest.mark.parametrize("family", ["tcp", "unix"])
@pytest.mark.parametrize("when", ["before", "after"])
def test_connections_are_accepted_in_order_whichever_of_them_is_real(lab, family, when):
    check_against_local_disk(lab, f"{FAULTLESS} one_real_in_the_queue {family} {when}")


def test_clients_that_turn_real_while_they_are_being_accepted_are_all_served(lab):
    job = lab.client("client", "4ms").run(f"{FAULTLESS} real_around_the_accept", "--chaos", "10", timeout=100)
    assert job.output == "True\n"
