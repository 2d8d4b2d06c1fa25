"""P411: a volume that nobody uses is closed on its servers, and nobody can tell but by a short wait."""
import json
import os
import signal
import subprocess

import pytest
from harness import BIN, PYTHON, Job, ahead, eventually
from harness.rigs.cluster import await_spare
from harness.rigs.lost_disks import found_again

DROWSY = ["sleep_after = '1s'", "orphan_grace = '1s'", "sweep_every = '1s'"]
# Leases would keep each volume awake for 15 s more.
pytestmark = pytest.mark.lab(servers=3, settings=DROWSY, leases=False, seconds=300)


def is_asleep(lab, number, servers=None):
    return all((lab.folder / f"server-{server}/data/volumes/volume-{number}-0/asleep").exists()
               for server in servers or range(1, lab.servers + 1))


def threads(lab):
    return len(os.listdir(f"/proc/{lab.pid('server-1')}/task"))


def snapshots(lab, path):
    return [one["name"] for one in json.loads(ahead(f"snapshot list {lab.folder} {path} --json").output)["snapshots"]]


@pytest.mark.parametrize("size", [pytest.param(1, marks=pytest.mark.lab(servers=1, leases=True)), 3])
def test_an_idle_volume_has_no_threads_and_wakes_for_its_user(lab, size):
    lab.volume("create", "first")
    eventually(lambda: is_asleep(lab, 1))
    before = threads(lab)
    for name in "a", "b", "c":
        lab.volume("create", name)
    ann = lab.client("ann")
    ann.run("for name in a b c; do echo $name >$name/file; done")
    eventually(lambda: all(is_asleep(lab, number) for number in (2, 3, 4)))
    eventually(lambda: threads(lab) < before + 20)  # one open volume has more than that
    assert {one["state"] for path, one in lab.volumes().items() if path != "/"} == {"asleep"}
    if size == 3:
        await_spare(lab.folder, 1)

    lab.client("bob").plain("echo more >>a/file")
    assert ann.run("cat a/file c/file >b/file; cat b/file").output == "a\nmore\nc\n"


def test_a_lock_or_an_open_file_outlasts_the_time_for_sleep(lab):
    for name in "locked", "open", "idle":
        lab.volume("create", name)
    ann, bob = lab.client("ann"), lab.client("bob")
    holder = ann.start_plain("echo kept >open/file; exec 3<open/file 4>locked/file; rm open/file; flock 4; echo; read; cat <&3",
                             stdin=subprocess.PIPE)
    holder.read_line()
    ann.plain("echo >idle/file")
    eventually(lambda: is_asleep(lab, 3))
    assert not is_asleep(lab, 1, [1]) and not is_asleep(lab, 2, [1])
    bob.plain("flock -n locked/file true", status=1)
    holder.tell()
    assert holder.finish().output == "kept\n"


@pytest.mark.lab(leases=True)
def test_a_watcher_hears_of_a_change_in_a_volume_that_would_have_slept(lab):
    lab.volume("create", "watched"), lab.volume("create", "idle")
    ann = lab.client("ann")
    watcher = ann.start_plain(f"""{PYTHON} -c '
import ctypes, os
libc = ctypes.CDLL(None)
events = libc.inotify_init()
assert libc.inotify_add_watch(events, b"watched", 0x100) > 0
print(flush=True)
print(os.read(events, 4096)[16:].rstrip(bytes(1)).decode())'""")
    watcher.read_line()
    ann.plain("echo >idle/file")
    eventually(lambda: is_asleep(lab, 2))
    lab.client("bob").plain("echo >watched/news")
    assert watcher.finish(timeout=60).output == "news\n"


@pytest.mark.parametrize("fault", ["kill", "wipe"])
def test_a_server_is_no_spare_until_it_has_what_was_written_before_a_volume_slept(lab, fault):
    lab.volume("create", "chip")
    ann = lab.client("ann")
    ann.plain("echo old >chip/file")
    eventually(lambda: is_asleep(lab, 1))
    lab.server(3, fault)
    written = ann.plain("head -c 3M /dev/urandom >chip/large; cksum chip/large").output
    eventually(lambda: is_asleep(lab, 1, [1, 2]))
    lab.server(3, "start")
    await_spare(lab.folder, 1)
    for number in 1, 2:
        lab.server(number, "wipe"), lab.server(number, "start")
        await_spare(lab.folder, 1)
    assert lab.client("bob").plain("cksum chip/large; cat chip/file").output == written + "old\n"


def test_a_group_that_is_founded_again_on_one_disk_has_its_sleeping_volumes(lab):
    lab.volume("create", "chip")
    lab.client("ann").plain("echo saved >chip/file")
    eventually(lambda: is_asleep(lab, 1))
    lab.server("1,2", "wipe"), lab.server(3, "kill")
    found_again(lab)
    await_spare(lab.folder, 1)
    lab.server(3, "kill")
    assert lab.client("bob").plain("cat chip/file").output == "saved\n"


def test_a_sleeping_volume_takes_and_expires_its_snapshots(lab):
    lab.volume("create", "chip")
    ahead(f"snapshot create {lab.folder} chip brief --keep-for 5s")
    ahead(f"snapshot schedule {lab.folder} chip often --every 8s --keep 50")
    eventually(lambda: is_asleep(lab, 1))

    def exists():
        """Without waking it."""
        return lab.volumes()["/chip"]["state"] == "asleep"
    eventually(lambda: not exists()), eventually(exists), eventually(lambda: not exists()), eventually(exists)
    names = snapshots(lab, "chip")
    assert "brief" not in names and len(names) >= 2


def test_what_an_administrator_does_reaches_a_sleeping_volume(lab):
    lab.client("root", user="0:0").plain("mkdir -m 777 projects")
    lab.volume("create", "projects/chip")
    ann = lab.client("ann", user="7001:7001")
    ann.plain("echo saved >projects/chip/file")
    for words in ("snapshot create DIR / all --recursive", f"backup DIR {lab.scratch}/backup",
                  "volume rename DIR projects/chip projects/cpu"):
        eventually(lambda: is_asleep(lab, 1))
        ahead(words.replace("DIR", str(lab.folder)))
    assert ann.plain("cat projects/cpu/.snapshot/all/file").output == "saved\n"
    eventually(lambda: is_asleep(lab, 1))
    lab.client("admin", user="0:0").plain("chmod 700 projects")
    assert "Permission denied" in ann.plain("cat projects/cpu/file", status=1).errors


@pytest.mark.lab(servers=1, settings=[*DROWSY, "awake_volumes = 12"])
def test_sleeping_volumes_that_are_woken_in_turns_get_snapshots_of_one_moment(lab):
    """A writer counts in two of them, so the second may never be ahead."""
    names = [f"v{number}" for number in range(1, 19)]
    for name in names:
        lab.volume("create", name)
    eventually(lambda: all(is_asleep(lab, number) for number in range(1, 19)))
    ann = lab.client("ann")
    taking = lab.adopt(Job(f"exec {BIN}/ahead snapshot create {lab.folder} / all --recursive", "."))
    eventually(lambda: not is_asleep(lab, 18))  # the first 16 have theirs by now
    taking.process.send_signal(signal.SIGSTOP)
    writer = ann.start_plain("while :; do for v in v15 v18; do echo >>$v/count; sync $v/count; done; echo; done")
    writer.read_line()
    taking.process.send_signal(signal.SIGCONT)
    assert "19 snapshots" in taking.finish().output
    first, second = (int(ann.plain(f"cat {name}/.snapshot/all/count | wc -l").output) for name in ("v15", "v18"))
    assert first - second in (0, 1) and second > 0


@pytest.mark.lab(servers=1)
def test_a_crash_hides_no_change_to_a_sleeping_volume_that_has_its_snapshot_already(lab):
    """P78. The sequencer counts such changes only in memory. Polling the list keeps the volume awake until the command stands."""
    for number in range(1, 19):
        lab.volume("create", f"v{number}")
    ann = lab.client("ann")
    eventually(lambda: all(is_asleep(lab, number) for number in range(1, 19)))
    taking = lab.adopt(Job(f"exec {BIN}/ahead snapshot create {lab.folder} / all --recursive", "."))
    eventually(lambda: not is_asleep(lab, 15) or taking.process.poll() is not None)
    eventually(lambda: snapshots(lab, "v15"))
    taking.process.send_signal(signal.SIGSTOP)
    ann.plain("echo >v15/first; echo >v18/second")
    lab.server(1, "kill"), ann.daemon("kill"), lab.server(1, "start")
    eventually(lambda: is_asleep(lab, 15))
    taking.process.send_signal(signal.SIGCONT)
    assert "19 snapshots" in taking.finish().output
    found = lab.client("bob").plain("ls v15/.snapshot/all v18/.snapshot/all").output.split()
    assert ("first" in found) == ("second" in found)


@pytest.mark.lab(settings=["orphan_grace = '1s'", "sweep_every = '1s'"])
def test_a_deleted_volume_gives_back_its_room_and_its_threads(lab):
    lab.volume("create", "chip")
    ann = lab.client("ann")
    ann.plain("head -c 20M /dev/urandom >chip/file")
    ahead(f"volume delete {lab.folder} chip --destroy")
    eventually(lambda: is_asleep(lab, 1), 120)
    folder = lab.folder / "server-1/data/volumes/volume-1-0"
    assert sum({path.stat().st_ino: path.stat().st_blocks for path in folder.rglob("*")}.values()) * 512 < 2 << 20
    ann.plain("cat chip/file", status=1)
