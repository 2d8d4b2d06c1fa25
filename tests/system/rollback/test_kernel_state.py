"""What the kernel keeps for a process is the same in a job, and after a rollback."""
import ctypes
import os
import struct

import pytest
from harness.rigs.process import CASES, FAULTLESS, check_against_local_disk, compiled, open_files, wrong_twice
from harness.stale import Stale, proc_file, supervisor_of


@pytest.mark.parametrize("case, expected", [("refused_connection", "ECONNREFUSED\n"), ("received_folder", "has names: True\n")],
                         ids=["SO_ERROR", "getdents"])
def test_what_a_call_takes_from_the_kernel_is_not_lost_in_a_rollback(lab, case, expected):
    """getsockopt(SO_ERROR) clears the error, and getdents on a folder that came over a socket moves the kernel's offset. Made
    twice, the first would pass a refused connection for one that was made, and the second would find the folder empty."""
    assert Stale(lab, f"{CASES} {case}").heal().output == expected


def test_a_rollback_does_not_release_a_semaphore_that_the_process_holds(lab):
    """A process takes a System V semaphore with SEM_UNDO, and then guesses wrong. If its real process were killed, the kernel
    would let an outsider in. A relay would hide the first rollback, so this takes two."""
    libc = ctypes.CDLL(None)
    semaphore = libc.semget(0, 1, 0o600)

    def take():
        return libc.semop(semaphore, struct.pack("Hhh", 0, -1, 0o4000), 1) == 0  # IPC_NOWAIT
    try:
        assert libc.semop(semaphore, struct.pack("Hhh", 0, 1, 0), 1) == 0
        stale = wrong_twice(lab, f"semaphore {semaphore}", "asked\n")
        assert not take()
        stale.office.link("--heal")
        assert stale.job.read_line() == "stale: False\n"
        assert not take(), "an outsider has taken the semaphore that the job still holds"
    finally:
        libc.semctl(semaphore, 0, 0)  # IPC_RMID


@pytest.mark.parametrize("what", ["SIGIO", "mq_notify", "mlock", "credentials"])
def test_what_the_kernel_keeps_for_a_process_outlasts_a_rollback(lab, what):
    """The owner of a descriptor, a message queue's notification and locked memory belong to the real process, and a clone has
    none of them. SCM_CREDENTIALS, as D-Bus libraries send them, name the process's own pid."""
    assert wrong_twice(lab, f"kept_by_kernel {what}", "asked\n").heal().output == "True\n"


def memory_of(supervisor):
    """The bytes of the job's own memory, and of the shared memory that the supervisor has open."""
    ranges = [line.split()[0] for line in proc_file(supervisor, "maps").splitlines() if line.startswith("550000000000-")]
    files = [os.stat(f"/proc/{supervisor}/map_files/{ranges[0]}"), *open_files(supervisor, "memfd:ahead-shared")]
    return sum(file.st_blocks * 512 for file in files)


@pytest.mark.parametrize("what", ["pairs 200000", "memory 40", "datagram 500000"])
def test_what_a_job_has_closed_during_a_pause_counts_towards_the_cap(lab, what):
    """While the link is cut, a process makes and at once drops socket pairs, shared memory or UDP sockets. Each is kept until its
    closing is released."""
    stale = Stale(lab, f"{CASES} churn {what}", "--max-undo", "32MiB")
    supervisor = supervisor_of(stale.job)
    before = memory_of(supervisor)
    stale.go_on()
    assert memory_of(supervisor) - before < 2 * (32 << 20)


def test_a_private_futex_works_in_shared_memory(lab):
    """Two threads use an ordinary mutex and condition that lie in shared memory, and another process reads beside them, for
    which the runtime takes that memory away."""
    check_against_local_disk(lab, f"{compiled(lab, 'threads')} futex")


@pytest.mark.parametrize("case", ["wait_after_exec", "seal", "no_signal_for_stop", "stopped_orphan", "pipe_by_sendmmsg", "resize_then_erase"])
def test_with_no_fault_these_act_as_on_local_disk(lab, case):
    """SA_NOCLDWAIT ends at execve. A file can be sealed once it is unmapped, though a checkpoint had the mapping. SA_NOCLDSTOP
    holds. A stopped group is hung up when it is orphaned. sendmmsg passes a pipe that works, and a terminal that turns real
    sends no second SIGWINCH."""
    check_against_local_disk(lab, f"{FAULTLESS} {case}")
