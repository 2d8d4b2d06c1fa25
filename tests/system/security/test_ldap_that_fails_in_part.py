"""An LDAP server that answers for users, but not for their groups."""
import contextlib
import select
import socket
import socketserver
import threading
import time

import pytest
from harness import eventually
from harness.rigs import rights as rights_rig
from harness.rigs.ldap import ALICE, PROJECT, Directory, reads

root = rights_rig.root


@contextlib.contextmanager
def dropping(directory, word):
    """Puts a proxy before slapd, which hangs up at each search that has this word. Yields a list of those."""
    directory.slapd.kill(), directory.slapd.finish(None)
    (directory.folder / "socket").unlink()
    directory.uri += "2"
    directory.start()
    dropped = []

    def relay(client, *_):
        with socket.socket(socket.AF_UNIX) as slapd, contextlib.suppress(OSError):
            slapd.connect(str(directory.folder / "socket2"))
            while data := (source := select.select([client, slapd], [], [])[0][0]).recv(65536):
                if source is client and word in data:
                    return dropped.append(data)
                (slapd if source is client else client).sendall(data)

    with socketserver.ThreadingUnixStreamServer(str(directory.folder / "socket"), relay) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield dropped
        finally:
            proxy.shutdown()


@pytest.mark.lab(settings=['directory_refresh = "400ms"'])
@pytest.mark.parametrize("word", [b"memberUid", b"objectClass"], ids=["only_groups", "control"])
def test_nobody_gains_access_while_searches_for_groups_fail(lab, root, word):
    """P91, P120. In the control every search fails."""
    root.plain(f"umask 022; echo secret >file; setfacl -m g:{PROJECT - 1}:- file")
    directory = Directory(lab)
    alice = lab.client("alice", user=f"{ALICE}:{ALICE}+directory")
    assert not reads(alice, "file")
    reader = alice.start_plain(f"until cat file >{lab.scratch}/read; do sleep 0.1; done")
    with dropping(directory, word) as dropped:
        eventually(lambda: dropped)
        deadline = time.monotonic() + 15
        eventually(lambda: reader.process.poll() is not None or time.monotonic() > deadline)
        assert (lab.scratch / "read").read_text() == ""
