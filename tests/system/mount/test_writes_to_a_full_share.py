"""What programs on the mount are told when the servers have no room for their writes."""
import subprocess

import pytest
from harness import PYTHON, ahead
from harness.own_disks import MIB, OwnDisks, await_refusal, needs_root
from harness.rigs.program import ASK, ask

pytestmark = needs_root
FAR = "--rtt=1s"  # On a near link, the refusal may come before the write has returned.

REREADS = """
import fcntl, os
file = os.open("table", os.O_RDWR)
try:
    fcntl.lockf(file, fcntl.LOCK_EX)
    os.pwrite(file, b"new", 0)
    fcntl.lockf(file, fcntl.LOCK_UN)
    print(os.pread(file, 3, 0).decode())
except OSError:
    print("refused")
"""


@pytest.mark.parametrize("way", ["plain", "wait", "ahead", "plain_over_quota"])
def test_a_script_stops_at_an_echo_for_which_the_share_has_no_room(lab, way):
    """A shell ignores the error of `close`, so the write itself must fail. Otherwise the script puts an empty file in the
    place of a saved one."""
    disks = OwnDisks(lab, {1: 400})
    ann = lab.client("ann")
    ann.plain("echo one >results; touch draft; seq 10000 >large")
    if way == "plain_over_quota":
        ahead(f"quota set {lab.folder} / 1KiB")
        ann.plain("cp large draft", status=1)
    else:
        disks.fill(1, leaving=90 * MIB)
        await_refusal(ann)

    ann.link(FAR)
    script = 'echo "$(<results)" two >draft && mv draft results'
    job = ann.start_plain(script) if way.startswith("plain") else ann.start(script, *["--wait"] * (way == "wait"))
    job.finish(None)
    assert (lab.client("bob").mount / "results").read_text().startswith("one"), f"status {job.status}: {job.errors}"


@pytest.mark.parametrize("room", ["full", "ample_room"])
def test_a_descriptor_reads_back_its_write_or_gives_an_error(lab, room):
    """A write under a lock is refused. Its program hears of that before it can read the old bytes."""
    disks = OwnDisks(lab, {1: 400})
    ann = lab.client("ann")
    ann.plain("printf old >table")
    if room == "full":
        disks.fill(1, leaving=90 * MIB)
        await_refusal(ann)
    ann.link(FAR)
    assert ann.plain(f"{PYTHON} -c '{REREADS}'").output in ("new\n", "refused\n")


@pytest.mark.parametrize("written", ["table", "other"])
def test_an_unlock_and_a_read_fail_after_a_returned_write_has_been_refused(lab, written):
    """The disk fills while the write is on its way, and so does most of its reserve."""
    disks = OwnDisks(lab, {1: 400})
    ann, bob = lab.client("ann", settings=["syncfs_may_miss_writes = true"]), lab.client("bob")
    ann.plain("printf old | tee table other")
    program = ann.start_plain(ASK, stdin=subprocess.PIPE)
    table, file = (ask(program, f'os.open("{name}", os.O_RDWR)') for name in ("table", written))
    ask(program, f"os.lockf({table}, os.F_LOCK, 0)"), ann.link("--cut")
    assert ask(program, f'os.pwrite({file}, b"new", 0)') == "3"
    disks.fill(1, leaving=40 * MIB), await_refusal(bob), ann.link("--heal")
    assert [ask(program, call) for call in (f"os.lockf({table}, os.F_ULOCK, 0)", f"os.pread({file}, 3, 0)")] == ["ENOSPC", "EIO"]
    bob.plain(f"{PYTHON} -c 'import os; os.lockf(os.open(\"table\", os.O_RDWR), os.F_TLOCK, 0)'")


@pytest.mark.parametrize("left, outcome", [(90, "saved"), (40, "set aside")])
def test_a_write_that_returned_before_the_client_heard_of_the_full_disk_is_kept(lab, left, outcome):
    """Its program ends without looking at `close`, as a shell does.

    The reserve is 100 MiB, and takes such a write until half of it has gone."""
    disks = OwnDisks(lab, {1: 400})
    ann, bob = lab.client("ann", settings=["syncfs_may_miss_writes = true"]), lab.client("bob")
    script = ann.start_plain(ASK, stdin=subprocess.PIPE)
    draft = ask(script, 'os.open("draft", os.O_WRONLY | os.O_CREAT)')
    ann.link("--cut")
    assert ask(script, f'os.write({draft}, b"text")') == "4"
    disks.fill(1, leaving=left * MIB), await_refusal(bob), ann.link("--heal")
    script.finish(None)
    kept = {"saved": (bob.mount / "draft").read_text(),
            "set aside": "".join(file.read_text() for file in ann.folder.glob("state/set-aside/*"))}
    assert kept == {"saved": "", "set aside": "", outcome: "text"}


@pytest.mark.known_bug("rest2", controls=["control"])
@pytest.mark.parametrize("writing", ["plain", "control"])
def test_a_write_that_has_returned_is_saved_though_the_servers_disk_has_filled(lab, writing):
    """P2. Only `close` can report the refusal, and a shell ignores that. The control waits for the servers, with O_DSYNC."""
    disks = OwnDisks(lab, {1: 400})
    ann, bob = lab.client("ann", settings=["syncfs_may_miss_writes = true"]), lab.client("bob")
    program = ann.start_plain(ASK, stdin=subprocess.PIPE)
    draft = ask(program, f'os.open("draft", os.O_WRONLY | os.O_CREAT | {"os.O_DSYNC" if writing == "control" else 0})')
    ann.link("--cut"), disks.fill(1, leaving=40 * MIB), await_refusal(bob)
    program.tell(f'os.write({draft}, b"precious")\n')
    if writing == "control":
        ann.link("--heal")
    has_returned = program.read_line() == "8\n"
    ann.link("--heal"), program.finish()
    assert not has_returned or bob.plain("cat draft").output == "precious"
