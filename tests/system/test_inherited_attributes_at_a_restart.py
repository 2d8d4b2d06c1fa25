"""A job reads the extended attributes of an inherited file while its daemon is replaced."""
import os
import time

import pytest
from controls import trigger
from test_changes_made_again_after_a_restart import OPENED, start_before


@pytest.mark.known_bug("closing3", controls=("control",))
@trigger("fgetxattr", "flistxattr")
def test_an_inherited_files_attributes_are_read_through_a_restart(lab, case):
    """P186. In the control the job has opened the file itself."""
    call = "os.listxattr(file)" if case == "flistxattr" else "os.getxattr(file, 'user.note')"
    prelude, redirection = (OPENED, "") if case == "control" else ("file = 3", "3<data")
    office, data, job = start_before(lab, prelude, call, redirection)
    os.setxattr(data, "user.note", b"kept")
    office.link("--cut"), job.tell(), time.sleep(2)
    office.daemon("kill"), office.link("--heal"), office.daemon("start")
    job.finish()
