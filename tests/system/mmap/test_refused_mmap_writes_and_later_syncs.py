"""Who hears that a mapping's stores were refused, once the descriptor that it was made from has been closed."""
import pytest
from harness import PYTHON, ahead, eventually
from harness.rigs.restart import has_no_batches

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
ENDINGS["sync_file_range under a lock"] = "os.lockf(file, os.F_LOCK, 0)\n" + ENDINGS["sync_file_range"]


@pytest.mark.known_bug("retry1", controls=("fsync", "sync_file_range", "control"))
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


@pytest.mark.parametrize("naming", ["mv new/copy saved", "mv new/copy other", "ln new/copy other", "mv new other"])
@pytest.mark.parametrize("how, restarts", [("plain", False), ("plain", True), ("run", False), ("run", True)])
def test_a_closed_file_whose_stores_were_refused_is_not_given_a_name_unawares(lab, naming, how, restarts):
    """P2. Once that has been said, or the file has been emptied, it can be."""
    ann = lab.client("ann")
    ahead(f"quota set {lab.folder} / 256KiB"), ann.plain("mkdir new unrelated; echo good >saved")
    mapper = f"""{PYTHON} -c '{MAPPER}os.close(file), ctypes.memset(pages, ord("x"), size.value), libc.munmap(pages, size)'"""
    ann.plain(mapper, cwd="new")
    if restarts:
        eventually(lambda: len(list(ann.folder.glob("state/lost/*-*"))) == 0 and has_no_batches(ann))
        ann.daemon("kill"), ann.daemon("start")
    getattr(ann, how)("mv unrelated moved")
    assert "quota" in getattr(ann, how)(naming, status=1).errors
    assert ann.plain("cat saved; ls").output.split() == ["good", "moved", "new", "saved"]
    ann.plain(mapper, cwd="new"), ann.plain(f"echo better >new/copy; {naming}")
