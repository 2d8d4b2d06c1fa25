"""Unpacks and checks what earlier releases left behind: see tests/system/releases/README.md."""
import contextlib
import os
import re
import shlex
from pathlib import Path

import harness.lab
import pytest
from harness import BIN, ROOT, Job, ahead, eventually, local
from harness.rigs.install import LOOPBACK_UP


def unpack(lab, archive="0.2-cluster"):
    """Returns what DESCRIBE should print in the volume /chip."""
    local(f"tar -xf {RELEASES}/{archive}.tar.xz --no-same-owner; mkdir model; cd model; sh {RELEASES}/fill.sh", lab.scratch)
    return local(DESCRIBE, lab.scratch / "model").output


def revive(lab, **mounts):
    """Starts the servers that were unpacked, and mounts the share for each user. Returns a function that runs a script there.

    The servers' addresses are in etcd's files and in their certificates, so they get a network of their own."""
    world = lab.adopt(Job(f"python3 -c {shlex.quote(LOOPBACK_UP)}; echo; exec sleep 600", "/", ["unshare", "--net", "--mount"]))
    world.read_line()

    def start(script):
        enter = ["nsenter", "--target", str(world.process.pid), "--mount", "--net"]
        return lab.adopt(Job(f"cd {lab.scratch}; {script}", "/", enter, env={"PATH": f"{BIN}:{os.environ['PATH']}"}))

    def run(script, status=0):
        return start(script).finish(status).output

    for number in 1, 2, 3:  # their disks are copies
        home = f"site/server-{number}"
        start(f"touch {home}/data/vouch; exec ahead server --config {home}/server.toml 2> >(tee {home}/log >&2)")
    eventually(lambda: re.search("at version (9|[0-9]{2}).*1 more may fail", run("ahead cluster status site", None), re.S))
    for user, folder in mounts.items():
        start(f"""mkdir {folder}; sed -i "s|~/share|$PWD/{folder}|; s|~/.cache/ahead|$PWD/cache-{user}|" {user}/client.toml
                  exec ahead client --config {user}/client.toml""")
        eventually(lambda: "is a mountpoint" in run(f"mountpoint {folder}", None))
    return run


def check_has_everything(run, filled):
    for top in "chip", "chip/.snapshot/monday":
        assert run(f"cd share/{top}; {DESCRIBE}") == filled
    assert run("cd share; cat {chip,board}/{,.snapshot/monday/}note board/late") == "after\nbefore\n" * 2 + "late\n"
    run("seq 20000 | cmp - share/chip/late")
    assert "10.0 MiB" in run("ahead quota list site board") and "monday" in run("ahead snapshot list site /")

    def is_greeted():  # during an election no server is the sequencer
        report = run("ahead doctor --config ann/client.toml", None)
        assert not re.search("^FAULT +(server|credentials)", report, re.M), report
        return "it is the sequencer" in report
    eventually(is_greeted)
    assert "it is the sequencer" not in run("ahead doctor --config eve/client.toml", None)

    run("cd share/chip; ahead run -- sh -c 'echo more >>note; mv project moved'")
    assert run("cd share/chip; cat note moved/private") == "after\nmore\nplan\n"
    run("ahead volume create site tools; ahead backup tape usb/tuesday --since usb/monday")
    run("ahead verify-backup usb/tuesday; ahead fsck site")


LISTS = "cd lists; getfacl --omit-header --numeric $(find . | sort)"


def unpack_with_lists(lab, archive):
    """Returns what DESCRIBE and LISTS should print in the volume /chip."""
    filled = unpack(lab, archive)
    return filled, local(f"sh {RELEASES}/lists.sh; {LISTS}", lab.scratch / "model").output


def check_enforces_lists(run, lists):
    for top in "chip", "chip/.snapshot/monday":
        assert run(f"cd share/{top}; {LISTS}") == lists
        assert run(f"cd bobs/{top}/lists; cat granted team/inherited") == "granted\ninherited\n"
        assert "Permission denied" in run(f"cat bobs/{top}/lists/denied 2>&1", 1)
    assert "Permission denied" in run("cat bobs/board/late 2>&1", 1)  # this list was only in the log
    assert run("echo new >share/chip/lists/team/new; cat bobs/chip/lists/team/new") == "new\n"


def restore_with_lists(lab, archive):
    """Restores the chain of backups and checks the share. Returns a client."""
    filled, lists = unpack_with_lists(lab, archive)
    ahead(f"restore {lab.folder} usb/monday", lab.scratch)
    ann = lab.client("ann", user="1001:1001")
    assert ann.plain(DESCRIBE, cwd="chip").output == filled
    assert ann.plain(LISTS, cwd="chip").output == lists
    assert ann.plain("cat chip/note board/note").output == "after\n" * 2
    ahead(f"fsck {lab.folder}")
    return ann


@contextlib.contextmanager
def release(programs):
    """A lab starts the programs that lie beside it."""
    harness.lab.BIN = programs
    try:
        yield
    finally:
        harness.lab.BIN = BIN


EARLIER = Path(os.environ.get("AHEAD_EARLIER_BIN", "missing")).resolve()
needs_earlier_release = pytest.mark.skipif(not EARLIER.is_dir(), reason="./dev upgrade runs it, with the last release's programs")
RELEASES = ROOT / "tests/system/releases"
DESCRIBE = """cd project; find . -printf '%p %y %m %T@ %l' ! -type d -printf ' %n %s' , -printf '\n' | sort
    cat $(find . -type f | sort) | sha256sum; /usr/bin/python3 -c 'import os; print(os.getxattr("private", "user.note"))'"""
