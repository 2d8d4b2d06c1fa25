"""A job that maps or copies within a file of the share while its daemon is restarted."""
import time

import pytest
from harness.rigs.restart import LOST_STORES, assert_ended_for, pausing_python, restart_daemon, start_ready

WRITABLE = "mmap.PROT_READ | mmap.PROT_WRITE"
ON_THE_MOUNT = " | mmap.PROT_EXEC"  # which only the mount serves
EITHER_WAY = pytest.mark.parametrize("way", [ON_THE_MOUNT, ""], ids=["mount", "claimed"])


def catch_next_call(client, job, ending):
    client.daemon("pause"), job.tell(), time.sleep(2)
    client.daemon("resume") if ending == "control" else restart_daemon(client, ending)


def start_mapper(lab, office, protection, text):
    office.plain("printf before >file")
    program = f'pages = mmap.mmap(os.open("file", os.O_RDWR), 0, prot={protection})\n{text}'
    return start_ready(office, pausing_python(lab, program))


@pytest.mark.parametrize("ending", ["stop", "kill"])
@pytest.mark.parametrize("use", ["pages[:]", "pages.write(b'own')", "pages.write(b'own'), pages.flush()"],
                         ids=["load", "store", "msync"])
def test_a_writable_mapping_ends_its_job_and_undoes_no_save_of_a_colleague(lab, use, ending):
    """P10, P12, P186. It does not wait for the next daemon to find that out."""
    office, centre = lab.client("office"), lab.client("centre")
    job = start_mapper(lab, office, WRITABLE + ON_THE_MOUNT, f"{use}, pause()")
    office.daemon(ending), job.process.wait(60)
    centre.plain("touch -r file time; printf theirs 1<>file; touch -r time file"), office.daemon("start")
    assert_ended_for(job.finish(None), LOST_STORES)
    assert office.plain("sync file; cat file").output == centre.plain("cat file").output == "theirs"


@pytest.mark.parametrize("ending", ["stop", "kill"])
@EITHER_WAY
def test_a_read_only_mapping_moves_to_the_next_mount(lab, ending, way):
    """P186. It makes no call meanwhile."""
    office, centre = lab.client("office"), lab.client("centre")
    job = start_mapper(lab, office, "mmap.PROT_READ" + way,
                       'pages[:], print("ready", flush=True)\nwhile pages[:] != b"theirs": pass')
    office.daemon(ending), centre.plain("printf theirs 1<>file"), office.daemon("start")
    job.finish(timeout=60)


@EITHER_WAY
def test_a_job_that_has_unmapped_its_file_outlasts_a_restart(lab, way):
    office = lab.client("office")
    job = start_mapper(lab, office, WRITABLE + way, "pages.write(b'own'), pages.close(), pause(), os.rename('file', 'done')")
    restart_daemon(office, "kill"), job.tell(), job.finish()
    assert office.plain("cat done").output == "ownore"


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
