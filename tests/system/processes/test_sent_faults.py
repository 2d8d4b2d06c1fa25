"""The runtime leaves SIGSEGV and SIGBUS unblocked while a read, write or stat holds the job's lock (kernel/thread.h)."""
import contextlib
import itertools
import os
import signal
import threading

import pytest
from harness.rigs.process import compiled


@pytest.mark.parametrize("chaos", ["0", "1"])
@pytest.mark.parametrize("threads", ["alone", "threads"])
def test_one_that_is_sent_meanwhile_reaches_the_handler_and_disturbs_no_call(lab, threads, chaos):
    job = lab.client("client", "4ms").start(f"exec {compiled(lab, 'sent_faults')} {threads} 200", "--chaos", chaos)
    pid, is_done = int(job.read_line()), threading.Event()

    def send():
        with contextlib.suppress(ProcessLookupError):
            for number in itertools.cycle([signal.SIGSEGV, signal.SIGBUS]):
                if is_done.wait(0.002):
                    return
                os.kill(pid, number)

    sender = threading.Thread(target=send)
    sender.start()
    try:
        line = job.read_line()
    finally:
        is_done.set(), sender.join()
    assert line == "done\n", job.finish(None).process.returncode
    os.kill(pid, signal.SIGTERM)  # which a mask that had leaked would block
    job.finish(None, timeout=60)
