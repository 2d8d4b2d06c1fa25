"""What a client has saved, and the standby lacks, is still known after the client's restart."""
import pytest
from harness import eventually
from harness.rigs.standby import await_following, named_as_lost, standby, sync, two_volumes

pytestmark = pytest.mark.lab(servers=2, groups=2, standby_rtt="10ms")


@pytest.mark.parametrize("end", ["kill", "stop"])
@pytest.mark.parametrize("is_back_in_time", [True, False], ids=["restarted before the loss", "restarted after the promotion"])
def test_a_client_that_was_restarted_names_what_its_earlier_daemon_had_saved(lab, end, is_back_in_time):
    two_volumes(lab)
    office, other = lab.client("office"), lab.client("other")
    other.plain("mkdir -p a/deep/er; echo old | tee a/deep/er/changed >a/deep/er/removed"), sync(other)
    office.plain("echo kept >b/kept"), sync(office)
    lab.site("main", "cut")
    office.plain("echo lost >>a/deep/er/changed; rm a/deep/er/removed; mkdir b/new; echo lost >b/new/file")
    office.daemon(end)
    if is_back_in_time:
        office.daemon("start")
    lab.site("main", "wipe")
    standby(lab, "promote --old-site-is-off")
    await_following(office) if is_back_in_time else office.daemon("start")
    eventually(lambda: named_as_lost(lab) == {"/a/deep/er/changed", "/a/deep/er/removed", "/b/new", "/b/new/file"})
    assert "more than" not in standby(lab, "lost").output


def test_sync_waits_for_what_an_earlier_daemon_had_saved_in_a_volume_that_this_one_has_not_used(lab):
    two_volumes(lab)
    office = lab.client("office")
    sync(office)
    lab.site("main", "cut")
    office.plain("echo saved >b/file")
    office.daemon("kill"), office.daemon("start")
    assert "does not have it yet" in sync(office, 1, "2s").errors
    lab.site("main", "heal")
    sync(office), office.daemon("stop")
    assert not (office.folder / "state/receipts").exists()
