"""A watch hears IN_CLOSE_WRITE once a changed file's last writer has closed it."""
import subprocess
import time

import pytest
from harness.rigs.mount import await_line

pytestmark = pytest.mark.lab(leases=True)


def start_watcher(client):
    watcher = client.start_plain("exec timeout 20 inotifywait -m -e modify,close_write --format '%e %f' inbox 2>&1")
    await_line(watcher, "Watches established.")
    return watcher


@pytest.mark.parametrize("start", [pytest.param("start", id="job"), pytest.param("start_plain", id="control")])
def test_a_close_is_heard_though_the_writers_job_still_reads_the_file(lab, start):
    """As when `tail -f` or `less` shows a log in the `ahead shell` that has written it."""
    office, branch = lab.client("office"), lab.client("branch")
    office.plain("mkdir inbox; touch inbox/file")
    watcher = start_watcher(office)
    writer = getattr(branch, start)("exec 3<inbox/file; echo one >inbox/file; echo; read", stdin=subprocess.PIPE)
    writer.read_line()
    await_line(watcher, "CLOSE_WRITE,CLOSE file")


@pytest.mark.parametrize("dumpable", [1, 0])
def test_of_two_files_that_a_job_has_open_only_the_one_that_it_reads_is_heard_as_closed(lab, dumpable):
    office, branch = lab.client("office"), lab.client("branch")
    office.plain("mkdir inbox; touch inbox/written inbox/read")
    watcher = start_watcher(office)
    script = (f'import ctypes, os; ctypes.CDLL(None).prctl(4, {dumpable}, 0, 0, 0); os.chdir("inbox"); '
              'os.write(os.open("written", os.O_WRONLY), b"one"); os.open("read", os.O_RDONLY); '
              'file = open("read", "w"); file.write("one"); file.close(); print(flush=True); input()')
    writer = branch.start(f"/usr/bin/python3 -c '{script}'", stdin=subprocess.PIPE)
    writer.read_line()
    closes = (line.split()[1] for line in iter(watcher.read_line, "") if line.startswith("CLOSE_WRITE"))
    assert next(closes) == "read"
    branch.plain("echo >inbox/later")
    assert next(closes) == "later"
    writer.tell(), writer.finish()
    assert next(closes) == "written"


@pytest.mark.parametrize("ending", ["stop", "kill", "control"])
def test_a_jobs_close_is_heard_though_its_daemon_was_restarted_since_its_last_write(lab, ending):
    office, branch = lab.client("office"), lab.client("branch")
    office.plain("mkdir inbox")
    watcher = start_watcher(office)
    writer = branch.start("exec 3>inbox/file; echo one >&3; echo; read; mkdir alive; echo; read", stdin=subprocess.PIPE)
    writer.read_line()
    if ending != "control":
        branch.daemon(ending), branch.daemon("start")
    writer.tell(), writer.read_line(), writer.tell(), writer.finish()
    await_line(watcher, "CLOSE_WRITE,CLOSE file")


@pytest.mark.parametrize("age", [pytest.param(0, id="new watch"), pytest.param(3, id="control")])
def test_a_new_watch_hears_the_close_of_a_file_that_was_written_before(lab, age):
    office, branch = lab.client("office"), lab.client("branch")
    office.plain("mkdir inbox")
    writer = branch.start_plain("exec 3>inbox/file; echo one >&3; sync inbox/file; echo; read", stdin=subprocess.PIPE)
    writer.read_line(), time.sleep(1)
    watcher = start_watcher(office)
    time.sleep(age), writer.tell(), writer.finish()
    await_line(watcher, "CLOSE_WRITE,CLOSE file")


def test_the_close_of_an_executable_file_is_heard(lab):
    office, branch = lab.client("office"), lab.client("branch")
    office.plain("mkdir inbox")
    watcher = start_watcher(office)
    branch.plain("cp /bin/true inbox/tool")
    await_line(watcher, "CLOSE_WRITE,CLOSE tool")
    office.plain("inbox/tool")
