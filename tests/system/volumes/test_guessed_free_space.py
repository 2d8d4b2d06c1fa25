"""A job guesses the free space, which statfs rounds down as on the mount. Quotas keep the machine's own disk out of these."""
import subprocess

import pytest
from harness import ahead

UNITS_IN_A_MIB = 256
FIELDS = "python3 -c 'import os; print(os.statvfs(\".\"), os.statvfs(\".\").f_fsid)'; stat -f -c %t ."


def set_quota(lab, size):
    ahead(f"quota set {lab.folder} / {size}")


def test_a_guess_says_all_that_the_mount_does(lab):
    client = lab.client("client", "10ms")
    set_quota(lab, "2000MiB")
    client.plain("echo text >file")
    expected = client.plain(FIELDS).output
    job = client.run(FIELDS)
    assert job.output == expected and f"f_bfree={1984 * UNITS_IN_A_MIB}," in expected
    assert "free space" not in job.stats["waits"] and job.stats["wrong_guesses"] == 0


def test_a_colleagues_large_file_makes_the_guess_wrong(lab):
    client, other = lab.client("client", "10ms"), lab.client("other")
    set_quota(lab, "2000MiB")
    job = client.start("stat -f -c %f .; read x; stat -f -c %f .", stdin=subprocess.PIPE)
    assert job.read_line() == f"{2000 * UNITS_IN_A_MIB}\n"
    other.plain("head -c 20M /dev/urandom >large")
    job.tell()
    assert job.finish().output == f"{1968 * UNITS_IN_A_MIB}\n"


def test_a_job_sees_the_room_that_its_own_unsaved_changes_take_and_give_back(lab):
    client = lab.client("client", "40ms")
    set_quota(lab, "2000MiB")
    client.plain("stat -f .")
    job = client.run("""python3 -c 'import os
ask = lambda: print(os.statvfs(".").f_bfree)
ask(), open("small", "w").write("text"), ask(), os.remove("small"), ask()'""")
    assert job.output.split() == [str(size * UNITS_IN_A_MIB) for size in (2000, 1984, 2000)]


# The file, what is done to it, and the MiB that are then shown. The figure moves in steps of 16.
SPARSE_CHANGES = {
    "punch": ("head -c 17M /dev/urandom >file", "libc.fallocate(file, 3, c_long(0), c_long(4 << 20))", 1984),
    "cut": ("truncate -s 80M file; head -c 17M /dev/urandom >>file", "os.ftruncate(file, 85 << 20)", 1984),
    "fill": ("head -c 16256K /dev/urandom >file; truncate -s 80M file", "os.pwrite(file, os.urandom(1 << 18), 50 << 20)", 1968),
}


@pytest.mark.parametrize("name", SPARSE_CHANGES)
def test_a_job_sees_the_room_that_its_holes_take_and_give_back(lab, name):
    """The servers count holes only after the rest of a batch."""
    make, change, shown = SPARSE_CHANGES[name]
    client = lab.client("client", "40ms")
    set_quota(lab, "2000MiB")
    client.plain(f"{make}; stat -f .")
    job = client.run(f"""python3 -c 'import os
from ctypes import CDLL, c_long
libc, file = CDLL(None), os.open("file", os.O_RDWR)
os.mkdir("begun"), {change}, print(os.statvfs(".").f_bfree)'""")
    assert job.output == f"{shown * UNITS_IN_A_MIB}\n"


def test_a_small_quota_is_asked_about_and_not_guessed(lab):
    client = lab.client("client", "10ms")
    set_quota(lab, "400KiB")
    job = client.run("stat -f -c %f .; echo text >file; stat -f -c %f .")
    assert job.output.split() == ["100", "99"] and job.stats["wrong_guesses"] == 0
