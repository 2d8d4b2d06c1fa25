"""For changes whose daemon dies before their verdict."""
import subprocess

from harness import BIN, eventually
from harness.rigs.ended_jobs import has_no_batches
from harness.rigs.restart import pausing_python

OPENED = "file = os.open('data', os.O_RDWR)"


def start_before(lab, prelude, change, redirection, content=b"quiet"):
    office, data = lab.client("office"), lab.client("centre").mount / "data"
    data.write_bytes(content)
    program = pausing_python(lab, f"{prelude}\npause()\n{change}")
    job = office.start_plain(f"exec {BIN}/ahead run -- sh -c '{program}' {redirection}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    eventually(lambda: has_no_batches(office))
    return office, data, job
