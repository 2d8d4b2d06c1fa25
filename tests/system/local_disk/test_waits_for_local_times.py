"""A process that asks for a local file's times waits no more often than it must: see journal/waits-for-local-times.md."""
import os
import subprocess
from pathlib import Path

import pytest
from harness import Lab, eventually, local
from harness.job import Job
from harness.lab import Client
from harness.rigs.outsider import python
from harness.stale import await_rest

PRELUDE = """import ctypes, os
libc, place = ctypes.CDLL(None), "{place}"
def create(name): return os.open(f"{{place}}/{{name}}", os.O_WRONLY | os.O_CREAT)
os.listdir()
"""


def start(lab: Lab, program: str) -> tuple[Client, Job, Path]:
    client, place = lab.client("client", "60ms"), lab.scratch / "place"
    place.mkdir(), os.mkfifo(place / "go")
    job = client.start(python(PRELUDE.format(place=place) + program), stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    return client, job, place


@pytest.mark.parametrize("channel, has_flag, raise_flag", [
    ("heard, told = os.pipe()", "select.select([heard], [], [], 0)[0]", 'os.write(told, b"x")'),
    ("shared = mmap.mmap(-1, 1)", "shared[0]", "shared[0] = 1"),
    ("signal.pthread_sigmask(signal.SIG_BLOCK, [10])", "signal.sigpending()", "os.kill(os.getppid(), 10)"),
], ids=["pipe", "memory", "signal"])
def test_a_stat_shows_the_write_of_a_process_that_then_missed_the_callers_flag(
        lab: Lab, channel: str, has_flag: str, raise_flag: str) -> None:
    """Each raises a flag and then looks for the other's, so they cannot both miss it."""
    client, job, place = start(lab, f"""import mmap, select, signal
{channel}
go, file = os.open(place + "/go", os.O_RDWR), create("file")
if os.fork() == 0:
    os.read(go, 1)
    {raise_flag}
    os._exit(os.stat(place + "/file").st_size)
print("ready"), input(), os.mkdir("mine"), os.write(file, b"x")
print(bool({has_flag}) or os.wait()[1] != 0)""")
    await_rest(job), client.link("--cut"), job.tell(), await_rest(job)
    (place / "go").write_text("x")
    await_rest(job), client.link("--heal")
    assert job.finish().output == "True\n"


def test_a_stat_has_the_time_of_a_name_that_it_has_heard_of(lab: Lab) -> None:
    _, job, place = start(lab, """print("ready"), os.close(create("first"))
heard, told = os.pipe()
if os.fork() == 0:
    os.mkdir("mine"), create("held"), os.write(told, b"x"), os._exit(0)
os.read(heard, 1), print(os.stat(place).st_mtime_ns), os.wait()""")
    assert job.finish().output == f"{place.stat().st_mtime_ns}\n"


def test_a_program_that_calls_fstat_on_its_new_files_finishes_them_without_the_servers(lab: Lab) -> None:
    """As ccache stores a result. Its close must not queue behind a sibling's change, and take the rename with it."""
    client, job, place = start(lab, """go = os.open(f"{place}/go", os.O_RDWR)
if os.fork() == 0:
    os.read(go, 1), os.mkdir("siblings"), os._exit(0)
drafts = []
for n in range(4):
    os.mkdir(f"mine{n}"), drafts.append(create(f"draft{n}")), os.fstat(drafts[n])
print("ready"), input()
os.write(drafts[3], b"text"), os.close(drafts[3]), os.rename(f"{place}/draft3", f"{place}/result"), os.wait()""")
    await_rest(job), client.link("--cut"), (place / "go").write_text("x"), await_rest(job), job.tell()
    eventually((place / "result").exists, 30)
    client.link("--heal"), job.finish()
    assert (place / "result").read_text() == "text"


def test_a_program_that_has_stopped_calling_fstat_runs_ahead_again(lab: Lab) -> None:
    client, job, place = start(lab, """for n in range(30):
    os.mkdir(f"mine{n}"), n < 5 and os.fstat(create(f"asked{n}")) or create(f"plain{n}")
print("ready"), input(), os.mkdir("last"), create("held"), libc.prctl(15, b"has-run-ahead"), input()""")
    await_rest(job), client.link("--cut"), job.tell()
    eventually(lambda: local(f"pgrep -s {job.process.pid} -x has-run-ahead", status=None).output, 30)
    assert not (place / "held").exists()
    client.link("--heal"), job.tell(), job.finish()


def test_a_read_of_a_file_that_has_just_been_written_runs_ahead(lab: Lab) -> None:
    """As an assembler's does, after it has created its object."""
    client, job, _ = start(lab, """print("ready"), input()
os.close(create("source")), os.mkdir("mine"), os.open(f"{place}/source", os.O_RDONLY)
libc.prctl(15, b"has-run-ahead"), input()""")
    await_rest(job), client.link("--cut"), job.tell()
    eventually(lambda: local(f"pgrep -s {job.process.pid} -x has-run-ahead", status=None).output, 30)
    client.link("--heal"), job.tell(), job.finish()
