"""A client's cache has a sector that cannot be read."""
import os
import random
import subprocess

import pytest
from harness import PROGRAMS

MIB = 1 << 20


@pytest.mark.unsanitized
@pytest.mark.parametrize("sector", ["unreadable", "sound"])
def test_a_block_that_the_cache_cannot_read_is_fetched_again(lab, sector):
    """The index still has the block, so it is never fetched, and each read gives ENOSPC."""
    shim, sectors = lab.scratch / "unreadable_sectors.so", lab.scratch / "sectors"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, PROGRAMS / "unreadable_sectors.c"], check=True)
    content = random.Random(1).randbytes(2 * MIB)
    (lab.client("bob").mount / "netlist").write_bytes(content)
    ann = lab.client("ann")
    (ann.folder / "environment").write_text(f"LD_PRELOAD={shim}\nBAD_SECTORS={sectors}\n")
    ann.daemon("stop"), ann.daemon("start")
    with open(ann.mount / "netlist", "rb") as file:
        assert file.read() == content
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    if sector == "unreadable":
        piece = content[MIB:][:64]
        segment, = (path for path in ann.folder.glob("state/cache/[0-9]*") if piece in path.read_bytes())
        sectors.write_text(f"{segment.stat().st_ino} {segment.read_bytes().index(piece)}\n")
    assert (ann.mount / "netlist").read_bytes() == content
