"""What a new administrator can get wrong, or meet on a machine, before the cluster runs."""
import re
import shutil

import pytest
from harness import BIN, Job, ahead, eventually, local

# It stands in for a release of that version, which knows only its own name for the flag that has been renamed.
ETCD = """#!/bin/bash
[[ $1 != --version ]] || exec printf 'etcd Version: {version}\\nGit SHA: none\\n'
[[ " $* " == *' --{flag}peer-skip-client-san-verification '* ]] || exit 2
exec {etcd} "${{@/#--peer-skip/--experimental-peer-skip}}"
"""


def with_names(words):
    return f"exec unshare -rm sh -ec 'mount --bind hosts /etc/hosts; exec {BIN}/ahead {words}'"


def new_servers(lab, setting=""):
    """Starts a cluster from `ahead cluster init`. Its servers have names, and bind to the addresses that the lab's had."""
    hosts = [address.rpartition(":")[0] for address in lab.server_config(1)["cluster"]["servers"]]
    lab.server("all", "stop")
    (lab.scratch / "hosts").write_text("".join(f"{host} fs{number}\n" for number, host in enumerate(hosts, 1)))
    local(with_names("cluster init site fs1 fs2 fs3"), lab.scratch)
    for number, host in enumerate(hosts, 1):
        config = lab.scratch / f"site/server-{number}/server.toml"
        config.write_text(config.read_text().replace("0.0.0.0", host) + f"bind = '{host}'\n{setting}\n")
    return [lab.adopt(Job(with_names(f"server --config site/server-{number}/server.toml"), lab.scratch)) for number in (1, 2, 3)]


def etcd_of_version(lab, version, flag=""):
    program = lab.scratch / "etcd"
    program.write_text(ETCD.format(version=version, flag=flag, etcd=shutil.which("etcd")))
    program.chmod(0o755)
    return f"etcd_program = '{program}'"


def await_founding(lab):
    eventually(lambda: "Serving" in local(with_names("cluster status site"), lab.scratch, None).output)


@pytest.mark.lab(servers=3)
def test_servers_that_have_names_found_a_cluster_though_they_bind_to_an_address(lab):
    new_servers(lab)
    await_founding(lab)


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("version, flag", [("3.5.21", "experimental-"), ("3.6.4", "")])
def test_each_release_of_etcd_gets_the_flags_that_it_knows(lab, version, flag):
    new_servers(lab, etcd_of_version(lab, version, flag))
    await_founding(lab)


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("version", ["3.3.25", "3.4.20", "3.5.7", "3.7.0"])
def test_an_etcd_that_is_too_old_or_too_new_is_refused_at_the_start(lab, version):
    for server in new_servers(lab, etcd_of_version(lab, version)):
        assert f"is etcd {version}" in server.finish(1).errors


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("earlier", ["3.5.16", "3.5.26"])
def test_a_member_goes_to_etcd_3_6_only_from_a_release_that_has_saved_its_promotions(lab, earlier):
    first, *_ = new_servers(lab, etcd_of_version(lab, earlier, "experimental-"))
    eventually(lambda: "it is in the cluster" in first.errors), await_founding(lab)
    first.process.terminate(), first.finish()
    etcd_of_version(lab, "3.6.4")
    again = lab.adopt(Job(with_names("server --config site/server-1/server.toml"), lab.scratch))
    if earlier == "3.5.26":
        eventually(lambda: "it is in the cluster" in again.errors)
    else:
        assert "3.5.26" in again.finish(1).errors


def test_a_folder_that_has_been_through_windows_works_as_before(lab):
    ahead(f"user add {lab.folder} tape --backup", lab.scratch)
    for file in lab.scratch.glob("tape/**/*.*"):
        file.write_text("\ufeff" + file.read_text(), newline="\r\n")
    ahead("backup tape backup", lab.scratch)
    local(f"mkdir site; cp -r {lab.folder}/{{authority,addresses}} site", lab.scratch)
    address = lab.scratch / "site/addresses/1"
    address.write_text(address.read_text().strip() + " \n", newline="\r\n")
    ahead("fsck site", lab.scratch)


def test_a_gateway_is_not_set_up_as_a_shared_host(lab):
    ahead(f"host add {lab.folder} nfs1 --gateway", lab.scratch)
    local(f"mkdir etc; unshare -rm sh -ec 'mount --bind etc /etc; PATH= {BIN}/ahead setup nfs1'", lab.scratch)
    assert local("diff -r nfs1 etc/aheadfs/gateway; ls etc/aheadfs", lab.scratch).output == "gateway\n"


def test_setup_replaces_nothing_and_says_what_is_wrong(lab):
    local("mkdir bin; ln -s /bin/true bin/loginctl; ln -s /bin/false bin/systemctl", lab.scratch)
    for name in "ann", "bob":
        ahead(f"user add {lab.folder} {name} --ids $(id -u):$(id -g)", lab.scratch)

    def refusal(folder):
        return local(f"HOME=$PWD PATH=$PWD/bin {BIN}/ahead setup {folder}", lab.scratch, 1).errors
    assert "the whole cluster's folder" in refusal(lab.folder)
    for _ in range(2):
        assert re.search("is ready, but `systemctl.*Without systemd", refusal("ann"))
    assert "other credentials" in refusal("bob")
    local("diff -r ann .config/ahead", lab.scratch)
