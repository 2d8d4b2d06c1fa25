"""P186: what a job has from its caller outlasts a restart, and never answers from the dead mount's memory."""
import subprocess

import pytest
from harness import BIN, PYTHON, eventually
from harness.rigs.restart import pausing_python, restart_daemon, start_inheriting, start_ready
from harness.stale import await_rest, processes


@pytest.mark.parametrize("change, field, shown", [
    pytest.param("os.ftruncate(3, 2)", "st_size", 2, id="ftruncate"),
    pytest.param("os.truncate('file', 2)", "st_size", 2, id="truncate"),
    pytest.param("os.posix_fallocate(3, 0, 99)", "st_size", 99, id="fallocate"),
    pytest.param("os.utime(3, (5, 5))", "st_mtime", 5.0, id="futimens")])
def test_fstat_shows_the_jobs_own_change(lab, change, field, shown):
    office = lab.client("office")
    office.plain("echo earlier >file")
    job = start_inheriting(lab, office, f"pause(), {change}, print(os.fstat(3).{field})", "3<>file")
    restart_daemon(office, "stop"), job.tell()
    assert job.finish().output == f"{shown}\n"


LISTS = """import ctypes
libc, room = ctypes.CDLL(None, use_errno=True), ctypes.create_string_buffer(96)
def list_some(): return libc.getdents64(3, room, len(room))
"""


@pytest.mark.parametrize("ending", ["stop", "kill"])
def test_an_inherited_folder_is_listed_and_synced(lab, ending):
    office = lab.client("office")
    office.run("mkdir folder; touch folder/{1..200}" + "x" * 200)  # more than one getdents64 takes
    job = start_inheriting(lab, office, LISTS + """pause(), os.mknod("new", dir_fd=3)
print(len(set(os.listdir(3))), len(os.listdir(3)), libc.syncfs(3))""", "3<folder")
    restart_daemon(office, ending), job.tell()
    assert job.finish().output == "201 201 0\n"


def test_a_listing_that_the_dead_mount_had_begun_fails_until_it_is_rewound(lab):
    """Its offset counts the names of a listing that only that daemon had."""
    office = lab.client("office")
    office.plain("mkdir folder; touch folder/{1..20}")
    job = start_inheriting(lab, office, LISTS + """list_some(), pause()
print(list_some(), os.lseek(3, 0, os.SEEK_SET), len(os.listdir(3)))""", "3<folder")
    restart_daemon(office, "kill"), job.tell()
    assert job.finish().output == "-1 0 20\n"


@pytest.mark.lab(leases=False)
def test_a_job_whose_first_guess_fails_after_a_restart_keeps_its_working_folder(lab):
    office, centre = lab.client("office"), lab.client("centre")
    office.run("mkdir folder; echo old >folder/file"), office.run("ls; cat file", cwd="folder")
    starter = "import os, sys; print(flush=True), input(), os.execv(sys.argv[1], sys.argv[1:])"
    job = office.start_plain(f"exec {PYTHON} -c '{starter}' {BIN}/ahead run -- /bin/cat file", cwd="folder",
                             stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), centre.plain("echo new >folder/file"), job.tell(), await_rest(job)
    office.daemon("stop"), office.link("--heal"), office.daemon("start")
    assert job.finish().output == "new\n"


@pytest.mark.parametrize("use", [
    pytest.param("print(chr(pages[-1]), end='')", id="load"),
    pytest.param("import signal; signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGBUS]), print(chr(pages[-1]), end='')",
                 id="blocked"),
    pytest.param("os.write(1, memoryview(pages)[-1:])", id="write")])
@pytest.mark.parametrize("ending", ["stop", "kill"])
@pytest.mark.parametrize("is_on_mount", [True, False], ids=["mount", "claimed"])
def test_a_page_that_a_reader_is_waiting_for_comes_from_the_next_mount(lab, use, ending, is_on_mount):
    """Only the mount serves an executable mapping."""
    protection = "mmap.PROT_READ" + " | mmap.PROT_EXEC" * is_on_mount
    office = lab.client("office")
    lab.client("centre").plain("head -c 8M /dev/urandom >data; printf A >>data")
    job = start_ready(office, pausing_python(lab, f"""pages = mmap.mmap(os.open("data", os.O_RDONLY), 0, prot={protection})
pause()
{use}"""))
    office.link("--cut"), job.tell()
    eventually(lambda: "D" in processes(job).values()) if is_on_mount else await_rest(job)
    office.daemon(ending), office.link("--heal"), office.daemon("start")
    assert job.finish().output == "A"


CHANGES = {
    "write": ("3>file", "", "os.write(3, line)"),
    "output": ("2>file", "", "os.write(2, line)"),
    "mapped": ("", "os.ftruncate(file := os.open('file', os.O_RDWR), 1); "
               "pages = mmap.mmap(file, 1, prot=mmap.PROT_READ | mmap.PROT_EXEC)",
               "os.write(file, line)"),
    "attribute": ("3>file", "", "os.setxattr(3, 'user.n', b'', os.XATTR_CREATE), os.removexattr(3, 'user.n'), os.write(3, line)")}


@pytest.mark.parametrize("kind", CHANGES)
def test_a_stop_on_a_working_link_leaves_nothing_in_doubt(lab, kind):
    """The job changes its file all through the stops."""
    redirection, prelude, change = CHANGES[kind]
    office, file, stop = lab.client("office", "20ms"), lab.client("centre").mount / "file", lab.scratch / "stop"
    file.touch()
    job = start_inheriting(lab, office, f"""{prelude}
count = 0; pause()
while not os.path.exists("{stop}"):
    line = b"%d\\n" % count
    {change}, time.sleep(0.002); count += 1
print(count)""", redirection)
    job.tell()
    for is_last in False, False, False, True:
        size = file.stat().st_size
        eventually(lambda: job.process.poll() is not None or file.stat().st_size > size + 4)
        stop.touch() if is_last else restart_daemon(office, "stop")
    count = int(job.finish().output)
    assert file.read_text().split() == [str(number) for number in range(count)]


@pytest.mark.known_bug("fifo2", controls=["control"])
@pytest.mark.parametrize("ending", ["stop", "control"])
def test_an_open_fifo_of_the_share_has_a_status_after_a_restart(lab, ending):
    office = lab.client("office")
    program = 'os.mkfifo("fifo"); fifo = os.open("fifo", os.O_RDWR); pause(), os.fstat(fifo)'
    job = start_ready(office, pausing_python(lab, program))
    restart_daemon(office, ending), job.tell(), job.finish()


@pytest.mark.known_bug("slowstop1", controls=["control"], race=True)
@pytest.mark.parametrize("redirection", ["2>file", "2>>file"], ids=["output", "control"])
def test_a_stop_on_a_slow_link_leaves_nothing_in_doubt(lab, redirection):
    """The link works, but carries less than one of these writes in the 5 s that a stop waits."""
    office = lab.client("office")
    job = start_inheriting(lab, office, "pause()\nfor _ in range(4): os.write(2, os.urandom(1 << 20))", redirection)
    office.link("--mbit", "1"), job.tell(), eventually(lambda: office.wire_bytes()[0] > 100_000)
    office.daemon("stop"), office.link("--mbit", "1000"), office.daemon("start"), job.finish()
    assert (office.mount / "file").stat().st_size == 4 << 20
