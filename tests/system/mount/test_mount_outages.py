"""In an outage a signal ends a call on the mount, and what the call leaves behind does no harm."""
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import BIN, eventually
from harness.rigs.callers import ends, python

pytestmark = pytest.mark.lab(leases=True)  # as by default

CHANGES = {"truncate": "os.ftruncate(file, 0)",
           "locked-truncate": "os.ftruncate(locked, 0)",
           "chmod": "os.fchmod(file, 0o600)"}


def start_change(lab, client, change):
    """Its call is made when it is told."""
    client.plain("echo old | tee file >locked; chmod 644 file")
    caller = client.start_plain(python(lab, f"""
        signal.signal(signal.SIGHUP, lambda *_: None)
        file, locked = os.open("file", os.O_WRONLY), os.open("locked", os.O_WRONLY)
        fcntl.flock(locked, fcntl.LOCK_EX)
        print(); input()
        try: {change}; print("made")
        except OSError as error: print(error.strerror)
        input()"""), stdin=subprocess.PIPE)
    caller.read_line()
    return caller


@pytest.mark.parametrize("change", ["truncate", "locked-truncate", "chmod"])
def test_a_caller_can_be_killed_with_its_change_on_the_way_which_is_then_never_made(lab, change):
    near, far = lab.client("near"), lab.client("far")
    caller = start_change(lab, far, CHANGES[change])
    far.link("--cut")
    caller.tell()
    time.sleep(0.5)
    caller.process.kill()
    has_ended = ends(caller, 25)
    far.link("--heal")
    assert has_ended
    far.plain("touch healed; flock locked sleep 1")
    assert near.plain("cat file locked; stat -c %a file").output == "old\nold\n644\n"


@pytest.mark.parametrize("restarts", [False, True], ids=["same-sequencer", "next-sequencer"])
def test_a_killed_callers_change_is_never_made_though_the_servers_clock_is_set_back(lab, restarts):
    skew = lab.scratch / "skew"
    (lab.folder / "server-1/environment").write_text(f"LD_PRELOAD={BIN}/ahead-skewed-clock.so\nAHEAD_SKEW_LINK={skew}\n")
    lab.server(1, "kill"), lab.server(1, "start")
    near, far = lab.client("near"), lab.client("far")
    caller = start_change(lab, far, CHANGES["truncate"])
    far.link("--cut")
    caller.tell()
    time.sleep(0.5)
    caller.process.kill()
    caller.finish(-signal.SIGKILL, timeout=30)
    os.symlink("-300", skew)
    if restarts:
        lab.server(1, "kill"), lab.server(1, "start")
    far.link("--heal")
    far.plain("touch healed; flock locked sleep 1")
    assert near.plain("cat file").output == "old\n"


def test_a_handled_signal_ends_the_wait_for_a_change_with_eio(lab):
    """EINTR would say that it has not been made."""
    near, far = lab.client("near"), lab.client("far")
    caller = start_change(lab, far, CHANGES["truncate"])
    far.link("--cut-down")
    caller.tell()
    eventually(lambda: os.path.getsize(near.mount / "file") == 0)
    caller.process.send_signal(signal.SIGHUP)
    assert caller.read_line() == "Input/output error\n"
    far.link("--heal")


@pytest.mark.parametrize("cut", ["--cut", "--cut-down"])
def test_a_change_that_outlasts_its_expiry_is_made_once(lab, cut):
    client = lab.client("client")
    maker = client.start_plain("echo; read; for name in $(seq 20); do mkdir $name; done; ls | wc -l", stdin=subprocess.PIPE)
    truncater = start_change(lab, client, CHANGES["locked-truncate"])
    maker.read_line()
    client.link("--rtt", "20ms")
    maker.tell()
    client.link(cut)
    truncater.tell()
    time.sleep(4)
    client.link("--heal")
    assert (truncater.read_line(), maker.finish().output) == ("made\n", "22\n")
    assert client.plain("cat locked").output == ""


@pytest.mark.lab(leases=False, servers=2, groups=2)  # the renewal of a lease would be waiting for it all along
def test_a_writer_can_be_killed_when_its_volume_has_been_down_for_a_while(lab):
    client = lab.client("client")
    lab.volume("create", "volume", group=2)
    writer = client.start_plain(python(lab, """
        file = os.open("volume/file", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(file, b"saved"), os.fsync(file)
        print(); input()
        os.write(file, b"unsaved")
        print(); input()"""), stdin=subprocess.PIPE)
    writer.read_line()
    lab.server(2, "pause")
    eventually(lambda: "no answer" in lab.logs()["client"])
    time.sleep(4)
    writer.tell(), writer.read_line()
    writer.process.kill()
    has_ended = ends(writer, 25)
    lab.server(2, "resume")
    assert has_ended


def start_writer_in_a_cut(lab, client, write):
    writer = client.start_plain(python(lab, f"""
        file = os.open("file", os.O_RDWR | os.O_CREAT)
        os.ftruncate(file, 4096)
        pages = mmap.mmap(file, 4096)
        pages[0], print(), input()
        {write}
        print(); input()
        os._exit(0)"""), stdin=subprocess.PIPE)
    writer.read_line()
    client.link("--cut")
    writer.tell(), writer.read_line()
    return writer


@pytest.mark.parametrize("ending", [signal.SIGALRM, signal.SIGUSR1, signal.SIGTERM], ids=lambda ending: ending.name)
def test_a_process_that_a_signal_ends_does_not_wait_for_its_writes(lab, ending):
    client = lab.client("client")
    writer = start_writer_in_a_cut(lab, client, "os.write(file, b'unsaved')")
    writer.process.send_signal(ending)
    has_ended = ends(writer, 25)
    client.link("--heal")
    assert has_ended
    assert client.plain("sync file; head -c 7 file").output == "unsaved"


def test_a_process_can_be_killed_with_stores_to_a_mapping(lab):
    client = lab.client("client")
    writer = start_writer_in_a_cut(lab, client, "pages[0] = 1")
    writer.process.kill()
    has_ended = ends(writer, 8)
    client.link("--heal")
    assert has_ended
    assert client.run("head -c 1 file").output == "\1"


def test_a_process_that_is_already_exiting_ends_with_its_own_status_once_its_writes_are_saved(lab):
    """The kernel discards a signal for such a process, on any file system."""
    near, far = lab.client("near"), lab.client("far")
    writer = start_writer_in_a_cut(lab, far, "os.write(file, b'unsaved')")
    writer.tell()
    eventually(lambda: "VmSize" not in Path(f"/proc/{writer.process.pid}/status").read_text())
    writer.process.kill()
    has_ended = ends(writer, 3)
    far.link("--heal")
    assert not has_ended
    writer.finish(0)
    assert near.plain("head -c 7 file").output == "unsaved"


def test_the_stores_of_a_process_killed_in_a_cut_do_not_land_over_a_colleagues_save(lab):
    near, far = lab.client("near"), lab.client("far")
    writer = start_writer_in_a_cut(lab, far, "pages[0] = 1")
    writer.process.kill()
    has_ended = ends(writer, 25)
    near.plain("echo new >file")
    far.link("--heal")
    assert has_ended
    assert far.plain("sync file; cat file").output == "new\n"


@pytest.mark.parametrize("flags", ["os.O_RDWR | os.O_SYNC, 0", "os.O_WRONLY | os.O_SYNC, 0", "os.O_RDWR, os.RWF_DSYNC"],
                         ids=["paged", "direct", "one-call"])
def test_a_synchronous_append_that_is_interrupted_is_made_once(lab, flags):
    """Python, like most, writes again after EINTR."""
    near, far = lab.client("near"), lab.client("far")
    logger = far.start_plain(python(lab, f"""
        signal.signal(signal.SIGHUP, lambda *_: None)
        opened, written = {flags}
        log = os.open("log", opened | os.O_CREAT | os.O_APPEND)
        print(); input()
        os.pwritev(log, [b"record\\n"], -1, written)
        os.close(log)"""), stdin=subprocess.PIPE)
    logger.read_line()
    far.link("--cut")
    logger.tell()
    time.sleep(3)
    logger.process.send_signal(signal.SIGHUP)
    time.sleep(1)
    far.link("--heal")
    logger.finish()
    assert near.plain("cat log").output == "record\n"


def kill_a_writer_in_a_cut(lab, client):
    writer = client.start_plain(python(lab, """
        file = os.open("file", os.O_WRONLY | os.O_CREAT)
        print(); input()
        for _ in range(8): os.write(file, os.urandom(1 << 20))
        print(); input()"""), stdin=subprocess.PIPE)
    writer.read_line()
    client.link("--cut")
    writer.tell(), writer.read_line()
    writer.process.kill()
    writer.finish(-signal.SIGKILL, timeout=30)


@pytest.mark.parametrize("begins", ["before", "afterwards"])
def test_the_writes_of_a_process_killed_in_a_cut_do_not_land_over_a_later_jobs(lab, begins):
    near, far = lab.client("near"), lab.client("far", mbit=20)
    script = "echo; read; echo new | dd of=file conv=fsync status=none"
    if begins == "before":
        job = far.start(script, stdin=subprocess.PIPE)
        job.read_line()
    kill_a_writer_in_a_cut(lab, far)
    far.link("--heal")
    if begins == "afterwards":
        job = far.start(script, stdin=subprocess.PIPE)
    job.tell(), job.finish()
    far.plain("sync file")
    assert near.plain("stat -c %s file; head -c 4 file | od -An -c").output.split() == ["4", "n", "e", "w", "\\n"]


def test_the_writes_of_a_process_killed_in_a_cut_do_not_land_over_a_colleagues(lab):
    """Nobody locks the file. The colleague saves it after the writer has ended, and before the link is back."""
    near, far = lab.client("near"), lab.client("far")
    kill_a_writer_in_a_cut(lab, far)
    near.plain("echo new | dd of=file conv=fsync status=none")
    far.link("--heal")
    far.plain("sync file")
    assert near.plain("stat -c %s file").output == "4\n"


def test_a_living_writer_loses_nothing_beside_one_that_is_killed(lab):
    """Both have written in the cut, and a colleague then changes the file. Only the dead one's overwriting is dropped."""
    near, far = lab.client("near"), lab.client("far")
    near.plain("printf 000000 >file")
    program = """
        file = os.open("file", os.O_WRONLY)
        print(); input()
        for offset in {}: os.pwrite(file, b"{}", offset)
        print(); input()
        os.close(file)"""
    dead, living = (far.start_plain(python(lab, program.format(*case)), stdin=subprocess.PIPE) for case in [((0, 2), "d"), ((3, 5), "l")])
    dead.read_line(), living.read_line()
    far.link("--cut")
    for writer in dead, living:
        writer.tell(), writer.read_line()
    dead.process.kill()
    dead.finish(-signal.SIGKILL, timeout=30)
    near.plain("printf ccc | dd of=file conv=notrunc,fsync status=none")
    far.link("--heal")
    living.tell(), living.finish()
    assert near.plain("cat file").output == "cccl0l"


def test_the_writes_of_a_process_killed_in_a_cut_are_saved_if_nobody_else_has_changed_the_file(lab):
    """Even by another sequencer."""
    near, far = lab.client("near"), lab.client("far")
    kill_a_writer_in_a_cut(lab, far)
    lab.server("all", "kill"), lab.server("all", "start")
    far.link("--heal")
    far.plain("sync file")
    assert near.plain("stat -c %s file").output == f"{8 << 20}\n"


def test_writers_of_one_file_lose_nothing_on_links_so_slow_that_their_writes_expire(lab):
    clients = [lab.client(name, mbit=8) for name in ("left", "right")]
    content = os.urandom(8 << 20)
    (lab.scratch / "content").write_bytes(content)
    clients[0].plain("touch file")
    writers = [client.start_plain(f"dd if={lab.scratch}/content of=file bs=64k count=64 skip={first} seek={first} conv=notrunc status=none")
               for client, first in zip(clients, (0, 64))]
    [writer.finish(timeout=100) for writer in writers]
    assert (lab.client("reader").mount / "file").read_bytes() == content
