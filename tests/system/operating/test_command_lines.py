"""Flags, repeated options and addresses, as operators type them."""
import pytest
import tomllib
from harness import ahead, local


@pytest.mark.parametrize("flag", ["--destroy=false", "--destroy=no", "--destroy=0", "--destroy=", "--destroy=never",
                                  "--destroy=OFF", "--destroy --destroy=false", ""])
def test_a_flag_that_is_set_to_false_is_off(lab, flag):
    """As in a script that says `--destroy=$FORCE`."""
    client = lab.client("client")
    lab.volume("create", "chip")
    client.plain("echo precious >chip/f; mkdir kept; touch kept/{1,2,3}")
    local("mkdir filer; touch filer/{1,2}", lab.scratch)
    ahead(f"volume delete {lab.folder} chip {flag}", status=None)
    ahead(f"import filer {client.mount}/kept {flag.replace('destroy', 'mirror')}", lab.scratch, status=None)
    issued = ahead(f"host add {lab.folder} farm {flag.replace('destroy', 'root')}", lab.scratch, status=None).output
    assert ((client.mount / "chip/f").exists(), (client.mount / "kept/3").exists(), ";root" in issued) == (True, True, False)


@pytest.mark.parametrize("command", ["backup", "restore", "control"])
def test_an_option_that_is_given_twice_is_obeyed_or_refused(lab, command):
    """A tool that exits with 0 has done all that it was told."""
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


@pytest.mark.parametrize("host", ["[fd00::17]", "[fd00::17]:7440"], ids=["trigger", "control"])
def test_a_server_may_be_given_by_its_ipv6_address(tmp_path, host):
    """The port may be left out."""
    ahead(f"cluster init site '{host}'", tmp_path)
    assert tomllib.loads((tmp_path / "site/server-1/server.toml").read_text())["listen"] == "[fd00::17]:7440"


def test_each_of_several_addresses_keeps_its_brackets(tmp_path):
    ahead("cluster init site '[fd00::1]' '[fd00::2]' '[fd00::3]'", tmp_path)
    assert tomllib.loads((tmp_path / "site/server-3/server.toml").read_text())["listen"] == "[fd00::3]:7440"


def test_a_flag_that_is_set_to_true_is_on(lab):
    lab.volume("create", "chip")
    lab.client("client").plain("touch chip/f")
    ahead(f"volume delete {lab.folder} chip --destroy=yes")
    assert "/chip" not in ahead(f"volume list {lab.folder}").output


@pytest.mark.parametrize("words, cause", [
    ("cluster init site fd00::17", "brackets"),
    ("cluster init site fs1 fs2 --fs3", "--fs3"),
    ("backup site file --volume ''", "--volume: its value is empty"),
    ("backup site --volume= file other", "--volume=: its value is empty"),
    ("import '' there", "FROM: its value is empty"),
    ("host add site farm --users 1000 --users 2000", "--users: it is given twice"),
    ("run --patience 5s --patience 9s -- true", "--patience is given twice"),
])
def test_what_could_mean_two_things_is_refused(tmp_path, words, cause):
    done = ahead(words, tmp_path, status=None)
    assert done.status in (1, 2) and cause in done.errors
    assert list(tmp_path.iterdir()) == []
