"""Stores to a mapping on the plain mount that a quota refuses, as when lld writes its output."""
import pytest
from harness import ahead
from harness.rigs.restart import pausing_python

ENDINGS = {"rename": 'os.rename("draft", "program")', "link": 'os.link("draft", "program")', "fsync": """
try: os.fsync(file)
except OSError: os.fsync(file)""", "unlock": "fcntl.lockf(file, fcntl.LOCK_UN, 1)"}


@pytest.mark.parametrize("ending", [*ENDINGS, "control"])
def test_a_call_that_saves_stores_fails_if_a_quota_refuses_them(lab, ending):
    """P40, P42, P292. The control has room."""
    centre = lab.client("centre")
    lab.volume("create", "build"), ahead(f"quota set {lab.folder} build {'64MiB' if ending == 'control' else '256KiB'}")
    writer = lab.client("office").plain(pausing_python(lab, f"""file = os.open("draft", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 1 << 20)
pages = mmap.mmap(file, 0)
if {ending == "unlock"}: fcntl.lockf(file, fcntl.LOCK_EX, 1)
pages[:] = b"x" * len(pages)
{ENDINGS.get(ending, ENDINGS["rename"])}"""), cwd="build", status=0 if ending == "control" else None)
    if writer.status == 0:
        assert int(centre.plain("set -- build/*; tr -dc x <$1 | wc -c").output) == 1 << 20
    else:
        assert "OSError" in writer.errors
