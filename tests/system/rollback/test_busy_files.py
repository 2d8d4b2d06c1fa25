"""Jobs that change files which colleagues keep changing."""
import time

import pytest
from harness import PYTHON
from harness.access_lists import packed
from harness.rigs.operator import ends_within
from harness.rigs.replica import within
from harness.rigs.restart import restart_daemon
from harness.stale import proc_file, processes

PUBLISH = """i=0; until [[ -e {stop} ]]; do echo $((++i)) >new.{name}; mv -f new.{name} latest; ((i != 10)) || echo going; done"""


@pytest.mark.lab(leases=False, seconds=900)
@pytest.mark.parametrize("fault", ["outage", "kill", "control"])
def test_a_job_that_replaces_a_name_that_a_colleague_replaces_too_waits_out_a_fault(lab, fault):
    """P187, P186. In the control the outage is the same, and there is no colleague."""
    office, centre, stop = lab.client("office", "60ms", settings=["patience = '2s'"]), lab.client("centre"), lab.scratch / "stop"
    colleague = centre.start_plain(
        ":" if fault == "control" else f"until [[ -e {stop} ]]; do echo c >c; mv c status; sleep 0.01; done"
    )
    job = office.start(f"until [[ -e {stop} ]]; do echo o >o; mv o status; sleep 0.01; done")
    for turn in range({"outage": 80, "kill": 80, "control": 2}[fault]):
        time.sleep(2 + turn % 7 / 10)  # the fault must find it in that call, and the name contended
        if job.process.poll() is not None:
            break
        restart_daemon(office, "kill") if fault == "kill" else (office.link("--cut"), time.sleep(4), office.link("--heal"))
    stop.touch(), colleague.finish(), job.finish()


def waits_for_the_mount(job):
    return any("request_wait_answer" in proc_file(pid, "wchan") and proc_file(pid, "syscall").startswith("316 ")  # renameat2
               for pid in processes(job))


@pytest.mark.lab(seconds=900)
@pytest.mark.parametrize("fault, colleague", [("restart", True), ("outage", True), ("restart", False), ("outage", False)],
                         ids=["restart", "outage", "control", "control-outage"])
def test_a_job_that_changes_a_busy_file_outlasts_restarts_and_outages(lab, fault, colleague):
    """P186, P187: a job that holds no lock outlasts a restart of its daemon, and waits out an outage of any length."""
    office, centre, stop = (
        lab.client("office", rtt="60ms", settings=['patience = "2s"']),
        lab.client("centre"),
        lab.scratch / "stop",
    )
    if colleague:
        centre.start_plain(PUBLISH.format(stop=stop, name="centre"))
    job = office.start(PUBLISH.format(stop=stop, name="office").replace("; done", "; sleep 0.01; done"))
    assert job.read_line() == "going\n"
    for turn in range(8):
        time.sleep(1.5 + turn % 8 / 50)
        assert not within(2, lambda: waits_for_the_mount(job)), "a fault would fail that call"
        if job.process.poll() is not None:
            break
        if fault == "restart":
            office.daemon("kill"), office.daemon("start")
        else:
            office.link("--cut"), time.sleep(6), office.link("--heal")
    stop.touch()
    job.finish()


def always_finishes_beside(centre, busy_work, start, turns):
    """Whether what start(turn) starts ends within 20 s each time, while a colleague keeps doing `busy_work`. It must end once
    they stop. One turn may slip through while the colleague is held up for a round trip, so there are several."""
    stop = centre.lab.scratch / "stop"
    colleague = centre.start_plain(f"{busy_work}; echo going; until [[ -e {stop} ]]; do {busy_work}; done")
    colleague.read_line()
    works = []
    for turn in range(turns):
        works.append(start(turn))
        if not (has_finished := ends_within(works[-1], 20)):
            break
    stop.touch()
    for work in (colleague, *works):
        work.finish()
    return has_finished


@pytest.mark.parametrize(
    "busy_work, script, flags",
    [
        ("chmod 777 results", ": >results/new$i", []),
        ("chmod 666 lock", "flock lock true", []),
        ("touch results lock", ": >results/new$i; flock lock true", []),
        ("chmod 777 results lock", ": >results/new$i; flock lock true", ["--wait"]),
    ],
    ids=["create", "lock", "control", "control-wait"],
)
def test_a_job_makes_a_file_or_takes_a_lock_while_colleagues_keep_setting_a_mode(lab, busy_work, script, flags):
    """P15: every job makes progress, however often its facts change."""
    office, centre = lab.client("office", rtt="300ms"), lab.client("centre")
    centre.plain("mkdir -m777 results; touch lock")
    assert always_finishes_beside(centre, busy_work, lambda turn: office.start(f"i={turn}; {script}", *flags), turns=12)


@pytest.mark.parametrize(
    "busy_work, name, in_job",
    [
        ("chmod 666 file", "user.tag", False),
        ("chmod 666 file", "user.tag", True),
        ("chmod 666 file", "system.posix_acl_access", True),
        ("touch file", "user.tag", True),
    ],
    ids=["mount", "job", "list", "control"],
)
def test_an_attribute_or_a_list_is_set_while_colleagues_keep_setting_the_mode(lab, busy_work, name, in_job):
    """P15, P53: every job makes progress, however often its facts change, and the share acts as a local disk."""
    office, centre = lab.client("office", rtt="300ms"), lab.client("centre")
    centre.plain("touch file")

    def start(turn):
        value = b"%d" % turn if name == "user.tag" else packed(f"u::rw,u:{4201 + turn}:r,g::r,m::r,o::r")
        script = f"""{PYTHON} -c 'import os; os.setxattr("file", "{name}", bytes.fromhex("{value.hex()}"))'"""
        return (office.start if in_job else office.start_plain)(script)
    assert always_finishes_beside(centre, busy_work, start, turns=12)
