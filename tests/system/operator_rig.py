"""What the tests of an operator's procedures share."""
import contextlib
import subprocess

HASTY = ["patience = '5s'"]
ACROSS_VOLUMES = "cat a >chip/c; cat chip/b >d; cat chip/c d"


def ends_within(job, seconds):
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.process.wait(seconds)
    return job.process.poll() is not None
