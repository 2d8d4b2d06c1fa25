"""For tests of a client's cache."""
import random
import re

from harness import BIN, local

DIGEST = "find . -type f | sort | xargs cat | cksum"


def write_tree(top, folders=8, files=25, size=20_000):
    """Its bytes do not compress, so that the wire shows how many were sent."""
    noise = random.Random(1)
    for folder in range(folders):
        (top / f"d{folder}" / "src").mkdir(parents=True)
        for file in range(files):
            (top / f"d{folder}" / "src" / f"f{file}").write_bytes(noise.randbytes(size))
    return local(DIGEST, top).output


def share_tree(lab, **shape):
    digest = write_tree(lab.scratch / "tree", **shape)
    centre = lab.client("centre")
    centre.plain(f"cp -r {lab.scratch}/tree tree")
    return centre, digest


def misses(client):
    return int(re.search(r"^cache .* (\d+) miss", client.plain(f"{BIN}/ahead status").output, re.M)[1])
