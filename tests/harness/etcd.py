"""Does to a lab's etcd members, which it names by their process ids, what only their servers normally do."""
import os
import re
import select
import signal
import struct
import subprocess
from pathlib import Path

from . import eventually

# An answer begins with the cluster's id and then the member's, each as a varint.
HEADER = re.compile(rb"\x0a.\x08[\x80-\xff]*[\x00-\x7f]\x10([\x80-\xff]*[\x00-\x7f])", re.S)


def call(pid, method, request=b""):
    """A gRPC call to a member, with its own credentials. Empty if there is no answer.

    It needs a deadline: a change that the member has passed on to a leader that is dead is never answered."""
    options = dict(word.split("=", 1) for word in Path(f"/proc/{pid}/cmdline").read_text().split("\0") if "=" in word)
    return subprocess.run(["curl", "-sk", "--http2", "--noproxy", "*", "--max-time", "5", "--cert", options["--cert-file"],
                           "--key", options["--key-file"], "-H", "content-type: application/grpc", "-H", "te: trailers",
                           "--data-binary", "@-", f"{options['--advertise-client-urls']}/etcdserverpb.{method}"],
                          input=struct.pack(">BI", 0, len(request)) + request, capture_output=True).stdout[5:]


def member_id(pid):
    return eventually(lambda: HEADER.match(call(pid, "Maintenance/Status")))[1]


def remove_member(member, through):
    """The first half of a server's removal."""
    def is_removed():
        call(through, "Cluster/MemberRemove", b"\x08" + member)
        listed = call(through, "Cluster/MemberList")
        return listed and member not in listed

    eventually(is_removed)


def remove_idle_member(pid, server, through):
    """The same for a server that is up. A real removal has it stop using its member first, and a pause stands in for that."""
    member, ending = member_id(pid), os.pidfd_open(pid)
    os.kill(server, signal.SIGSTOP)
    try:
        remove_member(member, through)
        eventually(lambda: select.select([ending], [], [], 0)[0])
    finally:
        os.close(ending)
        os.kill(server, signal.SIGCONT)
