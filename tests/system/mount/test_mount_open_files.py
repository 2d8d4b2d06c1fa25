"""Files that stay open or mapped on the mount while they change."""
import contextlib
import ctypes
import fcntl
import mmap
import os
import resource
import subprocess
import time

import pytest
from harness import BIN, ahead, eventually
from harness.lab import KERNEL
from harness.rigs import rights as rights_rig
from harness.rigs.callers import ends, python
from harness.rigs.mount import while_away, within
from harness.rigs.program import ASK, ask, program
from harness.rigs.rights import UNLISTED_OR_NOT
from harness.rigs.spool import start_writer

root = rights_rig.root
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="gives files away")

LIBC = ctypes.CDLL(None, use_errno=True)


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize(
    "way",
    [
        pytest.param("os.open('file', os.O_WRONLY | os.O_TRUNC)", id="O_TRUNC"),
        pytest.param("os.truncate('file', 0)", id="control"),
    ],
)
def test_earlier_stores_to_a_mapping_do_not_come_back_after_o_trunc(lab, way):
    """An old process has stored to its mapping, and ends while its successor on the same machine opens the file with O_TRUNC.
    The file is empty afterwards, whichever of the two comes first."""
    near, far = lab.client("near"), lab.client("far", rtt="600ms")
    near.plain("truncate -s 8192 file")
    old = far.start_plain(python(lab, """
        view = mmap.mmap(os.open("file", os.O_RDWR), 0)
        time.sleep(2); view[4096:4099] = b"old"
        print(); input(); os._exit(0)"""), stdin=subprocess.PIPE)
    new = far.start_plain(python(lab, f"print(); input(); {way}"), stdin=subprocess.PIPE)
    old.read_line(), new.read_line()
    new.tell(), time.sleep(0.3), old.tell()
    old.finish(), new.finish()
    assert (near.mount / "file").read_bytes().strip(b"\0") == b""


@needs_root
@pytest.mark.parametrize("start", ["start_plain", "start"])
@UNLISTED_OR_NOT
def test_a_hard_link_elsewhere_shuts_nobody_out_of_an_open_file(lab, root, mode, start):
    """A user has files open in a folder of mode 0711, and their owner links them into a private folder, as `cp -al` does. No
    name has changed, so they stay usable, and so does their copy in a snapshot."""
    root.plain(f"umask 0; mkdir -m {mode} tools; mkdir -m 700 copy; head -c 30M /dev/urandom >tools/big; echo one >tools/log")
    ahead(f"snapshot create {lab.folder} / then")
    bob = getattr(lab.client("bob", user="1002:1002"), start)(ASK, stdin=subprocess.PIPE)
    big, log = ask(bob, 'os.open("tools/big", 0)'), ask(bob, 'os.open("tools/log", os.O_WRONLY | os.O_APPEND)')
    root.plain("cp -al tools copy")
    calls = (f"len(os.pread({big}, 100, 25_000_000))", f'os.write({log}, b"two")', f"os.close({log})",
             '" ".join(open("tools/log").read().split())', 'open(".snapshot/then/tools/log").read().strip()')
    assert [ask(bob, call) for call in calls] == ["100", "3", "None", "one two", "one"]


@needs_root
@pytest.mark.parametrize("start", ["start_plain", "start"])
@pytest.mark.parametrize("copying", ["cp -al", "cp -a"], ids=["linked", "control"])
def test_a_removed_file_stays_usable_though_a_private_folder_has_a_link_to_it(lab, root, copying, start):
    """Root keeps a copy of a user's folder, made of hard links, in a folder of mode 0700. The user removes their own files
    while they have them open. Those stay usable, and so does their copy in a snapshot."""
    root.plain(
        f"""umask 022; mkdir work; mkdir -m 700 kept; head -c 30M /dev/urandom >work/big; echo one >work/log; chown -R 1001 work
                   {copying} work kept"""
    )
    ahead(f"snapshot create {lab.folder} / then")
    ann = getattr(lab.client("ann", user="1001:1001"), start)(ASK, stdin=subprocess.PIPE)
    big, log = ask(ann, 'os.open("work/big", 0)'), ask(ann, 'os.open("work/log", os.O_WRONLY | os.O_APPEND)')
    assert ask(ann, 'os.unlink("work/big") or os.unlink("work/log")') == "None"
    calls = (f"len(os.pread({big}, 100, 25_000_000))", f'os.write({log}, b"two")', f"os.close({log})",
             'open(".snapshot/then/work/log").read().strip()')
    assert [ask(ann, call) for call in calls] == ["100", "3", "None", "one"]


@pytest.mark.parametrize("access", [pytest.param(os.O_RDONLY, id="read"), pytest.param(os.O_WRONLY, id="control")])
def test_an_open_that_gives_etxtbsy_truncates_nothing(lab, access):
    """As on a local disk, open(O_RDONLY | O_TRUNC) of a running program gives ETXTBSY and leaves it whole."""
    mine, colleague = lab.client("mine"), lab.client("colleague")
    mine.plain("cp /bin/sleep tool")
    tool = mine.start_plain("exec ./tool 100")
    eventually(lambda: os.readlink(f"/proc/{tool.process.pid}/exe").endswith("tool"))
    with pytest.raises(OSError, match="Text file busy"):
        os.open(mine.mount / "tool", access | os.O_TRUNC)
    colleague.plain("cmp /bin/sleep tool")


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("mode", [pytest.param(os.O_RDWR, id="O_RDWR"), pytest.param(os.O_RDONLY, id="control")])
def test_a_descriptor_that_reads_and_writes_sees_a_change_made_while_the_servers_were_away(lab, mode):
    """A file in use is checked once a second, also if its reads pass by the page cache."""
    office, centre = lab.client("office", rtt="10ms"), lab.client("centre")
    centre.plain("mkdir running; printf wait >running/status")
    file = os.open(office.mount / "running/status", mode)
    try:
        assert os.pread(file, 9, 0) == b"wait"
        time.sleep(2), while_away(lab, office, "printf done 1<>running/status", centre)
        assert within(20, lambda: os.pread(file, 9, 0) == b"done")
    finally:
        os.close(file)


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("how", ["moved", "server restarted", "control"])
def test_a_mapping_that_stays_open_shows_a_colleagues_change(lab, how):
    """P45, and mount.md: "`sendfile` and mappings show them up to a second later".

    A reader maps a file. A colleague changes it while the reader's client is reconnecting, or after moving it to a folder that
    this client has never looked at. The mapping then shows the old bytes for ever, though the link is sound.

    refresh_idle_readers compares the kernel's pages only with the cache, which only the change stream refreshes. That is a mere
    hint, and after a gap nobody asks for the open files again. keep_fresh runs only for read and fstat."""
    office, centre = lab.client("office", rtt="10ms"), lab.client("centre")
    centre.plain("mkdir running; printf wait >running/status")
    with open(office.mount / "running/status", "rb", 0) as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as view:
        assert view[:] == b"wait"
        time.sleep(2)
        if how == "server restarted":
            while_away(lab, office, "printf done 1<>running/status", centre)
        elif how == "moved":
            centre.plain("mkdir -p old/runs; sleep 1; mv running/status old/runs; sleep 1; printf done 1<>old/runs/status")
        else:
            centre.plain("printf done 1<>running/status")
        assert within(20, lambda: view[:] == b"done")


@pytest.mark.parametrize("look", ["ioctl", "file_getattr", "control"])
def test_an_open_shows_a_colleagues_save_after_a_look_at_the_files_flags(lab, look):
    """P38: an open file is at least as new as its `open`.

    A colleague rewrites a file in place and gives it its old time, as a reproducible build or `cp -p` may. The size stays. Here
    somebody asks for the file's flags, with a descriptor from before or by its path. A later `open` then reads the old bytes.

    For FS_IOC_GETFLAGS and file_getattr(2) the kernel sends an OPEN and a RELEASE of its own (fuse_priv_ioctl_prepare), and
    drops no pages, whatever the reply says. Handles::close() takes that RELEASE as proof that the old pages have gone."""
    if look == "file_getattr" and KERNEL < (6, 17):
        pytest.skip("this kernel has no file_getattr")
    mine, colleague = lab.client("mine"), lab.client("colleague")
    colleague.plain("echo version 1 >file; touch -d @1000000000 file")
    path = mine.mount / "file"
    with open(path) as file:
        assert file.read() == "version 1\n"
        if look == "file_getattr":
            file.close()
        colleague.plain("echo version 2 >file; touch -d @1000000000 file")
        time.sleep(0.05)
        if look == "ioctl":
            with contextlib.suppress(OSError):
                fcntl.ioctl(file, 0x80086601, bytes(8))  # FS_IOC_GETFLAGS
        if look == "file_getattr":
            LIBC.syscall(468, -100, bytes(path), ctypes.create_string_buffer(24), 24, 0)
    time.sleep(3)
    assert path.read_text() == "version 2\n"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("first", [pytest.param("os.fsync(file)", id="behind an fsync"), pytest.param("pass", id="control")])
def test_a_writer_can_be_killed_in_an_outage_while_another_syncs_the_file(lab, first):
    """P46: in an outage a fatal signal ends the wait. limits.md excepts only exiting processes and mappers.

    Two programs share a log. One waits in fsync, and the other's write then outlasts SIGKILL until the link is back or
    `patience` is over.

    The kernel holds the file's lock while the FSYNC is unanswered, and a write takes that lock without looking at signals."""
    far = lab.client("far")
    syncer, writer = (start_writer(lab, far, "os.O_APPEND") for _ in range(2))
    far.link("--cut")
    syncer.tell(f"os.write(file, b'1'); {first}\n"), time.sleep(1)
    writer.tell("os.write(file, b'2')\n"), time.sleep(4)
    writer.kill()
    has_ended = ends(writer, 20)
    far.link("--heal")
    assert has_ended


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("files, command", [
    pytest.param(600, "md5sum large", id="read"), pytest.param(600, "flock large true", id="lock"),
    pytest.param(600, f"{BIN}/ahead run -- true", id="job"), pytest.param(600, f"{BIN}/ahead status .", id="status"),
    pytest.param(300, f"md5sum large; flock large true; {BIN}/ahead run -- true; {BIN}/ahead status .", id="control")])
def test_files_that_are_open_for_writing_do_not_use_up_the_daemons_descriptors(lab, files, command):
    """P16, P37: no call fails without a documented reason; a stalled job says why, and `ahead status` answers.

    Two programs each keep 600 written files open on the mount, well within the limit of 1,024 that they and the daemon have.
    Then every read that needs a new file of the cache gives ENOSPC on an empty disk, every lock gives ENOLCK, and `ahead run`
    and `ahead status` hang without a word, until those files are closed. On a shared host all users have the one daemon.

    Each handle keeps a descriptor of /proc/PID/syscall from its first write until it is closed (Handle::last_caller, in
    call_of_write() of client/fuse/ops/files.cc). Unlike the page keeper's, these have no bound, and are in the daemon's main
    table."""
    lab.client("colleague").plain("head -c 3000000 /dev/urandom >large")
    me = lab.client("me", settings=['cache_size = "64MiB"'])
    resource.prlimit(me.pid, resource.RLIMIT_NOFILE, (1024, 1024))
    writer = program(lab, f"""
        import os, sys
        for i in range({files}):
            os.write(os.open(f"log.{{os.getpid()}}.{{i}}", os.O_WRONLY | os.O_CREAT), b"x")
        print("ready"), sys.stdin.readline()
        """)
    for job in [me.start_plain(f"ulimit -n 1024; exec {writer}", stdin=subprocess.PIPE) for _ in range(2)]:
        assert job.read_line() == "ready\n"
    lab.client("another").plain("head -c 3000000 /dev/urandom >large")
    me.plain(command, timeout=20)


@pytest.mark.lab(leases=False, settings=['orphan_grace = "3s"'])
def test_a_removed_name_leads_to_a_privately_linked_file_only_while_that_is_kept_open(lab, root):
    number = root.plain("umask 0; mkdir -m 700 kept; echo one >log; ln log kept; stat -c %i log").output.strip()
    bob = lab.client("bob", user="1002:1002")
    writer = bob.start_plain("exec 3>>log; echo; read; dd status=none >&3 <<<two", stdin=subprocess.PIPE)
    writer.read_line()
    witness = root.plain("touch witness; stat -c %i witness; rm log witness").output.strip()
    eventually(lambda: root.plain(f"stat .ahead-inodes/{witness}", status=None).status != 0)
    writer.tell(), writer.finish()
    assert root.plain("cat kept/log").output == "one\ntwo\n"
    eventually(lambda: bob.plain(f"stat .ahead-inodes/{number}", status=None).status != 0)


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("hiding", ["mv hall/file hall/secret", "mv hall/file kept/moved", "chmod 700 hall"])
def test_a_file_with_hard_links_can_still_be_hidden(lab, root, hiding):
    root.plain("umask 022; mkdir -m 711 hall other; mkdir -m 700 kept; echo text >hall/file")
    bob = lab.client("bob", user="1002:1002")
    by_number = "cat .ahead-inodes/" + bob.plain("stat -c %i hall/file").output
    bob.daemon("pause"), root.plain(f"ln hall/file kept; ln hall/file other; {hiding}"), bob.daemon("resume")
    assert "Stale" in bob.plain(by_number, status=1).errors
