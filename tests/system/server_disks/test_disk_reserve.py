"""What may use up the room that a server keeps in reserve, and what users are told of it."""
import os
import time

import pytest
from harness import PYTHON, ahead, eventually
from harness.own_disks import MIB, OwnDisks, await_refusal, needs_root
from harness.rigs.replica import is_running, last_words, within

pytestmark = needs_root

SHRINKS = """
import errno, os
for name in os.listdir():
    try:
        for kib in range(54, 0, -10):
            os.truncate(name, kib << 10)
    except OSError as error:
        assert error.errno == errno.ENOSPC
"""


@pytest.mark.parametrize("how", ["in_steps", "to_nothing"])
def test_shortening_files_does_not_end_a_nearly_full_server(lab, how):
    """A truncation in the middle of a block stores that block anew, and a snapshot keeps the old one."""
    disks = OwnDisks(lab, {1: 400})
    ann = lab.client("ann")
    ann.run("mkdir logs; cd logs; head -c 64M /dev/urandom | split -b 64K")
    ahead(f"snapshot create {lab.folder} / nightly")
    lab.server(1, "stop"), disks.start(1)
    eventually(lambda: ann.plain("touch tick") and sum(path.stat().st_size for path in disks.path(1).glob("log/*.log")) < MIB)
    disks.fill(1, leaving=24 * MIB)
    await_refusal(ann)

    job = ann.start_plain(f"{PYTHON} -c '{SHRINKS}'" if how == "in_steps" else "truncate -s 0 *", cwd="logs")
    eventually(lambda: job.process.poll() is not None or not is_running(lab, 1), 150)
    assert not within(12, lambda: not is_running(lab, 1)), last_words(lab, 1)  # The store is flushed every 10 s.
    job.finish()


@pytest.mark.parametrize("room", ["nearly_full", "ample_room"])
def test_a_nearly_full_single_server_starts_again(lab, room):
    """A start must need no room for a copy of each volume's log."""
    disks = OwnDisks(lab, {1: 600})
    ann = lab.client("ann")
    for number in range(8):
        lab.volume("create", f"chip{number}")
        ann.run(f"dd if=/dev/urandom of=chip{number}/netlist bs=4M count=7 iflag=fullblock status=none")
    sums = ann.plain("md5sum */netlist").output
    lab.server(1, "stop")
    if room == "nearly_full":
        disks.fill(1, leaving=149 * MIB)  # The reserve is a quarter of so small a disk.

    disks.start(1)
    reader = ann.start_plain("md5sum */netlist") if is_running(lab, 1) else None
    eventually(lambda: not is_running(lab, 1) or reader.process.poll() is not None)
    assert is_running(lab, 1), last_words(lab, 1)
    assert reader.finish().output == sums


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("limit", ["every_disk", "two_disks_of_three", "quota"])
def test_df_shows_no_room_once_nothing_can_be_written(lab, limit):
    """The reserve is not available, nor is the room of one disk while the others are full."""
    disks = OwnDisks(lab, dict.fromkeys((1, 2, 3), 400))
    ann = lab.client("ann")
    ann.plain("head -c 1M /dev/urandom >file")
    if limit == "quota":
        ahead(f"quota set {lab.folder} / 1KiB")
    else:
        for number in {1, 2, 3} - ({lab.leader()} if limit == "two_disks_of_three" else set()):
            disks.fill(number, leaving=90 * MIB)
        await_refusal(ann)
    ann.plain("cp file copy", status=1)
    share = os.statvfs(ann.mount)
    assert share.f_bavail * share.f_frsize < MIB


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("scarce", ["inodes", "blocks"])
def test_disks_that_are_nearly_out_of_inodes_refuse_writes(lab, scarce):
    """Each blob takes an inode on every server, so all would run out together."""
    disks = OwnDisks(lab, dict.fromkeys((1, 2, 3), 600), inodes=2000)
    ann = lab.client("ann")
    for number in 1, 2, 3:
        if scarce == "blocks":
            disks.fill(number, leaving=100 * MIB)
            continue
        for name in range(os.statvfs(disks.path(number)).f_favail - 10):
            (disks.path(number) / f"filler{name}").touch()
    time.sleep(2)  # A server looks at its disk twice a second.

    def have_ended():
        return not all(is_running(lab, number) for number in (1, 2, 3))
    job = ann.start_plain("for name in {1..40}; do head -c 500K /dev/urandom >$name; done")
    eventually(lambda: job.process.poll() is not None or have_ended())
    assert not within(12, have_ended), last_words(lab, 1, 2, 3)
    assert job.finish(None).status == 0 or "No space left" in job.errors
