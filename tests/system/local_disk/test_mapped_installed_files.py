"""A program that has installed files mapped, as rustc and a JVM do, runs ahead, and its loads keep their order."""
import time

import pytest
from harness import eventually, local
from harness.rigs.outsider import job_with_mounts_of_its_own, python


def start_with_mappings(lab, client, count, then):
    installed = lab.scratch / "installed"
    installed.mkdir()
    for number in range(max(count, 1)):
        (installed / str(number)).write_text("-")
    time.sleep(0.05)  # A file that has just been changed cannot be logged.
    return installed, job_with_mounts_of_its_own(lab, client, f"mount --bind {installed} /usr/local", python(f"""import ctypes, os
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
def mapped(number):
    with open(f"/usr/local/{{number}}") as file: return libc.mmap(None, 1, 1, 1, file.fileno(), 0)
for number in range(1100): libc.munmap(mapped(0), 1)
theirs = [mapped(number) for number in range({count})]
print("ready"), input(), os.mkdir("mine")
{then}"""))


@pytest.mark.parametrize("count", [100, 1100])
@pytest.mark.parametrize("which", [0, -1])
def test_a_load_from_any_of_many_mapped_files_follows_the_change_before_it(lab, count, which):
    client, other = lab.client("client"), lab.client("other")
    installed, job = start_with_mappings(lab, client, count, f"print(theirs[{which}][0].decode())")
    assert other.plain(f"printf A 1<>{installed}/{which % count}; [ -e mine ] || echo first").output == "first\n"
    client.link("--heal")
    assert job.finish().output == "A\n"


def test_a_process_with_a_hundred_mapped_files_runs_ahead(lab):
    client = lab.client("client")
    _, job = start_with_mappings(lab, client, 100, 'libc.prctl(15, b"has-run-ahead"), input()')
    eventually(lambda: local(f"pgrep -s {job.process.pid} -x has-run-ahead", status=None).output, 20)
    client.link("--heal"), job.tell(), job.finish()


def test_a_process_that_maps_one_behind_held_output_runs_ahead_and_loads_after_that_output(lab):
    """As rustc does, once cargo has printed its name."""
    client = lab.client("client")
    installed, job = start_with_mappings(lab, client, 0, """print("told", flush=True), os.mkdir("next")
loaded = mapped(0)[0].decode(); libc.prctl(15, b"has-run-ahead"), input(), print(loaded)""")
    eventually(lambda: local(f"pgrep -s {job.process.pid} -x has-run-ahead", status=None).output, 20)
    local(f"printf A 1<>{installed}/0")
    client.link("--heal"), job.tell()
    assert job.finish().output == "told\nA\n"
