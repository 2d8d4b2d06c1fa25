"""On a shared host, one user hands a descriptor to another's program, as by `sudo tool <in >out`."""
import os

import pytest
from harness import PYTHON
from harness.rigs.host import Login

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")
ALICE, BOB = (f"setpriv --reuid={uid} --regid={uid} --clear-groups" for uid in (4201, 4202))


@pytest.mark.parametrize("mode, then", [(755, "true"), (700, "true"), (755, "rm home/in")], ids=["control", "closed folder", "removed"])
def test_another_users_program_can_use_what_it_was_handed_and_no_more(lab, mode, then):
    centre = lab.client("centre", user="0:0")
    centre.plain("chmod 1777 .")
    host = lab.shared_host("farm", policy="host;users=0-9999;root;local-users")
    host.plain(f"{ALICE} sh -c 'mkdir -m {mode} home; seq 3 >home/in; : >home/out'")
    by_name = host.plain(f"exec 3<home/in 4>home/out; {then}; {BOB} cat <&3 >&4 && {BOB} stat -c %s - <&4 && {BOB} stat -c %s home/out", status=None)
    assert centre.plain("cat home/out").output == "1\n2\n3\n"
    assert by_name.output == ("6\n" if mode == 700 else "6\n6\n")


@pytest.mark.parametrize("folder, mode", [(755, 666), (755, 644), (700, 666)],
                         ids=["control", "closed file", "closed folder"])
def test_another_users_job_can_append_to_the_log_that_it_was_handed(lab, folder, mode):
    centre = lab.client("centre", user="0:0")
    centre.plain(r"chmod 1777 .; printf 'all:\n\t@test -e Makefile\n\t@echo built\n\t@echo done\n' >Makefile")
    host = lab.shared_host("farm", rtt="4ms", policy="host;users=0-9999;root;local-users")
    host.plain(f"{ALICE} sh -c 'mkdir -m {folder} home; : >home/log; chmod {mode} home/log'")
    bob = Login(host, 4202)
    bob.run("ls -l; touch first; cat first")  # a first job does not know the free space yet, and writes through the mount
    host.plain(f"PATH={bob.programs}:$PATH; {' '.join(bob.become)} ahead run -- make >home/log")
    assert centre.plain("cat home/log").output == "built\ndone\n"


def test_fstat_of_a_handed_descriptor_shows_the_callers_own_change(lab):
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    host = lab.shared_host("farm", rtt="20ms", policy="host;users=0-9999;root;local-users")
    host.plain(f"{BOB} touch file")
    host.plain(f"""exec 3>>file; {BOB} {PYTHON} -c 'import os
for mode in range(0o600, 0o660): os.fchmod(3, mode); assert os.fstat(3).st_mode & 0o777 == mode'""")
