"""Folders that are opened or closed while a job works in them or below."""
import subprocess

import pytest
from harness import PYTHON


@pytest.mark.parametrize("mode, script, output", [("000", "cat closed/file", "text\n"), ("300", "ls closed", "file\nsub\n"),
                                                  ("000", "touch closed/new", ""), ("000", "cat closed/sub/file", "text\n")],
                         ids=["read", "list", "create", "below"])
def test_a_job_may_use_the_folder_that_it_has_just_opened(lab, mode, script, output):
    lab.client("root").plain("chmod 777 .")
    lab.client("desk", user="1001:1001").plain(f"mkdir -p closed/sub; echo text | tee closed/file >closed/sub/file; chmod {mode} closed")
    office = lab.client("office", rtt="200ms", user="1001:1001")  # its cache is cold
    assert office.run(f"chmod 700 closed; {script}").output == output
