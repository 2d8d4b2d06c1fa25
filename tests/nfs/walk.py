"""Linux's own NFS client and server around a gateway. It takes over the machine, so `./dev nfs` runs it in a guest."""
import functools
import os
import signal
import subprocess

import pytest
from harness import BIN, PYTHON, ROOT, Job, Lab, ahead, eventually, local

assert os.environ.get("IN_GUEST"), "run this with ./dev nfs"
ALICE, BOB, EVE, TEAM = 4201, 4202, 4203, 4300
VERSIONS = ["3", "4.0", "4"]  # the last is the newest that the gateway offers
LOCK = f"""{PYTHON} -Iuc 'import fcntl, os, sys
file = os.open("file", os.O_RDWR)
fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 10)
print("locked")
for line in sys.stdin: os.write(file, line.encode()), os.fsync(file)'"""


class Gateway:
    def __init__(self, lab):
        self.lab, self.centre = lab, lab.client("centre", user="0:0")
        self.host = lab.shared_host("gateway", policy="host;gateway")
        self.host.daemon("stop")  # the lab has made its credentials and its link

    def launch(self, host):
        return Job(f"exec {ROOT}/packaging/ahead-gateway --config {host.folder}/client.toml 127.0.0.0/8 10.9.0.2", "/",
                   env={"PATH": f"{self.lab.scratch}/stand-ins:{BIN}:/usr/bin"})

    def start(self):
        self.job = self.launch(self.host)
        assert "serving" in self.job.read_line(), self.job.errors

    def stop(self):
        self.job.process.terminate()
        self.job.finish()

    def signal_daemon(self, number):
        os.kill(int(local(f"pgrep -P {self.job.process.pid} -x ahead-client").output), number)

    def crash(self):
        self.signal_daemon(signal.SIGKILL)
        self.job.finish(status=1)


class Place:
    """A new folder of the share, by NFS and on one of our own clients."""

    def __init__(self, gateway, version, name):
        self.point, self.own = gateway.lab.scratch / name, gateway.centre.mount / name
        gateway.centre.plain(f"mkdir -m 777 {name} {self.point}")
        top = "/run/ahead-gateway/share" if version == "3" else ""
        local(f"mount -t nfs -o vers={version} 127.0.0.1:{top}/{name} {self.point}")

    def start(self, user, script, **options):
        return Job(script, self.point, ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"], **options)

    def by_nfs(self, user, script, status=0):
        return self.start(user, script).finish(status)

    def by_client(self, script, status=0):
        return local(script, self.own, status)


@functools.cache
def prepare_machine():
    local(f"""groupadd -g {TEAM} team; useradd -u {ALICE} -G team alice; useradd -u {BOB} -G team bob; useradd -u {EVE} eve
              mkdir -p /run/rpcbind; rpcbind; rpc.statd""")


@pytest.fixture(scope="module")
def gateway():
    prepare_machine()
    with Lab(leases=True) as lab:
        started = Gateway(lab)
        started.start()
        yield started
        started.stop()


@pytest.fixture
def place(gateway, version, tmp_path):
    made = Place(gateway, version, tmp_path.name)
    yield made
    print(gateway.job.errors)
    local(f"umount -l {made.point}")


@pytest.mark.parametrize("version", VERSIONS)
def test_a_tree_goes_in_and_comes_out_as_it_was(place):
    local("""cd /tmp; rm -rf tree; mkdir -p tree/deep/er; cd tree; head -c 3000001 /dev/urandom >large; : >empty
              echo text >deep/er/read-only; chmod 444 deep/er/read-only; ln -s large link; ln large twin; chown -R alice: .""")
    describe = "cd tree; find . ! -type l -printf '%p %y %m %U %T@\n' | sort; cksum link twin empty deep/er/*; stat -c %h twin"
    expected = local(describe, "/tmp").output
    place.by_nfs(ALICE, "cp -a /tmp/tree new; mv new tree")
    assert place.by_client(describe).output == expected
    place.by_client("mkdir copy; cp -a tree copy; mkdir -m 777 many; touch many/a-name-of-some-length-{1..150}")
    assert place.by_nfs(ALICE, f"cd copy; {describe}").output == expected
    place.by_nfs(ALICE, "cp tree/large again; cmp again /tmp/tree/large")
    assert place.by_nfs(ALICE, "ls many | wc -l; rm -rf many tree").output == "150\n"
    assert place.by_client("cmp again /tmp/tree/large; ls").output == "again\ncopy\n"


@pytest.mark.parametrize("version", VERSIONS)
def test_each_user_has_their_own_rights_and_root_has_none(place):
    place.by_client(f"mkdir -m 2770 team; chgrp team team; echo listed >listed; setfacl -m u:{EVE}:- listed")
    place.by_nfs(ALICE, "umask 007; echo plans >team/plans; umask 077; echo diary >diary; cat team/plans diary listed")
    assert place.by_nfs(BOB, "echo more >>team/plans; cat team/plans").output == "plans\nmore\n"
    for user, path in [(BOB, "diary"), (0, "diary"), (EVE, "team/plans"), (EVE, "listed")]:
        assert "Permission denied" in place.by_nfs(user, f"cat {path}", status=1).errors
    place.by_nfs(0, "touch roots")
    assert place.by_client("stat -c %u:%g team/plans roots").output == f"{ALICE}:{TEAM}\n65534:65534\n"


@pytest.mark.parametrize("version", VERSIONS)
def test_closing_a_folder_shuts_out_those_who_are_below_it(place):
    place.by_client("mkdir -p project/inner; echo secret >project/inner/file")
    inside = place.start(EVE, "cd project/inner; echo; read -r _; cat file", stdin=subprocess.PIPE)
    inside.read_line()
    place.by_client("chmod 700 project")
    inside.tell()
    assert "Permission denied" in inside.finish(status=1).errors


@pytest.mark.parametrize("version", VERSIONS)
def test_a_colleagues_change_is_seen_at_the_next_open(place):
    for text, how in [("one", ">file"), ("two", "1<>file"), ("longer", ">file"), ("anew", ">new; mv new file")]:
        place.by_client(f"echo {text} {how}; touch -d 2020-01-01 file")
        assert place.by_nfs(ALICE, "cat file").output == text + "\n"


@pytest.mark.parametrize("version", VERSIONS[1:])
@pytest.mark.parametrize("lock", [LOCK, "exec 3<>file; flock -n 3; echo locked; cat"], ids=["fcntl", "flock"])
def test_locks_hold_both_ways(place, lock):
    place.by_client("umask 0; touch file")
    for start in (lambda **options: place.start(ALICE, lock, **options)), (lambda **options: Job(lock, place.own, **options)):
        holder = start(stdin=subprocess.PIPE)
        assert holder.read_line() == "locked\n", holder.errors
        place.by_nfs(BOB, lock, status=1), place.by_nfs(ALICE, lock, status=1), place.by_client(lock, status=1)
        holder.finish()
        eventually(lambda: place.by_nfs(BOB, lock, status=None).status == 0)


@pytest.mark.parametrize("version", ["3"])
def test_version_3_is_refused_locks(place):
    assert "No locks available" in place.by_nfs(ALICE, f"touch file; {LOCK}", status=1).errors


@pytest.mark.parametrize("version", ["3", "4"])
@pytest.mark.parametrize("end", [Gateway.stop, Gateway.crash])
def test_a_writer_goes_on_through_a_restart_and_loses_nothing(gateway, place, end):
    place.by_client("mkdir -m 711 hidden; mkdir -m 777 hidden/work")
    writer = place.start(ALICE, """cd hidden/work; mkdir -m 700 own; cd own; exec 3>log
        for ((n = 1; ; n++)); do echo $n >&3; sync log; echo $n; if read -rt 0; then break; fi; done
        ls""", stdin=subprocess.PIPE)
    stable = [writer.read_line() for _ in range(3)]
    end(gateway)
    assert place.by_client("head -n 3 hidden/work/own/log").output == "".join(stable)
    gateway.start()
    writer.tell()
    *later, listing = writer.finish().output.splitlines(keepends=True)
    assert place.by_client("cat hidden/work/own/log").output == "".join(stable + later) and listing == "log\n"


@pytest.mark.parametrize("version", VERSIONS[1:])
def test_a_lock_is_not_handed_back_after_a_restart(gateway, place):
    holder = place.start(ALICE, f"touch file; {LOCK}", stdin=subprocess.PIPE)
    assert holder.read_line() == "locked\n", holder.errors
    gateway.stop()
    place.by_client(f"echo theirs | {LOCK}")
    gateway.start()
    holder.tell("stale\n")
    assert "Input/output error" in holder.finish(status=1).errors
    assert place.by_nfs(ALICE, f"{LOCK}; cat file").output == "locked\ntheirs\n"


@pytest.mark.parametrize("version", ["4"])
def test_volumes_and_snapshots_are_one_tree(gateway, place):
    volume = f"{place.own.name}/volume"
    gateway.lab.volume("create", volume)
    place.by_client("echo then >volume/file")
    ahead(f"snapshot create {gateway.lab.folder} {volume} monday")
    place.by_client("echo now >volume/file")
    assert place.by_nfs(ALICE, "cat volume/.snapshot/monday/file volume/file").output == "then\nnow\n"


@pytest.mark.parametrize("version", ["4"])
def test_the_locks_of_a_machine_that_has_vanished_end(gateway, place):
    place.by_client("umask 0; touch file")
    local("""ip netns add away; ip link add here type veth peer there netns away
             ip address add 10.9.0.1/24 dev here; ip link set here up
             ip -n away address add 10.9.0.2/24 dev there; ip -n away link set there up""")
    holder = Job(f"hostname away; mount -t nfs 10.9.0.1:/ /mnt; cd /mnt/{place.own.name}; {LOCK}", "/",
                 ["ip", "netns", "exec", "away", "unshare", "--uts"], stdin=subprocess.PIPE)
    assert holder.read_line() == "locked\n", holder.errors
    local("ip link set here down")
    place.by_client(LOCK, status=1)
    eventually(lambda: place.by_client(LOCK, status=None).status == 0, seconds=300)
    local("ip link set here up")
    holder.tell("stale\n")
    assert "Input/output error" in holder.finish(status=1).errors


def test_it_stops_while_rpc_mountd_is_still_starting(gateway):
    """The stand-in ignores SIGTERM as the real one does at its start, and until the daemon has gone."""
    stand_in = gateway.lab.scratch / "stand-ins/rpc.mountd"
    stand_in.parent.mkdir()
    stand_in.write_text("""#!/bin/bash
        trap '' TERM; echo deaf
        while pgrep -P $PPID -x ahead-client >/dev/null; do sleep 0.1; done
        trap - TERM; exec /usr/sbin/rpc.mountd "$@" """)
    stand_in.chmod(0o755)
    gateway.stop()
    gateway.job = gateway.launch(gateway.host)
    assert "deaf\n" in (gateway.job.read_line(), gateway.job.read_line())
    stand_in.unlink()
    gateway.stop()
    gateway.start()


def test_a_start_that_is_refused_says_why_and_leaves_nothing_behind(gateway):
    assert "running already" in gateway.launch(gateway.host).finish(status=1).errors
    gateway.stop()
    assert "host add --gateway" in gateway.launch(gateway.centre).finish(status=1).errors
    local("grep /run/ahead-gateway /proc/mounts", status=1)
    gateway.start()
