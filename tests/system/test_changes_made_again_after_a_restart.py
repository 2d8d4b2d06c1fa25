"""P19, P186: a job's change is saved once, though its daemon dies before it has heard the verdict."""
import os
import subprocess

import pytest
from harness import BIN, eventually
from restart_rig import pausing_python
from test_ended_jobs import has_no_batches

OPENED = "file = os.open('data', os.O_RDWR)"
MAPPED = OPENED + "; pages = mmap.mmap(file, 0); pages[0]"
MAPPED_TO_READ = OPENED + "; pages = mmap.mmap(file, 0, prot=mmap.PROT_READ); pages[0]"
WRITE = "os.pwrite(file, b'asked', 0)"


def assert_answer_stays(lab, prelude, change, answer, redirection=""):
    """A colleague sees the job's change, and answers it while the job's daemon is down."""
    office, data = lab.client("office"), lab.client("centre").mount / "data"
    data.write_bytes(b"quiet")
    program = pausing_python(lab, f"{prelude}\npause()\n{change}")
    job = office.start_plain(f"exec {BIN}/ahead run -- sh -c '{program}' {redirection}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    eventually(lambda: has_no_batches(office))
    office.link("--rtt", "2s"), job.tell()
    eventually(lambda: data.read_bytes() != b"quiet")
    office.link("--cut-down"), office.daemon("kill")
    file = os.open(data, os.O_WRONLY)
    os.write(file, answer), os.close(file)
    office.link("--heal", "--rtt", "0ms"), office.daemon("start")
    job.finish(None)
    assert data.read_bytes() == answer


@pytest.mark.known_bug("audit2", controls=["control"])
@pytest.mark.parametrize("prelude, change, answer", [
    pytest.param(MAPPED_TO_READ, WRITE, b"reply", id="pwrite"),
    pytest.param(MAPPED, "pages[:] = b'asked'; pages.flush()", b"quiet", id="store"),
    pytest.param(OPENED, WRITE, b"reply", id="control")])
def test_a_change_to_a_mapped_file_is_saved_once(lab, prelude, change, answer):
    assert_answer_stays(lab, prelude, change, answer)


@pytest.mark.known_bug("audit3", controls=["control"])
@pytest.mark.parametrize("prelude, change, redirection", [
    pytest.param("file = 3", WRITE, "3<>data", id="pwrite"),
    pytest.param("", "os.write(2, b'asked')", "2<>data", id="output"),
    pytest.param("file = 3", "os.ftruncate(file, 0)", "3<>data", id="ftruncate"),
    pytest.param(OPENED, "os.ftruncate(file, 0)", "", id="control")])
def test_a_change_to_an_inherited_file_is_saved_once(lab, prelude, change, redirection):
    assert_answer_stays(lab, prelude, change, b"reply", redirection)
