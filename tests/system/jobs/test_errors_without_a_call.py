"""Failures that end a job with status 125, where a program that waited would have got an error (B6 in docs/promises.md)."""
import signal
import subprocess

import pytest
from harness import PYTHON, ahead
from harness.rigs.file import script_file
from harness.rigs.outside_effects import fail_local_writes, run_ahead_of_cut_link
from harness.stale import await_rest

# In a job, only an executable mapping has the kernel's pages.
ON_THE_MOUNT = "prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC"


def start(lab, starter, prepare, attempt):
    """Returns once the program has prepared. After a line of input it makes its attempt, and prints "refused" if that fails."""
    program = script_file(lab, f"""import mmap, os
{prepare}
print("ready", flush=True), input()
try:
    {attempt}
except OSError:
    print("refused")
""")
    job = starter(f"exec {PYTHON} {program}", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    return job


def change_unheard(office, centre, change, job):
    """The job makes its attempt before it can have heard of a colleague's change."""
    office.link("--cut"), centre.plain(change)
    job.tell(), await_rest(job), office.link("--heal")


@pytest.mark.known_bug("B6", race=True)
def test_a_program_hears_that_a_local_disk_has_failed_a_write_that_had_room(lab):
    office, job, _ = run_ahead_of_cut_link(lab, "cat dir/1 && sync $LOCAL/backup || echo refused >&3", ">$LOCAL/backup")
    fail_local_writes(job)
    office.link("--heal")
    assert job.finish(timeout=60).output == "refused\n"


@pytest.mark.parametrize("case", ["mount", "first store", "later store"])
def test_msync_says_that_stores_cannot_be_saved(lab, case):
    office, centre = lab.client("office", "20ms", user="4201:4201"), lab.client("centre", user="0:0")
    centre.plain("mkdir -m 777 top")
    office.plain("head -c 4096 /dev/zero >top/table")
    prepare = f"pages = mmap.mmap(os.open('top/table', os.O_RDWR), 0, {'' if case == 'mount' else ON_THE_MOUNT})"
    prepare += "; pages[1] = 1; pages.flush()" * (case != "first store")
    job = start(lab, office.start_plain if case == "mount" else office.start, prepare, "pages[0] = 1; pages.flush()")
    if case == "later store":
        office.link("--cut"), centre.plain("chmod 700 top"), job.tell(), office.link("--heal")
    else:
        centre.plain("chmod 700 top"), job.tell()
    assert job.finish(timeout=60).output == "refused\n"


@pytest.mark.parametrize("protection", [7, 5], ids=["writable", "made writable"])
def test_msync_says_that_stores_to_a_huge_mapping_cannot_be_saved(lab, protection):
    office, centre = lab.client("office", "20ms", user="4201:4201"), lab.client("centre", user="0:0")
    centre.plain("mkdir -m 777 top")
    office.plain("head -c 4096 /dev/zero >top/table")
    job = start(lab, office.start, f"""from ctypes import CDLL, c_size_t, c_void_p, memset
libc, fd, size = CDLL(None), os.open("top/table", os.O_RDWR), c_size_t(1 << 30)
libc.mmap.restype = c_void_p
pages = c_void_p(libc.mmap(None, size, {protection}, mmap.MAP_SHARED, fd, c_size_t(0)))
assert {protection} == 7 or libc.mprotect(pages, size, 7) == 0
def store(value):
    memset(pages, value, 1)
    if libc.msync(pages, 4096, 4) < 0:
        raise OSError
store(1)""", "store(2)")
    centre.plain("chmod 700 top"), job.tell()
    assert job.read_line() == "refused\n", job.errors


@pytest.mark.known_bug("B6", controls=["small"], race=True)
@pytest.mark.parametrize("megabytes", [1, 300], ids=["small", "large"])
def test_a_process_hears_that_a_colleague_has_just_used_up_the_quota(lab, megabytes):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    ahead(f"quota set {lab.folder} / 8GiB")
    job = start(lab, office.start, f"heap, file = b'1' * ({megabytes} << 20), os.open('file', os.O_WRONLY | os.O_CREAT)\n"
                                   "os.write(file, b'first'), os.fsync(file), os.statvfs('.')", "os.write(file, b'x' * 5000)")
    change_unheard(office, centre, f"fallocate -l {(8 << 30) - 512} ballast", job)
    assert job.finish(timeout=60).output == "refused\n"


DESTROYERS = {"unlink": "os.unlink('source')", "a child": "os.system('rm source')",
              "a plain program": "os.system('setpriv rm source')",
              "in place": "os.write(os.open('source', os.O_WRONLY), bytes(9))"}


@pytest.mark.parametrize("destroyer", DESTROYERS)
def test_a_source_stays_if_the_stores_that_copied_it_are_refused_at_munmap(lab, destroyer):
    """P22."""
    office, centre = lab.client("office", user="4201:4201"), lab.client("centre", user="0:0")
    centre.plain("chmod 777 .; mkdir -m 777 top")
    office.plain("printf 'only copy' >source; truncate -s 9 top/copy")
    job = start(lab, office.start, f"pages = mmap.mmap(os.open('top/copy', os.O_RDWR), 0, {ON_THE_MOUNT}); pages[0]",
                f"pages[:] = open('source', 'rb').read(); pages.close(); {DESTROYERS[destroyer]}")
    centre.plain("chmod 700 top"), job.tell(), job.finish(125)
    assert centre.plain("cat source").output == "only copy"


@pytest.mark.parametrize("destroyer", DESTROYERS)
@pytest.mark.parametrize("earlier", ["pages[0]", "pages[0] = 0; pages.flush()"], ids=["first store", "later store"])
def test_a_source_stays_if_the_stores_that_copy_it_to_a_jobs_own_pages_are_refused(lab, earlier, destroyer):
    """P22, P28: the job goes back to the store, which then gives SIGBUS."""
    office, centre = lab.client("office", user="4201:4201"), lab.client("centre", user="0:0")
    centre.plain("chmod 777 .; mkdir -m 777 top")
    office.plain("printf 'only copy' >source; truncate -s 9 top/copy")
    job = start(lab, office.start, f"pages = mmap.mmap(os.open('top/copy', os.O_RDWR), 0); {earlier}",
                f"pages[:] = open('source', 'rb').read(); pages.close(); {DESTROYERS[destroyer]}")
    centre.plain("chmod 700 top"), job.tell(), job.finish(-signal.SIGBUS)
    assert centre.plain("cat source top/copy").output == "only copy" + "\0" * 9
