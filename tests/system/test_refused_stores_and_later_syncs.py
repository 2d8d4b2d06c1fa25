"""Who hears that a mapping's stores were refused, once the descriptor that it was made from has been closed."""
import pytest
from harness import PYTHON, ahead

MAPPER = """
import ctypes, os
libc, size = ctypes.CDLL(None, use_errno=True), ctypes.c_long(1 << 20)
libc.mmap.restype = ctypes.c_void_p
file = os.open("copy", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, size.value)
pages = ctypes.c_void_p(libc.mmap(None, size, 3, 1, file, ctypes.c_long(0)))
"""
ENDINGS = {
    "fsync": """os.close(file), ctypes.memset(pages, ord("x"), size.value), libc.munmap(pages, size)
os.fsync(os.open("copy", os.O_RDWR))""",
    "sync_file_range": """ctypes.memset(pages, ord("x"), size.value)
assert libc.sync_file_range(file, ctypes.c_long(0), size, 7) == 0"""}


@pytest.mark.known_bug("retry1", controls=("fsync", "control"))
@pytest.mark.parametrize("ending", [*ENDINGS, "control"])
def test_a_sync_succeeds_only_if_the_stores_before_it_were_saved(lab, ending):
    """P2, P40. The control has room."""
    ann, bob = lab.client("ann"), lab.client("bob")
    lab.volume("create", "build"), ahead(f"quota set {lab.folder} build {'64MiB' if ending == 'control' else '256KiB'}")
    program = MAPPER + ENDINGS.get(ending, ENDINGS["fsync"])
    if ann.plain(f"{PYTHON} -c '{program}'", cwd="build", status=0 if ending == "control" else None).status == 0:
        assert int(bob.plain("tr -dc x <build/copy | wc -c").output) == 1 << 20


def test_the_next_fsync_hears_of_the_refused_stores_of_a_program_that_has_ended(lab):
    """P2, P40. As on a local disk, the one after that does not."""
    ann = lab.client("ann")
    lab.volume("create", "build"), ahead(f"quota set {lab.folder} build 256KiB")
    ann.plain(f"""{PYTHON} -c '{MAPPER}os.close(file), ctypes.memset(pages, ord("x"), size.value)'""", cwd="build")
    ann.plain("sync copy", cwd="build", status=1)
    ann.plain("sync copy", cwd="build")
