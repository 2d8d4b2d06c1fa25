"""Backups, and snapshots of several volumes, are of one moment (P83)."""
import contextlib
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BIN, PYTHON, Job, Lab, ahead, eventually
from harness.rigs.releases import EARLIER, needs_earlier_release
from harness.writer import Writer

TWO_SINGLE_SERVERS = pytest.mark.lab(servers=2, groups=2)
RING = ["a", ".", "b", "b/below", "c"]

# Each number is saved in one volume before it is written to the next.
RING_WRITER = f"""exec {PYTHON} -c 'import itertools, os, select, sys
files = [os.open(volume + "/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for volume in {json.dumps(RING)}]
for number in itertools.count(1):
    for file in files: os.write(file, b"%d\\n" % number), os.fsync(file)
    if number == 1: print(flush=True)
    if select.select([sys.stdin], [], [], 0)[0]: break'"""


def make_ring(lab):
    for path, group in ("a", 1), ("b", lab.groups), ("b/below", 1), ("c", lab.groups):
        lab.volume("create", path, group=group)


@contextlib.contextmanager
def writing(lab):
    make_ring(lab)
    writer = lab.client("writer").start_plain(RING_WRITER, stdin=subprocess.PIPE)
    assert writer.read_line() == "\n", writer.errors
    yield
    writer.tell(), writer.finish()


def ends(client, inside="."):
    """The last number in each volume, once it has checked that some moment had them all."""
    found = [int(line) for line in client.plain("; ".join(f"wc -l <{volume}/{inside}/log" for volume in RING)).output.split()]
    assert found == sorted(found, reverse=True) and found[0] - found[-1] <= 1, dict(zip(RING, found))
    return found


def cuts(lab, volume):
    report = json.loads(ahead(f"snapshot list {lab.folder} {volume} --json").output)
    return {one["name"]: one["cut"] for one in report["snapshots"]}


def snapshots(lab, volume):
    return list(cuts(lab, volume))


def restored_ends(lab, file):
    with Lab() as new:
        ahead(f"restore {new.folder} {file}", lab.scratch)
        return ends(new.client("root", user="0:0"))


@TWO_SINGLE_SERVERS
def test_a_backup_shows_no_volume_ahead_of_one_that_was_written_first(lab):
    with writing(lab):
        made = [ahead(f"backup {lab.folder} {words}", lab.scratch) for words in ("full", "next --since full")]
    assert [one.errors for one in made] == ["", ""]
    assert restored_ends(lab, "full") <= restored_ends(lab, "next")
    assert [snapshots(lab, volume) for volume in RING] == [[]] * len(RING)


@TWO_SINGLE_SERVERS
def test_commands_that_meet_each_take_their_snapshots_at_one_moment(lab):
    with writing(lab), ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda number: ahead(f"snapshot create {lab.folder} / s{number} --recursive"), range(8)))
        saved = ahead(f"backup {lab.folder} file --snapshot s0", lab.scratch)
    reader = lab.client("reader")
    assert len({tuple(ends(reader, f".snapshot/s{number}")) for number in range(8)}) > 1
    assert saved.errors == ""


def check_snapshots_during(lab, disturb):
    taken = 0
    with writing(lab), ThreadPoolExecutor(1) as pool:
        reader = lab.client("reader")
        faults = pool.submit(disturb)
        while (taken == 0 or not faults.done()) and (taken := taken + 1) < 120:
            ahead(f"snapshot create {lab.folder} / s{taken} --recursive --patience 100s")
            ends(reader, f".snapshot/s{taken}")
        faults.result()
    return taken


@pytest.mark.lab(servers=3, seconds=120)
@pytest.mark.parametrize("fault, cure", [("kill", "start"), ("pause", "resume")])
def test_snapshots_are_of_one_moment_through_failovers(lab, fault, cure):
    def disturb():
        for volume in "a", "c":
            victim = lab.leader(volume)
            lab.server(victim, fault)
            eventually(lambda: lab.leader(volume) != victim)
            lab.server(victim, cure)
    check_snapshots_during(lab, disturb)


@TWO_SINGLE_SERVERS
def test_snapshots_are_of_one_moment_through_moves(lab):
    moves = [("a", 2), ("c", 1), ("a", 1), ("c", 2)]
    check_snapshots_during(lab, lambda: [lab.volume("move", volume, group=group) for volume, group in moves])


@pytest.mark.lab(servers=6, groups=2, seconds=120)
@pytest.mark.parametrize("fault, cure", [("kill", "start"), ("pause", "resume")])
def test_snapshots_are_of_one_moment_through_failovers_and_moves(lab, fault, cure):
    """Only here does a volume move between replicated groups, and while a server is catching up."""
    def disturb():
        for volume, group in ("a", 2), ("c", 1):
            victim = lab.leader(volume)
            lab.server(victim, fault)
            eventually(lambda: lab.leader(volume) != victim)
            lab.server(victim, cure)
            lab.volume("move", volume, group=group)
    assert check_snapshots_during(lab, disturb) > 1


def test_recursive_takes_only_the_volumes_below_and_names_one_that_refuses(lab):
    make_ring(lab)
    assert "Took 2 snapshots at one moment" in ahead(f"snapshot create {lab.folder} b first --recursive").output
    assert [volume for volume in RING if snapshots(lab, volume)] == ["b", "b/below"]
    again = ahead(f"snapshot create {lab.folder} / first --recursive", status=1)
    assert "/b/below is left out: it already has a snapshot of that name" in again.errors
    assert all(snapshots(lab, volume) == ["first"] for volume in RING)


@TWO_SINGLE_SERVERS
def test_schedules_that_fall_due_together_share_a_moment_and_a_backup_reads_it(lab):
    """A server that stalls for half a second misses a cut, and its list then says so."""
    def shared():
        return [name for name, cut in set.intersection(*(set(cuts(lab, volume).items()) for volume in RING)) if cut]

    def backs_up_one_moment():
        saved = ahead("backup tape file", lab.scratch)
        return saved.errors == "" and saved.output.count("from the snapshot slow.") == len(RING)

    ahead(f"user add {lab.folder} tape --backup", lab.scratch)
    with writing(lab):
        for volume in RING:
            ahead(f"snapshot schedule {lab.folder} {volume} slow --every 2s --keep 60")
        ahead(f"snapshot schedule {lab.folder} a quick --every 1s --keep 30")
        eventually(lambda: len(shared()) > 2)
        eventually(backs_up_one_moment)
    reader = lab.client("reader")
    for name in shared():
        ends(reader, f".snapshot/{name}")


def test_a_backup_says_when_its_volumes_are_of_different_moments(lab):
    lab.volume("create", "a")
    ahead(f"snapshot create {lab.folder} / apart"), ahead(f"snapshot create {lab.folder} a apart")
    assert "not all of one moment" in ahead(f"backup {lab.folder} file --snapshot apart", lab.scratch).errors


@TWO_SINGLE_SERVERS
def test_a_schedule_goes_on_while_the_first_group_is_down(lab):
    lab.volume("create", "far", group=2)
    ahead(f"snapshot schedule {lab.folder} far often --every 1s --keep 100")
    client = lab.client("client")
    count = client.start_plain("cd far/.snapshot; ls | wc -l; while read; do ls | wc -l; done", stdin=subprocess.PIPE)
    before = int(count.read_line())
    lab.server(1, "kill")
    eventually(lambda: count.tell() or int(count.read_line()) > before + 3)


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("fault, cure", [("kill", "start"), ("pause", "resume")])
def test_with_a_group_down_the_others_are_covered_and_the_command_says_so(lab, fault, cure):
    make_ring(lab)
    lab.client("client").plain("for volume in . a b b/below c; do echo $volume >$volume/f; done")
    ahead(f"backup {lab.folder} file", lab.scratch)
    whole = (lab.scratch / "file").read_bytes()
    lab.server(2, fault)
    taken = ahead(f"snapshot create {lab.folder} / some --recursive --patience 5s", status=1)
    assert "Took 3 snapshots" in taken.output and "/b is left out: it is down" in taken.errors
    partial = ahead(f"backup {lab.folder} file --patience 5s", lab.scratch, status=1)
    assert "lacks 2 volumes" in partial.errors and partial.errors.endswith("/b, /c\n")
    assert (lab.scratch / "file.older-1").read_bytes() == whole
    assert json.loads(ahead("verify-backup file --json", lab.scratch, status=1).output)["lacking"] == ["/b", "/c"]
    with Lab() as new:
        assert "lacks 2 volumes" in ahead(f"restore {new.folder} file", lab.scratch, status=1).errors
        assert new.client("root", user="0:0").plain("cat f a/f b/below/f").output == ".\na\nb/below\n"
    lab.server(2, cure)
    ahead(f"backup {lab.folder} next --since file", lab.scratch)
    with Lab() as new:
        ahead(f"restore {new.folder} next", lab.scratch)
        assert new.client("root", user="0:0").plain("cat f a/f b/f b/below/f c/f").output == ".\na\nb\nb/below\nc\n"


@pytest.mark.lab(servers=3, groups=3)
@pytest.mark.parametrize("fault, cure", [("kill", "start"), ("pause", "resume")])
def test_writers_go_on_whichever_server_fails_while_cuts_are_being_taken(lab, fault, cure):
    """Every server takes cuts for the schedules, and for the commands."""
    for group in 2, 3:
        lab.volume("create", f"on{group}", group=group)
        ahead(f"snapshot schedule {lab.folder} on{group} often --every 1s --keep 2")
    writer = Writer(lab.client("writer"), False)
    commands = lab.adopt(Job(f"i=0; while :; do {BIN}/ahead snapshot create {lab.folder} / s$((i++)) --recursive --keep-for 1s "
                             "--patience 1s; done >/dev/null 2>&1", lab.scratch))
    for victim in 2, 3:
        lab.server(victim, fault), writer.goes_on(20)
        (lab.folder / f"server-{victim}/data/vouch").touch()
        lab.server(victim, cure), writer.goes_on(20)
    commands.kill(), writer.finish(), writer.check(lab.client("reader"))


@needs_earlier_release
def test_during_an_upgrade_a_backup_has_every_volume_and_says_that_their_moments_differ(monkeypatch):
    with contextlib.ExitStack() as stack:
        with monkeypatch.context() as earlier:
            earlier.setattr("harness.lab.BIN", EARLIER)
            lab = stack.enter_context(Lab(servers=2, groups=2))
            make_ring(lab)
        for server in 2, 1:
            assert "not all of one moment" in ahead(f"backup {lab.folder} file", lab.scratch).errors
            assert len(json.loads(ahead("verify-backup file --json", lab.scratch).output)["volumes"]) == len(RING)
            assert "yet to be upgraded" in ahead(f"snapshot create {lab.folder} / s{server} --recursive", status=1).errors
            lab.server(server, "stop"), lab.server(server, "start")
        assert ahead(f"backup {lab.folder} file", lab.scratch).errors == ""
