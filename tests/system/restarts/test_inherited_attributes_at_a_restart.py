"""A job reads the extended attributes of an inherited file while its daemon is replaced."""
import os

from harness.controls import trigger
from harness.rigs.changes_in_doubt import OPENED, start_before
from harness.stale import await_rest


@trigger("fgetxattr", "flistxattr", "fstatfs")
def test_an_inherited_files_attributes_are_read_through_a_restart(lab, case):
    """P186. In the control the job has opened the file itself."""
    call = {"flistxattr": "os.listxattr(file)", "fstatfs": "os.fstatvfs(file)"}.get(case, "os.getxattr(file, 'user.note')")
    prelude, redirection = (OPENED, "") if case == "control" else ("file = 3", "3<data")
    office, data, job = start_before(lab, prelude, call, redirection)
    os.setxattr(data, "user.note", b"kept")
    office.link("--cut"), job.tell(), await_rest(job)
    office.daemon("kill"), office.link("--heal"), office.daemon("start")
    job.finish()
