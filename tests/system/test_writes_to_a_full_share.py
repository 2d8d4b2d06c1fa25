"""What programs on the mount are told when the servers have no room for their writes."""
import pytest
from harness import PYTHON, ahead
from own_disks import MIB, OwnDisks, await_refusal, needs_root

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


@pytest.mark.known_bug("disk8", controls=("ahead", "plain_over_quota"))
@pytest.mark.parametrize("way", ["plain", "wait", "ahead", "plain_over_quota"])
def test_a_script_stops_at_an_echo_for_which_the_share_has_no_room(lab, way):
    """The write returns at once, however long the share has been full, and a shell ignores the error of `close`. So the script
    goes on, and puts an empty file in the place of a saved one. Only near a quota does a write wait for its verdict."""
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


@pytest.mark.known_bug("disk9", controls=("ample_room",))
@pytest.mark.parametrize("room", ["full", "ample_room"])
def test_a_descriptor_reads_back_its_write_or_gives_an_error(lab, room):
    """The write is refused in the background. The release of the lock then succeeds, and a read gives the old bytes."""
    disks = OwnDisks(lab, {1: 400})
    ann = lab.client("ann")
    ann.plain("printf old >table")
    if room == "full":
        disks.fill(1, leaving=90 * MIB)
        await_refusal(ann)
    ann.link(FAR)
    assert ann.plain(f"{PYTHON} -c '{REREADS}'").output in ("new\n", "refused\n")
