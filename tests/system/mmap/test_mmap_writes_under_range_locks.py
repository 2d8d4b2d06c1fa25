"""A lock on part of a file leaves its mapping's pages to be saved whole, or not at all."""
import subprocess

from harness import PYTHON
from harness.controls import trigger
from harness.rigs.file import script_file


def mapper(lab, case, script):
    """The control takes no lock."""
    lock = "" if case == "control" else "fcntl.lockf(file, fcntl.LOCK_EX, 1 << 30)"
    start = f'import fcntl, mmap, os\nfile = os.open("table", os.O_RDWR)\n{lock}\npages = mmap.mmap(file, 0)\n'
    return f"{PYTHON} {script_file(lab, start + script)}"


@trigger("locked")
def test_a_store_is_never_mixed_with_a_colleagues_earlier_write(lab, case):
    """P2, P44, P99. The cut only keeps the mount from renewing the page, which it does within about a second."""
    office, centre = lab.client("office"), lab.client("centre")
    office.plain("printf 0000 >table")
    script = 'pages[0], print(flush=True), input()\npages[:4] = b"0022"\nprint(flush=True), input(), pages.flush()'
    program = office.start_plain(mapper(lab, case, script), stdin=subprocess.PIPE)
    program.read_line(), office.link("--cut"), centre.plain("printf 1100 1<>table")
    program.tell(), program.read_line(), office.link("--heal"), program.tell()
    if case == "control":
        program.finish()
    else:
        assert "Input/output error" in program.finish(1).errors
    assert centre.plain("cat table").output == ("0022" if case == "control" else "1100")


@trigger("locked")
def test_a_store_of_the_same_bytes_gives_the_file_a_new_time(lab, case):
    """P53."""
    office = lab.client("office")
    office.plain("echo hello >table; touch -d @1000 table")
    office.plain(mapper(lab, case, 'pages[:5] = b"hello"\npages.flush()'))
    assert lab.client("centre").plain("stat -c %Y table").output != "1000\n"


@trigger("locked")
def test_an_array_of_small_numbers_is_not_saved_byte_by_byte(lab, case):
    """The bytes that are sent stand for the time, which depends on the load."""
    office = lab.client("office")
    office.plain("truncate -s 2M table")
    office.plain(mapper(lab, case, "pages[:] = bytes([1, 0]) * (1 << 20)\npages.flush()"))
    assert office.wire_bytes()[0] < 1 << 20
