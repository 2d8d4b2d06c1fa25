"""What becomes of a server whose etcd member is removed, which is the first half of the server's own removal."""
import os
import re
import shutil
import signal
import struct
import subprocess
from pathlib import Path

import pytest
from cluster_rig import ahead, await_spare, fresh_client, members, state
from harness import eventually

pytestmark = pytest.mark.lab(servers=3, settings=["threads = 2"])


def start_with_a_member_that_panics_at_its_end(lab, number):
    """etcd 3.4 does so only if a request is under way just as it is removed. Returns what reads the server's log."""
    lab.server(number, "stop")
    program = lab.scratch / "etcd"
    program.write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec {shutil.which("etcd")} "$@"\n'
                       f'setpriv --pdeathsig KILL {shutil.which("etcd")} "$@"\necho "panic: staged" >&2\nexit 2\n')
    program.chmod(0o755)
    with open(lab.folder / f"server-{number}/server.toml", "a") as config:
        config.write(f"cluster.etcd_program = '{program}'\n")
    lab.server(number, "start")
    await_spare(lab.folder, 1)
    return lambda: lab.logs()[f"server-{number}"]


def test_a_crash_of_a_removed_member_is_reported_as_its_removal(lab):
    log = start_with_a_member_that_panics_at_its_end(lab, 3)
    ahead("cluster", "remove", lab.folder, 3)
    eventually(lambda: "has been removed" in log())
    assert "panic" not in log() and "joins as a new member" not in log()


def test_any_other_crash_of_a_member_is_shown(lab):
    log = start_with_a_member_that_panics_at_its_end(lab, 3)
    [script] = members(lab, 3)
    os.kill(int(subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(script)])), signal.SIGKILL)
    eventually(lambda: "panic: staged" in log())
    await_spare(lab.folder, 1)


def call_etcd(lab, number, method, request=b""):
    """A gRPC call to that server's member, with the member's own credentials."""
    [member] = members(lab, number)
    options = dict(word.split("=", 1) for word in Path(f"/proc/{member}/cmdline").read_text().split("\0") if "=" in word)
    return subprocess.run(["curl", "-sk", "--http2", "--noproxy", "*", "--cert", options["--cert-file"],
                           "--key", options["--key-file"], "-H", "content-type: application/grpc", "-H", "te: trailers",
                           "--data-binary", "@-", f"{options['--advertise-client-urls']}/etcdserverpb.{method}"],
                          input=struct.pack(">BI", 0, len(request)) + request, capture_output=True).stdout[5:]


def test_a_removal_that_was_broken_off_halfway_is_finished_and_not_undone(lab):
    await_spare(lab.folder, 1)
    # An answer begins with the cluster's id and then the member's, each as a varint.
    header = re.compile(rb"\x0a.\x08[\x80-\xff]*[\x00-\x7f]\x10([\x80-\xff]*[\x00-\x7f])", re.S)
    member = eventually(lambda: header.match(call_etcd(lab, 3, "Maintenance/Status")))[1]

    def is_removed():
        call_etcd(lab, 1, "Cluster/MemberRemove", b"\x08" + member)
        listed = call_etcd(lab, 1, "Cluster/MemberList")
        return listed and member not in listed

    eventually(is_removed)
    eventually(lambda: "has been removed" in lab.logs()["server-3"])
    assert "joins as a new member" not in lab.logs()["server-3"]
    eventually(lambda: state(lab.folder, 3) == "")
    await_spare(lab.folder, 0)
    fresh_client(lab).plain("echo still > here")
