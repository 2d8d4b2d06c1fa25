"""Several users make random calls with random access lists, on the share and on local disk, and must get the same answers."""
import json
import os
import random
import subprocess

import pytest
from harness import PROGRAMS, PYTHON, Job, ahead
from harness.access_lists import ACCESS, DEFAULT, packed

USERS = ["0:0", "1001:500:501", "1002:501:502", "1003:503:500:502", "1004:504"]
UIDS, GIDS = [1001, 1002, 1003, 1004], [500, 501, 502, 503]
FOLDERS = ["a", "b", "a/a", "a/b", "b/a"]
FILES = [f"{folder}/{name}" for folder in [".", *FOLDERS] for name in "fg"]
PLAYER = f"umask 022; exec {PYTHON} {PROGRAMS}/rights_player.py"


def random_list(dice, is_spoilt=False):
    def rights():
        return dice.choice(["rwx", "rwx", "rwx", "rx", "rx", "rw", "wx", "r", "w", "x", "-"])

    def named(kind, ids):
        return [f"{kind}:{one}:{rights()}" for one in sorted(dice.sample(ids, dice.choice([0, 1, 1, 2, 3])))]
    users, groups = named("u", UIDS), named("g", GIDS)
    mask = [f"m::{rights()}"] if users or groups or dice.random() < 0.5 else []
    entries = [f"u::{dice.choice(['rwx', rights()])}", *users, f"g::{rights()}", *groups, *mask, f"o::{rights()}"]
    if is_spoilt:  # which nearly always makes it invalid
        dice.choice([dice.shuffle, lambda _: entries.pop(dice.randrange(len(entries)))])(entries)
    return packed(",".join(entries)).hex()


def random_calls(dice):
    folder, file = dice.choice(FOLDERS), dice.choice(FILES)
    path, kind = dice.choice([folder, file]), dice.choice([ACCESS, ACCESS, DEFAULT])
    mode = dice.choice([0o777, 0o777, 0o666, 0o775, 0o750, dice.randrange(0o1000)])
    looks = [["stat", path], ["get", path, ACCESS], ["get", path, DEFAULT], ["names", path], ["access", path]]
    changes = [[["mkdir", folder, mode]], [["create", file, mode]], [["umask", dice.choice([0, 0o2, 0o22, 0o77])]],
               [["set", path, kind, random_list(dice)]], [["set", path, kind, random_list(dice)]], [["remove", path, kind]],
               [["chmod", folder, mode | dice.choice([0, 0o1000, 0o2000])]], [["chmod", file, mode]],
               [["chown", path, dice.choice([-1, *UIDS]), dice.choice(GIDS)]],
               [["rename", file, dice.choice(FILES)]], [["unlink", file]],
               [["try", path, kind, random_list(dice, is_spoilt=True)]],
               [["mkfifo", f"{folder}/p", mode], ["get", f"{folder}/p", ACCESS], ["stat", f"{folder}/p"],
                ["unlink", f"{folder}/p"]],
               [["symlink", f"{folder}/s"], ["stat", f"{folder}/s"], ["unlink", f"{folder}/s"]]]
    uses = [["list", folder], ["use", file, dice.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR])]]
    return dice.choice(changes) + dice.sample(looks + uses, 3)


def play(player, calls):
    player.tell(json.dumps(calls) + "\n")
    return json.loads(player.read_line() or pytest.fail(player.errors))


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can be several users on local disk")
@pytest.mark.parametrize("seed, how", [(1, "mount"), (2, "job"), (3, "chaos"),
                                       pytest.param(4, "mixed", marks=pytest.mark.lab(leases=True))])
def test_the_share_answers_as_local_disk_does(lab, seed, how):
    dice = random.Random(int(os.environ.get("AHEAD_SEED", 0)) * 10 + seed)
    clients = [lab.client(f"user{index}", user=user) for index, user in enumerate(USERS)]
    for top in clients[0].mount / "top", lab.scratch / "top":
        top.mkdir()
        top.chmod(0o777)
    clients[0].mount.chmod(0o755)

    def on_share(client):
        way = dice.choice(["mount", "job"]) if how == "mixed" else how
        if way == "mount":
            return client.start_plain(PLAYER, cwd="top", stdin=subprocess.PIPE)
        return client.start(PLAYER, *["--chaos", "0.2"] * (way == "chaos"), cwd="top", stdin=subprocess.PIPE)
    players = [(user, on_share(client), lab.adopt(Job(f"{PLAYER} {user}", lab.scratch / "top", stdin=subprocess.PIPE)))
               for user, client in zip(USERS, clients)]
    lists_read = refusals = 0
    for turn in range(250):
        user, share, disk = dice.choice(players)
        calls = [call for _ in range(dice.randint(1, 5)) for call in random_calls(dice)]
        for call, got, expected in zip(calls, play(share, calls), play(disk, calls), strict=True):
            assert got == expected, f"turn {turn}, user {user}: {call}, among {calls}"
            lists_read += call[0] == "get" and expected.startswith("02")
            refusals += expected == "EACCES"
    assert lists_read > 50 and refusals > 50
    for _, share, _ in players:
        share.finish()
    ahead(f"fsck {lab.folder}")
