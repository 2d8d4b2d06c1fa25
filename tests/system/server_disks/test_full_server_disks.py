"""Servers whose disks fill, and the collection of dead content."""
import contextlib
import os
import shutil
import time
from pathlib import Path

import pytest
from harness import Job, eventually, local
from harness.controls import trigger
from harness.job import PYTHON
from harness.rigs.cluster import await_spare, data, log
from harness.rigs.replica import is_running, last_words, within
from harness.rigs.server_disk import Mounts, on_own_disk, save
from harness.rigs.small_disk import start_if_it_can

MIB = 1 << 20

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts file systems, in a namespace")


def save_twice(client):
    """The second time truncates the file, for which the client has the server keep a view of its old content."""
    client.plain("head -c 1M /dev/urandom >draft; cksum draft; head -c 1M /dev/urandom >draft")


@needs_root
@pytest.mark.lab(settings=["sweep_every = '1s'", "orphan_grace = '1s'"], seconds=150)
@pytest.mark.parametrize(
    "colleague", ["downloads", "saves_a_file", pytest.param("six_download", marks=pytest.mark.lab(servers=3)), "control"]
)
def test_removing_files_does_not_fill_the_disk(lab, colleague):
    """A download or an overwrite holds a view, so emptied packs cannot go yet. Collecting must leave room for writes."""
    servers = range(1, lab.servers + 1)
    lab.server("all", "stop")
    mounts = Mounts(
        lab, "; ".join(on_own_disk(data(lab, number), "1000m" if lab.servers == 1 else "1200m") for number in servers)
    )
    for number in servers if lab.servers > 1 else ():
        mounts.inside(data(lab, number) / "vouch").touch()  # the folders have been moved
    mounts.start("all")
    ann = lab.client("ann", settings=["patience = '5s'"])
    ann.run("mkdir marks; cd marks; seq 30000 | xargs touch")
    save(ann.mount / "image", os.urandom(64 * MIB))
    for number in range(640):
        save(ann.mount / f"f{number}", os.urandom(MIB))
    if colleague == "saves_a_file":
        save_twice(lab.client("bob"))
    readers = [
        lab.client(f"bob{number}", rtt="60ms", mbit=2) for number in range({"downloads": 1, "six_download": 6}.get(colleague, 0))
    ]
    for reader in readers:
        reader.start("cksum image")
    eventually(lambda: all(reader.wire_bytes()[1] > 2 * MIB for reader in readers))

    def least_free():
        return min(shutil.disk_usage(mounts.inside(data(lab, number))).free // MIB for number in servers)

    def running():
        return [number for number in servers if is_running(lab, number)]
    free = [least_free()]
    removals = [" ".join(f"f{number}" for number in range(step, 640, 2 * step)) for step in (1, 2, 4, 8, 16)]
    for names in *removals, "-r marks":
        if len(running()) > lab.servers // 2:
            ann.run(f"rm {names}", "--patience", "5s", status=None)
            time.sleep(6)
        free.append(least_free())
    survivors = running()
    story = f"MiB free at first, and after each removal: {free}; these run: {survivors}\n{last_words(lab, *servers)}"
    if survivors != list(servers):
        mounts.start("all")
        time.sleep(5)
        story += f"\nafter a restart these run: {running()}\n{last_words(lab, *servers)}"
    assert min(free) > 100 and survivors == list(servers), story
    save(ann.mount / "note", b"there is room\n")


@pytest.mark.lab(servers=1, settings=["sweep_every = '1s'", "orphan_grace = '1s'"], seconds=115)
@pytest.mark.parametrize("daemon", ["paused", "paused_in_a_download", "control"])
def test_a_paused_client_does_not_keep_dead_content_for_ever(lab, daemon):
    """An overwrite or a download holds a view of the whole store, which must lapse though its client says nothing."""
    def held():
        with contextlib.suppress(FileNotFoundError):
            return sum(path.stat().st_size for path in data(lab, 1).glob("store/*.pack")) // MIB
    ann, bob = lab.client("ann"), lab.client("bob")
    save(ann.mount / "dump", os.urandom(128 * MIB))
    if daemon == "paused_in_a_download":
        bob = lab.client("abroad", rtt="60ms", mbit=8)
        bob.start("cksum dump")
        eventually(lambda: bob.wire_bytes()[1] > 2 * MIB)
    else:
        save_twice(bob)
    if daemon != "control":
        bob.daemon("pause")
    (ann.mount / "dump").unlink()
    assert within(85, lambda: (held() or 128) < 40 or held() == 0), f"{held()} MiB are still held\n{log(lab, 1)[-300:]}"


class SmallDisks:
    """Moves each server's data to a file system of that size, in a namespace that only the servers are in."""

    def __init__(self, lab, size):
        self._lab, self.servers = lab, list(range(1, lab.servers + 1))
        lab.server("all", "stop")
        commands = ""
        for folder in (data(lab, number) for number in self.servers):
            aside = folder.rename(folder.with_suffix(".aside"))
            folder.mkdir()
            commands += (
                f"mount -t tmpfs -o size={size} tmpfs {folder}; cp -a {aside}/. {folder}; rm -r {aside}; touch {folder}/vouch; "
            )
        holder = lab.adopt(
            Job(f"exec unshare --mount --propagation private sh -ec '{commands}echo ready; exec sleep 1000'", lab.scratch)
        )
        assert holder.read_line() == "ready\n", holder.errors
        self._holder = holder.process.pid
        self.start_servers()

    def start_servers(self):
        start_if_it_can(self._lab, "all", ["nsenter", f"--target={self._holder}", "--mount"])

    def data(self, number):
        return Path(f"/proc/{self._holder}/root{data(self._lab, number)}")

    def free(self):
        return [shutil.disk_usage(self.data(number)).free // MIB for number in self.servers]

    def running(self):
        return [number for number in self.servers if is_running(self._lab, number)]


SMALL_FILES = """{python} -c '
import os, time
for folder in range({folders}):
    while True:
        try:
            os.makedirs(f"d{{folder}}", exist_ok=True)
            for name in range(1000):
                file = os.open(f"d{{folder}}/{{name}}", os.O_WRONLY | os.O_CREAT)
                os.write(file, os.urandom({size}))
                os.close(file)
            break
        except OSError as error:
            assert error.errno == 28  # while a compaction runs
            time.sleep(0.5)'"""


def fill(client, megabytes=2):
    filled = client.plain(
        f"for i in $(seq 999); do dd if=/dev/urandom of=f$i bs=1M count={megabytes} conv=fsync status=none; sleep 0.05; done",
        status=1,
    )
    assert "No space left" in filled.errors


@needs_root
@pytest.mark.lab(settings=["sweep_every = '3s'", "orphan_grace = '1s'", "threads = 2"], seconds=200)
@pytest.mark.parametrize("disk", ["nearly_full", "control"])
def test_a_nearly_full_server_outlasts_the_removal_of_small_files(lab, disk):
    """Removals make RocksDB write its tables anew, which must fit in the reserve."""
    disks = SmallDisks(lab, "600m")
    ann = lab.client("ann", settings=["patience = '5s'"])
    ann.run(SMALL_FILES.format(python=PYTHON, folders=750, size=250))
    time.sleep(5)
    if disk == "nearly_full":
        fill(ann)
    before = disks.free()
    ann.run("rm -r d{0..179}", "--patience", "5s", status=None)
    if within(12, lambda: not disks.running()):
        story = f"it ended, with {before} MiB free before and {disks.free()} after\n{last_words(lab, 1)}"
        disks.start_servers()
        ends_again = within(15, lambda: not disks.running())
        pytest.fail(f"{story}\nit ends again after a start: {ends_again}\n{log(lab, 1)[-1500:]}")


@needs_root
@pytest.mark.lab(servers=3, settings=["threads = 2"], seconds=115)
@pytest.mark.parametrize("disk", ["volumes", "control"])
def test_a_full_disk_of_volumes_gives_enospc(lab, disk):
    """`data/volumes` is a disk of its own. In the control, the small disk is all of `data`."""
    if disk == "volumes":
        lab.server("all", "stop")
        mounts = Mounts(lab, "; ".join(on_own_disk(data(lab, number) / "volumes", "400m") for number in (1, 2, 3)))
        mounts.start("all")
    else:
        mounts = Mounts(lab, "; ".join(f"mount -t tmpfs -o size=600m tmpfs {data(lab, number)}" for number in (1, 2, 3)))
        for number in 1, 2, 3:
            lab.server(number, "kill"), mounts.start(number), await_spare(lab.folder, 1)
    lab.volume("create", "work", group=1)
    ann = lab.client("ann", settings=["patience = '5s'"])
    filled = ann.plain("for i in $(seq 70); do dd if=/dev/urandom of=f$i bs=1M count=10 conv=fsync status=none; sleep 0.2; done",
                       cwd="work", status=1)
    time.sleep(2)
    first_words = last_words(lab, 1, 2, 3)
    if not all(is_running(lab, number) for number in (1, 2, 3)):
        mounts.start("all")
        time.sleep(5)
    running = [number for number in (1, 2, 3) if is_running(lab, number)]
    assert "No space left" in filled.errors and running == [1, 2, 3], \
        f"{filled.errors}{first_words}\nafter a restart these run: {running}\n{last_words(lab, 1, 2, 3)}"
    ann.plain("rm work/f1")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts a small file system")
@pytest.mark.lab(settings=['sweep_every = "1s"', 'orphan_grace = "1s"'], seconds=115)
@trigger("scattered")
def test_removing_files_makes_room_on_a_full_server(lab, case):
    """An eighth of all files is removed, some from each pack. The control removes as many, but neighbours."""
    lab.server(1, "wipe"), local(f"mount -t tmpfs -o size=1200m tmpfs {data(lab, 1)}; touch {data(lab, 1)}/found")
    try:
        lab.server(1, "start")
        office = lab.client("office")
        write = "dd if=/dev/urandom bs=1M count=1 iflag=fullblock status=none of=$i"
        count = int(office.plain(f"for ((i = 0; ; i++)); do {write} || {{ sleep 3; {write}; }} || break; done; echo $i").output)
        office.plain(f"rm $(seq {f'0 {count // 8}' if case == 'control' else f'0 8 {count - 1}'})")
        office.daemon("stop"), time.sleep(15), office.daemon("start")  # A connection can pin a view of the store for a minute.
        print(count, local(f"df -m {data(lab, 1)}").output)
        office.plain("head -c 20M /dev/urandom >new")
    finally:
        lab.server(1, "kill"), local(f"umount -l {data(lab, 1)}")


def packed_bytes(lab):
    with contextlib.suppress(FileNotFoundError):
        return sum(path.stat().st_size for path in data(lab, 1).glob("store/*.pack"))
    return packed_bytes(lab)


@pytest.mark.lab(settings=['sweep_every = "150ms"', 'orphan_grace = "1s"'], seconds=240)
@trigger("restarted each day")
def test_dead_content_is_collected_though_the_server_is_restarted(lab, case):
    """A large store is swept once a day. Here the day is 22 s, and the restarts come after 16."""
    office = lab.client("office")
    office.plain("head -c 1170M /dev/urandom >kept; head -c 200M /dev/urandom >large")
    lab.server(1, "stop"), lab.server(1, "start")
    before = packed_bytes(lab)  # a slow upload leaves garbage of its own, which is tolerated
    logged = len(lab.logs()["server-1"])
    office.plain("rm large")
    for _ in range(4):
        time.sleep(16)
        if case != "control":
            lab.server(1, "stop"), lab.server(1, "start")
        office.plain("date >>diary")
    assert before - packed_bytes(lab) > 100 << 20
    # So it was the removed file that went. A sweep that a restart cuts short logs nothing, and the next finds less to remove.
    eventually(lambda: "of dead chunks, and kept 1.1 GiB" in lab.logs()["server-1"][logged:], seconds=10)


@needs_root
@pytest.mark.lab(servers=1)
@pytest.mark.parametrize("part", ["store", "log"])
def test_a_single_server_measures_the_disks_of_both_its_store_and_its_log(lab, part):
    lab.server(1, "stop")
    mounts = Mounts(lab, on_own_disk(data(lab, 1) / part, "400m"))
    mounts.start(1)
    ann = lab.client("ann")
    ann.plain("echo old >old")
    local(f"fallocate -l 320M {mounts.inside(data(lab, 1) / part)}/filler")
    eventually(lambda: "No space left" in ann.plain("echo new >>new; sync new; touch $(mktemp -up .)", status=None).errors)
    ann.plain("rm old")


@needs_root
@pytest.mark.lab(servers=1)
def test_a_server_starts_on_a_disk_that_dead_packs_have_filled(lab):
    content = save(lab.client("ann").mount / "kept", os.urandom(4 * MIB))
    disks = SmallDisks(lab, "200m")
    lab.leader(), lab.server(1, "stop")
    local(f"cat /dev/zero >{disks.data(1)}/store/1.pack", status=1)
    disks.start_servers()
    assert (lab.client("bob").mount / "kept").read_bytes() == content
