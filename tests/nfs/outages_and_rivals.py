"""A gateway in outages, and against colleagues who want the same lock or name. As walk.py, it takes over the machine."""
import contextlib
import select
import subprocess
import time

import pytest
from harness import PYTHON, Job, local
from walk import ALICE, BOB, Gateway, Place


@pytest.fixture(scope="module", autouse=True)
def machine():
    local("mkdir -p /run/rpcbind; rpcinfo >/dev/null || { rpcbind; rpc.statd; }")
    local(f"id alice || useradd -u {ALICE} alice; id bob || useradd -u {BOB} bob")


@pytest.fixture
def other_machine():
    """The words that run a command there."""
    local("""ip link delete here || true  # of walk.py, which has the same addresses
             ip netns add other; ip link add near type veth peer far netns other
             ip address add 10.9.0.1/24 dev near; ip link set near up
             ip -n other address add 10.9.0.2/24 dev far; ip -n other link set far up""")
    yield ["ip", "netns", "exec", "other", "unshare", "--uts"]
    local("ip link delete near; ip netns delete other")


@contextlib.contextmanager
def mounted(lab):
    """Gives a running gateway, and a new folder by NFS 4.1."""
    gateway = Gateway(lab)
    gateway.start()
    place = Place(gateway, "4", "work")
    try:
        yield gateway, place
    finally:
        local(f"umount -cil {place.point}")
        gateway.stop()


def python(source):
    return f"exec {PYTHON} -Iuc '{source}'"


def ends_within(job, seconds):
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.process.wait(seconds)
    return job.process.returncode is not None


@pytest.mark.lab(seconds=600)
@pytest.mark.known_bug("kernel5", controls=("mount",))
@pytest.mark.parametrize("by_nfs", [True, False], ids=["nfs", "mount"])
def test_a_waiter_for_a_lock_goes_before_later_ones(lab, by_nfs):
    with mounted(lab) as (_, place):
        place.by_client("umask 0; touch file")
        script = "exec 9<>file; flock -n 9 || { echo waiting; flock 9; }; echo locked; cat"
        holder = Job(script, place.own, stdin=subprocess.PIPE)
        assert holder.read_line() == "locked\n", holder.errors
        waiters = []
        for folder in place.point if by_nfs else lab.client("other", user="0:0").mount / "work", place.own:
            waiters.append(Job(script, folder, stdin=subprocess.PIPE))
            assert waiters[-1].read_line() == "waiting\n", waiters[-1].errors
            time.sleep(4)
        holder.finish()
        ready = select.select([waiter.process.stdout for waiter in waiters], [], [])[0]
        is_in_order = ready == [waiters[0].process.stdout]
        for waiter in waiters if is_in_order else reversed(waiters):
            waiter.finish()
        assert is_in_order


@pytest.mark.lab(seconds=900)
@pytest.mark.parametrize("output", ["of=counter", ">&9"], ids=["opened again", "same descriptor"])
def test_the_holder_of_a_flock_whose_machine_was_cut_off_overwrites_nobody(lab, other_machine, output):
    with mounted(lab) as (_, place):
        place.by_client("umask 0; echo 0 >counter")
        holder = Job(f"""hostname other; mount -t nfs 10.9.0.1:/work /mnt; cd /mnt
                         exec 9<>counter; flock 9; n=$(cat counter); echo locked; read -r _
                         echo $((n + 1)) | dd conv=fsync {output}""", "/", other_machine, stdin=subprocess.PIPE)
        assert holder.read_line() == "locked\n", holder.errors
        local("ip link set near down")
        place.by_client("for _ in 1 2 3; do flock counter bash -c 'echo $(($(cat counter) + 1)) >counter'; done")
        local("ip link set near up")
        holder.tell()
        assert (holder.finish(status=None).status != 0, place.by_client("cat counter").output) == (True, "3\n"), holder.errors


@pytest.mark.lab(seconds=600)
@pytest.mark.parametrize("held", ["file", "other"], ids=["open", "closed"])
def test_a_save_lands_in_the_file_by_which_a_colleague_has_replaced_the_old_one(lab, held):
    with mounted(lab) as (_, place):
        place.by_client("umask 0; echo old | tee file other; echo new >new")
        reader = place.start(BOB, f"exec 3<{held}; echo open; cat", stdin=subprocess.PIPE)
        assert reader.read_line() == "open\n", reader.errors
        writer = place.start(ALICE, "ls >/dev/null; cat file; read -r _; echo mine | dd of=file conv=fsync",
                             stdin=subprocess.PIPE)
        assert writer.read_line() == "old\n", writer.errors
        time.sleep(5)  # for the server to close it
        (place.own / "new").rename(place.own / "file")
        writer.tell(), writer.finish(), reader.finish()
        assert place.by_client("cat file").output == "mine\n"


@pytest.mark.lab(seconds=600)
@pytest.mark.parametrize("victim", ["script", "daemon"])
def test_a_writer_waits_for_a_gateway_that_has_been_killed(lab, victim):
    with mounted(lab) as (gateway, place):
        writer = place.start(ALICE, python("""import os
file = os.open("out", os.O_WRONLY | os.O_CREAT)
os.write(file, b"text"), print("written"), input(), os.close(file)"""), stdin=subprocess.PIPE)
        assert writer.read_line() == "written\n", writer.errors
        if victim == "script":
            gateway.job.kill(), gateway.job.process.wait()  # with its children, as systemd does
        else:
            gateway.crash()
        writer.tell(), ends_within(writer, 15)
        gateway.start()
        assert (writer.finish(status=None).errors, place.by_client("cat out").output) == ("", "text")
