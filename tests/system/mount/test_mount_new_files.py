"""What `tar x` does to a new file before its close shares one round trip, and means what it always did."""
import os
import subprocess

import pytest
from harness.rigs.outsider import python

MAKER = """import errno, os
file = os.open("new", os.O_WRONLY | os.O_CREAT, 0o644)
print(); input()
os.write(file, b"text"), os.utime(file, (1, 2)), os.fchown(file, os.getuid(), -1)
print()
"""


def maker(lab, rest):
    """Its write, times and unchanged owner have all returned while its link was cut."""
    office = lab.client("office", rtt="10ms")
    program = office.start_plain(python(MAKER + rest), stdin=subprocess.PIPE)
    program.read_line(), office.link("--cut"), program.tell(), program.read_line()
    return office, program


@pytest.mark.parametrize("call, mode", [("os.close(file)", 0o644), ("os.fsync(file)", 0o644), ("os.fchmod(file, 0o600)", 0o600)])
def test_a_colleague_sees_the_times_by_the_close_and_a_mode_at_once(lab, call, mode):
    farm = lab.client("farm")
    office, program = maker(lab, f"{call}; print(); input()")
    office.link("--heal"), program.read_line()
    status = os.stat(farm.mount / "new")
    assert (status.st_size, status.st_mtime, status.st_mode & 0o777) == (4, 2, mode)


@pytest.mark.parametrize("start", ["start", "start_plain"])
def test_the_makers_own_machine_sees_them_at_once(lab, start):
    office = lab.client("office", rtt="200ms")
    look = getattr(office, start)("echo; read; stat -c %Y new", stdin=subprocess.PIPE)
    program = office.start_plain(python(MAKER + "input()"), stdin=subprocess.PIPE)
    look.read_line(), program.read_line(), program.tell(), program.read_line(), look.tell()
    assert look.finish().output.strip() == "2"


def test_a_later_write_sets_the_time_again(lab):
    office, program = maker(lab, """os.write(file, b"more"); os.close(file)""")
    office.link("--heal"), program.finish()
    assert os.stat(office.mount / "new").st_mtime > 2


def test_the_close_fails_if_they_are_refused(lab):
    farm = lab.client("farm", user="0:0")
    farm.plain("chmod 777 .")
    office = lab.client("office", user="7001:7001")
    program = office.start_plain(python(MAKER.replace("os.getuid()", "7001") + "os.close(file)"), stdin=subprocess.PIPE)
    program.read_line(), office.link("--cut"), program.tell(), program.read_line()
    farm.plain("chown 0 new; chmod 666 new"), office.link("--heal")
    assert "PermissionError" in program.finish(1).errors
