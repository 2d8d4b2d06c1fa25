"""Flags, repeated options and addresses, as operators type them."""
import pytest
import tomllib
from harness import ahead, local


@pytest.mark.known_bug("tools4", controls=["control"])
@pytest.mark.parametrize("flag", ["--destroy=false", "--destroy=no", "--destroy=0", ""], ids=["false", "no", "0", "control"])
def test_a_flag_that_is_set_to_false_is_off(lab, flag):
    """volumes.md: a volume that has files is deleted only "with --destroy". security.md: a host's root is root only with
    --root.

    `--destroy=false` destroys the volume, with its snapshots, and exits with 0. So `--mirror=no` deletes, and `host add
    --root=false` issues credentials for root. The command should obey the value, or refuse it.

    CLI11 lets a flag have a value, and Arguments::has (src/base/config/command_line.h) asks only whether there is any."""
    client = lab.client("client")
    lab.volume("create", "chip")
    client.plain("echo precious >chip/f; mkdir kept; touch kept/{1,2,3}")
    local("mkdir filer; touch filer/{1,2}", lab.scratch)
    ahead(f"volume delete {lab.folder} chip {flag}", status=None)
    ahead(f"import filer {client.mount}/kept {flag.replace('destroy', 'mirror')}", lab.scratch, status=None)
    issued = ahead(f"host add {lab.folder} farm {flag.replace('destroy', 'root')}", lab.scratch, status=None).output
    assert ((client.mount / "chip/f").exists(), (client.mount / "kept/3").exists(), ";root" in issued) == (True, True, False)


@pytest.mark.known_bug("tools5", controls=["control"])
@pytest.mark.parametrize("command", ["backup", "restore", "control"])
def test_an_option_that_is_given_twice_is_obeyed_or_refused(lab, command):
    """A tool that exits with 0 has done what it was told.

    `ahead backup --volume a --volume b` saves only b, and `ahead restore --path x --path y` restores only y. Both exit with 0,
    and neither says what it has left out. `--exclude` is repeated in just that way. `quota set --user` and `host add --users`
    drop values too.

    add_parameter (src/base/config/command_line.cc) calls take_all() for every option, and Arguments::text takes the last
    value."""
    client = lab.client("client")
    lab.volume("create", "a"), lab.volume("create", "b")
    client.plain("echo 1 >a/f; echo 2 >b/f")
    twice = " --volume a --volume b" * (command == "backup")
    if ahead(f"backup {lab.folder} file{twice}", lab.scratch, status=None).status != 0:
        return
    client.plain("rm a/f b/f")
    for paths in ["--path a/f --path b/f"] if command == "restore" else ["--path a/f", "--path b/f"]:
        if ahead(f"restore {lab.folder} file {paths}", lab.scratch, status=None if command == "restore" else 0).status != 0:
            return
    assert client.plain("cat a/f b/f").output == "1\n2\n"


@pytest.mark.known_bug("tools9", controls=["control"])
@pytest.mark.parametrize("host", ["[fd00::17]", "[fd00::17]:7440"], ids=["trigger", "control"])
def test_a_server_may_be_given_by_its_ipv6_address(tmp_path, host):
    """install.md: give `cluster init` "names or addresses", with a port only if it is not 7440.

    `ahead cluster init site '[fd00::17]'` exits with 0, and writes a server.toml, a certificate and an address for the host
    `fd00:` and the port 17. `group add` takes its hosts in the same way.

    For `HOST...`, add_parameter (src/base/config/command_line.cc) calls allow_extra_args(), with which CLI11 takes `[...]` for
    a list and strips the brackets. peer_address_for (src/tools/admin/cluster_commands.cc) then takes the last group for a
    port."""
    ahead(f"cluster init site '{host}'", tmp_path)
    assert tomllib.loads((tmp_path / "site/server-1/server.toml").read_text())["listen"] == "[fd00::17]:7440"
