"""What a job keeps from earlier: a folder's listing, and a socket that it has bound on the share."""
import pytest
from harness import PYTHON
from restart_rig import pausing_python, restart_daemon, start_ready
from test_mappings_in_outages import go_on


@pytest.mark.parametrize("flags", [(), ("--wait",)], ids=["ahead", "control"])
def test_a_listing_that_is_resumed_on_a_new_descriptor_is_as_new_as_its_open(lab, flags):
    """P38, P104."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir queue; touch queue/{1..20}")
    job = start_ready(office, pausing_python(lab, """import ctypes
def places_after(place):
    folder, room, at = os.open("queue", os.O_RDONLY), ctypes.create_string_buffer(9999), 0
    os.lseek(folder, place, os.SEEK_SET)
    used = ctypes.CDLL(None).getdents64(folder, room, len(room))
    os.close(folder)
    while at < used:
        _, place, length = struct.unpack_from("qqH", room, at)
        at += length
        yield place
place = list(places_after(0))[3]
pause(), print(len(list(places_after(place))))"""), *flags)
    centre.plain("rm queue/{1..20}")
    assert go_on(job).output == "0\n", job.errors


@pytest.mark.parametrize("ending", ["stop", "kill", "control"])
def test_a_job_reaches_its_own_socket_on_the_share_after_a_restart(lab, ending):
    """P186. The kernel knows the listener by its inode on the dead mount."""
    office = lab.client("office")
    job = start_ready(office, pausing_python(lab, """server = socket.socket(socket.AF_UNIX)
server.bind("socket"), server.listen(), pause()
socket.socket(socket.AF_UNIX).connect("socket")"""))
    restart_daemon(office, ending)
    assert go_on(job).status == 0, job.errors


LISTENERS = """server, datagrams = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
server.bind("draft"), server.listen(), os.chmod("draft", 0o600), os.rename("draft", "socket")
datagrams.bind("datagrams"), pause()
print(server.accept()[0].recv(9), datagrams.recv(9), datagrams.recv(9))"""
CALLER = """import socket
stream, datagrams = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
stream.connect("socket"), stream.send(b"1"), datagrams.sendto(b"2", "datagrams")
datagrams.sendmsg([b"3"], [], 0, "datagrams")"""


@pytest.mark.known_bug("keep8", controls=("a job",))
@pytest.mark.parametrize("caller", ["run", "plain"], ids=["a job", "on the mount"])
def test_a_later_program_reaches_a_jobs_sockets_after_two_restarts(lab, caller):
    office = lab.client("office")
    job = start_ready(office, pausing_python(lab, LISTENERS))
    restart_daemon(office, "kill"), restart_daemon(office, "stop")
    getattr(office, caller)(f"{PYTHON} -c '{CALLER}'")
    assert go_on(job).output == "b'1' b'2' b'3'\n"
