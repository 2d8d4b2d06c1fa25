"""The mount when its daemon or its server goes away."""
import os
import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from harness import BIN, eventually


@pytest.mark.unsanitized  # TSan objects to the way in which libfuse cancels its threads
def test_a_killed_daemon_frees_its_callers_and_starts_again(lab):
    client = lab.client("client")
    client.plain("echo saved > f")
    writer = client.start_plain("echo started; exec cat /dev/zero > endless")
    writer.read_line()
    client.link("--cut")
    reader = subprocess.Popen(["cat", client.mount / "f"])
    client.daemon("kill")
    assert writer.finish(None).status != 0 and reader.wait() != 0
    client.link("--heal")

    # As a user would start it, and not through the lab.
    with pytest.raises(OSError):
        os.listdir(client.mount)
    daemon = subprocess.Popen([BIN / "ahead", "client", "--config", client.folder / "client.toml"])
    try:
        assert eventually(lambda: os.path.exists(client.mount / "f"))
        assert client.plain("cat f").output == "saved\n"
    finally:
        daemon.terminate()
    assert daemon.wait() == 0
    assert os.listdir(client.mount) == []


def waits_in(process):
    """Where in the kernel each of its threads is."""
    with suppress(OSError):
        return " ".join(place.read_text() for place in Path(f"/proc/{process}/task").glob("*/wchan"))
    return ""


def test_a_daemon_that_is_killed_while_it_drops_pages_for_a_lock_ends(lab):
    """The unlock of a part of a mapped file drops its pages before it asks the servers. One page is locked for a read
    that the cut link cannot serve. It lies too far in to have been fetched unasked."""
    near, far = lab.client("near"), lab.client("far")
    near.plain("truncate -s 1G f; head -c 1M /dev/urandom >> f")
    locker = far.start_plain("""exec /usr/bin/python3 -Iuc "
import fcntl, mmap, os
file = open('f', 'r+b', 0)
pages = mmap.mmap(file.fileno(), 0)
fcntl.lockf(file, fcntl.LOCK_EX, 1)
input('locked\\n')
if reader := os.fork():
    print(reader), input(), fcntl.lockf(file, fcntl.LOCK_UN, 1)
else:
    pages[-1]" """, stdin=subprocess.PIPE)
    locker.read_line(), far.link("--cut"), locker.tell()
    reader, daemon = int(locker.read_line()), far.pid
    eventually(lambda: re.search("(folio|page)_", waits_in(reader)))
    locker.tell()
    eventually(lambda: re.search("(folio|page)_", waits_in(daemon)))
    os.kill(daemon, signal.SIGKILL)
    assert locker.finish(None, timeout=60).status != 0


@pytest.mark.unsanitized  # as above
def test_a_daemon_that_is_stopped_first_sends_an_append_that_ends_with_a_page(lab):
    client, witness = lab.client("client"), lab.client("witness")
    log, daemon = os.open(client.mount / "log", os.O_RDWR | os.O_CREAT | os.O_APPEND), client.pid
    try:
        os.write(log, b"x" * 4096)
        os.kill(daemon, signal.SIGTERM)
        eventually(lambda: os.path.getsize(witness.mount / "log") == 4096)
    finally:
        with suppress(OSError):
            os.close(log)


def test_writes_outlast_a_killed_server_exactly_once(lab):
    client, stop = lab.client("client", rtt="20ms"), lab.scratch / "stop"
    job = client.start_plain(f"i=0; until [ -e {stop} ]; do echo $((++i)) >> log; echo $i; done")
    reported = ""
    for _ in range(3):
        reported += "".join(job.read_line() for _ in range(5))
        lab.server(1, "kill")
        lab.server(1, "start")
    stop.touch()
    assert reported + job.finish().output == lab.client("fresh").plain("cat log").output


def test_calls_fail_once_patience_runs_out_and_work_again_afterwards(lab):
    client = lab.client("client", settings=['patience = "2s"'])
    fd = os.open(client.mount / "f", os.O_CREAT | os.O_WRONLY)
    lab.server(1, "kill")
    os.write(fd, b"unsaved")
    for call in lambda: os.close(fd), lambda: os.stat(client.mount / "f"):
        with pytest.raises(OSError, match="Input/output"):
            call()
    lab.server(1, "start")
    eventually(lambda: os.path.exists(client.mount / "f"))
    assert client.plain("echo again > f; cat f").output == "again\n"
