"""The kernel does not wait for the daemon to hear of a last close, so the thread that has that news may be overtaken."""
import contextlib
import subprocess

import pytest
from harness import PROGRAMS, local
from harness.rigs.outsider import python

ENDINGS = {"unlock": "fcntl.flock(file, fcntl.LOCK_UN)",
           "close": "",
           "munmap": "assert ctypes.CDLL(None).mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, file, None) != -1"}


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_flock_is_free_once_its_holder_has_ended_though_a_thread_of_the_daemon_stalls(lab, ending):
    hold = lab.scratch / "hold"
    local(f"cc -shared -fPIC -o held.so {PROGRAMS}/held_releases.c", lab.scratch)
    lab.launcher = ["env", f"LD_PRELOAD={lab.scratch}/held.so", f"HOLD_RELEASES={hold}"]
    client = lab.client("client")
    client.plain("echo >file")
    hold.touch()
    try:
        asker = client.start_plain(python(f"""import ctypes, fcntl, mmap, os
file = os.open("file", os.O_RDONLY)
fcntl.flock(file, fcntl.LOCK_EX)
{ENDINGS[ending]}
os.close(file)""") + "; flock -n file echo free || echo taken")
        with contextlib.suppress(subprocess.TimeoutExpired):  # it may wait for that thread
            asker.process.wait(3)
    finally:
        hold.unlink()
    assert asker.finish().output == "free\n"
