"""A job changes a folder that keeps changing through the mount, where it names that folder by its number."""
import pytest
from harness import PYTHON

LOOP = r'''
import errno, os, sys, time
seen, end = set(), time.monotonic() + 12
while time.monotonic() < end:
    for call in os.mkdir, os.rmdir:
        try:
            call(sys.argv[1])
        except OSError as error:
            seen.add(errno.errorcode[error.errno])
print(*seen)
'''


@pytest.mark.lab(leases=True)
def test_a_contended_change_gives_only_the_errors_of_a_local_disk(lab):
    office, centre = lab.client("office", rtt="20ms"), lab.client("centre")
    centre.plain("mkdir -p work/locks/another")
    (lab.scratch / "loop.py").write_text(LOOP)
    centre.start_plain("set +e; while :; do mkdir work/locks/lock; sleep 0.03; rmdir work/locks/lock; sleep 0.03; done 2>/dev/null")
    # One process takes and frees a lock. The other is the `mkdir -p` and `rmdir -p` around that.
    loop = f"{PYTHON} {lab.scratch}/loop.py"
    errors = office.run(f"{loop} work/locks/lock & {loop} work/locks; wait").output.split()
    assert set(errors) <= {"EEXIST", "ENOENT", "ENOTEMPTY"}
