"""An incremental backup holds the difference of two snapshots, and restores what a full one would."""
import random
import shutil

import pytest
from harness import BIN, Lab, ahead
from harness.rigs.copying import change_at_random

PICTURE = """find . -printf '%p %y %m %U:%G %n %T@ %l\\n' | sort; find . -type f | sort | xargs -r cksum
    find . ! -type l | sort | xargs getfattr -d -m-"""


def test_its_size_goes_by_what_has_changed(lab):
    client = lab.client("client")
    client.run("mkdir -p tree/{1..30}; touch tree/{1..30}/{1..50}")
    ahead(f"backup {lab.folder} 0", lab.scratch)
    for day, change in enumerate([":", "echo text >tree/7/7", "mv tree moved", "rm -r moved/1?"], 1):
        client.run(change)
        ahead(f"backup {lab.folder} {day} --since {day - 1}", lab.scratch)
        assert (lab.scratch / str(day)).stat().st_size < 1000
    assert (lab.scratch / "4").read_bytes().startswith(b"AheadFS backup, format 4\n")  # which an older release refuses
    assert "It is whole: 1021 files" in ahead("verify-backup 4", lab.scratch).output


def test_every_day_of_a_random_history_is_restored(lab):
    client, dice, pictures = lab.client("client"), random.Random(2), []
    lab.volume("create", "chip")
    for top in "tree", "chip/tree":
        (client.mount / top).mkdir()
    for day in range(10):
        for _ in range(16):
            change_at_random(client.mount / dice.choice(["tree", "chip/tree"]), dice)
        client.plain({2: f"{BIN}/ahead clone chip/tree chip/twin", 3: "setfacl -m u:7001:rx,d:g:500:r tree chip",
                      4: f"{BIN}/ahead restore {lab.folder} {lab.scratch}/1 --path tree --to back",
                      5: f"{BIN}/ahead snapshot create {lab.folder} chip kept", 6: "setfacl -b tree",
                      7: f"{BIN}/ahead volume create {lab.folder} chip/runs; echo new >chip/runs/f",
                      8: f"{BIN}/ahead snapshot delete {lab.folder} chip kept"}.get(day, ":"))
        pictures.append([client.plain(PICTURE, cwd=top).output for top in ("tree", "chip/tree")])
        ahead(f"backup {lab.folder} {day}" + (f" --since {max(day - dice.choice([1, 1, 3]), 0)}" if day else ""), lab.scratch)
    with Lab() as new:
        ahead(f"restore {new.folder} 9", lab.scratch)
        restored = new.client("client")
        assert restored.plain(PICTURE).output == client.plain(PICTURE).output
        for day, expected in enumerate(pictures):
            for top, picture in zip(["tree", "chip/tree"], expected):
                ahead(f"restore {new.folder} {day} --path {top} --to {top}{day}", lab.scratch)
                assert restored.plain(PICTURE, cwd=f"{top}{day}").output == picture
    ahead(f"fsck {lab.folder}")


def test_a_volume_that_has_gone_back_in_time_is_listed_whole(lab):
    """It takes another snapshot with the id of the one that the earlier backup shows."""
    data, client = lab.folder / "server-1/data", lab.client("client")
    client.plain("echo old >file")
    ahead(f"backup {lab.folder} first", lab.scratch)
    lab.server(1, "stop")
    shutil.copytree(data, lab.scratch / "old")
    lab.server(1, "start")
    client.plain("echo lost >file")
    ahead(f"backup {lab.folder} second --since first", lab.scratch)
    lab.server(1, "stop")
    shutil.rmtree(data)
    shutil.copytree(lab.scratch / "old", data)
    lab.server(1, "start")
    ahead(f"backup {lab.folder} third --since second", lab.scratch)
    ahead(f"restore {lab.folder} third --path file --to restored", lab.scratch)
    assert lab.client("other").plain("cat file restored").output == "old\nold\n"


@pytest.mark.parametrize("earlier, later", [("live", "{site} --snapshot new"), ("{site} --snapshot old", "live"),
                                            ("{site} --snapshot new", "{site} --snapshot old")])
def test_a_backup_of_the_live_volume_or_of_an_older_snapshot_fits_into_a_chain(lab, earlier, later):
    client = lab.client("client")
    ahead(f"user add {lab.folder} live --backup", lab.scratch)
    for name in "old", "new":
        client.plain(f"echo {name} >file; {BIN}/ahead snapshot create {lab.folder} / {name}; echo live >file")
    for file, source in ("1", earlier), ("2 --since 1", later), ("3 --since 2", earlier):
        folder, _, option = source.format(site=lab.folder).partition(" ")
        ahead(f"backup {folder} {file} {option}", lab.scratch)
    for file in 2, 3:
        ahead(f"restore {lab.folder} {file} --path file --to {file}", lab.scratch)
    assert client.plain("cat 2 3").output.split() == [later.split()[-1], earlier.split()[-1]]
