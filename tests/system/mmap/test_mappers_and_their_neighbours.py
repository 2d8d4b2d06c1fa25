"""What a shared mapping of the share does to other processes, other machines and other calls."""
import subprocess
import time

import pytest
from harness import ahead, eventually
from harness.rigs.restart import go_on, pausing_python, restart_daemon, start_ready


def start_paused(client, how, text):
    job = getattr(client, how)(pausing_python(client.lab, text), stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    return job


def await_lost_writes(client):
    """Gives up in silence, since a client may also keep them."""
    deadline = time.monotonic() + 30
    eventually(lambda: "were not saved" in client.lab.logs()[client.name] or time.monotonic() > deadline)


COPY_BY_A_WORKER = """data = open("original", "rb").read()
copy = os.open("archives/copy", os.O_RDWR | os.O_CREAT)
os.ftruncate(copy, len(data))
heard, told = os.pipe()
if not (worker := os.fork()):
    pages = mmap.mmap(copy, 0)
    pages[:], pause()
    pages[:] = data
    os.write(told, b"."), time.sleep(200)
os.read(heard, 1)
try:
    {}
    os.fsync(copy), os.close(copy), os.unlink("original")
finally:
    os.kill(worker, 9)"""


def assert_one_copy_is_whole(centre, job):
    found = centre.plain("seq 100000 | cmp - original || seq 100000 | cmp - archives/copy", status=None)
    assert found.status == 0, f"both are lost, and the job's status is {job.status}"


@pytest.mark.parametrize("look", ["stat", "open", "control"])
def test_fsync_tells_of_a_workers_refused_stores_after_a_look_at_the_file(lab, look):
    """P2, P22, P40. The look uses up the kernel's error, and fsync asks through a description that is newer than the loss."""
    centre = lab.client("centre")
    lab.volume("create", "archives")
    centre.plain("seq 100000 >original"), ahead(f"quota set {lab.folder} archives 64KiB")
    looks = {"stat": 'os.stat("archives/copy")', "open": 'open("archives/copy").close()', "control": "pass"}
    job = start_paused(lab.client("office"), "start", COPY_BY_A_WORKER.format(looks[look]))
    assert_one_copy_is_whole(centre, go_on(job))


@pytest.mark.parametrize("how", ["start", "start_plain"], ids=["job", "control"])
def test_fsync_tells_of_the_stores_that_a_terminated_worker_has_lost_in_an_outage(lab, how):
    """P2, P22, P40. A process pool ends its workers so. Nobody asks the mount what has become of their stores."""
    centre = lab.client("centre")
    centre.plain("seq 100000 >original; mkdir archives")
    office = lab.client("office", settings=["patience = '3s'"])
    terminate = "os.kill(worker, 15), os.waitid(os.P_PID, worker, os.WEXITED | os.WNOWAIT)"
    job = start_paused(office, how, COPY_BY_A_WORKER.format(terminate))
    office.link("--cut"), job.tell(), await_lost_writes(office), time.sleep(6), office.link("--heal")
    assert_one_copy_is_whole(centre, job.finish(None))


@pytest.mark.parametrize("case", ["counter", "lock", "control", "mount"])
def test_a_lock_that_a_job_releases_by_closing_passes_on_after_its_stores(lab, case):
    """P28, P42, P104. Only an explicit unlock, as in the control, saves the stores first."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(": >lock; printf 00 >counter")
    text = f"""pages = mmap.mmap(os.open("counter", os.O_RDWR), 0)
for _ in range(10):
    pause()
    with open("{"lock" if case == "lock" else "counter"}") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        pages[:] = b"%02d" % (int(pages[:]) + 1)
        if {case == "control"}: fcntl.flock(lock, fcntl.LOCK_UN)
pause()"""
    jobs = [start_paused(client, "start_plain" if case == "mount" else "start", text) for client in (office, centre)]
    for job in jobs * 10:
        job.tell(), job.read_line()
    assert [go_on(job).status for job in jobs] == [0, 0]
    assert centre.plain("cat counter").output == "20"


@pytest.mark.parametrize("case", ["redirection", "lock", "control"])
def test_a_job_goes_on_when_a_colleague_closes_a_file_that_it_has_mapped_for_reading(lab, case):
    """P16. To save a process's stores, the job opens each file that it has mapped again, and any refusal is fatal."""
    centre = lab.client("centre")
    centre.plain("chmod 777 .; echo cells >library; chmod 644 library")
    office = lab.client("office", user="54321:54321")
    office.plain("echo rows >database")
    calls = {"redirection": 'subprocess.run("echo >/dev/null", shell=True)', "lock": "fcntl.flock(own, fcntl.LOCK_EX)"}
    job = start_paused(office, "start", f"""own = os.open("database", os.O_RDWR)
pages = mmap.mmap(own, 0), mmap.mmap(os.open("library", os.O_RDONLY), 0, prot=mmap.PROT_READ)
pause(), {calls.get(case) or ", ".join(calls.values())}""")
    centre.plain(f"chmod {444 if case == 'control' else 600} library")
    assert go_on(job).status == 0, job.errors


@pytest.mark.parametrize("use", ["write", "append", "control"])
@pytest.mark.parametrize("outage", ["cut", "restart"])
def test_a_jobs_write_to_a_mapped_file_waits_out_an_outage(lab, outage, use):
    """P186, P187. Only pread and pwrite are made again. The control's mapping is private."""
    office = lab.client("office", settings=["patience = '3s'"] * (outage == "cut"))
    office.plain("printf old >file")
    job = start_ready(office, pausing_python(lab, f"""file = os.open("file", os.O_RDWR | os.O_APPEND * {use == "append"})
pages = mmap.mmap(file, 0, mmap.{"MAP_PRIVATE" if use == "control" else "MAP_SHARED"}, mmap.PROT_READ)
pause(), os.write(file, b"new")"""))
    office.link("--cut"), job.tell(), time.sleep(12 if outage == "cut" else 4)
    if outage == "restart":
        office.daemon("kill"), office.link("--heal"), office.daemon("start")
    else:
        office.link("--heal")
    job.finish(timeout=60)
    assert office.plain("cat file").output == ("oldnew" if use == "append" else "new")


def test_a_job_finds_the_holes_of_a_mapped_file_after_an_outage(lab):
    """P187."""
    office = lab.client("office", settings=["patience = '3s'"])
    office.plain("printf old >file")
    job = start_ready(office, pausing_python(lab, """pages = mmap.mmap(file := os.open("file", os.O_RDWR), 0)
pause(), print(os.lseek(file, 0, os.SEEK_HOLE), os.lseek(file, 0, os.SEEK_CUR))"""))
    office.link("--cut"), job.tell(), eventually(lambda: "gave up after" in lab.logs()["office"]), office.link("--heal")
    assert job.finish().output == "3 3\n"


@pytest.mark.parametrize("flags, stores, endings", [
    pytest.param("0", True, ["control"] * 3, id="write beside stores"),
    pytest.param("os.O_APPEND", True, ["control"] * 3, id="append beside stores"),
    pytest.param("0", False, ["stop"] * 3, id="write across stops"),
    pytest.param("os.O_APPEND", False, ["kill", "stop", "kill"], id="append across kills")])
def test_each_write_to_a_mapped_file_is_shown_at_once_and_saved_once(lab, flags, stores, endings):
    """P28, P186. The file has been a child's too."""
    office, centre, stop = lab.client("office", "10ms"), lab.client("centre"), lab.scratch / "stop"
    centre.plain("printf 00000 >file")
    job = start_ready(office, pausing_python(lab, f"""file = os.open("file", os.O_RDWR | {flags})
os.lseek(file, 5, 0), os.wait() if os.fork() else os._exit(0)
head, count = mmap.mmap(file, 5, access={"mmap.ACCESS_WRITE" if stores else "mmap.ACCESS_READ"}), 0
pause()
while not os.path.exists("{stop}"):
    record = b"%05d" % (count := count + 1)
    if {stores}: head[:] = record
    assert os.write(file, record) == 5
    with mmap.mmap(file, 0, access=mmap.ACCESS_READ) as pages: assert pages[5 * count:] == record
    print(count, flush=True)"""))
    job.tell()
    for ending in endings:
        assert (last := [job.read_line() for _ in range(10)][-1]), job.errors
        restart_daemon(office, ending)
    stop.touch()
    written = int([last, *job.finish().output.split()][-1])
    assert centre.plain("cat file").output == "".join(f"{count:05}" for count in [written * stores, *range(1, written + 1)])
