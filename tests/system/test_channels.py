"""Pipes, FIFOs and sockets: between a job's own processes, and where they meet the outside."""
import socket

import pytest
from harness import PYTHON, eventually


@pytest.mark.parametrize("ending", ["peer.close()", "os._exit(0)"])
def test_a_peer_sees_the_end_of_a_stream_before_a_later_flag_is_saved(lab, ending):
    office = lab.client("office", "300ms")
    office.run("ls")
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"{lab.scratch}/socket"), listener.listen()
        job = office.start(f"""{PYTHON} -c 'import os, socket
if os.fork() == 0:
    peer = socket.socket(socket.AF_UNIX); peer.connect("{lab.scratch}/socket")
    os.path.exists("guess"); {ending}; os._exit(0)
os.wait(); open("later-flag", "w").close()'""")
        with listener.accept()[0] as peer:
            eventually(lambda: lab.on_server_disk("later-flag"))
            assert peer.recv(1, socket.MSG_DONTWAIT) == b""
    job.finish()
