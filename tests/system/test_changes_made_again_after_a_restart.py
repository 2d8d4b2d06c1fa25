"""P19, P186: a job's change is saved once, though its daemon dies before it has heard the verdict."""
import os
import subprocess

import pytest
from harness import BIN, eventually
from harness.stale import await_rest
from restart_rig import pausing_python
from test_ended_jobs import has_no_batches

OPENED = "file = os.open('data', os.O_RDWR)"
MAPPED = OPENED + "; pages = mmap.mmap(file, 0); pages[0]"
MAPPED_TO_READ = OPENED + "; pages = mmap.mmap(file, 0, prot=mmap.PROT_READ); pages[0]"
WRITE = "os.pwrite(file, b'asked', 0)"
PUNCH_HOLE, ZERO_RANGE = 0x03, 0x10


def fallocate(mode, offset, length):
    return f"from ctypes import CDLL, c_long; assert CDLL(None).fallocate(file, {mode}, c_long({offset}), c_long({length})) == 0"


def start_before(lab, prelude, change, redirection, content=b"quiet"):
    office, data = lab.client("office"), lab.client("centre").mount / "data"
    data.write_bytes(content)
    program = pausing_python(lab, f"{prelude}\npause()\n{change}")
    job = office.start_plain(f"exec {BIN}/ahead run -- sh -c '{program}' {redirection}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    eventually(lambda: has_no_batches(office))
    return office, data, job


def lose_verdict(office, data, job, answer=lambda: None):
    """A colleague sees the job's change, and answers it while the job's daemon is down."""
    def look():
        return data.read_bytes(), data.stat().st_mode, os.listxattr(data)

    before = look()
    office.link("--rtt", "2s"), job.tell()
    eventually(lambda: look() != before)
    office.link("--cut-down"), office.daemon("kill"), answer()
    office.link("--heal", "--rtt", "0ms"), office.daemon("start")
    return job.finish(None)


def overwrite(data, content, offset=0):
    file = os.open(data, os.O_WRONLY)
    os.pwrite(file, content, offset), os.close(file)


def assert_answer_stays(lab, prelude, change, answer, redirection=""):
    office, data, job = start_before(lab, prelude, change, redirection)
    lose_verdict(office, data, job, lambda: overwrite(data, answer))
    assert data.read_bytes() == answer


@pytest.mark.known_bug("audit2", controls=["pwrite", "write", "ftruncate", "control"], race=True)
@pytest.mark.parametrize("prelude, change, answer", [
    pytest.param(MAPPED_TO_READ, WRITE, b"reply", id="pwrite"),
    pytest.param(MAPPED_TO_READ, "os.write(file, b'asked')", b"quiet", id="write"),
    pytest.param(MAPPED, "os.ftruncate(file, 1)", b"reply", id="ftruncate"),
    pytest.param(MAPPED, "pages[:] = b'asked'; pages.flush()", b"quiet", id="store"),
    pytest.param(OPENED, WRITE, b"reply", id="control")])
def test_a_change_to_a_mapped_file_is_saved_once(lab, prelude, change, answer):
    assert_answer_stays(lab, prelude, change, answer)


@pytest.mark.parametrize("prelude, change, redirection", [
    pytest.param("file = 3", WRITE, "3<>data", id="pwrite"),
    pytest.param("", "os.writev(3, [b'as', b'ked'])", "3<>data", id="writev"),
    pytest.param("", "os.write(2, b'asked')", "2<>data", id="output"),
    pytest.param("file = 3", "os.ftruncate(file, 0)", "3<>data", id="ftruncate"),
    pytest.param(OPENED, "os.ftruncate(file, 0)", "", id="control")])
def test_a_change_to_an_inherited_file_is_saved_once(lab, prelude, change, redirection):
    assert_answer_stays(lab, prelude, change, b"reply", redirection)


@pytest.mark.parametrize("descriptor", [2, 3])
def test_a_file_that_a_colleague_has_emptied_does_not_get_its_first_line_again(lab, descriptor):
    office, data, job = start_before(lab, "", f"os.write({descriptor}, b'asked')", f"{descriptor}>data", b"")
    lose_verdict(office, data, job, lambda: data.write_bytes(b""))
    assert data.read_bytes() == b""


def test_an_inherited_file_that_a_colleague_has_closed_to_others_is_not_opened_again(lab):
    office, data, job = start_before(lab, "", "os.fchmod(3, 0o777)", "3<>data")
    lose_verdict(office, data, job, lambda: data.chmod(0o600))
    assert data.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("prelude, redirection", [
    pytest.param(MAPPED_TO_READ, "", id="mapped"),
    pytest.param("file = 3", "3<>data", id="inherited"),
    pytest.param("file = 2", "2<>data", id="output")])
@pytest.mark.parametrize("change, content", [
    pytest.param("assert os.write(file, b'ask') == 3", b"ask!t", id="write"),
    pytest.param("os.ftruncate(file, 2)", b"!u", id="ftruncate")])
def test_a_change_succeeds_if_the_file_shows_that_it_was_saved(lab, prelude, redirection, change, content):
    office, data, job = start_before(lab, prelude, f"{change}; os.write(file, b'!')", redirection)
    assert lose_verdict(office, data, job).status == 0, job.errors
    assert data.read_bytes() == content


@pytest.mark.parametrize("prelude, redirection", [
    pytest.param(MAPPED_TO_READ, "", id="mapped"),
    pytest.param("file = 3", "3<>data", id="inherited")])
@pytest.mark.parametrize("mode, offset, length, content", [
    pytest.param(0, 0, 7, b"quiet\0\0", id="grow"),
    pytest.param(PUNCH_HOLE, 1, 2, b"q\0\0et", id="punch"),
    pytest.param(ZERO_RANGE, 3, 4, b"qui\0\0\0\0", id="zero")])
def test_a_saved_fallocate_succeeds(lab, prelude, redirection, mode, offset, length, content):
    office, data, job = start_before(lab, prelude, fallocate(mode, offset, length), redirection)
    assert lose_verdict(office, data, job).status == 0, job.errors
    assert data.read_bytes() == content


@pytest.mark.parametrize("mode, length", [pytest.param(0, 7, id="grow"), pytest.param(PUNCH_HOLE, 2, id="punch")])
def test_a_fallocate_that_a_colleague_has_undone_fails(lab, mode, length):
    office, data, job = start_before(lab, "file = 3", fallocate(mode, 0, length), "3<>data")
    assert lose_verdict(office, data, job, lambda: data.write_bytes(b"reply")).status == 1
    assert data.read_bytes() == b"reply"


@pytest.mark.parametrize("answer, status", [(b"asked", 0), (b"reply", 1)])
def test_an_attribute_of_an_inherited_file_is_set_once(lab, answer, status):
    office, data, job = start_before(lab, "", "os.setxattr(3, 'user.note', b'asked')", "3<>data")
    assert lose_verdict(office, data, job, lambda: os.setxattr(data, "user.note", answer)).status == status, job.errors
    assert os.getxattr(data, "user.note") == answer


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_a_long_write_to_an_inherited_file_is_finished_from_its_middle(lab, ending):
    """As `tar c >archive` writes."""
    content, source = os.urandom(12 << 20), lab.scratch / "source"
    source.write_bytes(content)
    office, data, job = start_before(lab, f"content = open('{source}', 'rb').read()", "print(os.write(3, content))", "3>data")
    office.link("--mbit", "20"), job.tell()
    eventually(lambda: data.stat().st_size > 2 << 20)
    office.link("--cut"), office.daemon(ending), office.link("--heal", "--mbit", "1000"), office.daemon("start")
    assert int(job.finish().output) == len(content) and data.read_bytes() == content


@pytest.mark.known_bug("twice1", controls=["control"], race=True)
@pytest.mark.parametrize("case", ["a colleague writes", "control"])
def test_a_write_that_was_never_saved_outlasts_a_restart(lab, case):
    """The colleague changes other bytes."""
    office, data, job = start_before(lab, "", "os.pwrite(3, b'Q', 0)", "3<>data")
    office.link("--cut"), job.tell(), await_rest(job), office.daemon("kill")
    if case != "control":
        overwrite(data, b"T", 4)
    office.link("--heal"), office.daemon("start")
    job.finish()
    assert data.read_bytes() == (b"Quiet" if case == "control" else b"QuieT")
