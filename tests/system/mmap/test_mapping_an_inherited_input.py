"""A job maps a file that it inherited from a mount that has since died."""
import subprocess

import pytest
from harness.lab import BIN
from harness.rigs.guess import guessing_python
from harness.rigs.restart import restart_daemon


def after_a_restart(lab, ending, text):
    office = lab.client("office")
    office.plain("echo text >input")
    program = guessing_python(lab, 'import mmap; print("ready", flush=True), os.read(3, 1)\n' + text).removeprefix("exec ")
    job = office.start_plain(f"exec {BIN}/ahead run -- {program} 3<&0 <input", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    restart_daemon(office, ending), job.tell()
    return job.finish().output


@pytest.mark.parametrize("ending", ["kill", "stop", "control"])
def test_an_inherited_input_can_be_mapped_after_a_restart(lab, ending):
    """P186."""
    assert after_a_restart(lab, ending, "print(mmap.mmap(0, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[:4])") == "b'text'\n"
