"""What a reader who jumps about in a large file makes the client fetch."""
import pytest
from harness import PYTHON

# Each place has 512 KiB of its own. The holes between them keep the places too far apart to pass for reading in order.
PLACES = """import os, random
file = os.open("table", os.O_RDWR | os.O_CREAT)
for place in range({}, {}):
    at, content = (place * 37 % 64 + 1) << 23, random.Random(place).randbytes(1 << 19)
    {}"""
PEEK = "assert os.pread(file, 4096, at) == content[:4096]"


def at_places(first, end, statement):
    return f"{PYTHON} -c '{PLACES.format(first, end, statement)}'"


@pytest.mark.parametrize("way", ["plain", "run"])
def test_after_many_jumps_a_small_read_fetches_one_block(lab, way):
    lab.client("writer").plain(at_places(0, 64, "os.pwrite(file, content, at)"))
    reader = lab.client("reader")
    read = getattr(reader, way)
    reader.plain(at_places(0, 24, PEEK))
    before = reader.wire_bytes()[1]
    read(at_places(24, 56, PEEK))
    assert (reader.wire_bytes()[1] - before) / 32 < 128 << 10
    read(at_places(56, 64, "assert os.pread(file, 1 << 19, at) == content"))
