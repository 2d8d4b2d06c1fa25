"""P414: one volume cannot fill its group unseen, nor take the room that another has reserved."""
import pytest
from harness import ahead, eventually
from harness.own_disks import OwnDisks, needs_root


@needs_root
@pytest.mark.lab(servers=3, seconds=200)
def test_a_volume_that_fills_its_group_leaves_anothers_reservation_and_is_named(lab):
    OwnDisks(lab, dict.fromkeys((1, 2, 3), 400))
    lab.volume("create", "home"), lab.volume("create", "scratch")
    assert "at most" in ahead(f"volume reserve {lab.folder} home 1TiB", status=1).errors
    ahead(f"volume reserve {lab.folder} home lots", status=1)
    assert lab.volumes()["/home"]["reserved_bytes"] == 0
    ahead(f"volume reserve {lab.folder} home 120MiB")
    ann = lab.client("ann")
    filled = ann.plain("for i in $(seq 400); do head -c 1M /dev/urandom >$i && sync $i || break; done", cwd="scratch")
    assert "No space left" in filled.errors

    def status():
        return ahead(f"cluster status {lab.folder}", status=None)
    full = eventually(lambda: [shown for shown in [status()] if "Full: writes to" in shown.output])[0]
    assert full.status == 1 and "Serving" not in full.output
    assert lab.volumes()["/scratch"]["state"].startswith("full") and lab.volumes()["/home"]["state"] == "served"
    ann.plain("head -c 40M /dev/urandom >home/file && sync home/file")

    ahead(f"volume reserve {lab.folder} home 0")
    eventually(lambda: status().status == 0)
    eventually(lambda: ann.plain("echo more >scratch/more && sync scratch/more", status=None).status == 0)
