"""What a job keeps from earlier: a folder's listing, and a socket that it has bound on the share."""
import pytest
from harness.rigs.restart import LOST_SOCKET, assert_ended_for, go_on, pausing_python, restart_daemon, start_ready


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


@pytest.mark.parametrize("ending", ["stop", "kill"])
@pytest.mark.parametrize("kind", ["SOCK_STREAM", "SOCK_DGRAM"])
def test_a_job_whose_socket_nobody_could_reach_any_more_is_ended(lab, kind, ending):
    """P186. The kernel knows a bound socket by its inode on the dead mount. Here only the binder's child still has it."""
    office = lab.client("office")
    job = start_ready(office, pausing_python(lab, f"""server = socket.socket(socket.AF_UNIX, socket.{kind})
server.bind("socket")
if not os.fork(): time.sleep(600)
server.close(), pause()"""))
    office.daemon(ending), job.process.wait(60), office.daemon("start")
    assert_ended_for(job.finish(None), LOST_SOCKET)


def test_one_that_has_closed_its_socket_goes_on_and_binds_another(lab):
    office = lab.client("office")
    job = start_ready(office, pausing_python(lab, """with socket.socket(socket.AF_UNIX) as first: first.bind("socket")
pause(), os.unlink("socket"), (server := socket.socket(socket.AF_UNIX)).bind("socket"), server.listen()
socket.socket(socket.AF_UNIX).connect("socket")"""))
    restart_daemon(office, "kill")
    assert go_on(job).status == 0, job.errors
