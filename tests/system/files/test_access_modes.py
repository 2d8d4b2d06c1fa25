"""Linux's access mode 3 opens a file for neither reading nor writing."""
import pytest
from harness.rigs.outsider import python


@pytest.mark.parametrize("folder", [".", "$TMPDIR"])
def test_a_job_can_neither_read_nor_write_through_access_mode_3(lab, folder):
    job = lab.client("client").start(f"cd {folder}; echo old >file; " + python("""import errno, os
file = os.open("file", 3)
for call, argument in (os.read, 1), (os.write, b"new"), (os.ftruncate, 0):
    try: print(call(file, argument))
    except OSError as error: print(errno.errorcode[error.errno])""") + "; cat file")
    assert job.finish().output.split() == ["EBADF", "EBADF", "EINVAL", "old"]
