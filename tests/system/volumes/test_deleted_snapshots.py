"""Programs that are still inside a snapshot when it is deleted."""
import subprocess

import pytest
from harness import BIN, ahead


@pytest.mark.lab(seconds=110)
@pytest.mark.parametrize("way", ["plain", "ahead"])
def test_a_program_in_a_deleted_snapshot_is_not_given_the_files_of_a_later_one(lab, way):
    """The later one has the same slot, and so the same inode numbers. A `cp -a` or `tar` must not mix the two."""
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
    # Each of these has its own way in, and goes on after the client has seen the later snapshot.
    others = [start(f"{before}; echo; read _; {after}", stdin=subprocess.PIPE) for before, after in [
        ("exec 3<.snapshot/monday/project/b", "cat <&3"),
        ("cd .snapshot/monday/project; cat a b >/dev/null", "cat a"),
        ("cd .snapshot/monday", "cd project; cat b"),
        ("cd .snapshot/monday/project", "cat a" if way == "ahead" else f"{BIN}/ahead run -- cat a")]]
    for other in others:
        other.read_line()
    snapshot("delete", "monday")
    snapshot("create", "friday")
    go.touch()
    assert reader.finish(None).output in ("", "monday\n")
    for run in bob.plain, bob.run:
        assert run("cd .snapshot/friday/project; cat a b; ls").output == "friday\nfriday\na\nb\n"
    assert [(other.tell(), other.finish(None).output)[1] in ("", "monday\n") for other in others] == [True] * len(others)
