"""Pipes that a job has opened a second time."""
import os

import pytest
from harness import BIN, PYTHON
from harness.controls import job_or_waiting
from harness.rigs.guess import guessing_python


@job_or_waiting
def test_a_reopened_pipe_stays_in_its_epoll_set_when_it_is_made_nonblocking(lab, flags):
    """P1, P27."""
    lab.client("office").run(guessing_python(lab, """file, events = os.open("/dev/stdout", os.O_WRONLY), select.epoll()
events.register(file, 0), os.set_blocking(file, False)
events.modify(file, select.EPOLLOUT), events.unregister(file)"""), *flags)


@job_or_waiting
def test_a_pipe_that_is_reopened_without_close_on_exec_stays_in_its_epoll_set(lab, flags):
    """P1, P27. Python's own open adds O_CLOEXEC."""
    lab.client("office").run(guessing_python(lab, """import ctypes
file, events = ctypes.CDLL(None).open(b"/dev/stdout", os.O_WRONLY), select.epoll()
events.register(file, 0), os.set_blocking(file, False)
events.modify(file, select.EPOLLOUT), events.unregister(file)
assert os.get_blocking(1)"""), *flags)


@job_or_waiting
def test_a_reopened_fifo_that_is_made_nonblocking_tells_of_its_end(lab, flags):
    """P1, P15. An event loop would wait for ever."""
    os.mkfifo(fifo := lab.scratch / "fifo")
    writer, reader = os.open(fifo, os.O_RDWR), os.open(fifo, os.O_RDONLY)
    job = lab.client("office").start(guessing_python(lab, """file = os.open("/dev/stdin", os.O_RDONLY)
pause(), os.set_blocking(file, False)
print(select.select([file], [], [], 1)[0] == [file])"""), *flags, stdin=reader)
    assert job.read_line() == "ready\n"
    os.close(writer), os.close(reader)
    assert job.finish().output == "True\n"


@pytest.mark.parametrize("first", ["pass", "os.set_blocking(0, False)"], ids=["blocking", "nonblocking"])
def test_a_reopened_fifo_that_joins_an_epoll_set_after_its_writer_has_gone_tells_of_its_end(lab, first):
    """P1, P15. A shell opens /dev/stdin without O_CLOEXEC."""
    fifo, program = lab.scratch / "fifo", lab.scratch / "late_loop.py"
    os.mkfifo(fifo)
    program.write_text(f"""import os, select
print(flush=True), os.read(0, 1)
{first}
events = select.epoll()
events.register(0, select.EPOLLIN), print(events.poll(5) == [(0, select.EPOLLHUP)])""")
    job = lab.client("office").start_plain(f"{BIN}/ahead run -- sh -c '{PYTHON} {program} </dev/stdin' <{fifo}")
    with open(fifo, "w"):
        job.read_line()
    assert job.finish().output == "True\n"
