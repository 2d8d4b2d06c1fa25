"""Files that a job shares with a program that it has started on the plain mount, which `setpriv` is."""
import pytest
from file_rig import script_file
from harness import PYTHON


def test_fstat_shows_the_jobs_own_changes_to_a_file_that_a_plain_program_has_had(lab):
    script = "exec 8<>db; setpriv true; seq 9999 >db; chmod 600 db; stat -c '%s %a' - <&8; rm db; stat -c %h - <&8"
    assert lab.client("office", "10ms").run(script).output == "48888 600\n0\n"
