"""Where a watch on the share hears less than it would on local disk."""
import pytest
from harness.own_disks import needs_root


def start_watcher(client, path, events):
    watcher = client.start_plain(f"exec timeout 15 inotifywait -e {events} --format %f {path} 2>&1")
    assert "Watches established.\n" in iter(watcher.read_line, "")
    return watcher


@needs_root
@pytest.mark.known_bug("watch2", controls=["control"])
@pytest.mark.parametrize("policy", [pytest.param("host;root;gateway", id="gateway"), pytest.param("host;root", id="control")])
def test_a_close_through_a_gateway_is_heard(lab, policy):
    """See journal/cannot-fix/watch2.md."""
    centre = lab.client("centre", user="0:0")
    centre.plain("mkdir -m 777 inbox")
    watcher = start_watcher(centre, "inbox", "close_write")
    lab.shared_host("host", policy=policy).plain("echo text >inbox/file")
    assert watcher.finish(None).output == "file\n"


@pytest.mark.known_bug("watch3", controls=["control"])
@pytest.mark.parametrize("settings", [pytest.param(["read_only = true"], id="read-only"), pytest.param([], id="control")])
def test_a_watch_on_the_working_folder_hears_a_new_name(lab, settings):
    """See journal/cannot-fix/watch3.md."""
    centre = lab.client("centre")
    watcher = start_watcher(lab.client("office", settings=settings), ".", "create,attrib")
    maker = centre.start_plain("for n in {1..100}; do mkdir $n; sleep 0.2; done")
    assert watcher.finish(None).status == 0
    maker.kill()
