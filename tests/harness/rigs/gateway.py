"""Uses a gateway's mount as the kernel's NFS server does."""
import subprocess
import textwrap

import pytest
from harness import PYTHON

ALICE, BOB = 4201, 4202
SERVER = f"""import ctypes, errno, fcntl, os, sys
libc, ALICE, BOB = ctypes.CDLL(None, use_errno=True), {ALICE}, {BOB}
root = os.open(".", os.O_RDONLY)
def become(uid): libc.setfsgid(uid), libc.setfsuid(uid)
def handle_of(path):
    handle = ctypes.create_string_buffer(b"\\x0c", 20)
    assert libc.name_to_handle_at(root, path.encode(), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    return handle.raw.hex()
def path_of(handle, uid):
    become(0)  # who is nobody on the share
    found = libc.open_by_handle_at(root, bytes.fromhex(handle), os.O_PATH)
    if found < 0: raise OSError(ctypes.get_errno(), "")
    become(uid)
    return f"/proc/self/fd/{{found}}"
def outcome(call):
    try: return call()
    except OSError as error: return errno.errorcode[error.errno]
def lock(file, kind=fcntl.LOCK_EX, *part): return outcome(lambda: fcntl.lockf(file, kind | fcntl.LOCK_NB, *part) or "locked")
def spliced(file, size, offset):  # as the NFS server reads
    out, into = os.pipe()
    os.fstat(file)
    return os.read(out, os.sendfile(into, file, offset, size))
become(ALICE)
"""


def start_serving(gateway, source):
    source = SERVER + textwrap.dedent(source)
    return gateway.start_plain(f'exec {PYTHON} -Iuc "$SOURCE"', env={"SOURCE": source}, stdin=subprocess.PIPE)


def serve(gateway, source):
    return start_serving(gateway, source).finish().output.split()


@pytest.fixture
def centre(lab):
    client = lab.client("centre", user="0:0")
    client.plain("chmod 777 .")
    return client


@pytest.fixture
def gateway(lab, centre):
    return lab.shared_host("gateway", policy="host;local-users;gateway")
