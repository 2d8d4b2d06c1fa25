"""P19, P186: no change is made twice, though the daemon dies before its verdict. One through the mount ends its job."""
import os
import signal

import pytest
from harness import eventually
from harness.rigs.changes_in_doubt import OPENED, start_before
from harness.rigs.restart import IN_DOUBT, LOST_STORES, assert_ended_for
from harness.stale import await_rest, proc_file, processes, supervisor_of

CLAIMED = OPENED + "; pages = mmap.mmap(file, 0); pages[0]"
CLAIMED_TO_READ = OPENED + "; pages = mmap.mmap(file, 0, prot=mmap.PROT_READ); pages[0]"
# Only the mount serves an executable mapping.
MAPPED = OPENED + "; pages = mmap.mmap(file, 0, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC); pages[0]"
MAPPED_TO_READ = OPENED + "; pages = mmap.mmap(file, 0, prot=mmap.PROT_READ | mmap.PROT_EXEC); pages[0]"
WRITE = "os.pwrite(file, b'asked', 0)"
PUNCH_HOLE = 0x03
NANOSLEEP = 35  # in which a job waits to hear how its daemon has ended


def fallocate(mode, offset, length):
    return f"from ctypes import CDLL, c_long; assert CDLL(None).fallocate(file, {mode}, c_long({offset}), c_long({length})) == 0"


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
    if prelude in (OPENED, CLAIMED, CLAIMED_TO_READ):
        assert job.status == 0, job.errors
    else:  # The reason may be for the very file that is in doubt.
        assert job.status == 125, job.errors
        assert redirection.startswith("2") or IN_DOUBT in job.errors or LOST_STORES in job.errors


@pytest.mark.parametrize("prelude, change, answer", [
    pytest.param(MAPPED_TO_READ, WRITE, b"reply", id="pwrite"),
    pytest.param(MAPPED_TO_READ, "os.write(file, b'asked')", b"quiet", id="write"),
    pytest.param(MAPPED, "os.ftruncate(file, 1)", b"reply", id="ftruncate"),
    pytest.param(MAPPED, "pages[:] = b'asked'; pages.flush()", b"quiet", id="store"),
    pytest.param(CLAIMED_TO_READ, WRITE, b"reply", id="claimed-pwrite"),
    pytest.param(CLAIMED_TO_READ, "os.write(file, b'asked')", b"quiet", id="claimed-write"),
    pytest.param(CLAIMED, "os.ftruncate(file, 1)", b"reply", id="claimed-ftruncate"),
    pytest.param(CLAIMED, "pages[:] = b'asked'; pages.flush()", b"quiet", id="claimed-store"),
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


@pytest.mark.parametrize("descriptor", [2, 3])
def test_nor_does_one_that_was_cut_back_to_where_the_write_began(lab, descriptor):
    first, second = (f"os.write({descriptor}, b'{text}')" for text in ("first ", "asked"))
    office, data, job = start_before(lab, first, second, f"{descriptor}>data")
    assert lose_verdict(office, data, job, lambda: os.truncate(data, 6)).status == 125
    assert data.read_bytes() == b"first "


@pytest.mark.parametrize("prelude, redirection", [
    pytest.param(MAPPED_TO_READ, "", id="mapped"),
    pytest.param("file = 3", "3<>data", id="inherited")])
@pytest.mark.parametrize("mode, length", [pytest.param(0, 7, id="grow"), pytest.param(PUNCH_HOLE, 2, id="punch")])
def test_a_fallocate_that_a_colleague_has_undone_stays_undone(lab, prelude, redirection, mode, length):
    office, data, job = start_before(lab, prelude, fallocate(mode, 0, length), redirection)
    assert_ended_for(lose_verdict(office, data, job, lambda: data.write_bytes(b"reply")), IN_DOUBT)
    assert data.read_bytes() == b"reply"


@pytest.mark.parametrize("mode, length", [pytest.param(0, 7, id="grow"), pytest.param(PUNCH_HOLE, 2, id="punch")])
def test_so_does_one_of_a_file_whose_pages_the_job_keeps(lab, mode, length):
    office, data, job = start_before(lab, CLAIMED_TO_READ, fallocate(mode, 0, length), "")
    lose_verdict(office, data, job, lambda: data.write_bytes(b"reply"))
    assert (job.status, data.read_bytes()) == (0, b"reply"), job.errors


def test_an_attribute_of_an_inherited_file_is_set_once(lab):
    office, data, job = start_before(lab, "", "os.setxattr(3, 'user.note', b'asked')", "3<>data")
    assert_ended_for(lose_verdict(office, data, job, lambda: os.setxattr(data, "user.note", b"reply")), IN_DOUBT)
    assert os.getxattr(data, "user.note") == b"reply"


@pytest.mark.parametrize("ending", ["stop", "kill"])
@pytest.mark.parametrize("call, redirection", [
    pytest.param("write(3, content)", "3<>data", id="in place"),
    pytest.param("write(3, content)", "3>data", id="new"),
    pytest.param("pwrite(3, content, 0)", "3<>data", id="pwrite"),
    pytest.param("pwritev(3, [content[:5], content[5:]], 0)", "3<>data", id="pwritev")])
def test_a_long_write_goes_on_from_its_middle_only_after_an_orderly_stop(lab, call, redirection, ending):
    """As `dd conv=notrunc` and `tar c >archive` write. Many programs take a short count for a full disk."""
    content, source = os.urandom(12 << 20), lab.scratch / "source"
    source.write_bytes(content)
    office, data, job = start_before(lab, f"content = open('{source}', 'rb').read()", f"print(os.{call})", redirection,
                                     b"o" * len(content))

    def has_begun():
        with open(data, "rb") as file:
            return file.read(1 << 20) == content[:1 << 20]
    office.link("--mbit", "20"), job.tell(), eventually(has_begun)
    if ending == "kill":
        office.link("--cut"), await_rest(job)
    office.daemon(ending), office.link("--heal", "--mbit", "1000"), office.daemon("start")
    if ending == "kill":
        assert_ended_for(job.finish(None), IN_DOUBT)
    else:
        assert int(job.finish().output) == len(content) and data.read_bytes() == content


@pytest.mark.parametrize("call", ["write(file, content)", "pwrite(file, content, 0)"], ids=["write", "pwrite"])
@pytest.mark.parametrize("mapped", [MAPPED_TO_READ, CLAIMED_TO_READ], ids=["mount", "claimed"])
def test_a_stop_does_not_cut_short_a_long_write_to_a_mapped_file(lab, call, mapped):
    """It is longer than the mount takes at once. That part is in doubt if the stop cannot save it in its 5 s."""
    content, source = os.urandom(80 << 20), lab.scratch / "source"
    source.write_bytes(content)
    prelude = f"{mapped}; content = open('{source}', 'rb').read()"
    office, data, job = start_before(lab, prelude, f"print(os.{call})", "")
    office.link("--mbit", "20"), job.tell(), eventually(lambda: office.wire_bytes()[0] > 1 << 20)
    office.link("--mbit", "200"), office.daemon("stop"), office.link("--mbit", "1000"), office.daemon("start")
    if job.finish(None).status:
        return assert_ended_for(job, IN_DOUBT)
    assert int(job.output) == len(content) and data.read_bytes() == content


@pytest.mark.parametrize("prelude, redirection", [
    pytest.param(MAPPED_TO_READ, "", id="mapped"),
    pytest.param("file = 3", "3<>data", id="inherited")])
def test_a_write_that_was_never_sent_outlasts_a_restart(lab, prelude, redirection):
    """The colleague changes other bytes. The supervisor is stopped, so the job has not heard that its daemon has gone."""
    office, data, job = start_before(lab, prelude, "os.pwrite(file, b'Q', 0)", redirection)
    os.kill(supervisor := supervisor_of(job), signal.SIGSTOP)
    try:
        office.daemon("kill"), job.tell(), overwrite(data, b"T", 4)
        eventually(lambda: any(proc_file(pid, "syscall").startswith(f"{NANOSLEEP} ") for pid in processes(job)))
    finally:
        os.kill(supervisor, signal.SIGCONT)
    office.daemon("start"), job.finish()
    assert data.read_bytes() == b"QuieT"


@pytest.mark.parametrize("change", ["os.pwrite(file, b'Q', 0)", "pages[0] = ord('Q')"], ids=["write", "store"])
def test_so_does_a_change_to_a_file_whose_pages_the_job_keeps(lab, change):
    office, data, job = start_before(lab, CLAIMED, change, "")
    os.kill(supervisor := supervisor_of(job), signal.SIGSTOP)
    try:
        office.daemon("kill"), job.tell(), overwrite(data, b"T", 4)
        await_rest(job, spinning=1)  # The one that is not asleep is the supervisor.
    finally:
        os.kill(supervisor, signal.SIGCONT)
    office.daemon("start"), job.finish()
    assert data.read_bytes() == b"QuieT"
