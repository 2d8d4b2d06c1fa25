"""The doctor, the manual and the package."""
import re
import socket

import pytest
from harness import BIN, ROOT, Job, ahead, local


def doctor(config, status=0, prefix=""):
    return local(f"{prefix} {BIN}/ahead doctor --config {config}", status=status).output


def test_the_doctor_finds_each_fault_and_no_other(lab):
    client = lab.client("client")
    config, key = client.folder / "client.toml", client.folder / "credentials/key.pem"
    healthy = doctor(config)
    assert re.findall(r"^ok +(\w+)", healthy, re.M) == ["kernel", "FUSE", "credentials", "server", "clock", "client"]

    key.chmod(0o644)
    assert f"chmod 600 {key}" in doctor(config, status=1)
    key.chmod(0o600)

    client.daemon("stop")
    assert "not running" in doctor(config)
    lab.server(1, "kill")
    assert re.search("FAULT +cluster", doctor(config, status=1))

    sound = config.read_text()
    for mistake, complaint in (("cach_size = '1GiB'", "unknown key 'cach_size'"),
                               ("cache_size = '1KiB'", "'cache_size' must be at least 4.0 MiB"),
                               ("office_cache = 'no-port'", "'office_cache' must be \"host:port\"")):
        config.write_text(f"{sound}{mistake}\n")
        assert f"client.toml:{len(sound.splitlines()) + 1}: {complaint}" in doctor(config, status=1)


def test_the_doctor_sees_an_edit_that_the_daemon_has_not_read(lab):
    client = lab.client("client")
    config = client.folder / "client.toml"
    assert "has changed" not in doctor(config)
    config.write_text(config.read_text() + "private_tmp = true\n")
    assert re.search("warning +settings .* has changed since the daemon read it", doctor(config))
    client.daemon("stop"), client.daemon("start")
    assert "has changed" not in doctor(config)


@pytest.mark.lab(servers=3)
def test_the_doctor_is_content_with_followers(lab):
    assert len(re.findall(r"^ok +server", doctor(lab.client("client").folder / "client.toml"), re.M)) == 3


@pytest.mark.unsanitized
def test_the_doctor_finds_a_wrong_clock(lab):
    skewed = f"LD_PRELOAD={BIN}/ahead-skewed-clock.so AHEAD_SKEW=-300"
    assert re.search(r"warning +clock +(299|300)\.\d s behind", doctor(lab.client("client").folder / "client.toml", prefix=skewed))


def test_new_credentials_come_with_a_configuration_that_works(lab):
    local(f"mkdir .config; {BIN}/ahead user add {lab.folder} erin --ids 1005:100:7 --out .config/ahead", lab.scratch)
    report = local(f"{BIN}/ahead doctor", env={"HOME": str(lab.scratch)}).output
    assert "erin (1005:100:7)" in report and "it is the sequencer" in report
    assert "--ids" in local(f"{BIN}/ahead user add {lab.folder} no-such-user", lab.scratch, status=1).errors


@pytest.mark.unsanitized  # TSan sets the exit status when libfuse cancels its threads
def test_the_client_tells_systemd_once_the_share_is_mounted(lab):
    client = lab.client("client")
    client.plain("echo there >file")
    client.daemon("stop")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(lab.scratch / "notify"))
        systemd.settimeout(60)
        daemon = lab.adopt(Job(f"exec {BIN}/ahead client --config client.toml", client.folder,
                               env={"NOTIFY_SOCKET": systemd.getsockname()}))
        assert systemd.recv(100) == b"READY=1"
    assert client.plain("cat file").output == "there\n"
    daemon.process.terminate()
    daemon.finish()


def test_a_client_with_a_large_cache_is_ready_without_asking_systemd_for_time(lab):
    client = lab.client("client")
    lab.client("colleague").plain("head -c 40M /dev/urandom >file")
    client.plain("cksum file"), client.daemon("stop")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(lab.scratch / "notify"))
        systemd.settimeout(60)
        daemon = lab.adopt(Job(f"exec {BIN}/ahead client --config client.toml", client.folder,
                               env={"NOTIFY_SOCKET": systemd.getsockname()}))
        assert systemd.recv(100) == b"READY=1"
    daemon.process.terminate()
    daemon.finish()


def test_completion_follows_the_commands():
    def complete(line):
        return local(f"""source <({BIN}/ahead completion); COMP_WORDS=(ahead {line}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
                         _ahead || true; echo "${{COMPREPLY[*]}}" """).output.split()

    assert complete("cl") == ["client", "clone", "cluster"]
    assert complete("user re") == ["revoke"]
    assert complete("run --wait --max") == ["--max-undo"]
    assert complete("client --re") == ["--read-only"]
    assert "bash" in complete("run -- bas")


@pytest.mark.unsanitized
def test_the_programs_work_as_the_package_lays_them_out(tmp_path):
    local(f"{ROOT}/packaging/make-deb {BIN} .; dpkg-deb -x *.deb root", tmp_path)
    assert "librocksdb" in local("dpkg-deb -f *.deb Depends", tmp_path).output
    assert "ahead user revoke" in local("zcat root/usr/share/man/man1/ahead.1.gz", tmp_path).output
    session = """PATH=$PWD/root/usr/bin:$PATH; ahead-lab up lab --servers 1 --owner $$; ahead-lab client lab c --rtt 0ms
                 echo packaged >lab/c/mnt/file; cat lab/c/mnt/file; ahead-lab down lab"""
    assert local(session, tmp_path).output == "packaged\n"


@pytest.mark.parametrize("name", ["4000000000", "5000000000"])
def test_a_user_whose_name_is_a_number_is_revoked(lab, name):
    ahead(f"user add {lab.folder} {name} --ids 1001:1001 --out user", lab.scratch)
    client = lab.client("ann", settings=["patience = '3s'"])
    client.plain("echo secret >f")
    client.daemon("stop")
    local(f"cp user/credentials/* {client.folder}/credentials", lab.scratch)
    client.daemon("start")
    ahead(f"user revoke {lab.folder} {name}")
    assert local(f"cat {client.mount}/f", status=None).output == ""
