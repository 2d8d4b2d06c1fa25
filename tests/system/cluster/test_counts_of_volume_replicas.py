"""Commands and votes count every volume, and only its real copies."""
import contextlib
import re
import shutil
import socket
import ssl

import pytest
from harness import BIN, Job, ahead, eventually
from harness.faulty_disks import FaultyDisks
from harness.rigs.cluster import await_spare, data, fresh_client, in_every_volume, roles, server, state
from harness.rigs.replica import HASTY, SAVE, address_of, is_running, within


def half_made_volume(lab):
    """Kills `ahead volume create` while its last step but one is being saved. Users find a volume that works."""
    disks = FaultyDisks(lab)
    disks.slow(1, 500, "/log/")

    def mentions():
        return sum(path.read_bytes().count(b"project") for path in data(lab, 1).glob("log/*.log"))
    command = lab.adopt(Job(f"exec {BIN}/ahead volume create {lab.folder} project --group 2", lab.folder))
    eventually(lambda: mentions() >= 2)  # in the table of volumes, and then as a name in the root
    command.kill()
    disks.heal(1)
    ann = lab.client("ann")
    eventually(lambda: ann.plain("ls", status=None).output == "project\n")
    return ann.plain(SAVE.format("project/design")).output


@pytest.mark.unsanitized
@pytest.mark.lab(servers=2, groups=2, seconds=110)
def test_a_group_is_not_removed_with_a_volume_that_users_have_written_to(lab):
    """`ahead volume create` gives the volume its name, and only then marks it as attached. If it is interrupted in between, the volume
    works for users, so `group drain` must move it, or else `group remove` must refuse."""
    saved = half_made_volume(lab)
    ahead(f"group drain {lab.folder} 2", status=None)
    removal = ahead(f"group remove {lab.folder} 2 --patience 10s", status=None)
    if "Group 2" not in ahead(f"group list {lab.folder}").output:
        lab.server(2, "stop")
    read = lab.client("bob", settings=HASTY).plain("cksum <project/design", status=None)
    assert read.output == saved, removal.output + removal.errors + read.errors


@pytest.mark.unsanitized
@pytest.mark.lab(servers=2, groups=2, seconds=110)
def test_a_backup_holds_a_volume_that_users_have_written_to_or_fails(lab):
    """A volume whose `volume create` was interrupted after it got its name is in use like any other."""
    half_made_volume(lab)
    lab.client("bob").plain("echo in-the-root-volume >control; echo in-the-new-volume >project/notes")
    backup = ahead(f"backup {lab.folder} {lab.scratch}/backup", status=None)
    if backup.status == 0:
        assert b"in-the-root-volume" in (lab.scratch / "backup").read_bytes()
        holds_it = b"in-the-new-volume" in (lab.scratch / "backup").read_bytes()
        assert holds_it, backup.output + backup.errors


@pytest.mark.lab(servers=3, seconds=115)
def test_a_server_with_an_empty_disk_does_not_vote_before_it_has_every_volume(lab):
    """An empty store has no table of volumes, which must not pass for there being none. The server takes its vote only once it
    has copied the root volume, learnt of the others, and copied those."""
    lab.volume("create", "work")
    client = fresh_client(lab)
    lab.server(3, "kill")
    client.plain("for f in big work/big; do dd if=/dev/urandom of=$f bs=1M count=1; done")  # small writes might make no blob
    lab.server(3, "start")
    lending = [data(lab, number) / "cluster/passing" for number in (1, 2)]
    lending_volume = [data(lab, number) / "volumes/volume-1-0/cluster/passing" for number in (1, 2)]
    # Once the logs have been trimmed, an empty disk can only be filled by copying the stores.
    eventually(lambda: not any(in_every_volume(lab, number, "cluster/parcels/*") for number in (1, 2)))
    # Nobody can lend a store while a file is in the place where it would freeze one. That stands for a copy that takes long.
    for folder in lending_volume:
        folder.rmdir()
        folder.touch()
    for _ in range(5):
        for folder in lending:
            shutil.rmtree(folder)
            folder.touch()
        lab.server(3, "wipe")
        with server(lab.folder, 3):
            eventually(lambda: state(lab.folder, 3) == "waiting: it is catching up")
            for folder in lending:
                folder.unlink()
                folder.mkdir()
            votes = within(6, lambda: state(lab.folder, 3).startswith("follower"))
            assert lab.volumes()["/work"]["copies"] == 2
            assert not votes, "it votes, and has nothing of /work"


def admits(lab, number, credentials):
    """Whether that server answers a Ping from whoever has them."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    with contextlib.suppress(ssl.SSLError, ConnectionError):
        with context.wrap_socket(socket.create_connection(address_of(lab, number), timeout=30)) as connection:
            connection.sendall(b"\2\0\2\1\0")
            return connection.recv(100) != b""
    return False


@pytest.mark.lab(servers=6, groups=2, seconds=115)
def test_a_server_that_is_removed_with_another_servers_folder_is_revoked_in_every_group(lab):
    """docs/operate/cluster.md lets `remove` work with one server's folder, which has no authority and knows no other group."""
    lab.volume("create", "secret", group=2)
    removed = lab.folder / "server-3/credentials"
    removal = ahead(f"cluster remove {lab.folder}/server-1 3", status=None)
    if removal.status == 0:
        eventually(lambda: not any(admits(lab, number, removed) for number in (1, 2)))
        is_shut_out = within(10, lambda: not any(admits(lab, number, removed) for number in (4, 5, 6)))
        assert is_shut_out, removal.output


def test_a_lone_server_whose_disk_is_empty_does_not_serve_an_empty_share(lab):
    """Saved files would be reported absent, and new ones saved under the mount point."""
    lab.client("ann").plain("echo saved >f")
    lab.server(1, "wipe")
    with server(lab.folder, 1):
        try:
            bob = lab.client("bob", settings=HASTY)
        except AssertionError:
            return  # it was turned away
        assert "No such file" not in bob.plain("cat f", status=None).errors


@pytest.mark.unsanitized
@pytest.mark.lab(servers=3, seconds=115)
def test_the_last_full_copies_of_a_volume_are_not_removed_while_another_server_lags(lab):
    """A server that once caught up with a volume, and has since fallen behind, is no full copy of it. So the two that hold the
    saved blobs must not both be removed."""
    lab.volume("create", "work")
    disks = FaultyDisks(lab)
    await_spare(lab.folder, 1)
    ann = lab.client("ann")
    disks.hang(3, "/volume-1-0/cluster/parcels/")
    saved = ann.plain("dd if=/dev/urandom of=big bs=1M count=200 conv=fsync status=none; cksum <big", cwd="work").output
    said = ahead(f"cluster status {lab.folder}", status=None).output
    for number in 1, 2:
        if ahead(f"cluster remove {lab.folder} {number}", status=None).status == 0:
            eventually(lambda: not is_running(lab, number))
    disks.heal(3)
    read = lab.client("bob", settings=HASTY).plain("cksum <work/big", status=None)
    assert read.output == saved, said + ahead(f"cluster status {lab.folder}", status=None).output


@pytest.mark.unsanitized
@pytest.mark.lab(servers=3, seconds=115)
def test_a_server_that_lags_in_one_volume_is_no_spare(lab):
    lab.volume("create", "work")
    disks = FaultyDisks(lab)
    await_spare(lab.folder, 1)
    laggard = min({1, 2, 3} - {lab.leader("work")})
    disks.hang(laggard, "/volume-1-0/cluster/parcels/")
    lab.client("ann").plain("dd if=/dev/urandom of=big bs=1M count=200 conv=fsync status=none", cwd="work")
    assert "1 more may fail" not in ahead(f"cluster status {lab.folder}", status=None).output
    disks.heal(laggard)
    await_spare(lab.folder, 1)


@pytest.mark.lab(servers=3, peer_rtt="2ms")
@pytest.mark.parametrize("flag", ["--deaf", "--mute"])
def test_a_server_that_is_cut_off_one_way_is_no_spare(lab, flag):
    await_spare(lab.folder, 1)
    _, cut_off, _ = roles(lab)
    log = lab.folder / f"server-{cut_off}/log"
    before = log.stat().st_size
    lab.partition(cut_off, flag)
    eventually(lambda: len(set(re.findall(rb"warning: (?:lost )?server (\d)(?::| has fallen silent)", log.read_bytes()[before:]))) >= 2)
    assert "1 more may fail" not in ahead(f"cluster status {lab.folder}", status=None).output
