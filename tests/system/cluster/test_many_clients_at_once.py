"""Many clients that dial at once, or lose their sequencer at once."""
import json
import select
import socket
import ssl
import subprocess

import pytest
from harness import BIN
from harness.rigs.cluster import ahead, await_spare, roles

pytestmark = pytest.mark.lab(servers=3, settings=["threads = 2"])

PING_THAT_WANTS_NEWS = b"\6\0\2" b"\1\0" b"\0\0\1\1"  # a frame's head, the Ping, and its tagged field


def connect(lab, number):
    credentials = lab.folder / f"server-{number}/credentials"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    host, port = lab.server_config(number)["listen"].rsplit(":", 1)
    return context.wrap_socket(socket.create_connection((host, int(port)), timeout=60))


def next_pong_has_an_epoch(connection):
    """Its kind and two times come first. Each is a varint, which ends with a byte below 128."""
    last_bytes = [byte for byte in connection.recv(4096)[3:] if byte < 128]
    return last_bytes[3] != 0


def test_a_follower_tells_unasked_that_it_has_become_the_sequencer(lab):
    await_spare(lab.folder, 1)
    leader, *others = roles(lab)
    with connect(lab, others[0]) as one, connect(lab, others[1]) as other:
        answers = []
        for follower in one, other:
            follower.sendall(PING_THAT_WANTS_NEWS)
            answers.append(next_pong_has_an_epoch(follower))
        lab.server(leader, "kill")
        # On a busy machine the office may have moved already.
        while not any(answers):
            ready = select.select([one, other], [], [], 60)[0]
            assert ready, "neither follower said anything"
            answers = [next_pong_has_an_epoch(follower) for follower in ready]
            for follower in ready:
                follower.sendall(PING_THAT_WANTS_NEWS)


def test_every_answer_is_right_for_a_crowd_that_dials_at_once_and_loses_its_sequencer(lab):
    await_spare(lab.folder, 1)
    options = "--dial-at-once --clients=150 --threads=2 --files=500 --rate=3000 --time=3s --every=500ms --rtt=20ms"
    with subprocess.Popen([BIN / "ahead-lab", "load", lab.folder, *options.split()], stdout=subprocess.PIPE, bufsize=0) as load:
        load.stdout.readline()
        lab.server("leader", "kill")
        output = load.communicate(timeout=200)[0]
    assert load.returncode == 0
    assert json.loads(output.splitlines()[-1])["confirmed"] > 5000
    ahead("fsck", lab.folder)
