"""A job that maps or copies within a file of the share while its daemon is restarted."""
import os
import shutil
import signal
import time

import pytest
from harness import eventually
from harness.stale import supervisor_of
from restart_rig import pausing_python, restart_daemon, start_ready

MAPS = 'pages = mmap.mmap(file := os.open("file", os.O_RDWR), 0)\n'


def overwrite(offset):
    return f"printf theirs | dd of=file bs=6 seek={offset} oflag=seek_bytes conv=notrunc,fsync status=none"


def catch_next_call(client, job, ending):
    client.daemon("pause"), job.tell(), time.sleep(2)
    client.daemon("resume") if ending == "control" else restart_daemon(client, ending)


@pytest.mark.parametrize("case", ["during-the-move", "time-kept", "control"])
def test_a_mapper_that_never_stored_undoes_no_save_of_a_colleague(lab, case):
    """P10, P12: the job only reads. Whether it outlasts the restart is not judged here."""
    office, centre, size = lab.client("office"), lab.client("centre"), 24 << 20
    centre.plain(f"head -c {size - 6} /dev/urandom >file; printf before >>file")
    job = start_ready(office, pausing_python(lab, MAPS + "pages[:], pause()"))
    office.daemon("kill")
    if case == "during-the-move":
        shutil.rmtree(office.folder / "state/cache")
        office.link("--mbit", "8")
        fetched = office.wire_bytes()[1]
        office.daemon("start")
        deadline = time.monotonic() + 10
        eventually(lambda: office.wire_bytes()[1] > fetched + 300_000 or time.monotonic() > deadline)
        centre.plain(overwrite(size - 6))
        office.link("--mbit", "1000")
    else:
        centre.plain(f"touch -r file time; {overwrite(size - 6)}" + "; touch -r time file" * (case == "time-kept"))
        office.daemon("start")
    job.tell(), job.finish(None)
    office.plain("sync file")
    assert centre.plain("tail -c 6 file").output == "theirs", f"status {job.status}"


@pytest.mark.parametrize("case", ["all-saved", "another-page", "control"])
def test_a_mapper_outlasts_a_restart_during_which_a_colleague_writes(lab, case):
    """P186: the job holds no lock, and has no unsaved store in the page that the colleague changes."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("truncate -s 12K file")
    job = start_ready(office, pausing_python(lab, MAPS + 'pages[:3] = b"own"; pages[:]\n'
                                             + "pages.flush()\n" * (case == "all-saved") + "pause()"))
    office.daemon("kill")
    if case != "control":
        centre.plain(overwrite(8192))
    office.daemon("start")
    job.tell(), job.finish()
    assert centre.plain("tr -d '\\0' <file").output == "own" + "theirs" * (case != "control")


@pytest.mark.parametrize("ending", ["kill", "control"])
def test_a_lone_mapper_outlasts_a_restart_while_it_unmaps(lab, ending):
    """P186: nobody else uses the share."""
    office = lab.client("office")
    office.plain("truncate -s 4K file")
    job = start_ready(office, pausing_python(lab, """os.ftruncate(file := os.open("file", os.O_RDWR), 8192)
pages = mmap.mmap(file, 8192)
pages[:3] = b"own"
pause(), pages.close()"""))
    catch_next_call(office, job, ending)
    job.finish()
    assert office.plain("head -c 3 file").output == "own"


def test_a_job_that_moves_late_does_not_bring_back_what_another_has_overwritten(lab):
    """P12: both had the same dead page."""
    office = lab.client("office")
    office.plain("truncate -s 40M file")
    late = start_ready(office, pausing_python(lab, MAPS + 'pages[0], pause()'))
    early = start_ready(office, pausing_python(lab, MAPS + "pages[0] = 65; pause(); pages[0] = 0; pages.flush()"))
    supervisor = supervisor_of(late)
    os.kill(supervisor, signal.SIGSTOP)
    try:
        restart_daemon(office, "kill"), early.tell(), early.finish()
    finally:
        os.kill(supervisor, signal.SIGCONT)
    late.tell(), late.finish()
    assert office.plain("head -c 1 file").output == "\0"


@pytest.mark.parametrize("ending", ["kill", "stop", "control"])
def test_mmap_outlasts_a_restart(lab, ending):
    """P186: the jobs only read, and nobody else uses the share."""
    office, stop = lab.client("office", "10ms"), lab.scratch / "stop"
    office.plain("printf abc >file")
    script = pausing_python(lab, f"""pause()
while not os.path.exists("{stop}"):
    with open("file") as file, mmap.mmap(file.fileno(), 3, access=mmap.ACCESS_READ) as pages:
        assert pages[:] == b"abc" and os.fstat(file.fileno()).st_size == 3""")
    jobs = [start_ready(office, script) for _ in range(4)]
    for job in jobs:
        job.tell()
    for _ in range(6):
        time.sleep(0.7), restart_daemon(office, ending)
    stop.touch()
    for job in jobs:
        job.finish()


@pytest.mark.parametrize("target", ["file", "other"], ids=["one-file", "control"])
def test_a_copy_within_a_file_outlasts_a_restart(lab, target):
    """P186: nobody else uses the share."""
    office = lab.client("office")
    office.plain("printf abcdef | tee file >other")
    job = start_ready(office, pausing_python(lab, f"""source, target = os.open("file", os.O_RDWR), os.open("{target}", os.O_RDWR)
pause()
assert os.copy_file_range(source, target, 3, 0, 3) == 3"""))
    catch_next_call(office, job, "kill")
    job.finish()
    assert office.plain(f"cat {target}").output == "abcabc"
