"""Foundings on an etcd that is not the cluster's own, and that is too old, or already has a log under the same prefix."""
import shutil
import socket
import subprocess
from pathlib import Path

import pytest
from harness import BIN, Job, eventually
from harness.rigs.cluster import (
    admit_users, ahead, await_spare, data, found_again, fresh_client, spare_host, start_an_outside_etcd)

pytestmark = pytest.mark.lab(servers=3, leases=False)


def use_an_outside_etcd(lab):
    setting = start_an_outside_etcd(lab)
    lab.server("all", "start")
    admit_users(lab)
    return setting


def await_service_or_refusal(lab, numbers, may_refuse):
    """Returns whether these servers come to serve. Those that do not must say that the prefix is in use."""
    servers = [lab.adopt(Job(f"exec {BIN}/ahead server --config server-{number}/server.toml", lab.folder)) for number in numbers]

    def one_says(words):
        return any(words in server.errors for server in servers)
    eventually(lambda: one_says("ready: the sequencer") or may_refuse and one_says("prefix"), 20 if may_refuse else 100)
    return one_says("ready: the sequencer")


@pytest.mark.parametrize("settings", [[], ["cluster.etcd_prefix = 'new/'"]], ids=["as-documented", "new-prefix"])
def test_a_group_that_has_lost_most_disks_is_founded_again_on_the_surviving_store(lab, settings):
    use_an_outside_etcd(lab)
    client = fresh_client(lab)
    client.plain("echo kept >f")
    eventually(lambda: len({line.split()[2] for line in ahead("cluster", "status", lab.folder).splitlines()[1:4]}) == 1)
    lab.server(1, "stop")
    client.plain("head -c 3000000 /dev/urandom >lost")
    found_again(lab, *settings)
    for number in 2, 3:
        shutil.rmtree(data(lab, number)), data(lab, number).mkdir(), (data(lab, number) / "found").touch()
    if await_service_or_refusal(lab, (1, 2, 3), may_refuse=not settings):
        admit_users(lab)
        assert fresh_client(lab).plain("cat f").output == "kept\n"


def test_a_group_whose_etcd_has_survived_needs_no_new_founding(lab):
    """Its log is whole, so the survivor's power cut costs nothing."""
    use_an_outside_etcd(lab)
    await_spare(lab.folder, 1)
    fresh_client(lab).plain("echo saved >f")
    lab.server("all", "kill"), lab.server("2,3", "wipe"), lab.server("all", "start")
    assert fresh_client(lab).plain("cat f; echo more >>f").output == "saved\n"


@pytest.mark.parametrize("prefix", ["", "etcd_prefix = 'second/'"], ids=["usual-prefix", "own-prefix"])
def test_a_second_group_does_not_take_the_first_groups_log_for_its_own(lab, prefix):
    setting = use_an_outside_etcd(lab)
    fresh_client(lab).plain("head -c 3000000 /dev/urandom >f")
    ahead("group", "add", lab.folder, *(spare_host(lab, number) for number in (4, 5, 6)))
    servers = []
    for number in 4, 5, 6:
        with open(lab.folder / f"server-{number}/server.toml", "a") as config:
            config.write(f"{setting}\n{prefix}\n")
        servers.append(lab.adopt(Job(f"exec {BIN}/ahead server --config server-{number}/server.toml", lab.folder)))

    def serves_or_refuses():
        refuses = not prefix and any("prefix" in server.errors for server in servers)
        return refuses or ahead("cluster", "status", lab.folder, status=None).count("Serving") == 2
    eventually(serves_or_refuses, 100 if prefix else 20)


def add_a_second_group(lab, setting):
    use_an_outside_etcd(lab)
    fresh_client(lab).plain("head -c 3000000 /dev/urandom >f")
    ahead("group", "add", lab.folder, *(spare_host(lab, number) for number in (4, 5, 6)))
    return {number: start_with(lab, number, setting) for number in (4, 5, 6)}


def start_with(lab, number, setting):
    with open(lab.folder / f"server-{number}/server.toml", "a") as config:
        config.write(f"{setting}\n")
    return lab.adopt(Job(f"exec {BIN}/ahead server --config server-{number}/server.toml", lab.folder))


def await_refusals(servers):
    def all_have_refused():
        logs = [server.errors for server in servers.values()]
        assert not any("it is catching up" in log or "copying the store" in log for log in logs), logs
        return all("a new cluster.etcd_prefix" in log for log in logs)
    eventually(all_have_refused)


def test_a_second_group_is_refused_though_it_reads_the_log_while_it_waits_for_another_member(lab):
    """A server begins by asking each member for its release, and a silent one keeps it at that for a second."""
    host = lab.server_config(1)["listen"].split(":")[0]
    with socket.create_server((host, 0)) as silent:
        await_refusals(add_a_second_group(lab, f"etcd = ['{host}:2379', '{host}:{silent.getsockname()[1]}']"))


def test_a_refused_group_serves_once_its_servers_have_been_given_a_new_prefix_one_by_one(lab):
    host = lab.server_config(1)["listen"].split(":")[0]
    servers = add_a_second_group(lab, f"etcd = ['{host}:2379']")
    await_refusals(servers)
    for number in 4, 5, 6:
        servers[number].process.terminate()
        servers[number].finish()
        servers[number] = start_with(lab, number, "etcd_prefix = 'second/'")
        eventually(lambda found=data(lab, number) / "found": not found.exists())
    eventually(lambda: ahead("cluster", "status", lab.folder, status=None).count("Serving") == 2)


def test_an_outside_etcd_that_can_lose_confirmed_writes_is_refused(lab):
    """The installed one stands in for it, with another number."""
    version = subprocess.check_output(["etcd", "--version"]).split()[2]
    older = version[:4].ljust(len(version), b"0")
    program = lab.scratch / "older-etcd"
    program.write_bytes(Path(shutil.which("etcd")).read_bytes().replace(version, older))
    program.chmod(0o755)
    start_an_outside_etcd(lab, program)
    server = lab.adopt(Job(f"exec {BIN}/ahead server --config server-1/server.toml", lab.folder))
    assert "install 3.4.22 or a later" in server.finish(1).errors
