"""For restores after a group has lost its disk."""
import time

from harness import ahead, eventually
from harness.rigs.cluster import data


def back_up_with_an_older_root(lab, client, before, after, is_older):
    """The volume `teams/chip` is made after both scripts. The root volume's snapshot is from between them, or from the end."""
    def take_snapshot():
        ahead(f"snapshot schedule {lab.folder} / daily --every 1d --keep 7")
        eventually(lambda: "daily." in ahead(f"snapshot list {lab.folder} /").output)
    ahead(f"user add {lab.folder} tape --backup", lab.scratch)
    client.plain(before)
    is_older and take_snapshot()
    client.plain(after)
    lab.volume("create", "teams/chip")
    client.plain("umask 022; echo secret >teams/chip/plan")
    is_older or take_snapshot()
    ahead("backup ./tape backup", lab.scratch)


def back_up(lab):
    """Returns root's client."""
    root = lab.client("root", user="0:0")
    root.plain("mkdir -m 755 teams")
    lab.volume("create", "teams/chip --mode 755", group=2), lab.volume("create", "tools", group=1)
    root.plain("umask 022; echo old | tee readme tools/cc teams/chip/plan")
    ahead(f"backup {lab.folder} sunday", lab.scratch)
    return root


def lose_group_1(lab, root):
    root.daemon("stop")
    time.sleep(2)  # Group 2 fetches the table of volumes several times a second.
    lab.server(1, "stop"), lab.server(1, "wipe")
    (data(lab, 1) / "found").touch()
    lab.server(1, "start")
    eventually(lambda: any(one["state"].startswith("lost") for one in lab.volumes().values()))


def bob_reads(lab, path):
    return lab.client("bob", user="1002:1002").plain(f"cat {path}", status=None).output


def lose_disk(lab, server):
    lab.server(server, "wipe")
    (data(lab, server) / "found").touch()
    lab.server(server, "start")
