"""A volume's copies of the folders above it must agree with those, after a disaster too."""
import contextlib
import shutil
import socket
import subprocess

import pytest
from harness import ahead, eventually, local
from harness.rigs.cluster import admit_users, await_spare, data, fresh_client, spare_host
from harness.rigs.operator import HASTY


def found_again(lab, servers):
    """ "Most disks are lost for good" in docs/operate/recovery.md. The last server's disk survives."""
    *lost, survivor = servers
    lab.server(",".join(map(str, lost)), "wipe")
    shutil.rmtree(data(lab, survivor) / "cluster")
    for number in servers:
        (data(lab, number) / "found").touch()
    lab.server(",".join(map(str, servers)), "start")
    await_spare(lab.folder / f"server-{survivor}", 1)
    admit_users(lab)


@pytest.mark.lab(servers=6, groups=2, seconds=115)
@pytest.mark.parametrize("lost", ["nothing", "chmod"])
@pytest.mark.parametrize("group", ["above", "below"])
def test_a_volume_goes_by_the_true_mode_of_the_folder_above_after_a_new_founding(lab, group, lost):
    """Whichever of the two volumes has lost the chmod, the folder is open, and its ghost is closed."""
    servers, modes = ((1, 2, 3), (755, 700)) if group == "above" else ((4, 5, 6), (700, 755))
    root = lab.client("root", user="0:0")
    root.plain(f"mkdir -m {modes[0] if lost == 'chmod' else 755} teams")
    lab.volume("create", "teams/chip", group=2)
    root.plain("echo a >teams/chip/f")
    await_spare(lab.folder / f"server-{servers[0]}", 1)
    lab.server(servers[2], "stop")
    if lost == "chmod":
        root.plain(f"chmod {modes[1]} teams")
    root.daemon("stop")
    found_again(lab, servers)
    ahead(f"fsck {lab.folder}")
    bob = lab.client("bob", user="1002:1002", settings=HASTY)
    assert bob.plain("stat -c %a teams; sleep 3; cat teams/chip/f").output == "755\na\n"


def restore_projects_above_two_volumes(lab, is_lost, mode):
    """The volume projects holds the folder live, which holds the volume chip, which holds the volume rtl."""
    root = lab.client("root", user="0:0")
    lab.volume("create", "projects", group=2)
    root.plain(f"mkdir -m {mode} projects/live")
    lab.volume("create", "projects/live/chip", group=1)
    lab.volume("create", "projects/live/chip/rtl", group=1)
    root.plain("echo secret | tee projects/live/chip/{,rtl/}f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    root.daemon("stop")
    if is_lost:
        lab.server(2, "wipe")
        (data(lab, 2) / "found").touch()
        lab.server(2, "start")
        ahead(f"restore {lab.folder} file --volume projects", lab.scratch)
    root.daemon("start")
    return root


CASES = pytest.mark.parametrize("is_lost, volume", [(False, "chip/rtl"), (True, "chip"), (True, "chip/rtl")], ids=["not-lost", "child", "grandchild"])


@pytest.mark.lab(servers=2, groups=2)
@CASES
def test_closing_a_restored_folder_shuts_people_out_of_every_volume_below(lab, is_lost, volume):
    root = restore_projects_above_two_volumes(lab, is_lost, 755)
    eve = lab.client("eve", user="1005:1005", settings=HASTY)
    shell = eve.start_plain("echo in; read; cat later; echo mine >planted", cwd=f"projects/live/{volume}", stdin=subprocess.PIPE)
    shell.read_line()
    root.plain(f"chmod 700 projects/live; echo later >projects/live/{volume}/later")
    shell.tell()
    assert shell.finish(None).output == ""


@pytest.mark.lab(servers=2, groups=2)
@CASES
@pytest.mark.parametrize("mode, change", [(700, "755 projects/live"), (755, "775 projects/live/chip")], ids=["opened", "changed"])
def test_an_open_restored_folder_lets_people_into_every_volume_below(lab, is_lost, volume, mode, change):
    restore_projects_above_two_volumes(lab, is_lost, mode).plain(f"chmod {change}")
    bob = lab.client("bob", user="1002:1002", settings=HASTY)
    assert bob.plain(f"cat projects/live/{volume}/f").output == "secret\n"


@contextlib.contextmanager
def silent_known_servers(lab, number):
    """From its next start that server asks these for the table too, in turn, so it hears of a new one only every 10 s."""
    with contextlib.ExitStack() as stack:
        host = spare_host(lab, 0)
        ports = [stack.enter_context(socket.create_server((host, 0))).getsockname()[1] for _ in range(16)]
        config = lab.folder / f"server-{number}/server.toml"
        before, start, after = config.read_text().partition("known_servers = [")
        assert start
        config.write_text(before + start + "".join(f'"{host}:{port}", ' for port in ports) + after)
        yield


@pytest.mark.lab(servers=2, groups=2)
def test_a_restored_folder_guards_the_volumes_below_though_its_group_is_slow_to_ask_for_the_table(lab):
    with silent_known_servers(lab, 2):
        root = restore_projects_above_two_volumes(lab, True, 755)
        eve = lab.client("eve", user="1005:1005")
        shell = eve.start_plain("echo in; read; cat later", cwd="projects/live/chip/rtl", stdin=subprocess.PIPE)
        shell.read_line()
        root.plain("chmod 700 projects/live; echo later >projects/live/chip/rtl/later")
        shell.tell()
        assert shell.finish(1).output == ""
        root.plain("chmod 751 projects/live")
        assert lab.client("bob", user="1002:1002").plain("cat projects/live/chip/rtl/f").output == "secret\n"


@pytest.mark.lab(servers=3, groups=3)
def test_a_chmod_of_a_restored_folder_waits_for_a_sequencer_that_has_missed_the_new_table(lab):
    """Its table names the lost folder above /projects/live/chip, and with group 1 down it gets no other."""
    root = lab.client("root", user="0:0")
    lab.volume("create", "projects", group=2)
    root.plain("mkdir -m 755 projects/live")
    lab.volume("create", "projects/live/chip", group=3)
    ahead(f"backup {lab.folder} file", lab.scratch)
    root.daemon("stop")
    old_table = (data(lab, 3) / "volumes/table").read_bytes()
    lab.server(2, "wipe"), (data(lab, 2) / "found").touch(), lab.server(2, "start")
    ahead(f"restore {lab.folder} file --volume projects", lab.scratch)
    root.daemon("start")
    eve = lab.client("eve", user="1005:1005", settings=HASTY)
    reader = eve.start_plain("echo in; read; cat later", cwd="projects/live/chip", stdin=subprocess.PIPE)
    writer = root.start_plain("echo in; read; echo later >later", cwd="projects/live/chip", stdin=subprocess.PIPE)
    closer = root.start_plain("echo in; read; chmod 700 .", cwd="projects/live", stdin=subprocess.PIPE)
    reader.read_line(), writer.read_line(), closer.read_line()
    lab.server("all", "stop")
    for number in 2, 3:
        (data(lab, number) / "volumes/table").write_bytes(old_table), (data(lab, number) / "vouch").touch()
    lab.server("2,3", "start")
    closer.tell()
    has_closed = closer.finish(None).status == 0
    writer.tell(), writer.finish(), reader.tell()
    assert reader.finish(None).output == ("" if has_closed else "later\n")


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("way", ["volume by volume", "all at once"])
@pytest.mark.parametrize("when", ["once the table is back", "at once"])
def test_two_lost_volumes_are_restored_above_those_that_have_survived(lab, way, when):
    root = lab.client("root", user="0:0")
    root.plain("mkdir teams")
    for path, group in ("teams/projects", 1), ("teams/projects/chip", 2), ("teams/projects/chip/rtl", 2):
        lab.volume("create", path, group=group)
        root.plain(f"echo saved >{path}/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    root.daemon("stop")
    lab.server(1, "wipe")
    (data(lab, 1) / "found").touch()
    lab.server(1, "start")
    if when == "once the table is back":
        eventually(lambda: "/teams/projects/chip/rtl" in ahead(f"volume list {lab.folder}", status=None).output)
    if way == "all at once":  # which passes over the survivors
        assert "2 volumes could not be restored" in ahead(f"restore {lab.folder} file", lab.scratch, status=1).errors
    else:
        for path in "/", "teams/projects":
            ahead(f"restore {lab.folder} file --volume {path}", lab.scratch)
    bob = lab.client("bob", user="1002:1002", settings=HASTY)
    assert bob.plain("cat teams/projects/{,chip/,chip/rtl/}f").output == "saved\n" * 3
    inside = bob.start_plain("echo in; read; cat later", cwd="teams/projects/chip/rtl", stdin=subprocess.PIPE)
    inside.read_line()
    root.daemon("start")
    root.plain("chmod 700 teams; echo later >teams/projects/chip/rtl/later")
    inside.tell()
    assert inside.finish(None).output == ""


@pytest.mark.lab(servers=3, groups=3)
@pytest.mark.parametrize("disk", ["a copy", "rolled back"])
def test_a_volume_that_has_lost_the_closing_of_a_folder_above_stays_closed(lab, disk):
    """With the volume above down, so that it lasts. A device that is rolled back keeps its inodes."""
    root = lab.client("root", user="0:0")
    lab.volume("create", "teams", group=3)
    lab.volume("create", "teams/chip", group=2)
    number = root.plain("cd teams/chip; echo secret >f; chmod 644 f; stat -c %i f").output.strip()
    lab.server(2, "stop"), local(f"cp -a {data(lab, 2)} copy", lab.scratch), lab.server(2, "start")
    root.plain("chmod 700 teams")
    lab.server("2,3", "kill")
    volumes = data(lab, 2) / "volumes"
    local(f"rm -r {data(lab, 2)}; mv copy {data(lab, 2)}" if disk == "a copy" else f"rm -r {volumes}/*; cp -a copy/volumes/* {volumes}", lab.scratch)
    lab.server(2, "start")
    holds_back = lambda: "keeps users out of /teams/chip until it agrees with /teams on group 3" in lab.logs()["server-2"]
    eventually(lambda: holds_back() or lab.volumes()["/teams/chip"]["state"] == "served")
    bob = lab.client("bob", user="1002:1002", settings=["patience = '10s'"])
    assert bob.plain(f"cat .ahead-inodes/{number}", status=None).output == ""
    assert holds_back()
    lab.server(3, "start")
    assert lab.client("root2", user="0:0").plain("cat teams/chip/f").output == "secret\n"
    assert bob.plain(f"cat .ahead-inodes/{number}", status=None).output == ""


@pytest.mark.lab(servers=3, groups=3)
def test_it_stays_closed_while_the_group_above_answers_but_holds_that_volume_back(lab):
    root = lab.client("root", user="0:0")
    lab.volume("create", "teams", group=1), lab.volume("create", "teams/chip", group=2)
    number = root.plain("cd teams/chip; echo secret >f; chmod 644 f; stat -c %i f").output.strip()
    lab.server(2, "stop"), local(f"cp -a {data(lab, 2)} copy", lab.scratch), lab.server(2, "start")
    root.plain("chmod 700 teams")
    lab.server("all", "kill")
    local(f"rm -r {data(lab, 2)}; mv copy {data(lab, 2)}", lab.scratch)
    lab.server("1,2", "start")
    bob = lab.client("bob", user="1002:1002", settings=["patience = '10s'"])
    assert bob.plain(f"cat .ahead-inodes/{number}", status=None).output == ""


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("closing", ["chmod 700", "setfacl -m u:1002:-"])
def test_a_volume_that_has_lost_the_closing_of_a_folder_above_is_not_open_for_a_moment(lab, closing):
    """Bob's read is waiting when the volume comes back."""
    root = lab.client("root", user="0:0")
    root.plain("chmod 755 .; mkdir -m 755 teams")
    lab.volume("create", "teams/chip", group=2)
    number = root.plain("cd teams/chip; echo secret >f; chmod 644 f; stat -c %i f").output.strip()
    lab.server(2, "stop"), local(f"cp -a {data(lab, 2)} copy", lab.scratch), lab.server(2, "start")
    root.plain(f"{closing} teams")
    lab.server(2, "kill")
    volumes = data(lab, 2) / "volumes"
    local(f"rm -r {volumes}/*; cp -a copy/volumes/* {volumes}", lab.scratch)
    reader = lab.client("bob", user="1002:1002").start_plain(f"cat .ahead-inodes/{number}")
    lab.server(2, "start")
    assert reader.finish(None).output == ""
    assert lab.client("root2", user="0:0").plain("cat teams/chip/f").output == "secret\n"


@pytest.mark.lab(servers=2, groups=2)
def test_two_single_servers_whose_volumes_nest_both_ways_start_together(lab):
    path = "."
    for name, group in ("a", 2), ("b", 1), ("c", 2), ("d", 1):
        lab.volume("create", path := f"{path}/{name}", group=group)
    fresh_client(lab).plain(f"echo saved >{path}/f")
    lab.server("all", "kill"), lab.server("all", "start")
    assert fresh_client(lab).plain(f"cat {path}/f").output == "saved\n"


@pytest.mark.lab(servers=2, groups=2)
def test_a_volume_follows_the_folder_above_when_the_only_disk_that_had_its_chmod_goes_back(lab):
    """The folder's own server has lost a saved change, so the folder is open again, and the volume with it."""
    root = lab.client("root", user="0:0")
    root.plain("chmod 755 .; mkdir -m 755 teams")
    lab.volume("create", "teams/chip", group=2)
    root.plain("echo secret >teams/chip/f; chmod 644 teams/chip/f")
    lab.server(1, "stop"), local(f"cp -a {data(lab, 1)} copy", lab.scratch), lab.server(1, "start")
    root.plain("chmod 700 teams")
    lab.server(1, "kill")
    local(f"rm -r {data(lab, 1)}; mv copy {data(lab, 1)}", lab.scratch)
    lab.server(1, "start")
    bob = lab.client("bob", user="1002:1002")
    assert bob.plain("stat -c %a teams").output == "755\n"
    eventually(lambda: bob.plain("cat teams/chip/f", status=None).output == "secret\n")


@pytest.mark.lab(servers=2, groups=2)
def test_a_chmod_above_that_a_power_cut_has_left_unfinished_keeps_nobody_out_of_the_volume(lab):
    """Its client is gone, and the servers wait 25 s for it. Group 2 holds the change up, and Bob can tell that it has begun."""
    root, bob = lab.client("root", user="0:0"), lab.client("bob", user="1002:1002")
    root.plain("chmod 755 .; mkdir -m 700 teams")
    lab.volume("create", "teams/chip", group=1), lab.volume("create", "teams/board", group=2)
    number = root.plain("cd teams/chip; echo saved >f; chmod 644 f; stat -c %i f").output.strip()
    lab.server(2, "kill")
    change = root.start_plain("chmod 755 teams")
    eventually(lambda: bob.plain(f"cat .ahead-inodes/{number}", status=None).output or change.process.poll() is not None)
    root.daemon("kill"), lab.server(1, "kill"), lab.server("all", "start")
    assert fresh_client(lab, user="0:0", settings=["patience = '15s'"]).plain("cat teams/chip/f").output == "saved\n"
