"""The release of a lock on the mount answers for its holder's writes, and for nobody else's."""
import subprocess

import pytest
from harness import ahead
from harness.rigs.callers import python
from harness.rigs.program import ASK, ask
from harness.rigs.spool import STREAMS


@pytest.mark.lab(leases=False, servers=2, groups=2)
@pytest.mark.parametrize("logger", ["parent", "control"])
def test_a_lock_passes_on_though_its_holders_parent_has_logged_to_a_group_that_is_down(lab, logger):
    """A scheduler logs a line and starts a task, which uses only a healthy volume. In the control a stranger logs it."""
    lab.volume("create", "logs", group=2)
    office, centre = lab.client("office", **STREAMS), lab.client("centre")
    office.plain("touch lock logs/log")
    parent, stranger = (office.start_plain(ASK, stdin=subprocess.PIPE) for _ in range(2))
    writer = parent if logger == "parent" else stranger
    log = ask(writer, 'os.open("logs/log", os.O_WRONLY | os.O_APPEND)')
    lab.server(2, "kill")
    try:
        assert ask(writer, f'os.write({log}, b"starting")') == "8"
        task = python(lab, 'file = open("lock", "r+"); fcntl.lockf(file, fcntl.LOCK_EX); print("held"); file.close()')
        assert ask(parent, f"os.system({task!r})") == "held"
        centre.plain(python(lab, 'signal.alarm(10); fcntl.lockf(open("lock", "r+"), fcntl.LOCK_EX)'))
    finally:
        lab.server(2, "start")


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("first", ["bystander", "control"])
def test_of_two_holders_the_one_whose_write_was_lost_is_told_at_its_unlock(lab, first):
    """Two programs lock a byte each of one file. One writes to another file, and a new quota refuses that.

    That file has been removed, so the whole of it counts, which is more than a write may overdraw."""
    office = lab.client("office", **STREAMS)
    office.plain("touch lock; fallocate -l 2G data")
    writer, bystander = (office.start_plain(ASK, stdin=subprocess.PIPE) for _ in range(2))
    for byte, program in enumerate([writer, bystander]):
        ask(program, f'os.lseek(os.dup2(os.open("lock", os.O_RDWR), 9), {byte}, 0)')
        assert ask(program, "os.lockf(9, os.F_LOCK, 1)") == "None"
    data = ask(writer, 'os.open("data", os.O_WRONLY | os.O_APPEND)')
    office.plain("rm data"), office.link("--cut")
    assert ask(writer, f'os.write({data}, b"x" * 100000)') == "100000"
    ahead(f"quota set {lab.folder} / 1KiB"), office.link("--heal")
    order = [bystander, writer] if first == "bystander" else [writer, bystander]
    told = {program: ask(program, "os.lockf(9, os.F_ULOCK, 1)") for program in order}
    assert (told[writer], told[bystander]) == ("EDQUOT", "None")
