"""One process of a job is stopped within a long write, as by Ctrl-Z."""
import os
import signal
import subprocess
import time

import pytest
from harness import eventually
from harness.rigs.restart import pausing_python


@pytest.mark.parametrize("work", ["flock lock cat other", "cat other"], ids=["locked", "control"])
def test_a_stopped_writer_holds_up_no_lock_on_another_file(lab, work):
    """P15."""
    office, done = lab.client("office", "20ms", mbit=100), lab.scratch / "done"
    office.plain("touch lock other")
    write = pausing_python(lab, """file, data = os.open("large", os.O_WRONLY | os.O_CREAT), os.urandom(200 << 20)
print(os.getpid(), flush=True), input(), os.write(file, data)""")
    job = office.start(f"({write}) <&0 & until [[ -e {lab.scratch}/go ]]; do sleep 0.1; done; {work}; touch {done}",
                       "--max-undo=32MiB", stdin=subprocess.PIPE)
    writer = int(job.read_line())
    job.tell(), eventually(lambda: office.wire_bytes()[0] > 8 << 20)
    os.kill(writer, signal.SIGSTOP), time.sleep(1), (lab.scratch / "go").touch()
    eventually(done.exists, 40)
