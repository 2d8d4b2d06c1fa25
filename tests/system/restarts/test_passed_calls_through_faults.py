"""P186, P187: the calls that a job leaves to the mount outlast a restart and an outage, unless a change is in doubt."""
import pytest
from harness import eventually
from harness.rigs.restart import IN_DOUBT, start_inheriting
from harness.stale import await_rest

CALLS = {
    "copy": "os.copy_file_range(3, out, 100)",  # as in `ahead run -- cat <in`
    "syncfs": "import ctypes; assert ctypes.CDLL(None).syncfs(out) == 0",
    "fstatfs": "os.fstatvfs(3)",
    "fchmod": "os.fchmod(4, 0o600)",
    "futimens": "os.utime(4)",
    "bind": "socket.socket(socket.AF_UNIX).bind('socket')",
    "control": "os.utime('out'), os.fchmod(out, 0o600), os.fsync(out)"}
CHANGES = ["fchmod", "futimens", "bind"]


def start(lab, call, fault):
    office = lab.client("office", settings=['patience = "1s"'] if fault == "outage" else [])
    lab.client("centre").plain("seq 10 >in")
    program = f"out = os.open('out', os.O_WRONLY | os.O_CREAT)\nos.access('socket', 0), pause()\n{CALLS[call]}"
    return office, start_inheriting(lab, office, program, "3<in 4>>log")


def end_fault(office, job, fault):
    if fault == "restart":
        await_rest(job), office.daemon("kill"), office.link("--heal"), office.daemon("start")
    else:
        for _ in range(3):
            with pytest.raises(OSError, match="Input/output"):  # after `patience`
                (office.mount / "refused").mkdir()
        office.link("--heal")
    return job.finish(None)


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("fault", ["restart", "outage"])
def test_a_call_that_is_on_its_way_is_repeated_or_ends_its_job(lab, call, fault):
    office, job = start(lab, call, fault)
    office.link("--cut"), job.tell(), end_fault(office, job, fault)
    assert job.status == 0 or (call in CHANGES and job.status == 125 and IN_DOUBT in job.errors), job.errors


@pytest.mark.parametrize("call", CHANGES)
def test_a_change_waits_while_there_is_no_daemon(lab, call):
    office, job = start(lab, call, "restart")
    office.daemon("kill"), job.tell(), await_rest(job), office.daemon("start"), job.finish()


@pytest.mark.lab(servers=2, groups=2)
def test_a_change_waits_for_a_group_that_went_down_while_nothing_needed_it(lab):
    lab.volume("create", "tools", group=2)
    office = lab.client("office", settings=['patience = "1s"'])
    job = start_inheriting(lab, office, "pause(), os.fchmod(3, 0o600)", "3>tools/log")
    lab.server(2, "kill"), eventually(lambda: "no answer from the servers" in lab.logs()["office"])
    await_rest(job), job.tell(), await_rest(job)
    for _ in range(3):
        with pytest.raises(OSError, match="Input/output"):  # after `patience`
            (office.mount / "tools/refused").mkdir()
    lab.server(2, "start"), job.finish()
    assert (office.mount / "tools/log").stat().st_mode & 0o777 == 0o600
