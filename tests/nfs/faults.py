"""The NFS gateway, with Linux's own server and client. Those take over a machine, so these run in a guest."""
import contextlib
import subprocess
import time

import pytest
from harness import PYTHON, Lab, ahead, eventually, local
from walk import ALICE, BOB, Gateway, Place, prepare_machine


@pytest.fixture(scope="module", autouse=True)
def machine():
    prepare_machine()


@contextlib.contextmanager
def serving(gateway):
    """Gives a function that mounts a new folder with that version of NFS."""
    places = []

    def mount(version, name="work"):
        places.append(Place(gateway, version, name))
        return places[-1]
    gateway.start()
    try:
        yield mount
    finally:
        for place in places:
            local(f"umount -l {place.point}")
        gateway.stop()


@pytest.mark.lab(settings=['lock_lease = "10s"'])
@pytest.mark.parametrize("case", ["restart", "control"])
def test_the_holder_of_a_flock_that_a_restart_has_ended_overwrites_nobody(lab, case):
    """A script takes `flock` on a descriptor, and its commands open the file again. The gateway is restarted or cut off, and
    a colleague takes the lock and counts on. The first holder's write fails."""
    gateway = Gateway(lab)
    with serving(gateway) as mount:
        place = mount("4")
        place.by_client("umask 0; echo 0 >counter")
        holder = place.start(
            ALICE,
            "exec 9<>counter; flock 9; n=$(cat counter); echo locked; read -r _; echo $((n + 1)) | dd of=counter",
            stdin=subprocess.PIPE,
        )
        assert holder.read_line() == "locked\n", holder.errors
        gateway.host.link("--cut") if case == "control" else gateway.stop()
        place.by_client("for _ in 1 2 3; do flock counter bash -c 'echo $(($(cat counter) + 1)) >counter'; done")
        gateway.host.link("--heal") if case == "control" else gateway.start()
        holder.tell()
        assert (holder.finish(status=None).status != 0, place.by_client("cat counter").output) == (True, "3\n"), holder.errors


def test_the_holder_of_a_lost_lock_stays_fenced_through_a_second_restart(lab):
    """The NFS server closes its files as it stops, which is not the holder's close."""
    gateway = Gateway(lab)
    with serving(gateway) as mount:
        place = mount("4")
        place.by_client("umask 0; touch file released")
        place.by_nfs(ALICE, "exec 9<>released; flock 9")
        holder = place.start(ALICE, "exec 9<>file; flock 9; echo locked; read -r _; echo stale | dd of=file",
                             stdin=subprocess.PIPE)
        assert holder.read_line() == "locked\n", holder.errors
        gateway.stop()
        place.by_client("flock file bash -c 'echo theirs >file'")
        gateway.start()
        place.by_nfs(ALICE, "echo free >released")  # for which the machine first opens its files again
        gateway.stop(), gateway.start(), holder.tell()
        assert (holder.finish(status=None).status != 0, place.by_client("cat file").output) == (True, "theirs\n"), holder.errors


@pytest.mark.parametrize("case", ["restored", "control"])
def test_a_handle_from_before_a_restore_leads_to_no_other_file(lab, case):
    """A program on an NFS machine has a log open while the gateway moves to a new cluster, restored from a backup. Its next
    line does not land in the file that has the log's number there."""
    gateway = Gateway.__new__(Gateway)
    gateway.lab, gateway.host = lab, lab.shared_host("gateway", policy="host;gateway")
    gateway.host.daemon("stop")
    with Lab() as new, serving(gateway) as mount:
        # the third client to start, so its numbers are those that a restore takes
        gateway.centre = lab.client("centre", user="0:0")
        place = mount("4")
        number = place.by_client(f"echo started >log; chown {ALICE} log; stat -c %i log").output.strip()
        local(
            f"""mkdir sources; cd sources
                  for n in $(seq {4200 if case == "restored" else 10}); do echo "module m$n;" >m$n.v; done
                  chown -R {ALICE} .""",
            lab.scratch,
        )
        ahead(f"import sources {gateway.centre.mount}/sources", lab.scratch)
        ahead(f"backup {lab.folder} backup", lab.scratch)
        writer = place.start(
            ALICE, "exec 3>>log; echo open; read -r _; echo LINE-OF-THE-LOG >&3; sync /dev/fd/3", stdin=subprocess.PIPE
        )
        assert writer.read_line() == "open\n", writer.errors
        gateway.stop()
        lab.server("all", "kill")

        ahead(f"restore {new.folder} backup", lab.scratch)
        gateway.host = new.shared_host("gateway", policy="host;gateway")
        gateway.host.daemon("stop")
        gateway.start()
        writer.tell()
        writer.finish(status=None)
        reader = new.client("reader", user="0:0")
        heir = reader.plain(f"find sources -inum {number} -exec grep -aH '' {{}} +").output
        print(number, writer.status, writer.errors, heir)
        assert bool(heir) == (case == "restored"), "the numbers are not as this test expects"
        assert "LINE-OF-THE-LOG" not in heir


def python(source):
    return f"exec {PYTHON} -Iuc '{source}'"


@pytest.mark.known_bug("gateway3", controls=["control"])
@pytest.mark.parametrize(
    "version, mode, then",
    [("4", "444", ":"), ("4.0", "644", "mv out renamed"), ("4", "644", "mv out renamed")],
    ids=["read-only", "moved", "control"],
)
def test_a_file_that_is_being_written_stays_open_through_a_restart(lab, version, mode, then):
    """P360: clients wait out a restart and go on, with their open files.

    A file that was made read-only by its own `open`, as by `cp` of a read-only file, `tar x` or git, is lost to its writer:
    EBADF or EIO, and the bytes that `write` had taken are gone. Over NFS 4.0 so is any file that a colleague has renamed.

    ahead-gateway ends the grace period, so that no lock is reclaimed. Opens cannot be reclaimed either, and the client must
    open each anew, which is judged by the present mode, and over 4.0 goes by the old name."""
    gateway = Gateway(lab)
    with serving(gateway) as mount:
        place = mount(version)
        writer = place.start(ALICE, python(f"""import os
file = os.open("out", os.O_WRONLY | os.O_CREAT, 0o{mode})
os.write(file, b"one"), print("open"), input(), os.write(file, b"two"), os.close(file)"""), stdin=subprocess.PIPE)
        assert writer.read_line() == "open\n", writer.errors
        place.by_client(then)
        gateway.stop()
        gateway.start()
        writer.tell()
        assert (writer.finish(status=None).errors, place.by_client("cat *").output) == ("", "onetwo")


@pytest.mark.parametrize("case", ["restart", "control"])
def test_a_change_of_names_that_meets_an_orderly_restart_succeeds(lab, case):
    """A mkdir or rename that is made but never answered would be sent again, and give EEXIST or ENOENT."""
    gateway = Gateway(lab)
    with serving(gateway) as mount:
        workers = []
        for version in "3", "4":
            place = mount(version, f"work{version}")
            for n, change in enumerate(['os.mkdir(f"d{n}")', 'os.rename(f"{n}", f"{n + 1}")'] * 2):
                workers.append(place.start(ALICE, python(f"""import os, select
os.mkdir("{n}"), os.chdir("{n}"), open("0", "w").close(), print("begun")
for n in range(100000):
    if select.select([0], [], [], 0)[0]: break
    {change}"""), stdin=subprocess.PIPE))
        for worker in workers:
            assert worker.read_line() == "begun\n", worker.errors
        time.sleep(2)
        if case == "restart":
            gateway.stop()
            gateway.start()
        assert [line for worker in workers for line in worker.finish(status=None).errors.splitlines()[-1:]] == []


def test_a_gateway_stops_though_a_write_waits_for_the_servers(lab):
    gateway = Gateway(lab)
    with serving(gateway) as mount:
        place = mount("4")
        writer = place.start(ALICE, python("""import os
file = os.open("out", os.O_WRONLY | os.O_CREAT)
os.write(file, b"text"), print("written"), input(), os.close(file)"""), stdin=subprocess.PIPE)
        assert writer.read_line() == "written\n", writer.errors
        gateway.host.link("--cut"), writer.tell(), time.sleep(2)
        gateway.stop()
        gateway.host.link("--heal"), gateway.start()
        assert (writer.finish(status=None).errors, place.by_client("cat out").output) == ("", "text")


@pytest.mark.parametrize("case", ["first", "control"])
def test_a_volumes_first_snapshot_shows_within_a_minute(lab, case):
    """nfs.md: a name that is made shows once the client's cache of the folder expires, within 60 s (here 2 s).

    Whoever has looked for `.snapshot` before a volume's first snapshot gets ENOENT for it until somebody changes the volume's
    root.

    Snapshots::set_name leaves the root's change time as it was, and that is all that an NFS client goes by. In the control the
    name exists already, and the second snapshot shows."""
    gateway = Gateway(lab)
    with serving(gateway) as mount:
        lab.volume("create", "chip")
        gateway.centre.plain("chmod 755 chip; echo text >chip/file")
        if case == "control":
            ahead(f"snapshot create {lab.folder} chip sunday")
        place = mount("4")
        local(f"umount {place.point}; mount -t nfs -o actimeo=2 127.0.0.1:/chip {place.point}")
        place.by_nfs(ALICE, "cat .snapshot/monday/file", status=1)
        ahead(f"snapshot create {lab.folder} chip monday")
        assert gateway.centre.plain("cat chip/.snapshot/monday/file").output == "text\n"
        eventually(lambda: place.by_nfs(ALICE, "cat .snapshot/monday/file", status=None).output == "text\n", seconds=20)


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("megabytes", [100, 4], ids=["large", "control"])
def test_a_group_that_is_down_holds_up_nobody_in_another(lab, megabytes):
    """volumes.md: when a group is down, whatever touches its volumes waits, and all else goes on.

    One user on one machine saves one file of 100 MB in such a volume. While the group is down, another user's `cat` in another
    group's volume, through another mount, is answered, though the file has more pieces than the NFS server has threads."""
    lab.volume("create", "far", group=2)
    gateway = Gateway(lab)
    with serving(gateway) as mount:
        gateway.centre.plain("chmod 777 far")
        near, far = mount("4"), mount("3", "other")
        local(f"umount {far.point}; mount -t nfs -o vers=3 127.0.0.1:/run/ahead-gateway/share/far {far.point}")
        near.by_nfs(BOB, "echo text >file")
        writer = far.start(ALICE, python(f"""import os
file = os.open("out", os.O_WRONLY | os.O_CREAT)
print("open"), input(), os.write(file, bytes({megabytes} << 20)), print("written"), os.close(file)"""), stdin=subprocess.PIPE)
        assert writer.read_line() == "open\n", writer.errors
        lab.server(2, "kill")
        try:
            writer.tell(), writer.read_line(), time.sleep(5)
            assert gateway.centre.plain("cat work/file").output == "text\n"
            reader = near.start(BOB, "cat file")
            eventually(lambda: reader.process.poll() is not None, seconds=25)
        finally:
            lab.server(2, "start")
            writer.finish(), reader.finish()


@pytest.mark.known_bug("gateway7", controls=["control"])
@pytest.mark.parametrize("redirection", ["<>", "<"], ids=["writing", "control"])
def test_a_colleagues_change_shows_at_the_next_open_though_the_machine_has_the_file_open(lab, redirection):
    """P223: a colleague's saved change to a file shows at its next open.

    While any program on the NFS machine has the file open for writing, even one that never writes, everybody's later opens
    there give the old bytes. That is Linux's NFS client, which puts off dropping its pages, so the promise and nfs.md need that
    exception."""
    gateway = Gateway(lab)
    with serving(gateway) as mount:
        place = mount("4")
        place.by_client("umask 0; echo old >file")
        holder = place.start(ALICE, f"cat file; exec 3{redirection}file; echo open; read -r _", stdin=subprocess.PIPE)
        assert holder.read_line() + holder.read_line() == "old\nopen\n", holder.errors
        place.by_client("echo new >file")
        seen = place.by_nfs(BOB, "cat file").output
        holder.tell(), holder.finish()
        assert seen == "new\n"
