"""What a backup with read-only credentials saves, and the numbers under which its volumes come back."""
import pytest
from harness import Lab, ahead, eventually


def numbers(lab):
    return {path: row["volume"] for path, row in lab.volumes().items()}


@pytest.mark.parametrize("snapshots", ["none", "one taken by hand", "a schedule that was removed"])
def test_a_volume_without_a_recent_snapshot_is_saved_as_it_is_now(lab, snapshots):
    client = lab.client("client")
    ahead(f"user add {lab.folder} tape --backup", lab.scratch)
    ahead(f"snapshot schedule {lab.folder} / daily --every 1d --keep 2")
    eventually(lambda: "daily." in ahead(f"snapshot list {lab.folder} /").output)
    lab.volume("create", "chip")
    client.plain("echo sunday >chip/day; head -c 3M /dev/urandom >chip/image")
    if snapshots == "one taken by hand":
        ahead(f"snapshot create {lab.folder} chip tapeout")
    elif snapshots != "none":
        ahead(f"snapshot schedule {lab.folder} chip daily --every 1d --keep 2")
        eventually(lambda: "daily." in ahead(f"snapshot list {lab.folder} chip").output)
        ahead(f"snapshot unschedule {lab.folder} chip daily")
    full = ahead("backup tape sunday", lab.scratch)
    assert "/ is read from the snapshot daily." in full.output and "/chip is read as it is now" in full.errors
    saved = client.plain("echo monday >chip/day; echo more >>chip/image; cat chip/day; md5sum chip/image").output
    ahead("backup tape monday --since sunday", lab.scratch)
    assert (lab.scratch / "monday").stat().st_size < 200_000
    with Lab() as new:
        ahead(f"restore {new.folder} monday", lab.scratch)
        assert new.client("client").plain("cat chip/day; md5sum chip/image").output == saved


@pytest.mark.parametrize("way", [[""], ["--volume /", "--volume board", "--volume chip", "--volume chip/rtl"]],
                         ids=["all at once", "one by one"])
def test_restored_volumes_keep_their_numbers(lab, way):
    """A shared host's credentials list the volumes that it may use by number."""
    for path in "chip", "board", "chip/rtl":
        lab.volume("create", path)
    lab.client("client").plain("for path in chip board chip/rtl; do echo $path >$path/f; done")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab() as new:
        for words in way:
            ahead(f"restore {new.folder} file {words}", lab.scratch)
        assert numbers(new) == numbers(lab) == {"/": 0, "/chip": 1, "/board": 2, "/chip/rtl": 3}
        new.volume("create", "later")
        root = new.client("root", user="0:0")
        assert root.plain("chmod 755 .; cat chip/f board/f chip/rtl/f").output == "chip\nboard\nchip/rtl\n"
        ahead(f"fsck {new.folder}"), ahead(f"cluster status {new.folder}"), ahead(f"backup {new.folder} next", lab.scratch)


def test_a_volume_whose_number_is_taken_gets_none_of_the_backups_others_and_says_so(lab):
    lab.volume("create", "chip"), lab.volume("create", "board")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab() as new:
        new.volume("create", "other")
        assert "was volume 1, and here it is volume 3" in ahead(f"restore {new.folder} file --volume chip", lab.scratch).errors
        ahead(f"restore {new.folder} file --volume board", lab.scratch)
        assert numbers(new) == {"/": 0, "/other": 1, "/board": 2, "/chip": 3}
