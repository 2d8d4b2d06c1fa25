"""Go offers every file that it opens to epoll, those of /proc too."""
import time

import pytest
from harness.rigs.restart import pausing_python, start_ready


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("offers", [True, False], ids=["offered", "control"])
def test_a_file_of_proc_that_epoll_has_refused_can_be_read_after_a_rollback(lab, offers):
    """P26, P1. It takes two rollbacks, since a first pid outlasts them."""
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    office.plain("printf old | tee first second"), office.run("ls -l; cat first second")
    job = start_ready(office, pausing_python(lab, f"""import contextlib, select
pause(), open("first").read()
file = os.open("/proc/self/stat", os.O_RDONLY)
with contextlib.suppress(PermissionError):
    if {offers}: select.epoll().register(file)
pause(), print(open("second").read(), int(os.read(file, 999).split()[0]) == os.getpid())"""))
    for name, answer in ("first", "ready\n"), ("second", "new True\n"):
        office.link("--cut"), centre.plain(f"printf new >{name}"), job.tell(), time.sleep(2), office.link("--heal")
        assert job.read_line() == answer, job.errors
    job.finish()
