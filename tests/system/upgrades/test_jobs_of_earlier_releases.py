"""Which jobs a daemon takes back after an upgrade."""
import os
import re
import socket
import struct

import pytest
from harness import ROOT


def number(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def answer_to_rejoining(client, format_version):
    layout = int(re.search(r"kLocalProtocolVersion = .* \+ (\d+);", (ROOT / "src/wire/protocol/local.h").read_text())[1])
    former_stream = b"\x00\x00\x02\x01\x07"  # the first added member of JobHello
    hello = b"\x00" + number(101 * format_version + layout) + b"\x00\x01x" + former_stream
    folder = os.open(client.folder / "state", os.O_PATH)
    with socket.socket(socket.AF_UNIX) as daemon:
        daemon.connect(f"/proc/self/fd/{folder}/socket"), os.close(folder)
        daemon.sendall(struct.pack("<I", len(hello)) + hello)
        return daemon.recv(struct.unpack("<I", daemon.recv(4, socket.MSG_WAITALL))[0], socket.MSG_WAITALL)


@pytest.mark.parametrize("format_version, is_refused", [(11, True), (12, False)])
def test_a_job_that_tells_of_no_closes_is_not_taken_back(lab, format_version, is_refused):
    """It would keep watchers from hearing of any close, by any program on its machine, of a file that it has written."""
    answer = answer_to_rejoining(lab.client("client"), format_version)
    assert (b"another version" in answer) == is_refused
