"""Who is kept out: strangers, revoked users, users without permission, and a machine's other users."""
import os
import shutil
import socket
import ssl
import subprocess

import pytest
from harness import BIN, ahead, eventually, local
from harness.rigs.security import ALICE, BOB, NOBODY, address_of, answers, connect, frame


def test_a_stranger_is_kept_out(lab):
    member = lab.client("member").folder / "credentials"
    ahead(f"cluster init {lab.scratch}/other localhost")
    ahead(f"user add {lab.scratch}/other root --ids 0:0 --out {lab.scratch}/stranger")
    stranger = lab.scratch / "stranger/credentials"
    server = address_of(lab, 1)

    assert answers(server, member)
    assert not answers(server, stranger)
    assert not answers(server, None)
    assert not answers(server, member, newest=ssl.TLSVersion.TLSv1_2)

    shutil.copy(member / "servers-ca.pem", stranger)
    config = lab.scratch / "stranger/client.toml"
    config.write_text("servers = ['%s:%d']\ncredentials = 'credentials'\nmount = 'mnt'\nfolder = 'state'" % server)
    assert "not issued by this cluster" in ahead(f"client --config {config}", status=1).errors


def test_a_user_cannot_certify_another(lab):
    alice = lab.client("alice", user=ALICE).folder / "credentials"
    local(f"""openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -subj /CN=root/description=0:0 |
              openssl x509 -req -CA {alice}/cert.pem -CAkey {alice}/key.pem -set_serial 7 >cert.pem
              cat {alice}/cert.pem >>cert.pem""", lab.scratch)
    assert not answers(address_of(lab, 1), lab.scratch)


@pytest.mark.lab(servers=3)
def test_a_user_cannot_reach_etcd_or_pose_as_a_peer(lab):
    root, server = lab.client("root", user="0:0").folder / "credentials", lab.folder / "server-2/credentials"
    for offset in 2, 3:
        request = b"GET /version HTTP/1.0\r\n\r\n"
        assert answers(address_of(lab, 1, offset), server, request)
        assert not answers(address_of(lab, 1, offset), root, request)
        assert not answers(address_of(lab, 1, offset), None, request)
    assert not answers(address_of(lab, 1, 1), root, b"")  # closed before it has said anything


@pytest.mark.lab(servers=3)
def test_a_revoked_user_is_kept_out_of_every_server_for_good(lab):
    stayer, leaver = lab.client("stayer"), lab.client("leaver")
    leaver.plain("echo before >file; cat file")
    idle = [connect(address_of(lab, server), leaver.folder / "credentials") for server in (1, 2, 3)]
    for connection in idle:
        connection.sendall(frame(b"\1\0"))
        assert connection.recv(1000)

    ahead(f"user revoke {lab.folder} leaver")
    assert [connection.recv(1000) for connection in idle] == [b""] * 3
    assert local(f"cat {leaver.mount}/file", status=1).output == ""
    local(f"echo after >{leaver.mount}/file", status=1)
    assert "our credentials have been revoked" in lab.logs()["leaver"]
    assert "revoked" in ahead(f"doctor --config {leaver.folder}/client.toml", status=1).output
    standing = {line.split()[0]: line.split()[2] for line in ahead(f"user list {lab.folder}").output.splitlines()}
    assert standing == {"stayer": "until", "leaver": "revoked"}

    for which, action in (("2", "wipe"), ("2", "start"), ("all", "kill"), ("all", "start")):
        lab.server(which, action)
    assert stayer.plain("cat file").output == "before\n"
    sequencer = address_of(lab, lab.leader())
    assert not answers(sequencer, leaver.folder / "credentials")
    for server in 1, 2, 3:  # a follower knows once it has caught up, and cannot lead before
        eventually(lambda: answers(address_of(lab, server), stayer.folder / "credentials")
                   and not answers(address_of(lab, server), leaver.folder / "credentials"))


@pytest.mark.lab(servers=3)
def test_a_removed_server_is_kept_out(lab):
    removed, kept = (lab.folder / f"server-{server}/credentials" for server in (1, 2))
    http = b"GET /version HTTP/1.0\r\n\r\n"

    def open_doors(credentials):
        return [answers(address_of(lab, server, offset), credentials, question)
                for server in (2, 3) for offset, question in ((0, frame(b"\1\0")), (2, http), (3, http))]

    assert all(open_doors(removed))
    lab.server(1, "kill")
    ahead(f"cluster remove {lab.folder} 1")
    eventually(lambda: not any(open_doors(removed)))
    assert all(open_doors(kept))
    assert "revoked" in ahead(f"cluster status {removed.parent}", status=1).output
    ahead(f"cluster remove {removed.parent} 2", status=1)

    for action in "kill", "start":
        lab.server("2,3", action)
    assert all(open_doors(kept)) and not any(open_doors(removed))
    assert "has been removed" in ahead(f"server --config {removed.parent}/server.toml", status=1).errors


def test_the_certificate_decides_what_a_user_may_do(lab):
    """Every daemon here runs as the same user of this machine, who may well be root."""
    lab.client("owner").plain("chmod 1777 .")
    alice, bob, carol = (lab.client(name, user=ids) for name, ids in (("alice", ALICE), ("bob", BOB), ("carol", "1003:1003:500")))
    alice.plain("""umask 077; mkdir private; echo tapeout-alpha >private/plan; chmod 644 private/plan; echo tapeout-beta >secret
                   echo tapeout-gamma >team; chgrp 500 team; chmod 640 team; echo open >public; chmod 644 public""")
    assert alice.plain("stat -c %u:%g secret").output == "1001:1001\n"
    assert carol.plain("cat team").output == "tapeout-gamma\n"
    assert bob.plain("cat public").output == "open\n"

    inode = alice.plain("stat -c %i private/plan").output.strip()
    for attempt in ("cat secret", "cat team", "ls private", "cat private/plan", f"cat .ahead-inodes/{inode}", "echo x >>public",
                    "rm -f public", "mv public mine", "chmod 666 secret", "chown 1002 secret", "touch mine; chown 0 mine"):
        refused = bob.plain(attempt, status=None)
        assert refused.status != 0 and refused.output == "", attempt

    alice.plain("echo tapeout-delta >>secret; echo changed >>public")
    assert bob.plain("cat public").output == "open\nchanged\n"
    in_cache = f"grep -rqaD skip %s {bob.folder}/state"
    eventually(lambda: local(in_cache % "changed", status=None).status == 0)
    local(in_cache % "tapeout", status=1)

    alice.plain("chmod 600 public")
    bob.plain("cat public", status=1)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_a_client_is_closed_to_the_other_users_of_its_machine(lab):
    client = lab.client("client")
    client.plain("echo secret >file; cat file")
    state = client.folder / "state"
    for folder in lab.folder.parent, lab.folder, client.folder, state:  # as with a careless home
        folder.chmod(0o755)

    def other_user_can(script):
        return subprocess.run(["sh", "-c", script], user=NOBODY, group=NOBODY, extra_groups=[], cwd="/").returncode == 0

    assert other_user_can(f"ls {state}")
    assert not other_user_can(f"cat {client.mount}/file")
    assert not other_user_can(f"cat {client.folder}/credentials/key.pem")
    assert not other_user_can(f"ls /proc/{client.pid}/fd/")
    assert not other_user_can(f"""/usr/bin/python3 -c 'import socket; socket.socket(socket.AF_UNIX).connect("{state}/socket")'""")
    files = [path for path in state.rglob("*") if path.is_file()]
    assert files and not any(other_user_can(f"head -c1 {path}") for path in files)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
@pytest.mark.parametrize("planting", [
    f"mkdir -p public/alice/state; chown {NOBODY} public/alice/state",
    f"mkdir -p public/alice/state; chown {NOBODY} public/alice",
    f"mkdir -p public/alice/state/cache; chown {NOBODY} public/alice/state/cache",
    f"mkdir elsewhere; ln -s ../elsewhere public/alice; chown -h {NOBODY} public/alice",
    f"mkdir -p public/alice; chgrp {NOBODY} public/alice; chmod 770 public/alice",
    "mkdir -p public/alice/state; chmod 1777 public/alice/state",
    "chmod 777 public",
])
def test_a_client_refuses_a_folder_that_another_user_could_tamper_with(lab, planting):
    ahead(f"user add {lab.folder} alice --ids {ALICE} --out {lab.scratch}/alice")
    config = lab.scratch / "alice/client.toml"
    config.write_text("servers = ['%s:%d']\ncredentials = 'credentials'\nmount = 'mnt'\nfolder = '../public/alice/state'"
                      % address_of(lab, 1))
    local(f"mkdir -m 1777 public; {planting}", lab.scratch)
    assert "another user could tamper with" in local(f"timeout 20 {BIN}/ahead client --config {config}", status=1).errors


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_a_job_tells_nothing_to_a_socket_that_another_user_serves(lab):
    client = lab.client("client")
    path = client.folder / "state/socket"
    path.unlink()
    with socket.socket(socket.AF_UNIX) as impostor:
        impostor.bind(str(path))
        # A socket's credentials are those of whoever called listen.
        subprocess.run(["/usr/bin/python3", "-c", "import socket; socket.socket(fileno=0).listen()"],
                       stdin=impostor, user=NOBODY, cwd="/", check=True)
        assert "served by another user" in client.plain(f"! timeout 20 {BIN}/ahead run -- true").errors
        with impostor.accept()[0] as job:
            assert job.recv(100) == b""


@pytest.mark.parametrize("bad", [frame(b"\xff" * 50), frame(b"x", flags=0x80), frame(b"not zstd", flags=6),
                                 frame(b"x" * 60000, flags=0) * 600], ids=["message", "flags", "compression", "size"])
def test_bad_input_closes_only_that_connection(lab, bad):
    client = lab.client("client")
    bystander = connect(address_of(lab, 1), client.folder / "credentials")
    with connect(address_of(lab, 1), client.folder / "credentials") as vandal:
        try:
            vandal.sendall(bad)
            while vandal.recv(1000):
                pass
        except (ssl.SSLEOFError, ConnectionError):
            pass
    bystander.sendall(frame(b"\1\0"))
    assert bystander.recv(1000)
    assert client.plain("echo fine | tee file").output == "fine\n"


@pytest.mark.parametrize("head", [b"\2\1\1\0\0", b"\7\1\1\0\0\0"], ids=["guards", "omissions"])
def test_a_batch_with_millions_of_tiny_items_is_refused_before_it_is_decoded(lab, head):
    three_million = b"\xc0\x8d\xb7\x01"
    with connect(address_of(lab, 1), lab.client("client").folder / "credentials") as connection:
        connection.sendall(frame(head + three_million, flags=0) + frame(bytes(60000), flags=0) * 150 + frame(b"\0"))
        assert b"a message is too large" in connection.recv(1000)


@pytest.mark.parametrize("version", [7, 11, 99])
def test_another_protocol_version_is_refused_by_name(lab, version):
    with connect(address_of(lab, 1), lab.client("client").folder / "credentials") as connection:
        connection.sendall(frame(b"\0%c whatever that version sends" % version))
        assert b"the client speaks protocol %d and the server" % version in connection.recv(1000)


def test_an_older_copy_of_the_folder_revokes_certificates_that_it_never_saw(lab):
    def works(name):
        return "revoked" not in ahead(f"doctor --config {name}/client.toml", lab.scratch, status=None).output

    def add(folder, out, ids="1002:1002"):
        return ahead(f"user add {folder} bob --ids {ids} --out {out}", lab.scratch)

    add(lab.folder, "first", "1002:1002:500")
    local(f"mkdir offline; cp -a {lab.folder}/authority {lab.folder}/addresses offline", lab.scratch)
    assert "bob can still act as 1002:1002:500" in add(lab.folder, "second").errors
    assert works("first") and works("second")

    assert "--unlisted" in ahead("user revoke offline bbo", lab.scratch, status=1).errors
    ahead("user revoke offline bob", lab.scratch)
    assert not works("first") and not works("second")
    assert ahead(f"user list {lab.folder}").output.count("revoked") == 2

    add(lab.folder, "third")
    lab.server(1, "kill")
    lab.server(1, "start")
    assert works("third") and not works("second")
    ahead("user revoke offline bob", lab.scratch)
    assert not works("third")
