"""Programs that cost the servers far more than their bytes. They must be slowed, and never refused."""
import pytest
from harness import PYTHON

PROGRAMS = {
    "scattered writes": """
file = os.open('f', os.O_CREAT | os.O_RDWR)
for n in range(6000): os.pwrite(file, b'x', n * 65536 + 65535)
os.fsync(file)
assert os.pread(file, 2, 65535 + 5998 * 65536) == b'x' + bytes(1)""",
    "scattered stores to a mapping": """
import mmap
file = os.open('f', os.O_CREAT | os.O_RDWR)
os.ftruncate(file, 5000 << 16)
with mmap.mmap(file, 0) as view:
    for n in range(5000): view[n * 65536 + 65535] = 1
    view.flush()""",
    "locks": """
file = os.open('f', os.O_CREAT | os.O_RDWR)
for n in range(9000): fcntl.lockf(file, fcntl.LOCK_EX, 1, 2 * n)""",
    "hard links": """
for n in range(5000): os.mkdir(str(n)); os.link('0/f', f'{n}/f') if n else open('0/f', 'w')""",
    "deep renames": """
top = os.open('.', 0)
os.mkdir('m')
for n in range(1500): os.mkdir('d'); os.chdir('d')
for n in range(2000): os.rename('m', 'm', src_dir_fd=top); os.rename('m', 'm', dst_dir_fd=top)""",
}


@pytest.mark.parametrize("program", PROGRAMS)
def test_a_job_closes_its_batches_within_the_servers_budget(lab, program):
    """The link is slow, so that the job is far ahead of its first verdict."""
    lab.client("office", "200ms").run(f'{PYTHON} -c "import fcntl, os{PROGRAMS[program]}"')


def test_the_mount_closes_its_batches_within_the_servers_budget(lab):
    lab.client("office", "200ms").plain(f'{PYTHON} -c "import os{PROGRAMS["scattered writes"]}"')
