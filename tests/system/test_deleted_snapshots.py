"""Programs that are still inside a snapshot when it is deleted."""
import pytest
from harness import ahead


@pytest.mark.lab(seconds=110)
@pytest.mark.parametrize("way", ["plain", "ahead"])
@pytest.mark.known_bug("u6")
def test_a_program_in_a_deleted_snapshot_is_not_given_the_files_of_a_later_one(lab, way):
    """A snapshot's inode numbers hold only its slot, and Snapshots::free_slot (src/server/sequencer/snapshots.cc:45) gives a slot out
    again when its turn comes, however lately it was freed. A program that is in the deleted snapshot then goes on in the new one
    without any error, so a `cp -a` or `tar` mixes two moments. Under a schedule every slot comes round within 125 periods."""
    ann, bob, go = lab.client("ann"), lab.client("bob"), lab.scratch / "go"

    def snapshot(verb, name):
        ahead(f"snapshot {verb} {lab.folder} / {name}")
    ann.plain("mkdir project; echo monday | tee project/a >project/b; sync project/b")
    snapshot("create", "monday")
    ann.plain("echo friday | tee project/a >project/b; sync project/b")
    for number in range(124):
        snapshot("create", f"hourly-{number}")
        snapshot("delete", f"hourly-{number}")

    start = bob.start if way == "ahead" else bob.start_plain
    reader = start(f"cd .snapshot/monday/project; cat a; until [ -e {go} ]; do sleep 0.1; done; cat b")
    assert reader.read_line() == "monday\n"
    snapshot("delete", "monday")
    snapshot("create", "friday")
    go.touch()
    assert reader.finish(None).output in ("", "monday\n")
