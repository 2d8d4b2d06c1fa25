"""What a flock on a folder of the plain mount does to those who should not meet it. Each control locks a file."""
import subprocess

import pytest
from harness.own_disks import needs_root
from harness.rigs.host import ALICE, BOB, Login

folder_or_file = pytest.mark.parametrize("make", ["mkdir", "touch"], ids=["folder", "control"])


@needs_root
@folder_or_file
def test_the_only_holder_strengthens_its_lock_though_another_user_has_opened_the_folder(lab, make):
    """P42."""
    lab.client("centre", user="0:0").plain(f"chmod 777 .; {make} lock")
    host = lab.shared_host("farm")
    script = "exec 9<lock; flock -s 9; test -e lock; echo; read; flock -n -x 9 && echo granted || echo busy"
    holder = Login(host, ALICE).start(script, stdin=subprocess.PIPE)
    holder.read_line()
    Login(host, BOB).start("exec 9<lock; echo; read", stdin=subprocess.PIPE).read_line()
    host.link("--rtt=500ms"), holder.tell()
    assert holder.read_line() == "granted\n"
